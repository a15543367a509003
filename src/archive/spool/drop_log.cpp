#include "archive/spool/drop_log.h"

#include <utility>

#include "archive/storage/sealed_file.h"
#include "protocol/field_serialization.h"

namespace voxcast {
namespace {

constexpr std::string_view file_magic = "VXDR";

}  // namespace

DropLog::DropLog(Disk& disk, std::string file_path)
    : disk_(disk), file_path_(std::move(file_path)) {
  // A missing or damaged file counts as empty.
  tasks_.start_task(load_ranges(), [this](const Status&) { is_loaded_ = true; });
}

void DropLog::add_interval(const SegmentKey& key) {
  intervals_.add_range({key.stage, key.interval_index, key.interval_index});
  is_saved_ = false;
}

bool DropLog::overlaps_range(const IntervalRange& range) const {
  return !is_loaded_ || intervals_.list_gaps(range) != std::vector{range};
}

void DropLog::start_save() {
  if (!is_loaded_ || is_saved_ || std::exchange(is_saving_, true)) return;
  is_saved_ = true;
  tasks_.start_task(save_ranges(), [this](const Status& status) {
    is_saving_ = false;
    if (status) return start_save();  // Of the intervals that were added meanwhile.
    is_saved_ = false;
  });
}

Task<Status> DropLog::load_ranges() {
  Completion<Result<SharedContents>> completion;
  disk_.read_file(file_path_, completion.make_callback());
  const Result<SharedContents> contents = co_await completion;
  VOXCAST_CO_RETURN_IF_ERROR(contents);
  const Result<std::string_view> body = unseal_file(file_magic, **contents);
  VOXCAST_CO_RETURN_IF_ERROR(body);
  const auto ranges = parse_fields<std::vector<IntervalRange>>(std::string(*body));
  VOXCAST_CO_RETURN_IF_ERROR(ranges);
  for (const IntervalRange& range : *ranges) intervals_.add_range(range);
  co_return Status();
}

Task<Status> DropLog::save_ranges() {
  Completion<Status> completion;
  disk_.write_file(file_path_,
                   std::make_shared<std::string>(
                       seal_file(file_magic, serialize_fields(intervals_.list_ranges()))),
                   completion.make_callback());
  co_return co_await completion;
}

}  // namespace voxcast
