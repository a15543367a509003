#pragma once

#include "backbone/stage_subscriber.h"
#include "cluster/timebase.h"
#include "harness/loadtest/cluster/tile_tap.h"

namespace voxcast {

// Follows the cluster timebase and subscribes as an archive node could, without being a member of
// the cluster. It takes fine layers from relays, so that it gets the streams that viewers get and
// makes no standby encoder compute them, and only base layers from encoders.
// Tiles come from their encoders: each root would otherwise send the tap all of them.
class StreamTap : public ConnectionHandler {
 public:
  static constexpr const char* node_name = "loadtest-tap";
  using LayerHandler =
      std::function<void(TimePoint now, const StageName& stage, const EncodedLayer& layer)>;

  // Without handle_layer, the tap only follows the timebase.
  StreamTap(TimePoint now, Transport& transport, Membership membership,
            const LayerHandler& handle_layer);

  // The relays are not asked for stage before time, so that an unwatched stage stays unsubscribed.
  void set_start_time(const StageName& stage, TimePoint time);
  const Timebase& get_timebase() const { return timebase_; }

  void handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) override;
  void handle_message(TimePoint now, ConnectionId connection, ByteSpan message) override;
  void handle_closed(TimePoint now, ConnectionId connection, const Error& reason) override;
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  Timebase timebase_;
  std::vector<std::unique_ptr<StageSubscriber>> subscribers_;
  std::multimap<StageName, StageSubscriber*> relay_subscribers_;
  std::map<StageName, TileTap> tile_taps_;
  std::map<const StageSubscriber*, TileTap*> encoder_subscribers_;  // With their stage's tap.
  std::multimap<TimePoint, StageSubscriber*> pending_starts_;
};

}  // namespace voxcast
