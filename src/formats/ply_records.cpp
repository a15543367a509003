#include "formats/ply_records.h"

#include <array>
#include <bit>
#include <cstring>

#include <fmt/core.h>

namespace voxcast {
namespace {

template <typename Number>
double load_number(const char* input, bool is_big_endian) {
  std::array<char, sizeof(Number)> bytes;
  std::memcpy(bytes.data(), input, bytes.size());
  if (is_big_endian) std::ranges::reverse(bytes);
  return static_cast<double>(std::bit_cast<Number>(bytes));
}

// Indexed by PlyType.
constexpr std::array number_loaders = {load_number<std::int8_t>,  load_number<std::uint8_t>,
                                       load_number<std::int16_t>, load_number<std::uint16_t>,
                                       load_number<std::int32_t>, load_number<std::uint32_t>,
                                       load_number<float>,        load_number<double>,
                                       load_number<std::int64_t>, load_number<std::uint64_t>};

Error make_truncation_error(const PlyElement& element) {
  return make_error(
      ErrorCode::Corrupt,
      fmt::format("the file is truncated: it ends before the {} records of element {}",
                  element.record_count, quote_excerpt(element.name)));
}

}  // namespace

Status PlyRecordReader::check_element_size(const PlyElement& element) const {
  const bool is_ascii = encoding_ == PlyEncoding::Ascii;
  std::size_t min_record_size = 0;
  for (const PlyProperty& property : element.properties) {
    // An ASCII value has a digit and a separator, which the last value of the file may lack.
    min_record_size +=
        is_ascii ? 2 : get_ply_type_size(property.list_size_type.value_or(property.type));
  }
  const std::size_t available_size = remaining_.size() + (is_ascii ? 1 : 0);
  if (min_record_size > 0 && element.record_count > available_size / min_record_size) {
    return make_truncation_error(element);
  }
  return {};
}

Status PlyRecordReader::read_record(const PlyElement& element, std::span<double> values) {
  return encoding_ == PlyEncoding::Ascii ? read_ascii_record(element, values)
                                         : read_binary_record(element, values);
}

std::string_view PlyRecordReader::take_bytes(std::size_t size) {
  const std::string_view bytes = remaining_.substr(0, size);
  remaining_.remove_prefix(bytes.size());
  return bytes;
}

Status PlyRecordReader::check_end() const {
  if (std::ranges::all_of(remaining_, is_ascii_space)) return {};
  return make_error(ErrorCode::Corrupt,
                    fmt::format("{} bytes follow the last record that the header declares; an "
                                "element count is wrong, or binary data was converted as text",
                                remaining_.size()));
}

Status PlyRecordReader::read_ascii_record(const PlyElement& element, std::span<double> values) {
  std::string_view line;
  while (std::ranges::all_of(line, is_ascii_space)) {
    if (remaining_.empty()) return make_truncation_error(element);
    line = take_line(remaining_, line_terminator_);
    ++line_number_;
  }
  const auto make_line_error = [&](std::string_view expected, std::string_view token) {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("line {}: expected {}, found {}", line_number_, expected,
                                  token.empty() ? "the end of the line" : quote_excerpt(token)));
  };
  for (std::size_t index = 0; index < values.size(); ++index) {
    const PlyProperty& property = element.properties[index];
    const std::string_view token = take_token(line);
    const auto value = parse_number_token<double>(token);
    if (!value) return make_line_error("a number for " + quote_excerpt(property.name), token);
    values[index] = *value;
    for (std::size_t item = 0; property.list_size_type && item < *value; ++item) {
      if (take_token(line).empty()) {
        return make_line_error("an item of " + quote_excerpt(property.name), {});
      }
    }
  }
  const std::string_view extra_token = take_token(line);
  if (!extra_token.empty()) return make_line_error("the end of the record", extra_token);
  return {};
}

Status PlyRecordReader::read_binary_record(const PlyElement& element, std::span<double> values) {
  for (std::size_t index = 0; index < values.size(); ++index) {
    const PlyProperty& property = element.properties[index];
    const PlyType type = property.list_size_type.value_or(property.type);
    if (remaining_.size() < get_ply_type_size(type)) return make_truncation_error(element);
    values[index] = number_loaders[static_cast<int>(type)](remaining_.data(),
                                                           encoding_ == PlyEncoding::BigEndian);
    remaining_.remove_prefix(get_ply_type_size(type));
    if (!property.list_size_type) continue;
    const double list_size = values[index] * get_ply_type_size(property.type);
    if (!(list_size >= 0 && list_size <= remaining_.size())) return make_truncation_error(element);
    remaining_.remove_prefix(static_cast<std::size_t>(list_size));
  }
  return {};
}

}  // namespace voxcast
