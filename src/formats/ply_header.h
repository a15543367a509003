#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/result.h"

namespace voxcast {

enum class PlyEncoding : std::uint8_t { Ascii, LittleEndian, BigEndian };

enum class PlyType : std::uint8_t {
  Int8,
  Uint8,
  Int16,
  Uint16,
  Int32,
  Uint32,
  Float32,
  Float64,
  Int64,
  Uint64
};

constexpr std::size_t get_ply_type_size(PlyType type) {
  constexpr std::size_t sizes[] = {1, 1, 2, 2, 4, 4, 4, 8, 8, 8};
  return sizes[static_cast<int>(type)];
}

struct PlyProperty {
  std::string name;  // Lower case.
  PlyType type = PlyType::Float32;
  std::optional<PlyType> list_size_type;  // Set for a list.
};

struct PlyElement {
  std::string name;  // Lower case.
  std::uint64_t record_count = 0;
  std::vector<PlyProperty> properties;
};

// What to add to a point's coordinates to get its true position. It keeps the precision of map
// coordinates, which a float cannot hold.
using CoordinateOffset = std::array<double, 3>;

struct PlyHeader {
  PlyEncoding encoding = PlyEncoding::Ascii;
  std::vector<PlyElement> elements;
  CoordinateOffset offset{};  // From the line "comment offset X Y Z".
  std::size_t line_count = 0;
  std::string_view body;  // What follows the end_header line.
};

Result<PlyHeader> parse_ply_header(std::string_view contents);

// Returns the start of text from a file, quoted and escaped for an error message.
std::string quote_excerpt(std::string_view text);

}  // namespace voxcast
