#include <stdexcept>

#include <draco/compression/decode.h>
#include <draco/compression/encode.h>
#include <draco/point_cloud/point_cloud_builder.h>

#include "measurement.h"

namespace voxcast {
namespace {

constexpr int dropped_color_bits = 3;

std::unique_ptr<draco::PointCloud> to_draco_cloud(const std::vector<Voxel>& voxels) {
  draco::PointCloudBuilder builder;
  builder.Start(voxels.size());
  const int positions =
      builder.AddAttribute(draco::GeometryAttribute::POSITION, 3, draco::DT_UINT32);
  const int colors = builder.AddAttribute(draco::GeometryAttribute::COLOR, 3, draco::DT_UINT8);
  for (draco::PointIndex index(0); index < voxels.size(); ++index) {
    const Voxel& voxel = voxels[index.value()];
    const std::uint32_t position[] = {voxel.x, voxel.y, voxel.z};
    std::uint8_t color[] = {voxel.color.red, voxel.color.green, voxel.color.blue};
    for (std::uint8_t& channel : color) channel >>= dropped_color_bits;
    builder.SetAttributeValueForPoint(positions, index, position);
    builder.SetAttributeValueForPoint(colors, index, color);
  }
  return builder.Finalize(false);
}

PointCloud from_draco_cloud(const draco::PointCloud& cloud) {
  const auto restore = [](std::uint8_t channel) -> std::uint8_t {
    return (2 * channel + 1) << (dropped_color_bits - 1);
  };
  PointCloud points;
  for (draco::PointIndex index(0); index < cloud.num_points(); ++index) {
    std::uint32_t position[3];
    std::uint8_t color[3];
    cloud.GetNamedAttribute(draco::GeometryAttribute::POSITION)->GetMappedValue(index, position);
    cloud.GetNamedAttribute(draco::GeometryAttribute::COLOR)->GetMappedValue(index, color);
    points.push_back({1.0F * position[0],
                      1.0F * position[1],
                      1.0F * position[2],
                      {restore(color[0]), restore(color[1]), restore(color[2])}});
  }
  return points;
}

double measure_call(const auto& call) {
  return measure_milliseconds([&] {
    const draco::Status status = call();
    if (!status.ok()) throw std::runtime_error("Draco: " + status.error_msg_string());
  });
}

}  // namespace

// The conversions to and from Draco's own point cloud are not timed.
Metrics measure_draco(const VoxelFrames& frames, int repeat_count) {
  Metrics metrics;
  const double weight = 1.0 / frames.size();
  FrameTimes encode_times, decode_times;
  for (int repetition = 1; repetition <= repeat_count; ++repetition) {
    for (std::size_t index = 0; index < frames.size(); ++index) {
      const auto cloud = to_draco_cloud(frames[index]);
      draco::Encoder encoder;
      encoder.SetEncodingMethod(draco::POINT_CLOUD_KD_TREE_ENCODING);
      encoder.SetSpeedOptions(10, 10);
      draco::EncoderBuffer buffer;
      encode_times.add_time(
          index, measure_call([&] { return encoder.EncodePointCloudToBuffer(*cloud, &buffer); }));
      draco::DecoderBuffer input;
      input.Init(buffer.data(), buffer.size());
      draco::PointCloud decoded;
      decode_times.add_time(index, measure_call([&] {
                              return draco::Decoder().DecodeBufferToGeometry(&input, &decoded);
                            }));
      if (repetition < repeat_count) continue;
      add_distortion(measure_distortion(frames[index], from_draco_cloud(decoded)), weight, metrics);
      metrics["bytes"] += weight * buffer.size();
      metrics["bits_per_point"] += weight * 8 * buffer.size() / frames[index].size();
    }
  }
  metrics["encode_ms"] = encode_times.get_typical_milliseconds();
  metrics["decode_ms"] = decode_times.get_typical_milliseconds();
  return metrics;
}

}  // namespace voxcast
