#pragma once

#include "codec/bitstream/frame_header.h"
#include "codec/encoder/form_writer.h"
#include "codec/encoder/layer_plan.h"
#include "codec/encoder/motion_search.h"
#include "codec/encoder/source_tree.h"

namespace voxcast::codec {

// What the encoders of a frame's subtrees share.
struct FrameContext {
  const SourceTree* source = nullptr;
  FrameHeader header;
  double min_delta_saving = 0;
};

// Encodes the units of the trunk or of one slice in both forms, and reconstructs that subtree as a
// decoder will.
class SubtreeEncoder {
 public:
  void start_trunk(const FrameContext& frame, Subtree& trunk);
  // Moves a fully refined trunk to the level that the slices start at, and cuts it into slices.
  void partition_trunk(SlicePartition& partition);
  void start_slice(const SubtreeEncoder& trunk_encoder, const SlicePartition& partition,
                   int slice_index, Subtree& slice);

  // Refines the subtree up to end and appends each form's body to its payload in output. It clears
  // the delta payload if reference has no index, or if the delta form would not be smaller.
  void encode_unit(int layer_index, LayerEnd end, const ReferenceView& reference,
                   EncodedSlice& output);

 private:
  // Whether the delta forms of the level below are expected to save min_delta_saving.
  bool expects_delta_saving() const;
  void start_level();
  void descend();
  void encode_correction(ColorSteps steps);
  void encode_segment(NodeRange nodes, bool has_color_correction);
  void encode_motion(NodeRange nodes);
  void encode_color_batch(NodeRange nodes, ColorSteps steps);
  MotionVector get_inherited_vector(const Block& block) const;

  const FrameContext* frame_ = nullptr;
  Subtree* subtree_ = nullptr;
  LevelBuilder builder_;

  AdaptiveOccupancyModel occupancy_model_;

  // Each node of the current level in the source tree.
  AlignedBuffer<std::uint32_t> source_indices_, first_children_;
  AlignedBuffer<std::uint8_t> occupancy_;
  SourceNodes source_nodes_;

  // The searched blocks of the current level and of the level above, in Morton order.
  struct SearchedBlock {
    MortonCode code;
    BlockMotion motion;
  };
  std::vector<SearchedBlock> motion_, parent_motion_;

  // The payload bytes so far, without the base layer, in the key form and in the smaller form.
  std::size_t key_size_ = 0, smaller_form_size_ = 0;
  bool has_delta_forms_ = true;

  // The unit being encoded.
  ReferenceView reference_;  // Without an index once the delta form is abandoned.
  SliceMask reference_slices_ = 0;
  FormWriter key_writer_, delta_writer_;

  ReferenceWindow window_;
  std::vector<Block> blocks_;
  std::vector<std::int16_t> run_values_;
  OccupancyPrediction prediction_;

  ColorBatch batch_;
  alignas(64) std::array<PackedColor, batch_size * slot_count> source_colors_{};
  CoefficientPlanes errors_, reference_errors_, residuals_, coefficients_;
};

}  // namespace voxcast::codec
