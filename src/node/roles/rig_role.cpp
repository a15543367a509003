#include <spdlog/spdlog.h>

#include "cluster/topology.h"
#include "node/roles/rig_hosting.h"
#include "node/roles/roles.h"
#include "node/roles/stage_image_source.h"

namespace voxcast {
namespace {

Result<std::shared_ptr<ImageSource>> open_stage_image_source(RoleHost& host, const RigConfig& rig) {
  const StageRecord initial_stage = get_stage_settings(host, rig.stage);
  auto initial_source = open_image_source(rig, initial_stage);
  VOXCAST_RETURN_IF_ERROR(initial_source);
  if (!*initial_source) return std::shared_ptr<ImageSource>();
  for (const std::string& note : (*initial_source)->get_notes()) spdlog::info("{}", note);
  const auto source = std::make_shared<StageImageSource>(std::bind_front(open_image_source, rig),
                                                         initial_stage, std::move(*initial_source));
  host.add_membership_handler([source, name = rig.stage](const Membership& membership) {
    if (const StageRecord* stage = find_stage(membership, name)) source->set_stage(*stage);
  });
  return std::shared_ptr<ImageSource>(source);
}

}  // namespace

StageRecord get_stage_settings(RoleHost& host, const StageName& name) {
  for (const Membership& membership :
       {host.get_membership(), make_initial_membership(host.get_process().get_config())}) {
    if (const StageRecord* stage = find_stage(membership, name)) return *stage;
  }
  return {};
}

Result<std::unique_ptr<ImageSource>> open_image_source(const RigConfig& rig,
                                                       const StageRecord& stage) {
  if (rig.images == "generated") {
    SceneDescription scene = make_demo_scene(rig.scene_seed, rig.performer_count, rig.set_area_m2);
    scene.rig_count = rig.camera_count;
    scene.points_per_frame = rig.points_per_frame;
    scene.volume_m = stage.volume_m;
    return make_scene_source(std::move(scene), rig.camera_index);
  }
  if (rig.images == "recording") {
    return open_recording_source({.inputs = {rig.images_path},
                                  .frame_rate_hz = stage.frame_rate_hz,
                                  .volume_m = stage.volume_m,
                                  .voxel_size_m = stage.voxel_size_m,
                                  .placement = rig.recording});
  }
  if (rig.images == "camera") {
    return make_error(
        ErrorCode::InvalidInput,
        "a rig with images = \"camera\" is run by the camera's driver, through the capture API");
  }
  return std::unique_ptr<ImageSource>();
}

Status run_rig_role(RoleHost& host) {
  const RigConfig& rig = host.get_process().get_node().rig;
  auto image_source = open_stage_image_source(host, rig);
  VOXCAST_RETURN_IF_ERROR(image_source);
  if (rig.audio == "driver") {
    return make_error(ErrorCode::InvalidInput,
                      "a rig with audio = \"driver\" is run through the capture API");
  }
  auto audio_source = open_audio_source(rig);
  VOXCAST_RETURN_IF_ERROR(audio_source);
  run_rig_server(host, *make_rig_server(host, {.image_source = std::move(*image_source),
                                               .audio_source = std::move(*audio_source)}));
  return {};
}

}  // namespace voxcast
