#pragma once

#include "core/rig_image.h"

namespace voxcast {

// Returns at most max_sample_count samples, spread evenly over image. They come in pairs of
// consecutive samples, because fusion takes a sample without a similar neighbor for an outlier.
RigImage subsample_rig_image(const RigImage& image, std::size_t max_sample_count);

}  // namespace voxcast
