#include "harness/scenario/file/link_reader.h"

#include <filesystem>

namespace voxcast::scenario_file {
namespace {

struct LinkKey {
  std::string_view name;
  LinkField field;
  Limits limits;
};

constexpr LinkKey link_keys[] = {
    {"downlink_mbps", &LinkParameters::downlink_mbps},
    {"uplink_mbps", &LinkParameters::uplink_mbps},
    {"buffer_kib", &LinkParameters::buffer_kib},
    {"rtt_ms", &LinkParameters::rtt_ms},
    {"jitter_p50_ms", &LinkParameters::jitter_p50_ms},
    {"jitter_p99_ms", &LinkParameters::jitter_p99_ms},
    {"loss_percent", &LinkParameters::loss_percent, percent_limits},
    {"loss_burst_packets", &LinkParameters::loss_burst_packets, {.min = 1}},
    {"rate_sigma", &LinkParameters::rate_sigma, {0, 10}},
    {"reorder_percent", &LinkParameters::reorder_percent, percent_limits},
    {"duplicate_percent", &LinkParameters::duplicate_percent, percent_limits},
    {"mtu_bytes", &LinkParameters::mtu_bytes, {68, 65536}},
    {"policer_mbps", &LinkParameters::policer_mbps},
    {"policer_burst_kib", &LinkParameters::policer_burst_kib},
};

}  // namespace

LinkSpec read_link(TableReader& reader, const std::string& scenario_path) {
  LinkSpec link;
  for (const LinkKey& key : link_keys) {
    UniformRange range;
    if (reader.read_value(key.name, range, key.limits)) link.fields.emplace_back(key.field, range);
  }
  std::string path;
  if (!reader.read_value("downlink_trace", path)) return link;
  // A relative path starts at the scenario file's directory, or else at the working directory.
  const std::filesystem::path sibling_path =
      std::filesystem::path(scenario_path).parent_path() / path;
  std::error_code ignored_error;
  Result<CapacityTrace> trace =
      CapacityTrace::load_file(exists(sibling_path, ignored_error) ? sibling_path.string() : path);
  if (trace) {
    link.downlink_trace = std::make_shared<CapacityTrace>(std::move(*trace));
  } else {
    reader.reject_value("downlink_trace", trace.error().message);
  }
  return link;
}

}  // namespace voxcast::scenario_file
