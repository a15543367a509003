#pragma once

#include "archive/segment_record.h"
#include "core/stage_state.h"

namespace voxcast {

// A stage's recording is divided into shows at each break between shows, and wherever segments
// and live time are further apart than this.
inline constexpr IntervalIndex max_intervals_between_segments = 300;
// Encoders and rigs need up to this long to start.
inline constexpr Duration max_startup_duration = 2s;

struct IntervalRange {
  StageName stage;
  IntervalIndex first_interval_index = 0;
  IntervalIndex last_interval_index = 0;
  bool contains_interval(IntervalIndex index) const {
    return first_interval_index <= index && index <= last_interval_index;
  }
  std::uint64_t count_intervals() const { return last_interval_index - first_interval_index + 1; }
  auto operator<=>(const IntervalRange&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.stage, self.first_interval_index, self.last_interval_index);
  }
};

std::uint64_t count_intervals(const std::vector<IntervalRange>& gaps);

// first_interval_index identifies a show within its stage.
using Show = IntervalRange;

// The time between two consecutive state changes of a stage.
struct StagePeriod {
  ClusterTime start_time;  // In an event, zero for the initial state or an estimated change.
  ClusterTime end_time;
  StageState state = StageState::Ended;
  auto operator<=>(const StagePeriod&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.start_time, self.end_time, self.state);
  }
};

// A fact about a stage's shows that its segments do not hold. None is ever removed.
struct ShowEvent {
  enum class Kind : std::uint8_t {
    Deletion,  // A tombstone for range.
    // Start, Period and EstimatedStart are of earlier releases. See migration/legacy_history.h.
    Start,  // No show has intervals both before and from range.first_interval_index.
    // range holds the intervals that period touches. An empty period is a change to its state with
    // an estimated time.
    Period,
    Idle,  // The stage was live in range, but no encoder captured anything.
    // A Start after the recording that contains range.first_interval_index, and after each that
    // ends before range.last_interval_index, the command's wall time.
    EstimatedStart,
    Dropped,  // A spool has dropped range, which is therefore part of a show and never idle.
    Command,  // body is a StageEntry. These two kinds use only the stage of range.
    Stamp,    // body is a StageStamp that dates its command.
  };
  IntervalRange range;
  Kind kind = Kind::Deletion;
  StagePeriod period{};  // Only for Kind::Period.
  std::string body{};
  auto operator<=>(const ShowEvent&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.range, self.kind, self.period, self.body);
  }
};

constexpr ShowEvent::Kind get_max_value(ShowEvent::Kind) { return ShowEvent::Kind::Stamp; }

// Unique among the events of one stage and kind.
std::string format_event_name(const ShowEvent& event);
// The body of an event file.
std::string serialize_event(const ShowEvent& event);
Result<ShowEvent> parse_event(const std::string& body);

}  // namespace voxcast
