#include "tiled_source.h"

#include <utility>

#include "cluster/topology.h"
#include "core/random.h"
#include "encoder/capture_encoder.h"
#include "encoder/tiles/tile_layout.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

constexpr Duration min_tile_delay = 12ms, tile_delay_range = 16ms;

}  // namespace

std::vector<TiledFrame> encode_tiled_frames(const SceneGenerator& scene, const StageRecord& stage,
                                            double start_time_s, int frame_count, int tile_count) {
  std::vector<std::unique_ptr<CaptureEncoder>> encoders;  // By tile id.
  for (int tile_id = 0; tile_id <= tile_count; ++tile_id)
    encoders.push_back(std::make_unique<CaptureEncoder>(stage, 1 + tile_id));
  const int cell_level = compute_cell_level(stage);
  std::vector<std::optional<TileBox>> boxes;
  std::vector<TiledFrame> frames;
  // The first frame has no delta forms, and is omitted.
  for (int index = 0; index <= frame_count; ++index) {
    const double time_s = start_time_s + index / stage.frame_rate_hz;
    const FusedFrame fused = encoders[0]->fuse_images(scene.render_all_images(time_s), {});
    if (boxes.empty())
      boxes = divide_floor(list_floor_cells(fused.voxels, cell_level), cell_level,
                           std::vector<TileShare>(tile_count));
    TiledFrame& frame = frames.emplace_back();
    const auto add_layer = [&](const SharedLayer& layer) { frame.push_back(*layer); };
    FrameParameters parameters{.capture_time = ClusterTime(from_seconds(time_s)), .layer_limit = 1};
    std::ignore = encoders[0]->encode_frame(fused, parameters, add_layer);
    frame.at(0).full_layer_count = 1;
    parameters.layer_limit = max_layer_count;
    for (int tile_id = 1; tile_id <= tile_count; ++tile_id) {
      const std::optional<TileBox>& box = boxes[tile_id - 1];
      if (!box) continue;
      parameters.tile = Tile{.id = static_cast<TileId>(tile_id)};
      std::ranges::copy(box->min, parameters.tile->min.begin());
      std::ranges::copy(box->end, parameters.tile->end.begin());
      std::ignore = encoders[tile_id]->encode_frame(fused, parameters, add_layer);
    }
  }
  frames.erase(frames.begin());
  return frames;
}

TiledSource::TiledSource(EventLoop& loop, Network& network, const Membership& membership,
                         std::vector<TiledFrame> frames, std::size_t audio_payload_size)
    : loop_(loop),
      stage_name_(membership.stages.front().name),
      frames_(std::move(frames)),
      timebase_(network, membership.nodes.front().name, {}),
      publisher_(network, *this, roots_per_region) {
  const TimePoint now = get_monotonic_time();
  network.set_handler(*this);
  timebase_.set_membership(now, membership);
  publisher_.set_stages(membership.stages);
  publisher_.set_source_state(stage_name_, SourceState::Streaming);
  publisher_.set_tile_plan(now,
                           {.stage = stage_name_, .tiles = {{1, membership.nodes.front().name}}});
  loop.start_periodic_timer(from_seconds(1 / membership.stages.front().frame_rate_hz),
                            [this](TimePoint time) { publish_frame(time); });
  loop.start_periodic_timer(audio_packet_duration, [this, audio_payload_size](TimePoint time) {
    if (!timebase_.is_synchronized()) return;
    const ClusterTime cluster_now = timebase_.get_cluster_time(time);
    const ClusterTime capture_time =
        cluster_now - cluster_now.time_since_epoch() % audio_packet_duration;
    publisher_.publish_audio(time, cluster_now, stage_name_,
                             {1, capture_time, Bytes(audio_payload_size)});
  });
}

void TiledSource::handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) {
  if (!timebase_.handle_connected(now, connection, peer))
    publisher_.handle_connected(connection, peer);
}

void TiledSource::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  if (!timebase_.handle_message(now, connection, message))
    publisher_.handle_message(now, connection, message);
}

void TiledSource::handle_closed(TimePoint now, ConnectionId connection, const Error&) {
  if (!timebase_.handle_closed(now, connection)) publisher_.handle_closed(now, connection);
}

void TiledSource::handle_timeout(TimePoint now) {
  timebase_.handle_timeout(now);
  publisher_.handle_timeout(now);
}

TimePoint TiledSource::get_next_timeout() const {
  return std::min(timebase_.get_next_timeout(), publisher_.get_next_timeout());
}

void TiledSource::publish_frame(TimePoint now) {
  if (!timebase_.is_synchronized()) return;
  const ClusterTime capture_time = timebase_.get_cluster_time(now);
  const ClusterTime reference_time = std::exchange(last_capture_time_, capture_time);
  const std::uint64_t frame_number = frame_count_++;
  for (EncodedLayer content : frames_[frame_number % frames_.size()]) {
    content.frame_id.capture_time = capture_time;
    content.reference_time = reference_time;
    if (content.tile_id == 0) content.capture_bound = {.earliest_capture_time = now};
    const Duration tile_delay =
        min_tile_delay + Duration(mix_bits(frame_number * max_tile_count + content.tile_id) %
                                  tile_delay_range.count());
    // An encoder emits layer 0 after fusion, and its other layers together.
    const Duration delay = content.tile_id == 0       ? 0us
                           : content.layer_index == 0 ? tile_delay / 2
                                                      : tile_delay;
    loop_.start_timer(
        delay + Duration(content.layer_index),
        [this, layer = std::make_shared<const EncodedLayer>(content)](TimePoint time) {
          publisher_.publish_layer(time, timebase_.get_cluster_time(time), stage_name_, layer);
        });
  }
}

}  // namespace voxcast
