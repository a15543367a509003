#include "harness/scenario/metrics/relay_arrivals.h"

#include "timing/duration_histogram.h"

namespace voxcast {
namespace {

// A hop's usual time is this percentile, so that a relay that is slow on most frames still shows.
constexpr double usual_percent = 10;
// A path is delayed if it takes longer than this multiple of its usual time, plus the tolerance.
constexpr double delay_factor = 1.5;
constexpr Duration delay_tolerance = 2ms;
constexpr Duration fault_recovery_duration = 2s;
constexpr double min_wait_ratio = 0.25;   // Of a node's wait for a CPU to its CPU time.
constexpr double more_work_factor = 1.5;  // Relative to the relay's mean.

struct Hop {
  std::string_view sender;
  std::string_view receiver;
  Duration duration{};
};

Duration get_cpu_time(const ResourceUse& use) { return use.user_time + use.kernel_time; }

// Returns the hops of relay_name's last layer, from that relay upward. A hop from a node without a
// record of the frame stands for the whole rest of the path.
std::vector<Hop> trace_path(const TimedFrame& frame, std::string_view relay_name) {
  const FrameTiming* receiver = frame.relays.at(relay_name);
  const FrameTiming* encoder = frame.find_encoder(*receiver);
  if (encoder == nullptr) return {};
  const std::size_t layer_count = receiver->layer_ages.size();
  std::vector<Hop> hops;
  while (receiver != encoder) {
    const auto parent = frame.relays.find(receiver->parent);
    // While subscriptions change, the recorded parents may form a cycle.
    const bool is_relay = parent != frame.relays.end() && hops.size() + 1 < frame.relays.size();
    const FrameTiming* sender = is_relay ? parent->second : encoder;
    hops.push_back({receiver->parent, relay_name,
                    receiver->get_layers_age(layer_count) - sender->get_layers_age(layer_count)});
    relay_name = receiver->parent;
    receiver = sender;
  }
  return hops;
}

class LagClassifier {
 public:
  LagClassifier(const RunContext& context, std::span<const TimedFrame> frames) : context_(context) {
    std::map<HopKey, DurationHistogram> hop_durations;
    for (const TimedFrame& frame : frames) {
      for (const auto& [name, relay] : frame.relays) {
        const std::vector<Hop> hops = trace_path(frame, name);
        if (hops.empty()) continue;
        hop_durations[{hops[0].sender, name}].add_duration(std::max(hops[0].duration, 0us));
        mean_sizes_[{name, frame.stage_index}].add_value(relay->size);
      }
    }
    for (const auto& [key, durations] : hop_durations)
      usual_durations_[key] = durations.get_percentile(usual_percent);
    for (const auto& [name, node] : context.record.timings) {
      for (const ResourceRecord& resources : node.resources)
        mean_core_counts_[name].add_value(get_core_count(resources.use));
    }
  }

  LagCause classify_path(const TimedFrame& frame, const std::vector<Hop>& hops) const {
    Duration lag{}, usual_lag{};
    for (const Hop& hop : hops) {
      lag += hop.duration;
      usual_lag += get_usual_duration(hop);
    }
    if (lag <= delay_factor * usual_lag + delay_tolerance) return LagCause::DepthOrDistance;
    if (has_fault(frame, hops)) return LagCause::Fault;
    const Hop& last_hop = hops.front();
    const Duration delay = last_hop.duration - get_usual_duration(last_hop);
    if (2 * delay < lag - usual_lag) return LagCause::LateParent;

    const FrameTiming& relay = *frame.relays.at(last_hop.receiver);
    const ClusterTime arrival_time =
        relay.frame_id.capture_time + relay.get_layers_age(max_layer_count);
    const ResourceUse* use = find_resource_use(last_hop.receiver, arrival_time);
    if (has_waited_for_cpu(use, delay) ||
        has_waited_for_cpu(find_resource_use(last_hop.sender, arrival_time), delay))
      return LagCause::CpuWait;
    const bool has_more_work =
        mean_sizes_.at({last_hop.receiver, frame.stage_index}).is_exceeded_by(relay.size) ||
        (use && mean_core_counts_.at(last_hop.receiver).is_exceeded_by(get_core_count(*use)));
    return has_more_work ? LagCause::MoreWork : LagCause::Unknown;
  }

 private:
  using HopKey = std::pair<std::string_view, std::string_view>;

  struct MeanWork {
    double sum = 0;
    int count = 0;

    void add_value(double value) {
      sum += value;
      ++count;
    }
    bool is_exceeded_by(double value) const { return value > more_work_factor * sum / count; }
  };

  static double get_core_count(const ResourceUse& use) {
    return to_seconds(get_cpu_time(use)) / to_seconds(std::max(use.duration, 1us));
  }

  // The hypervisor steals the same fraction of the node's time as of its machine's busy time.
  static bool has_waited_for_cpu(const ResourceUse* use, Duration delay) {
    if (use == nullptr) return false;
    const Duration busy_time = std::max(use->machine_user_time + use->machine_kernel_time, 1us);
    const double cpu_seconds = to_seconds(get_cpu_time(*use));
    const double wait_seconds =
        to_seconds(use->cpu_wait_time) +
        cpu_seconds * to_seconds(use->machine_stolen_time) / to_seconds(busy_time);
    return wait_seconds >= std::max(to_seconds(delay), min_wait_ratio * cpu_seconds);
  }

  Duration get_usual_duration(const Hop& hop) const {
    const auto match = usual_durations_.find({hop.sender, hop.receiver});
    return match == usual_durations_.end() ? hop.duration : match->second;
  }

  bool has_fault(const TimedFrame& frame, const std::vector<Hop>& hops) const {
    const Plan& plan = context_.plan;
    const int relay_index = plan.find_node_index(hops.front().receiver).value();
    const auto is_sender = [&](int node_index) {
      return std::ranges::count(hops, plan.nodes[node_index].name, &Hop::sender) > 0;
    };
    const Interval window{frame.capture_time - fault_recovery_duration,
                          frame.capture_time + max_frame_age};
    for (int index = 0; index < std::ssize(context_.record.faults); ++index) {
      const FaultRecord& fault = context_.record.faults[index];
      if (fault.interval.overlaps(window) &&
          (context_.is_fault_upstream(index, frame.stage_index, relay_index) ||
           std::ranges::any_of(fault.node_indices, is_sender)))
        return true;
    }
    return false;
  }

  const ResourceUse* find_resource_use(std::string_view name, ClusterTime time) const {
    const auto node = context_.record.timings.find(NodeName(name));
    if (node == context_.record.timings.end()) return nullptr;
    const std::vector<ResourceRecord>& records = node->second.resources;
    const auto match = std::ranges::lower_bound(records, time, {}, &ResourceRecord::end_time);
    return match != records.end() && match->end_time - match->use.duration <= time ? &match->use
                                                                                   : nullptr;
  }

  const RunContext& context_;
  std::map<HopKey, Duration> usual_durations_;
  std::map<std::pair<std::string_view, int>, MeanWork> mean_sizes_;  // By relay and stage.
  std::map<std::string_view, MeanWork> mean_core_counts_;
};

}  // namespace

CompletionTimes compute_completion_times(std::vector<Duration> durations) {
  std::ranges::sort(durations);
  const auto get_percentile = [&](std::size_t percent) {
    return durations[(percent * durations.size() + 99) / 100 - 1];
  };
  return {get_percentile(50), get_percentile(90), durations.back()};
}

std::vector<FrameArrival> analyze_relay_arrivals(const RunContext& context,
                                                 std::span<const TimedFrame> frames) {
  const LagClassifier classifier(context, frames);
  std::vector<FrameArrival> arrivals;
  for (const TimedFrame& frame : frames) {
    FrameArrival arrival{.stage_index = frame.stage_index, .capture_time = frame.capture_time};
    std::vector<Duration> lags;
    Duration max_lag = Duration::min();
    for (const auto& [name, relay] : frame.relays) {
      const FrameTiming* encoder = frame.find_encoder(*relay);
      if (encoder == nullptr) continue;
      const std::size_t layer_count = relay->layer_ages.size();
      const Duration lag =
          relay->get_layers_age(layer_count) - encoder->get_layers_age(layer_count);
      lags.push_back(std::max(lag, 0us));
      arrival.complete_relay_count +=
          layer_count == relay->full_layer_count && std::ranges::count(relay->layer_ages, 0us) == 0;
      if (lag > max_lag) arrival.last_relay = name;
      max_lag = std::max(max_lag, lag);
    }
    if (lags.empty()) continue;
    arrival.relay_count = static_cast<int>(lags.size());
    arrival.lags = compute_completion_times(std::move(lags));
    const std::vector<Hop> hops = trace_path(frame, arrival.last_relay);
    arrival.last_relay_depth = static_cast<int>(hops.size());
    arrival.cause = classifier.classify_path(frame, hops);
    arrivals.push_back(std::move(arrival));
  }
  return arrivals;
}

}  // namespace voxcast
