#include "node/roles/relay_rewind.h"

#include <utility>

#include "encoder/thread_priority.h"

namespace voxcast {

RelayRewind::RelayRewind(std::size_t cache_capacity)
    : cache_(cache_capacity, [this](PartFetch fetch) {
        loop_.post(
            [this, fetch = std::move(fetch)](TimePoint now) { fetcher_->start_fetch(now, fetch); });
      }) {}

RelayRewind::~RelayRewind() {
  thread_.reset();
  if (fetcher_) loop_.remove_state_machine(*fetcher_);
}

Result<std::unique_ptr<RelayRewind>> RelayRewind::start(NodeProcess& process) {
  const auto capacity = static_cast<std::size_t>(process.get_node().relay.rewind_cache_mib) << 20;
  std::unique_ptr<RelayRewind> rewind(new RelayRewind(capacity));
  auto network = process.create_bulk_client(rewind->loop_);
  VOXCAST_RETURN_IF_ERROR(network);
  rewind->network_ = *std::move(network);
  rewind->loop_.add_state_machine(rewind->fetcher_.emplace(*rewind->network_, rewind->cache_));
  rewind->loop_.post([](TimePoint) { lower_thread_priority(); });
  rewind->thread_.emplace(rewind->loop_);
  return rewind;
}

}  // namespace voxcast
