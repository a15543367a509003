#include "node/replay/archive_reader.h"

#include <gmock/gmock.h>

#include "archive/archive_routes.h"
#include "archive/storage/archive_names.h"
#include "archive/virtual_archive.h"
#include "audio/opus_codec.h"
#include "cluster/control/control_routes.h"
#include "cluster/outbound/gateway_routes.h"
#include "cluster/stage_record.h"
#include "codec/frame_encoder.h"
#include "node/provisioning.h"
#include "node/replay/archive_export.h"
#include "node/replay/archive_verifier.h"
#include "node/replay/rebroadcast.h"
#include "node/replay/staging_directory.h"
#include "support/expected_failure.h"

namespace voxcast::testing_services {
namespace {

using Ranges = std::vector<IntervalRange>;
using testing::HasSubstr;

// Serves a VirtualArchive and its membership on loopback, to an operator whose configuration lists
// only the control node. Virtual time advances with each request.
class ArchiveReaderTest : public testing::Test, protected VirtualArchive {
 protected:
  void SetUp() override {
    ASSERT_TRUE(directory.create_directories());
    config_ = make_empty_config(directory.get_path());
    config_.nodes = {{.name = "control", .role = Role::Control, .listen = {"127.0.0.1", 0}}};
    for (const char* name : {"a", "b", "c", "d"})
      config_.nodes.push_back({.name = name, .role = Role::Archive, .listen = {"127.0.0.1", 0}});
    ASSERT_TRUE(issue_missing_credentials(config_));
    config_.nodes.resize(1);
    start_server("control", Role::Control,
                 [this](const HttpRequest& request) { return serve_membership(request); });
    config_.nodes[0].listen = addresses["control"];
    for (const Node& node : nodes) start_archive_server(node.name);
    client_ = *OperatorClient::create(config_);
    client_->get_loop().start_periodic_timer(1ms, [this](TimePoint) { loop_.run_for(1ms); });
  }

  void start_archive_server(const NodeName& name) {
    start_server(name, Role::Archive, [this, name](const HttpRequest& request) -> HttpResponse {
      if (!servers.contains(name)) return {.status = 503};
      if (request.target == archive_routes::read_segment) handle_segment_read();
      if (request.target == "/status")
        return {.body = R"({"is_ready": true, "is_caught_up": true, "stages": []})"};
      return *clock.wait_for_callback<Result<HttpResponse>>([&](auto callback) {
        operator_client.send_request({name}, Role::Archive, request, 1min, callback);
      });
    });
  }

  void add_fourth_node() {
    membership.nodes.push_back({.name = "d", .role = Role::Archive, .address = {"d"}});
    nodes.push_back(
        {"d", MemoryDisk(clock), VirtualHttpClient(clock, servers, Role::Archive, "d")});
    start_node(nodes.back());
    start_archive_server("d");
    broadcast_membership();
  }

  // Records one second with 50 audio packets and the first frame_count of 10 frames.
  void record_second(int frame_count = 10) {
    const IntervalIndex index = get_interval_index(get_cluster_time());
    SegmentCutter cutter(stage);
    FrameEncoder frame_encoder;
    const std::vector<Voxel> voxels = {{1, 2, 3, {4, 5, 6}}};
    for (int frame_index = 0; frame_index < frame_count; ++frame_index) {
      const auto layers = frame_encoder.encode(
          voxels, {}, {get_interval_start(index) + frame_index * test_frame_interval});
      for (const SharedLayer& layer : *layers) cutter.add_layer(layer);
    }
    const Bytes payload = AudioEncoder().encode_block({});
    for (Duration offset{}; offset < segment_duration; offset += audio_packet_duration)
      cutter.add_audio({1, get_interval_start(index) + offset, payload});
    const Segment segment = cutter.cut_segments(index).at(0);
    for (Node& node : nodes) node.service->add_segment(segment);
    clock.advance_by(segment_duration);
  }

  void record_seconds(int count, int frame_count = 10) {
    for (int index = 0; index < count; ++index) record_second(frame_count);
  }

  void remove_segment_files(Node& node, IntervalIndex index) {
    std::erase_if(node.disk.files, [&](const auto& file) {
      return file.first.find("/" + format_interval_index(index) + ".") != std::string::npos;
    });
  }

  OperatorClient& get_client() { return *client_; }
  ArchiveReader make_reader() { return ArchiveReader(*client_); }

  Result<ArchiveVerification> verify_shows() {
    ArchiveReader reader = make_reader();
    return verify_archive(reader, *reader.resolve_selection({}));
  }

  Result<ExportSummary> export_show(const std::string& file_name, bool allows_gaps) {
    ArchiveReader reader = make_reader();
    const std::filesystem::path path = directory.get_path() / file_name;
    return export_range(
        reader, reader.resolve_selection({})->back(),
        {.output_path = path, .format = *choose_export_format(path), .allows_gaps = allows_gaps});
  }

  StagingDirectory directory{std::filesystem::temp_directory_path()};
  std::map<NodeName, Address> addresses;
  std::function<void()> handle_segment_read = [] {};

 private:
  void start_server(const NodeName& name, Role role,
                    const std::function<HttpResponse(const HttpRequest&)>& serve_request) {
    Network& network = *networks_.emplace_back(*Network::create(
        loop_, {*load_node_credentials(config_, {role, name}), Address{"127.0.0.1", 0}}));
    addresses[name] = {"127.0.0.1", network.get_listen_port()};
    network.add_route(
        "/", {Role::Operator},
        [serve_request](TimePoint, const HttpRequest& request, const HttpResponder& respond) {
          respond(serve_request(request));
        });
  }

  HttpResponse serve_membership(const HttpRequest& request) {
    if (request.target != control_routes::poll_membership)
      return {.body = gateway_routes::serialize_body(OutboundNodeList())};
    MembershipSnapshot snapshot{.membership = membership};
    snapshot.membership.nodes.push_back({.name = "control", .role = Role::Control});
    for (NodeRecord& node : snapshot.membership.nodes) node.address = addresses[node.name];
    return {.body = format_membership_json(snapshot)};
  }

  EventLoop loop_;
  ClusterConfig config_;
  std::vector<std::unique_ptr<Network>> networks_;
  std::unique_ptr<OperatorClient> client_;
};

TEST_F(ArchiveReaderTest, VerifyCountsAMachineAtALostNodesAddressOnce) {
  record_seconds(2);
  EXPECT_EQ(verify_shows()->under_replicated_segment_count, 0U);
  addresses["c"] = addresses["a"];
  EXPECT_EQ(verify_shows()->under_replicated_segment_count, 2U);
}

TEST_F(ArchiveReaderTest, VerifyRepairsAHolderAlthoughAFormerHolderHasACopy) {
  record_seconds(2);
  add_fourth_node();
  clock.advance_by(10s);
  ASSERT_TRUE(nodes.back().service->is_holder(stage));
  for (auto& [path, contents] : nodes.back().disk.files) {
    if (path.ends_with(".vxs")) contents = std::make_shared<std::string>("damaged");
  }
  EXPECT_EQ(verify_shows()->repaired_copy_count, 2U);
}

TEST_F(ArchiveReaderTest, AFollowerGetsTheReportsOfANodeThatJoinsLater) {
  record_seconds(2);
  ArchiveReader reader = make_reader();
  IntervalIndex last_index = 0;
  // The error ends the follower.
  std::ignore = reader.follow_reports(20s, [&](const SegmentRecord& record) -> Status {
    last_index = record.key.interval_index;
    if (last_index == 2) return make_error(ErrorCode::Conflict, "the last report has arrived");
    if (nodes.size() == 4) return {};
    add_fourth_node();
    // A holder's sweep would finish the commit too, and put it into that holder's feed.
    clock.advance_by(2s);
    nodes.back().service->add_segment(cut_test_segments({stage, 2})[0]);
    clock.advance_by(2s);
    return {};
  });
  EXPECT_EQ(last_index, 2U);
}

TEST_F(ArchiveReaderTest, ACaptureTimeSelectsNoOtherShowThanTheNamedOne) {
  record_seconds(2);
  ArchiveReader reader = make_reader();
  EXPECT_TRUE(reader.resolve_selection({.stage = stage, .show_id = 0, .at_us = 1'000'000}));
  EXPECT_FALSE(reader.resolve_selection({.stage = stage, .show_id = 12, .at_us = 1'000'000}));
}

TEST_F(ArchiveReaderTest, ASecondWithoutAnyCopyIsAGapOfTheExport) {
  record_seconds(3);
  for (Node& node : nodes) remove_segment_files(node, 1);
  const auto summary = export_show("show.vxc", true);
  ASSERT_TRUE(summary) << summary.error().message;
  EXPECT_EQ(summary->frame_count, 20U);
  EXPECT_TRUE(summary->gaps == (Ranges{{stage, 1, 1}}));
  EXPECT_THAT(verify_shows()->failures,
              testing::ElementsAre(HasSubstr("no archive node has a copy")));
}

TEST_F(ArchiveReaderTest, AGapBecomesSilenceInAWavFile) {
  record_second();
  clock.advance_by(2s);
  record_second();
  ASSERT_TRUE(export_show("show.wav", true));
  constexpr std::uintmax_t bytes_per_second = std::uintmax_t{48'000} * 2 * 2;
  EXPECT_EQ(std::filesystem::file_size(directory.get_path() / "show.wav") / bytes_per_second, 4U);
}

TEST_F(ArchiveReaderTest, SoundWithoutFramesIsAGapOfThePicturesOnly) {
  record_second();
  record_seconds(2, 0);
  clock.advance_by(2s);
  const auto summary = export_show("show.vxc", false);
  ASSERT_FALSE(summary);
  EXPECT_THAT(summary.error().message, HasSubstr("2 s missing"));
  EXPECT_TRUE(export_show("show.wav", false));
}

TEST_F(ArchiveReaderTest, AnExportFailsIfASecondLacksFrames) {
  record_second(5);
  record_second();
  clock.advance_by(2s);
  EXPECT_EQ(export_show("show.vxc", true)->missing_frame_count, 5U);
  VOXCAST_EXPECT_FAILURE("W6", [&] { EXPECT_FALSE(export_show("show.vxc", false)); });
}

TEST_F(ArchiveReaderTest, SlowDeletionFailsUnlessTwoDisksStoreIt) {
  record_seconds(2);
  for (const int index : {0, 1}) nodes[index].disk.is_full = true;
  const Status status = make_reader().delete_show(stage, 0);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("1 of the required 2"));
}

// The seconds are off air, so the player takes them without playing them in real time.
TEST_F(ArchiveReaderTest, ARebroadcastReadsEveryBucketAfterEtcdHasFailed) {
  record_state_change(membership.stages[0], StageState::Hold, ClusterTime(1s));
  clock.advance_by(62s);
  record_seconds(4);
  int read_count = 0;
  handle_segment_read = [&] {
    ++read_count;
    store.is_available = false;
  };
  std::atomic<bool> is_interrupted = false;
  get_client().get_loop().start_timer(20s, [&](TimePoint) { is_interrupted = true; });
  SegmentPlayer player(0.004);
  const Status status = feed_player(get_client(), {stage}, false, player, is_interrupted);
  EXPECT_EQ(read_count, 4);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("off air"));
}

TEST(Rebroadcast, TakesTheSettingsOfARemovedStage) {
  Membership membership;
  membership.removed_stages = {{.name = "main", .frame_rate_hz = 60}};
  EXPECT_EQ(make_target_stage(membership, "main", "encore").frame_rate_hz, 60);
}

TEST_F(ArchiveReaderTest, DeletesAShowWithOneFullDisk) {
  record_seconds(2);
  nodes[0].disk.is_full = true;
  EXPECT_TRUE(make_reader().delete_show(stage, 0));
  EXPECT_TRUE(list_shows()->empty());
}

}  // namespace
}  // namespace voxcast::testing_services
