#include <algorithm>
#include <map>
#include <regex>

#include <fmt/core.h>
#include <boost/algorithm/string.hpp>

#include "formats/ply.h"

namespace voxcast {
namespace {

namespace fs = std::filesystem;

// A number with one decimal point; or several, as in a date; or none.
const std::regex number_pattern(R"((\d+)(?:[.,](\d+))?((?:[.,]\d+)*))");

// What the digits after a point are: 1.10 is either before 1.9 or after it.
enum class SuffixKind : std::uint8_t { Fraction, Index };

std::string make_integer_key(std::string_view digits) {
  digits.remove_prefix(std::min(digits.find_first_not_of('0'), digits.size()));
  return fmt::format("{:03}{}", digits.size(), digits);
}

// Returns a key whose byte order is the natural order of names: letters compare without case, and
// each integer is prefixed by its digit count.
std::string make_natural_sort_key(std::string name, SuffixKind kind) {
  boost::to_lower(name);
  std::string key;
  for (std::smatch match; std::regex_search(name, match, number_pattern); name = match.suffix()) {
    key += match.prefix().str();
    if (kind == SuffixKind::Fraction && match.length(3) == 0) {
      key += make_integer_key(match.str(1)) +
             boost::trim_right_copy_if(match.str(2), boost::is_any_of("0"));
    } else {
      std::vector<std::string> parts;
      for (const std::string& part : boost::split(parts, match.str(), boost::is_any_of(".,")))
        key += make_integer_key(part);
    }
    key += '\1';
  }
  return key + name;
}

std::vector<fs::path> sort_naturally(const std::vector<fs::path>& paths, SuffixKind kind) {
  std::vector<std::pair<std::string, fs::path>> entries;
  for (const fs::path& path : paths)
    entries.emplace_back(make_natural_sort_key(path.stem(), kind), path);
  std::ranges::sort(entries);
  std::vector<fs::path> sorted;
  for (auto& [key, path] : entries) sorted.push_back(std::move(path));
  return sorted;
}

// Only a fraction is padded on the left while others are shorter, as in 1.05 and 1.1, and only an
// index ends in a zero, as in 1.9 and 1.10. Without either, bare numbers are taken for times.
std::optional<SuffixKind> infer_suffix_kind(const std::vector<fs::path>& paths) {
  std::map<std::string, std::size_t> counts;  // By number.
  bool has_only_numbers = true;
  for (const fs::path& path : paths) {
    const std::string name = path.stem();
    has_only_numbers &= std::regex_match(name, number_pattern);
    for (std::sregex_iterator match(name.begin(), name.end(), number_pattern), end; match != end;
         ++match)
      counts[match->str()] += match->length(2) > 0 && match->length(3) == 0;
  }
  std::size_t min_size = SIZE_MAX, max_padded_size = 0;
  bool has_trailing_zero = false;
  for (const auto& [number, count] : counts) {
    if (count == 0 || count >= paths.size()) continue;
    const std::string suffix = number.substr(number.find_first_of(".,") + 1);
    min_size = std::min(min_size, suffix.size());
    if (suffix.starts_with('0')) max_padded_size = std::max(max_padded_size, suffix.size());
    has_trailing_zero |= suffix.size() > 1 && suffix.ends_with('0');
  }
  if (max_padded_size > min_size) return SuffixKind::Fraction;
  if (has_trailing_zero) return SuffixKind::Index;
  return has_only_numbers ? std::optional(SuffixKind::Fraction) : std::nullopt;
}

Result<std::vector<fs::path>> order_frames(const std::vector<fs::path>& paths) {
  const std::optional<SuffixKind> kind = infer_suffix_kind(paths);
  std::vector<fs::path> sorted = sort_naturally(paths, kind.value_or(SuffixKind::Index));
  if (kind) return sorted;
  const std::vector<fs::path> as_fractions = sort_naturally(paths, SuffixKind::Fraction);
  const auto [first, second] = std::ranges::mismatch(sorted, as_fractions);
  if (first == sorted.end()) return sorted;
  return make_error(ErrorCode::InvalidInput,
                    fmt::format("the order of {} and {} is ambiguous, since the digits after the "
                                "point may be a fraction or an index; pad them to one length",
                                first->string(), second->filename().string()));
}

// Hidden files are skipped, since macOS archives contain a metadata file ._NAME.ply per frame.
bool has_ply_name(const fs::path& path) {
  return boost::to_lower_copy(path.extension().string()) == ".ply" &&
         !path.filename().string().starts_with('.');
}

Status append_directory_files(const fs::path& directory, std::vector<fs::path>& files) {
  std::vector<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (has_ply_name(*entry)) entries.push_back(*entry);
  }
  if (error) return make_error(ErrorCode::Io, directory.string() + ": " + error.message());
  if (entries.empty()) {
    return make_error(ErrorCode::NotFound, directory.string() + ": the directory has no .ply file");
  }
  const Result<std::vector<fs::path>> ordered = order_frames(entries);
  VOXCAST_RETURN_IF_ERROR(ordered);
  files.insert(files.end(), ordered->begin(), ordered->end());
  return {};
}

}  // namespace

Result<std::vector<fs::path>> list_ply_files(std::span<const fs::path> inputs) {
  std::vector<fs::path> files;
  for (const fs::path& input : inputs) {
    std::error_code error;
    const fs::file_status status = fs::status(input, error);
    if (error) return make_error(ErrorCode::NotFound, input.string() + ": " + error.message());
    if (fs::is_directory(status)) {
      VOXCAST_RETURN_IF_ERROR(append_directory_files(input, files));
    } else {
      files.push_back(input);
    }
  }
  return files;
}

}  // namespace voxcast
