#pragma once

#include <limits>
#include <optional>

#include "delivery/sender/deadline_window.h"
#include "delivery/sender/link_state.h"
#include "delivery/sender/pacing.h"

namespace voxcast {

inline constexpr double unlimited_rate = std::numeric_limits<double>::infinity();

// Limits from outside the link, in wire bytes per second.
struct RateLimits {
  double allowance = unlimited_rate;  // The relay's. It covers everything, so it may cost frames.
  double detail_limit = unlimited_rate;  // The viewer's. The base layer and audio are exempt.
  int other_stream_count = 0;  // Base-layer streams that other relays send to this viewer.
};

struct Demand {
  double usable_rate = 0;  // The part of ByteBudget::get_rate() that content and viewer can use.
  double next_layer_rate = 0;  // With one more layer than the last frame had.
};

// What stands between a frame and its viewer.
struct Backlog {
  Duration queue_delay{};        // Of a packet sent now, if the link drains at get_drain_rate().
  Duration feedback_lateness{};  // For how long feedback has been overdue.
  Duration max_delay{};          // A frame that is delayed for longer cannot be displayed.
};

// Decides how many bytes each frame may have for one viewer; see docs/delivery.md. Sizes are
// payload bytes, and rates are wire bytes per second.
//
// Packet trains give the bottleneck's capacity but show neither other flows nor a policer. Those
// show as congestion: a standing queue or loss. A congested bottleneck is fully used, so what a
// stream receives then is its share, and its rate falls to a little below that. Otherwise the share
// grows by the same rate for every stream, so the streams on one link converge.
class ByteBudget {
 public:
  // skip_phase, in [0, 1), keeps viewers from skipping the same frames.
  explicit ByteBudget(double skip_phase);

  // Continues at a rate that the link has recently carried.
  void resume_rate(double rate);
  // Call after each feedback message.
  void update_rate(TimePoint now, const LinkState& link, const Demand& demand);

  // Call once for each frame, with the wire bytes of every packet so far. Whatever exceeds the
  // budgets of earlier frames, such as repairs and key forms, lowers get_mean_size().
  void start_frame(Duration frame_interval, double base_size, std::uint64_t sent_size,
                   const RateLimits& limits);
  // Returns false if the frame is skipped, since the budget does not cover every base layer.
  bool admit_frame(const Backlog& backlog);
  bool is_skipping_frames() const { return frame_fraction_ < 1; }
  // Call with the detail that a frame was given, after previous_size in earlier blocks.
  void charge_detail(double size, double previous_size = 0);

  // The mean size that frames may have now, with the base layer.
  double get_mean_size() const { return mean_size_; }
  // Returns the most detail that the current frame may have. A packet in the bottleneck's buffer
  // cannot be cancelled (F2), so this shrinks as the backlog grows.
  double get_detail_limit(const Backlog& backlog) const;

  double get_rate() const { return rate_; }
  // The rate that the link would allow if the stream used it.
  double get_share_rate() const;
  double get_drain_rate() const;
  // From 0 for a link without a standing queue or loss, to 1.
  double get_congestion() const { return congestion_; }
  // True while base layers alone keep a queue near the deadline; see DeadlineWindow.
  bool is_link_saturated() const { return deadline_window_.is_active(); }
  // True after congestive loss, for as long as bursts are kept small.
  bool is_burst_limited() const;
  Pacing get_pacing() const;

 private:
  void follow_capacity();
  void lower_rate(const Demand& demand, double weight);
  void raise_rate(const Demand& demand, double seconds);
  double get_capacity() const;
  double get_max_share() const;
  double get_deadline_rate() const;
  Duration compute_excess_delay(const Backlog& backlog) const;

  LinkState link_;
  std::optional<TimePoint> update_time_;
  double congestion_ = 0;
  double share_;                    // Of the link's capacity.
  double mean_share_ = 0;           // Smoothed: rate_ over the capacity.
  double rate_capacity_ = 0;        // The capacity at which rate_ was found.
  double uncongested_seconds_ = 0;  // Accelerates the growth of share_.
  double rate_;                     // Follows get_share_rate() down at once, and up gradually.
  bool is_resuming_ = false;        // Until a few seconds without congestion after resume_rate().
  double burst_gain_;               // The pacing rate over rate_.
  std::optional<double> mean_capacity_;

  DeadlineWindow deadline_window_;
  Duration frame_interval_{};
  Duration max_delay_ = max_frame_age;  // Of the last frame; see Backlog.
  double base_size_ = 0;
  double mean_size_ = 0;
  double frame_fraction_ = 1;  // Of the frames that are sent.
  double frame_credit_;
  double budgeted_size_ = 0;  // Of the frames since start_frame().
  std::uint64_t sent_size_ = 0;
  double excess_rate_ = 0;     // Smoothed: what is sent beyond the budgets.
  Duration min_excess_delay_;  // For the next frame; see compute_excess_delay().
};

}  // namespace voxcast
