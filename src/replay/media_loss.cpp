#include "replay/media_loss.h"

#include "archive/coverage_index.h"
#include "archive/tiled_frame.h"

namespace voxcast {
namespace {

// A busy encoder drops single frames in ordinary shows. Half of the rate is the minimum of P5.
constexpr Duration dropout_window = 1s;
constexpr Duration min_dropout_duration = dropout_window / 2;
// The sound of a recording that stops may end this long before its frames.
constexpr Duration max_audio_lag = 500ms;

// Returns the time of period, in which the stage was ended, and the startup of the next show if run
// spans both.
auto make_ended_span(const StagePeriod& period, const MissingRun& run) {
  const bool ends_at_startup = run.previous_time < period.end_time &&
                               run.next_time - max_startup_duration <= period.end_time;
  return make_time_span(period.start_time, ends_at_startup ? ClusterTime::max() : period.end_time);
}

// Counts the captures of run whose nominal times are in times.
std::uint64_t count_captures(const MissingRun& run, const auto& times) {
  const auto count_before = [&](std::int64_t time_us) {
    return std::min<std::uint64_t>(
        run.count, (ClusterTime(Duration(time_us - 1)) - run.previous_time) / run.interval);
  };
  std::uint64_t count = 0;
  for (const auto& span : times) count += count_before(span.upper()) - count_before(span.lower());
  return count;
}

std::vector<IntervalRange> find_dropouts(const StageName& stage, const auto& missing_time) {
  CoverageIndex dropouts;
  for (const auto& span : missing_time) {
    const ClusterTime start_time{Duration(span.lower())};
    const auto window =
        missing_time & make_time_span(start_time, std::max(start_time + dropout_window,
                                                           ClusterTime(Duration(span.upper()))));
    if (Duration(boost::icl::length(window)) < min_dropout_duration) continue;
    dropouts.add_range({stage, get_interval_index(start_time),
                        get_interval_index(ClusterTime(Duration(boost::icl::last(window))))});
  }
  return dropouts.list_ranges();
}

// A segment outside the range that cannot be read does not fail the command.
std::optional<Segment> read_adjacent_segment(ArchiveReader& reader, const StageHistory& history,
                                             const SegmentKey& key) {
  std::optional<Segment> segment = reader.try_read_interval(key);
  if (segment) history.correct_off_air_times(*segment);
  return segment;
}

}  // namespace

void MediaLoss::add_loss(const MediaLoss& other) {
  missing_frame_count += other.missing_frame_count;
  partial_frame_count += other.partial_frame_count;
  missing_audio_packet_count += other.missing_audio_packet_count;
  dropouts.insert(dropouts.end(), other.dropouts.begin(), other.dropouts.end());
  missing_tile_frame_count += other.missing_tile_frame_count;
  std::ranges::copy(other.missing_tile_ranges, std::back_inserter(missing_tile_ranges));
}

MediaLossCounter::MediaLossCounter(ArchiveReader& reader, const ReplayRange& range,
                                   const StageHistory& history, bool includes_off_air)
    : range_(range), history_(history), includes_off_air_(includes_off_air) {
  const auto [stage, first_index, last_index] = range.get_intervals();
  next_segment_ = read_adjacent_segment(reader, history, {stage, last_index + 1});
  const std::optional<Segment> previous_segment =
      first_index == 0 ? std::nullopt
                       : read_adjacent_segment(reader, history, {stage, first_index - 1});
  if (previous_segment) add_segment(*previous_segment);
  const bool has_previous_frame = previous_segment && !previous_segment->frames.empty();
  const bool has_next_frame = next_segment_ && !next_segment_->frames.empty();
  if (has_previous_frame && has_next_frame) return;
  // Frames were also due next to a gap of the same show.
  const Result<std::vector<Show>> shows = reader.list_shows();
  if (!shows) return;
  for (const Show& show : *shows) {
    if (show.stage != stage || !show.contains_interval(first_index)) continue;
    if (!has_previous_frame && show.first_interval_index < first_index)
      frames_.add_frame(get_interval_start(first_index - 1));
    precedes_gap_ = !has_next_frame && show.last_interval_index > last_index;
  }
}

void MediaLossCounter::add_segment(const Segment& segment) {
  for (const TiledFrame& frame : join_tiles(segment)) {
    const ClusterTime time = get_capture_time(frame.layers);
    if (!last_frame_time_) {
      first_frame_time_ = time;
      add_late_start(time);
    }
    frames_.add_frame(time);
    last_frame_time_ = time;
    if (is_omitted(segment, time)) {
      omitted_frame_times_.push_back(time);
    } else if (range_.contains_time(time)) {
      const FrameRecord record = describe_frame(frame);
      loss_.partial_frame_count += record.layer_count < record.full_layer_count;
      if (lacks_tile(frame)) add_missing_tile(segment.key);
    }
  }
  for (const AudioPacket& packet : segment.audio_packets) {
    const ClusterTime time = packet.capture_time;
    const ClusterTime previous_time = std::exchange(last_audio_time_, time).value_or(time);
    const bool was_omitted = std::exchange(is_last_audio_omitted_, is_omitted(segment, time));
    if (!first_audio_time_) {
      first_audio_time_ = time;
      if (first_frame_time_ && time > *first_frame_time_ + max_startup_duration)
        add_silence(*first_frame_time_, time, is_frame_omitted(*first_frame_time_),
                    is_last_audio_omitted_);
    }
    if (!first_included_audio_time_ && !is_last_audio_omitted_) first_included_audio_time_ = time;
    add_silence(previous_time, time, was_omitted, is_last_audio_omitted_);
  }
}

void MediaLossCounter::add_missing_tile(const SegmentKey& key) {
  ++loss_.missing_tile_frame_count;
  std::vector<IntervalRange>& ranges = loss_.missing_tile_ranges;
  if (ranges.empty() || ranges.back().last_interval_index + 1 < key.interval_index)
    ranges.push_back({key.stage, key.interval_index});
  ranges.back().last_interval_index = key.interval_index;
}

void MediaLossCounter::add_silence(ClusterTime previous_time, ClusterTime next_time,
                                   bool is_previous_omitted, bool is_next_omitted) {
  const std::int64_t count = (next_time - previous_time) / audio_packet_duration - 1;
  if (count <= 0) return;
  const MissingRun run{previous_time, next_time, audio_packet_duration,
                       static_cast<std::uint64_t>(count)};
  loss_.missing_audio_packet_count +=
      count_captures(run, find_expected_time(run, is_previous_omitted, is_next_omitted));
}

void MediaLossCounter::add_late_start(ClusterTime first_frame_time) {
  if (!first_audio_time_ || first_frame_time <= *first_audio_time_ + max_startup_duration) return;
  // If all of the sound so far is omitted, the history decides from when frames were due.
  if (!first_included_audio_time_) omitted_frame_times_.push_back(*first_audio_time_);
  frames_.add_frame(first_included_audio_time_.value_or(*first_audio_time_));
}

MediaLoss MediaLossCounter::compute_loss() {
  if (next_segment_) add_segment(*next_segment_);
  if (!last_frame_time_) return loss_;
  if (last_audio_time_ && *last_frame_time_ > *last_audio_time_ + max_audio_lag) {
    add_silence(*last_audio_time_, *last_frame_time_, is_last_audio_omitted_,
                is_frame_omitted(*last_frame_time_));
  }
  // Frames were due until the next state change. One that is later than this follows idle time.
  for (const TimelinePeriod& period :
       history_.list_certain_periods(*last_frame_time_, range_.end_time + segment_duration)) {
    if (period.start_time > *last_frame_time_ && period.state != StageState::Live &&
        period.has_exact_start)
      frames_.add_frame(period.start_time);
  }
  if (precedes_gap_) frames_.add_frame(range_.end_time + segment_duration);
  TimeSet missing_time;
  for (const MissingRun& run : frames_.list_missing_runs()) {
    const TimeSet times = find_expected_time(run, is_frame_omitted(run.previous_time),
                                             is_frame_omitted(run.next_time));
    loss_.missing_frame_count += count_captures(run, times);
    missing_time += times;
  }
  loss_.dropouts = find_dropouts(range_.stage, missing_time);
  return loss_;
}

TimeSet MediaLossCounter::find_expected_time(const MissingRun& run, bool is_previous_omitted,
                                             bool is_next_omitted) const {
  const std::vector<TimelinePeriod> periods =
      history_.list_certain_periods(run.previous_time, run.next_time);
  // Where the state is unknown, the marks of the adjacent media decide.
  const bool is_next_state_known = !periods.empty() && periods.back().end_time > run.next_time;
  TimeSet times;
  if (!is_previous_omitted && (!is_next_omitted || is_next_state_known))
    times += make_time_span(run.previous_time, run.next_time);
  for (const StagePeriod& period : periods) {
    if (period.state == StageState::Live || includes_off_air_) {
      times += make_time_span(period.start_time, period.end_time);
    } else {
      times -= make_time_span(period.start_time, period.end_time);
    }
  }
  for (const StagePeriod& period : periods) {
    if (period.state == StageState::Ended) times -= make_ended_span(period, run);
  }
  for (const StagePeriod& period : history_.list_idle_periods())
    times -= make_ended_span(period, run);
  return times & make_time_span(std::max(run.previous_time + run.interval, range_.start_time),
                                std::min(run.next_time, range_.end_time));
}

}  // namespace voxcast
