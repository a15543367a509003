#include "show.h"

#include <numeric>

#include <tbb/parallel_for.h>
#include <tbb/parallel_sort.h>

#include "../codec/measurement.h"
#include "formats/point_renderer.h"
#include "harness/scenario/quality/capture_reference.h"
#include "harness/scenario/quality/view/view_samples.h"
#include "runtime/file.h"
#include "scene/head_locator.h"

namespace voxcast {

using namespace codec;

namespace {

MortonCode get_morton_code(const Voxel& voxel) {
  return to_morton_code(make_position(voxel.x, voxel.y, voxel.z));
}

}  // namespace

Show::Show(ShowOptions options)
    : options_(std::move(options)),
      generator_(options_.scene),
      fuser_({options_.scene.volume_m, options_.voxel_size_m,
              [](int count, const auto& task) { tbb::parallel_for(0, count, task); }}) {
  if (!is_generated()) file_frames_ = read_voxel_frames(options_.inputs);
}

void Show::advance_frame() {
  ++frame_index_;
  if (is_generated()) {
    images_.resize(options_.scene.rig_count);
    tbb::parallel_for(0, options_.scene.rig_count,
                      [&](int rig) { images_[rig] = generator_.render_image(rig, get_time_s()); });
    frame_ = fuser_.fuse_images(images_);
  } else {
    frame_ = {{.voxel_size = options_.voxel_size_m},
              file_frames_[frame_index_ % file_frames_.size()]};
  }
  std::vector<std::pair<MortonCode, std::uint32_t>> order;
  for (const Voxel& voxel : frame_.voxels) order.emplace_back(get_morton_code(voxel), order.size());
  tbb::parallel_sort(order);
  std::vector<Voxel> voxels;
  for (std::size_t index = 0; index < order.size(); ++index) {
    if (index == 0 || order[index].first != order[index - 1].first)
      voxels.push_back(frame_.voxels[order[index].second]);
  }
  frame_.voxels = std::move(voxels);
}

PointCloud Show::select_reference() const {
  if (!is_generated()) return select_queries(get_points(), 100'000);
  std::vector<int> rigs(options_.scene.rig_count);
  std::iota(rigs.begin(), rigs.end(), 0);
  return select_view_samples(generator_, get_time_s(), rigs);
}

std::vector<StagePosition> Show::locate_heads() const {
  std::vector<StagePosition> heads;
  if (!is_generated()) {
    const Voxel& median = frame_.voxels[frame_.voxels.size() / 2];
    return {to_stage({median.x, median.y, median.z})};
  }
  const HeadLocator locator(options_.scene);
  for (int index = 0; index < locator.count_performers(get_time_s()); ++index)
    heads.push_back(locator.locate_head(index, get_time_s()));
  return heads;
}

StagePosition Show::to_stage(const VoxelCoordinates& voxel) const {
  StagePosition position{};
  for (int axis = 0; axis < 3; ++axis)
    position[axis] =
        static_cast<float>(frame_.grid.origin[axis] + frame_.grid.voxel_size * voxel[axis]);
  return position;
}

VoxelCoordinates Show::to_voxel(const Point& point) const {
  VoxelCoordinates voxel{};
  for (int axis = 0; const float value : {point.x, point.y, point.z}) {
    voxel[axis] =
        static_cast<int>(std::lround((value - frame_.grid.origin[axis]) / frame_.grid.voxel_size));
    ++axis;
  }
  return voxel;
}

void Show::save_picture(const std::string& name, const PointCloud& points,
                        const StagePosition& center, float radius_m) const {
  if (options_.picture_directory.empty()) return;
  PointCloud visible;
  std::ranges::copy_if(points, std::back_inserter(visible), [&](const Point& point) {
    return std::max({std::abs(point.x - center[0]), std::abs(point.y - center[1]),
                     std::abs(point.z - center[2])}) < radius_m;
  });
  const ColorRaster raster = render_points(
      visible,
      {.width = 640, .height = 640, .voxel_size = static_cast<float>(options_.voxel_size_m)});
  throw_on_error(
      write_file(options_.picture_directory / (name + ".png"), get_or_throw(encode_png(raster))));
}

std::vector<Position> list_nodes(std::span<const Voxel> voxels, int level) {
  std::vector<Position> nodes;
  for (const Voxel& voxel : voxels) {
    const Position node = make_position(voxel.x >> level, voxel.y >> level, voxel.z >> level);
    if (nodes.empty() || nodes.back() != node) nodes.push_back(node);
  }
  std::ranges::sort(nodes, {}, to_morton_code);
  nodes.erase(std::ranges::unique(nodes).begin(), nodes.end());
  return nodes;
}

std::vector<Voxel> select_voxels(std::span<const Voxel> voxels, const VoxelBox& box) {
  std::vector<Voxel> selected;
  std::ranges::copy_if(voxels, std::back_inserter(selected), [&](const Voxel& voxel) {
    return contains_voxel(box, {voxel.x, voxel.y, voxel.z});
  });
  return selected;
}

}  // namespace voxcast
