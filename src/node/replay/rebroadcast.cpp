#include "node/replay/rebroadcast.h"

#include <future>

#include "cluster/control/control_routes.h"
#include "cluster/topology.h"
#include "node/operator/stage_control.h"
#include "node/replay/segment_player.h"
#include "node/roles/rig_hosting.h"
#include "runtime/port_allocator.h"
#include "runtime/termination.h"

namespace voxcast {
namespace {

constexpr Duration end_check_interval = 100ms;

Status feed_player(OperatorClient& client, const ReplayRange& range, bool includes_off_air,
                   SegmentPlayer& player) {
  ArchiveReader reader(client);
  bool is_interrupted = false;
  Status status = reader.visit_segments(range, [&](const SegmentId& id) -> Status {
    Result<Segment> segment = reader.read_segment(id);
    VOXCAST_RETURN_IF_ERROR(segment);
    if (includes_off_air) segment->off_air_times.clear();
    is_interrupted = !player.add_segment(std::move(*segment));
    return is_interrupted ? make_error(ErrorCode::Unavailable, "interrupted") : Status();
  });
  player.close_queue();
  if (is_interrupted) return {};
  if (status && player.get_added_count() == 0) {
    return make_error(
        ErrorCode::NotFound,
        "the selected range was captured off air; --include-off-air broadcasts it anyway");
  }
  return status;
}

Status run_player_rig(OperatorClient& client, const ReplayRange& range,
                      const RebroadcastOptions& options, double voxel_size_m) {
  ClusterConfig config = client.get_config();
  const Result<Address> address = PortAllocator().allocate_address(options.host);
  VOXCAST_RETURN_IF_ERROR(address);
  std::erase_if(config.nodes,
                [&](const NodeConfig& node) { return node.name == options.rig_name; });
  config.nodes.push_back(
      {.name = options.rig_name,
       .role = Role::Rig,
       .listen = *address,
       .rig = {.stage = options.target_stage, .images = "recording", .audio = "file"}});
  const auto process = NodeProcess::create(config, options.rig_name, Role::Rig);
  VOXCAST_RETURN_IF_ERROR(process);

  const auto player = std::make_shared<SegmentPlayer>(voxel_size_m);
  EventLoop& loop = (*process)->get_loop();
  stop_on_termination_signals(loop);
  loop.start_periodic_timer(end_check_interval, [&](TimePoint) {
    if (player->is_finished()) loop.stop();
  });
  std::future<Status> feeder = std::async(std::launch::async, [&] {
    return feed_player(client, range, options.includes_off_air, *player);
  });
  RoleHost host(**process);
  run_rig_server(host, *make_rig_server(host, {.image_source = player, .audio_source = player}));
  player->close_queue();
  VOXCAST_RETURN_IF_ERROR((*process)->get_exit_status());
  return feeder.get();
}

}  // namespace

Status rebroadcast_show(OperatorClient& client, const ReplayRange& range,
                        const RebroadcastOptions& options) {
  const Result<Membership> membership = client.run_task(client.fetch_membership());
  VOXCAST_RETURN_IF_ERROR(membership);
  for (const NodeRecord& node : membership->nodes) {
    if (node.role != Role::Rig || node.stage != options.target_stage ||
        node.name == options.rig_name)
      continue;
    return make_error(ErrorCode::Conflict, "stage \"" + node.stage + "\" is captured by " +
                                               node.name + "; choose a stage without rigs");
  }
  const StageRecord* existing = find_stage(*membership, options.target_stage);
  const StageRecord* settings =
      existing != nullptr ? existing : find_stage(*membership, range.stage);
  StageRecord stage = settings != nullptr ? *settings : StageRecord();
  stage.name = options.target_stage;
  VOXCAST_RETURN_IF_ERROR(client.run_task(apply_stage_settings(client, stage)));
  // A rebroadcast that was killed left its rig registered and its stage live.
  const NodeRecord* rig = find_node(*membership, options.rig_name);
  const bool was_interrupted =
      rig != nullptr && rig->stage == stage.name && stage.state == StageState::Live;
  const bool controls_state =
      existing == nullptr || existing->state == StageState::Ended || was_interrupted;
  if (controls_state)
    VOXCAST_RETURN_IF_ERROR(client.run_task(set_stage_state(client, stage.name, StageState::Live)));

  Status status = run_player_rig(client, range, options, stage.voxel_size_m);
  // The rig's name, and possibly the stage, belong to another rebroadcast that is running.
  if (!status && status.error().code == ErrorCode::Conflict) return status;
  // The rig may have failed before it registered.
  std::ignore =
      client.run_task(client.change_membership(control_routes::remove_node, options.rig_name));
  if (controls_state)
    VOXCAST_RETURN_IF_ERROR(
        client.run_task(set_stage_state(client, stage.name, StageState::Ended)));
  return status;
}

}  // namespace voxcast
