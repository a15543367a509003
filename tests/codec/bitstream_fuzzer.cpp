// The input selects units of two valid frames and then edits their fields and payloads. Checksums
// are recomputed, so every edit reaches the parsers.

#include "codec/fixture_checksums.h"
#include "codec/ladder.h"
#include "codec/test_frames.h"
#include "codec/unit_mutation.h"
#include "runtime/decode_threads.h"
#include "runtime/file.h"

namespace voxcast {
namespace {

// Has slices, isolated voxels, motion and fast forms.
std::array<FrameLayers, 2> encode_frames() {
  FrameEncoder encoder({.max_base_layer_size = min_base_layer_cap,
                        .voxels_per_slice = 1500,
                        .has_fast_forms = true});
  Random random(1);
  std::array<FrameLayers, 2> frames;
  for (int index = 0; index < 2; ++index) {
    std::vector<Voxel> voxels = make_sheet(70, {index, 0, 3 * index});
    add_random_voxels(120, 500, random, voxels);
    frames[index] = *encoder.encode(voxels, unit_grid, {get_frame_time(index)});
  }
  return frames;
}

// Has independent tracks, repeated units and repeated cells.
std::array<FrameLayers, 2> encode_frames_at_rest() {
  FrameEncoder encoder({.voxels_per_slice = 3000, .has_fast_forms = true});
  std::vector<Voxel> voxels = make_sheet(90);
  std::array<FrameLayers, 2> frames;
  for (int index = 0; index < 4; ++index) {
    if (index == 3) voxels[200].z ^= 1;
    frames[index % 2] = *encoder.encode(voxels, unit_grid, {get_frame_time(index)});
  }
  return frames;
}

// The working directory must be the root of the repository.
std::array<FrameLayers, 2> read_version1_frames() {
  const FixtureFrames frames = parse_fixture(*read_file("tests/codec/fixtures/version1.vxc"));
  return {frames[0], frames[1]};
}

void apply_edit(ByteReader& input, MutableFrame& frame) {
  const std::size_t index = input.read<std::uint8_t>() % frame.payloads.size();
  FrameUnit& unit = frame.frame.units[index];
  Bytes& payload = frame.payloads[index];
  const auto argument = input.read<std::uint16_t>();
  const std::size_t offset = argument % (payload.size() + 1);
  switch (input.read<std::uint8_t>() % 14) {
    case 0:
      unit.layer_index = argument;
      break;
    case 1:
      unit.slice_index = argument;
      break;
    case 2:
      unit.slice_count = argument;
      break;
    case 3:
      unit.form = argument % 2 ? Form::Delta : Form::Key;
      break;
    case 4:
      unit.reference_slices = argument;
      break;
    case 5:
      unit.point_count = argument;
      break;
    case 6:
      payload.resize(offset);
      break;
    case 7:
      unit.role =
          unpack_layer_role(argument, unit.layer_index % max_layer_count).value_or(unit.role);
      break;
    case 8:
      frame.frame.min_node_level = argument;
      break;
    default:
      const ByteSpan bytes = input.read_sized_bytes();
      payload.resize(std::max(payload.size(), offset + bytes.size()));
      std::ranges::copy(bytes, payload.begin() + offset);
  }
  payload.shrink_to_fit();
}

void run_input(ByteReader input) {
  static const std::array versions = {encode_frames(), encode_frames(), encode_frames_at_rest(),
                                      read_version1_frames()};
  const std::array<FrameLayers, 2>& frames = versions[input.read<std::uint8_t>() % versions.size()];
  static FrameDecoder decoder;
  static const DecodeThreads threads(2);
  static PointCloud points(70'000);
  Random random(input.read<std::uint8_t>());
  MutableFrame first(draw_units(frames[0], {}, random));
  for (int count = input.read<std::uint8_t>() % 4; count > 0; --count) apply_edit(input, first);
  if (!decoder.decode(first.recompute_checksums(first.frame), std::span(points))) return;

  MutableFrame second(draw_units(frames[1], decoder.get_reference(), random));
  while (input.get_remaining_size() > 0) apply_edit(input, second);
  static_cast<void>(decoder.decode(second.recompute_checksums(first.frame), std::span(points),
                                   threads.get_executor()));
}

}  // namespace
}  // namespace voxcast

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  voxcast::run_input(voxcast::ByteReader({data, size}));
  return 0;
}
