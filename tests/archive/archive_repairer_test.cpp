#include "archive/storage/archive_names.h"
#include "archive/virtual_archive.h"
#include "protocol/field_serialization.h"

#include <fmt/core.h>

namespace voxcast::testing_services {
namespace {

class ArchiveRepairerTest : public testing::Test, protected VirtualArchive {
 protected:
  static std::string get_path_stem(IntervalIndex index) {
    return fmt::format("{}/{}/{}", encode_stage_name(stage),
                       format_interval_index(get_bucket_start(index)),
                       format_interval_index(index));
  }

  // Writes a segment, without its frames before start_offset, and its commit record.
  static SegmentId write_copy(Node& node, IntervalIndex index, Duration start_offset = {}) {
    const SerializedSegment segment = serialize_segment(
        cut_test_segments({stage, index}, get_interval_start(index) + start_offset)[0]);
    node.disk.files[fmt::format("{}.{:016x}.vxs", get_path_stem(index), segment.record.hash)] =
        std::make_shared<std::string>(segment.contents);
    node.disk.files[get_path_stem(index) + ".commit"] =
        std::make_shared<std::string>(serialize_record(segment.record));
    return segment.record.get_id();
  }

  // Returns 0 without a commit record.
  static std::uint64_t get_committed_hash(const Node& node, IntervalIndex index) {
    const auto file = node.disk.files.find(get_path_stem(index) + ".commit");
    return file == node.disk.files.end() ? 0 : parse_record(*file->second)->hash;
  }

  static RepairStatus get_repair_status(const Node& node) {
    return node.service->get_status().repair;
  }

  void stop_nodes() {
    for (Node& node : nodes) stop_node(node);
  }
  void start_nodes() {
    for (Node& node : nodes) start_node(node);
  }

  void add_node(const NodeName& name) {
    membership.nodes.push_back({.name = name, .role = Role::Archive, .address = {name}});
    nodes.push_back(
        {name, MemoryDisk(clock), VirtualHttpClient(clock, servers, Role::Archive, name)});
    start_node(nodes.back());
    broadcast_membership();
  }

  std::vector<SegmentId> list_reported_ids() {
    const auto ids = list_segments();
    EXPECT_TRUE(ids);
    return ids ? *ids : std::vector<SegmentId>();
  }
};

TEST_F(ArchiveRepairerTest, ALoneCommitRecordNeverReplacesAReportedSegment) {
  // Each recording is the reported one once, so that no order of the hashes passes by chance.
  for (const Duration offset : {0ms, 300ms}) {
    stop_nodes();
    clock.advance_by(1s);
    store.entries.clear();
    for (Node& node : nodes) node.disk.files.clear();
    write_copy(nodes[0], 0, 300ms - offset);
    write_copy(nodes[1], 0, offset);
    const SegmentId reported_id = write_copy(nodes[2], 0, offset);
    for (Node& node : nodes) {
      start_node(node);
      clock.advance_by(25s);
    }
    EXPECT_EQ(list_reported_ids(), std::vector{reported_id});
    EXPECT_EQ(get_committed_hash(nodes[0], 0), reported_id.hash);
  }
}

TEST_F(ArchiveRepairerTest, ReplacesALoneCommitRecordBesideTheReportedSegment) {
  record_for(3500ms);
  const std::uint64_t reported_hash = get_committed_hash(nodes[1], 1);
  write_copy(nodes[0], 1, 300ms);
  clock.advance_by(6s);
  EXPECT_EQ(get_committed_hash(nodes[0], 1), reported_hash);
}

TEST_F(ArchiveRepairerTest, FetchesAnOldIntervalThatWasReportedWithoutIt) {
  clock.now += 1000s;
  record_for(20s);
  write_copy(nodes[1], 5);
  const SegmentId id = write_copy(nodes[2], 5);
  const std::string key =
      "/voxcast/archive/segments/" + encode_stage_name(stage) + "/" + format_interval_index(5);
  store.entries[key] = {key, "1" + serialize_fields(id), ++store.revision};
  clock.advance_by(6s);
  EXPECT_EQ(get_committed_hash(nodes[0], 5), id.hash);
}

TEST_F(ArchiveRepairerTest, AnEmptyNodeThatKnowsOfNoOtherDoesNotListAnEmptyArchive) {
  stop_nodes();
  clock.advance_by(1s);
  store.entries.clear();
  membership.nodes.resize(1);
  start_node(nodes[0]);
  clock.advance_by(20s);
  EXPECT_FALSE(list_segments());
}

TEST_F(ArchiveRepairerTest, AnEmptyNodeIsNotCaughtUpBeforeTheRestoredNodesStart) {
  stop_nodes();
  write_copy(nodes[1], 5);
  const SegmentId id = write_copy(nodes[2], 5);
  start_node(nodes[0]);
  clock.advance_by(10s);
  EXPECT_FALSE(get_repair_status(nodes[0]).is_caught_up);
  for (const int index : {1, 2}) start_node(nodes[index]);
  clock.advance_by(6s);
  EXPECT_TRUE(get_repair_status(nodes[0]).is_caught_up);
  EXPECT_EQ(get_committed_hash(nodes[0], 5), id.hash);
}

TEST_F(ArchiveRepairerTest, RewritesUnreadableFilesAndKeepsRepairing) {
  record_for(3500ms);
  ASSERT_EQ(request_status(Role::Operator, "/archive/delete", serialize_fields(Show{stage, 0, 0})),
            200);
  clock.advance_by(6s);
  stop_node(nodes[0]);
  for (const auto& [path, contents] : nodes[0].disk.files) {
    if (path.ends_with(".deleted") || path.ends_with("1.commit"))
      nodes[0].disk.unreadable_paths.insert(path);
  }
  ASSERT_EQ(nodes[0].disk.unreadable_paths.size(), 2U);
  record_for(3s);
  start_node(nodes[0]);
  clock.advance_by(15s);
  EXPECT_TRUE(nodes[0].disk.unreadable_paths.empty());
  EXPECT_NE(get_committed_hash(nodes[0], 10), 0U);
  EXPECT_TRUE(get_repair_status(nodes[0]).is_caught_up);
}

TEST_F(ArchiveRepairerTest, AnEmptyTombstoneOfTheFirstReleaseDeletesItsShow) {
  stop_nodes();
  SegmentId later_id;
  for (const int node_index : {0, 1}) {
    for (const IntervalIndex index : {5, 6, 7, 900})
      later_id = write_copy(nodes[node_index], index);
    nodes[node_index]
        .disk.files[encode_stage_name(stage) + "/0000000000005-0000000000007.deleted"] =
        std::make_shared<std::string>();
  }
  start_nodes();
  clock.advance_by(6s);
  EXPECT_EQ(list_reported_ids(), std::vector{later_id});
}

TEST_F(ArchiveRepairerTest, CountsASegmentAsLostOnlyWhileEveryNodeLacksIt) {
  record_for(3500ms);
  stop_nodes();
  const auto backup = nodes[2].disk.files;
  for (Node& node : nodes) {
    std::erase_if(node.disk.files,
                  [](const auto& file) { return file.first.starts_with(get_path_stem(2)); });
  }
  for (const int index : {0, 1}) start_node(nodes[index]);
  clock.advance_by(20s);
  EXPECT_FALSE(get_repair_status(nodes[0]).is_caught_up);
  start_node(nodes[2]);
  clock.advance_by(20s);
  EXPECT_TRUE(get_repair_status(nodes[0]).is_caught_up);
  EXPECT_EQ(get_repair_status(nodes[0]).lost_count, 1U);
  nodes[2].disk.files = backup;
  clock.advance_by(6s);
  EXPECT_NE(get_committed_hash(nodes[0], 2), 0U);
  EXPECT_EQ(get_repair_status(nodes[0]).lost_count, 0U);
}

TEST_F(ArchiveRepairerTest, AScrubRetriesOnlyALostSegmentAndCountsItOnce) {
  stop_nodes();
  for (Node& node : nodes) {
    for (const IntervalIndex index : {5, 6, 7}) write_copy(node, index);
  }
  start_nodes();
  clock.advance_by(6s);
  stop_nodes();
  for (Node& node : nodes) {
    for (auto& [path, contents] : node.disk.files) {
      if (path.starts_with(get_path_stem(6)) && path.ends_with(".vxs"))
        contents = std::make_shared<std::string>("damaged");
    }
  }
  start_nodes();
  clock.advance_by(45s);
  EXPECT_EQ(nodes[0].service->get_status().scrub.verified_count, 2U);
  EXPECT_EQ(nodes[0].service->get_status().scrub.damaged_count, 1U);

  const SegmentId id = write_copy(nodes[2], 6);
  clock.advance_by(15s);
  const std::string path = fmt::format("{}.{:016x}.vxs", get_path_stem(6), id.hash);
  EXPECT_EQ(*nodes[0].disk.files.at(path), *nodes[2].disk.files.at(path));
}

TEST_F(ArchiveRepairerTest, AnEmptyDiskGetsTheTombstoneOfAStageWithoutSegments) {
  record_for(2500ms);
  ASSERT_EQ(request_status(Role::Operator, "/archive/delete", serialize_fields(Show{stage, 0, 2})),
            200);
  clock.advance_by(6s);
  stop_node(nodes[1]);
  nodes[1].disk.files.clear();
  start_node(nodes[1]);
  clock.advance_by(6s);
  EXPECT_TRUE(std::ranges::any_of(
      nodes[1].disk.files, [](const auto& file) { return file.first.ends_with(".deleted"); }));
}

TEST_F(ArchiveRepairerTest, RemovedHoldersLeaveAGapUntilOneReturns) {
  record_for(3500ms);
  stop_nodes();
  const NodeRecord removed_node = membership.nodes[0];
  membership.nodes.clear();
  for (const char* name : {"d", "e", "f"}) add_node(name);
  clock.advance_by(10s);
  ArchiveClient new_client(operator_client, {{"d"}});
  const auto list_gaps = [&] {
    return *clock.wait_for_callback<Result<std::vector<IntervalRange>>>(
        [&](auto callback) { new_client.list_gaps({stage, 0, 2}, callback); });
  };
  EXPECT_TRUE(list_gaps() == (std::vector<IntervalRange>{{stage, 0, 2}}));

  membership.nodes.push_back(removed_node);
  start_node(nodes[0]);
  broadcast_membership();
  clock.advance_by(10s);
  EXPECT_TRUE(list_gaps().empty());
  EXPECT_GE(std::ranges::count_if(
                nodes, [](const Node& node) { return get_committed_hash(node, 2) != 0; }),
            5);
}

TEST_F(ArchiveRepairerTest, NeverReportsASecondThatWasDeletedBeforeItsCommit) {
  follow_reports();
  record_for(2500ms);
  ASSERT_EQ(request_status(Role::Operator, "/archive/delete", serialize_fields(Show{stage, 0, 2})),
            200);
  record_for(900ms);
  EXPECT_TRUE(list_shows()->empty());
  clock.advance_by(6s);
  EXPECT_EQ(reports.size(), 2U);
  for (const Node& node : nodes) {
    for (const auto& [path, contents] : node.disk.files) EXPECT_FALSE(path.ends_with(".vxs"));
  }
}

TEST_F(ArchiveRepairerTest, ListsAfterARollingRestartWhileTwoIdleNodesAreDown) {
  add_node("d");
  add_node("e");
  record_for(3500ms);
  for (Node& node : nodes) {
    if (!node.service->is_holder(stage)) stop_node(node);
  }
  for (Node& node : nodes) {
    if (!node.service) continue;
    stop_node(node);
    start_node(node);
    clock.advance_by(4s);
  }
  EXPECT_EQ(list_reported_ids().size(), 3U);
  // After a loss of the manifest, the two nodes may have the only commit records of a segment.
  store.entries.clear();
  clock.advance_by(20s);
  EXPECT_FALSE(list_segments());
}

TEST_F(ArchiveRepairerTest, ANonHolderAnnouncesAReportWhoseResponseWasLost) {
  add_node("d");
  Node& idle_node = *std::ranges::find_if(
      nodes, [](const Node& node) { return !node.service->is_holder(stage); });
  clock.advance_by(1s);
  idle_node.service->add_segment(cut_test_segments({stage, 0})[0]);
  const SegmentId id = serialize_segment(cut_test_segments({stage, 0})[0]).record.get_id();
  const std::string key =
      "/voxcast/archive/segments/" + encode_stage_name(stage) + "/" + format_interval_index(0);
  store.entries[key] = {key, "0" + serialize_fields(id), ++store.revision};
  while (store.entries[key].value.starts_with("0")) clock.advance_by(50us);
  store.is_available = false;
  clock.advance_by(10s);
  ASSERT_EQ(idle_node.service->get_status().reported_segment_count, 0U);
  store.is_available = true;
  clock.advance_by(10s);
  EXPECT_EQ(idle_node.service->get_status().reported_segment_count, 1U);
}

}  // namespace
}  // namespace voxcast::testing_services
