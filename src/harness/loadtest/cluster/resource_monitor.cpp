#include "harness/loadtest/cluster/resource_monitor.h"

#include <unistd.h>

#include <fmt/format.h>

#include "harness/loadtest/cluster/process_inspection.h"

namespace voxcast {
namespace {

// Keeps the processes whose memory is flat out of the diagnostics.
constexpr double min_reported_growth_ratio = 1.1;

}  // namespace

void ResourceMonitor::add_sample(std::span<const pid_t> group_ids) {
  const std::uint64_t previous_encoder_size = std::exchange(sent_sizes_, {})[Role::Encoder];
  for (int index = 0; index < std::ssize(plan_.nodes); ++index) {
    sent_sizes_[plan_.nodes[index].role] += network_.get_sent_size(index);
    if (group_ids[index] != 0) sample_node(index, group_ids[index]);
  }
  cpu_times_["harness"] += sample_cpu_time(::getpid());
  if (sample_count_ == 0) startup_sent_sizes_ = sent_sizes_;
  if (sample_count_++ > 0)
    encoder_egress_sizes_.push_back(sent_sizes_[Role::Encoder] - previous_encoder_size);
}

void ResourceMonitor::sample_node(int node_index, pid_t group_id) {
  const NodePlan& node = plan_.nodes[node_index];
  const RunTime sample_time =
      std::clamp<RunTime>(sample_count_ * sample_interval, 1us, plan_.duration);
  const std::int64_t cycle_index = (sample_time - 1us) / plan_.cycle_duration;
  Duration cpu_time{};
  for (const pid_t process_id :
       node.role == Role::Control ? list_process_group(group_id) : std::vector{group_id}) {
    cpu_time += sample_cpu_time(process_id);
    std::vector<double>& peaks =
        peak_memory_sizes_[process_id == group_id ? node.name : node.name + "/etcd"];
    peaks.resize(plan_.scale.cycle_count);
    peaks[cycle_index] = std::max<double>(peaks[cycle_index], get_resident_size(process_id));
  }
  cpu_times_[get_role_name(node.role)] += cpu_time;
  recent_core_counts_[node_index] = to_seconds(cpu_time) / to_seconds(sample_interval);
}

// Returns the CPU time since the previous sample, or since a restart.
Duration ResourceMonitor::sample_cpu_time(pid_t process_id) {
  const Duration total = get_process_cpu_time(process_id);
  const Duration previous_total = std::exchange(process_cpu_times_[process_id], total);
  return sample_count_ == 0 ? 0us : std::max(total - previous_total, 0us);
}

void ResourceMonitor::add_to_record(RunRecord& record) const {
  record.encoder_traffic.resize(
      std::max(record.encoder_traffic.size(), encoder_egress_sizes_.size()));
  for (std::size_t second = 0; second < encoder_egress_sizes_.size(); ++second) {
    record.encoder_traffic[second].egress_size = encoder_egress_sizes_[second];
  }
  record.peak_memory_sizes = peak_memory_sizes_;
  for (const auto& [name, peaks] : peak_memory_sizes_) {
    if (peaks.front() > 0 && peaks.back() > min_reported_growth_ratio * peaks.front()) {
      record.diagnostics["memory_growth_ratio_" + name] = peaks.back() / peaks.front();
    }
  }
  if (sample_count_ < 2) return;
  const double duration_s = to_seconds((sample_count_ - 1) * sample_interval);
  for (const auto& [name, cpu_time] : cpu_times_) {
    record.diagnostics[fmt::format("cpu_cores_{}", name)] = to_seconds(cpu_time) / duration_s;
  }
  for (const auto& [role, size] : sent_sizes_) {
    // The traffic between the nodes of an existing cluster does not pass the harness.
    if (size == 0) continue;
    record.diagnostics[fmt::format("egress_mbps_{}", get_role_name(role))] =
        (size - startup_sent_sizes_.at(role)) * 8 / duration_s / 1e6;
  }
}

}  // namespace voxcast
