#pragma once

#include <vector>

#include "codec/version1/color_contexts.h"
#include "codec/version1/frame_header.h"
#include "codec/version1/motion_compensation.h"
#include "codec/version1/occupancy_coder.h"
#include "codec/version1/unit_format.h"
#include "codec/version1/value_reader.h"

namespace voxcast::codec::version1 {

// Refines a subtree with the body of one unit. A subtree's units must be decoded consecutively.
class UnitDecoder {
 public:
  struct Parameters {
    const FrameHeader& header;
    const FrameUnit& unit;
    const ReferenceIndex& reference;  // Read only in the delta form.
  };

  // builder built the subtree's current level. Returns false if body is invalid.
  bool decode_unit(ByteSpan body, const Parameters& parameters, Subtree& subtree,
                   LevelBuilder& builder);

 private:
  bool decode_segment(const SegmentHeader& segment, const Parameters& parameters, Subtree& subtree,
                      LevelBuilder& builder);
  void decode_correction(ColorSteps steps, Subtree& subtree);
  void decode_motion(NodeRange nodes, Subtree& subtree);
  void decode_color_batch(const SegmentHeader& segment, bool is_delta, std::uint32_t first_node,
                          Level& level);

  ByteReader headers_{{}};
  AdaptiveOccupancyModel occupancy_model_;
  OccupancyReader occupancy_reader_;
  ValueReader value_reader_;
  std::vector<std::int16_t> run_values_;

  ReferenceWindow window_;
  std::vector<Block> blocks_;
  OccupancyPrediction prediction_;

  int temporal_mode_ = 0;  // Of the previous tile.
  ColorBatch batch_;
  ColorContexts contexts_;
  CoefficientPlanes values_, reference_errors_;
};

}  // namespace voxcast::codec::version1
