#include "harness/loadtest/cluster/cluster_observer.h"

#include <fmt/core.h>

#include "config/credential_directory.h"
#include "node/provisioning.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

constexpr Duration synchronization_timeout = 30s;
constexpr Duration prior_show_timeout = 10min, prior_show_poll_interval = 500ms;

Address get_direct_address(const NodeDirectory& directory, int node_index) {
  return to_address(to_socket_address(directory.get_entry(node_index).direct));
}

RunTime find_first_viewing_time(const Plan& plan, int stage_index) {
  RunTime first_time = infinite_run_time;
  for (const ViewerPlan& viewer : plan.viewers) {
    const auto add_time = [&](RunTime time) {
      if (viewer.get_stage_index(time) == stage_index) first_time = std::min(first_time, time);
    };
    for (const SessionPlan& session : viewer.sessions) add_time(session.interval.begin);
    for (const ViewerEvent& event : viewer.events) {
      if (event.kind == EventKind::StageSwitch) add_time(event.ramp.interval.begin);
    }
  }
  return first_time;
}

// The certificate is never written to disk.
Result<Credentials> issue_tap_credentials(const ClusterConfig& config) {
  const CredentialDirectory paths{config.credentials_directory};
  const Result<CertifiedKey> authority =
      load_certified_key(paths.get_ca_certificate(), paths.get_ca_private_key());
  VOXCAST_RETURN_IF_ERROR(authority);
  const Result<CertifiedKey> key =
      issue_certificate(*authority, {.role = Role::Archive, .name = StreamTap::node_name});
  VOXCAST_RETURN_IF_ERROR(key);
  return Credentials{authority->certificate_pem, *key};
}

Status create_network(EventLoop& loop, const Result<Credentials>& credentials,
                      std::unique_ptr<Network>& network) {
  VOXCAST_RETURN_IF_ERROR(credentials);
  auto result = Network::create(loop, {.credentials = *credentials});
  VOXCAST_RETURN_IF_ERROR(result);
  network = std::move(*result);
  return {};
}

}  // namespace

Result<std::unique_ptr<ClusterObserver>> ClusterObserver::create(
    const Plan& plan, const ClusterConfig& config, const NodeDirectory& directory,
    const std::filesystem::path& streams_path) {
  auto observer = std::make_unique<ClusterObserver>(plan);
  if (!streams_path.empty()) {
    Result<StreamRecorder> recorder = StreamRecorder::create(streams_path);
    VOXCAST_RETURN_IF_ERROR(recorder);
    observer->recorder_.emplace(std::move(*recorder));
    VOXCAST_RETURN_IF_ERROR(observer->create_archive_client(config, directory));
  }
  VOXCAST_RETURN_IF_ERROR(observer->create_tap(config, directory));
  return observer;
}

ClusterObserver::~ClusterObserver() {
  tap_thread_.stop();
  auditor_thread_.stop();
}

Status ClusterObserver::create_tap(const ClusterConfig& config, const NodeDirectory& directory) {
  VOXCAST_RETURN_IF_ERROR(
      create_network(tap_thread_.get_loop(), issue_tap_credentials(config), tap_network_));
  Membership membership = make_initial_membership(config);
  for (NodeRecord& node : membership.nodes) {
    if (const std::optional<int> index = plan_.find_node_index(node.name))
      node.address = get_direct_address(directory, *index);
  }
  StreamTap::LayerHandler handle_layer;
  if (recorder_) {
    handle_layer = [this](TimePoint now, const StageName& stage, const EncodedLayer& layer) {
      recorder_->add_layer(now, stage, layer);
      live_hashes_.add_layer(layer);
    };
  }
  tap_network_->set_handler(
      tap_.emplace(get_monotonic_time(), *tap_network_, std::move(membership), handle_layer));
  return {};
}

Status ClusterObserver::create_archive_client(const ClusterConfig& config,
                                              const NodeDirectory& directory) {
  for (const int index : plan_.get_node_indices(Role::Archive))
    archive_addresses_.push_back(get_direct_address(directory, index));
  for (const int index : plan_.get_node_indices(Role::Encoder))
    encoder_addresses_.push_back(get_direct_address(directory, index));
  for (int index = 0; index < std::ssize(plan_.nodes); ++index)
    node_addresses_.push_back(get_direct_address(directory, index));
  return create_network(auditor_thread_.get_loop(),
                        load_node_credentials(config, {Role::Operator, operator_certificate_name}),
                        auditor_network_);
}

Status ClusterObserver::add_prior_show(const PriorShow& show) {
  const TimePoint start_time = get_monotonic_time();
  for (const ArchivedFrame& frame : show.get_sample_frames()) {
    for (const SharedLayer& layer : frame)
      recorder_->add_layer(start_time, show.get_intervals().stage, *layer);
  }
  // The nodes restore the manifest from the commit records.
  EventLoop& loop = auditor_thread_.get_loop();
  ArchiveClient client(*auditor_network_, archive_addresses_);
  while (get_monotonic_time() < start_time + prior_show_timeout) {
    std::optional<bool> is_listed;
    client.list_gaps(show.get_intervals(),
                     [&](TimePoint, const auto& gaps) { is_listed = gaps && gaps->empty(); });
    if (!loop.run_until([&] { return is_listed.has_value(); }, prior_show_timeout)) break;
    if (*is_listed) return {};
    loop.run_for(prior_show_poll_interval);
  }
  return make_error(ErrorCode::Timeout, "the archive does not list the seconds of prior_show_s");
}

Result<TimebaseClock> ClusterObserver::synchronize_clock() {
  const Timebase& timebase = tap_->get_timebase();
  if (tap_thread_.get_loop().run_until([&] { return timebase.is_synchronized(); },
                                       synchronization_timeout))
    return *timebase.get_clock();
  return make_error(ErrorCode::Timeout, "no node of the cluster answered with the cluster time");
}

void ClusterObserver::start_observing(TimePoint time_zero, const std::string& host_name) {
  for (int index = 0; index < std::ssize(plan_.stages); ++index) {
    tap_->set_start_time(plan_.stages[index].name,
                         time_zero + find_first_viewing_time(plan_, index));
  }
  tap_thread_.start("stream-tap", ThreadPriority::High);
  EventLoop& loop = auditor_thread_.get_loop();
  loop.add_state_machine(timing_monitor_.emplace(
      plan_,
      TimingMonitor::Options{host_name, auditor_network_.get(), node_addresses_, time_zero}));
  if (auditor_network_) {
    loop.add_state_machine(
        request_monitor_.emplace(*auditor_network_, encoder_addresses_, time_zero));
  }
  if (!archive_addresses_.empty()) {
    loop.add_state_machine(auditor_.emplace(*auditor_network_, archive_addresses_, time_zero));
  }
  auditor_thread_.start("archive-auditor", ThreadPriority::Normal);
}

void ClusterObserver::start_replay(int reader_count, RunTime end_time, std::uint64_t seed) {
  if (!auditor_) return;
  auditor_thread_.get_loop().post(
      [=, this](TimePoint now) { auditor_->start_readers(now, reader_count, end_time, seed); });
}

Status ClusterObserver::finish_run(RunRecord& record) {
  tap_thread_.stop();
  auditor_thread_.stop();
  if (request_monitor_) request_monitor_->add_to_record(record);
  record.timings = timing_monitor_->take_record();
  if (auditor_) {
    auditor_->start_final_replay(get_monotonic_time(), std::move(live_hashes_));
    // The auditor has its own timeout.
    while (!auditor_thread_.get_loop().run_until(
        [&] { return auditor_->is_final_replay_finished(); }, 1h)) {
    }
    for (std::size_t stage = 0; stage < plan_.stages.size(); ++stage) {
      std::ranges::copy(auditor_->get_checker().make_frame_records(
                            plan_.stages[stage].name, record.captures[stage], plan_.duration),
                        std::back_inserter(record.archived_frames));
    }
    // The first gaps of a run suffice to tell its faults apart.
    constexpr std::size_t max_gap_count = 16;
    const std::vector<Duration> gaps =
        auditor_->get_checker().list_detail_gaps(plan_.stages[0].name);
    for (std::size_t index = 0; index < std::min(gaps.size(), max_gap_count); ++index)
      record.diagnostics[fmt::format("detail_gap_{:02}_ms", index + 1)] =
          to_milliseconds(gaps[index]);
    record.diagnostics["replayed_segment_count"] = auditor_->get_replayed_segment_count();
  }
  return recorder_ ? recorder_->finish_file() : Status();
}

}  // namespace voxcast
