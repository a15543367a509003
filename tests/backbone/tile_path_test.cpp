#include <set>

#include "backbone/subscriber/upstream_link.h"
#include "delivery/wire/frame_messages.h"
#include "relay/relay_cluster_fixture.h"

namespace voxcast {
namespace {

constexpr int tile_layer_count = 4;

// Publishes one synthetic stream: a base stream of one layer, or a tile.
class StreamSource : public ConnectionHandler, private BackbonePublisher::Listener {
 public:
  StreamSource(VirtualNetwork::Host& host, const Membership& membership, StreamId stream_id)
      : timebase_(host, host.record.name, {.wall_clock_offset = 1000h}),
        publisher(host, *this, roots_per_region),
        stream_id_(stream_id) {
    timebase_.set_membership(host.get_time(), membership);
    publisher.set_stages(membership.stages);
    publisher.set_source_state("main", SourceState::Streaming);
    host.set_handler(this);
  }

  void publish_frame(TimePoint now, ClusterTime capture_time) {
    if (!timebase_.is_synchronized()) return;
    const std::uint8_t layer_count = tile_id == 0 ? 1 : tile_layer_count;
    for (std::uint8_t index = 0; index < layer_count; ++index) {
      publisher.publish_layer(
          now, timebase_.get_cluster_time(now), "main",
          std::make_shared<EncodedLayer>(EncodedLayer{
              .frame_id = {stream_id_, capture_time},
              .layer_index = index,
              .layer_count = layer_count,
              .full_layer_count = layer_count,
              .slices = {{.key_payload = Bytes(100 + 1000 * index), .fast_payload = Bytes(10)}},
              .tile_id = tile_id}));
    }
  }

  void handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) override {
    if (!timebase_.handle_connected(now, connection, peer))
      publisher.handle_connected(connection, peer);
  }
  void handle_message(TimePoint now, ConnectionId connection, ByteSpan message) override {
    if (!timebase_.handle_message(now, connection, message))
      publisher.handle_message(now, connection, message);
  }
  void handle_closed(TimePoint now, ConnectionId connection, const Error&) override {
    if (!timebase_.handle_closed(now, connection)) publisher.handle_closed(now, connection);
  }
  void handle_timeout(TimePoint now) override {
    timebase_.handle_timeout(now);
    publisher.handle_timeout(now);
  }
  TimePoint get_next_timeout() const override {
    return std::min(timebase_.get_next_timeout(), publisher.get_next_timeout());
  }

 private:
  Timebase timebase_;

 public:
  BackbonePublisher publisher;
  TileId tile_id = 0;
  bool is_publishing = false;
  Duration latency{};

 private:
  bool accept_subscription(const PeerInfo&, const SubscribeRequest&) override {
    return is_publishing && tile_id == 0;
  }
  void handle_subscription_change(TimePoint, const StageName&) override {}

  StreamId stream_id_;
};

// Subscribes to one relay, and records its layers.
class LayerTap : public ConnectionHandler {
 public:
  struct Stream {
    LayerMask layers = 0;
    TimePoint last_arrival_time;
  };

  LayerTap(VirtualNetwork::Host& host, const NodeName& relay_name)
      : LayerTap(host, UpstreamCandidate{relay_name, Role::Relay, {relay_name, 1}}) {}
  LayerTap(VirtualNetwork::Host& host, const UpstreamCandidate& candidate)
      : link_(host.get_time(), host, candidate) {
    host.set_handler(this);
  }

  void handle_connected(TimePoint now, ConnectionId, const PeerInfo&) override {
    link_.handle_connected(now);
  }
  void handle_message(TimePoint now, ConnectionId, ByteSpan message) override {
    if (const auto status = parse_message<PublisherStatus>(message))
      link_.handle_status(now, *status);
    if (get_message_type(message) != MessageType::Media) return;
    for (const ReceivedLayer& layer : link_.handle_media(now, message).layers) {
      Stream& stream = frames[layer.frame_id.capture_time][layer.tile_id];
      duplicate_count += stream.layers >> layer.layer_index & 1;
      stream.layers |= 1U << layer.layer_index;
      stream.last_arrival_time = now;
      fast_unit_count += std::ranges::count(layer.units, Form::Fast, &FrameUnit::form);
    }
  }
  void handle_closed(TimePoint now, ConnectionId, const Error&) override {
    link_.handle_closed(now);
  }
  void handle_timeout(TimePoint now) override {
    link_.handle_timeout(now);
    if (now < update_time_) return;
    link_.maintain_subscription(now, request);
    update_time_ = now + 50ms;
  }
  TimePoint get_next_timeout() const override {
    return std::min(update_time_, link_.get_next_timeout());
  }

  SubscribeRequest request{.stage = "main",
                           .level = SubscriptionLevel::AllLayers,
                           .sent_tiles = all_tiles,
                           .tile_layer_limits = TileLayerLimits(max_layer_count)};
  std::map<ClusterTime, std::map<TileId, Stream>> frames;
  int duplicate_count = 0;
  std::ptrdiff_t fast_unit_count = 0;

 private:
  UpstreamLink link_;
  TimePoint update_time_;
};

// Two base encoders, three tile encoders and a spare; two roots and their child, each with a tap.
class TilePathTest : public RelayClusterFixture {
 protected:
  void SetUp() override {
    for (int index = 0; index < 6; ++index)
      add_node("encoder-" + std::to_string(index), Role::Encoder);
    for (int index = 0; index < 3; ++index) add_node("relay-" + std::to_string(index), Role::Relay);
    for (int index = 0; index < 6; ++index) {
      const NodeName name = get_ranked_name(Role::Encoder, index);
      StreamSource& source = *sources.emplace_back(
          std::make_unique<StreamSource>(network.get_host(name), membership, index + 1));
      source.tile_id = static_cast<TileId>(std::max(index - 1, 0));
      source.is_publishing = index < 5;
      if (source.tile_id != 0) plan.tiles.push_back({source.tile_id, name});
    }
    for (int index = 0; index < 3; ++index) start_node(get_ranked_name(Role::Relay, index));
    publish_plan();
    network.run_for(1s);
    child = get_ranked_name(Role::Relay, 2);
    const auto candidates = compute_upstream_candidates(membership, "main", child);
    parents = {candidates[0].name, candidates[1].name};
    for (const NodeName& name : {parents[0], parents[1], child}) {
      taps.push_back(std::make_unique<LayerTap>(
          network.add_host({"tap-" + name, Role::Archive, "near"}), name));
    }
    start_time_ = get_cluster_time() - network.get_time();
    settle_tree(3s);
  }

  void publish_plan() {
    for (const int index : {0, 1}) sources[index]->publisher.set_tile_plan({}, plan);
  }

  void run_frames(Duration duration) {
    for (; duration > 0ms; duration -= frame_interval) {
      const ClusterTime capture_time = start_time_ + network.get_time() - encode_latency;
      capture_times.push_back(capture_time);
      for (std::size_t index = 0; index < sources.size(); ++index) {
        StreamSource& source = *sources[index];
        auto& host = network.get_host(get_ranked_name(Role::Encoder, index));
        if (!source.is_publishing) continue;
        network.post_action(host, source.latency, [&source, &host, capture_time] {
          source.publish_frame(host.get_time(), capture_time);
        });
      }
      network.run_for(frame_interval);
    }
  }

  void settle_tree(Duration duration) {
    run_frames(duration);
    capture_times.clear();
  }

  StreamSource& get_tile_source(TileId tile_id) { return *sources[tile_id + 1]; }
  NodeName get_tile_encoder(TileId tile_id) { return get_ranked_name(Role::Encoder, tile_id + 1); }
  LayerTap& get_child_tap() { return *taps[2]; }

  // Counts the frames of which the child has not forwarded exactly that many layers of the tile.
  // The newest may be in transit.
  int count_deviating_frames(TileId tile_id, int layer_count = tile_layer_count) {
    return static_cast<int>(
        std::count_if(capture_times.begin(), capture_times.end() - 5, [&](ClusterTime time) {
          return get_child_tap().frames[time][tile_id].layers != (1U << layer_count) - 1;
        }));
  }

  // Beyond encode_latency.
  Duration get_max_delay(TileId tile_id) {
    Duration max_delay{};
    for (const ClusterTime time : capture_times) {
      const LayerTap::Stream& stream = get_child_tap().frames[time][tile_id];
      if (stream.layers == 0) continue;
      const ClusterTime arrival_time = start_time_ + stream.last_arrival_time.time_since_epoch();
      max_delay = std::max(max_delay, arrival_time - time - encode_latency);
    }
    return max_delay;
  }

  void expect_complete_frames() {
    EXPECT_EQ(count_deviating_frames(0, 1), 0);
    for (const TileId tile_id : {1, 2, 3})
      EXPECT_EQ(count_deviating_frames(tile_id), 0) << +tile_id;
    EXPECT_EQ(get_child_tap().duplicate_count, 0);
  }

  TilePlan plan{.stage = "main"};
  std::vector<std::unique_ptr<StreamSource>> sources;  // In rank order.
  std::vector<std::unique_ptr<LayerTap>> taps;
  NodeName child;
  std::array<NodeName, 2> parents;
  std::vector<ClusterTime> capture_times;

 private:
  ClusterTime start_time_;  // The cluster time at the network's time 0.
};

TEST_F(TilePathTest, ATileEncoderServesTheTreeAndEightFallbackSubscribers) {
  const NodeName encoder = get_tile_encoder(1);
  std::vector<std::unique_ptr<LayerTap>> fallbacks;
  for (int index = 0; index < 12; ++index) {
    const std::string name = "fallback-" + std::to_string(index);
    LayerTap& tap = *fallbacks.emplace_back(std::make_unique<LayerTap>(
        network.add_host({name, Role::Relay, "near/" + name}),
        UpstreamCandidate{encoder, Role::Encoder, {encoder, 1}, index == 11 ? 0U : 1U}));
    tap.request.level = SubscriptionLevel::None;
    tap.request.region = "near/" + name;
    run_frames(100ms);
  }
  const auto has_tile = [](const auto& tap) { return !tap->frames.empty(); };
  run_frames(500ms);
  expect_complete_frames();
  EXPECT_EQ(std::ranges::count_if(fallbacks, has_tile), 9);
  EXPECT_TRUE(has_tile(fallbacks.back()));

  fallbacks.front()->request.sent_tiles = 0;
  run_frames(1500ms);
  EXPECT_EQ(std::ranges::count_if(fallbacks, has_tile), 10);
}

TEST_F(TilePathTest, EachTileCrossesEachLinkOnceAndStartsNoBaseStream) {
  std::map<NodeName, std::size_t> tile_sizes;
  network.should_drop = [&](const NodeRecord&, const NodeRecord& destination, ByteSpan message) {
    if (get_message_type(message) == MessageType::Media && read_media_channel(message) != 0)
      tile_sizes[destination.name] += message.size();
    return false;
  };
  run_frames(2s);
  expect_complete_frames();
  for (const NodeName& name : {parents[0], parents[1], child})
    EXPECT_LT(tile_sizes[name], capture_times.size() * 3 * 6400 * 11 / 10) << name;
  const BackbonePublisher& publisher = get_tile_source(1).publisher;
  EXPECT_EQ(publisher.get_demand("main"), SubscriptionLevel::None);
  EXPECT_TRUE(publisher.has_tile_subscriber("main"));
  EXPECT_GT(publisher.get_tile_feedback_time("main"), TimePoint(network.get_time() - 100ms));
}

TEST_F(TilePathTest, LateOrUnreachableTileDelaysNoOther) {
  get_tile_source(1).latency = 120ms;
  network.should_drop = [&](const NodeRecord& source, const NodeRecord&, ByteSpan) {
    return source.name == get_tile_encoder(2);
  };
  run_frames(2s);
  EXPECT_EQ(count_deviating_frames(0, 1), 0);
  EXPECT_EQ(count_deviating_frames(1), 0);
  EXPECT_EQ(count_deviating_frames(2, 0), 0);
  EXPECT_EQ(count_deviating_frames(3), 0);
  EXPECT_LT(std::max(get_max_delay(0), get_max_delay(3)), 5ms);

  network.should_drop = [](const NodeRecord&, const NodeRecord&, ByteSpan) { return false; };
  settle_tree(1300ms);
  run_frames(1s);
  expect_complete_frames();
}

TEST_F(TilePathTest, FirstFrameOfASpareArrivesWithoutAnyRoundTrip) {
  get_tile_source(4).is_publishing = true;
  run_frames(1s);
  EXPECT_EQ(count_deviating_frames(4), 0);
  EXPECT_LT(get_max_delay(4), 5ms);
}

TEST_F(TilePathTest, SubscriptionsFollowThePlan) {
  const TileAssignment last_tile = plan.tiles[2];
  plan.tiles.erase(plan.tiles.begin() + 2);
  publish_plan();
  run_frames(1s);
  expect_complete_frames();
  settle_tree(1s);
  EXPECT_FALSE(get_tile_source(3).publisher.has_tile_subscriber("main"));

  plan.tiles.push_back(last_tile);
  publish_plan();
  settle_tree(frame_interval);
  run_frames(1s);
  expect_complete_frames();
}

TEST_F(TilePathTest, TwoStreamsWithOneTileIdBothArrive) {
  get_tile_source(4).tile_id = 3;
  get_tile_source(4).is_publishing = true;
  run_frames(1s);
  EXPECT_EQ(count_deviating_frames(3), 0);
  EXPECT_EQ(get_child_tap().duplicate_count, std::ssize(capture_times) * tile_layer_count);
}

TEST_F(TilePathTest, FailureOfTheBaseEncoderCostsNoTile) {
  sources[0]->is_publishing = false;
  network.get_host(get_ranked_name(Role::Encoder, 0)).set_handler(nullptr);
  run_frames(3s);
  expect_complete_frames();
}

TEST_F(TilePathTest, CrashOfTheFirstParentCostsNoTile) {
  kill_node(parents[0]);
  run_frames(2s);
  expect_complete_frames();
  EXPECT_EQ(get_parent_name(child), parents[1]);
}

TEST_F(TilePathTest, CrashOfTheSecondParentCostsNoTile) {
  kill_node(parents[1]);
  run_frames(2s);
  expect_complete_frames();
  EXPECT_LT(std::max(get_max_delay(1), get_max_delay(2)), 30ms);
}

TEST_F(TilePathTest, ParentsShareTheTilesUnlessOneIsSlow) {
  std::map<NodeName, std::set<int>> sent_tiles;
  network.should_drop = [&](const NodeRecord& source, const NodeRecord& destination,
                            ByteSpan message) {
    if (get_message_type(message) == MessageType::Media && destination.name == child)
      sent_tiles[source.name].insert(read_media_channel(message));
    return false;
  };
  run_frames(1s);
  EXPECT_EQ(sent_tiles[std::ranges::min(parents)], (std::set{0, 2}));
  EXPECT_EQ(sent_tiles[std::ranges::max(parents)], (std::set{0, 1, 3}));

  network.get_delay = [&](const NodeRecord& source, const NodeRecord&) {
    return source.name == parents[1] ? 15ms : 1ms;
  };
  run_frames(5s);
  expect_complete_frames();
  sent_tiles.clear();
  run_frames(1s);
  EXPECT_EQ(sent_tiles[parents[1]], std::set{0});
}

TEST_F(TilePathTest, SecondParentWithoutViewersTakesOnlyItsShare) {
  taps[1]->request = {.stage = "main"};
  run_frames(6s);
  std::set<int> received_tiles;
  network.should_drop = [&](const NodeRecord&, const NodeRecord& destination, ByteSpan message) {
    if (get_message_type(message) == MessageType::Media && destination.name == parents[1])
      received_tiles.insert(read_media_channel(message));
    return false;
  };
  run_frames(1s);
  expect_complete_frames();
  EXPECT_EQ(received_tiles, parents[1] < parents[0] ? (std::set{0, 2}) : (std::set{0, 1, 3}));
}

TEST_F(TilePathTest, SecondParentSuppliesATileThatTheFirstCannotReach) {
  network.should_drop = [&](const NodeRecord& source, const NodeRecord& destination, ByteSpan) {
    return source.name == get_tile_encoder(2) && destination.name == parents[0];
  };
  run_frames(2s);
  expect_complete_frames();
  EXPECT_LT(get_max_delay(2), 15ms);
  for (const int index : {0, 1}) {
    EXPECT_EQ(relays[parents[index]]->get_status().stages[0].subscriber.silent_tile_encoder_count,
              1U - index);
  }
}

TEST_F(TilePathTest, LostPacketsAreRepaired) {
  Random random(1);
  network.should_drop = [&](const NodeRecord&, const NodeRecord&, ByteSpan message) {
    return get_message_type(message) == MessageType::Media && random.draw_bernoulli(0.05);
  };
  run_frames(4s);
  expect_complete_frames();
}

TEST_F(TilePathTest, RelaysTakeOnlyTheLayersThatAreNeededBelowThem) {
  for (const auto& tap : taps) tap->request.tile_layer_limits[1] = 3;
  settle_tree(5s);
  std::size_t size = 0;
  network.should_drop = [&](const NodeRecord& source, const NodeRecord&, ByteSpan message) {
    if (source.name == get_tile_encoder(1)) size += message.size();
    return false;
  };
  run_frames(1s);
  EXPECT_EQ(count_deviating_frames(1, 3), 0);
  EXPECT_EQ(count_deviating_frames(2), 0);
  EXPECT_LT(size, capture_times.size() * 2 * 3300 * 12 / 10);

  for (const auto& tap : taps) tap->request = {.stage = "main", .level = SubscriptionLevel::Base};
  settle_tree(5s);
  EXPECT_FALSE(get_tile_source(1).publisher.has_tile_subscriber("main"));
}

TEST_F(TilePathTest, TileEncoderSendsAnArchiveNoFastForm) {
  LayerTap archive(network.add_host({"archive", Role::Archive, "near"}), get_tile_encoder(1));
  archive.request.level = SubscriptionLevel::None;
  run_frames(1s);
  EXPECT_EQ(archive.frames[capture_times[10]][1].layers, (1U << tile_layer_count) - 1);
  EXPECT_EQ(archive.fast_unit_count, 0);
  EXPECT_GT(get_child_tap().fast_unit_count, 0);
}

TEST_F(TilePathTest, RelayThatMissedAHoldGetsNoLaterTile) {
  Membership held = membership;
  append_stage_command(held.stages[0], StageState::Hold, get_cluster_time());
  get_tile_source(1).publisher.set_stages(held.stages);
  run_frames(1s);
  EXPECT_EQ(count_deviating_frames(1, 0), 0);
  EXPECT_EQ(count_deviating_frames(2), 0);
}

}  // namespace
}  // namespace voxcast
