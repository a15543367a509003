#include "timing/timing_document.h"

#include "control/json_types.h"

template <>
struct nlohmann::adl_serializer<voxcast::Duration> {
  static void to_json(json& value, voxcast::Duration duration) { value = duration.count(); }
  static void from_json(const json& value, voxcast::Duration& duration) {
    // Sums over many durations cannot overflow. A machine's CPU time since its boot is the largest.
    constexpr std::int64_t max_duration_us = std::int64_t{1} << 56;
    duration = voxcast::Duration(value.get<std::int64_t>());
    if (duration.count() < 0 || duration.count() > max_duration_us)
      throw std::out_of_range("duration " + value.dump() + " is out of range");
  }
};

namespace voxcast {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PlaybackTiming, viewer_tag, capture_time, layer_count,
                                   arrival_age, decode_start_age, decode_end_age, playout_age,
                                   display_age)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ViewerTiming, send_age, playback)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FrameId, stream_id, capture_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FrameTiming, stage, frame_id, layer_ages, full_layer_count, size,
                                   sensor_age, match_age, fusion_age, parent, report_count, viewers)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ResourceUse, duration, user_time, kernel_time, disk_wait_time,
                                   cpu_wait_time, machine_user_time, machine_kernel_time,
                                   machine_disk_wait_time, machine_stolen_time, machine_idle_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TimingDocument, end_time, frames, resource_totals)

std::string format_timing_document(const TimingDocument& document) { return dump_json(document); }

Result<TimingDocument> parse_timing_document(std::string_view text) {
  return parse_json_value<TimingDocument>(text);
}

}  // namespace voxcast
