#include "core/rig_image.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <string>

#include "core/byte_reader.h"
#include "core/byte_writer.h"

namespace voxcast {
namespace {

static_assert(sizeof(PixelRun) == 6 && sizeof(Color) == 3);

// Calls visit on each float of a calibration, in serialization order.
template <typename Calibration, typename Visitor>
void visit_floats(Calibration& calibration, Visitor visit) {
  for (auto* value : {&calibration.focal_x, &calibration.focal_y, &calibration.center_x,
                      &calibration.center_y, &calibration.depth_unit_m}) {
    visit(*value);
  }
  for (auto& value : calibration.camera_to_stage) visit(value);
}

template <typename Element>
void write_array(ByteWriter& writer, const std::vector<Element>& elements) {
  writer.write_varint(elements.size());
  writer.write_bytes(
      {reinterpret_cast<const std::uint8_t*>(elements.data()), elements.size() * sizeof(Element)});
}

template <typename Element>
void read_array(ByteReader& reader, std::vector<Element>& elements) {
  const auto count = reader.read_varint<std::size_t>(max_rig_image_sample_count);
  const ByteSpan bytes = reader.read_bytes(count * sizeof(Element));
  if (bytes.empty()) return;
  if constexpr (alignof(Element) == 1) {
    // resize() would fill colors one at a time, which takes longer than the rest of parsing.
    const auto* first = reinterpret_cast<const Element*>(bytes.data());
    elements.assign(first, first + count);
  } else {
    elements.resize(count);
    std::memcpy(elements.data(), bytes.data(), bytes.size());
  }
}

Status validate_runs(const RigImage& image) {
  std::uint64_t pixel_count = 0;
  for (const PixelRun& run : image.runs) {
    if (run.row >= image.calibration.height ||
        run.first_column + run.pixel_count > image.calibration.width) {
      return make_error(ErrorCode::Corrupt, "rig image: a run in row " + std::to_string(run.row) +
                                                " exceeds the image's width or height");
    }
    pixel_count += run.pixel_count;
  }
  if (pixel_count != image.depths.size() || pixel_count != image.colors.size()) {
    return make_error(ErrorCode::Corrupt,
                      "rig image: runs cover " + std::to_string(pixel_count) + " pixels, but " +
                          std::to_string(image.depths.size()) + " depths and " +
                          std::to_string(image.colors.size()) + " colors follow");
  }
  return {};
}

}  // namespace

Status validate_calibration(const CameraCalibration& calibration) {
  bool is_finite = true;
  visit_floats(calibration, [&](float value) { is_finite = is_finite && std::isfinite(value); });
  if (!is_finite) return make_error(ErrorCode::InvalidInput, "calibration has a non-finite value");
  if (std::min({calibration.focal_x, calibration.focal_y, calibration.depth_unit_m}) <= 0) {
    return make_error(ErrorCode::InvalidInput,
                      "calibration: focal_x " + std::to_string(calibration.focal_x) + ", focal_y " +
                          std::to_string(calibration.focal_y) + " and depth_unit_m " +
                          std::to_string(calibration.depth_unit_m) + " must be positive");
  }
  return {};
}

Result<RigImage> make_rig_image(const CameraCalibration& calibration,
                                std::span<const std::uint16_t> depths,
                                std::span<const Color> colors) {
  VOXCAST_RETURN_IF_ERROR(validate_calibration(calibration));
  const std::size_t pixel_count = std::size_t{calibration.width} * calibration.height;
  if (depths.size() != pixel_count || colors.size() != pixel_count) {
    return make_error(ErrorCode::InvalidInput,
                      "expected width * height = " + std::to_string(pixel_count) + " pixels, got " +
                          std::to_string(depths.size()) + " depths and " +
                          std::to_string(colors.size()) + " colors");
  }
  RigImage image{.calibration = calibration};
  std::size_t index = 0;
  for (std::uint16_t row = 0; row < calibration.height; ++row) {
    for (std::uint16_t column = 0; column < calibration.width; ++column, ++index) {
      if (depths[index] != 0) image.append_sample(column, row, depths[index], colors[index]);
    }
    if (image.depths.size() > max_rig_image_sample_count) {
      return make_error(
          ErrorCode::LimitExceeded,
          "image has more than " + std::to_string(max_rig_image_sample_count) + " valid pixels");
    }
  }
  return image;
}

void unproject_rig_image(const RigImage& image, PointCloud& output) {
  output.resize(output.size() + image.depths.size());
  write_rig_image_points(image, std::span(output).last(image.depths.size()));
}

void write_rig_image_points(const RigImage& image, std::span<Point> output) {
  const CameraCalibration& camera = image.calibration;
  const std::array<float, 12>& matrix = camera.camera_to_stage;
  const bool is_pinhole = camera.model == CameraModel::Pinhole;
  const float depth_unit = camera.depth_unit_m;
  const float x_step = 1 / camera.focal_x;
  const float y_step = 1 / camera.focal_y;
  // The fourth lane lets one 16-byte store write a point's coordinates.
  using Lanes = float __attribute__((vector_size(16)));
  const auto get_column = [&](int index) {
    return Lanes{matrix[index], matrix[4 + index], matrix[8 + index], 0};
  };
  const Lanes right = get_column(0) * x_step, down = get_column(1) * y_step;
  const Lanes forward = get_column(2), origin = get_column(3);

  Point* point = output.data();
  const std::uint16_t* depth = image.depths.data();
  const Color* color = image.colors.data();
  for (const PixelRun run : image.runs) {
    const Lanes row_offset = down * (run.row - camera.center_y);
    float column = run.first_column - camera.center_x;
    for (int index = 0; index < run.pixel_count; ++index, ++column, ++point) {
      const float z = *depth++ * depth_unit;
      const Lanes position =
          origin + forward * z + (row_offset + right * column) * (is_pinhole ? z : 1);
      std::memcpy(point, &position, sizeof(position));
      point->color = *color++;
      point->size_log2 = 0;
    }
  }
}

void serialize_rig_image(const RigImage& image, Bytes& output) {
  ByteWriter writer(output);
  writer.write_varint(static_cast<std::uint8_t>(image.calibration.model));
  writer.write<std::uint16_t>(image.calibration.width);
  writer.write<std::uint16_t>(image.calibration.height);
  visit_floats(image.calibration, [&](float value) { writer.write<float>(value); });
  write_array(writer, image.runs);
  write_array(writer, image.depths);
  write_array(writer, image.colors);
}

Result<RigImage> parse_rig_image(ByteSpan input) {
  ByteReader reader(input);
  RigImage image;
  image.calibration.model = static_cast<CameraModel>(
      reader.read_varint<std::uint8_t>(static_cast<std::uint8_t>(CameraModel::Orthographic)));
  image.calibration.width = reader.read<std::uint16_t>();
  image.calibration.height = reader.read<std::uint16_t>();
  visit_floats(image.calibration, [&](float& value) { value = reader.read<float>(); });
  read_array(reader, image.runs);
  read_array(reader, image.depths);
  read_array(reader, image.colors);
  if (!reader.is_complete()) {
    return make_error(ErrorCode::Corrupt, "rig image of " + std::to_string(input.size()) +
                                              " bytes is truncated or malformed");
  }
  VOXCAST_RETURN_IF_ERROR(validate_calibration(image.calibration));
  VOXCAST_RETURN_IF_ERROR(validate_runs(image));
  return image;
}

}  // namespace voxcast
