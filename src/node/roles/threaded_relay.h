#pragma once

#include <deque>

#include "relay/relay_node.h"
#include "runtime/loop_thread.h"
#include "transport/network.h"

namespace voxcast {

// A RelayNode whose viewers may be spread over further threads, each with its own sockets and
// ViewerShard. The threads exchange only posted messages: no packet takes a lock.
class ThreadedRelay : private StateMachine {
 public:
  // The caller makes get_node() the network's handler. loop must not run after the destructor.
  ThreadedRelay(EventLoop& loop, Network& network, Transport& backbone_transport,
                const AccessVerifier& verifier, RelayOptions options);
  ~ThreadedRelay() override;

  // Call before loop runs. With a thread_count of 1, the loop's own thread serves the viewers.
  Status start_threads(int thread_count);
  RelayNode& get_node() { return node_; }

 private:
  void queue_update(TimePoint now, const ShardUpdate& update);
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override { return post_time_; }

  EventLoop& loop_;
  Network& network_;
  const AccessVerifier& verifier_;
  RelayOptions options_;
  std::vector<ShardUpdate> pending_updates_;
  TimePoint post_time_ = no_timeout;  // Of pending_updates_.
  RelayNode node_;
  std::vector<EventLoop> shard_loops_;
  std::vector<std::unique_ptr<Network>> shard_networks_;
  std::deque<ViewerShard> shards_;
  std::deque<LoopThread> threads_;
};

}  // namespace voxcast
