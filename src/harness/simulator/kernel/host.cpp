#include "harness/simulator/kernel/host.h"

#include <algorithm>
#include <utility>

#include "harness/simulator/kernel/kernel.h"

namespace voxcast::simulation {
namespace {

constexpr int order_counter_bit_count = 40;

constexpr auto is_later = [](const ScheduledEvent& left, const ScheduledEvent& right) {
  return left.time != right.time ? left.time > right.time : left.order > right.order;
};

// Another core usually wrote the event, some milliseconds of virtual time ago.
void prefetch_event(const Event* event) {
  for (const int offset : {0, 64, 128}) {
    __builtin_prefetch(reinterpret_cast<const char*>(event) + offset, 1);
  }
}

class TaskEvent : public Event {
 public:
  explicit TaskEvent(std::function<void()> task) : task_(std::move(task)) {}
  void execute(std::unique_ptr<Event> /*self*/) override { task_(); }

 private:
  std::function<void()> task_;
};

}  // namespace

Host::Host(Kernel& kernel, Duration link_delay)
    : kernel_(kernel),
      link_delay_(link_delay),
      index_(kernel.add_host(*this)),
      now_(kernel.get_time()),
      next_order_(static_cast<std::uint64_t>(index_) << order_counter_bit_count) {}

void Host::post_event(Host& destination, RunTime time, std::unique_ptr<Event> event) {
  if (&destination == this) {
    return enqueue_event({std::max(time, now_), next_order_++, std::move(event)});
  }
  pending_output_ = event.get();
  kernel_.transfer_event(index_, destination.index_,
                         {std::max(time, now_ + link_delay_ + destination.get_lookahead()),
                          next_order_++, std::move(event)});
}

void Host::post_task(Host& destination, RunTime time, std::function<void()> task) {
  post_event(destination, time, std::make_unique<TaskEvent>(std::move(task)));
}

void Host::enqueue_event(ScheduledEvent event) {
  events_.push_back(std::move(event));
  std::ranges::push_heap(events_, is_later);
}

void Host::run_until(RunTime end_time) {
  pending_output_ = nullptr;
  end_time_ = end_time;
  for (RunTime time = get_next_time(); time < end_time; time = get_next_time()) {
    now_ = time;
    if (events_.empty() || alarm_time_ < events_.front().time) {
      alarm_time_ = infinite_run_time;
      handle_alarm();
      continue;
    }
    std::ranges::pop_heap(events_, is_later);
    std::unique_ptr<Event> owner = std::move(events_.back().event);
    events_.pop_back();
    if (!events_.empty()) prefetch_event(events_.front().event.get());
    Event& event = *owner;
    event.execute(std::move(owner));
  }
  now_ = end_time;
}

}  // namespace voxcast::simulation
