#pragma once

#include <array>
#include <span>
#include <vector>

#include "codec/slice_summary.h"
#include "core/short_vector.h"

namespace voxcast {

// One float for each slice, in groups of four.
class SliceValues {
 public:
  static constexpr int group_size = 4;

  float get_value(int slice) const { return groups_[slice / group_size][slice % group_size]; }
  void set_value(int slice, float value) {
    groups_[slice / group_size][slice % group_size] = value;
  }
  Float4 get_group(int group) const { return groups_[group]; }
  void set_group(int group, Float4 values) { groups_[group] = values; }

 private:
  std::array<Float4, max_slice_count / group_size> groups_{};
};

// The expected costs and errors of every rung of every slice of a stream's newest frame. One offer
// serves all viewers with a head pose on a thread.
//
// Costs are smoothed per unit of area, so they follow a slice whose box changes at once, and they
// cover the layers that have not arrived yet.
class SliceOffer {
 public:
  template <typename Value>
  using ByForm = std::array<Value, all_forms.size()>;

  // The first rung is the trunk: the last unsliced layer, which costs a slice only its points.
  struct Rung {
    int layer_index = 0;
    LayerRole role;
    float node_size = 0;
    ByForm<SliceValues> sizes, decode_costs;  // Of the sliced units, by preferred form.
    SliceValues point_counts;                 // Before upsampling.
    // By upsampling depth.
    std::array<SliceValues, max_upsampling_depth + 1> squared_distances, squared_lumas;
  };

  // Each slice counts as a ball with the second moments of its bounds.
  struct Layout {
    int slice_count = 0;
    std::array<SliceValues, 3> centers;
    SliceValues radii, areas, priorities;

    int count_groups() const {
      return (slice_count + SliceValues::group_size - 1) / SliceValues::group_size;
    }
  };

  // layers is a prefix of a frame; without a sliced layer, it has one slice and one rung. Call in
  // capture order; a further call for the same frame adds its new layers. Ignores an earlier frame.
  void add_layers(std::span<const SharedLayer> layers);
  // Samples further layers of the last frame, for use in the next. Returns false for another frame.
  bool complete_frame(std::span<const SharedLayer> layers);

  const FrameId& get_frame_id() const { return frame_id_; }
  bool has_ladder_of(std::span<const SharedLayer> layers) const;
  // The layers that the encoder emits for the newest frame. The rungs may go beyond them.
  int get_layer_count() const { return layer_count_; }
  // False while the first frame of a ladder may still gain layers.
  bool has_known_costs() const { return ladder_frame_count_ > 1; }
  // Changes with the meaning of the slices or rungs, as at a scene cut.
  int get_generation() const { return generation_; }
  const Layout& get_layout() const { return layout_; }
  std::span<const Rung> get_rungs() const { return rungs_; }
  // What the slices of a tile display if it is omitted: the rung of layer 0, upsampled once.
  const Rung& get_fallback_rung() const { return fallback_rung_; }
  // The slices that do not continue one of the previous frame.
  SliceMask get_new_slices() const { return ~continued_slices_; }
  // Of the unsliced layers of the trunk's rung, with the base layer.
  float get_trunk_size(Form form) const { return trunk_sizes_[static_cast<int>(form)]; }
  float get_trunk_decode_cost(Form form) const {
    return trunk_decode_costs_[static_cast<int>(form)];
  }

 private:
  // Of one slice of one layer, divided by the slice's entry in scales_.
  struct UnitCosts {
    ByForm<float> sizes{}, decode_costs{};
    float point_count = 0;

    void add_costs(const UnitCosts& term, float factor);
  };
  struct Layer {
    LayerRole role;
    float node_size = 0;
    RungErrors default_errors{};    // For a frame that lacks both this layer and a slice table.
    UnitCosts mean_costs;           // Over the slices with a surface.
    SliceMask smoothed_slices = 0;  // The others count as mean_costs until their next sample.
    std::array<UnitCosts, max_slice_count> costs;
  };

  void start_frame(std::span<const SharedLayer> layers);
  void sample_layers(std::span<const SharedLayer> layers);
  void sample_layer(const EncodedLayer& encoded);
  UnitCosts get_unit_costs(int layer_index, int slice_index) const;
  void build_rungs();
  void build_rung(int layer_index, Rung& rung) const;

  FrameId frame_id_{.capture_time = ClusterTime::min()};
  int generation_ = 0;
  std::uint64_t ladder_frame_count_ = 0;
  bool is_tile_ = false;
  SliceMask continued_slices_ = 0;
  int layer_count_ = 0, full_layer_count_ = 0;
  int trunk_layer_count_ = 0;
  int sampled_layer_count_ = 0;  // Of frame_id_.
  std::uint32_t base_point_count_ = 0;
  std::vector<SliceSummary> summaries_;
  std::array<float, max_slice_count> scales_{};  // Trunk points; 1 for a slice without any.
  std::vector<Layer> layers_;                    // Those seen of the current ladder.

  Layout layout_;
  std::vector<Rung> rungs_;
  Rung fallback_rung_;  // Only of a tile.
  ByForm<float> trunk_sizes_{}, trunk_decode_costs_{};
};

// Content whose points change by this factor from one frame to the next is a new scene.
inline bool is_scene_cut(double point_count, double other_point_count) {
  constexpr double scene_cut_factor = 1.4;
  return point_count > scene_cut_factor * other_point_count ||
         other_point_count > scene_cut_factor * point_count;
}

// The weight of a new frame in the mean cost of a layer.
inline constexpr double cost_smoothing = 0.15;

}  // namespace voxcast
