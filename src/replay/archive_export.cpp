#include "replay/archive_export.h"

#include <fmt/format.h>
#include <boost/algorithm/string/case_conv.hpp>

#include "archive/coverage_index.h"
#include "archive/form_selector.h"
#include "audio/wav_writer.h"
#include "control/membership_json.h"
#include "formats/parallel_frame_decoder.h"
#include "formats/ply_sequence_writer.h"
#include "formats/vxc_file.h"
#include "replay/gap_report.h"
#include "replay/segment_audio_decoder.h"
#include "replay/staging_directory.h"
#include "replay/supplement_index.h"
#include "replay/web_export.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

// After a machine has died, the seconds that it was committing are reported within this time.
constexpr Duration max_gap_wait = 5s;
constexpr Duration gap_poll_interval = 250ms;
// At 1 fps, jitter can leave one interval without a frame.
constexpr std::uint64_t min_frameless_interval_count = 2;

// For any time of the interval, whether or not it has media.
bool is_near_off_air_media(const Segment& segment, ClusterTime time) {
  constexpr Duration max_distance = 100ms;
  const auto next = std::ranges::lower_bound(segment.off_air_times, time - max_distance);
  return next != segment.off_air_times.end() && *next <= time + max_distance;
}

// For the last capture of segment before time or, if there is none, for its first.
bool is_adjacent_capture_off_air(const Segment& segment, ClusterTime time) {
  const std::vector<ClusterTime> times = segment.list_capture_times();
  if (times.empty()) return false;
  return segment.is_off_air(*std::prev(std::lower_bound(times.begin() + 1, times.end(), time)));
}

class Exporter {
 public:
  Exporter(ArchiveReader& reader, const ReplayRange& range, const ExportOptions& options,
           StageHistory history)
      : reader_(reader), range_(range), options_(options), history_(std::move(history)) {}

  Result<ExportSummary> export_range() {
    VOXCAST_RETURN_IF_ERROR(check_gaps());
    if (has_waited_) {
      // The history is fetched again, since the seconds that arrived during the wait may extend an
      // off-air period.
      Result<StageHistory> history = reader_.fetch_history(range_.stage, &range_);
      VOXCAST_RETURN_IF_ERROR(history);
      history_ = std::move(*history);
    }
    if (options_.format == ExportFormat::Vxc) VOXCAST_RETURN_IF_ERROR(write_vxc());
    if (options_.format == ExportFormat::Wav) VOXCAST_RETURN_IF_ERROR(write_wav());
    if (options_.format == ExportFormat::Ply) VOXCAST_RETURN_IF_ERROR(write_ply());
    if (options_.format == ExportFormat::Web) VOXCAST_RETURN_IF_ERROR(write_web());
    if (options_.format == ExportFormat::Segments) {
      VOXCAST_RETURN_IF_ERROR(visit_segments(options_.consume_segment));
      if (on_air_frame_count_ == 0) return make_empty_range_error();
    }
    return summary_;
  }

 private:
  // For a gap without a history, true if the media on both sides was off air.
  Result<bool> is_gap_off_air(const IntervalRange& gap) {
    if (history_.has_live_time(gap)) return false;
    int off_air_side_count = 0;
    const ReplayRange surroundings{gap.stage, get_interval_start(gap.first_interval_index - 1),
                                   get_interval_start(gap.last_interval_index + 2)};
    const Status status = reader_.visit_segments(surroundings, [&](const SegmentId& id) -> Status {
      if (gap.contains_interval(id.key.interval_index)) return {};
      const auto segment = reader_.find_segment(id);
      VOXCAST_RETURN_IF_ERROR(segment);
      off_air_side_count +=
          *segment &&
          is_adjacent_capture_off_air(**segment, get_interval_start(gap.first_interval_index));
      return {};
    });
    if (!status && status.error().code != ErrorCode::NotFound) return status.error();
    return off_air_side_count == 2;
  }

  Status find_gaps() {
    const auto gaps = reader_.list_gaps(range_.get_intervals());
    VOXCAST_RETURN_IF_ERROR(gaps);
    expected_segment_count_ = range_.get_intervals().count_intervals() - count_intervals(*gaps);
    summary_.gaps.clear();
    for (const IntervalRange& gap : history_.remove_ended_intervals(*gaps)) {
      if (options_.includes_off_air) {
        summary_.gaps.push_back(gap);
        continue;
      }
      const Result<bool> is_omitted = is_gap_off_air(gap);
      VOXCAST_RETURN_IF_ERROR(is_omitted);
      if (!*is_omitted)
        std::ranges::move(history_.remove_off_air_intervals(gap),
                          std::back_inserter(summary_.gaps));
    }
    return {};
  }

  Status check_gaps() {
    if (range_.start_time >= range_.end_time) return make_empty_range_error();
    for (const TimePoint deadline = get_monotonic_time() + max_gap_wait;
         get_monotonic_time() < deadline;) {
      VOXCAST_RETURN_IF_ERROR(find_gaps());
      if (summary_.gaps.empty() || options_.allows_gaps) return {};
      reader_.get_client().get_loop().run_for(gap_poll_interval);
      has_waited_ = true;
    }
    return make_gap_error();
  }

  // For a reported interval of which no node has a copy.
  void add_lost_interval(const SegmentKey& key) {
    const IntervalRange range{key.stage, key.interval_index, key.interval_index};
    if (!options_.includes_off_air && history_.remove_off_air_intervals(range).empty()) return;
    add_gap(range);
  }

  // Seconds with on-air sound but no frame are a gap of the pictures, once those have started.
  void check_for_frames(const Segment& segment) {
    if (options_.format == ExportFormat::Wav || on_air_frame_count_ == 0 ||
        !segment.frames.empty() || !segment.off_air_times.empty())
      return;
    const IntervalIndex index = segment.key.interval_index;
    if (!frameless_range_ || frameless_range_->last_interval_index + 1 != index)
      frameless_range_ = {segment.key.stage, index};
    frameless_range_->last_interval_index = index;
    if (frameless_range_->count_intervals() >= min_frameless_interval_count)
      add_gap(*frameless_range_);
  }

  void add_gap(const IntervalRange& range) {
    CoverageIndex gaps;
    gaps.add_range(range);
    for (const IntervalRange& gap : summary_.gaps) gaps.add_range(gap);
    summary_.gaps = gaps.list_ranges();
  }

  Error make_gap_error() const {
    return make_error(ErrorCode::NotFound,
                      fmt::format("the selected range has {}; --allow-gaps exports the rest",
                                  describe_gaps(summary_.gaps)));
  }

  Error make_empty_range_error() const {
    if (summary_.off_air_frame_count > 0 && on_air_frame_count_ == 0) {
      return make_error(ErrorCode::NotFound,
                        "the selected range was captured off air; --include-off-air exports it");
    }
    return make_error(ErrorCode::NotFound,
                      fmt::format("the selected range has no {}",
                                  options_.format == ExportFormat::Wav ? "sound" : "frame"));
  }

  bool is_selected(const Segment& segment, ClusterTime capture_time) const {
    return range_.contains_time(capture_time) && !segment.is_off_air(capture_time);
  }

  // For a time without an audio packet, which has no mark of its own.
  bool is_missing_sound_omitted(const Segment& segment, ClusterTime time) const {
    if (options_.includes_off_air) return false;
    if (history_.is_off_air(time) || is_near_off_air_media(segment, time)) return true;
    return history_.list_certain_periods(time, time).empty() &&
           is_adjacent_capture_off_air(segment, time);
  }

  Status visit_segments(const std::function<Status(const Segment&)>& write_segment) {
    const auto supplements = SupplementIndex::fetch(reader_, range_);
    VOXCAST_RETURN_IF_ERROR(supplements);
    summary_.supplemented_interval_count = supplements->get_ids().size();
    std::uint64_t segment_count = 0;
    MediaLossCounter loss_counter(reader_, range_, history_, options_.includes_off_air);
    VOXCAST_RETURN_IF_ERROR(reader_.visit_segments(range_, [&](const SegmentId& id) -> Status {
      auto found = reader_.find_segment(id);
      VOXCAST_RETURN_IF_ERROR(found);
      ++segment_count;
      if (!*found) {
        add_lost_interval(id.key);
        return {};
      }
      Segment& segment = **found;
      const Result<bool> has_more_layers = supplements->complete_segment(
          reader_, segment,
          options_.includes_supplements ? SupplementUse::AllLayers : SupplementUse::MissingMedia);
      VOXCAST_RETURN_IF_ERROR(has_more_layers);
      summary_.extendable_interval_count += *has_more_layers;
      const std::vector<ClusterTime> recorded_marks = segment.off_air_times;
      history_.correct_off_air_times(segment);
      if (!options_.includes_off_air) count_unconfirmed_frames(segment, recorded_marks);
      if (options_.includes_off_air) segment.off_air_times.clear();
      count_frames(segment);
      loss_counter.add_segment(segment);
      check_for_frames(segment);
      return write_segment(segment);
    }));
    if (!summary_.gaps.empty() && !options_.allows_gaps) return make_gap_error();
    if (segment_count < expected_segment_count_) {
      return make_error(ErrorCode::NotFound,
                        fmt::format("{} s of the selected range were deleted during the export",
                                    expected_segment_count_ - segment_count));
    }
    summary_.add_loss(loss_counter.compute_loss());
    if (summary_.dropouts.empty() || options_.allows_gaps || options_.format == ExportFormat::Wav)
      return {};
    return make_error(
        ErrorCode::NotFound,
        fmt::format(
            "the selected range lacks {} frames, and has {}; --allow-gaps exports the rest{}",
            summary_.missing_frame_count, describe_dropouts(summary_.dropouts),
            summary_.extendable_interval_count == 0
                ? ""
                : ", and --include-supplements adds what arrived late"));
  }

  void count_unconfirmed_frames(const Segment& segment,
                                const std::vector<ClusterTime>& recorded_marks) {
    for (const ArchivedFrame& frame : segment.frames) {
      const ClusterTime time = get_capture_time(frame);
      summary_.unconfirmed_frame_count += range_.contains_time(time) && segment.is_off_air(time) &&
                                          history_.is_unconfirmed(time) &&
                                          !std::ranges::binary_search(recorded_marks, time);
    }
  }

  void count_frames(const Segment& segment) {
    for (const ArchivedFrame& frame : segment.frames) {
      const ClusterTime capture_time = get_capture_time(frame);
      if (is_selected(segment, capture_time)) {
        ++on_air_frame_count_;
      } else if (range_.contains_time(capture_time)) {
        ++summary_.off_air_frame_count;
      }
    }
  }

  Status write_vxc() {
    Result<VxcWriter> writer = VxcWriter::create(options_.output_path);
    VOXCAST_RETURN_IF_ERROR(writer);
    VOXCAST_RETURN_IF_ERROR(visit_segments([&](const Segment& segment) -> Status {
      for (const AudioPacket& packet : segment.audio_packets) {
        if (!is_selected(segment, packet.capture_time)) continue;
        VOXCAST_RETURN_IF_ERROR(writer->write_audio(packet));
        ++summary_.audio_packet_count;
      }
      TiledFormSelector selector;
      for (const TiledFrame& frame : join_tiles(segment)) {
        if (!is_selected(segment, get_capture_time(frame.layers))) continue;
        // In an earlier release's segment, the first on-air frame may refer to an off-air one.
        const TiledFrame written =
            segment.off_air_times.empty() ? frame : selector.select_forms(frame);
        if (!written.layers.empty())
          VOXCAST_RETURN_IF_ERROR(writer->write_frame(written.layers, written.tiles));
        summary_.reduced_frame_count += written.count_layers() < frame.count_layers();
        ++summary_.frame_count;
      }
      return {};
    }));
    return summary_.frame_count == 0 ? make_empty_range_error() : writer->finish();
  }

  Status write_web() {
    WebExportWriter writer(options_.output_path);
    VOXCAST_RETURN_IF_ERROR(writer.create_directory());
    VOXCAST_RETURN_IF_ERROR(visit_segments([&](const Segment& segment) {
      for (const AudioPacket& packet : segment.audio_packets)
        summary_.audio_packet_count += is_selected(segment, packet.capture_time);
      return writer.write_segment(segment, {range_.start_time, range_.end_time});
    }));
    summary_.frame_count = on_air_frame_count_;
    return summary_.frame_count == 0 ? make_empty_range_error() : writer.finish();
  }

  Status write_wav() {
    StagingDirectory staging(options_.output_path.parent_path());
    VOXCAST_RETURN_IF_ERROR(staging.create_directories());
    auto writer = WavWriter::create(staging.get_path() / options_.output_path.filename(),
                                    range_.end_time - range_.start_time);
    VOXCAST_RETURN_IF_ERROR(writer);
    SegmentAudioDecoder decoder;
    IntervalIndex next_index = range_.get_intervals().first_interval_index;
    const auto write_segment = [&](const Segment& segment) -> Status {
      next_index = segment.key.interval_index + 1;
      for (int slot_index = 0; slot_index < audio_slots_per_segment; ++slot_index) {
        const ClusterTime time =
            get_interval_start(segment.key.interval_index) + slot_index * audio_packet_duration;
        if (!is_selected(segment, time)) continue;
        AudioBlock block;
        if (decoder.decode_block(segment, time, block)) {
          ++summary_.audio_packet_count;
          VOXCAST_RETURN_IF_ERROR(writer->write_block(block));
        } else if (!is_missing_sound_omitted(segment, time)) {
          VOXCAST_RETURN_IF_ERROR(writer->write_block({}));
        }
      }
      return {};
    };
    // A gap becomes silence, so that the sound after it keeps its time.
    const auto write_gaps_before = [&](IntervalIndex end_index) -> Status {
      for (const IntervalRange& gap : summary_.gaps) {
        for (IntervalIndex index = std::max(next_index, gap.first_interval_index);
             index <= gap.last_interval_index && index < end_index; ++index)
          VOXCAST_RETURN_IF_ERROR(write_segment({.key = {gap.stage, index}}));
      }
      return {};
    };
    VOXCAST_RETURN_IF_ERROR(visit_segments([&](const Segment& segment) -> Status {
      VOXCAST_RETURN_IF_ERROR(write_gaps_before(segment.key.interval_index));
      return write_segment(segment);
    }));
    VOXCAST_RETURN_IF_ERROR(write_gaps_before(max_interval_index));
    VOXCAST_RETURN_IF_ERROR(writer->finish());
    return summary_.audio_packet_count == 0 ? make_empty_range_error() : staging.move_files();
  }

  Status write_ply() {
    StagingDirectory staging(options_.output_path);
    VOXCAST_RETURN_IF_ERROR(staging.create_directories());
    const Result<PlySequenceWriter> output = PlySequenceWriter::open(options_.output_path);
    VOXCAST_RETURN_IF_ERROR(output);
    // The frame count is not known until the export ends.
    VOXCAST_RETURN_IF_ERROR(output->check_no_frame_remains(0));
    const Result<PlySequenceWriter> writer = PlySequenceWriter::open(staging.get_path());
    VOXCAST_RETURN_IF_ERROR(writer);
    ParallelFrameDecoder decoder;
    VOXCAST_RETURN_IF_ERROR(visit_segments([&](const Segment& segment) -> Status {
      // The frames before the last selected one are its references.
      std::vector<TiledFrame> frames = join_tiles(segment);
      while (!frames.empty() && !is_selected(segment, get_capture_time(frames.back().layers)))
        frames.pop_back();
      for (const TiledFrame& frame : frames) {
        const bool is_written = is_selected(segment, get_capture_time(frame.layers));
        const auto write_frame = [&, is_written, index = summary_.frame_count](
                                     const Status& status, const PointCloud& points) {
          return status && is_written ? writer->write_frame(index, points) : status;
        };
        VOXCAST_RETURN_IF_ERROR(decoder.add_frame(frame.layers, write_frame, frame.tiles));
        summary_.frame_count += is_written;
      }
      return {};
    }));
    VOXCAST_RETURN_IF_ERROR(decoder.flush());
    return summary_.frame_count == 0 ? make_empty_range_error() : staging.move_files();
  }

  ArchiveReader& reader_;
  const ReplayRange& range_;
  const ExportOptions& options_;
  StageHistory history_;
  bool has_waited_ = false;
  std::uint64_t expected_segment_count_ = 0;
  std::uint64_t on_air_frame_count_ = 0;
  std::optional<IntervalRange> frameless_range_;  // The latest.
  ExportSummary summary_;
};

}  // namespace

Result<ExportFormat> choose_export_format(const std::filesystem::path& output_path) {
  const std::string extension = boost::to_lower_copy(output_path.extension().string());
  if (extension == ".vxc") return ExportFormat::Vxc;
  if (extension == ".wav") return ExportFormat::Wav;
  std::error_code ignored_error;
  if (!output_path.empty() &&
      (extension.empty() || std::filesystem::is_directory(output_path, ignored_error)))
    return ExportFormat::Ply;
  return make_error(ErrorCode::InvalidInput,
                    fmt::format("--output {} has the unknown extension {}; use .vxc, .wav, or "
                                "end it with / for a directory of PLY files",
                                quote_text(output_path.string()), quote_text(extension)));
}

Result<ExportSummary> export_range(ArchiveReader& reader, ReplayRange range,
                                   const ExportOptions& options) {
  reader.cancel_on_termination_signals();
  if (options.format == ExportFormat::Vxc || options.format == ExportFormat::Web)
    range.start_time = get_interval_start(get_interval_index(range.start_time));
  Result<StageHistory> history = reader.fetch_history(range.stage, &range);
  VOXCAST_RETURN_IF_ERROR(history);
  return Exporter(reader, range, options, std::move(*history)).export_range();
}

}  // namespace voxcast
