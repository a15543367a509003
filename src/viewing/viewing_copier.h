#pragma once

#include <functional>
#include <memory>

#include "cluster/http_call.h"
#include "viewing/viewing_collector.h"

namespace voxcast {

// Gives an archive node the viewing records that it lacks after an outage or with an old or empty
// disk. It reads each other archive node once, and again after its own database was quarantined.
class ViewingCopier {
 public:
  // loop must not run after the destructor.
  ViewingCopier(EventLoop& loop, HttpClient& client, ViewingCollector& collector, NodeName name,
                std::function<const Membership&()> get_membership);
  ~ViewingCopier();

 private:
  Task<Status> copy_from_peers();
  Task<Status> copy_from_peer(NodeRecord peer, std::shared_ptr<const Membership> archives);

  EventLoop& loop_;
  HttpClient& client_;
  ViewingCollector& collector_;
  NodeName name_;
  std::function<const Membership&()> get_membership_;
  TaskTimer timer_;
  TaskGroup tasks_;
};

}  // namespace voxcast
