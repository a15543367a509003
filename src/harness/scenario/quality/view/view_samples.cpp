#include "harness/scenario/quality/view/view_samples.h"

#include <cmath>
#include <map>

#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include "codec/bitstream/unit_checksum.h"
#include "codec/frame_decoder.h"
#include "codec/ladder.h"
#include "core/byte_writer.h"
#include "harness/scenario/quality/capture_reference.h"
#include "scene/head_locator.h"

namespace voxcast {
namespace {

constexpr std::size_t max_sample_count = 100'000;
constexpr float cube_edge_m = 0.256F;
constexpr float max_error_m = 0.064F;
constexpr float face_radius_m = 0.14F;

using Position = std::array<float, 3>;

// Returns the performer on whose face position is, or -1.
int find_face(std::span<const Position> heads, const Position& position) {
  std::pair nearest(face_radius_m * face_radius_m, -1);
  for (int index = 0; index < std::ssize(heads); ++index)
    nearest =
        std::min(nearest, {get_squared_distance({heads[index], heads[index]}, position), index});
  return nearest.second;
}

// Adds the patches to measurement, and returns the samples of each.
std::vector<PointCloud> group_samples(const PointCloud& samples, const SliceFinder& find_slice,
                                      std::span<const Position> heads,
                                      ViewMeasurement& measurement) {
  std::map<std::tuple<int, Position, int>, PointCloud> groups;
  for (const Point& sample : samples) {
    const Position position = {sample.x, sample.y, sample.z};
    Position center = position;
    for (float& value : center) value = (std::floor(value / cube_edge_m) + 0.5F) * cube_edge_m;
    groups[{find_slice(position), center, find_face(heads, position)}].push_back(sample);
  }
  std::vector<PointCloud> patch_samples;
  measurement.face_patch_indices.resize(heads.size());
  for (auto& [key, points] : groups) {
    const auto& [slice_index, center, face_index] = key;
    if (face_index >= 0) measurement.face_patch_indices[face_index].push_back(patch_samples.size());
    const auto count = static_cast<float>(points.size());
    Position centroid{};
    for (const Point& point : points) {
      centroid = {centroid[0] + point.x / count, centroid[1] + point.y / count,
                  centroid[2] + point.z / count};
    }
    measurement.patches.push_back({center, centroid, count});
    patch_samples.push_back(std::move(points));
  }
  return patch_samples;
}

// No point budget stops every slice at the same depth, so this lowers the depth that the highest
// layer's role allows. A unit's checksum covers its role.
Status decode_level(std::span<const SharedLayer> layers, LayerMask rung_layers,
                    int upsampling_depth, PointCloud& points) {
  DecodedSlices slices{};
  for (int index = 0; index < max_layer_count; ++index)
    slices[index] = (rung_layers >> index & 1) != 0 ? all_slices : 0;
  FrameUnits frame = make_frame_units(layers, Form::Key, slices);
  std::vector<Bytes> payloads;
  for (FrameUnit& unit : frame.units) {
    if (unit.layer_index != frame.units.back().layer_index ||
        unit.payload.size() < sizeof(codec::Checksum))
      continue;
    unit.role.upsampling_depth = upsampling_depth;
    const codec::ChecksumChain chain{
        .frame = unit.layer_index == 0 ? 0 : codec::read_stored_checksum(frame.units[0].payload)};
    ByteWriter writer(payloads.emplace_back());
    writer.write<codec::Checksum>(codec::compute_unit_checksum(unit, chain));
    writer.write_bytes(unit.payload.subspan(sizeof(codec::Checksum)));
    unit.payload = payloads.back();
  }
  return FrameDecoder().decode(frame, points);
}

}  // namespace

PointCloud select_view_samples(const SceneGenerator& scene, double scene_time_s,
                               std::span<const int> rig_indices) {
  PointCloud surface;
  for (const int rig_index : rig_indices) {
    const LabeledImage image = scene.render_labeled_image(rig_index, scene_time_s);
    for (std::size_t index = 0; index < image.labels.size(); ++index) {
      const Point& point = image.noise_free_points[index];
      if (image.labels[index] == SampleLabel::Surface &&
          is_inside_volume(point, scene.get_description().volume_m))
        surface.push_back(point);
    }
  }
  return select_queries(surface, max_sample_count);
}

std::vector<PatchError> compare_points(std::span<const PointCloud> patch_samples,
                                       std::span<const Point> decoded) {
  const PointIndex index(decoded);
  std::vector<PatchError> errors;
  for (const PointCloud& samples : patch_samples) {
    PatchError& error = errors.emplace_back();
    for (const Point& sample : samples) {
      const NearestPoint nearest = index.find_nearest(sample);
      const double luma_difference =
          decoded.empty() ? peak_luma
                          : compute_luma(sample.color) - compute_luma(decoded[nearest.index].color);
      error.squared_distance_m2 += std::min(nearest.squared_distance, max_error_m * max_error_m);
      error.squared_luma += static_cast<float>(luma_difference * luma_difference);
    }
  }
  return errors;
}

std::vector<PointCloud> make_patches(const SceneGenerator& scene, double scene_time_s,
                                     std::span<const int> rig_indices,
                                     const SliceFinder& find_slice, ViewMeasurement& measurement) {
  const HeadLocator locator(scene.get_description());
  std::vector<Position> heads;
  for (int index = 0; index < locator.count_performers(scene_time_s); ++index)
    heads.push_back(locator.locate_head(index, scene_time_s));
  std::vector<PointCloud> patch_samples = group_samples(
      select_view_samples(scene, scene_time_s, rig_indices), find_slice, heads, measurement);
  measurement.omitted_errors = compare_points(patch_samples, {});
  return patch_samples;
}

std::vector<std::pair<int, int>> add_rungs(std::span<const SharedLayer> layers,
                                           ViewMeasurement& measurement) {
  std::vector<std::pair<int, int>> levels;
  for (const SharedLayer& layer : layers) {
    const LayerRole& role = layer->role;
    if (role.kind == LayerKind::Geometry) measurement.geometry_layers |= 1U << layer->layer_index;
    measurement.rungs.push_back({role, get_rung_layers(layer->layer_index, role)});
    measurement.rungs.back().errors.resize(role.upsampling_depth + 1);
    for (int depth = 0; depth <= role.upsampling_depth; ++depth)
      levels.emplace_back(layer->layer_index, depth);
  }
  return levels;
}

Result<ViewMeasurement> measure_view_errors(std::span<const SharedLayer> layers,
                                            const SceneGenerator& scene, double scene_time_s,
                                            std::span<const int> rig_indices) {
  ViewMeasurement measurement;
  SliceLayout layout;
  for (const SharedLayer& layer : layers) layout.add_layer(*layer);
  const std::vector<std::pair<int, int>> levels = add_rungs(layers, measurement);
  const std::vector<PointCloud> patch_samples =
      make_patches(scene, scene_time_s, rig_indices,
                   std::bind_front(&SliceLayout::find_slice, &layout), measurement);

  std::vector<Status> statuses(levels.size());
  const auto measure_level = [&](std::size_t index) {
    const auto [layer_index, depth] = levels[index];
    ViewMeasurement::Rung& rung = measurement.rungs[layer_index];
    PointCloud points;
    statuses[index] = decode_level(layers, rung.layers, depth, points);
    if (statuses[index]) rung.errors[depth] = compare_points(patch_samples, points);
  };
  // While it waits, this thread must not take a task that needs the result, as one that asks a
  // ContentSampleCache for the same sample does.
  tbb::this_task_arena::isolate(
      [&] { tbb::parallel_for(std::size_t{0}, levels.size(), measure_level); });
  for (const Status& status : statuses) VOXCAST_RETURN_IF_ERROR(status);
  return measurement;
}

}  // namespace voxcast
