#pragma once

#include "control/member_scrubber.h"
#include "node/child_process.h"
#include "node/etcd/etcd_joiner.h"
#include "node/node_process.h"

namespace voxcast {

struct EtcdSupervisorCallbacks {
  std::function<bool()> has_quorum;       // As of the last read through this member.
  std::function<void()> handle_recovery;  // The store may have lost commits.
};

// Keeps a control node's etcd member running as a child process. A member whose data is damaged
// is stopped, and continues as one with an empty disk.
class EtcdSupervisor {
 public:
  // Each start stores a free loopback address in client_address, since another program may take
  // the port of a stopped member. peer_address must be an IP address. With forces_new_cluster, the
  // first start turns the data on disk into a cluster of this member alone, which the others join.
  // store reads the member and verifies its checksums.
  EtcdSupervisor(NodeProcess& process, KeyValueStore& store, Address& client_address,
                 Address peer_address, bool forces_new_cluster, EtcdSupervisorCallbacks callbacks);
  ~EtcdSupervisor();

  bool has_data() const;
  EtcdMemberState get_state(bool has_quorum) const;
  // Returns the reason if the member is not running, or the others may not have its peer URL.
  Status get_member_status() const;
  void report_damage(const Error& error);
  // Lets etcd hand over its leadership, and waits briefly for it to exit.
  void stop_member();

 private:
  Task<Status> supervise_member();
  Task<Status> start_member();
  Task<Status> take_snapshot(std::vector<std::string> arguments);
  Task<Status> wait_for_exit();
  Task<Status> wait_until_recovery_is_due();
  Task<Status> register_peer_url();
  Task<Status> wait_until_rejoin_is_due();
  Task<Status> scrub_periodically();
  void record_exit();
  void reset_failures_if_disk_recovered();
  Status quarantine_damaged_data();
  Status quarantine_after_failed_starts();
  Status set_data_aside() const;
  std::vector<std::string> make_arguments(const EtcdStartPlan& plan,
                                          const Address& client_address) const;

  NodeProcess& process_;
  Address& client_address_;
  Address peer_address_;
  bool forces_new_cluster_;
  EtcdSupervisorCallbacks callbacks_;
  bool is_recovery_due_ = false;  // Applies to one start attempt.
  bool is_snapshot_due_ = false;  // A failed attempt may have left an unusable snapshot file.
  bool is_stopping_ = false;
  bool is_peer_url_registered_ = false;
  std::filesystem::path data_directory_;
  std::filesystem::path wal_directory_ = data_directory_ / "member" / "wal";
  std::uint64_t run_id_ = generate_run_seed();
  std::uint64_t cluster_token_ = 0;
  LogPosition stopped_log_position_ = read_log_position(wal_directory_);
  int failed_start_count_ = 0;                  // Since the last quorum.
  bool has_failed_on_unwritable_disk_ = false;  // Until the disk takes a write.
  Status member_status_;
  Status data_status_;  // The damage that was found, until the data is quarantined.
  TaskTimer timer_;
  EtcdJoiner joiner_;
  MemberScrubber scrubber_;
  std::unique_ptr<ChildProcess> member_;  // Null once its exit has been handled.
  TaskGroup tasks_;
};

}  // namespace voxcast
