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

void plan_jobs(const BlockHeader& header) {
  PendingFrame pending{.frame = {.units = header.units}, .hints = header.hints};
  // A PlayoutBuffer decodes no frame without a base layer in key form.
  if (header.units.empty() || header.units[0].layer_index > 0)
    pending.frame.units.insert(pending.frame.units.begin(), {.point_count = 100});
  if (pending.frame.units[0].form != Form::Key) return;
  for (const FrameUnit& unit : pending.frame.units) pending.layer_mask |= 1U << unit.layer_index;
  JobPlanner planner;
  for (const JobLimits& limits : {JobLimits{1e12, 1e12}, JobLimits{3000, 2e4, 1000}}) {
    FrameUnits frame;
    planner.plan_job(pending, {}, limits, frame);
    DecodedUnits units;
    for (const FrameUnit& unit : frame.units) {
      check_invariant(is_unit_decodable(unit, {}, units, {}));
      units.add_unit(unit);
    }
    check_invariant(units == planner.get_units() && units.slices[0] != 0);
    check_invariant(get_max_point_count(frame) <= max_frame_point_count);
    FlashFilter().add_frame(frame, pending.hints, false, 33ms);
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
                  copy.payload_sizes == header.payload_sizes);
  plan_jobs(header);
}

}  // namespace
}  // namespace voxcast

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  voxcast::check_header({data, size});
  return 0;
}
