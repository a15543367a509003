#include "rig/image_cropping.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <utility>

namespace voxcast {
namespace {

// Clamps in this order, so that NaN gives bin 0.
int clamp_bin(float bin, float max_bin) {
  return static_cast<int>(std::min(max_bin, std::max(0.0F, bin)));
}

}  // namespace

const ImageCrop& select_crop(std::span<const ImageCrop> crops, ClusterTime capture_time) {
  const auto next = std::ranges::upper_bound(crops, capture_time, {}, &ImageCrop::start_time);
  return next == crops.begin() ? *next : *std::prev(next);
}

// The first and the last bin hold all coordinates beyond the finite edges.
void ImageCropper::AxisTable::assign_areas(std::span<const FloorArea> areas, int axis) {
  constexpr float min_span_m = 1;
  const auto is_empty = [](const FloorArea& area) {
    return !(area.min_m[0] < area.max_m[0] && area.min_m[1] < area.max_m[1]);
  };
  float min_m = std::numeric_limits<float>::max(), max_m = -min_m;
  for (const FloorArea& area : areas) {
    for (const float edge_m : {area.min_m[axis], area.max_m[axis]}) {
      if (is_empty(area) || !std::isfinite(edge_m)) continue;
      min_m = std::min(min_m, edge_m);
      max_m = std::max(max_m, edge_m);
    }
  }
  if (min_m > max_m) min_m = max_m = 0;
  bins_per_meter = (bin_count - 4) / std::max(max_m - min_m, min_span_m);
  origin_m = min_m - 2 / bins_per_meter;
  masks.fill(0);
  for (std::size_t index = 0; index < areas.size(); ++index) {
    if (is_empty(areas[index])) continue;
    const auto get_bin = [&](float edge_m) {
      return clamp_bin((edge_m - origin_m) * bins_per_meter, bin_count - 1);
    };
    const int last_bin = get_bin(areas[index].max_m[axis]);
    for (int bin = get_bin(areas[index].min_m[axis]); bin <= last_bin; ++bin)
      masks[bin] |= AreaMask{1} << index;
  }
}

std::span<const RigImage> ImageCropper::crop_image(const RigImage& image,
                                                   std::span<const FloorArea> areas) {
  constexpr std::size_t batch_size = std::numeric_limits<AreaMask>::digits;
  outputs_.resize(areas.size());
  for (RigImage& output : outputs_) {
    output.calibration = image.calibration;
    output.runs.clear();
    output.depths.clear();
    output.colors.clear();
  }
  for (std::size_t first = 0; first < areas.size(); first += batch_size) {
    const std::size_t count = std::min(batch_size, areas.size() - first);
    for (int axis = 0; axis < 2; ++axis)
      tables_[axis].assign_areas(areas.subspan(first, count), axis);
    compute_bins(image);
    copy_samples(image, std::span(outputs_).subspan(first, count));
  }
  return outputs_;
}

// The compiler vectorizes the inner loop.
void ImageCropper::compute_bins(const RigImage& image) {
  const CameraCalibration& camera = image.calibration;
  const float pinhole_factor = camera.model == CameraModel::Pinhole ? camera.depth_unit_m : 0;
  const float orthographic_factor = camera.model == CameraModel::Pinhole ? 0 : 1;
  for (int axis = 0; axis < 2; ++axis) {
    const float* row = &camera.camera_to_stage[8 * axis];  // Stage x, then stage z.
    const float scale = tables_[axis].bins_per_meter;
    const float right = scale * row[0] / camera.focal_x, down = scale * row[1] / camera.focal_y;
    const float forward = scale * row[2] * camera.depth_unit_m;
    const float origin = scale * (row[3] - tables_[axis].origin_m);
    bins_[axis].resize(image.depths.size());
    std::uint16_t* __restrict bins = bins_[axis].data();
    const std::uint16_t* __restrict depths = image.depths.data();
    for (const PixelRun run : image.runs) {
      const float first_offset =
          down * (run.row - camera.center_y) + right * (run.first_column - camera.center_x);
      for (int index = 0; index < run.pixel_count; ++index) {
        const float depth = depths[index];
        const float offset = first_offset + right * static_cast<float>(index);
        bins[index] = clamp_bin(
            origin + forward * depth + offset * (pinhole_factor * depth + orthographic_factor),
            bin_count - 1);
      }
      bins += run.pixel_count;
      depths += run.pixel_count;
    }
  }
}

// An area's range of samples is copied at once when it ends.
void ImageCropper::copy_samples(const RigImage& image, std::span<RigImage> outputs) const {
  std::array<std::size_t, std::numeric_limits<AreaMask>::digits> range_starts{};
  std::size_t run_start = 0;
  for (const PixelRun run : image.runs) {
    const std::size_t run_end = run_start + run.pixel_count;
    AreaMask open_mask = 0;
    const auto change_mask = [&](AreaMask mask, std::size_t index) {
      for (AreaMask rest = mask ^ open_mask; rest != 0; rest &= rest - 1) {
        const int area = std::countr_zero(rest);
        const std::size_t start = std::exchange(range_starts[area], index);
        if ((mask >> area & 1) != 0) continue;
        RigImage& output = outputs[area];
        output.runs.emplace_back(run.row, run.first_column + (start - run_start), index - start);
        output.depths.insert(output.depths.end(), &image.depths[start],
                             image.depths.data() + index);
        output.colors.insert(output.colors.end(), &image.colors[start],
                             image.colors.data() + index);
      }
      open_mask = mask;
    };
    for (std::size_t index = run_start; index < run_end; ++index) {
      const AreaMask mask = tables_[0].masks[bins_[0][index]] & tables_[1].masks[bins_[1][index]];
      if (mask != open_mask) change_mask(mask, index);
    }
    change_mask(0, run_end);
    run_start = run_end;
  }
}

}  // namespace voxcast
