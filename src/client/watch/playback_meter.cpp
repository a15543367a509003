#include "client/watch/playback_meter.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

namespace voxcast {

void PlaybackMeter::add_frame(TimePoint now, const DisplayedFrame& frame) {
  const Duration age = now - frame.description.local_capture_time;
  ++frame_count_;
  age_sum_ += age;
  max_age_ = std::max(max_age_, age);
  max_freeze_ = std::max(max_freeze_, now - last_frame_time_.value_or(now));
  last_frame_time_ = now;
  capture_time_ = frame.description.frame_id.capture_time;
  layer_count_ = frame.description.layer_count;
  point_count_ = frame.points.size();
}

nlohmann::json PlaybackMeter::make_report(TimePoint now, const ViewerStatus& status) const {
  const ViewerStatistics& statistics = status.statistics;
  const double duration_s = to_seconds(std::max(now - start_time_, 1us));
  const auto received_size = static_cast<double>(statistics.received_size - start_received_size_);
  return {{"state", get_viewer_state_name(statistics.state)},
          {"is_live", statistics.is_live},
          {"is_delay_offered", statistics.is_delay_offered},
          {"position_s", to_seconds(statistics.position)},
          {"recorded_duration_s", to_seconds(statistics.recorded_duration)},
          {"capture_time_us", capture_time_.time_since_epoch().count()},
          {"stage", status.stage.data()},
          {"stage_state", get_stage_state_name(statistics.stage_state)},
          {"relay", status.relay.data()},
          {"transport", statistics.transport_kind == TransportKind::Datagram ? "udp" : "websocket"},
          {"last_error", status.last_error.data()},
          {"refusal_cause", status.refusal_cause},
          {"duration_s", duration_s},
          {"frame_count", frame_count_},
          {"frame_rate_hz", static_cast<double>(frame_count_) / duration_s},
          {"age_mean_ms", to_milliseconds(age_sum_ / std::max<std::int64_t>(frame_count_, 1))},
          {"age_max_ms", to_milliseconds(max_age_)},
          {"freeze_max_ms",
           to_milliseconds(std::max(max_freeze_, now - last_frame_time_.value_or(now)))},
          {"bitrate_mbps", 8e-6 * received_size / duration_s},
          {"layer_count", layer_count_},
          {"full_layer_count", statistics.full_layer_count},
          {"point_count", point_count_},
          {"decode_ms", to_milliseconds(statistics.decode_duration)},
          {"round_trip_ms", to_milliseconds(statistics.round_trip_time)},
          {"standby_count", statistics.standby_count},
          {"failover_count", statistics.failover_count},
          {"decode_error_count", statistics.decode_error_count},
          {"played_audio_packet_count", status.played_audio_packet_count},
          {"concealed_audio_packet_count", status.concealed_audio_packet_count}};
}

PlaybackMeter PlaybackMeter::start_next_interval(TimePoint now, const ViewerStatus& status) const {
  PlaybackMeter next(now);
  next.start_received_size_ = status.statistics.received_size;
  next.last_frame_time_ = last_frame_time_;
  next.capture_time_ = capture_time_;
  return next;
}

std::string format_playback_report(const nlohmann::json& report) {
  const auto get_text = [&](const char* key) { return report.at(key).get<std::string>(); };
  const auto get_number = [&](const char* key) { return report.at(key).get<double>(); };
  if (get_number("frame_count") == 0) {
    return fmt::format("{}  {}{}", get_text("state"),
                       get_text(get_text("state") == "off_air" ? "stage_state" : "last_error"),
                       report.at("is_delay_offered") ? "; --rewind 10 plays with a delay" : "");
  }
  const std::string timing =
      report.at("is_live")
          ? fmt::format("age {:3.0f} ms", get_number("age_mean_ms"))
          : fmt::format("not live, at {:.0f} of {:.0f} s", get_number("position_s"),
                        get_number("recorded_duration_s"));
  const std::string source = get_text("stage").empty()
                                 ? ""
                                 : fmt::format("  {} from {} ({})", get_text("stage"),
                                               get_text("relay"), get_text("transport"));
  return fmt::format("{}  {:4.1f} fps  {}  layers {:2}/{}  {:6} points  {:4.1f} Mbit/s{}",
                     get_text("state"), get_number("frame_rate_hz"), timing,
                     get_number("layer_count"), get_number("full_layer_count"),
                     get_number("point_count"), get_number("bitrate_mbps"), source);
}

}  // namespace voxcast
