#include "formats/ply_header.h"

#include <cmath>

#include <fmt/core.h>
#include <boost/algorithm/string/case_conv.hpp>

#include "core/enum_names.h"
#include "formats/text_lines.h"

namespace voxcast {
namespace {

constexpr std::string_view encoding_names[] = {"ascii", "binary_little_endian",
                                               "binary_big_endian"};
constexpr std::string_view c_type_names[] = {"char", "uchar", "short", "ushort",
                                             "int",  "uint",  "float", "double"};
constexpr std::string_view sized_type_names[] = {
    "int8", "uint8", "int16", "uint16", "int32", "uint32", "float32", "float64", "int64", "uint64"};

std::optional<PlyType> parse_type(std::string_view name) {
  const auto type = parse_enum<PlyType>(c_type_names, name);
  return type ? type : parse_enum<PlyType>(sized_type_names, name);
}

std::optional<PlyElement> parse_element(std::string_view arguments) {
  const std::string_view name = take_token(arguments);
  const auto record_count = parse_number_token<std::uint64_t>(take_token(arguments));
  if (!record_count || !take_token(arguments).empty()) return std::nullopt;
  return PlyElement{.name = std::string(name), .record_count = *record_count};
}

std::optional<PlyProperty> parse_property(std::string_view arguments) {
  PlyProperty property;
  std::string_view type_name = take_token(arguments);
  if (type_name == "list") {
    property.list_size_type = parse_type(take_token(arguments));
    if (!property.list_size_type) return std::nullopt;
    type_name = take_token(arguments);
  }
  const auto type = parse_type(type_name);
  property.name = take_token(arguments);
  if (!type || property.name.empty()) return std::nullopt;
  property.type = *type;
  return property;
}

std::optional<CoordinateOffset> parse_offset_comment(std::string_view arguments) {
  if (take_token(arguments) != "offset") return std::nullopt;
  CoordinateOffset offset;
  for (double& value : offset) {
    value = parse_number_token<double>(take_token(arguments)).value_or(NAN);
    if (!std::isfinite(value)) return std::nullopt;
  }
  return take_token(arguments).empty() ? std::optional(offset) : std::nullopt;
}

}  // namespace

std::string quote_excerpt(std::string_view text) {
  constexpr std::size_t max_excerpt_size = 60;
  std::string excerpt;
  for (const unsigned char character : text.substr(0, max_excerpt_size)) {
    const bool is_printable = character >= ' ' && character <= '~';
    excerpt += is_printable ? std::string(1, character) : fmt::format("\\x{:02x}", character);
  }
  return '"' + excerpt + '"';
}

Result<PlyHeader> parse_ply_header(std::string_view contents) {
  PlyHeader header{.body = remove_byte_order_mark(contents)};
  const char line_terminator = find_line_terminator(contents);
  std::optional<PlyEncoding> encoding;
  bool has_signature = false;
  while (!header.body.empty()) {
    const std::string_view line = take_line(header.body, line_terminator);
    ++header.line_count;
    const auto make_line_error = [&](std::string_view expected) {
      return make_error(ErrorCode::InvalidInput,
                        fmt::format("line {}: expected {}, found {}", header.line_count, expected,
                                    quote_excerpt(line)));
    };
    const std::string lowercase_line = boost::to_lower_copy(std::string(line));
    std::string_view arguments = lowercase_line;
    const std::string_view keyword = take_token(arguments);
    if (keyword.empty()) continue;
    if (!has_signature) {
      has_signature = keyword == "ply" && take_token(arguments).empty();
      if (!has_signature)
        return make_error(
            ErrorCode::InvalidInput,
            "the file does not start with the PLY signature \"ply\" on a line of its own");
    } else if (keyword == "format") {
      encoding = parse_enum<PlyEncoding>(encoding_names, take_token(arguments));
      if (!encoding) return make_line_error("ascii, binary_little_endian or binary_big_endian");
    } else if (keyword == "element") {
      auto element = parse_element(arguments);
      if (!element) return make_line_error("\"element NAME COUNT\" with a COUNT below 2^64");
      header.elements.push_back(*std::move(element));
    } else if (keyword == "property") {
      auto property = parse_property(arguments);
      if (!property) return make_line_error("\"property [list TYPE] TYPE NAME\"");
      if (header.elements.empty()) return make_line_error("an element before its properties");
      header.elements.back().properties.push_back(*std::move(property));
    } else if (keyword == "end_header") {
      if (!encoding) return make_line_error("a format line");
      header.encoding = *encoding;
      return header;
    } else if (keyword == "comment") {
      header.offset = parse_offset_comment(arguments).value_or(header.offset);
    } else if (keyword != "obj_info") {
      return make_line_error("format, comment, obj_info, element, property or end_header");
    }
  }
  return make_error(ErrorCode::InvalidInput,
                    has_signature ? "the PLY header has no end_header line" : "the file is empty");
}

}  // namespace voxcast
