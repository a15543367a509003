#include "harness/simulator/simulation.h"

#include <fmt/core.h>

#include "harness/scenario/check/archive_auditor.h"
#include "harness/scenario/faults/event_scheduler.h"
#include "harness/simulator/heap.h"
#include "harness/simulator/kernel/kernel.h"
#include "harness/simulator/roles/role_process.h"
#include "harness/simulator/simulated_audience.h"
#include "harness/simulator/simulated_cluster.h"
#include "harness/simulator/simulated_operator.h"
#include "harness/simulator/timing_collector.h"

namespace voxcast {
namespace {

using namespace simulation;

// Covers an etcd election, the start of the timebase and the first subscriptions.
constexpr Duration startup_duration = 5s;

struct AuditorProcess : Process {
  AuditorProcess(Endpoint& endpoint, const Plan& plan)
      : Process(endpoint),
        auditor(http, get_node_addresses(plan, plan.get_node_indices(Role::Archive)),
                endpoint.machine.clock.get_local_time(0us)) {
    add_state_machine(auditor);
  }

  ArchiveAuditor auditor;
};

class Simulation {
 public:
  Simulation(const Plan& plan, const ContentCatalog& catalog, const SimulationOptions& options)
      : plan_(plan),
        options_(options),
        kernel_(-startup_duration, options.thread_count),
        fabric_{plan},
        cluster_(kernel_, fabric_, catalog),
        audience_(kernel_, fabric_),
        scheduler_(plan, cluster_),
        auditor_machine_(kernel_, LocalClock()),
        auditor_endpoint_(fabric_, auditor_machine_, {.name = "auditor", .role = Role::Operator}) {
    if (plan.has_event(EventKind::StageHold)) operator_.emplace(kernel_, fabric_, cluster_);
  }

  RunRecord run_plan() {
    advance_to(-1s);
    cluster_.sample_cpu_use();
    start_auditor();
    advance_to(0s);
    cluster_.sample_cpu_use();
    for (const auto& node : cluster_.get_nodes()) {
      initial_counters_.push_back(node->endpoint.counters);
    }
    cluster_.add_cpu_diagnostics(-1, record_.diagnostics);
    while (kernel_.get_time() < plan_.duration) run_second();
    cluster_.add_cpu_diagnostics(1, record_.diagnostics);
    record_traffic();
    record_.viewers = audience_.finish_viewers();
    record_.faults = scheduler_.get_fault_records();
    if (operator_) record_.holds = operator_->get_hold_records();

    advance_to(plan_.duration + archive_report_grace_period);
    record_.captures = cluster_.collect_captures();
    collect_timings();
    record_.timings = timing_collector_.take_record();
    audit_archive();
    record_busy_loops();
    return std::move(record_);
  }

 private:
  void advance_to(RunTime end_time) {
    while (scheduler_.get_next_time() < end_time) {
      run_until(scheduler_.get_next_time());
      // On this thread, the blocks of a stopped process would stay cached and count as allocated.
      std::jthread([this] { scheduler_.advance_to(kernel_.get_time()); }).join();
    }
    run_until(end_time);
  }

  void run_until(RunTime end_time) {
    while (operator_ && operator_->get_next_time() < end_time) {
      kernel_.run_until(operator_->get_next_time());
      operator_->advance_command(kernel_.get_time());
    }
    kernel_.run_until(end_time);
  }

  void run_second() {
    const std::int64_t cycle_index = kernel_.get_time() / plan_.cycle_duration;
    const EncoderTrafficRecord before = sum_encoder_traffic();
    advance_to(std::min(plan_.duration, kernel_.get_time() + 1s));
    const EncoderTrafficRecord after = sum_encoder_traffic();
    record_.encoder_traffic.push_back(
        {after.egress_size - before.egress_size,
         *after.keyframe_request_count - *before.keyframe_request_count});
    cluster_.sample_cpu_use();
    sample_encoder_counts();
    if (options_.measures_memory && plan_.scale.cycle_count > 1) sample_memory(cycle_index);
    collect_timings();
    if (options_.report_progress) options_.report_progress(kernel_.get_time());
  }

  // An encoder runs a stage for at least a second, so no start is missed.
  void sample_encoder_counts() {
    double& max_count = record_.diagnostics["stage_encoder_count_max"];
    for (const StagePlan& stage : plan_.stages) {
      const auto count = std::ranges::count_if(cluster_.get_nodes(), [&](const auto& node) {
        const auto* process = dynamic_cast<const RoleProcess*>(node->endpoint.get_process());
        return node->plan.role == Role::Encoder && process && process->find_stage_state(stage.name);
      });
      max_count = std::max(max_count, static_cast<double>(count));
    }
  }

  // The record would count as the nodes' memory growth.
  void collect_timings() {
    if (plan_.scale.cycle_count == 1) timing_collector_.collect_frames(cluster_);
  }

  EncoderTrafficRecord sum_encoder_traffic() const {
    EncoderTrafficRecord sum{.keyframe_request_count = 0};
    for (const auto& node : cluster_.get_nodes()) {
      if (node->plan.role != Role::Encoder) continue;
      sum.egress_size += node->endpoint.counters.sent_size;
      *sum.keyframe_request_count += node->endpoint.counters.keyframe_request_count;
    }
    return sum;
  }

  // All nodes and viewers share one heap. Disks and the harness's own record are not their memory.
  void sample_memory(std::int64_t cycle_index) {
    if (cycle_index > 0 && cycle_index + 1 < plan_.scale.cycle_count) return;
    kernel_.stop_threads();  // Returns their cached blocks to the heap.
    const std::size_t stored_size =
        cluster_.get_stored_size() + audience_.get_stored_size() + get_auditor_size();
    std::vector<double>& peak_sizes = record_.peak_memory_sizes["simulation"];
    peak_sizes.resize(plan_.scale.cycle_count);
    peak_sizes[cycle_index] =
        std::max(peak_sizes[cycle_index],
                 static_cast<double>(get_heap_size()) - initial_heap_size_ - stored_size);
    record_.diagnostics["first_cycle_heap_mib"] = peak_sizes.front() / (1 << 20);
    record_.diagnostics["last_cycle_heap_mib"] = peak_sizes.back() / (1 << 20);
  }

  std::size_t get_auditor_size() const {
    if (!auditor_) return 0;
    // The tree links, block headers and flags of the checker, and an entry in ArchiveClient's set.
    constexpr std::size_t overhead_per_segment = 160;
    const ArchiveChecker& checker = auditor_->get_checker();
    return checker.get_memory_size() + checker.list_reported_keys().size() * overhead_per_segment;
  }

  void record_traffic() {
    std::map<std::string, double>& diagnostics = record_.diagnostics;
    const auto get_mbps = [&](std::uint64_t size) {
      return 8e-6 * size / to_seconds(plan_.duration);
    };
    diagnostics["packet_count"] = audience_.count_sent_packets();
    for (const auto& node : cluster_.get_nodes()) {
      const TrafficCounters& counters = node->endpoint.counters;
      const TrafficCounters& initial = initial_counters_[node->endpoint.identity.node_index];
      diagnostics["packet_count"] += counters.sent_packet_count;
      const Role role = node->plan.role;
      if (role != Role::Encoder && role != Role::Relay) continue;
      diagnostics[fmt::format("{}_backbone_total_mbps", get_role_name(role))] +=
          get_mbps(counters.backbone_size - initial.backbone_size);
      double& control_mbps = diagnostics[fmt::format("{}_control_max_mbps", get_role_name(role))];
      control_mbps = std::max(control_mbps, get_mbps(counters.control_size - initial.control_size));
      if (role != Role::Relay || !node->endpoint.get_process()) continue;
      const auto [received_count, unused_count] = count_relay_stages(*node->endpoint.get_process());
      diagnostics["final_relay_subscription_count"] += received_count;
      diagnostics["final_unused_relay_subscription_count"] += unused_count;
    }
  }

  void start_auditor() {
    if (plan_.scale.archive_count == 0) return;
    auto process = std::make_unique<AuditorProcess>(auditor_endpoint_, plan_);
    auditor_ = &process->auditor;
    auditor_endpoint_.start_process(std::move(process));
    cluster_.replay_handler = [this](int reader_count, RunTime end_time, std::uint64_t seed) {
      auditor_->start_readers(auditor_machine_.get_local_time(), reader_count, end_time, seed);
      auditor_machine_.update_alarm();
    };
  }

  void audit_archive() {
    if (!auditor_) return;
    scheduler_.revert_all_events();
    auditor_->start_final_replay(auditor_machine_.get_local_time());
    auditor_machine_.update_alarm();
    while (!auditor_->is_final_replay_finished()) advance_to(kernel_.get_time() + 1s);
    if (operator_) fetch_stage_events();
    for (std::size_t index = 0; index < plan_.stages.size(); ++index) {
      std::ranges::copy(auditor_->get_checker().make_frame_records(
                            plan_.stages[index].name, record_.captures[index], plan_.duration),
                        std::back_inserter(record_.archived_frames));
    }
  }

  // Fetches the first stage's events from the archive, which the export's metrics need.
  void fetch_stage_events() {
    std::optional<bool> has_succeeded;
    for (int attempt_count = 0; attempt_count < 10 && has_succeeded != true; ++attempt_count) {
      has_succeeded.reset();
      auditor_->fetch_stage_events(plan_.stages[0].name,
                                   [&](bool result) { has_succeeded = result; });
      auditor_machine_.update_alarm();
      while (!has_succeeded) advance_to(kernel_.get_time() + 1s);
    }
  }

  // On real sockets such a state machine would spin at 100% CPU.
  void record_busy_loops() {
    for (const Endpoint* endpoint : fabric_.endpoints) {
      if (const std::optional<RunTime> time = endpoint->machine.get_busy_loop_time()) {
        record_.invalid_reasons.push_back(
            fmt::format("{} kept asking for an expired timeout at {} s", endpoint->identity.name,
                        to_seconds(*time)));
        return;
      }
    }
  }

  const std::size_t initial_heap_size_ = get_heap_size();
  const Plan& plan_;
  const SimulationOptions& options_;
  Kernel kernel_;
  Fabric fabric_;
  SimulatedCluster cluster_;
  SimulatedAudience audience_;
  EventScheduler scheduler_;
  Machine auditor_machine_;
  Endpoint auditor_endpoint_;
  ArchiveAuditor* auditor_ = nullptr;
  std::optional<SimulatedOperator> operator_;
  std::vector<TrafficCounters> initial_counters_;  // By node, at time 0.
  TimingCollector timing_collector_;
  RunRecord record_{.engine = "simulate"};
};

}  // namespace

RunRecord run_simulation(const Plan& plan, const ContentCatalog& catalog,
                         const SimulationOptions& options) {
  return Simulation(plan, catalog, options).run_plan();
}

}  // namespace voxcast
