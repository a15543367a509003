#include <malloc.h>

#include <cmath>
#include <stdexcept>

#include "codec/frame_decoder.h"
#include "measurement.h"

namespace voxcast {
namespace {

constexpr LayerMask top_rung = 1U << (max_layer_count - 1);

double get_heap_size() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

// An encoder and a decoder that keep their buffers between frames, as they do in a stream.
class TimedCodec {
 public:
  explicit TimedCodec(const FrameEncoderOptions& options, Executor decode_executor = {})
      : encoder_(options), decode_executor_(std::move(decode_executor)) {}

  // Both return the elapsed milliseconds.
  double encode_frame(const std::vector<Voxel>& voxels, bool key_only,
                      LayerMask rung_mask = 0xffff) {
    capture_time_ += 33ms;
    layers_.clear();
    return measure_milliseconds([&] {
      throw_on_error(encoder_.encode(
          voxels, {.voxel_size = 1},
          {.capture_time = capture_time_, .key_only = key_only, .rung_mask = rung_mask},
          [&](SharedLayer layer) { layers_.push_back(std::move(layer)); }));
    });
  }

  double decode_frame(Form form, int layer_limit = max_layer_count) {
    const FrameUnits frame = make_frame_units(layers_, form, layer_limit);
    points_.resize(get_max_point_count(frame));
    const double heap_size = get_heap_size();
    const double time_ms = measure_milliseconds(
        [&] { throw_on_error(decoder_.decode(frame, points_, decode_executor_)); });
    decoder_size_ += get_heap_size() - heap_size;
    return time_ms;
  }

  double count_bytes(Form form, int layer_limit = max_layer_count) const {
    return count_payload_bytes(make_frame_units(layers_, form, layer_limit));
  }

  Distortion measure_color_distortion(const std::vector<Voxel>& voxels) const {
    const Distortion distortion = measure_distortion(voxels, points_);
    if (distortion.geometry != 0) throw std::runtime_error("the decoded geometry is not exact");
    return distortion;
  }

  double get_decoder_mebibytes() const { return decoder_size_ / (1 << 20); }
  const FrameLayers& get_layers() const { return layers_; }
  const PointCloud& get_points() const { return points_; }

 private:
  FrameEncoder encoder_;
  Executor decode_executor_;
  FrameDecoder decoder_;
  double decoder_size_ = 0;
  ClusterTime capture_time_;
  FrameLayers layers_;
  PointCloud points_;
};

// Interpolates between the two qualities whose luma PSNR brackets luma_psnr_db.
double estimate_intra_bytes(const std::vector<Voxel>& voxels, FrameEncoderOptions options,
                            double luma_psnr_db) {
  const auto measure = [&] {
    TimedCodec codec(options);
    codec.encode_frame(voxels, true, top_rung);
    codec.decode_frame(Form::Key);
    return std::pair(to_psnr_db(codec.measure_color_distortion(voxels).luma) - luma_psnr_db,
                     codec.count_bytes(Form::Key));
  };
  auto [excess_db, bytes] = measure();
  const int direction = excess_db < 0 ? 1 : -1;
  for (options.quality += direction;
       excess_db != 0 && options.quality >= 1 && options.quality <= 100;
       options.quality += direction) {
    const auto [next_excess_db, next_bytes] = measure();
    if (next_excess_db * direction >= 0)
      return std::lerp(bytes, next_bytes, excess_db / (excess_db - next_excess_db));
    excess_db = next_excess_db;
    bytes = next_bytes;
  }
  return bytes;
}

}  // namespace

int find_quality(const VoxelFrames& frames, double min_luma_psnr_db) {
  int quality = 1;
  for (const std::vector<Voxel>& voxels : frames) {
    for (int sufficient = 100, trial = quality; quality < sufficient;
         trial = (quality + sufficient) / 2) {
      if (measure_key_forms({voxels}, {.quality = trial}, 1)["luma_psnr_db"] >= min_luma_psnr_db) {
        sufficient = trial;
      } else {
        quality = trial + 1;
      }
    }
  }
  return quality;
}

Metrics measure_key_forms(const VoxelFrames& frames, const FrameEncoderOptions& options,
                          int repeat_count, const Executor& decode_executor) {
  TimedCodec codec(options, decode_executor);
  Metrics metrics{{"quality", options.quality}};
  const double weight = 1.0 / frames.size();
  FrameTimes encode_times, decode_times;
  for (int repetition = 1; repetition <= repeat_count; ++repetition) {
    for (std::size_t index = 0; index < frames.size(); ++index) {
      const std::vector<Voxel>& voxels = frames[index];
      encode_times.add_time(index, codec.encode_frame(voxels, true, top_rung));
      decode_times.add_time(index, codec.decode_frame(Form::Key));
      if (repetition < repeat_count) continue;
      add_distortion(codec.measure_color_distortion(voxels), weight, metrics);
      metrics["bytes"] += weight * codec.count_bytes(Form::Key);
      metrics["bits_per_point"] += weight * 8 * codec.count_bytes(Form::Key) / voxels.size();
      metrics["point_count"] += weight * voxels.size();
    }
  }
  metrics["encode_ms"] = encode_times.get_typical_milliseconds();
  metrics["decode_ms"] = decode_times.get_typical_milliseconds();
  metrics["decoder_mib"] = codec.get_decoder_mebibytes();
  return metrics;
}

Metrics measure_delta_chain(const VoxelFrames& frames, const FrameEncoderOptions& options,
                            int repeat_count, const Executor& decode_executor) {
  TimedCodec codec(options, decode_executor);
  Metrics metrics;
  const double weight = 1.0 / (frames.size() - 1);
  FrameTimes encode_times, decode_times;
  for (int repetition = 1; repetition <= repeat_count; ++repetition) {
    codec.encode_frame(frames[0], true);
    codec.decode_frame(Form::Key);
    for (std::size_t index = 1; index < frames.size(); ++index) {
      encode_times.add_time(index, codec.encode_frame(frames[index], false));
      decode_times.add_time(index, codec.decode_frame(Form::Delta));
      if (repetition < repeat_count) continue;
      const double luma_psnr_db = to_psnr_db(codec.measure_color_distortion(frames[index]).luma);
      metrics["both_forms_key_bytes"] += weight * codec.count_bytes(Form::Key);
      metrics["delta_bytes"] += weight * codec.count_bytes(Form::Delta);
      metrics["delta_luma_psnr_db"] += weight * luma_psnr_db;
      metrics["delta_to_intra_ratio"] += weight * codec.count_bytes(Form::Delta) /
                                         estimate_intra_bytes(frames[index], options, luma_psnr_db);
    }
  }
  metrics["both_forms_encode_ms"] = encode_times.get_typical_milliseconds();
  metrics["delta_decode_ms"] = decode_times.get_typical_milliseconds();
  return metrics;
}

std::vector<Metrics> measure_prefixes(const VoxelFrames& frames, const FrameEncoderOptions& options,
                                      int repeat_count, const Executor& decode_executor) {
  TimedCodec codec(options, decode_executor);
  for (const std::vector<Voxel>& voxels : frames) codec.encode_frame(voxels, false);
  std::vector<Metrics> prefixes;
  for (int limit = 1; limit <= std::ssize(codec.get_layers()); ++limit) {
    FrameTimes times;
    for (int count = 0; count < repeat_count; ++count)
      times.add_time(0, codec.decode_frame(Form::Key, limit));
    prefixes.push_back({{"key_bytes", codec.count_bytes(Form::Key, limit)},
                        {"delta_bytes", codec.count_bytes(Form::Delta, limit)},
                        {"decode_ms", times.get_typical_milliseconds()},
                        {"point_count", codec.get_points().size()}});
    add_distortion(measure_distortion(frames.back(), codec.get_points()), 1, prefixes.back());
  }
  return prefixes;
}

}  // namespace voxcast
