#include "cli/stage_calibration_command.h"

#include <algorithm>
#include <cmath>
#include <memory>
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
                  "running, genlocked cameras whose poses are within 5 cm",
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
  return [options](OperatorClient& client, const StageName& name) {
    return options->is_stage_empty ? run_background_capture(client, name, *options)
                                   : run_calibration(client, name);
  };
}

}  // namespace voxcast
