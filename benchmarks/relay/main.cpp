#include <algorithm>
#include <ctime>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "audio/opus_codec.h"
#include "config/credential_directory.h"
#include "encoder/capture_encoder.h"
#include "fanout/relay_fixture.h"
#include "harness/loadtest/run_directory.h"
#include "harness/loadtest/viewers/audience.h"
#include "harness/scenario/file/scenario_file.h"
#include "harness/scenario/quality/frame_measurement.h"
#include "node/provisioning.h"
#include "runtime/clock.h"
#include "runtime/file.h"
#include "tiled_source.h"

namespace voxcast {
namespace {

constexpr int looped_frame_count = 15;
constexpr Duration layer_interval = 1ms;
// For the relay to synchronize its clock.
constexpr Duration startup_duration = 1s;
constexpr Duration join_duration = 2s;
// Includes join_duration, the standby handshakes and the start of rate control.
constexpr Duration warmup_duration = 6s;

struct BenchmarkOptions {
  std::string scenario_path;
  double scene_time_s = 0;
  double duration_s = 4;
  int viewer_count = 225;
  int thread_count = 1;
  int tile_count = 0;
};

template <typename Value>
Value get_value(Result<Value> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return *std::move(result);
}

// Returns the scenario's cohorts in one region with one relay, without events or departures.
Plan make_benchmark_plan(const BenchmarkOptions& options) {
  Scenario scenario = get_value(load_scenario(options.scenario_path));
  scenario.duration_s = std::max(scenario.duration_s, options.scene_time_s + 1);
  scenario.regions = {RegionSpec{}};
  scenario.events.clear();
  scenario.scales["benchmark"] = {.encoder_count = 1,
                                  .relay_count = 1,
                                  .viewer_count = options.viewer_count,
                                  .decoding_viewer_count = 0,
                                  .relay_egress_mbps = 100.0 * options.viewer_count};
  for (CohortSpec& cohort : scenario.cohorts) {
    cohort.join_window_s.low = 0;
    cohort.join_window_s.high = to_seconds(join_duration);
    cohort.leave_window_s = cohort.mean_session_s = std::nullopt;
  }
  Plan plan = get_value(make_plan(std::move(scenario), "benchmark"));
  plan.duration = warmup_duration + from_seconds(options.duration_s);
  return plan;
}

// Omits the first frame, which has no delta forms.
std::vector<std::vector<EncodedLayer>> encode_frames(const Plan& plan, const StageRecord& stage,
                                                     double start_time_s) {
  const SceneGenerator scene(plan.stages.front().scene);
  CaptureEncoder encoder(stage, 0);
  std::vector<std::vector<EncodedLayer>> frames(looped_frame_count);
  for (int index = -1; index < looped_frame_count; ++index) {
    const double time_s = start_time_s + (index + 1) / stage.frame_rate_hz;
    const FrameLayers layers = get_value(encoder.encode_images(
        scene.render_all_images(time_s), {.capture_time = ClusterTime(from_seconds(time_s))}));
    if (index < 0) continue;
    for (const SharedLayer& layer : layers) frames[index].push_back(*layer);
  }
  return frames;
}

void print_playback(const RunRecord& record, double viewer_seconds) {
  double frame_count = 0, layer_count = 0;
  for (const ViewerRecord& viewer : record.viewers) {
    for (const DisplayRecord& frame : viewer.frames.decode_records()) {
      if (frame.display_time < warmup_duration) continue;
      ++frame_count;
      layer_count += count_decoded_layers(frame);
    }
  }
  fmt::print(
      "displayed: {:.2f} frames/s, {:.2f} layers; {:.2f} Mbit/s for each viewer with joins\n",
      frame_count / viewer_seconds, layer_count / frame_count,
      record.diagnostics.at("viewer_delivered_mbps") / record.viewers.size());
}

void run_benchmark(const BenchmarkOptions& options) {
  const Plan plan = make_benchmark_plan(options);
  const TemporaryRunDirectory directory = get_value(TemporaryRunDirectory::create());
  const LoopbackSubnet subnet = get_value(reserve_loopback_subnet());
  ClusterConfig config = get_value(make_load_test_config(plan, subnet, directory.get_path()));
  for (NodeConfig& node : config.nodes) node.advertise.reset();
  if (const Status status = issue_missing_credentials(config); !status)
    throw std::runtime_error(status.error().message);
  const CredentialDirectory paths{config.credentials_directory};
  Membership membership{
      .stages = {{.name = plan.stages.front().name, .volume_m = plan.scenario.capture.volume_m}}};
  std::vector<Credentials> credentials;
  for (const Role role : {Role::Encoder, Role::Relay}) {
    const NodeConfig& node = config.nodes[plan.get_node_indices(role).front()];
    membership.nodes.push_back({.name = node.name, .role = role, .address = node.listen});
    credentials.push_back(
        get_value(load_credentials({paths.get_ca_certificate(), paths.get_certificate(node.name),
                                    paths.get_private_key(node.name)})));
  }
  const auto relay =
      fork_relay({.membership = membership,
                  .credentials = credentials.back(),
                  .ticket_public_key_pem = get_value(read_text_file(paths.get_ticket_public_key())),
                  .admission = {.egress_mbps = plan.scale.relay_egress_mbps,
                                .max_viewer_count = 4 * plan.viewers.size()},
                  .thread_count = options.thread_count});

  const StageRecord& stage = membership.stages.front();
  const auto frames =
      options.tile_count == 0
          ? encode_frames(plan, stage, options.scene_time_s)
          : encode_tiled_frames(SceneGenerator(plan.stages.front().scene), stage,
                                options.scene_time_s, looped_frame_count, options.tile_count);
  const NodeDirectory nodes = get_value(NodeDirectory::create(plan, config, false));
  NetworkState network_state(plan);
  const auto audience = get_value(Audience::create(config, nodes, network_state, {}));
  EventLoop loop;
  const auto network =
      get_value(Network::create(loop, {credentials.front(), membership.nodes.front().address}));
  constexpr std::size_t audio_payload_size = audio_bitrate_bps / 8 / (1s / audio_packet_duration);
  std::optional<FrameSource> source;
  std::optional<TiledSource> tiled_source;
  if (options.tile_count == 0) {
    source.emplace(loop, *network, membership, layer_interval,
                   [&](FrameNumber number) { return frames[number % frames.size()]; });
    source->start_audio(audio_payload_size);
  } else {
    tiled_source.emplace(loop, *network, membership, frames, audio_payload_size);
  }

  audience->start_viewers(get_monotonic_time() + startup_duration);
  loop.run_for(startup_duration + warmup_duration);
  const Duration start_cpu_time = read_cpu_time(*relay);
  const std::clock_t start_clock = std::clock();
  loop.run_for(from_seconds(options.duration_s));
  const double viewer_seconds = options.viewer_count * options.duration_s;
  fmt::print("CPU ms for each viewer-second: relay {:.3f}, load generator {:.3f}\n",
             to_milliseconds(read_cpu_time(*relay) - start_cpu_time) / viewer_seconds,
             1000.0 * (std::clock() - start_clock) / CLOCKS_PER_SEC / viewer_seconds);
  RunRecord record;
  audience->finish_run(record);
  print_playback(record, viewer_seconds);
}

}  // namespace
}  // namespace voxcast

int main(int argument_count, char** arguments) try {
  voxcast::BenchmarkOptions options;
  CLI::App app("Measures the CPU time of one relay with a scenario's frames, viewers and links.");
  app.option_defaults()->always_capture_default();
  app.add_option("scenario", options.scenario_path)->required();
  app.add_option("--scene-time", options.scene_time_s, "Seconds into the scenario's scene")
      ->check(CLI::Range(0.0, 3600.0));
  app.add_option("--seconds", options.duration_s, "Measured time")->check(CLI::Range(0.1, 600.0));
  app.add_option("--viewers", options.viewer_count)->check(CLI::Range(1, 10000));
  app.add_option("--threads", options.thread_count, "The relay's thread_count")
      ->check(CLI::Range(1, 64));
  app.add_option("--tiles", options.tile_count, "Divides the stage into this many tiles")
      ->check(CLI::Range(0, voxcast::max_tile_count - 1));
  CLI11_PARSE(app, argument_count, arguments);
  voxcast::run_benchmark(options);
} catch (const std::exception& exception) {
  fmt::print(stderr, "{}\n", exception.what());
  return 1;
}
