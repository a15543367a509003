#pragma once

#include "delivery/sender/block_transmitter.h"

namespace voxcast {

// Decides how much of a viewer's link to use. Packet trains give the bottleneck's capacity but
// show neither other flows nor a policer, so two controls reduce it:
//   - a share of the capacity, which falls when a queue forms or grows;
//   - a ceiling, set when frame after frame loses many packets, as random loss does not.
// Rates are in wire bytes per second.
class RateController {
 public:
  RateController();

  // Starts at a rate that the link has recently carried. Returns the capacity that this implies.
  double set_initial_rate(double rate);
  // Call after each feedback message. A frame that is delayed by more than max_delay is too late.
  void update_rate(TimePoint now, const LinkEstimator& link, const TransmitCounters& counters,
                   Duration max_delay);
  // Call once per frame, with the rate that the stream would have on an unlimited link.
  void update_demand(double demand, Duration frame_interval, const LinkEstimator& link);
  // Call instead of update_demand() while detail is missing upstream. If the link drops meanwhile,
  // no queue shows whether other viewers share it, so the detail returns gradually.
  void validate_demand(const LinkEstimator& link);
  // Call while the loss is at the relay's own egress, so that no ceiling outlasts the relay's
  // limit.
  void remove_ceiling();

  // The part of the link that is this stream's, whether or not it uses it.
  double get_share_rate(const LinkEstimator& link) const;
  double get_target_rate(const LinkEstimator& link) const;
  Pacing get_pacing(const LinkEstimator& link) const;
  // True while a queue that other flows share is about to make frames too late.
  bool is_link_saturated() const { return is_link_saturated_; }
  // True while a queue is so long that no frame that enters it can be displayed.
  bool is_queue_too_long() const { return is_queue_too_long_; }

 private:
  struct LossSnapshot {
    TimePoint time;
    std::uint64_t reported_packet_count = 0;
    std::uint64_t lost_packet_count = 0;
  };

  void update_share(TimePoint now, const LinkEstimator& link, Duration max_delay);
  void increase_share(Duration elapsed, const LinkEstimator& link);
  void reclaim_share(Duration elapsed);
  void decrease_share(const LinkEstimator& link, Duration queue_delay);
  void update_ceiling(TimePoint now, const LinkEstimator& link, const TransmitCounters& counters);

  std::optional<TimePoint> update_time_;
  double share_;
  double initial_rate_ = 0;                                  // Until the link is measured.
  double demand_ = std::numeric_limits<double>::infinity();  // Falls at once, and rises slowly.
  double tested_capacity_ = 0;                               // At the last update_demand().
  bool is_link_saturated_ = false;
  bool is_queue_too_long_ = false;
  double recovery_seconds_ = 0;  // Of increases since decrease_time_.
  TimePoint decrease_time_;
  std::optional<double> shared_line_rate_;  // At decrease_time_.

  LossSnapshot interval_start_;
  LossSnapshot lossy_run_start_;
  int lossy_interval_count_ = 0;
  std::optional<TimePoint> congestion_time_;  // Of the last congestive loss.
  double congestion_rate_ = 0;                // What the link delivered then.
  Duration small_burst_duration_;
  double ceiling_ = std::numeric_limits<double>::infinity();
};

}  // namespace voxcast
