#include "node/etcd/etcd_supervisor.h"

#include <sys/stat.h>

#include <csignal>

#include <spdlog/spdlog.h>

#include "config/credential_directory.h"
#include "control/etcd/etcd_database.h"
#include "node/provisioning.h"
#include "runtime/clock.h"
#include "runtime/directory.h"
#include "runtime/file.h"
#include "runtime/port_allocator.h"
#include "runtime/state_file.h"

namespace voxcast {
namespace {

constexpr Duration check_interval = 100ms;
constexpr Duration restart_delay = 500ms;
constexpr Duration stop_timeout = 1s;
// Time for a peer that can restore the quorum to start its member, even on a busy machine.
constexpr Duration recovery_delay = 3s;
// Each check makes the running members parse their logs.
constexpr Duration recovery_check_interval = 500ms;
constexpr Duration rejoin_delay = 5s;
constexpr int max_failed_start_count = 3;
constexpr Duration scrub_interval = 2s;
// A snapshot file lists only the members, and takes about 10 KB.
constexpr std::size_t snapshot_probe_size = 1 << 20;
// The first three quarantined directories are kept. A later one is removed once the member has
// rejoined, so that a failing disk does not fill up.
constexpr const char* excess_quarantine_suffix = ".damaged-4";

bool has_free_space(const std::filesystem::path& directory) {
  // etcd preallocates its current and its next log file.
  constexpr std::uintmax_t min_available_size = 128'000'000;
  std::error_code error;
  return std::filesystem::space(directory, error).available >= min_available_size;
}

// Blocks while the disk is stalled, so it is called only after etcd has exited.
bool can_write_file(const std::filesystem::path& directory, std::size_t size) {
  const std::filesystem::path path = directory / "write-probe";
  std::error_code error;
  return write_file(path, Bytes(size), {.is_durable = false}) &&
         std::filesystem::remove(path, error);
}

bool is_writable(const std::filesystem::path& directory) {
  return has_free_space(directory) && can_write_file(directory, 1);
}

}  // namespace

EtcdSupervisor::EtcdSupervisor(NodeProcess& process, KeyValueStore& store, Address& client_address,
                               Address peer_address, bool forces_new_cluster,
                               EtcdSupervisorCallbacks callbacks)
    : process_(process),
      client_address_(client_address),
      peer_address_(std::move(peer_address)),
      forces_new_cluster_(forces_new_cluster),
      callbacks_(std::move(callbacks)),
      data_directory_(process.get_data_directory() / "etcd"),
      joiner_(process, timer_),
      scrubber_(store, process.get_config().get_advertised_addresses(Role::Control).size(),
                [this] { return joiner_.fetch_peer_revisions(); }) {
  data_status_ = verify_member_directory(data_directory_ / "member");
  process_.get_loop().add_state_machine(timer_);
  tasks_.start_task(supervise_member());
}

EtcdSupervisor::~EtcdSupervisor() { process_.get_loop().remove_state_machine(timer_); }

bool EtcdSupervisor::has_data() const {
  // An unreadable disk does not count as an empty one.
  std::error_code error;
  return std::filesystem::exists(wal_directory_, error) || error;
}

EtcdMemberState EtcdSupervisor::get_state(bool has_quorum) const {
  return {.name = process_.get_node().name,
          .run_id = run_id_,
          .cluster_token = cluster_token_,
          .has_data = has_data(),
          .is_damaged = failed_start_count_ >= max_failed_start_count,
          .is_running = member_ != nullptr,
          .has_quorum = has_quorum,
          .log_position =
              member_ && !has_quorum ? read_log_position(wal_directory_) : stopped_log_position_,
          .cluster_id = has_quorum ? 0 : read_cluster_id(wal_directory_),
          .is_disk_unwritable = !has_quorum && (has_failed_on_unwritable_disk_ ||
                                                !has_free_space(process_.get_data_directory()))};
}

Status EtcdSupervisor::get_member_status() const {
  if (!member_status_ || is_peer_url_registered_ || !callbacks_.has_quorum()) return member_status_;
  return make_error(ErrorCode::Unavailable, "etcd has not confirmed this member's peer address");
}

void EtcdSupervisor::report_damage(const Error& error) {
  if (member_) data_status_ = error;
}

void EtcdSupervisor::stop_member() {
  is_stopping_ = true;
  if (!member_) return;
  member_->send_signal(SIGTERM);
  process_.get_loop().run_until([this] { return !member_; }, stop_timeout);
}

Task<Status> EtcdSupervisor::supervise_member() {
  while (!is_stopping_) {
    const Status start_status = co_await start_member();
    const Status status = start_status ? co_await wait_for_exit() : start_status;
    if (member_status_ || member_status_.error().message != status.error().message)
      spdlog::warn("{}", status.error().message);
    member_status_ = status;
    co_await timer_.sleep_for(start_status ? restart_delay : check_interval);
  }
  co_return Status();
}

Task<Status> EtcdSupervisor::wait_for_exit() {
  member_status_ = {};
  bool is_rejoin_due = false;
  TaskGroup tasks;
  tasks.start_task(wait_until_recovery_is_due(), [this](const Status&) {
    spdlog::warn("a lost disk has ended the quorum; recovering etcd from this member's data");
    is_recovery_due_ = true;
    failed_start_count_ = 0;
  });
  tasks.start_task(scrub_periodically());
  tasks.start_task(register_peer_url());
  tasks.start_task(wait_until_rejoin_is_due(), [&](const Status&) { is_rejoin_due = true; });
  while (member_->is_running() && !is_recovery_due_ && !is_rejoin_due && data_status_) {
    if (callbacks_.has_quorum()) failed_start_count_ = 0;
    reset_failures_if_disk_recovered();
    co_await timer_.sleep_for(check_interval);
  }
  member_.reset();
  record_exit();
  if (data_status_ && !is_stopping_)
    data_status_ = verify_member_directory(data_directory_ / "member");
  VOXCAST_CO_RETURN_IF_ERROR(quarantine_damaged_data());
  co_return make_error(ErrorCode::Unavailable, "etcd exited");
}

void EtcdSupervisor::record_exit() {
  ++failed_start_count_;
  has_failed_on_unwritable_disk_ |= !is_writable(process_.get_data_directory());
  stopped_log_position_ = read_log_position(wal_directory_);
}

// The member then ranks before those whose disks are still unwritable.
void EtcdSupervisor::reset_failures_if_disk_recovered() {
  if (!has_failed_on_unwritable_disk_ || !is_writable(process_.get_data_directory())) return;
  has_failed_on_unwritable_disk_ = false;
  failed_start_count_ = 0;
}

Task<Status> EtcdSupervisor::register_peer_url() {
  while (!is_peer_url_registered_) {
    co_await timer_.sleep_for(check_interval);
    if (!callbacks_.has_quorum()) continue;
    is_peer_url_registered_ =
        static_cast<bool>(co_await joiner_.register_peer_url(client_address_));
  }
  co_return Status();
}

// A resumed member stays unregistered if it cannot reach the leader's new URL, if another member
// still has its URL, or if the others have recovered without it.
Task<Status> EtcdSupervisor::wait_until_rejoin_is_due() {
  // Members that stopped together would end the quorum, and resume again.
  const auto rank = std::ranges::count_if(process_.get_config().nodes, [&](const NodeConfig& node) {
    return node.role == Role::Control && node.name <= process_.get_node().name;
  });
  while (true) {
    co_await timer_.sleep_for(recovery_check_interval);
    if (is_peer_url_registered_) continue;
    std::vector<std::int64_t> peer_revisions = co_await joiner_.fetch_peer_revisions();
    if (peer_revisions.empty()) continue;
    co_await timer_.sleep_for(rank * rejoin_delay);
    peer_revisions = co_await joiner_.fetch_peer_revisions();
    if (!is_peer_url_registered_ && !peer_revisions.empty()) co_return Status();
  }
}

Task<Status> EtcdSupervisor::scrub_periodically() {
  while (true) {
    co_await timer_.sleep_for(scrub_interval);
    if (!callbacks_.has_quorum()) continue;
    const Status status = co_await scrubber_.scrub_next_page();
    if (status) {
      std::error_code error;
      std::filesystem::remove_all(data_directory_.string() + excess_quarantine_suffix, error);
    } else if (status.error().code == ErrorCode::Corrupt) {
      report_damage(status.error());
      // The majority may be a damaged leader and a member that has copied it.
      callbacks_.handle_recovery();
    }
  }
}

Status EtcdSupervisor::quarantine_damaged_data() {
  if (data_status_) return {};
  const Result<std::filesystem::path> new_path = quarantine_path(data_directory_);
  if (!new_path && has_data()) return new_path.error();
  spdlog::error("this etcd member's data is damaged: {}; {}", data_status_.error().message,
                new_path ? "moved it to " + new_path->string() : new_path.error().message);
  data_status_ = {};
  stopped_log_position_ = {};
  failed_start_count_ = 0;
  is_recovery_due_ = forces_new_cluster_ = false;
  // As after a restart, the node is no longer a founder of the cluster.
  run_id_ = generate_run_seed();
  cluster_token_ = 0;
  return {};
}

// The decision depends on the disk's and the peers' current states, so it applies to one attempt.
Status EtcdSupervisor::quarantine_after_failed_starts() {
  const Error error = make_error(ErrorCode::Corrupt, "etcd keeps failing to start");
  // The disk may have become writable while the peers' states were fetched.
  reset_failures_if_disk_recovered();
  if (failed_start_count_ < max_failed_start_count)
    return make_error(ErrorCode::Unavailable, "the disk is writable again; restarting etcd");
  data_status_ = error;
  const Status status = quarantine_damaged_data();
  data_status_ = {};
  return status ? Status(error) : status;
}

Task<Status> EtcdSupervisor::wait_until_recovery_is_due() {
  TimePoint due_time = no_timeout;
  while (true) {
    co_await timer_.sleep_for(recovery_check_interval);
    Result<bool> recovery_check = make_error(ErrorCode::Conflict, "nothing to recover");
    if (!callbacks_.has_quorum() && has_data())
      recovery_check = co_await joiner_.check_recovery(get_state(false));
    const TimePoint now = get_monotonic_time();
    due_time = recovery_check.has_value() ? std::min(due_time, now + recovery_delay) : no_timeout;
    if (now >= due_time && *recovery_check && !callbacks_.has_quorum()) co_return Status();
  }
}

Task<Status> EtcdSupervisor::start_member() {
  VOXCAST_CO_RETURN_IF_ERROR(quarantine_damaged_data());
  reset_failures_if_disk_recovered();
  const bool forces_new_cluster = std::exchange(is_recovery_due_, false) || forces_new_cluster_;
  const Result<EtcdStartPlan> plan =
      co_await joiner_.plan_start(get_state(false), forces_new_cluster);
  // A repeated attempt would succeed as soon as the peer with newer data is stopped.
  if (!plan && plan.error().code == ErrorCode::Conflict) forces_new_cluster_ = false;
  VOXCAST_CO_RETURN_IF_ERROR(plan);
  if (plan->mode == EtcdStartPlan::Mode::Quarantine) co_return quarantine_after_failed_starts();
  is_snapshot_due_ = plan->mode == EtcdStartPlan::Mode::Recover &&
                     (is_snapshot_due_ || !has_snapshot(data_directory_ / "member"));
  if (is_snapshot_due_ && !can_write_file(process_.get_data_directory(), snapshot_probe_size)) {
    co_return make_error(ErrorCode::Io, "cannot recover etcd until " +
                                            process_.get_data_directory().string() +
                                            " is writable and has space; free 128 MB");
  }
  if (plan->mode == EtcdStartPlan::Mode::Bootstrap) cluster_token_ = plan->cluster_token;
  if (plan->mode == EtcdStartPlan::Mode::Recover) callbacks_.handle_recovery();
  if (plan->mode == EtcdStartPlan::Mode::Join) {
    spdlog::info("joining etcd under a new member id");
    VOXCAST_CO_RETURN_IF_ERROR(set_data_aside());
    failed_start_count_ = 0;
  }
  // etcd does not make the entries of these directories durable itself.
  VOXCAST_CO_RETURN_IF_ERROR(create_durable_directories(data_directory_ / "member"));
  for (const std::filesystem::path& directory : {data_directory_, data_directory_ / "member"}) {
    chmod(directory.c_str(), 0700);
  }
  const Result<Address> client_address = PortAllocator().allocate_address(client_address_.host);
  VOXCAST_CO_RETURN_IF_ERROR(client_address);
  const std::vector<std::string> arguments = make_arguments(*plan, *client_address);
  if (plan->mode == EtcdStartPlan::Mode::Recover)
    VOXCAST_CO_RETURN_IF_ERROR(commit_last_entry(wal_directory_));
  if (is_snapshot_due_) VOXCAST_CO_RETURN_IF_ERROR(co_await take_snapshot(arguments));
  client_address_ = *client_address;
  // By default, Go's heap grows to twice the live data.
  auto member = ChildProcess::start_process({.arguments = arguments, .environment = {"GOGC=25"}});
  VOXCAST_CO_RETURN_IF_ERROR(member);
  member_ = std::move(*member);
  is_peer_url_registered_ =
      plan->mode == EtcdStartPlan::Mode::Bootstrap || plan->mode == EtcdStartPlan::Mode::Join;
  forces_new_cluster_ = false;
  co_return Status();
}

// --force-new-cluster can drop log entries that the database has applied. A member that joined by
// replaying the log would then differ from this one; after a snapshot, it copies the database.
Task<Status> EtcdSupervisor::take_snapshot(std::vector<std::string> arguments) {
  arguments.emplace_back("--snapshot-count=1");
  // --force-new-cluster appends entries of this term, so only a later one shows an election.
  const std::uint64_t previous_term = read_current_term(wal_directory_);
  const auto process = ChildProcess::start_process({.arguments = std::move(arguments)});
  VOXCAST_CO_RETURN_IF_ERROR(process);
  // etcd ignores a snapshot until its log has a commit index as high, which an election writes.
  const auto has_usable_snapshot = [this, previous_term] {
    return has_snapshot(data_directory_ / "member") &&
           read_log_position(wal_directory_).term > previous_term;
  };
  while ((*process)->is_running() && !has_usable_snapshot())
    co_await timer_.sleep_for(check_interval);
  co_await timer_.sleep_for(restart_delay);  // etcd then records the snapshot in its log.
  is_snapshot_due_ = !(*process)->is_running();
  if (!is_snapshot_due_) co_return Status();
  record_exit();
  // The log may already describe a cluster of one, which would resume without a snapshot.
  forces_new_cluster_ = true;
  co_return make_error(ErrorCode::Unavailable, "etcd exited during the snapshot for a recovery");
}

Status EtcdSupervisor::set_data_aside() const {
  const std::filesystem::path previous_directory = data_directory_.string() + ".previous";
  std::error_code error;
  if (has_data()) {
    std::filesystem::remove_all(previous_directory, error);
    std::filesystem::rename(data_directory_, previous_directory, error);
  } else {
    std::filesystem::remove_all(data_directory_, error);
  }
  if (error)
    return make_error(ErrorCode::Io,
                      "cannot clear " + data_directory_.string() + ": " + error.message());
  return sync_directory(data_directory_.parent_path());
}

std::vector<std::string> EtcdSupervisor::make_arguments(const EtcdStartPlan& plan,
                                                        const Address& client_address) const {
  const NodeConfig& node = process_.get_node();
  const CredentialDirectory paths{process_.get_config().credentials_directory};
  const std::string client_url = "https://" + format_address(client_address);
  std::vector<std::string> arguments = {
      "etcd", "--name=" + node.name, "--data-dir=" + data_directory_.string(),
      "--listen-client-urls=" + client_url, "--advertise-client-urls=" + client_url,
      "--listen-peer-urls=https://" + format_address(peer_address_),
      "--initial-advertise-peer-urls=" + get_etcd_peer_url(node),
      "--initial-cluster=" + plan.initial_cluster,
      "--initial-cluster-token=" + std::to_string(plan.cluster_token),
      plan.mode == EtcdStartPlan::Mode::Bootstrap ? "--initial-cluster-state=new"
                                                  : "--initial-cluster-state=existing",
      // The strict check refuses to add a member for 5 s after any reconnection.
      "--strict-reconfig-check=false", "--pre-vote=true", "--heartbeat-interval=50",
      "--election-timeout=500", "--auto-compaction-retention=1m",
      // The manifest grows with the archive, and an exceeded quota would also block `stage hold`.
      "--quota-backend-bytes=-1",
      // Bounds the log that etcd keeps in memory and that a joining member replays.
      "--snapshot-count=1000", "--logger=zap", "--log-level=error",
      // The only client is this node, and the only peers are control nodes.
      "--trusted-ca-file=" + paths.get_certificate(node.name).string(),
      "--peer-trusted-ca-file=" + paths.get_ca_certificate().string(),
      std::string("--peer-cert-allowed-hostname=") + control_host_name,
      // Behind NAT, a peer's source address is not one that its certificate names.
      "--experimental-peer-skip-client-san-verification"};
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "client-cert-auth");
    arguments.push_back(prefix + "cert-file=" + paths.get_certificate(node.name).string());
    arguments.push_back(prefix + "key-file=" + paths.get_private_key(node.name).string());
  }
  if (plan.mode == EtcdStartPlan::Mode::Recover) arguments.emplace_back("--force-new-cluster");
  return arguments;
}

}  // namespace voxcast
