#pragma once

#include <deque>

#include "archive/segment_record.h"

namespace voxcast {

struct ReportCursor {
  std::uint64_t run_id = 0;  // Of the node; a cursor of another run starts at the oldest report.
  std::uint64_t report_index = 0;
  static auto get_fields(auto& self) { return std::tie(self.run_id, self.report_index); }
};

struct ReportPage {
  std::vector<SegmentRecord> records;
  ReportCursor next_cursor;
  // Returns false if the feed has lost reports since cursor.
  bool starts_at(const ReportCursor& cursor) const {
    return cursor.run_id == next_cursor.run_id &&
           cursor.report_index + records.size() == next_cursor.report_index;
  }
  static auto get_fields(auto& self) { return std::tie(self.records, self.next_cursor); }
};

// The segments that one node has recently seen reported archived, for clients that follow a show.
class ReportFeed {
 public:
  // Half a minute of eight stages. A follower that lags further reads the manifest.
  static constexpr std::size_t capacity = 256;

  explicit ReportFeed(std::uint64_t run_id) : end_cursor_{run_id} {}

  void add_report(SegmentRecord record) {
    if (records_.size() == capacity) records_.pop_front();
    records_.push_back(std::move(record));
    ++end_cursor_.report_index;
  }

  ReportPage read_reports(const ReportCursor& cursor) const {
    std::size_t count = records_.size();
    if (cursor.run_id == end_cursor_.run_id)
      count = std::min<std::uint64_t>(count, end_cursor_.report_index - cursor.report_index);
    return {{records_.end() - static_cast<std::ptrdiff_t>(count), records_.end()}, end_cursor_};
  }

 private:
  std::deque<SegmentRecord> records_;
  ReportCursor end_cursor_;
};

}  // namespace voxcast
