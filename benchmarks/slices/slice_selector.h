#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "codec/encoded_frame.h"
#include "core/short_vector.h"
#include "delivery/viewer_report.h"

namespace voxcast {

// Bytes, decode cost (see get_decode_cost) and displayed points.
using Resources = std::array<float, 3>;

// One way to display a slice.
struct SliceOption {
  std::uint8_t layer_index = 0, upsampling_depth = 0;
  Form form = Form::Key;
  float squared_distance_m2 = 0, squared_luma = 0;  // Means over the slice's surface.
  Resources costs{};
  bool needs_trunk = true;  // False if it displays the stage's base layer.
  bool has_same_level(const SliceOption& other) const {
    return layer_index == other.layer_index && upsampling_depth == other.upsampling_depth &&
           needs_trunk == other.needs_trunk;
  }
};

struct SliceOffer {
  int id = 0;  // Unique in the stage.
  int tile_index = 0;
  Bounds bounds;
  float area_m2 = 0;
  float priority = 1;  // A factor on both errors.
  // The first has the least of every cost. Only the first 64 that no other dominates are used.
  std::vector<SliceOption> options;
};

// What a relay offers of one frame. It is built once, and shared by all viewers.
class FrameOffer {
 public:
  // trunk_costs is by tile. A viewer pays it if any of its options in that tile needs it. At
  // most 64.
  FrameOffer(std::vector<SliceOffer> slices, std::vector<Resources> trunk_costs);

  std::span<const SliceOffer> get_slices() const { return slices_; }
  Resources sum_costs(std::span<const int> option_indices) const;

 private:
  friend class SliceSelector;
  // Four options. Their costs include an equal share of the trunk.
  struct OptionGroup {
    Float4 squared_distance_m2, squared_luma;
    std::array<Float4, 3> costs;
  };

  std::vector<SliceOffer> slices_;
  std::vector<Resources> trunk_costs_;
  std::vector<OptionGroup> groups_;
  std::vector<std::uint32_t> first_groups_;  // By slice, and the count of groups.
};

// Factors that turn a slice's errors into its share of the loss: the squared view error in pixels,
// plus luma_loss_factor times the mean squared luma error.
struct SliceWeight {
  float distance = 0, luma = 0;
};

// Without a valid pose, every slice counts as if it were 3 m ahead.
void compute_slice_weights(std::span<const SliceOffer> slices, const std::optional<HeadPose>& pose,
                           float luma_loss_factor, std::vector<SliceWeight>& weights);

struct SelectorOptions {
  // A choice holds until another lowers the loss by this fraction.
  float min_relative_gain = 0.1F;
  // When it changes, each slice's previous option seems cheaper by this fraction.
  float previous_option_discount = 0.15F;
  // While the pose and the budget are steady, better choices are sought this rarely.
  int search_interval = 8;
  // The scorer's reference uses 0.01, which loses over 0.3 dB of luma against one level for all.
  float luma_loss_factor = 0.04F;
};

// Chooses an option for each slice of one viewer's frames. It gives each resource a price, takes
// the option of each slice with the least loss plus price, and adjusts the prices until the budget
// is just met. It allocates only when the number of slices grows.
class SliceSelector {
 public:
  explicit SliceSelector(SelectorOptions options = {}) : options_(options) {}

  // Returns an option index for each slice. Unless the first options alone exceed budget, the
  // points are within it, and the bytes and the decode cost at most 7% above it. budget is
  // positive.
  std::span<const int> select_options(const FrameOffer& offer, const std::optional<HeadPose>& pose,
                                      const Resources& budget);

 private:
  struct Choice {
    std::vector<int> option_indices;
    Resources costs{};
    float loss = 0;
  };
  // What the viewer got of a slice in the previous frame.
  struct History {
    SliceOption option;
    float luma_weight = 0;  // At the last search.
    std::int64_t frame_index = -1;
  };

  // Returns the weight that has moved between slices since the last search.
  float restore_previous_choice(const FrameOffer& offer);
  void search_choice(const FrameOffer& offer, const Resources& capacity);
  void choose_at_prices(const FrameOffer& offer, const Resources& unit_prices);
  void spend_remainder(const FrameOffer& offer, const Resources& capacity);
  void evaluate_choice(const FrameOffer& offer, Choice& choice) const;
  float get_loss(std::size_t slice_index, const SliceOption& option) const;

  SelectorOptions options_;
  Resources prices_ = {1, 1, 1};  // Of the whole capacity, in units of loss.
  Resources searched_budget_{};
  std::int64_t frame_index_ = 0, search_frame_index_ = 0;
  std::vector<History> histories_;  // By slice id.
  std::vector<SliceWeight> weights_;
  Choice current_, best_, trial_;
  std::vector<int> slice_order_;
};

}  // namespace voxcast
