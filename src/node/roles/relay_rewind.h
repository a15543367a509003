#pragma once

#include <memory>
#include <optional>

#include "node/node_process.h"
#include "relay/rewind/part_fetcher.h"
#include "runtime/loop_thread.h"

namespace voxcast {

// A relay's PartCache, and a thread of its own that fills it, so that no live frame waits for the
// decryption of a recording.
class RelayRewind {
 public:
  static Result<std::unique_ptr<RelayRewind>> start(NodeProcess& process);
  ~RelayRewind();

  PartCache& get_cache() { return cache_; }

 private:
  explicit RelayRewind(std::size_t cache_capacity);

  EventLoop loop_;
  PartCache cache_;
  std::unique_ptr<Network> network_;
  std::optional<PartFetcher> fetcher_;
  std::optional<LoopThread> thread_;
};

}  // namespace voxcast
