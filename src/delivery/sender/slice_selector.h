#pragma once

#include <array>
#include <cstdint>

#include "delivery/sender/slice_weights.h"

namespace voxcast {

// Payload bytes, decode cost (see get_decode_cost) and displayed points of one frame.
using Resources = std::array<float, 3>;
inline constexpr std::size_t size_resource = 0, decode_resource = 1, point_resource = 2;

// What a viewer may get of each frame.
struct SliceLimits {
  Resources budget{};  // Each may be infinite.
  int layer_count = max_layer_count;
  bool allows_deltas = true;
};

// One way to display a slice.
struct SliceOption {
  std::uint8_t rung_index = 0;  // In SliceOffer::get_rungs().
  Form form = Form::Key;
  std::uint8_t upsampling_depth = 0;  // Only a plan: the viewer decides, from the hints.
  bool operator==(const SliceOption&) const = default;
};

struct SliceChoice {
  std::array<SliceOption, max_slice_count> options{};
  Form trunk_form = Form::Key;
  Resources costs{};  // With the trunk and the base layer.
  float loss = 0;     // See SliceWeights.
};

// Chooses a rung and a form for each slice of one viewer's frames, so that the view's loss is
// least. It gives each resource a price, takes each slice's option with the least loss plus price,
// and adjusts the prices until the budget is just met. A choice holds while it fits and no much
// better one exists. It never allocates.
class SliceSelector {
 public:
  // Call once for each frame. Unless the trunk alone exceeds the budget, the points are within it,
  // and the bytes and the decode cost at most 7% above it.
  const SliceChoice& update_choice(const SliceOffer& offer, const HeadPose& pose,
                                   const SliceLimits& limits);
  // Returns the best choice for one frame if bytes cost 2^step times more. offer is that of
  // update_choice(), whose choice stays.
  SliceChoice reduce_choice(const SliceOffer& offer, int step) const;

  const SliceChoice& get_choice() const { return choice_; }
  const SliceHints& get_hints() const { return hints_; }
  // True if more bytes would not improve the choice.
  bool has_spare_bytes() const;

 private:
  float restore_choice(const SliceOffer& offer);
  SliceChoice search_choice(const SliceOffer& offer, const Resources& capacity);
  SliceChoice choose_at_prices(const SliceOffer& offer, const Resources& unit_prices) const;
  void spend_remainder(const SliceOffer& offer, const Resources& capacity,
                       SliceChoice& choice) const;
  void evaluate_choice(const SliceOffer& offer, SliceChoice& choice) const;
  float get_loss(const SliceOffer& offer, int slice, const SliceOption& option) const;
  bool is_level_useful(const SliceOffer::Rung& rung, int slice, int depth) const;
  int count_rungs(const SliceOffer& offer) const;

  SliceLimits limits_;
  Resources prices_ = {1, 1, 1};  // Of the whole capacity, in units of loss.
  SliceChoice choice_;
  SliceHints hints_{};
  SliceWeights weights_;
  int generation_ = -1;       // Of the offer.
  bool has_history_ = false;  // choice_ is that of the previous frame, for the same slices.

  // At the last search.
  int frames_since_search_ = 0;
  SliceLimits searched_limits_;
  SliceValues searched_weights_;
};

}  // namespace voxcast
