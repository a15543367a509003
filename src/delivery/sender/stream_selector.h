#pragma once

#include <array>
#include <cstdint>

#include "delivery/sender/slice_weights.h"

namespace voxcast {

// Payload bytes, decode cost (see get_decode_cost) and displayed points of one frame.
using Resources = std::array<float, 3>;
inline constexpr std::size_t size_resource = 0, decode_resource = 1, point_resource = 2;

inline bool is_within(const Resources& costs, const Resources& capacity) {
  return costs[0] <= capacity[0] && costs[1] <= capacity[1] && costs[2] <= capacity[2];
}

inline void add_resources(const Resources& term, float factor, Resources& sum) {
  for (std::size_t index = 0; index < sum.size(); ++index) sum[index] += factor * term[index];
}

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

// Of one stream.
struct SliceChoice {
  std::array<SliceOption, max_slice_count> options{};
  Form trunk_form = Form::Key;
  bool is_omitted = false;  // A tile is not sent, and the base layer displays its box.
  Resources costs{};        // With the trunk and layer 0.
  float loss = 0;           // See SliceWeights.
};

// Returns the units of choice. A slice whose rung is not among the first layer_count layers gets
// the highest one that is.
DecodedSlices list_slices(const SliceOffer& offer, const SliceChoice& choice, int layer_count);

// The part of a SliceSelector for one stream, a tile or a whole stage. Given the prices of the
// resources, it needs no other stream.
struct StreamSelector {
  // Returns the choice with the least loss plus price. With a history, it favors the held one.
  SliceChoice choose_at_prices(const SliceLimits& limits, const Resources& unit_prices) const;
  // Returns the choice with the fewest bytes.
  SliceChoice choose_minimum(const SliceLimits& limits) const;
  // Fits the held choice to the offer and to limits.
  void restore_choice(const SliceLimits& limits);
  // Gives slice the option with the most gain for its price, if its costs rise by at most room.
  // Lowers room by that much. Does not update the totals of choice.
  void improve_slice(const SliceLimits& limits, const Resources& unit_prices, int slice,
                     SliceChoice& choice, Resources& room) const;
  // Sets the costs and the loss.
  void evaluate_choice(SliceChoice& choice) const;
  float get_loss(int slice, const SliceOption& option) const;
  int get_slice_count() const { return offer->get_layout().slice_count; }
  // Returns the layers that choice needs: 0 for an omitted tile.
  int count_layers(const SliceChoice& choice) const;

  const SliceOffer* offer = nullptr;
  bool is_tile = false;
  SliceWeights weights;
  SliceHints hints{};
  SliceChoice held_choice;
  bool has_history = false;  // held_choice is that of the previous frame, for the same slices.
};

}  // namespace voxcast
