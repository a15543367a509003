#include "codec/encoder/base_layer_encoder.h"

namespace voxcast::codec {

int BaseLayerEncoder::encode_layer(SourceRegion& trunk, int root_level, const LayerPlan& plan,
                                   EncodedSlice& slice) {
  Bytes& payload = slice.key_payload;
  constexpr double max_geometry_share = 0.9;
  std::array<std::size_t, max_level + 1> sizes{};  // Of the payload, with geometry to each level.
  int level = root_level;
  for (sizes[level] = payload.size(); level > plan.role.node_level;
       sizes[--level] = payload.size()) {
    trunk.write_level(level, slice);
    if (payload.size() > max_geometry_share * max_size_) break;
  }
  // The root's color always fits.
  for (;; ++level) {
    payload.resize(sizes[level]);
    if (trunk.get_tree()[level].node_count == 0 || fit_colors(trunk, level, plan.steps, slice))
      return level;
  }
}

// Raises the steps until the colors fit. Returns false if they never do.
bool BaseLayerEncoder::fit_colors(SourceRegion& trunk, int level, TrackHeader steps,
                                  EncodedSlice& slice) {
  Bytes& payload = slice.key_payload;
  constexpr int increment = 3;
  // Only the cap justifies coarser colors.
  constexpr int max_target_coarseness = 18;
  const int max_coarseness = max_step_code - steps.chroma_step_code;
  const std::size_t geometry_size = payload.size();
  track_encoder_.assign_colors(trunk.get_tree(), level, trunk.load_colors(level),
                               trunk.get_region().get_cell_colors());
  // The search starts just below the previous frame's result.
  for (coarseness_ = std::max(coarseness_ - increment, 0);; coarseness_ += increment) {
    const auto coarsen = [&](int code) {
      return static_cast<std::uint8_t>(std::min(code + coarseness_, max_step_code));
    };
    payload.resize(geometry_size);
    track_encoder_.encode_track({coarsen(steps.luma_step_code), coarsen(steps.chroma_step_code)},
                                slice);
    if (payload.size() <= (coarseness_ < max_target_coarseness
                               ? std::min<double>(target_size_, max_size_)
                               : max_size_))
      return true;
    if (coarseness_ >= max_coarseness) return payload.size() <= max_size_;
  }
}

}  // namespace voxcast::codec
