#pragma once

#include <optional>
#include <tuple>

#include "delivery/sender/slice_offer.h"
#include "delivery/slice_hint.h"
#include "delivery/viewer_report.h"

namespace voxcast {

// How much each slice matters to one viewer. The loss of a choice is the sum of the slices' errors
// times these weights: the squared view error in pixels, plus a multiple of the mean squared luma
// error. See "Views" in docs/scenarios.md.
struct SliceWeights {
  SliceValues distance_weights, luma_weights;
  SliceValues min_node_sizes;  // Smaller nodes would look like their parents.
};

// Weights are normalized over all slices of a stage, whatever their tile.
class WeightScale {
 public:
  // get_stream(index) returns a pair of references to a stream's layout and its weights, which this
  // computes. Without a pose from which finite weights follow, every slice counts as 3 m ahead.
  WeightScale(const std::optional<HeadPose>& pose, std::size_t stream_count, const auto& get_stream)
      : pose_(pose) {
    const auto sum_weights = [&] {
      float sum = 0;
      for (std::size_t index = 0; index < stream_count; ++index)
        sum +=
            std::apply([&](auto&... stream) { return weigh_slices(stream...); }, get_stream(index));
      return sum;
    };
    if (!set_factors(sum_weights())) set_factors(sum_weights());
    for (std::size_t index = 0; index < stream_count; ++index)
      std::apply([&](auto&... stream) { scale_weights(stream...); }, get_stream(index));
  }
  WeightScale() = default;

  // For a stream that was not counted, or has changed since.
  void compute_weights(const SliceOffer::Layout& layout, SliceWeights& weights) const {
    weigh_slices(layout, weights);
    scale_weights(layout, weights);
  }

 private:
  float weigh_slices(const SliceOffer::Layout& layout, SliceWeights& weights) const;
  // Returns false after discarding the pose.
  bool set_factors(float weight_sum);
  void scale_weights(const SliceOffer::Layout& layout, SliceWeights& weights) const;

  std::optional<HeadPose> pose_;
  float distance_factor_ = 1, luma_factor_ = 1;
};

// Returns the edge below which nodes anywhere in bounds would look like their parents.
float compute_min_node_size(const Bounds& bounds, const HeadPose& pose);

// Returns log2 of the highest distance weight of a slice's square metre.
float find_max_octave(const SliceOffer::Layout& layout, const SliceWeights& weights);

// offer has at least one rung. Rank 0 stands for max_octave. The entries beyond the offer's slices
// are not changed.
void compute_slice_hints(const SliceOffer& offer, const SliceWeights& weights, float max_octave,
                         SliceHints& hints);

}  // namespace voxcast
