#include "codec/version1/isolated_voxels.h"

#include "codec/version1/color_correction.h"
#include "core/byte_reader.h"

namespace voxcast::codec::version1 {
namespace {

// A gap is low bytes, stored as they are, and a quotient, which is entropy coded after folding onto
// both signs. A quotient of max_quotient or more continues in a varint after the low bytes.
constexpr std::uint64_t max_quotient = 0xffff;
constexpr int max_low_byte_count = 6;

std::uint64_t unfold_quotient(int value) { return value < 0 ? -2 * value - 1 : 2 * value; }

}  // namespace

const Level* IsolatedVoxelReader::read_voxels(ByteSpan body, std::uint32_t voxel_count,
                                              ColorSteps steps) {
  voxels_.node_count = voxel_count;
  if (voxel_count == 0) return body.empty() ? &voxels_ : nullptr;
  ByteReader reader(body);
  const int low_byte_count = reader.read_varint<int>(max_low_byte_count);
  const auto mean_color = reader.read<PackedColor>();
  const ByteSpan symbols = reader.read_sized_bytes();
  value_reader_.reset(symbols, reader.read_sized_bytes());
  values_.resize(std::size_t{voxel_count} * (1 + channel_count));
  const std::span quotients = std::span(values_).first(voxel_count);
  const std::span colors = std::span(values_).subspan(voxel_count);
  value_reader_.read_run(quotients);
  value_reader_.read_run(colors);

  voxels_.positions.reserve(voxel_count);
  voxels_.colors.reserve(voxel_count);
  MortonCode code = 0;
  for (std::uint32_t index = 0; index < voxel_count; ++index) {
    for (int byte = 0; byte < low_byte_count; ++byte) {
      code += MortonCode{reader.read<std::uint8_t>()} << (8 * byte);
    }
    std::uint64_t quotient = unfold_quotient(quotients[index]);
    if (quotient == max_quotient) quotient += reader.read_varint();
    code += quotient << (8 * low_byte_count);
    voxels_.positions[index] = from_morton_code(code);
    voxels_.colors[index] = add_color_difference(mean_color, &colors[channel_count * index], steps);
  }
  return reader.is_complete() && value_reader_.is_complete() ? &voxels_ : nullptr;
}

}  // namespace voxcast::codec::version1
