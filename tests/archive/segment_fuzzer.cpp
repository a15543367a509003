#include <cstdlib>

#include "archive/form_selector.h"
#include "archive/report_feed.h"
#include "archive/segment_summary.h"
#include "archive/show.h"
#include "archive/spool/spool_log.h"
#include "archive/spool/spool_routes.h"
#include "archive/storage/sealed_file.h"
#include "protocol/field_serialization.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace voxcast;
  const std::string_view input = as_string_view({data, size});
  std::ignore = parse_segment(input);
  std::ignore = parse_spool_log({}, input);
  std::ignore = parse_fields<ReportPage>(std::string(input));
  std::ignore = parse_fields<SpoolClaim>(std::string(input));
  std::ignore = parse_fields<SegmentSummary>(std::string(input));
  std::ignore = parse_fields<ShowEvent>(std::string(input));

  // A valid checksum takes the input past the envelope.
  if (const auto record = parse_record(seal_file("VXCR", input))) {
    if (*parse_record(serialize_record(*record)) != *record) std::abort();
  }
  if (const auto segment = parse_segment(seal_file("VXSG", input))) {
    const std::string contents = serialize_segment(*segment).contents;
    if (serialize_segment(*parse_segment(contents)).contents != contents) std::abort();
    std::ignore = parse_spool_log(segment->key, make_log_record(contents));
    if (segment->tiles.empty()) return 0;
    if (make_frame_records(*segment) != serialize_segment(*segment).record.frames) std::abort();
    if (!parse_segment(serialize_segment(select_stored_forms(*segment)).contents)) std::abort();
  }
  return 0;
}
