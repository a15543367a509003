#pragma once

#include <array>
#include <limits>

#include "delivery/frame_store.h"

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
  // Updates the mean cost of each layer in each form, with scale times the costs of frame.
  void add_frame(const StoredFrame& frame, double scale);
  // Call once per frame. The two preferences apply as far as they cost no resolution of the points.
  void update_level(FrameCost budget, bool prefers_key_forms,
                    double preferred_size = std::numeric_limits<double>::infinity());
  // Excludes the rungs that code more points. 0: no limit.
  void set_max_point_count(std::uint32_t point_count) { max_point_count_ = point_count; }
  // Excludes the rungs of smaller nodes, above layer 1.
  void set_min_node_size(float node_size) { min_node_size_ = node_size; }

  double get_level() const;
  // The bytes that the last update allowed, after its preference.
  double get_size_budget() const { return size_budget_; }
  // Returns the index of the first sliced layer; max_layer_count if none is known.
  int count_trunk_layers() const;
  // A form that decodes faster is larger, so a viewer gets it only if its decoder needs it.
  Form get_preferred_form() const { return preferred_forms[form_index_]; }
  // Returns the mean size of the highest level within decode_cost.
  double get_max_size(double decode_cost) const;
  double get_mean_size(double level) const { return get_cost({level, form_index_}).size; }
  // Returns the mean size of the next rung above layer_count layers within decode_cost.
  double get_next_size(int layer_count, double decode_cost) const;

 private:
  static constexpr std::array preferred_forms = {Form::Delta, Form::Key, Form::Fast};
  using FormCosts = std::array<FrameCost, preferred_forms.size()>;

  struct Rung {
    FormCosts layer_costs;  // Smoothed, of its top layer alone.
    FormCosts costs;
    double point_count = 0;  // A recent peak.
    int display_level = 0;   // The octree level of its points after upsampling.
    float node_size = 0;
    int slice_count = 1;
  };
  struct Choice {
    double level = 1;
    std::size_t form_index = 0;
  };

  void update_rung(const StoredFrame& frame, const EncodedLayer& layer, double scale);
  FrameCost get_cost(const Choice& choice) const;
  Choice find_choice(const FrameCost& budget, double scale,
                     double max_level = max_layer_count) const;
  double find_level(const FrameCost& budget, std::size_t form_index, double max_level) const;

  std::array<Rung, max_layer_count> rungs_{};
  int known_layer_count_ = 0;
  int full_layer_count_ = 0;
  std::uint32_t max_point_count_ = 0;
  float min_node_size_ = 0;
  double size_budget_ = 0;
  double level_ = 1;  // A whole number of slices.
  std::size_t form_index_ = 0;
  std::size_t first_form_index_ = 0;
};

}  // namespace voxcast
