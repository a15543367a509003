#include "harness/scenario/file/table_reader.h"

#include <sstream>

#include <fmt/format.h>

#include "core/enum_names.h"

namespace voxcast::scenario_file {
namespace {

bool convert_number(const toml::node& node, double& output, Limits limits) {
  if (!node.is_number()) return false;
  const double value =
      node.is_integer() ? node.as_integer()->get() : node.as_floating_point()->get();
  if (!(value >= limits.min && value <= limits.max)) return false;
  output = value;
  return true;
}

std::string describe_limits(std::string_view type, Limits limits) {
  return fmt::format("expected {} from {} to {}", type, limits.min, limits.max);
}

}  // namespace

bool TableReader::read_value(std::string_view key, std::string& output) {
  const toml::node* node = find_node(key);
  if (!node) return false;
  if (!node->is_string()) return reject_value(key, "expected a string");
  output = node->as_string()->get();
  return true;
}

bool TableReader::read_value(std::string_view key, bool& output) {
  const toml::node* node = find_node(key);
  if (!node) return false;
  if (!node->is_boolean()) return reject_value(key, "expected true or false");
  output = node->as_boolean()->get();
  return true;
}

bool TableReader::read_value(std::string_view key, double& output, Limits limits) {
  const toml::node* node = find_node(key);
  return node && (convert_number(*node, output, limits) ||
                  reject_value(key, describe_limits("a number", limits)));
}

bool TableReader::read_value(std::string_view key, std::int64_t& output, Limits limits) {
  const toml::node* node = find_node(key);
  if (!node) return false;
  double number = 0;
  if (!convert_number(*node, number, limits) || !node->value<std::int64_t>()) {
    return reject_value(key, describe_limits("an integer", limits));
  }
  output = *node->value<std::int64_t>();
  return true;
}

bool TableReader::read_value(std::string_view key, std::uint64_t& output) {
  std::int64_t value = 0;
  if (!read_value(key, value, Limits{0, 0x1p63})) return false;
  output = value;
  return true;
}

bool TableReader::read_value(std::string_view key, int& output, Limits limits) {
  std::int64_t value = 0;
  if (!read_value(key, value, limits)) return false;
  output = static_cast<int>(value);
  return true;
}

bool TableReader::read_value(std::string_view key, UniformRange& output, Limits limits) {
  const toml::node* node = find_node(key);
  if (!node) return false;
  const toml::array* bounds = node->as_array();
  const bool is_pair = bounds && bounds->size() == 2;
  UniformRange range;
  if (!convert_number(is_pair ? bounds->front() : *node, range.low, limits) ||
      !convert_number(is_pair ? bounds->back() : *node, range.high, {range.low, limits.max})) {
    return reject_value(key, describe_limits("a number or [low, high]", limits));
  }
  output = range;
  return true;
}

bool TableReader::read_numbers(std::string_view key, std::span<double> output, Limits limits) {
  const toml::node* node = find_node(key);
  if (!node) return false;
  const toml::array* array = node->as_array();
  bool is_valid = array && array->size() == output.size();
  for (std::size_t index = 0; is_valid && index < output.size(); ++index) {
    is_valid = convert_number((*array)[index], output[index], limits);
  }
  return is_valid ||
         reject_value(key, describe_limits(fmt::format("{} numbers", output.size()), limits));
}

std::vector<int> TableReader::read_name_list(std::string_view key,
                                             std::span<const std::string_view> names) {
  std::vector<int> indices;
  const toml::node* node = find_node(key);
  if (!node) return indices;
  if (const toml::array* array = node->as_array()) {
    for (const toml::node& element : *array) {
      indices.push_back(find_name_index(key, element, names).value_or(0));
    }
  }
  if (indices.empty()) reject_value(key, "expected a non-empty array of names");
  return indices;
}

TableReader TableReader::read_table(std::string_view key) {
  static const toml::table empty_table;
  const toml::node* node = find_node(key);
  if (node && !node->is_table()) reject_value(key, "expected a table");
  return {node && node->is_table() ? *node->as_table() : empty_table,
          fmt::format("{}{}.", prefix_, key), *status_};
}

std::vector<TableReader> TableReader::read_table_list(std::string_view key) {
  std::vector<TableReader> readers;
  const toml::node* node = find_node(key);
  if (!node || (node->is_array() && node->as_array()->empty())) return readers;
  if (!node->is_array_of_tables()) {
    reject_value(key, "expected an array of tables");
    return readers;
  }
  for (const toml::node& element : *node->as_array()) {
    readers.emplace_back(*element.as_table(),
                         fmt::format("{}{}[{}].", prefix_, key, readers.size()), *status_);
  }
  return readers;
}

std::vector<std::string> TableReader::get_keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, node] : *table_) keys.emplace_back(key.str());
  return keys;
}

void TableReader::require_key(std::string_view key) {
  if (!has_key(key)) reject_value(key, "this key is required");
}

void TableReader::reject_unknown_keys() {
  for (const std::string& key : get_keys()) {
    if (std::ranges::count(known_keys_, key) == 0) {
      reject_value(key,
                   fmt::format("unknown key; expected one of {}", fmt::join(known_keys_, ", ")));
    }
  }
}

bool TableReader::reject_value(std::string_view key, std::string_view reason) {
  if (!*status_) return false;
  const toml::node* node = table_->get(key);
  std::ostringstream value;
  if (node && !node->is_table() && !node->is_array_of_tables()) {
    value << " = " << toml::toml_formatter(*node);
  }
  *status_ = make_error(ErrorCode::InvalidInput,
                        fmt::format("{}: {}{}{}: {}", (node ? node : table_)->source().begin.line,
                                    prefix_, key, value.str(), reason));
  return false;
}

const toml::node* TableReader::find_node(std::string_view key) {
  known_keys_.emplace_back(key);
  return table_->get(key);
}

std::optional<int> TableReader::find_name_index(std::string_view key, const toml::node& node,
                                                std::span<const std::string_view> names) {
  const std::optional<int> index = parse_enum<int>(names, node.value_or(std::string_view()));
  if (!index) reject_value(key, fmt::format("expected one of {}", fmt::join(names, ", ")));
  return index;
}

}  // namespace voxcast::scenario_file
