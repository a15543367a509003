#include <cstdlib>
#include <set>
#include <sstream>

#include <fmt/format.h>
#include <toml++/toml.h>
#include <boost/algorithm/string/case_conv.hpp>

#include "config/config_fields.h"
#include "config/config_file.h"
#include "control/membership_json.h"
#include "runtime/file.h"

namespace voxcast {
namespace {

// Reads the fields of one table, and keeps the first problem.
class ConfigTableReader : public ConfigFieldVisitor {
 public:
  ConfigTableReader(const toml::table& table, std::filesystem::path file_path,
                    std::string key_prefix)
      : table_(table), file_path_(std::move(file_path)), key_prefix_(std::move(key_prefix)) {}

  void require_key(std::string_view key) override {
    if (!table_.contains(key)) report_problem(key, "is required");
  }

  void visit_boolean(std::string_view key, bool& value) override {
    const toml::node* node = find_value(key);
    if (node == nullptr) return;
    if (!node->is_boolean()) return reject_value(key, "true or false");
    value = node->as_boolean()->get();
  }

  void visit_integer(std::string_view key, int& value, FieldRange<int> range) override {
    const toml::node* node = find_value(key);
    if (node == nullptr) return;
    const std::optional<int> number = node->is_number() ? node->value<int>() : std::nullopt;
    if (!number || *number < range.min || *number > range.max) {
      return reject_value(key, fmt::format("an integer from {} to {}", range.min, range.max));
    }
    value = *number;
  }

  void visit_number(std::string_view key, double& value, FieldRange<double> range) override {
    const toml::node* node = find_value(key);
    if (node != nullptr && !read_number(*node, value, range)) {
      reject_value(key, fmt::format("a number from {} to {}", range.min, range.max));
    }
  }

  void visit_numbers(std::string_view key, std::span<double> values,
                     FieldRange<double> range) override {
    const toml::node* node = find_value(key);
    if (node == nullptr) return;
    const toml::array* array = node->as_array();
    bool is_valid = array != nullptr && array->size() == values.size();
    for (std::size_t index = 0; is_valid && index < values.size(); ++index) {
      is_valid = read_number((*array)[index], values[index], range);
    }
    if (!is_valid) {
      reject_value(key,
                   fmt::format("{} numbers from {} to {}", values.size(), range.min, range.max));
    }
  }

  void visit_text(std::string_view key, std::string& value,
                  const std::vector<std::string_view>& choices) override {
    std::optional<std::string> text = read_text(key);
    if (!text) return;
    if (!choices.empty()) {
      boost::algorithm::to_lower(*text);
      if (std::ranges::find(choices, *text) == choices.end()) {
        return reject_value(key, fmt::format("one of {}", fmt::join(choices, ", ")));
      }
    }
    value = *text;
  }

  void visit_path(std::string_view key, std::filesystem::path& value) override {
    if (const auto text = read_text(key))
      value = (file_path_.parent_path() / *text).lexically_normal();
  }

  void visit_address(std::string_view key, std::optional<Address>& value) override {
    const std::optional<std::string> text = read_text(key);
    if (!text) return;
    const Result<Address> address = parse_address(*text);
    if (!address || address->port == 0)
      return reject_value(key, "HOST:PORT with a port from 1 to 65535");
    value = *address;
  }

  void visit_table_array(
      std::string_view key, std::size_t /*table_count*/, std::size_t max_count,
      const std::function<void(ConfigFieldVisitor&, std::size_t)>& visit_table) override {
    const toml::node* node = find_value(key);
    if (node == nullptr) return;
    const toml::array* array = node->as_array();
    if (array == nullptr || array->size() > max_count ||
        !(array->empty() || array->is_array_of_tables()))
      return report_problem(key, fmt::format("must be an array of at most {} tables", max_count));
    for (std::size_t index = 0; index < array->size() && status_; ++index) {
      ConfigTableReader reader(*(*array)[index].as_table(), file_path_,
                               fmt::format("{}{}[{}].", key_prefix_, key, index));
      visit_table(reader, index);
      status_ = reader.finish_table();
    }
  }

  // Calls visit_entry(reader, name) for each table [key.NAME].
  template <typename EntryVisitor>
  void visit_tables(std::string_view key, Status (*validate_name)(std::string_view),
                    EntryVisitor visit_entry) {
    const toml::node* node = find_value(key);
    if (node == nullptr) return;
    if (!node->is_table())
      return report_problem(key, fmt::format("must be written [{}.NAME]", key));
    for (const auto& [name, entry] : *node->as_table()) {
      const std::string entry_key = fmt::format("{}.{}", key, name.str());
      if (!entry.is_table()) return report_problem(entry_key, "must be a table");
      if (const Status status = validate_name(name.str()); !status) {
        return report_problem(entry_key, "is invalid: " + status.error().message);
      }
      ConfigTableReader reader(*entry.as_table(), file_path_, entry_key + ".");
      visit_entry(reader, std::string(name.str()));
      if (status_) status_ = reader.finish_table();
    }
  }

  Status finish_table() {
    for (const auto& [key, value] : table_) {
      if (known_keys_.contains(key.str())) continue;
      report_problem(key.str(), fmt::format("= {} is not a known key here; allowed keys: {}",
                                            format_value(key.str()), fmt::join(known_keys_, ", ")));
    }
    return status_;
  }

  void reject_value(std::string_view key, const std::string& allowed_values) {
    report_problem(key,
                   fmt::format("= {} is invalid; expected {}", format_value(key), allowed_values));
  }

 private:
  static bool read_number(const toml::node& node, double& value, FieldRange<double> range) {
    const std::optional<double> number = node.value<double>();
    if (!number || !(*number >= range.min && *number <= range.max)) return false;
    value = *number;
    return true;
  }

  const toml::node* find_value(std::string_view key) {
    known_keys_.insert(key);
    return table_.get(key);
  }

  std::optional<std::string> read_text(std::string_view key) {
    const toml::node* node = find_value(key);
    if (node == nullptr) return std::nullopt;
    if (!node->is_string()) reject_value(key, "a quoted string");
    return node->value<std::string>();
  }

  std::string format_value(std::string_view key) const {
    std::ostringstream text;
    text << table_[key];
    return text.str();
  }

  void report_problem(std::string_view key, const std::string& problem) {
    if (!status_) return;
    status_ = make_error(ErrorCode::InvalidInput, fmt::format("{}: {}{} {}", file_path_.string(),
                                                              key_prefix_, key, problem));
  }

  const toml::table& table_;
  std::filesystem::path file_path_;
  std::string key_prefix_;
  std::set<std::string_view> known_keys_;
  Status status_;
};

Result<toml::table> parse_toml_file(const std::filesystem::path& path) {
  const Result<std::string> text = read_text_file(path);
  if (!text && text.error().code == ErrorCode::NotFound) {
    return make_error(
        ErrorCode::NotFound,
        fmt::format("{} does not exist; run `voxcast up` or `voxcast init`, or pass --config",
                    path.string()));
  }
  VOXCAST_RETURN_IF_ERROR(text);
  try {
    return toml::parse(*text);
  } catch (const toml::parse_error& error) {
    return make_error(
        ErrorCode::InvalidInput,
        fmt::format("{}:{}: {}", path.string(), error.source().begin.line, error.description()));
  }
}

}  // namespace

std::filesystem::path get_default_config_path() {
  const char* const path = std::getenv("VOXCAST_CONFIG");
  return path != nullptr ? path : std::filesystem::path(default_cluster_directory) / "voxcast.toml";
}

Status apply_stage_settings_toml(std::string_view text, StageRecord& stage) {
  try {
    const toml::table table = toml::parse(text);
    ConfigTableReader reader(table, "settings", "");
    visit_stage_fields(reader, stage);
    return reader.finish_table();
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::InvalidInput, fmt::format("settings: {}", error.description()));
  }
}

Status read_toml_fields(const std::filesystem::path& path,
                        const std::function<void(ConfigFieldVisitor&)>& visit_fields) {
  if (std::error_code ignored_error; !std::filesystem::exists(path, ignored_error))
    return make_error(ErrorCode::NotFound, path.string() + " does not exist");
  const Result<toml::table> root = parse_toml_file(path);
  VOXCAST_RETURN_IF_ERROR(root);
  ConfigTableReader reader(*root, path, "");
  visit_fields(reader);
  return reader.finish_table();
}

Result<ClusterConfig> load_config(const std::filesystem::path& path) {
  const Result<toml::table> root = parse_toml_file(path);
  VOXCAST_RETURN_IF_ERROR(root);

  const std::filesystem::path absolute_path = std::filesystem::absolute(path).lexically_normal();
  ClusterConfig config = make_empty_config(absolute_path.parent_path());
  config.path = absolute_path;
  ConfigTableReader reader(*root, config.path, "");
  visit_cluster_fields(reader, config);
  reader.visit_tables("stages", validate_stage_name,
                      [&](ConfigTableReader& table, const std::string& name) {
                        // A stage goes on air only when someone says so.
                        config.stages.push_back({.name = name, .state = StageState::Rehearsal});
                        visit_stage_fields(table, config.stages.back());
                      });
  std::set<Address> advertised_addresses;
  reader.visit_tables("nodes", validate_node_name,
                      [&](ConfigTableReader& table, const std::string& name) {
                        NodeConfig& node = config.nodes.emplace_back(NodeConfig{.name = name});
                        visit_node_fields(table, node);
                        if (!advertised_addresses.insert(node.get_advertised_address()).second) {
                          table.reject_value(node.advertise ? "advertise" : "listen",
                                             "an address that no other node has");
                        }
                      });
  VOXCAST_RETURN_IF_ERROR(reader.finish_table());
  return config;
}

}  // namespace voxcast
