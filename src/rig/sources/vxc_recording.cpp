#include <algorithm>
#include <fstream>
#include <map>
#include <mutex>
#include <utility>
#include <variant>

#include <fmt/core.h>

#include "codec/frame_decoder.h"
#include "codec/frame_units.h"
#include "formats/vxc_file.h"
#include "rig/sources/point_cloud_image.h"
#include "rig/sources/recording.h"

namespace voxcast {
namespace {

// Concurrent loads ask for their frames slightly out of order.
constexpr std::size_t cached_frame_count = 8;
// A longer distance between two frames is off-air time, which is skipped.
constexpr double max_frame_distance_s = 1;
// A frame at a random position costs a decode of half of a keyframe interval.
constexpr std::size_t placement_cost_point_count = 3'000'000;

// The payloads point into record. Returns nothing unless it is a frame.
std::optional<FrameUnits> get_frame_units(const VxcRecord& record) {
  if (const auto* layers = std::get_if<std::vector<SharedLayer>>(&record))
    return make_frame_units(*layers, Form::Delta);
  const auto* frame = std::get_if<VxcTiledFrame>(&record);
  if (frame == nullptr) return std::nullopt;
  FrameUnits units = make_frame_units(frame->layers, Form::Delta);
  for (const auto& tile : frame->tiles) units.tiles.push_back(make_frame_units(tile, Form::Delta));
  return units;
}

bool has_delta_form(const FrameUnits& frame) {
  return std::ranges::count(frame.units, Form::Delta, &FrameUnit::form) > 0 ||
         std::ranges::any_of(frame.tiles, has_delta_form);
}

class VxcRecording : public Recording {
 public:
  explicit VxcRecording(RecordingOptions options)
      : options_(std::move(options)), input_(options_.inputs.front(), std::ios::binary) {}

  Status index_frames() {
    if (!input_) return make_error(ErrorCode::NotFound, "cannot open the file");
    Result<VxcReader> reader = VxcReader::open(input_);
    VOXCAST_RETURN_IF_ERROR(reader);
    for (ClusterTime previous_time;;) {
      const VxcReader position = reader->copy_position();
      const Result<VxcRecord> record = reader->read_record();
      VOXCAST_RETURN_IF_ERROR(record);
      if (std::holds_alternative<VxcEnd>(*record)) break;
      const std::optional<FrameUnits> frame = get_frame_units(*record);
      if (!frame) continue;
      const ClusterTime time = frame->frame_id.capture_time;
      const double distance_s = to_seconds(time.time_since_epoch()) -
                                to_seconds(std::exchange(previous_time, time).time_since_epoch());
      const bool is_continuous = distance_s > 0 && distance_s <= max_frame_distance_s;
      times_s_.push_back(frames_.empty()
                             ? 0
                             : times_s_.back() +
                                   (is_continuous ? distance_s : 1 / options_.frame_rate_hz));
      frames_.push_back({position, frames_.empty() || !has_delta_form(*frame)
                                       ? frames_.size()
                                       : frames_.back().key_index});
    }
    if (frames_.empty()) return make_error(ErrorCode::InvalidInput, "the file has no frame");
    times_s_.push_back(times_s_.back() +
                       (frames_.size() > 1
                            ? times_s_.back() / static_cast<double>(frames_.size() - 1)
                            : 1 / options_.frame_rate_hz));
    const auto placement = place_recording(
        frames_.size(), [this](std::size_t index) { return decode_frame(index); }, options_,
        placement_cost_point_count);
    VOXCAST_RETURN_IF_ERROR(placement);
    placement_ = *placement;
    return {};
  }

  std::vector<double> get_frame_times_s() const override { return times_s_; }
  std::vector<std::string> get_notes() const override { return placement_.notes; }

  Result<RigImage> load_frame(std::size_t frame_index) const override {
    const Result<PointCloud> points = decode_frame(frame_index);
    VOXCAST_RETURN_IF_ERROR(points);
    return make_point_cloud_image(*points, options_.voxel_size_m, placement_);
  }

 private:
  struct Frame {
    VxcReader position;
    std::size_t key_index = 0;  // Of the last frame without a delta form.
  };

  Result<PointCloud> decode_frame(std::size_t frame_index) const {
    const std::scoped_lock lock(mutex_);
    if (clouds_.contains(frame_index)) return clouds_.at(frame_index);
    const std::size_t key_index = frames_[frame_index].key_index;
    if (next_index_ < key_index || next_index_ > frame_index) next_index_ = key_index;
    std::erase_if(clouds_, [&](const auto& entry) {
      return entry.first > frame_index || entry.first + cached_frame_count <= frame_index;
    });
    for (; next_index_ <= frame_index; ++next_index_) {
      Result<PointCloud> points = decode_next_frame();
      if (!points) {
        next_index_ = frames_.size();
        return points;
      }
      if (next_index_ + cached_frame_count > frame_index) clouds_[next_index_] = *std::move(points);
    }
    return clouds_.at(frame_index);
  }

  Result<PointCloud> decode_next_frame() const {
    VxcReader reader = frames_[next_index_].position;
    input_.clear();
    input_.seekg(static_cast<std::streamoff>(reader.get_offset()));
    const Result<VxcRecord> record = reader.read_record();
    VOXCAST_RETURN_IF_ERROR(record);
    const std::optional<FrameUnits> frame = get_frame_units(*record);
    if (!frame) return make_error(ErrorCode::Corrupt, "the .vxc file has changed");
    PointCloud points;
    VOXCAST_RETURN_IF_ERROR(decoder_.decode(*frame, points));
    if (points.size() <= max_rig_image_sample_count) return points;
    return make_error(ErrorCode::LimitExceeded,
                      fmt::format("frame {}: {} points exceed a rig's limit of {}", next_index_,
                                  points.size(), max_rig_image_sample_count));
  }

  RecordingOptions options_;
  std::vector<Frame> frames_;
  std::vector<double> times_s_;
  StagePlacement placement_;

  mutable std::mutex mutex_;
  mutable std::ifstream input_;
  mutable FrameDecoder decoder_;
  mutable std::size_t next_index_ = 0;  // The decoder holds the frame before it.
  mutable std::map<std::size_t, PointCloud> clouds_;
};

}  // namespace

Result<std::unique_ptr<Recording>> open_vxc_recording(const RecordingOptions& options) {
  auto recording = std::make_unique<VxcRecording>(options);
  if (const Status status = recording->index_frames(); !status) {
    return make_error(status.error().code,
                      options.inputs.front().string() + ": " + status.error().message);
  }
  return {std::move(recording)};
}

}  // namespace voxcast
