#include "replay/rebroadcast.h"

#include <future>

#include <fmt/core.h>

#include "cluster/topology.h"
#include "control/control_routes.h"
#include "control/stage_record.h"
#include "node/roles/rig_hosting.h"
#include "operator/cluster_status.h"
#include "operator/stage_control.h"
#include "replay/recorded_settings.h"
#include "replay/staging_directory.h"
#include "replay/supplement_index.h"
#include "runtime/clock.h"
#include "runtime/port_allocator.h"

namespace voxcast {
namespace {

constexpr Duration end_check_interval = 100ms;
// For etcd to regain its quorum after the recording has ended.
constexpr Duration stage_end_timeout = 5min;
constexpr Duration subscription_timeout = 10s;
constexpr std::size_t max_settings_sample_count = 8;

// The player's clock runs whether or not an encoder receives its frames.
Status wait_for_subscriber(OperatorClient& client, const Address& address,
                           const std::atomic<bool>& has_subscriber,
                           const std::atomic<bool>& is_interrupted) {
  const TimePoint deadline = get_monotonic_time() + subscription_timeout;
  while (!has_subscriber && !is_interrupted) {
    if (get_monotonic_time() >= deadline) {
      return make_error(
          ErrorCode::Unavailable,
          "no encoder has subscribed at " + format_address(address) +
              "; check that one runs, and pass a --host and --port that it can reach");
    }
    client.get_loop().run_for(end_check_interval);
  }
  return {};
}

// Calls handle_end, on another thread, while the rig still runs.
Status run_player_rig(OperatorClient& client, const ReplayRange& range,
                      const RebroadcastOptions& options, double voxel_size_m,
                      const std::function<void()>& handle_end) {
  // The nodes' data_directory need not be writable on the operator's machine.
  std::error_code ignored_error;
  StagingDirectory data_directory(std::filesystem::temp_directory_path(ignored_error));
  VOXCAST_RETURN_IF_ERROR(data_directory.create_directories());
  ClusterConfig config = client.get_config();
  config.data_directory = data_directory.get_path();
  const Result<Address> address = options.port != 0
                                      ? Address{options.host, options.port}
                                      : PortAllocator().allocate_address(options.host);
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
  std::atomic<bool> is_interrupted = false;
  for (const int signal_number : list_interruption_signals()) {
    loop.add_signal_handler(signal_number, [&](TimePoint) {
      if (is_interrupted.exchange(true)) loop.stop();
      player->close_queue();
    });
  }
  std::atomic<bool> has_ended = false, has_rig_stopped = false, has_subscriber = false;
  std::future<Status> feeder = std::async(std::launch::async, [&] {
    Status status = wait_for_subscriber(client, *address, has_subscriber, is_interrupted);
    if (status && !is_interrupted) {
      if (options.handle_start) options.handle_start();
      status = feed_player(client, range, options.includes_off_air, *player, is_interrupted);
    }
    if (!has_rig_stopped) handle_end();
    has_ended = true;
    return status;
  });
  RoleHost host(**process);
  const auto server = make_rig_server(host, {.image_source = player, .audio_source = player});
  loop.start_periodic_timer(end_check_interval, [&](TimePoint) {
    has_subscriber = server->get_status().subscriber_count > 0;
    if (has_ended.exchange(false)) loop.stop();
  });
  run_rig_server(host, *server);
  has_rig_stopped = true;
  is_interrupted = true;
  player->close_queue();
  VOXCAST_RETURN_IF_ERROR((*process)->get_exit_status());
  return feeder.get();
}

const StageRecord* find_current_or_removed_stage(const Membership& membership,
                                                 const StageName& name) {
  const auto removed = std::ranges::find(membership.removed_stages, name, &StageRecord::name);
  return removed == membership.removed_stages.end() ? find_stage(membership, name) : &*removed;
}

// A node that does not apply the stored state, such as a partitioned relay, is no failure: the
// stage has no other rig, so that relay has nothing to show afterwards.
Status store_stage_state(OperatorClient& client, const StageName& name, StageState state) {
  Status status = client.run_task(set_stage_state(client, name, state));
  // After a Conflict, the state is that of another command.
  if (status || status.error().code == ErrorCode::Conflict) return status;
  const Result<Membership> membership = client.run_task(client.fetch_membership());
  const StageRecord* stage = membership ? find_stage(*membership, name) : nullptr;
  if (stage == nullptr || stage->state != state) return status;
  fmt::print(stderr, "warning: {}\n", status.error().message);
  return {};
}

Status end_stage_with_retries(OperatorClient& client, const StageName& name) {
  const TimePoint deadline = get_monotonic_time() + stage_end_timeout;
  while (!client.run_task(client.fetch_membership()) && get_monotonic_time() < deadline)
    client.get_loop().run_for(end_check_interval);
  return store_stage_state(client, name, StageState::Ended);
}

Status start_stage(OperatorClient& client, const StageName& name) {
  Status status = store_stage_state(client, name, StageState::Live);
  if (status || status.error().code == ErrorCode::Conflict) return status;
  // The unconfirmed change may still take effect.
  std::ignore = end_stage_with_retries(client, name);
  return status;
}

Error make_off_air_error() {
  return make_error(
      ErrorCode::NotFound,
      "the selected range was captured off air; --include-off-air broadcasts it anyway");
}

// The segments of a range that may have media to play. Only its creation needs etcd.
struct Playlist {
  StageHistory history;
  SupplementIndex supplements;
  ReplayRange range;
  bool includes_off_air = false;
  std::vector<SegmentId> ids;
  std::uint64_t off_air_interval_count = 0;  // Of those that ids omits.
};

Result<Playlist> fetch_playlist(ArchiveReader& reader, const ReplayRange& range,
                                bool includes_off_air) {
  Result<StageHistory> history = reader.fetch_history(range.stage, &range);
  VOXCAST_RETURN_IF_ERROR(history);
  Result<SupplementIndex> supplements = SupplementIndex::fetch(reader, range);
  VOXCAST_RETURN_IF_ERROR(supplements);
  Playlist playlist{std::move(*history), std::move(*supplements), range, includes_off_air};
  VOXCAST_RETURN_IF_ERROR(reader.visit_segments(range, [&](const SegmentId& id) {
    if (includes_off_air || !playlist.history.is_interval_off_air(id.key.interval_index)) {
      playlist.ids.push_back(id);
    } else {
      ++playlist.off_air_interval_count;
    }
    return Status();
  }));
  return playlist;
}

// Marks the media that must not be played as off air. Returns nothing, after a warning, for a
// segment without a readable copy.
Result<std::optional<Segment>> read_played_segment(ArchiveReader& reader, const Playlist& playlist,
                                                   const SegmentId& id) {
  auto segment = reader.find_segment(id);
  VOXCAST_RETURN_IF_ERROR(segment);
  if (!*segment) {
    fmt::print(stderr, "warning: skipping interval {}: no reachable archive node has a copy\n",
               id.key.interval_index);
    return segment;
  }
  VOXCAST_RETURN_IF_ERROR(playlist.supplements.complete_segment(reader, **segment));
  playlist.history.correct_off_air_times(**segment);
  std::vector<ClusterTime> omitted_times = (*segment)->list_capture_times();
  std::erase_if(omitted_times, [&](ClusterTime time) {
    return playlist.range.contains_time(time) &&
           (playlist.includes_off_air || !(*segment)->is_off_air(time));
  });
  (*segment)->off_air_times = std::move(omitted_times);
  return segment;
}

// Only the segments themselves show which seconds of a stage's initial state were off air.
Result<ReplayRange> trim_off_air_start(OperatorClient& client, const ReplayRange& range) {
  ArchiveReader reader(client);
  const Result<Playlist> playlist = fetch_playlist(reader, range, /*includes_off_air=*/false);
  VOXCAST_RETURN_IF_ERROR(playlist);
  for (const SegmentId& id : playlist->ids) {
    auto segment = read_played_segment(reader, *playlist, id);
    VOXCAST_RETURN_IF_ERROR(segment);
    if (!*segment) continue;
    if (SegmentPlayer::is_skipped(**segment)) continue;
    if (playlist->off_air_interval_count > 0)
      fmt::print(stderr, "note: omitting {} s that were off air; --include-off-air plays them\n",
                 playlist->off_air_interval_count);
    return ReplayRange{range.stage,
                       std::max(range.start_time, get_interval_start(id.key.interval_index)),
                       range.end_time};
  }
  return make_off_air_error();
}

// Returns evenly spaced segments of range, from the first to the last.
Result<std::vector<Segment>> read_sample_segments(OperatorClient& client, const ReplayRange& range,
                                                  bool includes_off_air) {
  ArchiveReader reader(client);
  const Result<Playlist> playlist = fetch_playlist(reader, range, includes_off_air);
  VOXCAST_RETURN_IF_ERROR(playlist);
  const std::size_t last_index = playlist->ids.size() - 1;
  const std::size_t sample_count = std::min(playlist->ids.size(), max_settings_sample_count);
  std::vector<Segment> segments;
  for (std::size_t sample = 0; sample < sample_count; ++sample) {
    const std::size_t index = sample == 0 ? 0 : sample * last_index / (sample_count - 1);
    auto segment = reader.find_segment(playlist->ids[index]);
    VOXCAST_RETURN_IF_ERROR(segment);
    if (*segment) segments.push_back(std::move(**segment));
  }
  return segments;
}

}  // namespace

Status feed_player(OperatorClient& client, const ReplayRange& range, bool includes_off_air,
                   SegmentPlayer& player, const std::atomic<bool>& is_interrupted) {
  ArchiveReader reader(client);
  reader.set_retry_condition([&] { return !is_interrupted; });
  const Result<Playlist> playlist = fetch_playlist(reader, range, includes_off_air);
  VOXCAST_RETURN_IF_ERROR(playlist);
  for (const SegmentId& id : playlist->ids) {
    auto segment = read_played_segment(reader, *playlist, id);
    if (is_interrupted) return {};
    VOXCAST_RETURN_IF_ERROR(segment);
    if (!*segment) continue;
    if (!player.add_segment(std::move(**segment))) return {};
  }
  player.close_queue();
  if (player.get_added_count() == 0) return make_off_air_error();
  while (!is_interrupted && !player.is_finished()) client.get_loop().run_for(end_check_interval);
  return {};
}

StageRecord make_target_stage(const Membership& membership, const Membership& configured,
                              const StageName& source_name, const StageName& target_name) {
  const StageRecord* existing = find_stage(membership, target_name);
  const StageRecord* settings = find_stage(configured, target_name);
  if (existing != nullptr && settings != nullptr) return *existing;
  if (settings == nullptr) settings = find_current_or_removed_stage(membership, source_name);
  StageRecord stage = existing != nullptr ? *existing : StageRecord{target_name, StageState::Ended};
  copy_stage_settings(settings != nullptr ? *settings : StageRecord(), stage);
  return stage;
}

Status rebroadcast_show(OperatorClient& client, const ReplayRange& range,
                        const RebroadcastOptions& options) {
  const Result<ReplayRange> played_range =
      options.includes_off_air ? range : trim_off_air_start(client, range);
  VOXCAST_RETURN_IF_ERROR(played_range);
  auto samples = read_sample_segments(client, *played_range, options.includes_off_air);
  VOXCAST_RETURN_IF_ERROR(samples);
  const Result<Membership> membership = client.run_task(client.fetch_membership());
  VOXCAST_RETURN_IF_ERROR(membership);
  for (const NodeRecord& node : membership->nodes) {
    if (node.role != Role::Rig || node.stage != options.target_stage ||
        node.name == options.rig_name)
      continue;
    return make_error(ErrorCode::Conflict, "stage \"" + node.stage + "\" is captured by " +
                                               node.name + "; choose a stage without rigs");
  }
  const NodeRecord* rig = find_node(*membership, options.rig_name);
  if (rig != nullptr && client.run_task(fetch_node_status(client.get_http_client(), *rig))) {
    return make_error(
        ErrorCode::Conflict,
        "node name \"" + rig->name +
            "\" is in use by a running node; each concurrent broadcast needs its own --name");
  }
  const StageRecord* existing = find_stage(*membership, options.target_stage);
  const Membership configured = make_initial_membership(client.get_config());
  StageRecord stage = make_target_stage(*membership, configured, range.stage, options.target_stage);
  // The source's settings may have changed since the recording, or during it.
  if (find_stage(configured, stage.name) == nullptr) {
    for (const Segment& segment : *samples) extend_settings_to_segment(segment, stage);
  }
  samples->clear();
  VOXCAST_RETURN_IF_ERROR(client.run_task(apply_stage_settings(client, stage)));
  // A rebroadcast that was killed left its rig registered and its stage live.
  const bool was_interrupted =
      rig != nullptr && rig->stage == stage.name && stage.state == StageState::Live;
  const bool controls_state =
      existing == nullptr || existing->state == StageState::Ended || was_interrupted;
  if (controls_state) VOXCAST_RETURN_IF_ERROR(start_stage(client, stage.name));

  // Live time after the rig's last frame would be a gap in the recording of the target stage.
  bool must_end_stage = controls_state;
  Status status = run_player_rig(client, *played_range, options, stage.voxel_size_m, [&] {
    if (must_end_stage)
      must_end_stage = !client.run_task(set_stage_state(client, stage.name, StageState::Ended));
  });
  // The rig's name, and possibly the stage, belong to another rebroadcast that is running.
  const bool has_conflict = !status && status.error().code == ErrorCode::Conflict;
  if (has_conflict) {
    const Result<Membership> current = client.run_task(client.fetch_membership());
    const NodeRecord* other_rig = current ? find_node(*current, options.rig_name) : nullptr;
    if (other_rig != nullptr && other_rig->stage == stage.name) return status;
  }
  const Status end_status = must_end_stage ? end_stage_with_retries(client, stage.name) : Status();
  // The rig may have failed before it registered.
  if (!has_conflict)
    std::ignore =
        client.run_task(client.change_membership(control_routes::remove_node, options.rig_name));
  VOXCAST_RETURN_IF_ERROR(end_status);
  return status;
}

}  // namespace voxcast
