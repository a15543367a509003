// Measures designs for slices and tiles on the production fusion and codec; see
// journal/slice-design.md.

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "core/enum_names.h"
#include "studies.h"

int main(int argument_count, char** arguments) try {
  using namespace voxcast;
  ShowOptions options{.scene = {.rig_count = 24,
                                .points_per_frame = 1'120'000,
                                .volume_m = {10, 6, 3},
                                .sensor = {2, 3, 0.03, 0.003}}};
  SceneSegment& segment = options.scene.segments[0] = {.performer_count = 6};
  std::string study, motion = "sway", lighting = "static";
  int frame_count = 60, tile_count = 8;
  const auto studies = std::map<std::string, std::function<void(Show&)>>{
      {"views", compare_views},
      {"regret", measure_regret},
      {"motion", [&](Show& show) { measure_motion(show, frame_count); }},
      {"tiles", [&](Show& show) { compare_tiles(show, tile_count); }},
      {"filters", compare_filters},
      {"tracking", [&](Show& show) { compare_tile_planners(show, tile_count, frame_count); }},
      {"seams", compare_seams},
      {"base", compare_base_layers}};
  CLI::App app("Measures designs for slices and tiles");
  app.option_defaults()->always_capture_default();
  app.add_option("STUDY", study)->required()->check(CLI::IsMember(studies));
  app.add_option("PLY", options.inputs,
                 "Frames with integer coordinates. Default: a generated scene");
  app.add_option("--voxel-size", options.voxel_size_m, "In meters")
      ->check(CLI::Range(0.001, 0.016));
  app.add_option("--frames", frame_count, "Of the motion and tracking studies")
      ->check(CLI::Range(10, 10'000));
  app.add_option("--tiles", tile_count, "About this many")->check(CLI::Range(2, 40));
  app.add_option("--pictures", options.picture_directory, "Write PNG files to this directory")
      ->check(CLI::ExistingDirectory);
  app.option_defaults()->group("Generated scene");
  app.add_option("--motion", motion)->check(CLI::IsMember(motion_names));
  app.add_option("--lighting", lighting)->check(CLI::IsMember(lighting_names));
  app.add_option("--performers", segment.performer_count)
      ->check(CLI::Range(1, max_performer_count));
  app.add_option("--set-area", segment.set_area_m2, "In square meters")
      ->check(CLI::Range(0.0, max_set_area_m2));
  app.add_option("--samples", options.scene.points_per_frame)->check(CLI::PositiveNumber);
  app.add_option("--rigs", options.scene.rig_count)->check(CLI::Range(1, 64));
  app.add_option("--volume", options.scene.volume_m, "Width, depth and height in meters")
      ->check(CLI::Range(1.0, 50.0));
  app.add_option("--seed", options.scene.seed);
  app.add_flag("--printed-fabric", options.scene.has_printed_fabric);
  CLI11_PARSE(app, argument_count, arguments);
  segment.motion = *parse_enum<Motion>(motion_names, motion);
  segment.lighting = *parse_enum<Lighting>(lighting_names, lighting);
  Show show(options);
  studies.at(study)(show);
} catch (const std::exception& error) {
  fmt::print(stderr, "slice_benchmark: {}\n", error.what());
  return 1;
}
