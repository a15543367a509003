#pragma once

#include <deque>
#include <map>
#include <string>

#include <nlohmann/json.hpp>

namespace voxcast {

// Adds to each of a cluster's successive status documents what only their sequence shows.
class ClusterHistory {
 public:
  // Returns status with these members:
  // - events[]: time_seconds, severity and message, newest first.
  // - stages[].samples[]: the last ten minutes, for plots.
  // - stages[].freezes_total, which does not decrease when a relay restarts or is unreachable.
  // - nodes[].stages, as last reported, for an unreachable node.
  nlohmann::json add_status(nlohmann::json status, double unix_time_s);

 private:
  struct StageHistory {
    nlohmann::json last_summary;
    std::deque<nlohmann::json> samples;
    std::map<std::string, std::uint64_t> freeze_count_by_relay;
    std::uint64_t freeze_count = 0;
  };

  void add_event(const std::string& severity, const std::string& message);
  void update_nodes(nlohmann::json& nodes);
  void count_freezes(const nlohmann::json& node, bool has_restarted);
  void update_stage(nlohmann::json& stage);
  void update_alarms(const nlohmann::json& alarms);

  double unix_time_s_ = 0;
  double egress_mbps_ = 0;
  std::deque<nlohmann::json> events_;
  std::map<std::string, nlohmann::json> last_node_statuses_;  // From when each was reachable.
  std::map<std::string, StageHistory> stages_;
  std::map<std::string, nlohmann::json> alarms_;
};

}  // namespace voxcast
