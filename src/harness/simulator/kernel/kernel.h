#pragma once

#include <array>
#include <atomic>
#include <barrier>
#include <thread>
#include <vector>

#include "harness/simulator/kernel/host.h"

namespace voxcast::simulation {

// A conservative parallel discrete-event simulation. Each thread owns a share of the hosts, and all
// advance in windows of min_host_delay, within which no host can affect another. A host with a long
// link delay runs only when its output could be due, and then ahead until new input could reach it,
// so it handles a round trip of events while its memory is in the cache.
class Kernel {
 public:
  Kernel(RunTime start_time, int thread_count);
  ~Kernel() { stop_threads(); }

  RunTime get_time() const { return now_; }
  // Executes every event before end_time. Between calls, the caller may use any host.
  void run_until(RunTime end_time);
  // The next run_until() starts new threads.
  void stop_threads();

 private:
  friend class Host;

  static constexpr int phase_count = 3;

  struct Transfer {
    int host_index;  // Within the destination's shard.
    ScheduledEvent event;
  };
  struct alignas(cache_line_size) Outbox {
    std::vector<Transfer> transfers;
  };
  struct alignas(cache_line_size) Shard {
    std::vector<Host*> hosts;
    std::vector<RunTime> due_times;  // By host: it must run in the window that contains this.
    // By phase, then by destination shard. While others read the previous phase, this shard writes
    // the current one, or already the next.
    std::array<std::vector<Outbox>, phase_count> outboxes;
    alignas(cache_line_size) int phase = 0;  // Advances with each window.
  };

  int add_host(Host& host);
  void transfer_event(int source_index, int destination_index, ScheduledEvent event);
  void run_thread(std::size_t shard_index);
  void run_shard(std::size_t shard_index);
  // Returns false as soon as arrival_count_ has reached stop_count.
  bool run_due_hosts(Shard& shard, RunTime due_limit, RunTime window_end, std::int64_t stop_count);
  void wait_for_shards(Shard& shard, RunTime window_end, std::int64_t expected_count);
  void receive_transfers(std::size_t shard_index);
  static RunTime get_due_time(const Host& host) {
    return host.get_next_time() + host.get_lookahead();
  }

  RunTime now_;
  RunTime end_time_{};  // Of the current run_until().
  std::vector<Shard> shards_;
  int host_count_ = 0;
  std::vector<std::jthread> threads_;
  std::barrier<> run_barrier_;  // The threads and their caller meet before and after each run.
  // Windows finished in this call of run_until(), summed over the shards.
  alignas(cache_line_size) std::atomic<std::int64_t> arrival_count_ = 0;
};

}  // namespace voxcast::simulation
