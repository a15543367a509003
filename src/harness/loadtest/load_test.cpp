#include "harness/loadtest/load_test.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <spdlog/spdlog.h>

#include "config/config_file.h"
#include "harness/loadtest/browser/browser_audience.h"
#include "harness/loadtest/browser/network_namespace.h"
#include "harness/loadtest/cluster/cluster_observer.h"
#include "harness/loadtest/cluster/managed_cluster.h"
#include "harness/loadtest/cluster/prior_show.h"
#include "harness/loadtest/cluster/process_inspection.h"
#include "harness/loadtest/rig/capture_log.h"
#include "harness/loadtest/scoring/run_scoring.h"
#include "harness/loadtest/viewers/audience.h"
#include "harness/scenario/faults/event_scheduler.h"
#include "node/provisioning.h"
#include "runtime/clock.h"
#include "runtime/directory.h"

namespace voxcast {
namespace {

constexpr double image_memory_fraction = 0.3;  // Of the available memory.
constexpr Duration image_precompute_timeout = 30s;
// From ready nodes to time 0: subscriptions are set up and viewers are constructed.
constexpr Duration start_delay = 1500ms;
// The timebase starts this long before Plan::first_timestamp, which covers the start of the
// cluster.
constexpr Duration timebase_lead_time = 10s;

// Returns the first cluster time after the wall clock whose low 48 bits are those of
// Plan::first_timestamp. A timebase never starts before the wall clock.
std::optional<ClusterTime> choose_first_timestamp(const Plan& plan) {
  if (plan.first_timestamp == ClusterTime()) return std::nullopt;
  const auto wall_time = std::chrono::system_clock::now().time_since_epoch();
  Duration timestamp = plan.first_timestamp.time_since_epoch();
  while (timestamp < wall_time + 1h) timestamp += Duration(std::int64_t{1} << 48);
  return ClusterTime(timestamp);
}

void reserve_file_descriptors() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  // Grows the descriptor table now: with several threads, each growth blocks for tens of
  // milliseconds.
  constexpr rlim_t max_table_size = 1 << 16;
  const FileDescriptor highest(
      ::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC,
              static_cast<int>(std::min(limit.rlim_cur, max_table_size) - 1)));
}

Result<ClusterConfig> provision_cluster(const Plan& plan, const LoopbackSubnet& subnet,
                                        const std::filesystem::path& directory) {
  VOXCAST_RETURN_IF_ERROR(create_durable_directories(directory));
  Result<ClusterConfig> config = make_load_test_config(plan, subnet, directory);
  VOXCAST_RETURN_IF_ERROR(config);
  VOXCAST_RETURN_IF_ERROR(save_config(*config));
  VOXCAST_RETURN_IF_ERROR(issue_missing_credentials(*config));
  return config;
}

void check_scheduling_delay(std::string_view thread_kind, const DelayHistogram& delays,
                            RunRecord& record) {
  const Duration delay = delays.get_percentile(0.99);
  record.diagnostics[fmt::format("{}_scheduling_delay_p99_ms", thread_kind)] =
      to_milliseconds(delay);
  record.diagnostics[fmt::format("{}_scheduling_delay_max_ms", thread_kind)] =
      to_milliseconds(delays.get_percentile(1));
  if (delay <= max_scheduling_delay) return;
  record.invalid_reasons.push_back(
      fmt::format("the p99 scheduling delay of the {} threads is {} ms, over {} ms", thread_kind,
                  to_milliseconds(delay), to_milliseconds(max_scheduling_delay)));
}

// One part of one run, from the start of its processes to its record.
class LoadTest {
 public:
  LoadTest(const Plan& plan, const LoadTestOptions& options, const ClusterConfig& config,
           const NodeDirectory& nodes, const RunDirectory& directory)
      : plan_(plan),
        options_(options),
        config_(config),
        nodes_(nodes),
        directory_(directory),
        network_(plan) {}

  Status prepare_inputs() {
    if (owns_cluster()) first_timestamp_ = choose_first_timestamp(plan_);
    auto capture = CaptureSource::create(
        plan_, first_timestamp_ ? *first_timestamp_ - timebase_lead_time : ClusterTime(),
        options_.rig_share);
    VOXCAST_RETURN_IF_ERROR(capture);
    capture_ = std::move(*capture);
    if (runs_viewers()) VOXCAST_RETURN_IF_ERROR(create_viewers());
    if (!runs_rigs()) return {};
    if (plan_.scale.prior_show_s > 0) VOXCAST_RETURN_IF_ERROR(write_prior_show());
    spdlog::info("rendering rig images");
    return capture_->precompute_images(get_available_memory_size() * image_memory_fraction,
                                       image_precompute_timeout);
  }

  Status start_cluster() {
    auto observer = ClusterObserver::create(
        plan_, config_, nodes_, runs_rigs() && runs_viewers() ? directory_.get_streams_path() : "");
    VOXCAST_RETURN_IF_ERROR(observer);
    observer_ = std::move(*observer);
    cluster_.emplace(config_, network_, *capture_,
                     std::bind_front(&ClusterObserver::start_replay, observer_.get()));
    if (!runs_rigs()) return {};
    spdlog::info("starting nodes");
    VOXCAST_RETURN_IF_ERROR(owns_cluster() ? cluster_->start_all_nodes(nodes_)
                                           : cluster_->start_rigs());
    VOXCAST_RETURN_IF_ERROR(cluster_->wait_until_ready());
    return prior_show_ ? observer_->add_prior_show(*prior_show_) : Status();
  }

  Status start_timeline() {
    const Result<TimebaseClock> clock = observer_->synchronize_clock();
    VOXCAST_RETURN_IF_ERROR(clock);
    const TimePoint now = get_monotonic_time();
    const ClusterTime earliest_time = clock->get_cluster_time(now) + start_delay;
    const ClusterTime start_time = options_.start_time.value_or(
        std::max(earliest_time, first_timestamp_.value_or(earliest_time)));
    if (start_time < earliest_time) {
      return make_error(ErrorCode::Timeout, fmt::format("--start-at is {:.1f} s too early",
                                                        to_seconds(earliest_time - start_time)));
    }
    time_zero_ = now + (start_time - clock->get_cluster_time(now));
    record_.diagnostics[start_time_diagnostic_name] = to_seconds(start_time.time_since_epoch());
    cluster_->start_timeline(time_zero_);
    observer_->start_observing(
        time_zero_, runs_viewers() ? fmt::format("load generator {}", options_.part_index)
                                   : fmt::format("rig host {}", options_.rig_share.index));
    if (audience_) audience_->start_viewers(time_zero_);
    browsers_.start_viewers(time_zero_);
    if (runs_rigs()) capture_->start_capture(time_zero_);
    spdlog::info("the timeline of {} s starts in {:.1f} s", to_seconds(plan_.duration),
                 to_seconds(time_zero_ - now));
    return {};
  }

  void execute_events() {
    EventScheduler scheduler(plan_, *cluster_);
    const RunTime end_time = plan_.duration + archive_report_grace_period;
    RunTime sample_time{};
    for (RunTime now{}; now < end_time;) {
      sleep_until(time_zero_ + std::min({scheduler.get_next_time(), sample_time, end_time}));
      now = get_monotonic_time() - time_zero_;
      scheduler.advance_to(now);
      if (now < sample_time) continue;
      cluster_->sample_processes();
      sample_time += ResourceMonitor::sample_interval;
      if (sample_time > plan_.duration) sample_time = infinite_run_time;
    }
    scheduler.revert_all_events();
    record_.faults = scheduler.get_fault_records();
  }

  Status write_record() {
    if (audience_) {
      check_scheduling_delay("viewer", audience_->finish_run(record_), record_);
      store_decode_time_scales(audience_->get_decode_time_scales(), record_);
    }
    if (plan_.scale.browser_viewer_count > 0) {
      check_scheduling_delay("browser_link", browsers_.finish_run(record_), record_);
    }
    if (runs_rigs()) collect_captures();
    VOXCAST_RETURN_IF_ERROR(observer_->finish_run(record_));
    check_scheduling_delay("backbone", cluster_->finish_run(record_), record_);
    return write_file(directory_.get_record_path(), serialize_run_record(record_),
                      {.is_durable = false});
  }

 private:
  bool owns_cluster() const { return options_.cluster_config_path.empty(); }
  bool runs_rigs() const { return options_.part_index == 0; }
  bool runs_viewers() const { return options_.rig_share.index == 0; }

  Status write_prior_show() {
    if (!owns_cluster() || first_timestamp_) {
      return make_error(ErrorCode::InvalidInput,
                        "prior_show_s cannot be used with --cluster or first_timestamp_us");
    }
    spdlog::info("writing the first {} s of the show", plan_.scale.prior_show_s);
    auto show = PriorShow::write(plan_, config_);
    VOXCAST_RETURN_IF_ERROR(show);
    prior_show_ = std::move(*show);
    record_.diagnostics["prior_show_gb"] = 1e-9 * static_cast<double>(prior_show_->get_size());
    return {};
  }

  Status create_viewers() {
    auto audience = Audience::create(
        config_, nodes_, network_,
        {options_.part_index, options_.part_count, options_.viewer_thread_count, owns_cluster()});
    VOXCAST_RETURN_IF_ERROR(audience);
    audience_ = std::move(*audience);
    return browsers_.start_browsers(config_, nodes_, network_, options_.browser_transport,
                                    directory_.path / "browsers");
  }

  void collect_captures() {
    record_.rig_images = list_published_images(*capture_);
    CaptureLog log = make_capture_log(plan_, record_.rig_images, record_.faults);
    record_.captures = std::move(log.captures);
    record_.diagnostics[rig_count_diagnostic_name] =
        static_cast<double>(capture_->get_rig_node_indices().size());
    record_.diagnostics["rig_output_delay_p99_ms"] =
        to_milliseconds(log.output_delays.get_percentile(0.99));
    record_.diagnostics["precomputed_image_fraction"] = capture_->get_precomputed_fraction();
    if (const int count = capture_->get_underrun_count(); count > 0) {
      record_.invalid_reasons.push_back(fmt::format("{} frames were not rendered in time", count));
    }
  }

  const Plan& plan_;
  const LoadTestOptions& options_;
  const ClusterConfig& config_;
  const NodeDirectory& nodes_;
  const RunDirectory& directory_;
  NetworkState network_;
  std::optional<ClusterTime> first_timestamp_;
  std::unique_ptr<CaptureSource> capture_;
  std::unique_ptr<PriorShow> prior_show_;
  std::unique_ptr<Audience> audience_;
  BrowserAudience browsers_;
  std::unique_ptr<ClusterObserver> observer_;
  std::optional<ManagedCluster> cluster_;
  TimePoint time_zero_;
  RunRecord record_{.engine = "loadtest"};
};

}  // namespace

Status run_load_test(const Plan& plan, const LoadTestOptions& options,
                     const RunDirectory& directory) {
  if (plan.has_event(EventKind::StageHold))
    return make_error(ErrorCode::InvalidInput,
                      "events of kind stage_hold run only in voxcast simulate");
  reserve_file_descriptors();
  VOXCAST_RETURN_IF_ERROR(create_durable_directories(directory.path));
  if (std::error_code error; !std::filesystem::is_empty(directory.path, error)) {
    return make_error(ErrorCode::Conflict,
                      "output directory " + directory.path.string() + " is not empty");
  }
  const bool owns_cluster = options.cluster_config_path.empty();
  if (plan.scale.browser_viewer_count > 0) {
    if (!owns_cluster) {
      return make_error(ErrorCode::InvalidInput,
                        "browser viewers cannot run with --cluster; pass --browser-viewers 0");
    }
    // The browsers' devices and routes must not change this machine's network.
    VOXCAST_RETURN_IF_ERROR(enter_network_namespace());
    VOXCAST_RETURN_IF_ERROR(enable_loopback_device());
  }
  const Result<LoopbackSubnet> subnet = reserve_loopback_subnet();
  VOXCAST_RETURN_IF_ERROR(subnet);
  const Result<ClusterConfig> config =
      owns_cluster ? provision_cluster(plan, *subnet, directory.path / "cluster")
                   : load_config(options.cluster_config_path);
  VOXCAST_RETURN_IF_ERROR(config);
  const Result<NodeDirectory> nodes = NodeDirectory::create(plan, *config, owns_cluster);
  VOXCAST_RETURN_IF_ERROR(nodes);

  LoadTest test(plan, options, *config, *nodes, directory);
  VOXCAST_RETURN_IF_ERROR(test.prepare_inputs());
  VOXCAST_RETURN_IF_ERROR(test.start_cluster());
  VOXCAST_RETURN_IF_ERROR(test.start_timeline());
  test.execute_events();
  return test.write_record();
}

}  // namespace voxcast
