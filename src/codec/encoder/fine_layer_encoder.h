#pragma once

#include <array>

#include "codec/encoder/frame_state.h"
#include "codec/encoder/object_pool.h"
#include "codec/encoder/region_encoder.h"

namespace voxcast::codec {

// Encodes the layers above the base layer, and keeps the references of their delta forms.
class FineLayerEncoder {
 public:
  // options must outlive the encoder.
  explicit FineLayerEncoder(const FrameEncoderOptions& options) : options_(options) {}

  // Writes the payloads of frame's layers, except for their checksums. parallel_for may be empty.
  void encode_layers(FrameState& frame, const ParallelFor& parallel_for);

 private:
  void encode_region(bool is_sliced, int slice_index);
  void encode_trunk_geometry() const;
  void encode_isolated_voxels() const;
  EncodedSlice& start_unit(std::size_t layer_index, int slice_index) const;

  const FrameEncoderOptions& options_;
  RegionHistory trunk_history_;
  std::array<RegionHistory, max_slice_count> slice_histories_;
  ObjectPool<RegionEncoder> region_encoders_;

  // Valid within encode_layers().
  FrameState* frame_ = nullptr;
  LayerMask needed_layers_ = 0;
  FormPlan forms_;
};

}  // namespace voxcast::codec
