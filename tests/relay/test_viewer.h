#pragma once

#include "cluster/virtual_network.h"
#include "codec/cues/cue_trailer.h"
#include "delivery/media_receiver.h"
#include "protocol/audio_messages.h"
#include "protocol/version_check.h"
#include "security/access_verifier.h"

namespace voxcast {

// Tokens are keys of tables, so the tests need no cryptography.
class TableVerifier : public AccessVerifier {
 public:
  TicketVerdict verify_ticket(std::string_view token) const override {
    ++verification_count;
    const Result<Ticket> ticket = find_entry(tickets, token);
    if (!ticket) return TicketFault::InvalidSignature;
    return ValidTicket{*ticket, ticket_lifetime};
  }
  std::string issue_resume_token(const ResumeGrant& grant) const override {
    return grants_.emplace("grant-" + std::to_string(grants_.size()), grant).first->first;
  }
  Result<ResumeGrant> verify_resume_token(std::string_view token) const override {
    return find_entry(grants_, token);
  }
  std::string issue_stage_proof(ByteSpan payload) const override {
    return proofs_.emplace("proof-" + std::to_string(proofs_.size()), as_string_view(payload))
        .first->first;
  }
  Result<std::string> verify_stage_proof(std::string_view token) const override {
    return find_entry(proofs_, token);
  }
  std::string derive_secret(std::string_view context) const override {
    return std::to_string(std::hash<std::string_view>()(context));
  }

  std::map<std::string, Ticket> tickets;
  Duration ticket_lifetime = 24h;  // From each verification.
  mutable int verification_count = 0;

 private:
  template <typename Value>
  static Result<Value> find_entry(const std::map<std::string, Value>& table,
                                  std::string_view token) {
    const auto match = table.find(std::string(token));
    if (match == table.end()) return make_error(ErrorCode::PermissionDenied, "unknown token");
    return match->second;
  }

  mutable std::map<std::string, ResumeGrant> grants_;
  mutable std::map<std::string, std::string> proofs_;
};

// One connection to one node. It records what arrives, and has none of a client's recovery logic.
class TestViewer : public ConnectionHandler {
 public:
  struct Frame {
    StreamId stream_id = 0;
    TimePoint arrival_time;
    int layer_count = 0;
  };

  TestViewer(VirtualNetwork::Host& own_host, const NodeName& server_name) : host(own_host) {
    host.set_handler(this);
    connection_ = host.open_connection(host.get_time(), {server_name, 1}, TransportKind::Datagram,
                                       Role::Relay);
  }

  template <typename Message>
  void send_message(const Message& message) {
    send_control_message(host, connection_, message);
  }

  void send_bytes(const Bytes& message) { host.send_bytes(connection_, message); }

  void send_join(JoinRequest request) {
    request.request_id = ++request_count_;
    receiver_.emplace(host, connection_, request.request_id, payload_mode);
    response.reset();
    send_message(request);
  }

  void close_connection() { host.close_connection(connection_); }

  // The longest interval without a newer frame, from the first recorded frame until now.
  double compute_max_freeze_ms() const {
    if (frames.empty()) return std::numeric_limits<double>::infinity();
    TimePoint next_arrival_time = host.get_time();
    Duration max_freeze{};
    for (auto entry = frames.rbegin(); entry != frames.rend(); ++entry) {
      max_freeze = std::max(max_freeze, next_arrival_time - entry->second.arrival_time);
      next_arrival_time = std::min(next_arrival_time, entry->second.arrival_time);
    }
    return to_milliseconds(max_freeze);
  }

  double compute_mean_layer_count() const {
    double total = 0;
    for (const auto& [capture_time, frame] : frames) total += frame.layer_count;
    return total / static_cast<double>(frames.size());
  }

  // Keeps the newest frame, from which the next freeze is measured.
  void clear_history() {
    if (!frames.empty()) frames.erase(frames.begin(), std::prev(frames.end()));
    audio_times.clear();
  }

  void handle_connected(TimePoint now, ConnectionId, const PeerInfo&) override {
    ping_time_ = now + 1s;
  }
  void handle_closed(TimePoint, ConnectionId, const Error&) override { is_closed = true; }

  void handle_message(TimePoint now, ConnectionId, ByteSpan message) override {
    ++message_counts[get_message_type(message)];
    if (get_message_type(message) == MessageType::Media && receiver_) {
      record_media(now, receiver_->handle_message(now, message));
      return;
    }
    if (auto parsed = parse_join_response(message)) response = parsed;
    if (auto parsed = parse_message<SessionStatus>(message)) status = *parsed;
    if (auto parsed = parse_message<ClockPong>(message)) status = parsed->status;
    if (auto parsed = parse_message<RelayList>(message)) relay_list = *parsed;
    if (auto parsed = parse_message<StageList>(message)) stage_list = *parsed;
    if (auto parsed = parse_message<StageProof>(message)) stage_proof = *parsed;
    if (auto parsed = parse_message<AudioResponse>(message)) fetched_audio = parsed->packets;
    if (auto parsed = parse_message<AccessDenial>(message)) denial_cause = parsed->cause;
  }

  void handle_timeout(TimePoint now) override {
    if (receiver_) receiver_->handle_timeout(now);
    if (now < ping_time_) return;
    send_message(ClockPing{now});
    ping_time_ = now + 1s;
  }

  TimePoint get_next_timeout() const override {
    return std::min(ping_time_, receiver_ ? receiver_->get_next_timeout() : no_timeout);
  }

  VirtualNetwork::Host& host;
  PayloadMode payload_mode = PayloadMode::Discard;
  std::set<std::uint64_t> cue_ids;  // Needs the payloads.
  std::optional<JoinResponse> response;
  SessionStatus status;
  RelayList relay_list;
  StageList stage_list;
  StageProof stage_proof;
  std::optional<JoinResult> denial_cause;
  std::map<MessageType, int> message_counts;
  std::map<ClusterTime, Frame> frames;
  std::set<ClusterTime> audio_times;
  std::vector<AudioPacket> fetched_audio;  // Of the last AudioResponse.
  bool is_closed = false;

 private:
  void record_media(TimePoint now, const ReceivedMedia& media) {
    for (const AudioPacket& packet : media.audio_packets) audio_times.insert(packet.capture_time);
    for (const ReceivedLayer& layer : media.layers) {
      Frame& frame =
          frames.try_emplace(layer.frame_id.capture_time, Frame{layer.frame_id.stream_id, now})
              .first->second;
      EXPECT_EQ(frame.stream_id, layer.frame_id.stream_id);
      EXPECT_EQ(layer.capture_bound.has_value(), layer.layer_index == 0);
      ++frame.layer_count;
      for (const Cue& cue : read_cues(layer.units.front().payload)) cue_ids.insert(cue.id);
    }
  }

  ConnectionId connection_ = 0;
  std::uint32_t request_count_ = 0;
  std::optional<MediaReceiver> receiver_;
  TimePoint ping_time_ = no_timeout;
};

}  // namespace voxcast
