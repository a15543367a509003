#include "harness/simulator/kernel/kernel.h"

#include <algorithm>

namespace voxcast::simulation {

namespace {

// A waiting thread runs the hosts that are due within this many windows. More would shrink their
// batches.
constexpr int max_early_window_count = 16;
// A window of a small simulation takes less time than a sleeping thread needs to wake.
constexpr int max_yield_count = 2000;

}  // namespace

Kernel::Kernel(RunTime start_time, int thread_count)
    : now_(start_time), shards_(thread_count), run_barrier_(thread_count + 1) {
  for (Shard& shard : shards_) {
    for (std::vector<Outbox>& outboxes : shard.outboxes) {
      outboxes = std::vector<Outbox>(thread_count);
    }
  }
}

int Kernel::add_host(Host& host) {
  Shard& shard = shards_[host_count_ % shards_.size()];
  shard.hosts.push_back(&host);
  shard.due_times.push_back(infinite_run_time);
  return host_count_++;
}

void Kernel::transfer_event(int source_index, int destination_index, ScheduledEvent event) {
  const int shard_count = static_cast<int>(shards_.size());
  Shard& source = shards_[source_index % shard_count];
  source.outboxes[source.phase][destination_index % shard_count].transfers.push_back(
      {destination_index / shard_count, std::move(event)});
}

void Kernel::run_until(RunTime end_time) {
  if (end_time <= now_) return;
  arrival_count_ = 0;
  end_time_ = end_time;
  while (threads_.size() < shards_.size())
    threads_.emplace_back([this, index = threads_.size()] { run_thread(index); });
  run_barrier_.arrive_and_wait();
  run_barrier_.arrive_and_wait();
  now_ = end_time;
}

// A thread ends when it is released with no time to simulate.
void Kernel::stop_threads() {
  if (!threads_.empty()) run_barrier_.arrive_and_wait();
  threads_.clear();
}

void Kernel::run_thread(std::size_t shard_index) {
  while (true) {
    run_barrier_.arrive_and_wait();
    if (now_ == end_time_) return;
    run_shard(shard_index);
    run_barrier_.arrive_and_wait();
  }
}

void Kernel::run_shard(std::size_t shard_index) {
  Shard& shard = shards_[shard_index];
  std::ranges::transform(shard.hosts, shard.due_times.begin(),
                         [](const Host* host) { return get_due_time(*host); });
  std::int64_t expected_count = 0;
  for (RunTime window_end = now_; window_end < end_time_;) {
    window_end = std::min(end_time_, window_end + min_host_delay);
    expected_count += std::ssize(shards_);
    receive_transfers(shard_index);
    run_due_hosts(shard, window_end, window_end, expected_count);
    shard.phase = (shard.phase + 1) % phase_count;
    wait_for_shards(shard, window_end, expected_count);
  }
  for (Host* host : shard.hosts) host->run_until(end_time_);
}

bool Kernel::run_due_hosts(Shard& shard, RunTime due_limit, RunTime window_end,
                           std::int64_t stop_count) {
  for (RunTime& due_time : shard.due_times) {
    if (due_time >= due_limit) continue;
    if (arrival_count_ >= stop_count) return false;
    Host& host = *shard.hosts[&due_time - shard.due_times.data()];
    host.run_until(std::min(end_time_, window_end + host.get_lookahead()));
    due_time = get_due_time(host);
  }
  return true;
}

// A relay with many viewers makes one shard's window long. The others use that time for hosts that
// are not due yet, whose output is for a later window than the next.
void Kernel::wait_for_shards(Shard& shard, RunTime window_end, std::int64_t expected_count) {
  if (++arrival_count_ == expected_count) return arrival_count_.notify_all();
  for (int count = 1; count <= max_early_window_count; ++count) {
    if (!run_due_hosts(shard, window_end + count * min_host_delay, window_end, expected_count)) {
      return;
    }
  }
  for (int count = 0; count < max_yield_count && arrival_count_ < expected_count; ++count) {
    std::this_thread::yield();
  }
  for (std::int64_t count; (count = arrival_count_) < expected_count;) arrival_count_.wait(count);
}

void Kernel::receive_transfers(std::size_t shard_index) {
  Shard& shard = shards_[shard_index];
  for (Shard& source : shards_) {
    std::vector<Transfer>& transfers =
        source.outboxes[(shard.phase + phase_count - 1) % phase_count][shard_index].transfers;
    for (Transfer& transfer : transfers) {
      Host& host = *shard.hosts[transfer.host_index];
      host.enqueue_event(std::move(transfer.event));
      shard.due_times[transfer.host_index] = get_due_time(host);
    }
    transfers.clear();
  }
}

}  // namespace voxcast::simulation
