#pragma once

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

// A pose from which no finite weights follow counts as if every slice were 3 m ahead.
void compute_slice_weights(const SliceOffer::Layout& layout, const HeadPose& pose,
                           SliceWeights& weights);

// Returns the edge below which nodes anywhere in bounds would look like their parents.
float compute_min_node_size(const Bounds& bounds, const HeadPose& pose);

// offer has at least one rung. The entries beyond its slices are not changed.
void compute_slice_hints(const SliceOffer& offer, const SliceWeights& weights, SliceHints& hints);

}  // namespace voxcast
