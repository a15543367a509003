#include "archive/segment_record.h"

#include "archive/storage/sealed_file.h"
#include "protocol/field_serialization.h"

namespace voxcast {
namespace {

constexpr std::string_view record_magic = "VXCR";

}  // namespace

std::size_t SegmentRecord::count_layers() const {
  std::size_t layer_count = 0;
  for (const FrameRecord& frame : frames) layer_count += frame.layer_count;
  return layer_count;
}

std::string serialize_record(const SegmentRecord& record) {
  return seal_file(record_magic, serialize_fields(record));
}

Result<SegmentRecord> parse_record(std::string_view contents) {
  const Result<std::string_view> body = unseal_file(record_magic, contents);
  VOXCAST_RETURN_IF_ERROR(body);
  return parse_fields<SegmentRecord>(std::string(*body));
}

}  // namespace voxcast
