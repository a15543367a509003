#pragma once

#include <array>
#include <span>

#include "codec/decoder/frame_references.h"
#include "codec/decoder/hidden_boxes.h"
#include "codec/decoder/region_decoder.h"
#include "codec/decoder/upsampling_plan.h"
#include "core/result.h"

namespace voxcast::codec {

// Decodes the units of one stream, a whole stage's or a tile's, and keeps its references. For each
// frame, call the methods in the order of their declarations.
class StreamDecoder {
 public:
  // frame must outlive the decoding. max_point_count bounds the memory.
  Status start_frame(const FrameUnits& frame, std::size_t max_point_count);
  const FrameUnits& get_frame() const { return *frame_; }
  const FrameHeader& get_header() const { return header_; }
  HiddenBoxes& get_hidden_boxes() { return hidden_boxes_; }

  Status decode_trunk(const Executor& executor);
  // If false, the frame displays its trunk as one slice, and decode_slice does not apply.
  bool has_slices() const { return !sliced_units_.empty() || header_.tile; }
  RegionDecoder& get_trunk() { return trunk_; }
  // Appends its slices to plan.
  void plan_slices(UpsamplingPlan& plan) const;

  // Whether tiles may hide some of a slice's nodes.
  bool is_cropped(int slice_index) const;
  // The part of the frame that decodes the slice, and so has its references afterwards.
  void set_part_index(int slice_index, int part_index) {
    part_indices_[1 - reference_index_][slice_index] = static_cast<std::uint8_t>(part_index);
  }
  int get_reference_part_index(int slice_index) const {
    return part_indices_[reference_index_][slice_index];
  }
  // Several threads may decode different slices at once.
  Status decode_slice(int slice_index, RegionDecoder& region);
  // Removes the points that it writes from the start of output.
  Status decode_isolated_voxels(std::span<Point>& output);
  // Makes the frame the reference.
  void commit_frame();

 private:
  Status check_slice_counts() const;
  Status decode_unit(const FrameUnit& unit, RegionDecoder& region);
  FrameReferences& get_new_references() { return references_[1 - reference_index_]; }

  std::array<FrameReferences, 2> references_;
  std::array<std::array<std::uint8_t, max_slice_count>, 2> part_indices_{};
  int reference_index_ = 0;

  // The frame being decoded.
  const FrameUnits* frame_ = nullptr;
  std::span<const FrameUnit> trunk_units_, sliced_units_;
  FrameHeader header_;
  ByteSpan base_layer_body_;  // What follows the header.
  SliceBoxes slices_;
  bool are_slices_known_ = false;
  HiddenBoxes hidden_boxes_;
  RegionDecoder trunk_;
  TreeLevel isolated_voxels_;
};

}  // namespace voxcast::codec
