#include "fusion/image_samples.h"

#include <algorithm>

#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "fusion/image_samples.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "fusion/simd_tags-inl.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::fusion::HWY_NAMESPACE {

// In pixel widths: the depth step between adjacent pixels of a surface slanted by 75 degrees.
constexpr float max_depth_step = 4;

HWY_INLINE Floats load_depths(const std::uint16_t* depths) {
  return ConvertTo(floats, PromoteTo(ints, LoadU(hn::Rebind<std::uint16_t, IntTag>(), depths)));
}

HWY_INLINE Ints load_pixels(const std::uint32_t* pixels) {
  return BitCast(ints, LoadU(hn::RebindToUnsigned<IntTag>(), pixels));
}

// Returns the second half of each PackedSample.
HWY_INLINE Ints pack_attributes(const CameraCalibration& camera, const std::uint32_t* pixels,
                                const std::uint16_t* depths, const Color* colors) {
  const Floats depth = load_depths(depths);
  const Floats max_step = Mul(depth, Set(floats, max_depth_step / camera.focal_x));
  const auto is_connected_to = [&](int offset) HWY_ATTR {
    const auto is_adjacent =
        Eq(load_pixels(pixels + offset), Add(load_pixels(pixels), Set(ints, offset)));
    return And(RebindMask(floats, is_adjacent),
               Lt(AbsDiff(depth, load_depths(depths + offset)), max_step));
  };
  const auto is_connected = Or(is_connected_to(-1), is_connected_to(1));
  const Ints support = camera.model == CameraModel::Orthographic
                           ? Set(ints, static_cast<int>(Support::Finished))
                           : IfThenElseZero(RebindMask(ints, is_connected),
                                            Set(ints, static_cast<int>(Support::Connected)));
  const hn::Rebind<std::uint8_t, IntTag> bytes;
  hn::Vec<decltype(bytes)> red, green, blue;
  LoadInterleaved3(bytes, reinterpret_cast<const std::uint8_t*>(colors), red, green, blue);
  return Or(Or(PromoteTo(ints, red), hn::ShiftLeft<8>(PromoteTo(ints, green))),
            Or(hn::ShiftLeft<16>(PromoteTo(ints, blue)), hn::ShiftLeft<24>(support)));
}

// Returns the matrix from camera coordinates to fixed-point grid coordinates.
std::array<float, 12> make_grid_matrix(const CameraCalibration& camera, const VoxelGrid& grid) {
  std::array<float, 12> matrix;
  for (int index = 0; index < 12; ++index) {
    const double offset = index % 4 == 3 ? grid.voxel_size / 2 - grid.origin[index / 4] : 0;
    matrix[index] =
        (camera.camera_to_stage[index] + offset) * (1 << fraction_bit_count) / grid.voxel_size;
  }
  return matrix;
}

void expand_runs(std::span<const PixelRun> runs, std::uint32_t* pixels) {
  const hn::RebindToUnsigned<IntTag> tag;
  const auto offsets = Iota(tag, 0);
  for (const PixelRun run : runs) {
    const std::uint32_t first_pixel = std::uint32_t{run.row} << 16 | run.first_column;
    for (std::uint32_t index = 0; index < run.pixel_count; index += Lanes(tag)) {
      StoreU(Add(offsets, Set(tag, first_pixel + index)), tag, pixels + index);
    }
    pixels += run.pixel_count;
  }
}

HWY_INLINE Ints append_brick_field(Ints key, Ints position, int voxel_offset) {
  const Ints shifted = Add(position, Set(ints, (brick_size + voxel_offset) << fraction_bit_count));
  return Or(hn::ShiftLeft<field_bit_count>(key),
            hn::ShiftRight<brick_size_log2 + fraction_bit_count>(shifted));
}

void pack_samples(const CameraCalibration camera, const StageGrid& grid, ImageSamples& image) {
  const std::array<float, 12> matrix = make_grid_matrix(camera, grid.grid);
  const Float4 extent = to_float4(grid.extent << fraction_bit_count);
  const Ints low_half = Set(ints, UINT16_MAX);
  for (std::size_t index = 0; index < image.sample_count; index += Lanes(ints)) {
    const Ints pixel = load_pixels(&image.pixels[index + 1]);
    const Floats column = ConvertTo(floats, And(pixel, low_half));
    const Floats row = ConvertTo(floats, And(hn::ShiftRight<16>(pixel), low_half));
    const Floats z = Mul(load_depths(&image.depths[index + 1]), Set(floats, camera.depth_unit_m));
    const Floats scale = camera.model == CameraModel::Pinhole ? z : Set(floats, 1);
    const Floats x =
        Mul(Sub(column, Set(floats, camera.center_x)), Mul(scale, Set(floats, 1 / camera.focal_x)));
    const Floats y =
        Mul(Sub(row, Set(floats, camera.center_y)), Mul(scale, Set(floats, 1 / camera.focal_y)));

    Ints packed = Zero(ints), first_brick = Zero(ints), last_brick = Zero(ints);
    auto is_inside = FirstN(floats, std::min(image.sample_count - index, Lanes(floats)));
#pragma GCC unroll 3
    for (int axis = 2; axis >= 0; --axis) {
      const float* weights = &matrix[4 * axis];
      const Floats coordinate =
          MulAdd(x, Set(floats, weights[0]),
                 MulAdd(y, Set(floats, weights[1]),
                        MulAdd(z, Set(floats, weights[2]), Set(floats, weights[3]))));
      is_inside = And(is_inside,
                      And(Ge(coordinate, Zero(floats)), Lt(coordinate, Set(floats, extent[axis]))));
      const Ints position = ConvertTo(ints, IfThenElseZero(is_inside, coordinate));
      packed = Or(hn::ShiftLeft<field_bit_count>(packed), And(position, Set(ints, field_mask)));
      first_brick = append_brick_field(first_brick, position, -brick_margin);
      last_brick = append_brick_field(last_brick, position, brick_margin);
    }
    const Ints outside_bits = IfThenZeroElse(RebindMask(ints, is_inside), Set(ints, no_brick));
    StoreU(Or(first_brick, outside_bits), ints, &image.first_bricks[index]);
    StoreU(Or(last_brick, outside_bits), ints, &image.last_bricks[index]);
    StoreInterleaved2(packed,
                      pack_attributes(camera, &image.pixels[index + 1], &image.depths[index + 1],
                                      &image.colors[index]),
                      ints, &image.samples[index].position);
    image.outside_count -= CountTrue(floats, is_inside);
  }
}

void find_ranges(ImageSamples& image) {
  const BrickKey* first = image.first_bricks.data();
  const BrickKey* last = image.last_bricks.data();
  std::int32_t* starts = image.range_starts.data();
  const auto sample_count = static_cast<std::int32_t>(image.sample_count);
  const Ints offsets = Iota(ints, 0);
  std::size_t count = std::min(sample_count, 1);
  starts[0] = 0;
  for (std::int32_t index = 1; index < sample_count; index += Lanes(ints)) {
    const Ints indices = Add(offsets, Set(ints, index));
    const auto differs = Or(Ne(LoadU(ints, first + index), LoadU(ints, first + index - 1)),
                            Ne(LoadU(ints, last + index), LoadU(ints, last + index - 1)));
    const auto is_start = And(differs, Lt(indices, Set(ints, sample_count)));
    StoreU(Compress(indices, is_start), ints, starts + count);
    count += CountTrue(ints, is_start);
  }
  starts[count] = sample_count;
  image.range_count = count;
}

void convert_image(const RigImage& source, const StageGrid& grid, ImageSamples& image) {
  expand_runs(source.runs, &image.pixels[1]);
  pack_samples(source.calibration, grid, image);
  find_ranges(image);
}

}  // namespace voxcast::fusion::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::fusion {

HWY_EXPORT(convert_image);

void ImageSamples::assign_image(const RigImage& image, const StageGrid& grid) {
  outside_count = sample_count = image.depths.size();
  grow_arrays(sample_count + 2, samples, first_bricks, last_bricks, range_starts, pixels, depths,
              colors);
  std::copy(image.depths.begin(), image.depths.end(), depths.begin() + 1);
  depths[sample_count + 1] = 0;
  std::copy(image.colors.begin(), image.colors.end(), colors.begin());
  HWY_DYNAMIC_DISPATCH(convert_image)(image, grid, *this);
}

void ImageSamples::append_subsample(std::size_t stride, std::vector<Voxel>& output) const {
  for (std::size_t index = 0; index < sample_count; index += stride) {
    const PackedSample sample = samples[index];
    if (sample.support == Support::Isolated || first_bricks[index] == no_brick) continue;
    const Int4 origin = get_margin_origin(first_bricks[index]);
    const auto unpack_coordinate = [&](int axis) {
      const int offset = (get_field(sample.position, axis) >> fraction_bit_count) - origin[axis];
      return origin[axis] + (offset & (field_mask >> fraction_bit_count));
    };
    output.emplace_back(unpack_coordinate(0), unpack_coordinate(1), unpack_coordinate(2),
                        sample.color);
  }
}

}  // namespace voxcast::fusion
#endif
