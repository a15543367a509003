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

using FramePair = std::array<FixtureFrame, 2>;

// Has slices, isolated voxels, motion and fast forms. A sheet at rest has repeated tracks and
// geometry deltas instead of motion.
FramePair encode_frames(bool is_at_rest, std::span<const Tile> tiles = {}) {
  FramePair frames;
  for (std::size_t stream = 0; stream <= tiles.size(); ++stream) {
    FrameEncoder encoder({.stream_id = stream,
                          .max_base_layer_size = min_base_layer_cap,
                          .voxels_per_slice = 1500,
                          .cell_level = 4,
                          .has_fast_forms = true});
    Random random(1);
    for (int index = 0; index < 4; ++index) {
      std::vector<Voxel> voxels =
          is_at_rest ? make_sheet(70) : make_sheet(70, {index, 0, 3 * index});
      voxels[0].z ^= index % 2;
      add_random_voxels(is_at_rest ? 0 : 120, 500, random, voxels);
      FrameParameters parameters{get_frame_time(index)};
      if (stream > 0) parameters.tile = tiles[stream - 1];
      FrameLayers layers = *encoder.encode(voxels, unit_grid, parameters);
      if (index < 2) continue;
      FixtureFrame& frame = frames[index - 2];
      (stream == 0 ? frame.layers : frame.tiles.emplace_back()) = std::move(layers);
    }
  }
  return frames;
}

// The working directory must be the root of the repository.
FramePair read_fixture_frames(const std::string& name, std::size_t first_index = 0) {
  const FixtureFrames frames = parse_fixture(*read_file("tests/codec/fixtures/" + name + ".vxc"));
  return {frames[first_index], frames[first_index + 1]};
}

void apply_edit(ByteReader& input, MutableFrame& frame) {
  const std::size_t index = input.read<std::uint8_t>() % frame.payloads.size();
  FrameUnit& unit = frame.frame.units[index];
  Bytes& payload = frame.payloads[index];
  const auto argument = input.read<std::uint16_t>();
  const std::size_t offset = argument % (payload.size() + 1);
  switch (input.read<std::uint8_t>() % 15) {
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
      unit.reference_slices = std::rotl<SliceMask>(argument, argument >> 10);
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
    case 9:
      frame.frame.upsampling_depths.emplace().fill(argument % 5);
      (*frame.frame.upsampling_depths)[(argument >> 8) % max_slice_count] = argument % 7;
      break;
    default:
      const ByteSpan bytes = input.read_sized_bytes();
      payload.resize(std::max(payload.size(), offset + bytes.size()));
      std::ranges::copy(bytes, payload.begin() + offset);
  }
  payload.shrink_to_fit();
}

// The first stream covers the stage, and the others are its tiles.
std::vector<MutableFrame> draw_streams(const FixtureFrame& frame, const FrameDecoder* decoder,
                                       Random& random) {
  std::vector<MutableFrame> streams;
  streams.emplace_back(
      draw_units(frame.layers, decoder ? decoder->get_reference() : DecodedUnits(), random));
  for (const FrameLayers& tile : frame.tiles) {
    const StreamId stream_id = tile[0]->frame_id.stream_id;
    streams.emplace_back(draw_units(
        tile, decoder ? decoder->get_tile_reference(stream_id) : DecodedUnits(), random));
  }
  return streams;
}

FrameUnits join_streams(std::span<MutableFrame> streams, std::span<const MutableFrame> references) {
  FrameUnits frame = streams[0].recompute_checksums(references[0].frame);
  for (std::size_t index = 1; index < streams.size(); ++index)
    frame.tiles.push_back(streams[index].recompute_checksums(references[index].frame));
  return frame;
}

void run_input(ByteReader input) {
  constexpr Tile tiles[] = {{1, 5, {0, 0}, {32, max_grid_extent}}, {2, 6, {16, 0}, {64, 48}}};
  static const std::array frame_pairs = {encode_frames(false),
                                         encode_frames(true),
                                         encode_frames(false, tiles),
                                         read_fixture_frames("version1"),
                                         read_fixture_frames("version2"),
                                         read_fixture_frames("version3_blocks", 1)};
  const FramePair& frames = frame_pairs[input.read<std::uint8_t>() % frame_pairs.size()];
  static FrameDecoder decoder;
  static const DecodeThreads threads(2);
  static PointCloud points(70'000);
  Random random(input.read<std::uint8_t>());
  const auto edit_stream = [&](std::vector<MutableFrame>& streams) {
    apply_edit(input, streams[random.draw_index(streams.size())]);
  };
  std::vector<MutableFrame> first = draw_streams(frames[0], nullptr, random);
  for (int count = input.read<std::uint8_t>() % 4; count > 0; --count) edit_stream(first);
  if (!decoder.decode(join_streams(first, first), std::span(points))) return;

  std::vector<MutableFrame> second = draw_streams(frames[1], &decoder, random);
  while (input.get_remaining_size() > 0) edit_stream(second);
  static_cast<void>(
      decoder.decode(join_streams(second, first), std::span(points), threads.get_executor()));
}

}  // namespace
}  // namespace voxcast

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  voxcast::run_input(voxcast::ByteReader({data, size}));
  return 0;
}
