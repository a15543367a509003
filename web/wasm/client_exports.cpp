// The ViewerClient, for the instance in the client's worker.
#include "client/decoded_tile.h"
#include "client/viewer_client.h"
#include "decode_job.h"
#include "host_interface.h"

WASM_IMPORT("readClock") double host_read_clock();
WASM_IMPORT("openConnection")
void host_open_connection(std::uint32_t id, const char* address, bool is_datagram,
                          const std::uint8_t* claim, std::size_t claim_size, const char* key,
                          std::size_t key_size);
WASM_IMPORT("sendMessage")
void host_send_message(std::uint32_t id, const std::uint8_t* message, std::size_t size);
WASM_IMPORT("closeConnection") void host_close_connection(std::uint32_t id);
WASM_IMPORT("getQueuedSize") std::size_t host_get_queued_size(std::uint32_t id);
WASM_IMPORT("startDecode") void host_start_decode(const std::uint8_t* job, std::size_t size);
WASM_IMPORT("publishFrame")
void host_publish_frame(const void* description, std::size_t description_size,
                        double capture_time_ms, double local_capture_time_ms, int layer_count,
                        std::uint32_t stage_switch_count, std::uint32_t playback_epoch);
WASM_IMPORT("addCue")
void host_add_cue(const char* channel, const char* text, double capture_time_ms, double end_time_ms,
                  bool is_replaced);
WASM_IMPORT("publishAudio")
void host_publish_audio(std::uint32_t source_id, double capture_time_ms,
                        const std::uint8_t* payload, std::size_t size);
WASM_IMPORT("startRead")
void host_start_read(std::uint32_t id, const char* path, std::uint32_t offset, std::uint32_t size);
WASM_IMPORT("cancelRead") void host_cancel_read(std::uint32_t id);
WASM_IMPORT("restartAudio") void host_restart_audio();
WASM_IMPORT("setStatusNumber") void host_set_status_number(const char* key, double value);
WASM_IMPORT("setStatusBoolean") void host_set_status_boolean(const char* key, bool value);
WASM_IMPORT("setStatusText") void host_set_status_text(const char* key, const char* value);
WASM_IMPORT("addStatusStage") void host_add_status_stage(const char* name, const char* state);

namespace voxcast {
namespace {

std::vector<DecodedTile> decoding_tiles;  // Of the outstanding decode job.

class BrowserTransport final : public Transport {
 public:
  // The browser verifies the relay's public certificate, which has no role. For both kinds, address
  // is that of the relay's web port.
  ConnectionId open_connection(TimePoint now, const Address& address, TransportKind kind,
                               Role) override {
    return open_relay_connection(now, address, kind, {});
  }

  ConnectionId open_relay_connection(TimePoint, const Address& address, TransportKind kind,
                                     const HandshakeClaim& claim) override {
    host_open_connection(++last_id_, format_address(address).c_str(),
                         kind == TransportKind::Datagram, claim.text.data(), claim.text.size(),
                         claim.key.data(), claim.key.size());
    return last_id_;
  }

  void send_message(ConnectionId id, std::span<const ByteSpan> parts) override {
    message_.clear();
    for (const ByteSpan part : parts) ByteWriter(message_).write_bytes(part);
    host_send_message(static_cast<std::uint32_t>(id), message_.data(), message_.size());
  }

  void close_connection(ConnectionId id) override {
    host_close_connection(static_cast<std::uint32_t>(id));
  }
  std::size_t get_queued_size(ConnectionId id) const override {
    return host_get_queued_size(static_cast<std::uint32_t>(id));
  }
  // WebRTC takes four, after up to three for the relay's description.
  int get_handshake_round_trip_count(TransportKind kind) const override {
    return kind == TransportKind::Datagram ? 7 : Transport::get_handshake_round_trip_count(kind);
  }

 private:
  std::uint32_t last_id_ = 0;
  Bytes message_;
};

class BrowserPartReader final : public PartReader {
 public:
  void start_read(TimePoint, const PartRead& read) override {
    host_start_read(read.id, get_part_path(read.part).c_str(), read.offset, read.size);
  }
  void cancel_read(ReadId id) override { host_cancel_read(id); }
};

BrowserTransport transport;
BrowserPartReader part_reader;
std::optional<ViewerClient> client;

TimePoint client_time;

// A packet may have arrived before the client's last call, but its time must not step back.
TimePoint advance_client_time(double time_ms) {
  return client_time = std::max(client_time, to_time_point(time_ms));
}

TimePoint read_clock() { return advance_client_time(host_read_clock()); }

}  // namespace

// origins is separated by spaces. Returns false, and starts nothing, if none is HTTP or HTTPS.
WASM_EXPORT("startClient")
bool start_client(const char* origins, const char* ticket, const char* stage,
                  const char* resume_token, double seed, bool has_webrtc) {
  std::vector<Address> addresses;
  for (std::string_view rest = origins; !rest.empty();) {
    const std::string_view origin = rest.substr(0, rest.find(' '));
    if (const Result<Address> address = parse_web_origin(origin)) addresses.push_back(*address);
    rest.remove_prefix(std::min(origin.size() + 1, rest.size()));
  }
  if (addresses.empty()) return false;
  client.emplace(transport, ViewerOptions{.relay_addresses = addresses,
                                          .ticket = ticket,
                                          .stage = stage,
                                          .transport_kind = has_webrtc ? TransportKind::Datagram
                                                                       : TransportKind::WebSocket,
                                          .uses_web_addresses = true,
                                          .seed = static_cast<std::uint64_t>(seed),
                                          .resume_token = resume_token});
  client->start(read_clock());
  return true;
}

// Instead of startClient, for a static export.
WASM_EXPORT("startRecording") void start_recording() {
  client.emplace(transport, ViewerOptions{.part_reader = &part_reader});
  client->start(read_clock());
}

// outcome is a ReadOutcome of part_fetcher.ts. Unless it is 0, bytes is the text of the error.
WASM_EXPORT("handleReadResult")
void handle_read_result(ReadId id, int outcome, const std::uint8_t* bytes, std::size_t size,
                        double first_byte_time_ms) {
  Result<Bytes> result = Bytes(bytes, bytes + size);
  if (outcome != 0) {
    result = make_error(outcome == 1 ? ErrorCode::NotFound : ErrorCode::Unavailable,
                        std::string(bytes, bytes + size));
  }
  client->handle_read_result(read_clock(),
                             {id, std::move(result), to_time_point(first_byte_time_ms)});
}

WASM_EXPORT("seek") void seek_to(bool is_before_live, double offset_ms) {
  client->seek_to(read_clock(), {is_before_live ? SeekOrigin::Live : SeekOrigin::ShowStart,
                                 from_milliseconds(offset_ms)});
}

WASM_EXPORT("setPaused") void set_paused(bool is_paused) {
  client->set_paused(read_clock(), is_paused);
}

WASM_EXPORT("goLive") void return_to_live() { client->return_to_live(read_clock()); }

WASM_EXPORT("handleConnected") void handle_connected(std::uint32_t id) {
  client->handle_connected(read_clock(), id, {});
}

WASM_EXPORT("handleMessage")
void handle_message(std::uint32_t id, const std::uint8_t* message, std::size_t size,
                    double arrival_time_ms) {
  client->handle_message(advance_client_time(arrival_time_ms), id, {message, size});
}

WASM_EXPORT("handleClosed") void handle_closed(std::uint32_t id) {
  client->handle_closed(read_clock(), id,
                        make_error(ErrorCode::Unavailable, "the connection closed"));
}

WASM_EXPORT("handleRefused") void handle_refused(std::uint32_t id, double retry_delay_ms) {
  client->handle_refused(read_clock(), id, from_milliseconds(retry_delay_ms));
}

WASM_EXPORT("handleTimeout") void handle_timeout() { client->handle_timeout(read_clock()); }

WASM_EXPORT("handleDecodeResult")
void handle_decode_result(bool has_succeeded, double duration_ms) {
  const std::optional<ScheduledFrame> frame =
      client->handle_decode_result(read_clock(), has_succeeded, from_milliseconds(duration_ms));
  if (!frame) return;
  // The display gate reads only the frame. A load test also reads the tiles that follow it.
  static Bytes description;
  description.clear();
  ByteWriter writer(description);
  writer.write_bytes({reinterpret_cast<const std::uint8_t*>(&*frame), sizeof(*frame)});
  writer.write_bytes({reinterpret_cast<const std::uint8_t*>(decoding_tiles.data()),
                      std::span(decoding_tiles).size_bytes()});
  for (const auto& [cue, end_time, is_replaced] : client->get_decoded_cues()) {
    host_add_cue(cue.channel.c_str(), cue.text.c_str(),
                 to_milliseconds(cue.capture_time.time_since_epoch()),
                 to_milliseconds(end_time.time_since_epoch()), is_replaced);
  }
  host_publish_frame(description.data(), description.size(),
                     to_milliseconds(frame->frame_id.capture_time.time_since_epoch()),
                     to_milliseconds(frame->local_capture_time.time_since_epoch()),
                     frame->layer_count, frame->stage_switch_count, get_playback_epoch(*frame));
}

// Publishes the audio and starts the decode that are due. Returns when to call handleTimeout.
WASM_EXPORT("publishMedia") double publish_media(bool can_decode) {
  static std::pair<std::uint32_t, bool> audio_run;
  const ViewerStatistics& statistics = client->get_statistics();
  const std::pair run(statistics.seek_count,
                      !statistics.is_live && client->get_playout_position(client_time));
  if (std::exchange(audio_run, run) != run) host_restart_audio();
  while (const auto packet = client->poll_audio_packet()) {
    host_publish_audio(packet->source_id, to_milliseconds(packet->capture_time.time_since_epoch()),
                       packet->payload.data(), packet->payload.size());
  }
  if (const FrameUnits* frame = can_decode ? client->poll_decode_job(client_time) : nullptr) {
    static Bytes job;
    serialize_decode_job(*frame, job);
    decoding_tiles = describe_tiles(*frame);
    host_start_decode(job.data(), job.size());
  }
  return to_milliseconds(client->get_next_timeout().time_since_epoch());
}

WASM_EXPORT("switchStage") void switch_stage(const char* stage) {
  client->switch_stage(read_clock(), stage);
}

WASM_EXPORT("setBandwidthLimit") void set_bandwidth_limit(double megabits_per_second) {
  client->set_bandwidth_limit(read_clock(), megabits_per_second);
}

WASM_EXPORT("setMaxPointCount") void set_max_point_count(std::uint32_t point_count) {
  client->set_max_point_count(point_count);
}

WASM_EXPORT("setDisplayLead") void set_display_lead(double lead_ms) {
  client->set_display_lead(from_milliseconds(lead_ms));
}

WASM_EXPORT("recordDisplay") void record_display(double capture_time_ms, double age_ms) {
  client->record_display(to_cluster_time(capture_time_ms), from_milliseconds(age_ms));
}

WASM_EXPORT("setAudioOutputDelay") void set_audio_output_delay(double delay_ms) {
  client->set_audio_output_delay(from_milliseconds(delay_ms));
}

WASM_EXPORT("setHeadPose")
void set_head_pose(float x, float y, float z, float forward_x, float forward_y, float forward_z,
                   float field_of_view_rad, float pixels_per_radian) {
  client->set_head_pose(
      read_clock(),
      HeadPose{{x, y, z}, {forward_x, forward_y, forward_z}, field_of_view_rad, pixels_per_radian});
}

// The keys are the fields of ClientStatus in web/src/messages.ts.
WASM_EXPORT("reportStatus") void report_status() {
  const ViewerStatistics& statistics = client->get_statistics();
  host_set_status_text("state", std::string(get_viewer_state_name(statistics.state)).c_str());
  host_set_status_text("stage", client->get_stage().c_str());
  host_set_status_text("stageState",
                       std::string(get_stage_state_name(statistics.stage_state)).c_str());
  host_set_status_text("relay", client->get_relay_name().c_str());
  host_set_status_text(
      "transport", statistics.transport_kind == TransportKind::Datagram ? "WebRTC" : "WebSocket");
  host_set_status_text("lastError", client->get_last_error().c_str());
  host_set_status_text("refusalCause", client->get_refusal_cause());
  host_set_status_text("resumeToken", client->get_resume_token().c_str());
  host_set_status_number("isLate", statistics.is_late ? 1 : 0);
  host_set_status_boolean("isLive", statistics.is_live);
  host_set_status_boolean("canRewind", statistics.can_rewind);
  host_set_status_boolean("isDelayOffered", statistics.is_delay_offered);
  host_set_status_number("positionMs", to_milliseconds(statistics.position));
  host_set_status_number("durationMs", to_milliseconds(statistics.recorded_duration));
  host_set_status_number("receivedSize", static_cast<double>(statistics.received_size));
  host_set_status_number("fullLayerCount", statistics.full_layer_count);
  host_set_status_number("standbyCount", statistics.standby_count);
  host_set_status_number("decodeMs", to_milliseconds(statistics.decode_duration));
  host_set_status_number("roundTripMs", to_milliseconds(statistics.round_trip_time));
  const TimePoint now = read_clock();
  if (const auto position = client->get_playout_position(now)) {
    host_set_status_number("playoutOffsetMs",
                           to_milliseconds(position->time_since_epoch() - now.time_since_epoch()));
  }
  for (const StageListEntry& stage : client->get_stages()) {
    host_add_status_stage(stage.name.c_str(),
                          std::string(get_stage_state_name(stage.state)).c_str());
  }
}

}  // namespace voxcast
