#include "cli/replay_actions.h"

#include <fmt/chrono.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "control/json_types.h"
#include "control/membership_json.h"
#include "node/provisioning.h"
#include "replay/archive_verifier.h"
#include "replay/frame_listing.h"
#include "replay/gap_report.h"
#include "runtime/standard_output.h"

namespace voxcast {
namespace {

using Json = nlohmann::json;

constexpr double unlimited_duration_s = 1e9;

void print_result(const ReplayOptions& options, const Json& json, const std::string& text) {
  fmt::print("{}\n", options.prints_json ? dump_json(json) : text);
}

Status print_frames(const ReplayOptions& options, const StageName& stage,
                    const std::vector<ListedFrame>& frames) {
  for (const ListedFrame& frame : frames) {
    const std::string hash = fmt::format("{:016x}", frame.hash);
    print_result(
        options,
        {{"stage", stage},
         {"capture_time_us", frame.capture_time},
         {"hash", hash},
         {"layer_count", frame.layer_count},
         {"full_layer_count", frame.full_layer_count},
         {"is_from_supplement", frame.is_from_supplement}},
        fmt::format("{}  {}  {:2}/{} layers  {}", frame.capture_time.time_since_epoch().count(),
                    hash, frame.layer_count, frame.full_layer_count, stage));
  }
  return flush_standard_output();
}

Json make_gap_list(const std::vector<IntervalRange>& gaps) {
  Json list = Json::array();
  for (const IntervalRange& gap : gaps) {
    list.push_back({{"stage", gap.stage},
                    {"start_time_us", get_interval_start(gap.first_interval_index)},
                    {"duration_s", gap.count_intervals()}});
  }
  return list;
}

// Adds what the recording lacks to the result.
void print_result_with_loss(const ReplayOptions& options, Json json, std::string text,
                            const std::vector<IntervalRange>& gaps, const MediaLoss& loss) {
  json.update({{"missing_frame_count", loss.missing_frame_count},
               {"partial_frame_count", loss.partial_frame_count},
               {"missing_tile_frame_count", loss.missing_tile_frame_count},
               {"missing_tiles", make_gap_list(loss.missing_tile_ranges)},
               {"missing_audio_packet_count", loss.missing_audio_packet_count},
               {"dropouts", make_gap_list(loss.dropouts)},
               {"gaps", make_gap_list(gaps)}});
  if (!gaps.empty()) text += "\nGaps: " + describe_gaps(gaps);
  if (loss.missing_frame_count > 0)
    text += fmt::format("\nThe recording lacks {} frames", loss.missing_frame_count);
  if (!loss.dropouts.empty()) text += ", and has " + describe_dropouts(loss.dropouts);
  if (loss.partial_frame_count > 0)
    text += fmt::format("\nThe recording lacks layers of {} frames", loss.partial_frame_count);
  if (loss.missing_tile_frame_count > 0)
    text +=
        ", and " + describe_missing_tiles(loss.missing_tile_frame_count, loss.missing_tile_ranges);
  if (loss.missing_audio_packet_count > 0)
    text += fmt::format("\nThe recording lacks {:.2f} s of sound",
                        to_seconds(loss.missing_audio_packet_count * audio_packet_duration));
  print_result(options, json, text);
}

}  // namespace

Result<ReplayRange> select_one_range(ArchiveReader& reader, const ReplayOptions& options) {
  const auto ranges = reader.resolve_selection(options.selection);
  VOXCAST_RETURN_IF_ERROR(ranges);
  for (const ReplayRange& range : *ranges) {
    if (range.stage == ranges->back().stage) continue;
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("both stage {} and stage {} match; choose one with --stage",
                                  quote_text(range.stage), quote_text(ranges->back().stage)));
  }
  return ranges->back();
}

Status run_replay_list(ArchiveReader& reader, const ReplayOptions& options) {
  const Result<std::vector<Show>> shows = reader.list_shows();
  VOXCAST_RETURN_IF_ERROR(shows);
  Json entries = Json::array();
  std::string table = fmt::format("{:<12} {:<20} {:<9} STAGE", "SHOW", "START (UTC)", "DURATION");
  for (const Show& show : *shows) {
    const Result<ShowDescription> description = reader.describe_show(show);
    VOXCAST_RETURN_IF_ERROR(description);
    const auto& [interval_count, gaps] = *description;
    const auto duration = std::chrono::floor<std::chrono::seconds>(
        get_interval_start(interval_count).time_since_epoch());
    const auto start = static_cast<std::time_t>(
        to_seconds(get_interval_start(show.first_interval_index).time_since_epoch()));
    entries.push_back({{"show", show.first_interval_index},
                       {"stage", show.stage},
                       {"start_time_us", get_interval_start(show.first_interval_index)},
                       {"duration_s", duration.count()},
                       {"gaps", make_gap_list(gaps)}});
    table += fmt::format("\n{:<12} {:%F %T}  {:02}:{:%M:%S}  {}", show.first_interval_index,
                         fmt::gmtime(start), duration / 1h, duration, show.stage);
    if (!gaps.empty()) table += "\n  Gaps: " + describe_gaps(gaps);
  }
  print_result(options, {{"shows", entries}}, table);
  return {};
}

Status run_replay_frames(ArchiveReader& reader, const ReplayOptions& options) {
  const Result<ReplayRange> range = select_one_range(reader, options);
  VOXCAST_RETURN_IF_ERROR(range);
  return visit_frames(reader, *range, std::bind_front(print_frames, std::cref(options)));
}

Status run_replay_follow(ArchiveReader& reader, const ReplayOptions& options) {
  const Duration duration =
      from_seconds(options.selection.duration_s.value_or(unlimited_duration_s));
  return follow_frames(reader, options.selection.stage, duration,
                       std::bind_front(print_frames, std::cref(options)));
}

Status run_replay_verify(ArchiveReader& reader, const ReplayOptions& options) {
  const auto ranges = reader.resolve_selection(options.selection);
  VOXCAST_RETURN_IF_ERROR(ranges);
  const Result<ArchiveVerification> result = verify_archive(reader, *ranges);
  VOXCAST_RETURN_IF_ERROR(result);
  print_result_with_loss(
      options,
      {{"segment_count", result->segment_count},
       {"frame_count", result->frame_count},
       {"audio_packet_count", result->audio_packet_count},
       {"under_replicated_segment_count", result->under_replicated_segment_count},
       {"repaired_copy_count", result->repaired_copy_count},
       {"failures", result->failures}},
      fmt::format("Checked {} frames and {} audio packets in {} segments: {} failed, {} "
                  "lacked a copy, {} copies repaired",
                  result->frame_count, result->audio_packet_count, result->segment_count,
                  result->failures.size(), result->under_replicated_segment_count,
                  result->repaired_copy_count),
      result->gaps, *result);
  if (result->failures.empty()) return {};
  return make_error(ErrorCode::Corrupt, fmt::format("{}", fmt::join(result->failures, "\n")));
}

Status run_replay_export(ArchiveReader& reader, const ReplayOptions& options) {
  ExportOptions export_options = options.export_options;
  const Result<ExportFormat> format = options.exports_for_web
                                          ? ExportFormat::Web
                                          : choose_export_format(export_options.output_path);
  VOXCAST_RETURN_IF_ERROR(format);
  export_options.format = *format;
  const Result<ReplayRange> range = select_one_range(reader, options);
  VOXCAST_RETURN_IF_ERROR(range);
  const Result<ExportSummary> summary = export_range(reader, *range, export_options);
  VOXCAST_RETURN_IF_ERROR(summary);
  const std::string amount =
      *format == ExportFormat::Wav
          ? fmt::format("{:.1f} s of sound",
                        to_seconds(summary->audio_packet_count * audio_packet_duration))
          : fmt::format("{} frames", summary->frame_count);
  std::string text = fmt::format("Wrote {} to {}", amount, export_options.output_path.string());
  if (summary->off_air_frame_count > 0)
    text += fmt::format("\nOmitted the time of {} off-air frames", summary->off_air_frame_count);
  if (summary->reduced_frame_count > 0)
    text += fmt::format(", and the layers of {} frames that refer to them",
                        summary->reduced_frame_count);
  if (summary->off_air_frame_count > 0) text += "; --include-off-air adds them";
  if (summary->unconfirmed_frame_count > 0)
    text += fmt::format(
        "\n{} of the omitted frames were recorded as on air, but follow an off-air command, and "
        "no later `stage live` is known to precede them",
        summary->unconfirmed_frame_count);
  if (summary->extendable_interval_count > 0)
    text += fmt::format(
        "\nThe archive holds more of {} s than was reported; --include-supplements adds it",
        summary->extendable_interval_count);
  print_result_with_loss(options,
                         {{"frame_count", summary->frame_count},
                          {"audio_packet_count", summary->audio_packet_count},
                          {"off_air_frame_count", summary->off_air_frame_count},
                          {"unconfirmed_frame_count", summary->unconfirmed_frame_count},
                          {"reduced_frame_count", summary->reduced_frame_count},
                          {"supplemented_second_count", summary->supplemented_interval_count}},
                         text, summary->gaps, *summary);
  return {};
}

Status run_replay_broadcast(ArchiveReader& reader, const ReplayOptions& options) {
  const Result<ReplayRange> range = select_one_range(reader, options);
  VOXCAST_RETURN_IF_ERROR(range);
  // Checked before the rebroadcast adds its stage, which a missing certificate would leave behind.
  VOXCAST_RETURN_IF_ERROR(load_node_credentials(reader.get_client().get_config(),
                                                {Role::Rig, options.rebroadcast.rig_name}));
  // The rig logs before it starts, and standard output has only the result.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("rebroadcast"));
  RebroadcastOptions rebroadcast = options.rebroadcast;
  const StageName& target = rebroadcast.target_stage;
  rebroadcast.handle_start = [&] {
    print_result(options, {{"stage", target}},
                 fmt::format("Broadcasting on stage {}; press Ctrl-C to stop", quote_text(target)));
    std::fflush(stdout);
  };
  return rebroadcast_show(reader.get_client(), *range, rebroadcast);
}

Status run_replay_delete(ArchiveReader& reader, const ReplayOptions& options) {
  const IntervalIndex show_id = *options.selection.show_id;
  VOXCAST_RETURN_IF_ERROR(reader.delete_show(*options.selection.stage, show_id));
  print_result(options, {{"deleted_show", show_id}}, fmt::format("Deleted show {}", show_id));
  return {};
}

}  // namespace voxcast
