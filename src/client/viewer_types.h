#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/recorded/seek_target.h"
#include "core/address.h"
#include "core/identity.h"
#include "core/stage_state.h"
#include "core/time.h"
#include "delivery/receiver/block_assembler.h"
#include "transport/transport.h"

namespace voxcast {

class PartReader;

struct ViewerOptions {
  // The first is contacted first. Relays name further relays, so one address is enough.
  std::vector<Address> relay_addresses;
  std::string ticket;
  StageName stage;  // Empty: the relay picks the first stage that the ticket allows.
  TransportKind transport_kind = TransportKind::Datagram;
  bool has_websocket_fallback = true;  // Also try WebSocket while no datagram handshake completes.
  bool uses_web_addresses = false;     // Reach relays at their public web origin, as browsers must.
  Duration retry_interval = 1s;        // After a refusal, unless the relay asks for a longer one.
  PayloadMode payload_mode = PayloadMode::Keep;
  std::uint64_t seed = 0;  // Must differ between runs: the viewer id derives from it.
  // Optional: get_resume_token() of an earlier run with this ticket, which may have expired since.
  std::string resume_token;
  std::optional<SeekTarget> start_position;  // Absent: live.
  // If set, the viewer contacts no relay and plays this recording. It must outlive the viewer.
  PartReader* part_reader = nullptr;
};

enum class ViewerState : std::uint8_t {
  Connecting,   // No frame of the requested stage yet.
  Playing,      // Fresh frames arrive.
  Full,         // Refused for lack of capacity; retries by itself.
  Interrupted,  // Frames stopped; recovers by itself.
  OffAir,       // The stage is in rehearsal or on hold.
  Ended,        // The show has ended.
  Denied,       // The ticket or the stage name was rejected.
  TooFar,       // Refused, since no relay could deliver frames in time; retries by itself.
  // Only while the viewer is not live.
  Paused,
  Buffering,    // Waits for the recording; continues by itself.
  NoRecording,  // The stage does not allow rewinding, or has no such show or position.
};

// Returns the lower-case name that JSON output and the browser use.
std::string_view get_viewer_state_name(ViewerState state);

// Counters run from construction. Trivially copyable, so that threads can exchange snapshots.
struct ViewerStatistics {
  ViewerState state = ViewerState::Connecting;
  StageState stage_state = StageState::Live;
  bool is_late = false;  // The state is Connecting or Interrupted because frames arrive too old.
  TransportKind transport_kind = TransportKind::Datagram;  // Of the session that carries media.

  std::optional<TimePoint> first_response_time;  // First admission or explicit refusal.
  std::optional<TimePoint> admission_time;       // First admission.
  TimePoint join_request_time;                   // Start of the join attempt that was admitted.
  std::uint32_t refusal_count = 0;               // Entries into Full or TooFar, and their retries.
  std::uint32_t redirect_count = 0;
  std::uint32_t eviction_count = 0;  // Times that an admitted viewer entered Full or Denied.
  std::uint32_t failover_count = 0;
  std::uint32_t standby_count = 0;  // Idle sessions that are ready to take over.
  std::uint32_t stage_switch_count = 0;

  bool is_live = true;      // False from a pause or a seek until the return to live.
  bool can_rewind = false;  // The stage has `rewind = true`.
  // The viewer is too far away or often interrupted, and could play a few seconds behind instead.
  bool is_delay_offered = false;
  std::uint32_t seek_count = 0;  // Includes each change of is_live.
  ClusterTime show_start_time;   // Capture time of the recording's start; zero if it is unknown.
  Duration recorded_duration{};  // From show_start_time to the end of what can be played.
  Duration position{};           // From show_start_time. While live, it is recorded_duration.

  std::uint64_t received_size = 0;  // Message bytes from all relays.
  std::uint64_t decoded_frame_count = 0;
  std::uint64_t decode_error_count = 0;
  std::uint8_t full_layer_count = 0;  // Layers of the stream at full detail.
  Duration decode_duration{};         // Of the last frame.
  Duration round_trip_time{};
  Duration clock_error{};
  Duration playout_delay{};  // From capture to playout.
};

}  // namespace voxcast
