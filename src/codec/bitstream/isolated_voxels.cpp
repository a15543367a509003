#include "codec/bitstream/isolated_voxels.h"

#include "codec/color/level_steps.h"
#include "codec/entropy/adaptive_coder.h"

namespace voxcast::codec {
namespace {

class VoxelSyntax {
 public:
  // color is in quantizer steps.
  void code_voxel(auto& coder, MortonCode& code, Int16x4& color) {
    // The voxels of one particle have small gaps and similar colors.
    constexpr MortonCode max_near_gap = 512;
    const MortonCode gap = gap_models_[is_near_].code_unsigned(coder, code - code_);
    code = code_ += gap;
    is_near_ = gap <= max_near_gap;
    const Int16x4 prediction = is_near_ ? color_ : (color_sum_ + 8) >> 4;
    const Int16x4 residual = color - prediction;
    for (int channel = 0; channel < channel_count; ++channel)
      color[channel] = color_models_[is_near_][channel].code_signed(coder, residual[channel]);
    color_ = color += prediction;
    color_sum_ += color - ((color_sum_ + 8) >> 4);
  }

 private:
  MortonCode code_ = 0;
  bool is_near_ = false;
  Int16x4 color_{}, color_sum_{};  // The last color, and 16 times a moving average.
  IntegerModel gap_models_[2], color_models_[2][channel_count];
};

// The center of each channel's range is a quantized color, so that gray stays gray.
constexpr ColorVector color_origin = {2048, 2048, 2048, 0};

}  // namespace

void write_isolated_voxels(std::span<const MortonVoxel> voxels, int step_code, Bytes& output) {
  if (voxels.empty()) return;
  output.push_back(step_code);
  const Int16x4 steps = broadcast_lane(get_step(step_code));
  BitWriter writer(output);
  VoxelSyntax syntax;
  for (auto [code, packed_color] : voxels) {
    Int16x4 color = divide_rounded(to_color_vector(packed_color) - color_origin, steps);
    syntax.code_voxel(writer, code, color);
  }
  writer.finish_stream();
}

bool read_isolated_voxels(ByteSpan body, std::uint32_t voxel_count, TreeLevel& voxels) {
  voxels.node_count = voxel_count;
  if (voxel_count == 0 || body.empty()) return voxel_count == 0 && body.empty();
  if (body[0] > max_step_code) return false;
  voxels.positions.reserve(voxel_count);
  voxels.colors.reserve(voxel_count);
  const Int16x4 steps = broadcast_lane(get_step(body[0]));
  BitReader reader(body.subspan(1));
  VoxelSyntax syntax;
  for (std::uint32_t index = 0; index < voxel_count; ++index) {
    MortonCode code = 0;
    Int16x4 color{};
    syntax.code_voxel(reader, code, color);
    voxels.positions[index] = from_morton_code(code);
    voxels.colors[index] = color_origin + color * steps;
  }
  return reader.is_complete();
}

}  // namespace voxcast::codec
