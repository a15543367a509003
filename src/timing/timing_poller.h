#pragma once

#include <map>

#include "timing/timing_document.h"
#include "transport/http.h"

namespace voxcast {

// What is new in a node's TimingDocument.
struct TimingUpdate {
  ClusterTime end_time;
  std::vector<FrameTiming> frames;
  std::optional<ResourceUse> resource_use;  // Since the previous update of the same process.
};

// Reads timings_route of nodes, so that each frame and each period is delivered once.
class TimingPoller {
 public:
  using UpdateHandler = std::function<void(TimingUpdate update)>;

  // http_client has an operator's certificate.
  explicit TimingPoller(HttpClient& http_client) : http_client_(http_client) {}

  // Does nothing while a request to the node is pending. handle_update is not called on a failure,
  // or once the node is removed or the poller is destroyed.
  void poll_node(const NodeName& name, Role role, const Address& address,
                 UpdateHandler handle_update);
  // Frees the state of each node for which is_removed returns true.
  void remove_nodes_if(const std::function<bool(const NodeName&)>& is_removed);

 private:
  struct NodeState {
    bool is_request_pending = false;
    ClusterTime end_time;
    std::optional<ResourceUse> resource_totals;
  };

  HttpClient& http_client_;
  std::map<NodeName, std::shared_ptr<NodeState>> nodes_;  // A request holds a weak_ptr.
};

}  // namespace voxcast
