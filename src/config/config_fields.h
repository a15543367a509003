#pragma once

#include <functional>
#include <span>
#include <string_view>

#include "config/cluster_config.h"

// The keys of voxcast.toml and their allowed values, listed once for the reader and the writer.
namespace voxcast {

template <typename Number>
struct FieldRange {
  Number min, max;
};

class ConfigFieldVisitor {
 public:
  virtual ~ConfigFieldVisitor() = default;

  virtual void require_key(std::string_view key) = 0;
  virtual void visit_boolean(std::string_view key, bool& value) = 0;
  virtual void visit_integer(std::string_view key, int& value, FieldRange<int> range) = 0;
  // An integer for which 0 and a missing key both mean that there is no limit.
  virtual void visit_limit(std::string_view key, int& value, int max_value) {
    visit_integer(key, value, {0, max_value});
  }
  virtual void visit_number(std::string_view key, double& value, FieldRange<double> range) = 0;
  virtual void visit_numbers(std::string_view key, std::span<double> values,
                             FieldRange<double> range) = 0;
  // With choices, the value must be one of them, in any letter case.
  virtual void visit_text(std::string_view key, std::string& value,
                          const std::vector<std::string_view>& choices) = 0;
  virtual void visit_path(std::string_view key, std::filesystem::path& value) = 0;
  virtual void visit_address(std::string_view key, std::optional<Address>& value) = 0;
  // An array of at most max_count tables, of which table_count exist. Calls visit_table(visitor,
  // index) for each, in order.
  virtual void visit_table_array(
      std::string_view key, std::size_t table_count, std::size_t max_count,
      const std::function<void(ConfigFieldVisitor&, std::size_t)>& visit_table) = 0;
};

// Reads another TOML file, whose keys visit_fields lists. An unknown key is an error.
Status read_toml_fields(const std::filesystem::path& path,
                        const std::function<void(ConfigFieldVisitor&)>& visit_fields);

void visit_cluster_fields(ConfigFieldVisitor& visitor, ClusterConfig& config);
void visit_stage_fields(ConfigFieldVisitor& visitor, StageRecord& stage);
void visit_node_fields(ConfigFieldVisitor& visitor, NodeConfig& node);

}  // namespace voxcast
