#include <algorithm>
#include <map>
#include <regex>
#include <set>

#include <fmt/core.h>
#include <boost/algorithm/string.hpp>

#include "formats/ply.h"
#include "formats/text_lines.h"

namespace voxcast {
namespace {

namespace fs = std::filesystem;

// A number with one decimal point; or several, as in a date; or none.
const std::regex number_pattern(R"((\d+)(?:[.,](\d+))?((?:[.,]\d+)*))");

// What the digits after a point are: 1.10 is either before 1.9 or after it.
enum class SuffixKind : std::uint8_t { Fraction, Index };
// For the first, second and further numbers of the names. Empty where the names do not show it.
using SuffixKinds = std::vector<std::optional<SuffixKind>>;
// The digits before and after the point.
using Number = std::pair<std::string, std::string>;

std::string make_integer_key(std::string_view digits) {
  digits.remove_prefix(std::min(digits.find_first_not_of('0'), digits.size()));
  return fmt::format("{:03}{}", digits.size(), digits);
}

// Returns a key whose byte order is the natural order of names: letters compare without case, and
// each integer is prefixed by its digit count.
std::string make_natural_sort_key(std::string name, const SuffixKinds& kinds,
                                  SuffixKind default_kind) {
  boost::to_lower(name);
  std::string key;
  std::size_t index = 0;
  for (std::smatch match; std::regex_search(name, match, number_pattern); name = match.suffix()) {
    key += match.prefix().str();
    const SuffixKind kind = kinds[index++].value_or(default_kind);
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

std::vector<fs::path> sort_naturally(const std::vector<fs::path>& paths, const SuffixKinds& kinds,
                                     SuffixKind default_kind) {
  std::vector<std::pair<std::string, fs::path>> entries;
  for (const fs::path& path : paths)
    entries.emplace_back(make_natural_sort_key(path.stem(), kinds, default_kind), path);
  std::ranges::sort(entries);
  std::vector<fs::path> sorted;
  for (auto& [key, path] : entries) sorted.push_back(std::move(path));
  return sorted;
}

// Tells whether there are enough steps to show a pattern, and all are about equal.
bool are_steps_even(const std::vector<double>& steps) {
  constexpr std::size_t min_step_count = 3;
  constexpr double max_step_ratio = 1.05;
  return steps.size() >= min_step_count &&
         std::ranges::max(steps) <= max_step_ratio * std::ranges::min(steps);
}

void append_steps(const std::set<double>& values, std::vector<double>& steps) {
  for (auto value = values.begin(); value != values.end() && std::next(value) != values.end();
       ++value)
    steps.push_back(*std::next(value) - *value);
}

// Returns the kind that makes the numbers evenly spaced, if only one does.
std::optional<SuffixKind> infer_kind_from_spacing(const std::set<Number>& numbers) {
  const auto parse_value = [](const std::string& text) {
    return parse_number_token<double>(text).value_or(0);
  };
  std::set<double> fractions;
  std::map<std::string, std::set<double>> indexes;  // By the digits before the point.
  for (const auto& [integer, suffix] : numbers) {
    fractions.insert(parse_value(fmt::format("{}.{}0", integer, suffix)));
    indexes[integer].insert(parse_value(suffix));
  }
  std::vector<double> fraction_steps, index_steps;
  append_steps(fractions, fraction_steps);
  for (const auto& [integer, values] : indexes) append_steps(values, index_steps);
  // Pairs such as 0.25, 0.5, 1.25, 1.5 show no spacing of indexes.
  const bool are_indexes_even = index_steps.size() > indexes.size() && are_steps_even(index_steps);
  if (are_indexes_even == are_steps_even(fraction_steps)) return std::nullopt;
  return are_indexes_even ? SuffixKind::Index : SuffixKind::Fraction;
}

// Only a fraction is padded on the left while others are shorter, as in 1.05 and 1.1, and only an
// index ends in a zero, as in 1.9 and 1.10.
std::optional<SuffixKind> infer_suffix_kind(const std::set<Number>& numbers) {
  std::size_t min_size = SIZE_MAX, max_padded_size = 0;
  bool has_trailing_zero = false;
  for (const auto& [integer, suffix] : numbers) {
    if (suffix.empty()) continue;
    min_size = std::min(min_size, suffix.size());
    if (suffix.starts_with('0')) max_padded_size = std::max(max_padded_size, suffix.size());
    has_trailing_zero |= suffix.size() > 1 && suffix.ends_with('0');
  }
  if ((max_padded_size > min_size) == has_trailing_zero) return infer_kind_from_spacing(numbers);
  return has_trailing_zero ? SuffixKind::Index : SuffixKind::Fraction;
}

SuffixKinds infer_suffix_kinds(const std::vector<fs::path>& paths) {
  std::vector<std::set<Number>> columns;
  for (const fs::path& path : paths) {
    const std::string name = path.stem();
    std::size_t index = 0;
    for (std::sregex_iterator match(name.begin(), name.end(), number_pattern), end; match != end;
         ++match, ++index) {
      if (index == columns.size()) columns.emplace_back();
      if (match->length(3) == 0) columns[index].emplace(match->str(1), match->str(2));
    }
  }
  SuffixKinds kinds(columns.size());
  std::ranges::transform(columns, kinds.begin(), infer_suffix_kind);
  return kinds;
}

// Returns the text before each zero in path's name, without the zero's plus sign and padding.
std::vector<std::string> list_zero_prefixes(const fs::path& path) {
  static const std::regex signed_digits_pattern(R"( *\+?(\d+))");
  const std::string name = path.stem();
  std::vector<std::string> prefixes;
  for (std::sregex_iterator number(name.begin(), name.end(), signed_digits_pattern), end;
       number != end; ++number) {
    if (number->str(1).find_first_not_of('0') == std::string::npos)
      prefixes.push_back(name.substr(0, number->position()));
  }
  return prefixes;
}

// Returns the number, with its sign, that follows prefix in path's name, or an empty string.
std::string find_number_after(const std::string& prefix, const fs::path& path) {
  static const std::regex signed_number_pattern(R"( *([-+]?\d+(?:[.,]\d+)?).*)");
  const std::string name = path.stem();
  std::smatch match;
  const bool has_number =
      name.starts_with(prefix) &&
      std::regex_match(name.begin() + std::ssize(prefix), name.end(), match, signed_number_pattern);
  return has_number ? match.str(1) : std::string();
}

// A plus sign or a space sorts before a hyphen, so a+0, a+1, a-1 becomes a-1, a+0, a+1.
void move_negative_numbers_first(std::vector<fs::path>& paths) {
  std::set<std::string> visited_prefixes;
  for (auto begin = paths.begin(); begin != paths.end(); ++begin) {
    for (const std::string& prefix : list_zero_prefixes(*begin)) {
      if (!visited_prefixes.insert(prefix).second) continue;
      const auto end = std::find_if(begin, paths.end(), [&](const fs::path& path) {
        return find_number_after(prefix, path).empty();
      });
      std::stable_partition(begin, end, [&](const fs::path& path) {
        return find_number_after(prefix, path).starts_with('-');
      });
    }
  }
}

// A hyphen is a minus sign if the next name has a zero in its position, as in a-1, a-2, a0.
void reverse_negative_numbers(std::vector<fs::path>& paths) {
  for (auto end = paths.begin(); end != paths.end(); ++end) {
    for (const std::string& prefix : list_zero_prefixes(*end)) {
      // Returns an empty string for a name without a hyphen and a number after prefix.
      const auto get_negative_number = [&](const fs::path& path) {
        const std::string number = find_number_after(prefix, path);
        return number.starts_with('-') ? number : std::string();
      };
      auto begin = end;
      while (begin != paths.begin() && !get_negative_number(begin[-1]).empty()) {
        const auto group_end = begin--;
        while (begin != paths.begin() &&
               get_negative_number(begin[-1]) == get_negative_number(*begin))
          --begin;
        std::reverse(begin, group_end);  // Names with the same number keep their order.
      }
      std::reverse(begin, end);
    }
  }
}

Result<std::vector<fs::path>> order_frames(const std::vector<fs::path>& paths) {
  const SuffixKinds kinds = infer_suffix_kinds(paths);
  std::vector<fs::path> sorted = sort_naturally(paths, kinds, SuffixKind::Index);
  const std::vector<fs::path> as_fractions = sort_naturally(paths, kinds, SuffixKind::Fraction);
  const auto [first, second] = std::ranges::mismatch(sorted, as_fractions);
  if (first == sorted.end()) {
    move_negative_numbers_first(sorted);
    reverse_negative_numbers(sorted);
    return sorted;
  }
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
