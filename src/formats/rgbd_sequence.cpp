#include "formats/rgbd_sequence.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>

#include <fmt/core.h>
#include <boost/algorithm/string/trim.hpp>

#include "formats/text_lines.h"
#include "runtime/file.h"

namespace voxcast {
namespace {

namespace fs = std::filesystem;

using PathsByTime = std::map<double, fs::path>;

Result<PathsByTime> read_frame_list(const fs::path& list_path) {
  const auto contents = read_text_file(list_path);
  VOXCAST_RETURN_IF_ERROR(contents);
  PathsByTime paths;
  std::string_view remaining = remove_byte_order_mark(*contents);
  const char line_terminator = find_line_terminator(remaining);
  for (int line_number = 1; !remaining.empty(); ++line_number) {
    std::string_view line = take_line(remaining, line_terminator);
    const std::string_view time_token = take_token(line);
    if (time_token.empty() || time_token.starts_with('#')) continue;
    line = boost::trim_copy_if(line, is_ascii_space);
    const auto time_s = parse_number_token<double>(time_token);
    if (!time_s || !std::isfinite(*time_s) || line.empty() ||
        !paths.emplace(*time_s, list_path.parent_path() / line).second) {
      return make_error(ErrorCode::InvalidInput,
                        fmt::format("{}: line {}: expected a unique time and a path",
                                    list_path.string(), line_number));
    }
  }
  if (paths.empty()) {
    return make_error(ErrorCode::InvalidInput, list_path.string() + ": the list has no frame");
  }
  return paths;
}

// Returns 0 for a single frame.
double find_median_interval(const PathsByTime& paths) {
  std::vector<double> intervals;
  for (auto entry = paths.begin(); std::next(entry) != paths.end(); ++entry)
    intervals.push_back(std::next(entry)->first - entry->first);
  std::ranges::sort(intervals);
  return intervals.empty() ? 0 : intervals[(intervals.size() - 1) / 2];
}

// A list has no unit. Of seconds, ms, us and ns, it is the largest that gives a plausible frame
// interval and a plausible date.
double infer_units_per_second(const PathsByTime& paths) {
  constexpr double max_interval_s = 8, max_time_s = 1e10;
  const double excess =
      std::max(find_median_interval(paths) / max_interval_s, paths.begin()->first / max_time_s);
  double units_per_second = 1;
  while (units_per_second < 1e9 && excess >= units_per_second) units_per_second *= 1000;
  return units_per_second;
}

// A list of sparse color images suggests too small a unit, so the depth list's unit applies if it
// makes the two time ranges agree better.
double infer_color_units_per_second(const PathsByTime& colors, const PathsByTime& depths) {
  const double depth_units = infer_units_per_second(depths);
  const double color_units = infer_units_per_second(colors);
  const auto get_range_distance_s = [&](double units_per_second) {
    return std::abs(colors.begin()->first / units_per_second -
                    depths.begin()->first / depth_units) +
           std::abs(colors.rbegin()->first / units_per_second -
                    depths.rbegin()->first / depth_units);
  };
  return get_range_distance_s(depth_units) < get_range_distance_s(color_units) ? depth_units
                                                                               : color_units;
}

// Returns the frames by their time in seconds.
Result<PathsByTime> convert_to_seconds(const fs::path& list_path, const PathsByTime& listed,
                                       double units_per_second) {
  constexpr double max_gap_s = 60;
  PathsByTime paths;
  for (const auto& [time, path] : listed) {
    const double time_s = time / units_per_second;
    if (!paths.empty() && time_s - paths.rbegin()->first > max_gap_s) {
      return make_error(
          ErrorCode::InvalidInput,
          fmt::format("{}: no frame for {:g} s before {}; the limit is {} s", list_path.string(),
                      time_s - paths.rbegin()->first, path.filename().string(), max_gap_s));
    }
    paths.emplace(time_s, path);
  }
  return paths;
}

// Otherwise every depth image would get the same color image.
Status check_overlap(const fs::path& directory, const PathsByTime& depths,
                     const PathsByTime& colors) {
  constexpr double max_distance_s = 1;
  if (colors.size() == 1 || (colors.begin()->first <= depths.rbegin()->first + max_distance_s &&
                             depths.begin()->first <= colors.rbegin()->first + max_distance_s))
    return {};
  return make_error(ErrorCode::InvalidInput,
                    fmt::format("{}: depth.txt starts at {} s and rgb.txt at {} s, and they do not "
                                "overlap; their times must be on the same clock",
                                directory.string(), depths.begin()->first, colors.begin()->first));
}

}  // namespace

bool is_rgbd_directory(const fs::path& directory) {
  std::error_code error;
  return fs::exists(directory / "depth.txt", error) || fs::exists(directory / "rgb.txt", error);
}

Result<std::vector<RgbdFrameFiles>> list_rgbd_frames(const fs::path& directory) {
  const fs::path depth_list_path = directory / "depth.txt", color_list_path = directory / "rgb.txt";
  const auto depth_list = read_frame_list(depth_list_path);
  VOXCAST_RETURN_IF_ERROR(depth_list);
  const auto color_list = read_frame_list(color_list_path);
  VOXCAST_RETURN_IF_ERROR(color_list);
  const auto depth_paths =
      convert_to_seconds(depth_list_path, *depth_list, infer_units_per_second(*depth_list));
  VOXCAST_RETURN_IF_ERROR(depth_paths);
  const auto color_paths = convert_to_seconds(
      color_list_path, *color_list, infer_color_units_per_second(*color_list, *depth_list));
  VOXCAST_RETURN_IF_ERROR(color_paths);
  VOXCAST_RETURN_IF_ERROR(check_overlap(directory, *depth_paths, *color_paths));
  std::vector<RgbdFrameFiles> frames;
  auto color = color_paths->begin();
  for (const auto& [time_s, depth_path] : *depth_paths) {
    while (std::next(color) != color_paths->end() &&
           std::next(color)->first - time_s < time_s - color->first) {
      ++color;
    }
    frames.push_back({time_s, depth_path, color->second});
  }
  return frames;
}

Result<std::optional<RgbdIntrinsics>> read_rgbd_intrinsics(const fs::path& directory) {
  const fs::path path = directory / "intrinsics.txt";
  const auto contents = read_text_file(path);
  if (!contents && contents.error().code == ErrorCode::NotFound)
    return {std::optional<RgbdIntrinsics>()};
  VOXCAST_RETURN_IF_ERROR(contents);
  std::string_view remaining = remove_byte_order_mark(*contents);
  std::array<float, 4> values{};
  for (float& value : values) value = parse_number_token<float>(take_token(remaining)).value_or(0);
  const auto is_valid = [](float value) { return std::isfinite(value) && value > 0; };
  if (!std::ranges::all_of(values, is_valid) || !take_token(remaining).empty()) {
    return make_error(ErrorCode::InvalidInput,
                      path.string() + ": expected four positive numbers, in pixels: fx fy cx cy");
  }
  return std::optional(RgbdIntrinsics{values[0], values[1], values[2], values[3]});
}

}  // namespace voxcast
