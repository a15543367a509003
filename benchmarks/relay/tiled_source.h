#pragma once

#include <vector>

#include "backbone/backbone_publisher.h"
#include "cluster/timebase.h"
#include "scene/scene_generator.h"
#include "transport/network.h"

namespace voxcast {

// The layers of one capture: the base layer, and then those of each tile.
using TiledFrame = std::vector<EncodedLayer>;

// Encodes frame_count frames from start_time_s with one layout of tile_count tiles.
std::vector<TiledFrame> encode_tiled_frames(const SceneGenerator& scene, const StageRecord& stage,
                                            double start_time_s, int frame_count, int tile_count);

// Publishes frames in a loop, with audio, as the base encoder and all tile encoders of the first
// stage. Each tile finishes 12 to 28 ms after the base layer.
class TiledSource : public ConnectionHandler, private BackbonePublisher::Listener {
 public:
  TiledSource(EventLoop& loop, Network& network, const Membership& membership,
              std::vector<TiledFrame> frames, std::size_t audio_payload_size);

  void handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) override;
  void handle_message(TimePoint now, ConnectionId connection, ByteSpan message) override;
  void handle_closed(TimePoint now, ConnectionId connection, const Error& error) override;
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  bool accept_subscription(const PeerInfo&, const SubscribeRequest&) override { return true; }
  void handle_subscription_change(TimePoint, const StageName&) override {}
  void publish_frame(TimePoint now);

  EventLoop& loop_;
  StageName stage_name_;
  std::vector<TiledFrame> frames_;
  Timebase timebase_;
  BackbonePublisher publisher_;
  std::uint64_t frame_count_ = 0;
  ClusterTime last_capture_time_;
};

}  // namespace voxcast
