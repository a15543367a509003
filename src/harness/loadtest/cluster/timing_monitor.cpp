#include "harness/loadtest/cluster/timing_monitor.h"

#include "timing/frame_timing_log.h"

namespace voxcast {
namespace {

constexpr Duration poll_interval = 1s;

}  // namespace

TimingMonitor::TimingMonitor(const Plan& plan, Options options)
    : plan_(plan), options_(std::move(options)), poll_time_(options_.time_zero) {
  if (options_.http_client != nullptr) poller_.emplace(*options_.http_client);
}

void TimingMonitor::handle_timeout(TimePoint now) {
  if (now < poll_time_) return;
  const TimePoint end_time = options_.time_zero + plan_.duration;
  if (poll_time_ > end_time) {
    poll_time_ = no_timeout;
    return poll_nodes(/*records_resources=*/false);
  }
  poll_time_ = poll_time_ < end_time ? std::min(poll_time_ + poll_interval, end_time)
                                     : end_time + FrameTimingLog::settled_age;
  const ResourceUse totals = meter_.read_totals();
  if (const auto previous = std::exchange(generator_totals_, totals)) {
    recorder_.add_resource_use(options_.generator_name, load_generator_role_name,
                               {.use = totals - *previous});
  }
  poll_nodes(/*records_resources=*/true);
}

void TimingMonitor::poll_nodes(bool records_resources) {
  if (!poller_) return;
  for (std::size_t index = 0; index < plan_.nodes.size(); ++index) {
    const NodePlan& node = plan_.nodes[index];
    const auto record_update = [this, &node, records_resources](TimingUpdate update) {
      recorder_.add_frames(node.name, node.role, std::move(update.frames));
      if (!records_resources || !update.resource_use) return;
      recorder_.add_resource_use(
          node.name, get_role_name(node.role),
          {update.end_time + FrameTimingLog::settled_age, *update.resource_use});
    };
    poller_->poll_node(node.name, node.role, options_.node_addresses[index], record_update);
  }
}

}  // namespace voxcast
