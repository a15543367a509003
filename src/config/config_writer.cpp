#include <sstream>

#include <fmt/format.h>
#include <toml++/toml.h>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "config/config_fields.h"
#include "config/config_file.h"
#include "runtime/directory.h"
#include "runtime/file.h"

namespace voxcast {
namespace {

// Prints fields in the order of the visit, which a toml::table would not keep.
class ConfigWriter : public ConfigFieldVisitor {
 public:
  explicit ConfigWriter(std::filesystem::path base_directory)
      : base_directory_(std::move(base_directory)) {}

  void start_table(std::string_view key, const std::string& name) {
    // toml++ 3.3 leaves a key bare although it has an apostrophe.
    if (name.find('\'') != std::string::npos) {
      text_ << "\n[" << key << '.' << toml::value<std::string>(name) << "]\n";
    } else {
      text_ << '\n' << toml::table{{key, toml::table{{name, toml::table{}}}}} << '\n';
    }
  }

  void require_key(std::string_view /*key*/) override {}

  void visit_boolean(std::string_view key, bool& value) override {
    text_ << fmt::format("{} = {}\n", key, value);
  }

  void visit_integer(std::string_view key, int& value, FieldRange<int> /*range*/) override {
    text_ << fmt::format("{} = {}\n", key, value);
  }

  void visit_limit(std::string_view key, int& value, int max_value) override {
    if (value != 0) ConfigFieldVisitor::visit_limit(key, value, max_value);
  }

  void visit_number(std::string_view key, double& value, FieldRange<double> /*range*/) override {
    text_ << fmt::format("{} = {}\n", key, value);
  }

  void visit_numbers(std::string_view key, std::span<double> values,
                     FieldRange<double> /*range*/) override {
    text_ << fmt::format("{} = [{}]\n", key, fmt::join(values, ", "));
  }

  void visit_text(std::string_view key, std::string& value,
                  const std::vector<std::string_view>& /*choices*/) override {
    write_string(key, value);
  }

  void visit_path(std::string_view key, std::filesystem::path& value) override {
    // A path inside the cluster directory stays relative, so that the directory can be moved.
    const std::string relative_path = value.lexically_relative(base_directory_).string();
    write_string(key, relative_path.starts_with("..") ? value.string() : relative_path);
  }

  void visit_address(std::string_view key, std::optional<Address>& value) override {
    if (value) write_string(key, format_address(*value));
  }

  // Inline tables, so that the keys that follow stay in the current table.
  void visit_table_array(
      std::string_view key, std::size_t table_count, std::size_t /*max_count*/,
      const std::function<void(ConfigFieldVisitor&, std::size_t)>& visit_table) override {
    if (table_count == 0) return;
    text_ << key << " = [\n";
    for (std::size_t index = 0; index < table_count; ++index) {
      ConfigWriter writer(base_directory_);
      visit_table(writer, index);
      const std::string lines = boost::algorithm::trim_copy(writer.get_text());
      text_ << "  { " << boost::algorithm::replace_all_copy(lines, "\n", ", ") << " },\n";
    }
    text_ << "]\n";
  }

  std::string get_text() const { return text_.str(); }

 private:
  void write_string(std::string_view key, const std::string& value) {
    if (!value.empty()) text_ << key << " = " << toml::value<std::string>(value) << '\n';
  }

  std::filesystem::path base_directory_;
  std::ostringstream text_;
};

}  // namespace

std::string format_config(const ClusterConfig& config) {
  ClusterConfig fields = config;
  ConfigWriter writer(config.path.parent_path());
  visit_cluster_fields(writer, fields);
  for (StageRecord& stage : fields.stages) {
    writer.start_table("stages", stage.name);
    visit_stage_fields(writer, stage);
  }
  for (NodeConfig& node : fields.nodes) {
    writer.start_table("nodes", node.name);
    visit_node_fields(writer, node);
  }
  return writer.get_text();
}

Status save_config(const ClusterConfig& config) {
  VOXCAST_RETURN_IF_ERROR(create_durable_directories(config.path.parent_path()));
  return write_file(config.path, as_byte_span(format_config(config)));
}

}  // namespace voxcast
