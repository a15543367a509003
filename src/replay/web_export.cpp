#include "replay/web_export.h"

#include <unistd.h>

#include <algorithm>
#include <string>

#include <fmt/core.h>
#include <boost/algorithm/string/replace.hpp>

#include "archive/rewind/playable_show.h"
#include "node/web_assets.h"
#include "runtime/file.h"

namespace voxcast {
namespace {

namespace fs = std::filesystem;

// The page plays the recording at this URL, relative to itself, instead of a live show.
constexpr const char* recording_element = "<meta name=\"voxcast-recording\" content=\"./\" />";

Status check_file_error(const std::error_code& error, const fs::path& path) {
  if (!error) return {};
  return make_error(ErrorCode::Io, fmt::format("{}: {}", path.string(), error.message()));
}

}  // namespace

WebExportWriter::WebExportWriter(const fs::path& output_directory)
    : output_directory_((fs::absolute(output_directory) / "").lexically_normal().parent_path()),
      staging_directory_(output_directory_.parent_path() /
                         fmt::format(".{}.{}", output_directory_.filename().string(), getpid())) {}

WebExportWriter::~WebExportWriter() {
  std::error_code ignored_error;
  fs::remove_all(staging_directory_, ignored_error);
}

Status WebExportWriter::create_directory() {
  std::error_code error;
  if (fs::exists(output_directory_, error) &&
      !(fs::is_directory(output_directory_, error) && fs::is_empty(output_directory_, error))) {
    return make_error(ErrorCode::Conflict,
                      fmt::format("--output {} exists; --web needs a new or empty directory",
                                  output_directory_.string()));
  }
  fs::create_directories(staging_directory_, error);
  return check_file_error(error, output_directory_);
}

Status WebExportWriter::write_segment(const Segment& segment, const TimeRange& range) {
  const IntervalIndex index = segment.key.interval_index;
  std::vector<ClusterTime> times = segment.list_capture_times();
  std::erase_if(times, [&](ClusterTime time) {
    return !range.contains_time(time) || segment.is_off_air(time);
  });
  if (times.empty()) return {};
  const bool is_whole = segment.off_air_times.empty();
  timeline_.add_range(
      {is_whole ? std::max(get_interval_start(index), range.start_time) : times.front(),
       is_whole ? std::min(get_interval_start(index + 1), range.end_time) : times.back() + 1us});
  for (const auto& [part_index, bytes] : pack_on_air_media(segment, {range})) {
    const fs::path path = staging_directory_ / get_part_path({index, part_index});
    std::error_code error;
    fs::create_directory(path.parent_path(), error);
    VOXCAST_RETURN_IF_ERROR(check_file_error(error, path.parent_path()));
    VOXCAST_RETURN_IF_ERROR(write_file(path, as_byte_span(bytes), {.is_durable = false}));
  }
  return {};
}

// A build without the page still exports the show for voxcast-player.
Status WebExportWriter::write_page() const {
  const fs::path assets = get_web_asset_directory();
  Result<std::string> page = read_text_file(assets / "index.html");
  if (!page && page.error().code == ErrorCode::NotFound) return {};
  VOXCAST_RETURN_IF_ERROR(page);
  std::error_code error;
  for (const char* name : {"assets", "icon.svg"}) {
    fs::copy(assets / name, staging_directory_ / name, fs::copy_options::recursive, error);
    VOXCAST_RETURN_IF_ERROR(check_file_error(error, assets / name));
  }
  boost::replace_first(*page, "<head>", std::string("<head>") + recording_element);
  return write_file(staging_directory_ / "index.html", as_byte_span(*page));
}

Status WebExportWriter::finish() {
  VOXCAST_RETURN_IF_ERROR(write_page());
  VOXCAST_RETURN_IF_ERROR(write_file(staging_directory_ / get_part_path(timeline_part_id),
                                     as_byte_span(serialize_timeline(timeline_))));
  std::error_code error;
  fs::rename(staging_directory_, output_directory_, error);
  return check_file_error(error, output_directory_);
}

}  // namespace voxcast
