#include "formats/verified_frame_encoder.h"

#include <cmath>

#include <hwy/contrib/sort/vqsort.h>

#include "codec/voxelize.h"

namespace voxcast {
namespace {

constexpr int luma_bit_count = 16;
constexpr std::uint64_t luma_mask = (1 << luma_bit_count) - 1;
// The steps are then a sixteenth of the default's, below one 8-bit level.
constexpr int max_step_reduction = 48;
constexpr double step_codes_per_db = 2;
constexpr double rounding_margin_db = 0.02;

// Each key has a voxel's position above its BT.709 luma, which is in 256ths of a level.
std::vector<std::uint64_t> make_sorted_keys(std::span<const Voxel> voxels) {
  std::vector<std::uint64_t> keys;
  keys.reserve(voxels.size());
  for (const Voxel& voxel : voxels) {
    const std::uint64_t x = voxel.x, y = voxel.y, z = voxel.z;
    const auto [red, green, blue] = voxel.color;
    keys.push_back((x << 32 | y << 16 | z) << luma_bit_count |
                   (13933 * red + 46871 * green + 4732 * blue) >> 8);
  }
  hwy::Sorter()(keys.data(), keys.size(), hwy::SortAscending());
  return keys;
}

// Compares each decoded voxel with the mean of the input voxels at its position.
double measure_luma_psnr_db(std::span<const std::uint64_t> input_keys,
                            std::span<const std::uint64_t> decoded_keys) {
  double squared_error = 0, voxel_count = 0;
  auto input = input_keys.begin();
  for (const std::uint64_t key : decoded_keys) {
    double sum = 0, count = 0;
    for (; input != input_keys.end() && *input <= (key | luma_mask); ++input) {
      if (*input < (key & ~luma_mask)) continue;
      sum += *input & luma_mask;
      ++count;
    }
    if (count == 0) continue;
    squared_error += std::pow((sum / count - (key & luma_mask)) / 256, 2);
    ++voxel_count;
  }
  return squared_error == 0 ? INFINITY : 10 * std::log10(255.0 * 255 * voxel_count / squared_error);
}

}  // namespace

Result<FrameLayers> VerifiedFrameEncoder::encode_frame(std::span<const Voxel> voxels,
                                                       const VoxelGrid& grid,
                                                       const FrameParameters& parameters) {
  if (options_.quality < default_quality || options_.step_code_offset > 0 ||
      parameters.layer_limit < max_layer_count) {
    return encoder_.encode(voxels, grid, parameters);
  }
  if (step_reduction_ > 0 && voxels.size() > 2 * refined_voxel_count_) restart_encoder(0);
  const std::vector<std::uint64_t> input_keys = make_sorted_keys(voxels);
  while (true) {
    Result<FrameLayers> layers = encoder_.encode(voxels, grid, parameters);
    VOXCAST_RETURN_IF_ERROR(layers);
    VOXCAST_RETURN_IF_ERROR(
        decoder_.decode(make_frame_units(*layers, Form::Delta), decoded_points_));
    const double missing_db =
        min_luma_psnr_db + rounding_margin_db -
        measure_luma_psnr_db(input_keys,
                             make_sorted_keys(voxelize_points(decoded_points_, grid).voxels));
    if (missing_db <= 0 || step_reduction_ >= max_step_reduction) return layers;
    restart_encoder(step_reduction_ + 1 +
                    static_cast<int>(std::ceil(step_codes_per_db * missing_db)));
    refined_voxel_count_ = voxels.size();
  }
}

void VerifiedFrameEncoder::restart_encoder(int step_reduction) {
  step_reduction_ = step_reduction;
  FrameEncoderOptions options = options_;
  options.step_code_offset -= step_reduction;
  encoder_ = FrameEncoder(std::move(options));
}

}  // namespace voxcast
