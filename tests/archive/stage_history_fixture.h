#pragma once

#include "archive/stage_history.h"
#include "archive/virtual_archive.h"
#include "control/log/test_stage_log.h"

namespace voxcast::testing_services {

using Ranges = std::vector<IntervalRange>;

inline const StageName& get_stage() { return VirtualArchive::stage; }

inline IntervalRange make_range(IntervalIndex first_index, IntervalIndex last_index) {
  return {get_stage(), first_index, last_index};
}

class StageHistoryTest : public testing::Test, protected VirtualArchive {
 protected:
  void set_state(StageState state) {
    append_stage_command(membership.stages[0], state, get_cluster_time());
    broadcast_membership();
  }
  void stop_archive() {
    for (Node& node : nodes) stop_node(node);
  }
  void start_archive() {
    for (Node& node : nodes) start_node(node);
  }
  void add_silent_encoder() {
    membership.nodes.push_back({.name = "encoder", .role = Role::Encoder, .address = {"encoder"}});
    broadcast_membership();
  }
};

}  // namespace voxcast::testing_services
