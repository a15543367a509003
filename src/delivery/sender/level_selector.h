#pragma once

#include <array>

#include "delivery/frame_store.h"
#include "delivery/sender/view_filter.h"

namespace voxcast {

// What some units of one frame cost, or may cost.
struct FrameCost {
  double size = 0;         // Payload bytes.
  double decode_cost = 0;  // See get_decode_cost().
};

// A stored frame whose costs, times scale, predict those of a frame that is still arriving.
struct CostSample {
  const StoredFrame* frame = nullptr;
  double scale = 1;
};

// Returns the most complete of the last frames up to frame_index, which must have its base layer.
CostSample find_cost_sample(const RingBuffer<StoredFrame>& frames, std::uint64_t frame_index);

// Chooses the level of detail that a viewer can sustain, and holds it while budget and content vary
// a little. A level counts layers: 7.25 is seven layers and a quarter of the slices of the eighth.
class LevelSelector {
 public:
  // Updates the mean cost of each layer in both forms, with scale times the costs of frame.
  void add_frame(const StoredFrame& frame, const ViewFilter& view_filter, double scale);
  // Call once per frame.
  void update_level(TimePoint now, const FrameCost& budget, bool needs_key_forms);
  // Lets the next update choose the highest level that fits its budget.
  void skip_ramp() { level_ = ramp_level_ = std::max(known_layer_count_, 1); }

  double get_level() const { return ramp_level_; }
  // A key form is larger than a delta but decodes faster, so a viewer that is limited by its
  // decoder gets its top layers in key form.
  Form get_preferred_form(int layer_index) const {
    return layer_index < first_key_layer_ ? Form::Delta : Form::Key;
  }
  // Returns the highest level whose mean cost is within scale times budget; at least 1.
  double find_level(const FrameCost& budget, double scale) const;
  double get_mean_size(double level) const;

 private:
  struct LayerCosts {
    FrameCost key;
    FrameCost delta;  // With the key form of each slice that has no delta.
    LayerMask rung_layers = 0;
    double useful_fraction = 1;  // Of the slices.
  };

  FrameCost get_cost(int layer_index) const;
  void apply_hysteresis(TimePoint now, const FrameCost& budget);
  Duration get_raise_delay(TimePoint now, const FrameCost& budget) const;
  void choose_forms(const FrameCost& budget);

  std::array<LayerCosts, max_layer_count> layer_costs_{};
  int first_key_layer_ = max_layer_count;
  int known_layer_count_ = 0;
  double level_ = 1;
  double ramp_level_ = 1;  // Follows level_ up by one layer per frame, which spreads the key forms.
  // Since raise_start_time_, every frame's budget has allowed a higher level. raise_level_ follows
  // that level down at once, and up slowly.
  std::optional<TimePoint> raise_start_time_;
  double raise_level_ = 0;
  TimePoint large_fall_time_ = TimePoint::min();
};

}  // namespace voxcast
