#include <gtest/gtest.h>

#include "harness/scenario/ideal_run.h"

namespace voxcast {
namespace {

TEST(DisplayLog, RoundTripsCompactly) {
  IdealRun run;
  run.frames[5] = {.display_time = 1s,
                   .frame_id = {9, ClusterTime(1s)},
                   .slices = {1, 0xffff},
                   .stage_index = 7,
                   .relay_node_index = 250,
                   .has_complete_references = false,
                   .checksum = ~0ULL,
                   .requested_depths = UpsamplingDepths{2, 3},
                   .upsampling_depths = {3, 0, 1, 2}};
  EXPECT_EQ(run.make_log().decode_records(), run.frames);
  EXPECT_LT(run.make_log().get_bytes().size(), 11 * run.frames.size());
}

TEST(DisplayLog, RoundTripsTilesThatChangeTheirOrder) {
  const DecodedTile first{{3, ClusterTime(1s)}, {1, 1, 0b101}, {1, 0, 2}},
      second{{4, ClusterTime(1s - 2ms)}, {1, 1}};
  DecodedTile changed = first;
  changed.slices[2] = all_slices;
  changed.upsampling_depths[63] = 3;
  std::vector<DisplayRecord> frames;
  DisplayLog log;
  for (const std::vector<DecodedTile>& tiles : std::vector<std::vector<DecodedTile>>{
           {first}, {second, first}, {changed, second}, {}, {second}})
    log.append_record(frames.emplace_back(
        DisplayRecord{.frame_id = {9, ClusterTime(1s)}, .slices = {1}, .tiles = tiles}));
  EXPECT_EQ(DisplayLog::parse_bytes(log.get_bytes()).value().decode_records(), frames);
}

TEST(RunRecord, RoundTripsAndRejectsEveryTruncation) {
  RunRecord record{.engine = "loadtest",
                   .invalid_reasons = {"late"},
                   .captures = {{{ClusterTime(1s), 2s, 3}}},
                   .viewers = {{.viewer_index = 4,
                                .sessions = {{.admission_time = 1s}},
                                .audio_gaps = {{1s, 2s}},
                                .received_sizes = {5}}},
                   .faults = {{1, {1s}, {2, 3}}},
                   .archived_frames = {{1s, true}},
                   .encoder_traffic = {{6, 7}},
                   .peak_memory_sizes = {{"relay-1", {1.5}}},
                   .diagnostics = {{"delay_ms", 2}}};
  record.viewers[0].frames.append_record({.display_time = 1s});
  Bytes bytes = serialize_run_record(record);
  EXPECT_EQ(*parse_run_record(bytes), record);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(parse_run_record(ByteSpan(bytes).first(size))) << size;
  }
  bytes.push_back(0);
  EXPECT_FALSE(parse_run_record(bytes));
}

TEST(RunRecord, MergesDistinctViewersOnly) {
  RunRecord record{.viewers = {{.viewer_index = 1}}, .diagnostics = {{"delay_ms", 2}}};
  const RunRecord part{.invalid_reasons = {"late"},
                       .viewers = {{.viewer_index = 0}},
                       .diagnostics = {{"delay_ms", 6}}};
  ASSERT_TRUE(merge_run_record(record, part));
  EXPECT_EQ(record.viewers.size(), 2);
  EXPECT_EQ(record.invalid_reasons.size(), 1);
  EXPECT_EQ(record.diagnostics["delay_ms"], 6);
  EXPECT_FALSE(merge_run_record(record, part));
}

TEST(RunRecord, MergeAddsCpuUseAndTrafficAndKeepsExitedNodes) {
  RunRecord record{.diagnostics = {{"cpu_cores_harness", 2}, {"egress_mbps_relay", 100}}};
  ASSERT_TRUE(merge_run_record(
      record, {.exited_nodes = {"rig-2"},
               .diagnostics = {{"cpu_cores_harness", 3}, {"egress_mbps_relay", 50}}}));
  EXPECT_EQ(record.diagnostics["cpu_cores_harness"], 5);
  EXPECT_EQ(record.diagnostics["egress_mbps_relay"], 150);
  EXPECT_EQ(record.exited_nodes.size(), 1);
}

TEST(RunRecord, MergeAddsTheViewersTotals) {
  RunRecord record{
      .diagnostics = {{"viewer_delivered_mbps", 100}, {"viewer_socket_drop_count", 2}}};
  ASSERT_TRUE(merge_run_record(
      record, {.diagnostics = {{"viewer_delivered_mbps", 50}, {"viewer_socket_drop_count", 3}}}));
  EXPECT_EQ(record.diagnostics["viewer_delivered_mbps"], 150);
  EXPECT_EQ(record.diagnostics["viewer_socket_drop_count"], 5);
}

}  // namespace
}  // namespace voxcast
