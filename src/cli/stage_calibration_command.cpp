#include "cli/stage_calibration_command.h"

#include <algorithm>
#include <cmath>
#include <memory>
#include <utility>
#include <vector>

#include <fmt/format.h>

#include "operator/stage_calibration.h"

namespace voxcast {
namespace {

constexpr float max_coordinate_m = 100;

struct CalibrationOptions {
  bool is_stage_empty = false;
  bool keeps_set = false;
  std::vector<StageArea> kept_areas;
  bool uses_markers = false;
  bool forgets_markers = false;
  double marker_timeout_s = 120;
};

// The printed area has a margin for the cameras' pose errors, so that --keep-area can take it.
void print_object(const SetObject& object) {
  constexpr float margin_m = 0.1F;
  const auto [min_x, min_z, max_x, max_z] = object.area;
  fmt::print("{:<7} {:.1f} x {:.1f} m, {:.2f} m high, in the area {:.2f},{:.2f},{:.2f},{:.2f}\n",
             object.is_kept ? "Kept" : "Removed", max_x - min_x, max_z - min_z, object.height_m,
             min_x - margin_m, min_z - margin_m, max_x + margin_m, max_z + margin_m);
}

Status run_background_capture(OperatorClient& client, const StageName& name,
                              CalibrationOptions options) {
  for (StageArea& area : options.kept_areas) {
    area = {std::min(area[0], area[2]), std::min(area[1], area[3]), std::max(area[0], area[2]),
            std::max(area[1], area[3])};
  }
  if (options.keeps_set)
    options.kept_areas = {
        {-max_coordinate_m, -max_coordinate_m, max_coordinate_m, max_coordinate_m}};
  const Result<EmptyStageReport> report = capture_empty_stage(client, name, options.kept_areas);
  VOXCAST_RETURN_IF_ERROR(report);
  fmt::print("Captured the background of {} cameras\n", report->camera_count);
  std::ranges::for_each(report->objects, print_object);
  if (!std::ranges::all_of(report->objects, &SetObject::is_kept)) {
    fmt::print(
        "Viewers do not see what was removed. To show it, repeat the command with --keep-set, or "
        "with --keep-area AREA for each object to keep.\n");
  }
  return {};
}

void print_surveyed_camera(const NodeName& name, const SurveyedCamera& camera,
                           const std::string& error) {
  const std::array<float, 12>& pose = camera.pose.camera_to_stage;
  const std::string residual =
      fmt::format("residual {:.1f} mm, {:.2f} px", 1000 * camera.residual_m, camera.residual_px);
  std::string text;
  if (camera.quality == PoseQuality::Unlinked) {
    text = !error.empty()               ? error
           : camera.sighting_count == 0 ? "never saw the board"
                                        : "did not see the board together with the other cameras";
  } else if (camera.quality == PoseQuality::Inconsistent) {
    text = residual + ": the camera has moved, or its lens calibration is wrong";
  } else {
    text = fmt::format("at {:6.3f} {:6.3f} {:6.3f} m, +-{:.1f} mm and {:.3f} degrees; {}{}",
                       pose[3], pose[7], pose[11], 1000 * camera.position_deviation_m,
                       camera.rotation_deviation_deg, residual,
                       camera.quality == PoseQuality::Coarse ? "; too few sightings" : "");
  }
  fmt::print("{:<16} {}\n", name, text);
}

std::string describe_survey_progress(const MarkerSurveyState& state) {
  constexpr std::size_t max_listed_count = 6;
  if (!state.has_origin)
    return "Lay the board face up at the center of the stage, with its text toward the audience";
  std::vector<std::size_t> pending_indexes;
  for (std::size_t index = 0; index < state.names.size(); ++index) {
    if (state.cameras[index].quality != PoseQuality::Precise) pending_indexes.push_back(index);
  }
  std::string counts = fmt::format("{} of {} poses are precise",
                                   state.names.size() - pending_indexes.size(), state.names.size());
  if (pending_indexes.empty()) return counts;
  std::ranges::stable_sort(pending_indexes, {},
                           [&](std::size_t index) { return state.cameras[index].quality; });
  std::vector<std::string> names;
  for (const std::size_t index : pending_indexes) {
    const std::string& error = state.errors[index];
    names.push_back(state.names[index] + (error.empty() ? "" : " (" + error + ")"));
  }
  if (names.size() > max_listed_count) {
    names.resize(max_listed_count);
    names.emplace_back("others");
  }
  return fmt::format("{}. Carry the board about, high and low, and show it to {}", counts,
                     fmt::join(names, ", "));
}

Status run_marker_survey(OperatorClient& client, const StageName& name, Duration timeout) {
  const auto state =
      survey_markers(client, name, timeout,
                     [shown_text = std::string()](const MarkerSurveyState& progress) mutable {
                       const std::string text = describe_survey_progress(progress);
                       if (std::exchange(shown_text, text) != text)
                         fmt::print(stderr, "{}\n", text);
                     });
  VOXCAST_RETURN_IF_ERROR(state);
  if (!state->has_origin) {
    for (std::size_t index = 0; index < state->names.size(); ++index) {
      const std::string& error = state->errors[index];
      fmt::print("{:<16} {}\n", state->names[index],
                 error.empty() ? fmt::format("{} sightings", state->cameras[index].sighting_count)
                               : error);
    }
    return make_error(ErrorCode::Timeout,
                      "no camera saw four markers of the board at rest, and the floor around it; "
                      "no pose was stored");
  }
  int failure_count = 0;
  for (std::size_t index = 0; index < state->names.size(); ++index) {
    print_surveyed_camera(state->names[index], state->cameras[index], state->errors[index]);
    failure_count += state->cameras[index].quality < PoseQuality::Usable;
  }
  if (failure_count > 0) {
    return make_error(ErrorCode::Unavailable,
                      fmt::format("{} of {} cameras have no usable pose; no pose was stored",
                                  failure_count, state->names.size()));
  }
  VOXCAST_RETURN_IF_ERROR(store_marker_poses(client, name, &*state));
  fmt::print(
      "Stored the poses of {} cameras. Clear the stage, and run this command with --empty.\n",
      state->names.size());
  return {};
}

Status run_calibration(OperatorClient& client, const StageName& name) {
  const Result<std::vector<RigCalibrationReport>> reports = calibrate_stage(client, name);
  VOXCAST_RETURN_IF_ERROR(reports);
  int failure_count = 0;
  for (const auto& [rig_name, health, distance_m] : *reports) {
    fmt::print("{:<16} {:<15} {}\n", rig_name, health,
               distance_m ? fmt::format("{:.1f} mm from the other rigs", 1000 * *distance_m)
                          : "no overlap with other rigs");
    failure_count += !distance_m || health == "misaligned" || health == "empty" || health == "dead";
  }
  if (failure_count == 0) return {};
  return make_error(
      ErrorCode::Unavailable,
      fmt::format("{} of {} rigs are not calibrated; someone must be on the stage, in view of "
                  "running, genlocked cameras whose poses are within 5 cm, as --markers finds them",
                  failure_count, reports->size()));
}

}  // namespace

std::function<Status(OperatorClient&, const StageName&)> add_calibration_options(
    CLI::App& command) {
  const auto options = std::make_shared<CalibrationOptions>();
  CLI::Option* const empty_flag =
      command.add_flag("--empty", options->is_stage_empty,
                       "Instead, capture the empty stage as the cameras' background");
  CLI::Option* const keep_set_flag =
      command
          .add_flag("--keep-set", options->keeps_set,
                    "Show everything that stands within the stage's volume, such as a drum kit")
          ->needs(empty_flag);
  command
      .add_option("--keep-area", options->kept_areas,
                  "Show what stands between these corners, in meters; may be repeated")
      ->type_name("X,Z,X,Z")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::Range(-max_coordinate_m, max_coordinate_m).description(""))
      ->needs(empty_flag)
      ->excludes(keep_set_flag);
  CLI::Option* const markers_flag =
      command
          .add_flag("--markers", options->uses_markers,
                    "Instead, find and store the cameras' poses while someone carries the board of "
                    "`voxcast marker-board`")
          ->excludes(empty_flag);
  command
      .add_option("--timeout", options->marker_timeout_s,
                  "Seconds after which --markers accepts less precise poses, or fails")
      ->check(CLI::Range(1.0, 600.0))
      ->capture_default_str()
      ->needs(markers_flag);
  command
      .add_flag("--forget-markers", options->forgets_markers,
                "Instead, return to the poses that the cameras' drivers supply")
      ->excludes(empty_flag, markers_flag);
  return [options](OperatorClient& client, const StageName& name) {
    if (options->uses_markers)
      return run_marker_survey(client, name, from_seconds(options->marker_timeout_s));
    if (options->forgets_markers) return store_marker_poses(client, name, nullptr);
    return options->is_stage_empty ? run_background_capture(client, name, *options)
                                   : run_calibration(client, name);
  };
}

}  // namespace voxcast
