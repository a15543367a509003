// Parses a block header, and plans the decoding of the units and hints that it lists.
#include <algorithm>
#include <cstdlib>

#include "delivery/receiver/flash_filter.h"
#include "delivery/receiver/job_planner.h"
#include "delivery/wire/block_header.h"

namespace voxcast {
namespace {

void check_invariant(bool is_satisfied) {
  if (!is_satisfied) std::abort();
}

PendingFrame collect_tiles(const BlockHeader& header) {
  PendingFrame pending;
  auto layer = header.layers.begin();
  std::span units = header.units;
  std::span hints = header.hints;
  for (const BlockHeader::Tile& tile : header.tiles) {
    for (int offset = 0; offset < tile.layer_count; ++offset) {
      pending.add_tile_layer({.layer = {.frame_id = tile.frame_id,
                                        .reference_time = tile.reference_time,
                                        .layer_index = units[0].layer_index,
                                        .is_last = offset + 1 == tile.layer_count,
                                        .units = units.first(layer->unit_count),
                                        .hints = hints.first(tile.hint_count),
                                        .tile_id = tile.id},
                              .shares = tile.shares});
      units = units.subspan(layer++->unit_count);
    }
    hints = hints.subspan(tile.hint_count);
  }
  check_invariant(units.empty() && hints.empty());
  return pending;
}

DecodedUnits check_units(const FrameUnits& stream) {
  DecodedUnits units{.frame_id = stream.frame_id};
  for (const FrameUnit& unit : stream.units) {
    check_invariant(is_unit_decodable(unit, stream.reference_time, units, {}));
    units.add_unit(unit);
  }
  return units;
}

void plan_jobs(const BlockHeader& header) {
  PendingFrame pending = header.tile_block_index ? collect_tiles(header)
                                                 : PendingFrame{.frame = {.units = header.units},
                                                                .hints = header.hints};
  // A PlayoutBuffer decodes no frame without a base layer in key form.
  if (pending.frame.units.empty() || pending.frame.units[0].layer_index > 0)
    pending.frame.units.insert(
        pending.frame.units.begin(),
        {.point_count = 100, .role = {.node_level = 4, .upsampling_depth = 3}});
  if (pending.frame.units[0].form != Form::Key) return;
  for (const FrameUnit& unit : pending.frame.units) pending.layer_mask |= 1U << unit.layer_index;
  JobPlanner planner;
  for (const JobLimits& limits : {JobLimits{1e12, 1e12}, JobLimits{3000, 2e4, 1000}}) {
    FrameUnits frame;
    planner.plan_job(pending, {}, limits, frame);
    const DecodedUnits units = check_units(frame);
    check_invariant(std::ranges::equal(frame.tiles, planner.get_tile_units(), {}, check_units));
    check_invariant(units == planner.get_units() && units.slices[0] != 0);
    check_invariant(get_max_point_count(frame) <= max_frame_point_count);
    FlashFilter().add_frame(frame, pending.hints, false, 33ms, pending.tiles);
  }
}

void check_header(ByteSpan input) {
  Bytes bytes = {static_cast<std::uint8_t>(input.size() + 2),
                 static_cast<std::uint8_t>((input.size() + 2) >> 8)};
  bytes.insert(bytes.end(), input.begin(), input.end());
  BlockHeader header, copy;
  if (!parse_block_header(bytes, header)) return;
  serialize_block_header(header, bytes);
  check_invariant(parse_block_header(bytes, copy) && copy.hints == header.hints &&
                  copy.tiles == header.tiles && copy.payload_sizes == header.payload_sizes);
  plan_jobs(header);
}

}  // namespace
}  // namespace voxcast

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  voxcast::check_header({data, size});
  return 0;
}
