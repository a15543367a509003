#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include <toml++/toml.h>

#include "core/result.h"
#include "harness/scenario/scenario.h"

namespace voxcast::scenario_file {

// Inclusive bounds on a number.
struct Limits {
  double min = 0;
  double max = 1e9;
};

inline constexpr Limits fraction_limits{0, 1};
inline constexpr Limits percent_limits{0, 100};
inline constexpr Limits signed_limits{-1e13, 1e13};

template <typename Spec>
std::vector<std::string_view> collect_names(const std::vector<Spec>& specs) {
  std::vector<std::string_view> names;
  for (const Spec& spec : specs) names.push_back(spec.name);
  return names;
}

// Reads and validates the keys of one TOML table. All the readers of a file share its first error.
// A read leaves its output unchanged and returns false if the key is absent or invalid.
class TableReader {
 public:
  TableReader(const toml::table& table, std::string prefix, Status& status)
      : table_(&table), prefix_(std::move(prefix)), status_(&status) {}

  bool read_value(std::string_view key, std::string& output);
  bool read_value(std::string_view key, bool& output);
  bool read_value(std::string_view key, double& output, Limits limits = {});
  bool read_value(std::string_view key, std::int64_t& output, Limits limits = {});
  bool read_value(std::string_view key, std::uint64_t& output);
  bool read_value(std::string_view key, int& output, Limits limits = {});
  bool read_value(std::string_view key, UniformRange& output, Limits limits = {});
  bool read_numbers(std::string_view key, std::span<double> output, Limits limits = {});

  // Reads one of names as its index, into an int or an enum.
  template <typename Index>
  bool read_value(std::string_view key, Index& output, std::span<const std::string_view> names) {
    const toml::node* node = find_node(key);
    const std::optional<int> index = node ? find_name_index(key, *node, names) : std::nullopt;
    if (index) output = static_cast<Index>(*index);
    return index.has_value();
  }

  template <typename Value, typename Constraint = Limits>
  bool read_optional(std::string_view key, std::optional<Value>& output,
                     const Constraint& constraint = {}) {
    Value value{};
    if (!read_value(key, value, constraint)) return false;
    output = value;
    return true;
  }

  std::vector<int> read_name_list(std::string_view key, std::span<const std::string_view> names);
  // An absent table reads as an empty one.
  TableReader read_table(std::string_view key);
  std::vector<TableReader> read_table_list(std::string_view key);

  bool has_key(std::string_view key) const { return table_->contains(key); }
  std::vector<std::string> get_keys() const;
  void require_key(std::string_view key);
  // Call after the last read.
  void reject_unknown_keys();
  // Records an error about key, and returns false.
  bool reject_value(std::string_view key, std::string_view reason);

 private:
  const toml::node* find_node(std::string_view key);
  std::optional<int> find_name_index(std::string_view key, const toml::node& node,
                                     std::span<const std::string_view> names);

  const toml::table* table_;
  std::string prefix_;  // Such as "cohorts[2].link.".
  Status* status_;
  std::vector<std::string> known_keys_;
};

}  // namespace voxcast::scenario_file
