#pragma once

#include <array>

#include "core/address.h"
#include "core/identity.h"
#include "protocol/handshake_claim.h"
#include "protocol/message_codec.h"
#include "protocol/offset_range.h"
#include "protocol/playback_timing.h"
#include "protocol/playback_totals.h"

// Control messages between a viewer and a relay. Each fits one datagram. The viewer repeats a
// request until it is answered; the relay never retransmits, but sends a first admission twice.
namespace voxcast {

inline constexpr std::uint32_t protocol_version = 4;

// A viewer sends a ClockPing on every session, standby or not, at least this often.
inline constexpr Duration viewer_keepalive_interval = 2s;

struct ClockPing {
  static constexpr MessageType type = MessageType::ClockPing;
  TimePoint send_time;  // On the viewer's clock.
  static auto get_fields(auto& self) { return std::tie(self.send_time); }
};

// The relay's reading of the cluster timebase, taken while it handled a request.
struct ClockSample {
  TimePoint request_send_time;
  ClusterTime cluster_time;
  // How far the clocks of the stage's rigs may lead cluster_time. It predicts the CaptureBound of
  // the relay's frames.
  Duration error_bound{};
  TimePoint monotonic_time;               // The relay's monotonic clock at cluster_time.
  std::optional<OffsetRange> utc_offset;  // The relay's, confirmed. See cluster/time_service.h.
  static auto get_fields(auto& self) {
    return std::tie(self.request_send_time, self.cluster_time, self.error_bound,
                    self.monotonic_time, self.utc_offset);
  }
};

// The playback position of a viewer that changes relay.
struct ResumePoint {
  // The relay starts with the base layers from this time on, which the viewer can still display.
  ClusterTime first_capture_time;
  // The relay starts with nearly this many layers, instead of probing upward from the base layer.
  std::uint8_t layer_count = 0;
  // Unless 0, it starts with at most this many payload bytes a frame. A viewer with a head pose has
  // its top layer in only a few slices.
  std::uint32_t frame_size = 0;
  static auto get_fields(auto& self) {
    return std::tie(self.first_capture_time, self.layer_count, self.frame_size);
  }
};

// States what a session should be, and is idempotent. It joins, opens a standby session, activates
// one, returns an active session to standby, or switches stage.
struct JoinRequest {
  static constexpr MessageType type = MessageType::JoinRequest;
  std::uint32_t version = protocol_version;
  // Increases with each new request on a connection; the relay ignores a lower one. Its low byte is
  // the MediaChannel of the media that follows an admission.
  std::uint32_t request_id = 0;
  TimePoint send_time;  // Of this transmission, on the viewer's clock.
  StageName stage;      // Empty: the first stage that the credentials allow.
  // A standby session receives no media and takes no capacity; its relay keeps the stage available.
  bool is_standby = false;
  // Asks for only the base layer and audio. A copy of the request without it lifts that limit.
  bool is_trial = false;
  // Permits the result Redirected. Set it only for the first relay that a new viewer reaches.
  bool allows_redirect = false;
  // Send resume_token if there is one, otherwise ticket: both may not fit one datagram. Neither is
  // needed once the connection has been admitted, or has presented a resume token.
  std::string ticket;
  std::string resume_token;
  std::optional<ResumePoint> resume_point;
  // Random, and the same in all sessions of one run of a client, which then take one seat of the
  // ticket. 0 stands for the id in resume_token, or for a new one.
  std::uint64_t viewer_id = 0;
  Duration round_trip_time{};  // The shortest that the viewer has measured on this connection.
  // The viewer plays the stage's recording: it takes a seat, but gets no live media.
  bool is_time_shifted = false;
  static auto get_fields(auto& self) {
    return std::tie(self.version, self.request_id, self.send_time, self.stage, self.is_standby,
                    self.is_trial, self.allows_redirect, self.ticket, self.resume_token,
                    self.resume_point, self.viewer_id, self.round_trip_time, self.is_time_shifted);
  }
};

enum class JoinResult : std::uint8_t {
  Admitted,  // The newest frame follows at once, if the stage is on air.
  Standby,
  // Temporary refusals: try redirect now, or this relay after retry_delay.
  Redirected,  // The relay has capacity, but not for full detail.
  Full,
  Unavailable,   // The relay is starting or draining.
  SessionLimit,  // Many viewers have just joined this relay with the ticket.
  UnknownStage,
  TooFar,  // A new viewer could display no frame from this relay in time.
  // Permanent refusals.
  InvalidTicket,           // No trusted key signed the ticket, or the resume token is not valid.
  UnsupportedVersion = 9,  // In every version.
  StageNotAllowed,
  TicketMalformed,
  TicketTooLong,
  TicketNotYetValid,
  TicketExpired,
  WrongAudience,
  TicketRevoked,
  TicketInUse,  // Newer viewers have taken the ticket's seats.
};
constexpr JoinResult get_max_value(JoinResult) { return JoinResult::TicketInUse; }
constexpr bool is_refusal(JoinResult result) { return result >= JoinResult::Redirected; }
constexpr bool is_permanent_refusal(JoinResult result) {
  return result >= JoinResult::InvalidTicket;
}

struct RelayContact {
  NodeName name;
  std::string region;
  Address address;
  std::string web_url;
  bool operator==(const RelayContact&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.name, self.region, self.address, self.web_url);
  }
};

enum class OverloadLevel : std::uint8_t { Normal, ReducedDetail, BaseOnly, ReducedFrameRate };

// The larger of a relay's egress load and CPU load. Up to 1, it is the part of the capacity that
// full detail needs. From there it rises as detail is shed, to base_only_ratio when none is left.
struct RelayLoad {
  static constexpr double base_only_ratio = 5;

  std::uint16_t percent = 0;
  bool operator==(const RelayLoad&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.percent); }

  double get_ratio() const { return percent / 100.0; }
  OverloadLevel get_level() const {
    if (get_ratio() < 1) return OverloadLevel::Normal;
    if (get_ratio() < base_only_ratio - 1) return OverloadLevel::ReducedDetail;
    return get_ratio() <= base_only_ratio ? OverloadLevel::BaseOnly
                                          : OverloadLevel::ReducedFrameRate;
  }
  bool is_overloaded() const { return get_level() >= OverloadLevel::ReducedDetail; }
  // Such a relay admits no new viewers, and answers few pings.
  bool is_base_only() const { return get_level() >= OverloadLevel::BaseOnly; }
};

// Part of each ClockPong and JoinResponse. Also sent alone when stage_state or a flag changes.
struct SessionStatus {
  static constexpr MessageType type = MessageType::SessionStatus;
  std::uint32_t sequence_number = 0;  // Increases on a connection: ignore a lower one.
  StageState stage_state = StageState::Live;
  // False while stage_state withholds media from this ticket: silence is then not a failure.
  bool is_media_allowed = true;
  // The relay reaches an encoder, but that has no frames: another relay is unlikely to have any.
  bool is_source_idle = false;
  // No upstream node answers this relay: another relay is likely to have frames.
  bool is_isolated = false;
  // The relay keeps sending but will exit soon: move to another relay, then close this session.
  bool is_draining = false;
  RelayLoad load;  // With this viewer, even if the session is a standby.
  // Of the stage's newest base layer on this relay; absent if none is younger than max_frame_age.
  std::optional<ClusterTime> newest_capture_time;
  // Of the stage's last base layer when it reached this relay, even if that was too late to send
  // it. Zero if none is younger than max_backbone_age.
  Duration frame_age{};
  // Send a DirectoryRequest unless the RelayList and every StageList of this version have arrived.
  // See make_directory_version().
  std::uint64_t directory_version = 0;
  // The 95th percentile of frame_age in the last few seconds, plus an allowance for the loss that
  // this relay causes. Zero if unknown. It compares the relays of one region.
  Duration delivery_age{};
  // By how much that percentile exceeds the median. Stalls of this relay and its parents raise it.
  Duration frame_jitter{};
  // The viewer's link barely carries base layers: another relay's stream would only add to its
  // queue.
  bool is_link_saturated = false;
  bool allows_rewind = false;  // Of the stage. It is also set in a refusal as TooFar.
  static auto get_fields(auto& self) {
    return std::tie(self.sequence_number, self.stage_state, self.is_media_allowed,
                    self.is_source_idle, self.is_isolated, self.is_draining, self.load,
                    self.newest_capture_time, self.frame_age, self.directory_version,
                    self.delivery_age, self.frame_jitter, self.is_link_saturated,
                    self.allows_rewind);
  }
};

// Answers a ClockPing.
struct ClockPong {
  static constexpr MessageType type = MessageType::ClockPong;
  ClockSample clock;
  SessionStatus status;
  static auto get_fields(auto& self) { return std::tie(self.clock, self.status); }
};

// The reason for JoinResult::TooFar.
struct DistanceRefusal {
  TimePoint request_send_time;
  Duration provable_frame_age{};  // On the relay. The viewer's round trip adds to it.
  static auto get_fields(auto& self) {
    return std::tie(self.request_send_time, self.provable_frame_age);
  }
};

// A refusal leaves the session as it was. The first response to valid credentials, even a refusal,
// is followed by a RelayList and a StageList.
struct JoinResponse {
  static constexpr MessageType type = MessageType::JoinResponse;
  std::uint32_t request_id = 0;
  JoinResult result = JoinResult::Admitted;
  StageName stage;
  std::optional<ClockSample> clock;  // Absent only in a refusal.
  SessionStatus status;              // Not meaningful in a refusal.
  std::string resume_token;          // If Admitted. Every relay accepts it, even into its reserve.
  Duration retry_delay{};            // In a temporary refusal.
  std::optional<RelayContact> redirect;
  std::optional<HandshakePass> pass;  // With resume_token.
  std::optional<DistanceRefusal> distance;
  Duration frame_interval{};  // Of the stage. Zero in a refusal.
  static auto get_fields(auto& self) {
    return std::tie(self.request_id, self.result, self.stage, self.clock, self.status,
                    self.resume_token, self.retry_delay, self.redirect, self.pass, self.distance,
                    self.frame_interval);
  }
};

// Ends an accepted session, and answers each further control message on it.
struct AccessDenial {
  static constexpr MessageType type = MessageType::AccessDenial;
  JoinResult cause = JoinResult::TicketRevoked;
  StageState stage_state = StageState::Live;
  static auto get_fields(auto& self) { return std::tie(self.cause, self.stage_state); }
};

// Requests a StageProof for the session's stage.
struct StageProofRequest {
  static constexpr MessageType type = MessageType::StageProofRequest;
  static auto get_fields(auto&) { return std::tie(); }
};

// A stage's state, signed by a relay. The viewer forwards it to relays that report another state.
struct StageProof {
  static constexpr MessageType type = MessageType::StageProof;
  std::string token;
  static auto get_fields(auto& self) { return std::tie(self.token); }
};

// A stage command changes only stage_hash, so that a viewer keeps its list of relays.
constexpr std::uint64_t make_directory_version(std::uint32_t relay_hash, std::uint32_t stage_hash) {
  return std::uint64_t{stage_hash} << 32 | relay_hash;
}
constexpr std::uint32_t get_relay_hash(std::uint64_t directory_version) {
  return static_cast<std::uint32_t>(directory_version);
}

// Requests a page of the list of all relays. The first page is followed by the StageList.
struct DirectoryRequest {
  static constexpr MessageType type = MessageType::DirectoryRequest;
  // As first_relay_index, it is answered by a RelayList without other relays, and the StageList.
  static constexpr std::uint32_t only_stages = UINT32_MAX;
  std::uint32_t first_relay_index = 0;
  static auto get_fields(auto& self) { return std::tie(self.first_relay_index); }
};

struct RelayListPage {
  std::uint32_t first_index = 0;
  bool is_last = false;
  static auto get_fields(auto& self) { return std::tie(self.first_index, self.is_last); }
};

struct RelayList {
  static constexpr MessageType type = MessageType::RelayList;
  std::uint64_t directory_version = 0;
  RelayContact sender;
  // Without page, a random sample that alternates between the sender's region and the others. It
  // may include dead relays.
  std::vector<RelayContact> other_relays;
  std::optional<RelayListPage> page;
  static auto get_fields(auto& self) {
    return std::tie(self.directory_version, self.sender, self.other_relays, self.page);
  }
};

struct StageListEntry {
  StageName name;
  StageState state = StageState::Live;
  bool operator==(const StageListEntry&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.name, self.state); }
};

// The stages that the ticket allows, sorted by name. A long list takes several messages.
struct StageList {
  static constexpr MessageType type = MessageType::StageList;
  std::uint64_t directory_version = 0;
  std::uint16_t total_count = 0;
  std::uint16_t first_index = 0;
  std::vector<StageListEntry> stages;
  static auto get_fields(auto& self) {
    return std::tie(self.directory_version, self.total_count, self.first_index, self.stages);
  }
};

// What the viewer displayed since its last report, for the dashboard and the viewing's record. Sent
// about once a second on the active session.
struct PlaybackReport {
  static constexpr MessageType type = MessageType::PlaybackReport;
  std::uint8_t layer_count = 0;               // Of the frame on screen.
  Duration frame_age{};                       // Of that frame when it was first displayed.
  std::uint16_t freeze_count = 0;             // Intervals over 100 ms without a new frame.
  bool is_late = false;                       // Frames arrive too old to be displayed.
  std::optional<PlaybackTiming> timing = {};  // Of the last timed frame.
  PlaybackSummary summary = {};
  static auto get_fields(auto& self) {
    return std::tie(self.layer_count, self.frame_age, self.freeze_count, self.is_late, self.timing,
                    self.summary);
  }
};

}  // namespace voxcast
