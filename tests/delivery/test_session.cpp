#include "delivery/test_session.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

// The receiver's 32-bit microsecond timestamps wrap two seconds into each test.
constexpr Duration receiver_clock_offset = Duration(std::int64_t{1} << 32) - 2s;

TimePoint to_session_time(TimePoint receiver_time) {
  return receiver_time == no_timeout ? no_timeout : receiver_time - receiver_clock_offset;
}

}  // namespace

TestSession::TestSession(const MediaSenderOptions& options)
    : mode_(options.mode), receiver_(receiver_transport_, connection_, options.channel) {
  network_.get_delay = [](const NodeRecord&, const NodeRecord&) { return 0us; };
  sender_transport.ingress_link = &uplink;
  receiver_transport_.ingress_link = &downlink;
  sender = make_media_sender(sender_transport, connection_, store, options);
}

void TestSession::switch_channel(MediaChannel channel) {
  sender->switch_stage(store, channel);
  receiver_ = MediaReceiver(receiver_transport_, connection_, channel);
  playout_.clear_frames();
}

void TestSession::replace_sender() {
  constexpr MediaChannel channel = 100;
  sender = make_media_sender(
      sender_transport, connection_, store,
      {.channel = channel,
       .resume_point = playout_.get_resume_point(now + receiver_clock_offset + downlink.delay)});
  receiver_ = MediaReceiver(receiver_transport_, connection_, channel);
  sender->send_pending(now);
}

SessionSummary TestSession::run_for(Duration duration) {
  const std::size_t first_index = played_frames.size();
  const std::size_t initial_sent_size = downlink.sent_size;
  const TimePoint end_time = now + duration;
  playout_.set_max_point_count(max_point_count);
  playout_.set_timing(test_start_time.time_since_epoch() - receiver_clock_offset, 5ms,
                      downlink.delay + uplink.delay);
  while ((now = std::clamp(get_next_event_time(), now, end_time)) < end_time) {
    network_.set_time(now.time_since_epoch());
    publish_media();
    network_.run_due_events();
    receiver_.handle_timeout(now + receiver_clock_offset);
    run_decoder();
  }
  network_.set_time(now.time_since_epoch());

  SessionSummary summary{.downlink_mbps = 8e-6 * (downlink.sent_size - initial_sent_size) /
                                          to_seconds(duration)};
  const auto frame_count = static_cast<double>(played_frames.size() - first_index);
  summary.frame_rate_hz = frame_count / to_seconds(duration);
  for (std::size_t index = first_index; index < played_frames.size(); ++index) {
    const PlayedFrame& frame = played_frames[index];
    const TimePoint previous_time = played_frames[index == 0 ? 0 : index - 1].display_time;
    summary.max_interval = std::max(summary.max_interval, frame.display_time - previous_time);
    summary.max_age = std::max(summary.max_age, frame.age);
    summary.min_layer_count = std::min(summary.min_layer_count, frame.layer_count);
    summary.mean_layer_count += frame.layer_count / frame_count;
  }
  return summary;
}

TimePoint TestSession::get_next_event_time() const {
  return std::min({frame_time_, audio_time_, decode_end_time_,
                   delayed_layers_.empty() ? no_timeout : delayed_layers_.begin()->first,
                   sender->get_next_timeout(), to_session_time(receiver_.get_next_timeout()),
                   to_session_time(playout_.get_next_decode_time()),
                   TimePoint(network_.get_next_event_time())});
}

void TestSession::publish_media() {
  while (!delayed_layers_.empty() && delayed_layers_.begin()->first <= now) {
    const SharedLayer layer = delayed_layers_.extract(delayed_layers_.begin()).mapped();
    const std::uint64_t completion_count = store.get_tile_completion_count();
    store.add_layer(now, get_cluster_time(), layer);
    // As in a relay, only the last tile of a frame wakes a sender.
    if (layer->tile_id == 0 || store.get_tile_completion_count() != completion_count)
      sender->send_pending(now);
  }
  if (now < std::min({frame_time_, audio_time_, sender->get_next_timeout()})) return;
  if (now >= frame_time_) {
    if (make_layers) {
      for (const auto& [layer, delay] : make_layers(frame_index_))
        delayed_layers_.emplace(now + delay, layer);
    }
    for (int layer_index = 0; !make_layers && layer_index < source_layer_count; ++layer_index) {
      store.add_layer(
          now, get_cluster_time(),
          make_test_layer(stream_id, frame_index_, layer_index, mode_ == SenderMode::Viewer));
      sender->send_pending(now);
    }
    frame_index_ += frame_stride;
    frame_time_ += frame_stride * test_frame_interval;
  }
  if (now >= audio_time_) {
    if (has_audio)
      store.add_audio(now, get_cluster_time(), {9, get_cluster_time() - 50ms, Bytes(240, 5)});
    audio_time_ += audio_packet_duration;
  }
  sender->send_pending(now);
  ASSERT_GT(sender->get_next_timeout(), now);
}

void TestSession::receive_message(ByteSpan message) {
  const TimePoint receiver_now = now + receiver_clock_offset;
  const ReceivedMedia& media = receiver_.handle_message(receiver_now, message);
  received_audio.insert(received_audio.end(), media.audio_packets.begin(),
                        media.audio_packets.end());
  for (const ReceivedLayer& layer : media.layers) {
    if (mode_ == SenderMode::Viewer) {
      playout_.add_layer(receiver_now, layer);
    } else {
      received_layers.push_back(make_shared_layer(layer));
    }
  }
  playout_.add_tiles(receiver_now, media);
}

void TestSession::run_decoder() {
  const TimePoint receiver_now = now + receiver_clock_offset;
  if (now >= decode_end_time_) {
    decode_end_time_ = no_timeout;
    playout_.finish_decode(receiver_now, true, decode_duration_);
    ViewerReport report = playout_.get_report();
    report.bandwidth_limit_kbps = bandwidth_limit_kbps;
    report.head_pose = head_pose;
    receiver_.set_viewer_report(receiver_now, report);
  }
  const DecodeJob* job = playout_.start_decode(receiver_now);
  if (job == nullptr) return;

  PlayedFrame played{.frame_id = job->frame.frame_id};
  DecodedUnits units{.frame_id = played.frame_id};
  double point_count = 0;
  ASSERT_GT(played.frame_id.capture_time, reference_.frame_id.capture_time);
  for (const FrameUnit& unit : job->frame.units) {
    ASSERT_TRUE(is_unit_decodable(unit, job->frame.reference_time, units, reference_));
    ASSERT_TRUE(decode_frame ||
                as_string_view(unit.payload) ==
                    as_string_view(get_test_payload(played.frame_id, unit.layer_index,
                                                    unit.slice_index, unit.form)));
    units.add_unit(unit);
    point_count += unit.point_count * (unit.form == Form::Key ? 0.6 : 1);
    played.layer_count = unit.layer_index + 1;
    played.key_unit_count += unit.form == Form::Key ? 1 : 0;
  }
  if (decode_frame) decode_frame(job->frame);
  reference_ = units;
  decode_duration_ = from_seconds(1e-9 * decode_nanoseconds_per_point * point_count);
  decode_end_time_ = now + decode_duration_;
  played.slices = units.slices;
  played.display_time = std::max(decode_end_time_, to_session_time(job->playout_time));
  played.age = get_cluster_time() + (played.display_time - now) - played.frame_id.capture_time;
  if (played.age <= max_frame_age) played_frames.push_back(played);
}

}  // namespace voxcast
