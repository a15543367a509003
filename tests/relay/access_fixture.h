#pragma once

#include "relay/relay_cluster_fixture.h"

namespace voxcast {

class AccessFixture : public RelayClusterFixture {
 protected:
  TestViewer& join_viewer(const NodeName& relay_name, const JoinRequest& request) {
    TestViewer& viewer = connect_peer(relay_name);
    EXPECT_FALSE(is_refusal(request_join(viewer, request)));
    return viewer;
  }

  // True if a frame arrives in the next 300 ms.
  bool is_playing(TestViewer& viewer) {
    viewer.frames.clear();
    network.run_for(300ms);
    return !viewer.frames.empty();
  }

  // Viewers and rigs reach both sides.
  void partition_nodes(const std::set<NodeName>& side) {
    network.should_drop = [side](const NodeRecord& source, const NodeRecord& destination,
                                 ByteSpan) {
      const auto is_partitioned = [](Role role) {
        return role != Role::Viewer && role != Role::Rig;
      };
      return is_partitioned(source.role) && is_partitioned(destination.role) &&
             side.contains(source.name) != side.contains(destination.name);
    };
  }

  NodeName get_registrar_name(std::size_t index) const {
    return rank_nodes(membership, Role::Relay, RegistrarLinks::rank_key).at(index)->name;
  }
};

}  // namespace voxcast
