#include "harness/scenario/quality/tile_measurement.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <tuple>

#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include "codec/frame_decoder.h"
#include "harness/scenario/quality/capture_reference.h"
#include "harness/scenario/quality/view/view_samples.h"

namespace voxcast {
namespace {

constexpr double min_tile_area_m2 = 0.1;
constexpr float min_kind_sample_count = 1000;  // 1% of the samples.

LabeledSamples render_samples(const TiledCapture& capture, const SceneGenerator& scene) {
  LabeledSamples samples;
  for (const int rig_index : capture.rig_indices)
    samples.add_image(scene.render_labeled_image(rig_index, capture.scene_time_s),
                      scene.get_description().volume_m);
  return samples;
}

FrameUnits make_level_units(const FrameLayers& layers, LayerMask rung_layers,
                            int upsampling_depth) {
  DecodedSlices slices{};
  for (int index = 0; index < max_layer_count; ++index)
    slices[index] = (rung_layers >> index & 1) != 0 ? all_slices : 0;
  FrameUnits units = make_frame_units(layers, Form::Key, slices);
  units.upsampling_depths.emplace().fill(static_cast<std::uint8_t>(upsampling_depth));
  return units;
}

}  // namespace

// An upsampled base layer has about the error of a trunk, so a missing tile hardly shows.
Result<double> screen_tiled_frame(const TiledCapture& capture, const SceneGenerator& scene) {
  FrameUnits frame = make_level_units(capture.base_layers, 0b1, 1);
  for (const FrameLayers& tile : capture.tiles)
    frame.tiles.push_back(make_level_units(tile, 0b11, 0));
  PointCloud points;
  VOXCAST_RETURN_IF_ERROR(FrameDecoder().decode(frame, points));
  return CaptureReference(render_samples(capture, scene)).measure_quality(points).geometry_error_mm;
}

class TileMeasurement::Measurer {
 public:
  Measurer(const TiledCapture& capture, const SceneGenerator& scene)
      : capture_(capture), scene_(scene), samples_(render_samples(capture, scene)) {}

  Result<TileMeasurement> measure_frame() {
    for (const FrameLayers& layers : capture_.tiles) {
      Result<TileLayout> layout = TileLayout::create(layers);
      VOXCAST_RETURN_IF_ERROR(layout);
      tiles_.push_back({&layers, *layout});
    }
    std::ranges::sort(tiles_, &TileLayout::has_precedence_over, &MeasuredTile::layout);
    const auto find_slice = [&](const std::array<float, 3>& position) {
      const auto tile = std::ranges::find_if(tiles_, [&](const MeasuredTile& candidate) {
        return candidate.layout.contains(position);
      });
      return tile == tiles_.end() ? -1
                                  : static_cast<int>(tile - tiles_.begin()) * max_slice_count +
                                        tile->layout.slices.find_slice(position);
    };
    patch_samples_ = make_patches(scene_, capture_.scene_time_s, capture_.rig_indices, find_slice,
                                  result_.base_.view);
    VOXCAST_RETURN_IF_ERROR(measure_ladder({}, result_.base_));
    std::map<TileKind, std::vector<MeasuredTile>> kinds;
    for (const MeasuredTile& tile : tiles_) kinds[tile.layout.kind].push_back(tile);
    for (const auto& [kind, tiles] : kinds)
      VOXCAST_RETURN_IF_ERROR(measure_ladder(tiles, result_.kinds_[kind]));
    VOXCAST_RETURN_IF_ERROR(count_particles());
    return std::move(result_);
  }

 private:
  struct MeasuredTile {
    const FrameLayers* layers = nullptr;
    TileLayout layout;
  };

  // Measures tiles within their boxes, or the base layer if there are none.
  Status measure_ladder(std::span<const MeasuredTile> tiles, Ladder& ladder) const {
    const auto is_inside = [&](float x, float z) {
      return tiles.empty() || std::ranges::any_of(tiles, [&](const MeasuredTile& tile) {
               return tile.layout.contains({x, 0, z});
             });
    };
    LabeledSamples samples;
    for (std::size_t index = 0; index < samples_.points.size(); ++index) {
      if (!is_inside(samples_.points[index].x, samples_.points[index].z)) continue;
      samples.points.push_back(samples_.points[index]);
      samples.labels.push_back(samples_.labels[index]);
    }
    const CaptureReference reference(std::move(samples));
    std::vector<PointCloud> patch_samples(patch_samples_.size());
    float sample_count = 0;
    for (std::size_t index = 0; index < patch_samples.size(); ++index) {
      const ViewPatch& patch = result_.base_.view.patches[index];
      if (!is_inside(patch.centroid[0], patch.centroid[2])) continue;
      patch_samples[index] = patch_samples_[index];
      sample_count += patch.sample_count;
    }

    const std::vector<std::pair<int, int>> levels =
        add_rungs(tiles.empty() ? capture_.base_layers : *tiles.front().layers, ladder.view);
    for (const ViewMeasurement::Rung& rung : ladder.view.rungs)
      ladder.levels.emplace_back(rung.errors.size());
    std::vector<Status> statuses(levels.size());
    const auto measure_level = [&](std::size_t index) {
      const auto [layer_index, depth] = levels[index];
      ViewMeasurement::Rung& rung = ladder.view.rungs[layer_index];
      FrameUnits frame = make_level_units(capture_.base_layers, 0b1, tiles.empty() ? depth : 0);
      for (const MeasuredTile& tile : tiles)
        frame.tiles.push_back(make_level_units(*tile.layers, rung.layers, depth));
      PointCloud points;
      statuses[index] = FrameDecoder().decode(frame, points);
      std::erase_if(points, [&](const Point& point) { return !is_inside(point.x, point.z); });
      rung.errors[depth] = compare_points(patch_samples, points);
      Level& level = ladder.levels[layer_index][depth];
      level.quality = reference.measure_quality(points);
      for (const PatchError& error : rung.errors[depth]) {
        level.mean_error.squared_distance_m2 +=
            error.squared_distance_m2 / std::max(sample_count, 1.0F);
        level.mean_error.squared_luma += error.squared_luma / std::max(sample_count, 1.0F);
      }
      // A tile without a surface says nothing about others of its kind, so they earn no detail.
      if (sample_count == 0 && !tiles.empty()) level = result_.base_.levels[0].back();
    };
    tbb::this_task_arena::isolate(
        [&] { tbb::parallel_for(std::size_t{0}, levels.size(), measure_level); });
    for (const Status& status : statuses) VOXCAST_RETURN_IF_ERROR(status);
    ladder.sample_count = sample_count;
    result_.fill_patches(patch_samples, ladder);
    return {};
  }

  Status count_particles() {
    const PointCloud particles = scene_.get_particles(capture_.scene_time_s);
    if (particles.empty()) return {};
    FrameUnits frame = make_frame_units(capture_.base_layers, Form::Key);
    for (const FrameLayers& tile : capture_.tiles)
      frame.tiles.push_back(make_frame_units(tile, Form::Key));
    PointCloud points;
    VOXCAST_RETURN_IF_ERROR(FrameDecoder().decode(frame, points));
    result_.particles_.particle_count = particles.size();
    result_.particles_.recalled_particle_count = count_recalled_particles(particles, points);
    return {};
  }

  const TiledCapture& capture_;
  const SceneGenerator& scene_;
  const LabeledSamples samples_;
  std::vector<MeasuredTile> tiles_;  // By falling precedence.
  std::vector<PointCloud> patch_samples_;
  TileMeasurement result_;
};

Result<TileMeasurement> TileMeasurement::create(const TiledCapture& capture,
                                                const SceneGenerator& scene) {
  return Measurer(capture, scene).measure_frame();
}

bool TileMeasurement::has_kind(const TileKind& kind) const {
  const auto entry = kinds_.find(kind);
  return entry != kinds_.end() && entry->second.sample_count >= min_kind_sample_count;
}

void TileMeasurement::add_kinds(const TileMeasurement& other) {
  for (const auto& [kind, ladder] : other.kinds_) {
    if (!has_kind(kind)) fill_patches({}, kinds_[kind] = ladder);
  }
}

void TileMeasurement::fill_patches(std::span<const PointCloud> patch_samples,
                                   Ladder& ladder) const {
  const std::vector<ViewPatch>& patches = base_.view.patches;
  for (std::size_t layer = 0; layer < ladder.levels.size(); ++layer) {
    for (std::size_t depth = 0; depth < ladder.levels[layer].size(); ++depth) {
      const PatchError& mean = ladder.levels[layer][depth].mean_error;
      std::vector<PatchError>& errors = ladder.view.rungs[layer].errors[depth];
      errors.resize(patches.size());
      for (std::size_t index = 0; index < patches.size(); ++index) {
        if (index < patch_samples.size() && !patch_samples[index].empty()) continue;
        errors[index] = {mean.squared_distance_m2 * patches[index].sample_count,
                         mean.squared_luma * patches[index].sample_count};
      }
    }
  }
}

bool TileMeasurement::is_vacant(const TileLayout& layout) const {
  return layout.area_m2 < min_tile_area_m2 &&
         (!has_kind(layout.kind) ||
          kinds_.at(layout.kind).levels.back().back().quality.geometry_error_mm <
              base_.levels[0][0].quality.geometry_error_mm);
}

std::vector<TilePatches> TileMeasurement::assign_patches(
    std::span<const TileLayout* const> layouts) const {
  std::vector<TilePatches> tiles;
  std::vector<const TileLayout*> vacant_layouts;
  for (const TileLayout* layout : layouts) {
    tiles.push_back({.layout = layout, .is_vacant = is_vacant(*layout)});
    if (tiles.back().is_vacant) vacant_layouts.push_back(layout);
  }
  for (int index = 0; index < std::ssize(base_.view.patches); ++index) {
    const std::array<float, 3>& centroid = base_.view.patches[index].centroid;
    const bool has_moved = std::ranges::any_of(
        vacant_layouts, [&](const TileLayout* layout) { return layout->contains(centroid); });
    std::tuple<float, TilePatches*, int> nearest(HUGE_VALF, nullptr, 0);
    for (TilePatches& tile : tiles) {
      if (tile.is_vacant || !(has_moved || tile.layout->contains(centroid))) continue;
      const int slice = tile.layout->slices.find_slice(centroid);
      if (!has_moved)
        tile.patches.push_back({index, slice});
      else
        nearest = std::min(
            nearest,
            {get_squared_distance(tile.layout->slices.bounds[slice], centroid), &tile, slice});
    }
    if (const auto [distance, tile, slice] = nearest; tile != nullptr)
      tile->patches.push_back({index, slice});
  }
  return tiles;
}

// After a loss, geometry may have the colors of a lower track than that of its rung.
FrameQuality TileMeasurement::Ladder::get_quality(LayerMask layers, int upsampling_depth) const {
  const auto get_level = [&](int layer, int depth) {
    return levels[layer][std::clamp<int>(depth, 0, std::ssize(levels[layer]) - 1)];
  };
  const auto find_color_layer = [&](unsigned mask) -> int {
    return std::bit_width(mask & ~unsigned{view.geometry_layers}) - 1;
  };
  const int top_layer = std::bit_width(layers) - 1, color_layer = find_color_layer(layers);
  FrameQuality quality = get_level(top_layer, upsampling_depth).quality;
  if (color_layer != find_color_layer(view.rungs[top_layer].layers)) {
    const int depth = view.rungs[color_layer].role.node_level -
                      view.rungs[top_layer].role.node_level + upsampling_depth;
    quality.luma_psnr_db = get_level(color_layer, depth).quality.luma_psnr_db;
  }
  return quality;
}

auto TileMeasurement::map_patches(std::span<const DisplayedTile> tiles, int base_depth,
                                  const auto& get_value) const {
  std::vector values(base_.view.patches.size(), get_value(base_, LayerMask{1}, base_depth));
  std::vector<DisplayedTile> ordered(tiles.begin(), tiles.end());
  std::ranges::sort(ordered, [](const DisplayedTile& left, const DisplayedTile& right) {
    return right.patches->layout->has_precedence_over(*left.patches->layout);
  });
  std::array<typename decltype(values)::value_type, max_slice_count> slice_values;
  for (const auto& [patches, decoded] : ordered) {
    if (patches->is_vacant) continue;
    const TileLayout& layout = *patches->layout;
    const Ladder& ladder = kinds_.at(layout.kind);
    const bool has_sliced_units =
        count_decoded_layers(decoded->slices) > layout.slices.first_sliced_layer;
    for (int slice = 0; slice < layout.slices.slice_count; ++slice) {
      slice_values[slice] = get_value(
          ladder, layout.slices.get_slice_layers(decoded->slices, slice, layout.kind.layer_count),
          decoded->upsampling_depths[has_sliced_units ? slice : 0]);
    }
    for (const TilePatches::Patch& patch : patches->patches)
      values[patch.index] = slice_values[patch.slice_index];
  }
  return values;
}

FrameQuality TileMeasurement::get_quality(std::span<const DisplayedTile> tiles,
                                          int base_depth) const {
  if (base_.view.patches.empty()) return base_.get_quality(1, base_depth);
  const std::vector<FrameQuality> qualities =
      map_patches(tiles, base_depth, std::mem_fn(&Ladder::get_quality));
  QualityMean mean;
  for (std::size_t index = 0; index < qualities.size(); ++index)
    mean.add_quality(qualities[index], base_.view.patches[index].sample_count);
  return mean.get_mean();
}

DisplayedErrors TileMeasurement::get_displayed_errors(std::span<const DisplayedTile> tiles,
                                                      int base_depth) const {
  DisplayedErrors errors(base_.view);
  errors.set_patches(
      map_patches(tiles, base_depth, [](const Ladder& ladder, LayerMask layers, int depth) {
        return ladder.view.get_level_errors(layers, depth);
      }));
  return errors;
}

}  // namespace voxcast
