#pragma once

#include <memory>
#include <span>
#include <vector>

#include "codec/bitstream/frame_header.h"
#include "codec/bitstream/unit_checksum.h"
#include "codec/encoder/ladder_plan.h"
#include "codec/encoder/source_region.h"

namespace voxcast::codec {

// All that the fine layers of one frame need from the step that encoded its base layer.
struct FrameState {
  std::span<const Position> get_cells() const {
    return trunk.get_tree()[ladder.cell_level].get_positions();
  }
  // Writes the checksums of one slice of a layer. The base layer must be the first; the others may
  // follow on any threads.
  void write_checksums(EncodedLayer& layer, int slice_index);

  SourceTreeBuilder source_builder;
  const SourceTree* source = nullptr;  // Owned by source_builder.
  SourceRegion trunk;
  std::int64_t frame_index = 0;  // Skips a value at a frame without a reference.
  LadderParameters ladder;
  std::vector<LayerPlan> plans;
  LayerMask rung_mask = 0;
  FrameHeader header;
  int base_level = 0;
  int base_step_code = 0;  // Of its luma.
  ChecksumChain chain;
  std::vector<std::shared_ptr<EncodedLayer>> layers;
};

}  // namespace voxcast::codec
