#pragma once

#include <nlohmann/json.hpp>

#include "encoder/capture_pipeline.h"
#include "encoder/tiles/tile_coordinator.h"

namespace voxcast {

// Returns the fields that tiles add to a stage in the status of its base encoder.
nlohmann::json describe_tiled_stage(const TiledStageStatus& stage);
// Returns the entry of an encoder's own tile.
nlohmann::json describe_tile(const TileWorkerStatus& tile, const CapturePipelineStatus& pipeline);

}  // namespace voxcast
