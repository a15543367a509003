#pragma once

#include <map>
#include <memory>

#include "encoder/tiles/floor_cells.h"
#include "harness/scenario/quality/content_sample.h"

namespace voxcast::simulation {

// Stands in for a tile of a sample. It has the sample's slice indices, of which it uses those whose
// centers lie in its box, so that a displayed tile is scored with the sample's measurements.
struct SampleTile {
  FrameLayers layers;  // Layer 0 starts with a real header.
  SliceMask slices = 0;
  double load_fraction = 0;  // Of the sample's cells, the part in the box and in its margin.
};

class SampleTiler {
 public:
  explicit SampleTiler(const StageRecord& stage) : cell_level_(compute_cell_level(stage)) {}

  // The samples must outlive this object.
  const std::vector<FloorCell>& list_cells(const ContentSample& sample);
  std::shared_ptr<const SampleTile> cut_tile(const ContentSample& sample, const Tile& tile);

 private:
  int cell_level_;
  std::map<const ContentSample*, std::vector<FloorCell>> cells_;
  // Of the last call of cut_tile().
  const ContentSample* last_sample_ = nullptr;
  Tile last_tile_;
  std::shared_ptr<const SampleTile> last_result_;
};

}  // namespace voxcast::simulation
