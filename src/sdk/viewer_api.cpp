#include <voxcast/voxcast.h>

#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "client/native/viewer.h"
#include "core/audio_packet.h"
#include "runtime/clock.h"
#include "sdk/api_errors.h"

using namespace voxcast;

static_assert(sizeof(voxcast_point) == sizeof(Point) &&
              offsetof(voxcast_point, red) == offsetof(Point, color));
static_assert(VOXCAST_NAME_CAPACITY == max_name_size + 1);
static_assert(VOXCAST_CUE_CHANNEL_CAPACITY == max_cue_channel_size + 1);
static_assert(VOXCAST_CUE_TEXT_CAPACITY == max_cue_text_size + 1);
static_assert(VOXCAST_AUDIO_SAMPLE_RATE_HZ == audio_sample_rate_hz);
static_assert(VOXCAST_AUDIO_CHANNEL_COUNT == audio_channel_count);
static_assert(VOXCAST_STATE_TOO_FAR == static_cast<int>(ViewerState::TooFar));
static_assert(VOXCAST_STATE_NO_RECORDING == static_cast<int>(ViewerState::NoRecording));
static_assert(VOXCAST_SEEK_BEFORE_LIVE == static_cast<int>(SeekOrigin::Live));
static_assert(VOXCAST_STAGE_ENDED == static_cast<int>(StageState::Ended));

struct voxcast_viewer {
  std::unique_ptr<Viewer> core;
};

namespace {

Result<ViewerOptions> convert_options(const voxcast_viewer_options* input) {
  if (!input || !input->relay_addresses || !input->ca_certificate_pem || !input->ticket) {
    return make_error(ErrorCode::InvalidInput,
                      "options, relay_addresses, ca_certificate_pem and ticket must not be null");
  }
  ViewerOptions options{.ticket = input->ticket,
                        .stage = input->stage ? input->stage : "",
                        .has_websocket_fallback = input->transport == VOXCAST_TRANSPORT_AUTOMATIC};
  if (input->transport == VOXCAST_TRANSPORT_WEBSOCKET)
    options.transport_kind = TransportKind::WebSocket;
  std::vector<std::string> texts;
  boost::split(texts, std::string_view(input->relay_addresses), boost::is_any_of(","));
  for (const std::string& text : texts) {
    const Result<Address> address = parse_address(boost::trim_copy(text));
    VOXCAST_RETURN_IF_ERROR(address);
    options.relay_addresses.push_back(*address);
  }
  return options;
}

// Converts a time of the API's clock to get_monotonic_time(). A time in the past means now.
TimePoint convert_future_time(int64_t time_us) {
  const ClockReading now = read_clocks();
  return std::clamp(TimePoint(Duration(time_us)), now.system_time, now.system_time + 1h) +
         now.get_offset();
}

}  // namespace

int64_t voxcast_get_time_us() { return read_clocks().system_time.time_since_epoch().count(); }

voxcast_result voxcast_viewer_connect(const voxcast_viewer_options* options,
                                      voxcast_viewer** viewer) {
  *viewer = nullptr;
  return run_api_call([&]() -> Status {
    const Result<ViewerOptions> converted = convert_options(options);
    VOXCAST_RETURN_IF_ERROR(converted);
    auto core = Viewer::connect(*converted, options->ca_certificate_pem);
    VOXCAST_RETURN_IF_ERROR(core);
    *viewer = new voxcast_viewer{*std::move(core)};
    return {};
  });
}

void voxcast_viewer_close(voxcast_viewer* viewer) { delete viewer; }

int voxcast_viewer_get_frame(voxcast_viewer* viewer, int64_t display_time_us,
                             voxcast_frame* frame) {
  const TimePoint display_time = convert_future_time(display_time_us);
  const DisplayedFrame* displayed = viewer->core->select_frame(display_time);
  if (!displayed) {
    *frame = {};
    return 0;
  }
  const ScheduledFrame& description = displayed->description;
  *frame = {.points = reinterpret_cast<const voxcast_point*>(displayed->points.data()),
            .point_count = static_cast<uint32_t>(displayed->points.size()),
            .layer_count = description.complete_layer_count,
            .capture_time_us = description.frame_id.capture_time.time_since_epoch().count(),
            .age_us = (display_time - description.local_capture_time).count(),
            .voxel_size_m = displayed->voxel_size};
  return displayed->is_new;
}

int voxcast_viewer_poll_cue(voxcast_viewer* viewer, voxcast_cue* cue) {
  const std::optional<DisplayedCue> displayed = viewer->core->poll_cue();
  if (!displayed) return 0;
  *cue = {.capture_time_us = displayed->capture_time.time_since_epoch().count(),
          .end_time_us = displayed->end_time.time_since_epoch().count(),
          .is_replaced = displayed->is_replaced};
  copy_text(displayed->channel.data(), cue->channel);
  copy_text(displayed->text.data(), cue->text);
  return 1;
}

int64_t voxcast_viewer_pull_audio(voxcast_viewer* viewer, int64_t output_time_us, float* samples,
                                  size_t frame_count) {
  const auto capture_time = viewer->core->pull_audio(convert_future_time(output_time_us),
                                                     {samples, frame_count * audio_channel_count});
  return capture_time ? capture_time->time_since_epoch().count() : -1;
}

voxcast_result voxcast_viewer_switch_stage(voxcast_viewer* viewer, const char* stage) {
  const std::string_view name = stage ? stage : "";
  if (name.empty() || name.size() > max_name_size) {
    return report_api_error(ErrorCode::InvalidInput, "stage must have 1 to 64 bytes");
  }
  viewer->core->switch_stage(name);
  return VOXCAST_OK;
}

voxcast_result voxcast_viewer_seek(voxcast_viewer* viewer, voxcast_seek_origin origin,
                                   int64_t offset_us) {
  if (origin != VOXCAST_SEEK_FROM_START && origin != VOXCAST_SEEK_BEFORE_LIVE)
    return report_api_error(ErrorCode::InvalidInput, "origin must be a voxcast_seek_origin");
  if (offset_us < 0 || Duration(offset_us) > from_seconds(SeekTarget::max_offset_s))
    return report_api_error(ErrorCode::InvalidInput, "offset_us must be from 0 to 10^15");
  viewer->core->seek_to({static_cast<SeekOrigin>(origin), Duration(offset_us)});
  return VOXCAST_OK;
}

void voxcast_viewer_set_paused(voxcast_viewer* viewer, int is_paused) {
  viewer->core->set_paused(is_paused != 0);
}

void voxcast_viewer_go_live(voxcast_viewer* viewer) { viewer->core->return_to_live(); }

void voxcast_viewer_get_timeline(const voxcast_viewer* viewer, voxcast_timeline* timeline) {
  const ViewerStatistics statistics = viewer->core->get_status().statistics;
  *timeline = {.is_live = statistics.is_live,
               .can_rewind = statistics.can_rewind,
               .is_delay_offered = statistics.is_delay_offered,
               .seek_count = statistics.seek_count,
               .start_time_us = statistics.show_start_time.time_since_epoch().count(),
               .duration_us = statistics.recorded_duration.count(),
               .position_us = statistics.position.count()};
}

voxcast_result voxcast_viewer_set_head_pose(voxcast_viewer* viewer, const voxcast_head_pose* pose) {
  std::optional<HeadPose> head_pose;
  if (pose) {
    head_pose = {std::to_array(pose->position), std::to_array(pose->forward),
                 pose->field_of_view_rad, pose->pixels_per_radian};
  }
  const bool is_valid = !head_pose || head_pose->is_valid();
  viewer->core->set_head_pose(is_valid ? head_pose : std::nullopt);
  if (is_valid) return VOXCAST_OK;
  return report_api_error(ErrorCode::InvalidInput,
                          "pose must have finite values, a forward that is not zero, "
                          "field_of_view_rad >= 0 and pixels_per_radian > 0");
}

void voxcast_viewer_set_bandwidth_limit(voxcast_viewer* viewer, double megabits_per_second) {
  viewer->core->set_bandwidth_limit(megabits_per_second);
}

void voxcast_viewer_set_max_point_count(voxcast_viewer* viewer, uint32_t point_count) {
  viewer->core->set_max_point_count(point_count);
}

void voxcast_viewer_set_decode_thread_count(voxcast_viewer* viewer, uint32_t thread_count) {
  viewer->core->set_decode_thread_count(thread_count);
}

void voxcast_viewer_get_status(const voxcast_viewer* viewer, voxcast_viewer_status* status) {
  const ViewerStatus current = viewer->core->get_status();
  const ViewerStatistics& statistics = current.statistics;
  const bool is_datagram = statistics.transport_kind == TransportKind::Datagram;
  *status = {.state = static_cast<voxcast_viewer_state>(statistics.state),
             .stage_state = static_cast<voxcast_stage_state>(statistics.stage_state),
             .transport = is_datagram ? VOXCAST_TRANSPORT_UDP : VOXCAST_TRANSPORT_WEBSOCKET,
             .full_layer_count = statistics.full_layer_count,
             .standby_count = statistics.standby_count,
             .failover_count = statistics.failover_count,
             .received_byte_count = statistics.received_size,
             .decoded_frame_count = statistics.decoded_frame_count,
             .played_audio_packet_count = current.played_audio_packet_count,
             .concealed_audio_packet_count = current.concealed_audio_packet_count,
             .decode_duration_us = statistics.decode_duration.count(),
             .round_trip_time_us = statistics.round_trip_time.count(),
             .playout_delay_us = statistics.playout_delay.count()};
  copy_text(current.stage.data(), status->stage);
  copy_text(current.relay.data(), status->relay);
  copy_text(current.last_error.data(), status->last_error);
}

const char* voxcast_viewer_get_refusal_cause(const voxcast_viewer* viewer) {
  return viewer->core->get_status().refusal_cause;
}

size_t voxcast_viewer_list_stages(const voxcast_viewer* viewer, voxcast_stage* stages,
                                  size_t capacity) {
  const std::vector<StageListEntry> entries = viewer->core->get_stages();
  for (size_t index = 0; index < std::min(capacity, entries.size()); ++index) {
    stages[index].state = static_cast<voxcast_stage_state>(entries[index].state);
    copy_text(entries[index].name, stages[index].name);
  }
  return entries.size();
}
