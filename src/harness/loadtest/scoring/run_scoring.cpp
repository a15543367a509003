#include "harness/loadtest/scoring/run_scoring.h"

#include <tbb/parallel_for_each.h>

#include <fmt/format.h>

#include "codec/frame_units.h"
#include "harness/loadtest/scoring/recorded_quality.h"
#include "harness/scenario/report/report.h"

namespace voxcast {
namespace {

// Beyond this share, the scores describe the recording more than the product.
constexpr double max_unrecorded_fraction = 0.05;

std::string get_scale_diagnostic_name(int layer_index) {
  return fmt::format("decode_time_scale_layer_{:02}", layer_index);
}

// A layer without an entry has the scale of the layer below.
DecodeTimeScales load_decode_time_scales(const RunRecord& record) {
  DecodeTimeScales scales;
  double scale = 1;
  for (int layer = 0; layer < max_layer_count; ++layer) {
    const auto entry = record.diagnostics.find(get_scale_diagnostic_name(layer));
    if (entry != record.diagnostics.end()) scale = entry->second;
    scales[layer] = scale;
  }
  return scales;
}

Result<RunRecord> load_record(const RunDirectory& part) {
  const Result<Bytes> bytes = read_file(part.get_record_path());
  VOXCAST_RETURN_IF_ERROR(bytes);
  Result<RunRecord> record = parse_run_record(*bytes);
  VOXCAST_RETURN_IF_ERROR(record);
  for (ViewerRecord& viewer : record->viewers)
    viewer.is_in_invalid_part = !record->invalid_reasons.empty();
  return record;
}

// A rig that is in two parts would change what the frames are compared with.
Status check_rig_images(const Plan& plan, std::span<const RigImageRecord> images) {
  std::map<int, std::int64_t> last_frame_indices;
  for (const RigImageRecord& image : images) {
    const auto [last, is_first] =
        last_frame_indices.try_emplace(image.node_index, image.frame_index);
    if (!is_first && std::exchange(last->second, image.frame_index) >= image.frame_index)
      return make_error(ErrorCode::InvalidInput,
                        plan.nodes.at(image.node_index).name + " is in two parts");
  }
  return {};
}

Result<RunRecord> merge_parts(const Plan& plan, std::span<const RunDirectory> parts) {
  Result<RunRecord> record = load_record(parts.front());
  VOXCAST_RETURN_IF_ERROR(record);
  if (record->captures.size() != plan.stages.size()) {
    return make_error(ErrorCode::InvalidInput,
                      parts.front().path.string() + " is not part 0 of a run of this scale");
  }
  for (const RunDirectory& part : parts.subspan(1)) {
    Result<RunRecord> part_record = load_record(part);
    VOXCAST_RETURN_IF_ERROR(part_record);
    if (part_record->diagnostics[start_time_diagnostic_name] !=
        record->diagnostics[start_time_diagnostic_name]) {
      return make_error(ErrorCode::InvalidInput,
                        fmt::format("{} and {} have different start times",
                                    parts.front().path.string(), part.path.string()));
    }
    for (std::string& reason : part_record->invalid_reasons)
      reason.insert(0, part.path.filename().string() + ": ");
    VOXCAST_RETURN_IF_ERROR(merge_run_record(*record, std::move(*part_record)));
  }
  if (record->viewers.size() != plan.viewers.size()) {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("the parts have {} viewers, expected viewer_count {}",
                                  record->viewers.size(), plan.viewers.size()));
  }
  if (const double count = record->diagnostics[rig_count_diagnostic_name];
      count != static_cast<double>(plan.get_node_indices(Role::Rig).size())) {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("the parts have {} rigs, expected {}", count,
                                  plan.get_node_indices(Role::Rig).size()));
  }
  VOXCAST_RETURN_IF_ERROR(check_rig_images(plan, record->rig_images));
  return record;
}

// A page reveals a frame's slices and point budget, but not the point counts of its units. Only a
// frame with a checksum has its budget recorded, and stands for the frames up to the next one.
void fill_upsampling(const StreamRecording& recording, ViewerRecord& browser) {
  int percent = 100;
  UpsamplingDepths depths{};
  for (DisplayRecord& frame : std::exchange(browser.frames, {}).decode_records()) {
    const RecordedFrame* recorded = recording.find_frame(frame.frame_id);
    if (frame.checksum && frame.tiles.empty() && recorded && recorded->has_slices(frame.slices)) {
      if (const Result<FrameLayers> layers = recording.read_layers(*recorded)) {
        FrameUnits units = make_frame_units(*layers, Form::Key, frame.slices);
        units.point_budget = frame.point_budget;
        units.upsampling_depths = frame.requested_depths;
        percent = compute_upsampled_percent(units);
        depths = plan_upsampling_depths(units);
      }
    }
    frame.upsampled_percent = percent;
    frame.upsampling_depths =
        frame.tiles.empty() ? depths : frame.requested_depths.value_or(UpsamplingDepths());
    browser.frames.append_record(frame);
  }
}

}  // namespace

void store_decode_time_scales(const DecodeTimeScales& scales, RunRecord& record) {
  for (int layer = 0; layer < max_layer_count; ++layer) {
    if (scales[layer] != (layer == 0 ? 1 : scales[layer - 1]))
      record.diagnostics[get_scale_diagnostic_name(layer)] = scales[layer];
  }
}

Result<int> score_run(const Plan& plan, std::span<const RunDirectory> parts,
                      const std::string& report_path, const std::string& seconds_csv_path) {
  Result<RunRecord> record = merge_parts(plan, parts);
  VOXCAST_RETURN_IF_ERROR(record);
  const Result<StreamRecording> recording = StreamRecording::open(parts.front().get_streams_path());
  VOXCAST_RETURN_IF_ERROR(recording);
  tbb::parallel_for_each(record->viewers, [&](ViewerRecord& viewer) {
    if (plan.viewers.at(viewer.viewer_index).is_browser) fill_upsampling(*recording, viewer);
  });
  CaptureLog capture_log = make_capture_log(plan, std::move(record->rig_images), record->faults);
  record->captures = std::move(capture_log.captures);

  ContentSampleCache cache;
  Result<ContentCatalog> catalog = ContentCatalog::create(plan, cache);
  VOXCAST_RETURN_IF_ERROR(catalog);
  catalog->set_decode_time_scales(load_decode_time_scales(*record));
  const Result<RecordedQuality> quality =
      RecordedQuality::create(plan, *record, *catalog, *recording, capture_log.deliveries);
  VOXCAST_RETURN_IF_ERROR(quality);
  const ChecksumVerifier& verifier = quality->get_checksum_verifier();
  record->diagnostics["checksum_verified_frame_count"] = verifier.get_verified_frame_count();
  record->diagnostics["checksum_unverified_frame_count"] = verifier.get_unverified_frame_count();
  const double unrecorded_fraction = quality->get_unrecorded_fraction();
  record->diagnostics["unrecorded_frame_fraction"] = unrecorded_fraction;
  if (unrecorded_fraction > max_unrecorded_fraction) {
    record->invalid_reasons.push_back(fmt::format(
        "the stream recording lacks layers of {:.1f}% of the displayed frames, over {}%",
        100 * unrecorded_fraction, 100 * max_unrecorded_fraction));
  }
  return report_run(plan, *record, *quality, report_path, seconds_csv_path);
}

}  // namespace voxcast
