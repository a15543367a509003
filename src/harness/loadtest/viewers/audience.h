#pragma once

#include <condition_variable>
#include <thread>

#include "harness/loadtest/scheduling_delay.h"
#include "harness/loadtest/viewers/link_host.h"

namespace voxcast {

struct AudienceOptions {
  // The links, in order of region, are cut into part_count equal ranges; this process runs one.
  int part_index = 0;
  int part_count = 1;
  int thread_count = 0;  // 0: chosen from the number of viewers and cores.
  bool is_loopback = true;
};

Result<std::string> sign_viewer_ticket(const ClusterConfig& config, const Plan& plan);

// Runs a plan's native viewers on several threads.
class Audience {
 public:
  // Signs a ticket for each viewer and starts the threads. All references must outlive the
  // audience.
  static Result<std::unique_ptr<Audience>> create(const ClusterConfig& config,
                                                  const NodeDirectory& directory,
                                                  NetworkState& network,
                                                  const AudienceOptions& options);
  Audience(const NodeDirectory& directory, NetworkState& network, const AudienceOptions& options);

  // Returns at once; the threads run until the end of the timeline.
  void start_viewers(TimePoint time_zero);
  // Waits for the threads and adds their viewers to record. Returns their scheduling delays.
  DelayHistogram finish_run(RunRecord& record);

  DecodeTimeScales get_decode_time_scales() const { return context_.calibration.get_scales(); }

 private:
  struct Shard {
    std::vector<int> first_viewer_indices;  // One for each link.
    std::shared_ptr<const DtlsContext> dtls_context;
    std::vector<ViewerRecord> records;
    DelayHistogram delays;
    Status status;
    std::uint64_t socket_drop_count = 0;
    std::uint64_t delivered_size = 0;
    std::jthread thread;
  };

  Status prepare_shard(Shard& shard, const ClusterConfig& config, const Credentials& credentials);
  void start_threads();
  // Returns false if the audience is destroyed before start_viewers().
  bool wait_for_start(const std::stop_token& stop_token);
  void run_shard(Shard& shard, const std::stop_token& stop_token);

  AudienceContext context_;
  std::mutex start_mutex_;
  std::condition_variable_any start_change_;
  std::size_t ready_shard_count_ = 0;
  bool has_started_ = false;
  std::vector<Shard> shards_;
};

}  // namespace voxcast
