#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <limits>

#include <fmt/format.h>

#include "formats/ply.h"
#include "formats/ply_header.h"
#include "formats/ply_records.h"
#include "runtime/file.h"

namespace voxcast {
namespace {

using PropertyNames = std::array<std::string_view, 3>;
using PropertyIndices = std::array<std::size_t, 3>;
using RawColor = std::array<float, 3>;

constexpr PropertyNames coordinate_names = {"x", "y", "z"};
constexpr PropertyNames color_names[] = {
    {"red", "green", "blue"}, {"diffuse_red", "diffuse_green", "diffuse_blue"}, {"r", "g", "b"}};
constexpr Color white = {255, 255, 255};

struct VertexLayout {
  PropertyIndices coordinates;
  std::optional<PropertyIndices> colors;
};

// Returns nothing if none of the names occurs, and an error unless each occurs exactly once.
Result<std::optional<PropertyIndices>> find_properties(const PlyElement& element,
                                                       const PropertyNames& names) {
  PropertyIndices indices{};
  std::array<std::size_t, 3> counts{};
  for (std::size_t index = 0; index < element.properties.size(); ++index) {
    const PlyProperty& property = element.properties[index];
    const auto* name = std::ranges::find(names, property.name);
    if (name == names.end() || property.list_size_type) continue;
    indices[name - names.begin()] = index;
    ++counts[name - names.begin()];
  }
  if (std::ranges::max(counts) == 0) return std::optional<PropertyIndices>();
  if (std::ranges::count(counts, 1) == 3) return std::optional(indices);
  return make_error(ErrorCode::InvalidInput,
                    fmt::format("the vertex properties {}, {} and {} occur {}, {} and {} times; "
                                "expected each once",
                                names[0], names[1], names[2], counts[0], counts[1], counts[2]));
}

Result<VertexLayout> find_vertex_layout(const PlyElement& element) {
  const auto coordinates = find_properties(element, coordinate_names);
  VOXCAST_RETURN_IF_ERROR(coordinates);
  if (!*coordinates) {
    return make_error(ErrorCode::InvalidInput, "the vertex element has no properties x, y and z");
  }
  for (const PropertyNames& names : color_names) {
    const auto colors = find_properties(element, names);
    VOXCAST_RETURN_IF_ERROR(colors);
    if (*colors) return VertexLayout{**coordinates, *colors};
  }
  return VertexLayout{**coordinates};
}

// True for the layout that most tools write, which needs no conversion.
bool has_native_layout(PlyEncoding encoding, const PlyElement& element,
                       const VertexLayout& layout) {
  const auto has_type = [&](const PropertyIndices& indices, PlyType type) {
    return std::ranges::all_of(
        indices, [&](std::size_t index) { return element.properties[index].type == type; });
  };
  const auto is_list = [](const PlyProperty& property) {
    return property.list_size_type.has_value();
  };
  return encoding == PlyEncoding::LittleEndian && has_type(layout.coordinates, PlyType::Float32) &&
         layout.colors && has_type(*layout.colors, PlyType::Uint8) &&
         std::ranges::none_of(element.properties, is_list);
}

void copy_native_vertices(PlyRecordReader& reader, const PlyElement& element,
                          const VertexLayout& layout, PlyCloud& cloud) {
  std::vector<std::size_t> offsets = {0};
  for (const PlyProperty& property : element.properties) {
    offsets.push_back(offsets.back() + get_ply_type_size(property.type));
  }
  const auto get_offsets = [&](const PropertyIndices& indices) {
    return std::array{offsets[indices[0]], offsets[indices[1]], offsets[indices[2]]};
  };
  const auto [x, y, z] = get_offsets(layout.coordinates);
  const auto [red, green, blue] = get_offsets(*layout.colors);
  const std::size_t stride = offsets.back();
  const std::uint8_t* record = as_byte_span(reader.take_bytes(stride * cloud.points.size())).data();
  for (Point& point : cloud.points) {
    std::memcpy(&point.x, record + x, sizeof(float));
    std::memcpy(&point.y, record + y, sizeof(float));
    std::memcpy(&point.z, record + z, sizeof(float));
    point.color = {record[red], record[green], record[blue]};
    record += stride;
  }
}

// Ignores the largest 5% of the positive values, and at least those of one point, but under half.
float find_robust_maximum(std::span<const RawColor> colors) {
  std::vector<float> values;
  for (const RawColor& color : colors) {
    std::ranges::copy_if(color, std::back_inserter(values),
                         [](float value) { return value > 0 && std::isfinite(value); });
  }
  if (values.empty()) return 0;
  const std::size_t stray_count =
      std::min(std::max<std::size_t>(3, values.size() / 20), (values.size() - 1) / 2);
  std::ranges::nth_element(values, values.begin() + stray_count, std::greater());
  return values[stray_count];
}

// PLY does not define the range of a color. Tools write floating-point colors in 0..1 or 0..255,
// and integers wider than a byte in 0..255 or 0..65535.
void assign_scaled_colors(std::span<const RawColor> colors, PlyType type, PlyCloud& cloud) {
  float max_value = 0;
  if (get_ply_type_size(type) > 1) {
    max_value = cloud.color_maxima[type] =
        std::max(cloud.color_maxima[type], find_robust_maximum(colors));
  }
  // Twice the nominal maximum, so that a value just out of range does not darken the whole cloud.
  float scale = 1;
  if ((type == PlyType::Float32 || type == PlyType::Float64) && max_value < 2) scale = 255;
  if (get_ply_type_size(type) > 1 && max_value >= 2 * 255) scale = 255.0F / 65535;
  const auto convert_value = [&](float value) {
    if (type == PlyType::Int8 && value < 0) value += 256;
    cloud.clipped_color_count += !(value * scale > -1 && value * scale < 256);
    return static_cast<std::uint8_t>(value > 0 ? std::min(value * scale + 0.5F, 255.0F) : 0);
  };
  for (std::size_t index = 0; index < colors.size(); ++index) {
    const auto [red, green, blue] = colors[index];
    cloud.points[index].color = {convert_value(red), convert_value(green), convert_value(blue)};
  }
}

Status convert_vertices(PlyRecordReader& reader, const PlyElement& element,
                        const VertexLayout& layout, const CoordinateOffset& offset,
                        PlyCloud& cloud) {
  std::vector<double> values(element.properties.size());
  const auto convert_coordinate = [&](int axis) {
    const std::size_t index = layout.coordinates[axis];
    values[index] -= offset[axis];
    const auto coordinate = static_cast<float>(values[index]);
    if (std::isfinite(values[index])) {
      cloud.max_rounding_error =
          std::max(cloud.max_rounding_error, std::abs(coordinate - values[index]));
    }
    return coordinate;
  };
  std::vector<RawColor> colors;
  colors.reserve(layout.colors ? cloud.points.size() : 0);
  for (Point& point : cloud.points) {
    VOXCAST_RETURN_IF_ERROR(reader.read_record(element, values));
    point = {convert_coordinate(0), convert_coordinate(1), convert_coordinate(2), white, 0};
    if (!layout.colors) continue;
    std::ranges::transform(*layout.colors, colors.emplace_back().begin(),
                           [&](std::size_t index) { return static_cast<float>(values[index]); });
  }
  if (layout.colors) {
    assign_scaled_colors(colors, element.properties[layout.colors->front()].type, cloud);
  }
  return {};
}

std::string describe_missing_colors(const PlyElement& element) {
  constexpr std::size_t max_name_count = 16;
  std::vector<std::string> unused_names;
  for (const PlyProperty& property : element.properties) {
    if (std::ranges::count(coordinate_names, property.name) == 0 &&
        unused_names.size() < max_name_count) {
      unused_names.push_back(quote_excerpt(property.name));
    }
  }
  return fmt::format(
      "the vertices have no properties red, green and blue, so every point is white{}{}",
      unused_names.empty() ? "" : "; unused properties: ", fmt::join(unused_names, ", "));
}

Status read_vertices(PlyRecordReader& reader, PlyEncoding encoding, const PlyElement& element,
                     const CoordinateOffset& offset, PlyCloud& cloud) {
  const auto layout = find_vertex_layout(element);
  VOXCAST_RETURN_IF_ERROR(layout);
  cloud.points.resize(element.record_count);
  if (!layout->colors && element.record_count > 0) cloud.warning = describe_missing_colors(element);
  if (offset == CoordinateOffset{} && has_native_layout(encoding, element, *layout)) {
    copy_native_vertices(reader, element, *layout, cloud);
  } else {
    VOXCAST_RETURN_IF_ERROR(convert_vertices(reader, element, *layout, offset, cloud));
  }
  cloud.non_finite_count = std::erase_if(cloud.points, [](const Point& point) {
    return !std::isfinite(point.x) || !std::isfinite(point.y) || !std::isfinite(point.z);
  });
  return {};
}

Status skip_records(PlyRecordReader& reader, const PlyElement& element) {
  std::vector<double> values(element.properties.size());
  for (std::uint64_t index = 0; index < element.record_count && !values.empty(); ++index) {
    VOXCAST_RETURN_IF_ERROR(reader.read_record(element, values));
  }
  return {};
}

Status check_vertex_element(const std::vector<PlyElement>& elements) {
  const auto element_count = std::ranges::count(elements, "vertex", &PlyElement::name);
  if (element_count != 1) {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("expected one vertex element, found {}", element_count));
  }
  const auto vertex_count = std::ranges::find(elements, "vertex", &PlyElement::name)->record_count;
  if (vertex_count > max_ply_vertex_count) {
    return make_error(
        ErrorCode::LimitExceeded,
        fmt::format("vertex count {} exceeds the limit of {}", vertex_count, max_ply_vertex_count));
  }
  return {};
}

}  // namespace

Result<PlyCloud> parse_ply(ByteSpan contents, const PlyReadOptions& options) {
  const auto header = parse_ply_header(as_string_view(contents));
  VOXCAST_RETURN_IF_ERROR(header);
  VOXCAST_RETURN_IF_ERROR(check_vertex_element(header->elements));
  PlyRecordReader reader(*header);
  PlyCloud cloud{.color_maxima = options.color_maxima};
  CoordinateOffset offset = options.offset.value_or(header->offset);
  for (int axis = 0; axis < 3; ++axis) offset[axis] -= header->offset[axis];
  for (const PlyElement& element : header->elements) {
    VOXCAST_RETURN_IF_ERROR(reader.check_element_size(element));
    VOXCAST_RETURN_IF_ERROR(element.name == "vertex"
                                ? read_vertices(reader, header->encoding, element, offset, cloud)
                                : skip_records(reader, element));
  }
  VOXCAST_RETURN_IF_ERROR(reader.check_end());
  return cloud;
}

Result<PlyCloud> read_ply_file(const std::filesystem::path& path, const PlyReadOptions& options) {
  const auto contents = read_file(path);
  VOXCAST_RETURN_IF_ERROR(contents);
  return parse_ply_file(path, *contents, options);
}

Result<PlyCloud> parse_ply_file(const std::filesystem::path& path, ByteSpan contents,
                                const PlyReadOptions& options) {
  auto cloud = parse_ply(contents, options);
  if (!cloud) return make_error(cloud.error().code, path.string() + ": " + cloud.error().message);
  if (!cloud->warning.empty()) cloud->warning = path.string() + ": " + cloud->warning;
  return cloud;
}

bool has_wide_colors(const PlyHeader& header) {
  const auto element = std::ranges::find(header.elements, "vertex", &PlyElement::name);
  if (element == header.elements.end()) return false;
  const Result<VertexLayout> layout = find_vertex_layout(*element);
  return layout && layout->colors &&
         get_ply_type_size(element->properties[layout->colors->front()].type) > 1;
}

}  // namespace voxcast
