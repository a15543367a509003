#pragma once

#include "harness/loadtest/cluster/cluster_layout.h"
#include "harness/loadtest/cluster/encoder_request_monitor.h"
#include "harness/loadtest/cluster/prior_show.h"
#include "harness/loadtest/cluster/stream_tap.h"
#include "harness/loadtest/cluster/timing_monitor.h"
#include "harness/loadtest/harness_thread.h"
#include "harness/loadtest/scoring/stream_recording.h"
#include "harness/scenario/check/archive_auditor.h"
#include "transport/network.h"

namespace voxcast {

// The harness's own clients of the cluster: a StreamTap on one thread, and an ArchiveAuditor, a
// TimingMonitor and an EncoderRequestMonitor on another. They reach the nodes directly, so no
// emulated delay, loss or partition affects them.
class ClusterObserver {
 public:
  // Records the streams at streams_path and audits the archive. With an empty path, only follows
  // the timebase. plan must outlive the observer.
  static Result<std::unique_ptr<ClusterObserver>> create(const Plan& plan,
                                                         const ClusterConfig& config,
                                                         const NodeDirectory& directory,
                                                         const std::filesystem::path& streams_path);
  explicit ClusterObserver(const Plan& plan) : plan_(plan) {}
  ~ClusterObserver();

  // Records the show's sample, and blocks until the archive lists all of the show.
  Status add_prior_show(const PriorShow& show);
  // Blocks until the tap is synchronized. Call it before start_observing().
  Result<TimebaseClock> synchronize_clock();
  void start_observing(TimePoint time_zero, const std::string& host_name);
  void start_replay(int reader_count, RunTime end_time, std::uint64_t seed);

  // Call after the timeline, with record.captures set and all faults reverted. Blocks during the
  // final replay, and sets record.archived_frames, record.timings and the keyframe request counts.
  Status finish_run(RunRecord& record);

 private:
  Status create_tap(const ClusterConfig& config, const NodeDirectory& directory);
  Status create_archive_client(const ClusterConfig& config, const NodeDirectory& directory);

  const Plan& plan_;
  std::optional<StreamRecorder> recorder_;
  LiveStreamHashes live_hashes_;
  HarnessThread tap_thread_;
  std::unique_ptr<Network> tap_network_;
  std::optional<StreamTap> tap_;
  HarnessThread auditor_thread_;
  std::unique_ptr<Network> auditor_network_;
  std::vector<Address> archive_addresses_;
  std::vector<Address> encoder_addresses_;
  std::vector<Address> node_addresses_;
  std::optional<ArchiveAuditor> auditor_;
  std::optional<EncoderRequestMonitor> request_monitor_;
  std::optional<TimingMonitor> timing_monitor_;
};

}  // namespace voxcast
