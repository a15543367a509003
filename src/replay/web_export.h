#pragma once

#include <filesystem>

#include "archive/segment.h"
#include "timeshift/show_timeline.h"

namespace voxcast {

// Writes a static export: the parts of each segment, the timeline and the viewer page. They stay in
// a hidden sibling of the output directory until finish(), which replaces no file.
class WebExportWriter {
 public:
  explicit WebExportWriter(const std::filesystem::path& output_directory);
  WebExportWriter(const WebExportWriter&) = delete;
  ~WebExportWriter();

  // Fails unless the output directory is absent or empty.
  Status create_directory();
  // Writes what is in range and not off air. Call in capture order.
  Status write_segment(const Segment& segment, const TimeRange& range);
  Status finish();

 private:
  Status write_page() const;

  std::filesystem::path output_directory_;
  std::filesystem::path staging_directory_;
  ShowTimeline timeline_;
};

}  // namespace voxcast
