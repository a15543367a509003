#include "archive/segment_merger.h"
#include "archive/spool/spool.h"
#include "archive/supplement.h"
#include "archive/test_tiles.h"
#include "archive/virtual_archive.h"

namespace voxcast::testing_services {
namespace {

// A VirtualArchive whose stage has a base encoder and more tile encoders than release 0.2.0 had
// supplements. An encoder's index is its tile id.
class TileSpoolTest : public testing::Test, protected VirtualArchive {
 protected:
  static constexpr int tile_count = 10;

  struct Encoder {
    NodeName name;
    MemoryDisk disk;
    std::optional<Spool> spool;
    bool reaches_archive = true;  // With its live media.
    int read_count = 0;
  };

  void SetUp() override {
    for (int index = 0; index <= tile_count; ++index) {
      const NodeName name = "encoder-" + std::to_string(index);
      membership.nodes.push_back({.name = name, .role = Role::Encoder, .address = {name}});
      encoders.push_back({name, MemoryDisk(clock)});
      start_encoder(encoders.back());
    }
    jobs.duration = 120ms;
    broadcast_membership();
    follow_reports();
  }

  void start_encoder(Encoder& encoder) {
    clock.machines.push_back(&encoder.spool.emplace(encoder.disk, SpoolOptions{}));
    connect_encoder(encoder);
  }
  void connect_encoder(Encoder& encoder) {
    encoder.reaches_archive = true;
    servers[encoder.name] = [&encoder](TimePoint now, HttpRequest request, HttpResponder respond) {
      encoder.read_count += request.target == spool_routes::read_segment;
      encoder.spool->handle_request(now, std::move(request), std::move(respond));
    };
  }
  void partition_encoder(Encoder& encoder) {
    encoder.reaches_archive = false;
    servers.erase(encoder.name);
  }
  void cut_power(Encoder& encoder) {
    partition_encoder(encoder);
    std::erase(clock.machines, &*encoder.spool);
    encoder.spool.reset();
    ++encoder.disk.power_loss_count;
    encoder.disk.drop_unsynced_appends();
  }

  // Calls handle_frame before each frame.
  void capture_second(const std::function<void(int frame_index)>& handle_frame = [](int) {}) {
    const IntervalIndex interval_index = get_interval_index(get_cluster_time());
    SegmentCutter cutter(stage);
    for (int frame_index = 0; frame_index < 10; ++frame_index) {
      handle_frame(frame_index);
      const ClusterTime time = get_cluster_time();
      const std::vector<FrameLayers> streams = tiled_stage.encode_capture(time);
      for (int index = 0; index <= tile_count; ++index) {
        Encoder& encoder = encoders[index];
        for (const SharedLayer& layer : streams[index]) {
          if (encoder.spool) encoder.spool->record_media(clock.now, {stage, time, true, layer});
          if (encoder.reaches_archive) cutter.add_layer(layer);
        }
      }
      clock.advance_by(test_frame_interval);
    }
    for (const Segment& segment : cutter.cut_segments_with_both_forms(interval_index)) {
      for (Node& node : nodes) {
        if (node.service && segment.has_base_media()) node.service->add_recording(segment);
      }
    }
  }

  // Returns the reported segment, or a supplement.
  std::optional<Segment> read_segment(IntervalIndex index, int supplement_number = 0) {
    const SegmentKey key{get_supplement_stage(stage, supplement_number), index};
    const auto ids = clock.wait_for_callback<Result<std::vector<SegmentId>>>(
        [&](auto callback) { client.list_segments(key, callback); });
    if (!ids || ids->empty() || ids->front().key != key) return std::nullopt;
    return *clock.wait_for_callback<Result<Segment>>(
        [&](auto callback) { client.read_segment(ids->front(), callback); });
  }

  std::string decode_report(IntervalIndex index) {
    const std::optional<Segment> segment = read_segment(index);
    return segment ? tiled_stage.decode_segment(*segment) : "absent";
  }

  std::string decode_with_supplements(IntervalIndex index, int expected_supplement_count) {
    Segment segment = read_segment(index).value();
    for (int number = 1; number <= expected_supplement_count; ++number)
      segment = merge_supplement(segment, read_segment(index, number).value());
    EXPECT_FALSE(read_segment(index, expected_supplement_count + 1));
    return tiled_stage.decode_segment(segment);
  }

  void expect_empty_spools() {
    for (const Encoder& encoder : encoders)
      EXPECT_EQ(encoder.spool->get_status().segment_count, 0U) << encoder.name;
  }

  int count_reads() const {
    int count = 0;
    for (const Encoder& encoder : encoders) count += encoder.read_count;
    return count;
  }

  TiledStage tiled_stage{tile_count};
  std::deque<Encoder> encoders;
};

TEST_F(TileSpoolTest, ACompleteSecondReadsNoSpoolAndReleasesAll) {
  for (int index = 0; index < 3; ++index) capture_second();
  clock.advance_by(1s);
  ASSERT_EQ(reports.size(), 3U);
  for (const SegmentRecord& report : reports) expect_replay(report);
  EXPECT_EQ(decode_report(1), "##########");
  EXPECT_EQ(count_reads(), 0);
  expect_empty_spools();
}

TEST_F(TileSpoolTest, ASurveyWaitsForAHolderThatStillSerializesItsRecording) {
  const auto omit_tile = [](int, const EncodedLayer& layer) { return layer.tile_id != 1; };
  nodes[0].service->add_segment(
      TiledStage(tile_count).capture_second({stage, 0}, omit_tile).cut_segments(0)[0]);
  nodes[1].service->add_recording(
      tiled_stage.capture_second({stage, 0}).cut_segments_with_both_forms(0)[0]);
  EXPECT_EQ(nodes[1].service->get_status().pending_segment_count, 1U);
  clock.advance_by(3s);
  EXPECT_EQ(decode_report(0), "##########");
}

TEST_F(TileSpoolTest, TheReportHasATileThatOnlyItsSpoolHolds) {
  capture_second([&](int index) { encoders[4].reaches_archive = index < 3 || index > 6; });
  clock.advance_by(2s);
  EXPECT_EQ(decode_report(0), "##########");
  EXPECT_EQ(encoders[4].read_count, 1);
  EXPECT_EQ(count_reads(), 2);  // With the base encoder's.
  expect_empty_spools();
}

TEST_F(TileSpoolTest, APowerLossDelaysNoReportAndItsSyncedTilesBecomeASupplement) {
  capture_second([&](int index) {
    if (index == 3) partition_encoder(encoders[4]);
    if (index == 7) cut_power(encoders[4]);
  });
  clock.advance_by(2s);
  EXPECT_EQ(decode_report(0), "###.......");
  ASSERT_EQ(reports.size(), 1U);
  EXPECT_EQ(reports[0].frames[5].layer_count, 1);
  start_encoder(encoders[4]);
  clock.advance_by(8s);
  EXPECT_TRUE(decode_with_supplements(0, 1).starts_with("######"));
  expect_empty_spools();
}

TEST_F(TileSpoolTest, OneSupplementServesAllEncodersThatReturnTogether) {
  for (int index = 1; index <= tile_count; ++index) partition_encoder(encoders[index]);
  capture_second();
  clock.advance_by(3s);
  EXPECT_EQ(decode_report(0), "..........");
  for (Encoder& encoder : encoders) connect_encoder(encoder);
  clock.advance_by(15s);
  EXPECT_EQ(decode_with_supplements(0, 1), "##########");
  expect_empty_spools();
}

TEST_F(TileSpoolTest, EncodersThatReturnOneByOneLoseNoTile) {
  for (int index = 1; index <= tile_count; ++index) partition_encoder(encoders[index]);
  capture_second();
  for (Encoder& encoder : encoders) {
    connect_encoder(encoder);
    clock.advance_by(4s);
  }
  EXPECT_EQ(decode_with_supplements(0, tile_count), "##########");
  expect_empty_spools();
}

TEST_F(TileSpoolTest, BackfillsAnOutageOfTheArchiveDespiteADeadTileEncoder) {
  for (Node& node : nodes) stop_node(node);
  for (int index = 0; index < 6; ++index) capture_second();
  clock.advance_by(2s);
  cut_power(encoders[2]);
  for (Node& node : nodes) start_node(node);
  clock.advance_by(20s);
  for (IntervalIndex index = 0; index < 6; ++index) EXPECT_EQ(decode_report(index), "..........");
  start_encoder(encoders[2]);
  clock.advance_by(15s);
  for (IntervalIndex index = 0; index < 6; ++index)
    EXPECT_EQ(decode_with_supplements(index, 1), "##########");
  expect_empty_spools();
}

TEST_F(TileSpoolTest, TilesWaitForTheSpoolOfAPartitionedBaseEncoder) {
  partition_encoder(encoders[0]);
  capture_second();
  clock.advance_by(10s);
  EXPECT_EQ(decode_report(0), "absent");
  connect_encoder(encoders[0]);
  clock.advance_by(6s);
  EXPECT_EQ(decode_report(0), "##########");
  expect_empty_spools();
}

TEST_F(TileSpoolTest, TilesWithoutAnyBaseStreamAreReleasedAndHideNoGap) {
  cut_power(encoders[0]);
  capture_second();
  start_encoder(encoders[0]);
  clock.advance_by(8s);
  EXPECT_EQ(decode_report(0), "absent");
  expect_empty_spools();
}

}  // namespace
}  // namespace voxcast::testing_services
