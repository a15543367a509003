#include "node/roles/tile_status_json.h"

#include <string>

namespace voxcast {
namespace {

using Json = nlohmann::json;

void add_quantiles(const std::string& prefix, const DurationQuantiles& quantiles, Json& output) {
  output[prefix + "_p50_seconds"] = to_seconds(quantiles.p50);
  output[prefix + "_p99_seconds"] = to_seconds(quantiles.p99);
}

}  // namespace

Json describe_tiled_stage(const TiledStageStatus& stage) {
  Json tiles = Json::array();
  std::size_t point_count = 0;
  for (const auto& [name, times] : stage.times.tiles) {
    point_count += times.frame.point_count;
    tiles.push_back({{"name", name},
                     {"point_count", times.frame.point_count},
                     {"effort_level", stage.plan.find_tile(name)->min_effort_level},
                     {"last_image_age_seconds", to_seconds(times.frame.age - times.frame.duration)},
                     {"last_layer_age_seconds", to_seconds(times.frame.age)},
                     {"frames_total", times.frame_count},
                     {"complete_frames_total", times.complete_frame_count},
                     {"slowest_frames_total", times.last_frame_count}});
    add_quantiles("encode", times.duration, tiles.back());
  }
  const std::size_t tile_count = stage.plan.is_trial ? 0 : count_boxes(stage.plan.tiles);
  Json description = {{"tiles", tiles},
                      {"planner", stage.plan.planner},
                      {"tile_count", tile_count},
                      {"needed_tile_count", stage.plan.needed_encoder_count},
                      {"spare_count", stage.plan.tiles.size() - tile_count}};
  if (tile_count > 0) description["point_count"] = point_count;
  add_quantiles("half_of_tiles", stage.times.half, description);
  add_quantiles("most_tiles", stage.times.most, description);
  add_quantiles("all_tiles", stage.times.all, description);
  add_quantiles("tile_age", stage.times.age, description);
  return description;
}

Json describe_tile(const TileWorkerStatus& tile, const CapturePipelineStatus& pipeline) {
  return {{"name", tile.report.stage},
          {"tile_id", tile.report.tile_id},
          {"image_count", tile.report.image_count},
          {"error", pipeline.error},
          {"sample_count", pipeline.sample_count},
          {"point_count", pipeline.voxel_count},
          {"encode_seconds", to_seconds(pipeline.encode_duration)},
          {"frames_total", pipeline.encoded_frame_count}};
}

}  // namespace voxcast
