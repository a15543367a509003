#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/result.h"
#include "harness/scenario/record/display_log.h"
#include "harness/scenario/record/timing_record.h"

// What a harness observed in one run, on its own clock. Metrics are computed from this and the
// plan.
namespace voxcast {

struct SessionRecord {
  Interval interval;                     // From the first join request to the leave.
  std::optional<RunTime> response_time;  // Of the first admission or explicit refusal.
  Duration max_response_delay{};         // Over all the answered join requests.
  std::optional<RunTime> admission_time;
  RunTime accepted_request_time{};  // Start of the join attempt that was admitted.
  std::optional<RunTime> eviction_time;
  std::uint32_t viewer_tag = 0;  // As in PlaybackTiming.
  bool operator==(const SessionRecord&) const = default;
};

// Why a viewer displayed no frame for a second. The first cause that applies is recorded.
enum class FreezeCause : std::uint8_t {
  Refused,         // It has no primary relay, and was refused.
  NoSession,       // It has no primary relay, and none has answered.
  LateFrames,      // It decoded frames, but after their deadline.
  NoAnswer,        // Nothing arrived.
  SlowAnswers,     // The round trip to the primary is max_round_trip_time or more.
  NoSource,        // The primary reports that it has no frames.
  NoTimelyFrames,  // The primary has frames, but none arrived complete and in time.
};
constexpr FreezeCause get_max_value(FreezeCause) { return FreezeCause::NoTimelyFrames; }
inline constexpr std::string_view freeze_cause_names[] = {
    "refused",      "no_session", "late_frames",     "no_answer",
    "slow_answers", "no_source",  "no_timely_frames"};

struct FreezeSample {
  RunTime time{};
  Duration frozen_duration{};  // Since the last frame, or the join request.
  FreezeCause cause = FreezeCause::Refused;
  std::string state;  // Of the client and its sessions, as text.
  bool operator==(const FreezeSample&) const = default;
};

struct ViewerRecord {
  int viewer_index = 0;
  std::vector<SessionRecord> sessions;
  DisplayLog frames;
  std::vector<Interval> audio_gaps;           // Runs of concealed or missing audio.
  std::vector<std::uint32_t> received_sizes;  // Bytes on the link in each second of the run.
  bool is_in_invalid_part = false;            // Its load generator's own run was invalid.
  std::vector<Interval> seeks;  // From each request to its first frame, or to the leave.
  std::vector<FreezeSample> freeze_samples = {};
  bool operator==(const ViewerRecord&) const = default;
};

inline void add_received_size(std::vector<std::uint32_t>& sizes, RunTime time, std::size_t size) {
  const std::size_t second = time / 1s;
  if (second >= sizes.size()) sizes.resize(second + 1);
  sizes[second] += size;
}

// A simulated tile consists of some slices of its capture's ContentSample.
struct SimulatedTile {
  FrameId frame_id;
  SliceMask slices = 0;
  bool operator==(const SimulatedTile&) const = default;
};

struct CaptureRecord {
  ClusterTime timestamp;         // As stamped by a rig. Frames are matched to the nearest one.
  RunTime time{};                // The true instant of the capture.
  std::int64_t frame_index = 0;  // Counted from time 0, through all cycles.
  std::vector<SimulatedTile> tiles = {};  // Only of a simulation, which is never serialized.
  bool operator==(const CaptureRecord&) const = default;
};

// captures is in order of timestamp. Returns null if none is within max_distance.
const CaptureRecord* find_nearest_capture(std::span<const CaptureRecord> captures,
                                          ClusterTime timestamp, Duration max_distance);

// One image that a rig process of a load test has published.
struct RigImageRecord {
  std::int64_t frame_index = 0;
  int node_index = 0;
  ClusterTime timestamp;
  RunTime capture_time{};
  Duration output_delay{};  // Beyond the sensor's latency.
  bool operator==(const RigImageRecord&) const = default;
};

struct FaultRecord {
  int event_index = 0;  // In Plan::events.
  Interval interval;
  std::vector<int> node_indices;
  bool operator==(const FaultRecord&) const = default;
};

// A stage_hold of the first stage.
struct HoldRecord {
  Interval interval;  // From the start of the hold command until every node is live again.
  // From when every node is on hold until the start of the command to go live.
  Interval confirmed{infinite_run_time};
  // From when the hold is stored and one node has it, until the start of the command to go live.
  Interval issued{infinite_run_time};
  RunTime live_time = infinite_run_time;  // When the same is true of the command to go live.
  bool operator==(const HoldRecord&) const = default;
};

// What became of one captured frame in the archive.
struct ArchivedFrameRecord {
  RunTime capture_time{};
  bool is_reported = false;    // Reported archived within 2 s of the end of the run.
  bool is_complete = false;    // Has every layer.
  bool is_mismatched = false;  // Reported at any time, but missing or different in a replay.
  // Whether `replay export` includes it. Absent unless the run has a stage_hold of its stage.
  std::optional<bool> is_exported;
  bool operator==(const ArchivedFrameRecord&) const = default;
};

// The encoders' traffic in one second of the run.
struct EncoderTrafficRecord {
  std::uint64_t egress_size = 0;
  std::optional<std::uint64_t> keyframe_request_count;  // Absent if it was not measured.
  bool operator==(const EncoderTrafficRecord&) const = default;
};

struct RunRecord {
  std::string engine;                        // "loadtest" or "simulate".
  std::vector<std::string> invalid_reasons;  // Empty for a valid run.
  std::vector<std::string> exited_nodes;  // Those that exited by themselves, which fails the run.
  std::vector<std::vector<CaptureRecord>> captures;  // By stage, in order of timestamp.
  std::vector<ViewerRecord> viewers;
  std::vector<FaultRecord> faults;
  std::vector<ArchivedFrameRecord> archived_frames;   // One per capture; empty without an archive.
  std::vector<EncoderTrafficRecord> encoder_traffic;  // By second.
  std::map<std::string, std::vector<double>> peak_memory_sizes;  // By node, then cycle; 0 if down.
  std::map<std::string, double> diagnostics;  // Figures of the engine's own, for the report.
  std::vector<HoldRecord> holds;  // Only the simulator has any, so they are not serialized.
  TimingRecord timings;
  std::vector<RigImageRecord> rig_images;
  bool operator==(const RunRecord&) const = default;
};

constexpr const char* viewer_delivered_rate_name = "viewer_delivered_mbps";
constexpr const char* viewer_socket_drop_count_name = "viewer_socket_drop_count";

Bytes serialize_run_record(const RunRecord& record);
Result<RunRecord> parse_run_record(ByteSpan bytes);
// Adds part, which ran other viewers or rigs of the same plan with the same time 0. Diagnostics of
// traffic, CPU use and counts are added; of the others, the larger value is kept. Fails if a viewer
// is in both.
Status merge_run_record(RunRecord& record, RunRecord part);

}  // namespace voxcast
