#include <algorithm>
#include <cmath>
#include <deque>

#include "codec/frame_decoder.h"
#include "codec/frame_units.h"
#include "encoder/capture_encoder.h"
#include "encoder/tiles/tile_layout.h"
#include "encoder/tiles/tile_worker.h"
#include "harness/scenario/quality/point_index.h"
#include "measurements.h"

namespace voxcast {
namespace {

constexpr int warmup_frame_count = 3;
constexpr int rung_layer_count = 5;  // Geometry of 16 mm and its track, in a large frame's ladder.
constexpr double seam_width_m = 0.016;
constexpr int layout_frame_interval = 6;

// Returns the larger of the two RMS distances, over the points that is_selected accepts.
double measure_error_mm(const PointCloud& points, const PointCloud& reference,
                        const std::function<bool(const Point&)>& is_selected) {
  constexpr std::size_t max_query_count = 50'000;
  const auto measure_distance = [&](PointCloud queries, const PointCloud& targets) {
    std::erase_if(queries, std::not_fn(is_selected));
    const PointIndex index(targets);
    double sum = 0, count = 0;
    for (std::size_t query = 0; query < queries.size();
         query += 1 + queries.size() / max_query_count, ++count)
      sum += index.find_nearest(queries[query]).squared_distance;
    return 1000 * std::sqrt(sum / count);
  };
  return std::max(measure_distance(points, reference), measure_distance(reference, points));
}

PointCloud render_surface(const SceneGenerator& scene, double time_s) {
  PointCloud points;
  for (int rig = 0; rig < scene.get_description().rig_count; ++rig) {
    const LabeledImage image = scene.render_labeled_image(rig, time_s);
    for (std::size_t index = 0; index < image.labels.size(); ++index) {
      if (image.labels[index] == SampleLabel::Surface)
        points.push_back(image.noise_free_points[index]);
    }
  }
  return points;
}

void compare_errors(const PointCloud& reference, const FrameLayers& whole,
                    const std::vector<FrameLayers>& tiles, const std::vector<TileShare>& shares,
                    TileMeasurement& result) {
  FrameUnits frame = make_frame_units(whole, Form::Key, rung_layer_count);
  PointCloud whole_points, tiled_points;
  if (!FrameDecoder().decode(frame, whole_points)) return;
  frame.units.resize(1);
  for (const FrameLayers& tile : tiles)
    frame.tiles.push_back(make_frame_units(tile, Form::Key, rung_layer_count));
  if (!FrameDecoder().decode(frame, tiled_points)) return;

  const VoxelGrid grid = *read_voxel_grid(frame.units[0].payload);
  const auto is_at_seam = [&](const Point& point) {
    const std::array position = {(point.x - grid.origin[0]) / grid.voxel_size + 0.5,
                                 (point.z - grid.origin[2]) / grid.voxel_size + 0.5};
    const double width = seam_width_m / grid.voxel_size;
    return std::ranges::count_if(shares, [&](const TileShare& share) {
             const TileBox box = share.previous_box.value_or(TileBox{.end = {}});
             return position[0] > box.min[0] - width && position[0] < box.end[0] + width &&
                    position[1] > box.min[1] - width && position[1] < box.end[1] + width;
           }) > 1;
  };
  const auto is_any = [](const Point&) { return true; };
  result.seam_percent = 100.0 * std::ranges::count_if(reference, is_at_seam) / reference.size();
  result.error_ratio = measure_error_mm(tiled_points, reference, is_any) /
                       measure_error_mm(whole_points, reference, is_any);
  result.seam_error_ratio = measure_error_mm(tiled_points, reference, is_at_seam) /
                            measure_error_mm(whole_points, reference, is_at_seam);
}

}  // namespace

TileMeasurement measure_tiles(const SceneGenerator& scene, const TileSetup& setup,
                              int frame_count) {
  const StageRecord stage{.volume_m = scene.get_description().volume_m,
                          .voxel_size_m = setup.voxel_size_mm / 1000};
  const int cell_level = compute_cell_level(stage);
  CaptureEncoder whole_encoder(stage, 0);
  std::deque<CaptureEncoder> tile_encoders;
  for (int index = 1; index <= setup.tile_count; ++index) tile_encoders.emplace_back(stage, index);
  std::vector<TileShare> shares(setup.tile_count);
  ImageCropper cropper;
  TileMeasurement result;
  std::array<double, 2> whole_sizes{}, tile_sizes{};  // By Form.
  for (int index = -warmup_frame_count; index < frame_count; ++index) {
    const double time_s = (index + warmup_frame_count) / benchmark_frame_rate_hz;
    const double weight = index < 0 ? 0 : 1.0 / frame_count;
    const auto add_sizes = [&](const FrameLayers& layers, std::array<double, 2>& sizes) {
      for (const Form form : {Form::Key, Form::Delta}) {
        sizes[static_cast<int>(form)] +=
            weight * count_payload_bytes(make_frame_units(layers, form, rung_layer_count));
      }
    };
    const std::vector<RigImage> images = scene.render_all_images(time_s);
    FrameParameters parameters{ClusterTime(from_seconds(time_s)), setup.layer_limit,
                               setup.key_only};
    FrameLayers whole;
    FusedFrame fused;
    result.whole_ms +=
        weight * measure_cpu_ms([&] {
          fused = whole_encoder.fuse_images(images, parameters);
          std::ignore = whole_encoder.encode_frame(
              fused, parameters, [&](SharedLayer layer) { whole.push_back(std::move(layer)); });
        });
    result.voxel_count += weight * fused.voxels.size();
    add_sizes(whole, whole_sizes);

    if ((index + warmup_frame_count) % layout_frame_interval == 0) {
      const std::vector<FloorCell> cells = list_floor_cells(fused.voxels, cell_level);
      result.cell_count = cells.size();
      result.layout_ms = measure_cpu_ms([&] {
        for (auto share = shares.begin(); const auto& box : divide_floor(cells, cell_level, shares))
          share++->previous_box = box;
      });
    }
    std::vector<FloorArea> areas;
    for (const TileShare& share : shares)
      areas.push_back(share.previous_box ? compute_crop_area(stage, *share.previous_box)
                                         : FloorArea());
    std::vector<std::vector<RigImage>> tile_images(shares.size());
    for (const RigImage& image : images) {
      std::span<const RigImage> parts;
      result.rig_crop_ms += weight / images.size() *
                            measure_cpu_ms([&] { parts = cropper.crop_image(image, areas); });
      for (std::size_t tile = 0; tile < parts.size(); ++tile) {
        tile_images[tile].push_back(parts[tile]);
        result.sample_ratio += weight * parts[tile].depths.size() / fused.sample_count;
      }
    }

    std::vector<FrameLayers> tiles;
    double max_ms = 0;
    for (std::size_t tile = 0; tile < shares.size(); ++tile) {
      const std::optional<TileBox>& box = shares[tile].previous_box;
      if (!box) continue;
      parameters.tile = Tile{.id = static_cast<TileId>(tile + 1)};
      std::ranges::copy(box->min, parameters.tile->min.begin());
      std::ranges::copy(box->end, parameters.tile->end.begin());
      const double duration_ms = measure_cpu_ms([&] {
        tiles.push_back(*tile_encoders[tile].encode_images(tile_images[tile], parameters));
      });
      result.tiles_ms += weight * duration_ms;
      max_ms = std::max(max_ms, duration_ms);
      add_sizes(tiles.back(), tile_sizes);
    }
    result.largest_tile_ms += weight * max_ms;
    if (index + 1 == frame_count)
      compare_errors(render_surface(scene, time_s), whole, tiles, shares, result);
  }
  result.cpu_ratio = result.tiles_ms / result.whole_ms;
  result.key_byte_ratio = tile_sizes[0] / whole_sizes[0];
  result.delta_byte_ratio = tile_sizes[1] / whole_sizes[1];
  return result;
}

}  // namespace voxcast
