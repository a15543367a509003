#include "replay/archive_reader.h"

#include <csignal>
#include <fstream>
#include <future>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "archive/archive_routes.h"
#include "archive/spool/spool.h"
#include "archive/storage/archive_names.h"
#include "archive/test_tiles.h"
#include "archive/virtual_archive.h"
#include "audio/opus_codec.h"
#include "cluster/outbound/gateway_routes.h"
#include "codec/frame_encoder.h"
#include "control/control_routes.h"
#include "control/log/test_stage_log.h"
#include "formats/vxc_file.h"
#include "node/provisioning.h"
#include "operator/stage_route_stub.h"
#include "replay/archive_export.h"
#include "replay/archive_verifier.h"
#include "replay/frame_listing.h"
#include "replay/rebroadcast.h"
#include "replay/staging_directory.h"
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
    config_.nodes.push_back({.name = "relay", .role = Role::Relay, .listen = {"127.0.0.1", 0}});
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
      ++request_counts[name];
      if (request.target == archive_routes::read_segment) handle_segment_read();
      if (!servers.contains(name)) return {.status = 503};
      if (request.target == "/status")
        return {.body = R"({"is_ready": true, "is_caught_up": true, "stages": []})"};
      return *clock.wait_for_callback<Result<HttpResponse>>([&](auto callback) {
        operator_client.send_request({name}, Role::Archive, request, 1min, callback);
      });
    });
  }

  void add_relay_without_stages() {
    membership.nodes.push_back({.name = "relay", .role = Role::Relay});
    start_server("relay", Role::Relay, [](const HttpRequest& request) {
      if (request.target == control_routes::await_command) return HttpResponse{.status = 404};
      return HttpResponse{.body = R"({"is_ready": true, "is_overloaded": false, "stages": []})"};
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

  // Returns one second with 50 audio packets and the first frame_count of 10 frames.
  static SegmentCutter capture_second(IntervalIndex index, int frame_count = 10) {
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
    return cutter;
  }

  void record_second(int frame_count = 10, const std::function<void(Segment&)>& edit_segment = {}) {
    const IntervalIndex index = get_interval_index(get_cluster_time());
    Segment segment = capture_second(index, frame_count).cut_segments(index).at(0);
    if (edit_segment) edit_segment(segment);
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

  static void mark_all_off_air(Segment& segment) {
    segment.off_air_times.clear();
    for (const AudioPacket& packet : segment.audio_packets)
      segment.off_air_times.push_back(packet.capture_time);
  }

  // Returns the number of segments that feed_player() reads to queue segment_count of them.
  int count_reads_while_playing(std::size_t segment_count) {
    int read_count = 0;
    handle_segment_read = [&] { ++read_count; };
    SegmentPlayer player(0.004);
    std::atomic<bool> is_interrupted = false;
    client_->get_loop().start_timer(20s, [&](TimePoint) { is_interrupted = true; });
    client_->get_loop().start_periodic_timer(1ms, [&](TimePoint) {
      if (player.get_added_count() == segment_count) is_interrupted = true;
    });
    EXPECT_TRUE(feed_player(*client_, {stage}, false, player, is_interrupted));
    EXPECT_EQ(player.get_added_count(), segment_count);
    return read_count;
  }

  // Gives the stage commands of a rebroadcast. Its rig has no certificate, and fails at its start.
  Status rebroadcast_without_rig() {
    return rebroadcast_show(*client_, {stage}, {.target_stage = "target", .rig_name = "absent"});
  }

  OperatorClient& get_client() { return *client_; }
  ArchiveReader make_reader() { return ArchiveReader(*client_); }

  Result<ArchiveVerification> verify_shows() {
    ArchiveReader reader = make_reader();
    return verify_archive(reader, *reader.resolve_selection({}));
  }

  Result<ExportSummary> export_show(const std::string& file_name, bool allows_gaps,
                                    const ReplaySelection& selection = {},
                                    ExportOptions options = {}) {
    ArchiveReader reader = make_reader();
    options.output_path = directory.get_path() / file_name;
    options.format = *choose_export_format(options.output_path);
    options.allows_gaps = allows_gaps;
    return export_range(reader, reader.resolve_selection(selection)->back(), options);
  }

  StagingDirectory directory{std::filesystem::temp_directory_path()};
  std::map<NodeName, Address> addresses;
  std::function<void()> handle_segment_read = [] {};
  std::map<NodeName, int> request_counts;
  NodeName silent_node_name;
  std::vector<std::pair<std::string, HttpResponder>> unanswered_requests;

 private:
  void start_server(const NodeName& name, Role role,
                    const std::function<HttpResponse(const HttpRequest&)>& serve_request) {
    Network& network = *networks_.emplace_back(*Network::create(
        loop_, {*load_node_credentials(config_, {role, name}), Address{"127.0.0.1", 0}}));
    addresses[name] = {"127.0.0.1", network.get_listen_port()};
    network.add_route(
        "/", {Role::Operator},
        [=, this](TimePoint, const HttpRequest& request, const HttpResponder& respond) {
          if (name != silent_node_name) return respond(serve_request(request));
          unanswered_requests.emplace_back(request.target, respond);
        });
  }

  HttpResponse serve_membership(const HttpRequest& request) {
    if (request.target == "/status") return {.body = R"({"is_ready": true})"};
    if (const auto response = serve_stage_route(request, membership.stages)) return *response;
    if (request.target != control_routes::get_membership)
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

TEST_F(ArchiveReaderTest, VerifyRepairsDamagedAndMissingCommitRecords) {
  record_seconds(2);
  // Later sweeps start after the first bucket.
  clock.advance_by(segment_duration * 2 * intervals_per_bucket);
  record_seconds(1);
  clock.advance_by(10s);
  const auto list_commit_records = [](const Node& node) {
    std::map<std::string, std::string> records;
    for (const auto& [path, contents] : node.disk.files) {
      if (path.ends_with(".commit")) records[path] = *contents;
    }
    return records;
  };
  const auto records = list_commit_records(nodes[0]);
  ASSERT_EQ(records.size(), 3U);
  for (const auto& [path, contents] : records)
    nodes[0].disk.files[path] = std::make_shared<std::string>("damaged");
  nodes[1].disk.unreadable_paths.insert(records.begin()->first);
  nodes[2].disk.files.erase(records.begin()->first);

  const auto verification = verify_shows();
  ASSERT_TRUE(verification) << verification.error().message;
  EXPECT_EQ(verification->under_replicated_segment_count, 3U);
  EXPECT_EQ(verification->repaired_copy_count, 4U);
  EXPECT_TRUE(verification->failures.empty());
  clock.advance_by(5s);
  for (const Node& node : nodes) EXPECT_TRUE(list_commit_records(node) == records) << node.name;
  EXPECT_EQ(verify_shows()->under_replicated_segment_count, 0U);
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

TEST_F(ArchiveReaderTest, TheErrorForAShowIdBeforeARecordingNamesThatRecording) {
  clock.advance_by(2s);
  record_seconds(2);
  const IntervalIndex show_id = list_shows()->at(0).first_interval_index;
  ASSERT_GT(show_id, 0U);
  const auto ranges = make_reader().resolve_selection({.show_id = show_id - 1});
  ASSERT_FALSE(ranges);
  EXPECT_THAT(ranges.error().message, HasSubstr(fmt::format("is --show {}", show_id)));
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

TEST_F(ArchiveReaderTest, VerifyAndExportDecodeTilesAndNameTheMissingOnes) {
  TiledStage tiled_stage;
  for (IntervalIndex index = 0; index < 3; ++index) {
    const auto is_kept = [&](int frame_index, const EncodedLayer& layer) {
      return index != 1 || frame_index < 6 || layer.tile_id != 2;
    };
    record_second(10, [&](Segment& segment) {
      segment = tiled_stage.capture_second({stage, index}, is_kept).cut_segments(index).at(0);
    });
  }
  const auto verification = verify_shows();
  ASSERT_TRUE(verification) << verification.error().message;
  EXPECT_THAT(verification->failures, testing::IsEmpty());
  const auto summary = export_show("show.vxc", false);
  ASSERT_TRUE(summary) << summary.error().message;
  for (const MediaLoss& loss : std::initializer_list<MediaLoss>{*verification, *summary}) {
    EXPECT_EQ(loss.partial_frame_count, 4U);
    EXPECT_EQ(loss.missing_tile_frame_count, 4U);
    EXPECT_TRUE(loss.missing_tile_ranges == (Ranges{{stage, 1, 1}}));
  }

  std::ifstream file(directory.get_path() / "show.vxc", std::ios::binary);
  Result<VxcReader> reader = VxcReader::open(file);
  Segment exported;
  for (VxcRecord record; !std::holds_alternative<VxcEnd>(record = *reader->read_record());) {
    const auto* frame = std::get_if<VxcTiledFrame>(&record);
    if (frame == nullptr) continue;
    exported.frames.push_back(frame->layers);
    std::ranges::copy(frame->tiles, std::back_inserter(exported.tiles));
  }
  EXPECT_EQ(tiled_stage.decode_segment(exported), "################....##########");

  ASSERT_TRUE(export_show("frames", false, {.from_s = 0.5, .duration_s = 0.1}));
  constexpr std::uintmax_t point_size = 15;
  EXPECT_NEAR(std::filesystem::directory_iterator(directory.get_path() / "frames")->file_size(),
              point_size * tiled_stage.get_voxel_count(), 400);
}

TEST_F(ArchiveReaderTest, VerifyFindsATileThatDoesNotDecode) {
  record_second(10, [](Segment& segment) {
    segment = TiledStage().capture_second({stage, 0}).cut_segments(0).at(0);
    EncodedLayer layer = *segment.tiles[1][1];
    layer.slices[0].key_payload.back() ^= 1;
    segment.tiles[1][1] = std::make_shared<const EncodedLayer>(layer);
  });
  EXPECT_THAT(verify_shows()->failures, testing::ElementsAre(HasSubstr("tile 2")));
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

TEST_F(ArchiveReaderTest, CamerasThatStartLongAfterTheSoundLeaveADropout) {
  record_seconds(3, 0);
  record_seconds(2);
  EXPECT_FALSE(export_show("show.vxc", false));
  EXPECT_TRUE(export_show("show.wav", false));
  EXPECT_TRUE(verify_shows()->dropouts == (Ranges{{stage, 0, 2}}));
}

TEST_F(ArchiveReaderTest, CamerasThatStartShortlyAfterTheSoundLeaveNoDropout) {
  record_second(0);
  record_seconds(2);
  EXPECT_TRUE(export_show("show.vxc", false));
}

TEST_F(ArchiveReaderTest, OnlyTheOnAirPartOfALateStartOfTheCamerasCounts) {
  append_stage_command(membership.stages[0], StageState::Hold, ClusterTime(10ms));
  record_seconds(4, 0);
  record_seconds(2);
  const StageRecord held_stage = membership.stages[0];
  append_stage_command(membership.stages[0], StageState::Live, ClusterTime(4s));
  EXPECT_TRUE(export_show("show.vxc", false));
  membership.stages[0] = held_stage;
  append_stage_command(membership.stages[0], StageState::Live, ClusterTime(3s));
  EXPECT_TRUE(export_show("show.vxc", true)->dropouts == (Ranges{{stage, 3, 3}}));
}

TEST_F(ArchiveReaderTest, AnAdjacentEarlierShowHidesNoLateStartOfTheCameras) {
  record_seconds(2);
  append_stage_command(membership.stages[0], StageState::Ended, ClusterTime(1500ms));
  append_stage_command(membership.stages[0], StageState::Live, ClusterTime(2s));
  broadcast_membership();
  record_seconds(3, 0);
  record_seconds(2);
  EXPECT_TRUE(export_show("show.vxc", true)->dropouts == (Ranges{{stage, 2, 4}}));
}

TEST_F(ArchiveReaderTest, OnlyTheOnAirPartOfAGapBecomesSilence) {
  record_second();
  append_stage_command(membership.stages[0], StageState::Hold, ClusterTime(1s));
  append_stage_command(membership.stages[0], StageState::Live, ClusterTime(2700ms));
  clock.advance_by(2s);
  record_second();
  ASSERT_TRUE(export_show("show.wav", true));
  constexpr std::uintmax_t bytes_per_100_ms = 19'200;
  EXPECT_EQ(std::filesystem::file_size(directory.get_path() / "show.wav") / bytes_per_100_ms, 23U);
}

TEST_F(ArchiveReaderTest, AnExportFailsIfASecondLacksFrames) {
  record_second(5);
  record_second();
  clock.advance_by(2s);
  EXPECT_EQ(export_show("show.vxc", true)->missing_frame_count, 5U);
  EXPECT_FALSE(export_show("other.vxc", false));
  EXPECT_FALSE(std::filesystem::exists(directory.get_path() / "other.vxc"));
  EXPECT_TRUE(export_show("show.wav", false));
}

TEST_F(ArchiveReaderTest, SmallLossesAreCountedAndDoNotFailAnExport) {
  record_second(9);
  record_second(8, [](Segment& segment) {
    segment.frames.back().resize(1);
    segment.audio_packets.resize(47);
  });
  record_second();
  const auto summary = export_show("show.vxc", false);
  ASSERT_TRUE(summary) << summary.error().message;
  for (const MediaLoss& loss : std::initializer_list<MediaLoss>{*summary, *verify_shows()}) {
    EXPECT_EQ(loss.missing_frame_count, 3U);
    EXPECT_EQ(loss.partial_frame_count, 1U);
    EXPECT_EQ(loss.missing_audio_packet_count, 3U);
  }
}

TEST_F(ArchiveReaderTest, SoundThatStartsLateOrStopsEarlyIsCounted) {
  const auto remove_audio = [](Segment& segment) { segment.audio_packets.clear(); };
  for (int index = 0; index < 3; ++index) record_second(10, remove_audio);
  record_second();
  for (int index = 0; index < 3; ++index) record_second(10, remove_audio);
  // The first and the last frame delimit the silence.
  EXPECT_EQ(verify_shows()->missing_audio_packet_count, 149U + 145U);
  EXPECT_EQ(
      export_show("end.wav", false, {.from_s = 3, .duration_s = 2})->missing_audio_packet_count,
      50U);
}

TEST_F(ArchiveReaderTest, ALossAtTheEndOfTheSelectionCounts) {
  record_second(2);
  record_second();
  EXPECT_EQ(export_show("show.vxc", true, {.duration_s = 1})->missing_frame_count, 8U);
  EXPECT_TRUE(export_show("show.vxc", false, {.from_s = 1}));
}

TEST_F(ArchiveReaderTest, ALossNextToAGapOutsideTheSelectionCounts) {
  record_second();
  record_second(2);
  clock.advance_by(1s);
  record_second(10, [](Segment& segment) {
    segment.frames.erase(segment.frames.begin(), segment.frames.begin() + 7);
  });
  record_second();
  EXPECT_EQ(export_show("show.vxc", true, {.duration_s = 2})->missing_frame_count, 8U);
  EXPECT_EQ(export_show("show.vxc", true, {.from_s = 3})->missing_frame_count, 7U);
}

class RehearsalOutageTest : public ArchiveReaderTest {
 protected:
  // The stage's history is unknown. An outage starts at 0.4 s, and only second 3 is on air.
  void record_show() {
    const auto mark_off_air = [](Segment& segment) {
      segment.audio_packets.resize(5 * segment.frames.size());
      for (const AudioPacket& packet : segment.audio_packets)
        segment.off_air_times.push_back(packet.capture_time);
    };
    membership.stages[0].state = StageState::Rehearsal;
    record_second(4, mark_off_air);
    clock.advance_by(1s);
    record_second(10, mark_off_air);
    record_second();
  }
};

TEST_F(RehearsalOutageTest, DoesNotFailTheExport) {
  record_show();
  EXPECT_TRUE(export_show("show.vxc", false));
}

TEST_F(RehearsalOutageTest, AddsNoSilenceToAWavFile) {
  record_show();
  ASSERT_TRUE(export_show("show.wav", true));
  const std::uintmax_t size = std::filesystem::file_size(directory.get_path() / "show.wav");
  EXPECT_LT(size, 200'000U);  // One second has 192,000.
}

TEST_F(ArchiveReaderTest, ALossNextToASecondWithOnlySoundCounts) {
  record_second();
  record_second(2);
  record_second(10, [](Segment& segment) {
    segment.audio_packets = {{.capture_time = get_interval_start(segment.key.interval_index)}};
    segment.frames.clear();
  });
  record_second(10, [](Segment& segment) {
    segment.frames.erase(segment.frames.begin(), segment.frames.begin() + 7);
  });
  record_second();
  EXPECT_EQ(export_show("show.vxc", true, {.duration_s = 2})->missing_frame_count, 8U);
  EXPECT_EQ(export_show("show.vxc", true, {.from_s = 3})->missing_frame_count, 7U);
}

TEST_F(ArchiveReaderTest, ALossBeforeTheEndOfTheShowCounts) {
  record_second();
  record_second(2);
  append_stage_command(membership.stages[0], StageState::Ended, ClusterTime(1900ms));
  broadcast_membership();
  EXPECT_EQ(export_show("show.vxc", true)->missing_frame_count, 7U);
  EXPECT_FALSE(export_show("show.vxc", false));
}

TEST_F(ArchiveReaderTest, AnEarlyEndOfAnEarlierReleaseHidesNoGapOfTheSound) {
  record_seconds(2);
  clock.advance_by(3s);
  record_seconds(2);
  migrate_stage_record(membership.stages[0], {{stage, StageState::Ended, ClusterTime(500ms)}});
  broadcast_membership();
  clock.advance_by(5s);
  ASSERT_TRUE(export_show("allowed.wav", true));
  EXPECT_EQ(std::filesystem::file_size(directory.get_path() / "allowed.wav") / 192'000, 7U);
  EXPECT_FALSE(export_show("show.wav", false));
}

TEST_F(ArchiveReaderTest, AnEarlyEndOfAnEarlierReleaseHidesNoGapThatStartsAtIt) {
  record_second();
  clock.advance_by(5s);
  record_seconds(11);
  migrate_stage_record(membership.stages[0], {{stage, StageState::Ended, ClusterTime(950ms)}});
  EXPECT_TRUE(make_reader().describe_show(list_shows()->at(0))->gaps == (Ranges{{stage, 1, 5}}));
}

// The same data results from a correct end that a restarted encoder missed.
TEST_F(ArchiveReaderTest, AnEarlyEndOfAnEarlierReleaseHidesNoGapBeforeAShortRecording) {
  record_second();
  clock.advance_by(5s);
  record_seconds(2);
  migrate_stage_record(membership.stages[0], {{stage, StageState::Ended, ClusterTime(950ms)}});
  const Ranges gaps = make_reader().describe_show(list_shows()->at(0))->gaps;
  VOXCAST_EXPECT_FAILURE("T17-6", [&] { EXPECT_FALSE(gaps.empty()); });
}

TEST_F(ArchiveReaderTest, EndedTimeOfAnEarlierReleaseIsNoDropout) {
  record_seconds(2);
  migrate_stage_record(membership.stages[0], {{stage, StageState::Ended, ClusterTime(1950ms)}});
  broadcast_membership();
  clock.advance_by(5s);
  record_second();
  const auto summary = export_show("show.vxc", true, {}, {.includes_off_air = true});
  ASSERT_TRUE(summary) << summary.error().message;
  EXPECT_TRUE(summary->dropouts.empty());
  EXPECT_TRUE(summary->gaps.empty());
}

TEST_F(ArchiveReaderTest, OnlyTheOnAirPartOfALossCounts) {
  record_second();
  record_second(2);
  record_second();
  append_stage_command(membership.stages[0], StageState::Hold, ClusterTime(1350ms));
  append_stage_command(membership.stages[0], StageState::Live, ClusterTime(2500ms));
  const auto summary = export_show("show.vxc", false);
  ASSERT_TRUE(summary) << summary.error().message;
  EXPECT_EQ(summary->missing_frame_count, 2U);
}

TEST_F(ArchiveReaderTest, EndedTimeBeforeALateRecordingIsNoGap) {
  record_seconds(2);
  append_stage_command(membership.stages[0], StageState::Ended, ClusterTime(1500ms));
  broadcast_membership();
  clock.advance_by(5s);
  record_second();
  const auto description = make_reader().describe_show(list_shows()->at(0));
  EXPECT_TRUE(description->gaps.empty());
  EXPECT_EQ(description->interval_count, 3U);
  EXPECT_TRUE(verify_shows()->gaps.empty());
  const auto summary = export_show("show.vxc", false, {}, {.includes_off_air = true});
  ASSERT_TRUE(summary) << summary.error().message;
  EXPECT_EQ(summary->frame_count, 30U);
  EXPECT_EQ(summary->missing_frame_count + summary->missing_audio_packet_count, 0U);
}

// The recorders missed a hold at 2 s, and recorded until 5 s. Then all nodes stopped. The parameter
// is true if an earlier release gave the commands.
class MissedHoldTest : public ArchiveReaderTest, public testing::WithParamInterface<bool> {
 protected:
  // The second command has no exact time.
  void give_commands(ClusterTime hold_time, StageState estimated_state) {
    StageRecord& record = membership.stages[0];
    if (GetParam()) {
      LegacyStageRecord legacy_record{{.name = stage}};
      record_state_change(legacy_record, StageState::Hold, hold_time);
      record_estimated_change(legacy_record, estimated_state, hold_time + 1us, 1);
      return migrate_stage_record(record, legacy_record);
    }
    append_stage_command(record, StageState::Hold, hold_time);
    command_id_ =
        append_stage_command(record, estimated_state, hold_time + 1us, TimeSource::WallClock);
  }

  void record_show(StageState estimated_state) {
    record_seconds(5);
    give_commands(ClusterTime(2s), estimated_state);
    broadcast_membership();
    clock.advance_by(5s);
  }

  void record_stamped_seconds(int count) {
    for (int index = 0; index < count; ++index) {
      record_second(10, [this](Segment& segment) {
        add_stamp(segment.stamps, {command_id_, get_interval_start(segment.key.interval_index)});
      });
    }
  }

 private:
  StageCommandId command_id_ = 0;
};
INSTANTIATE_TEST_SUITE_P(ArchiveReader, MissedHoldTest, testing::Bool());

TEST_P(MissedHoldTest, AnEstimatedEndAddsNothingToAnExport) {
  record_show(StageState::Ended);
  const auto summary = export_show("show.vxc", false);
  ASSERT_TRUE(summary) << summary.error().message;
  EXPECT_EQ(summary->frame_count, 20U);
  EXPECT_EQ(summary->off_air_frame_count, 30U);
  EXPECT_EQ(summary->unconfirmed_frame_count, GetParam() ? 29U : 0U);
  EXPECT_EQ(summary->missing_frame_count, 0U);
  EXPECT_EQ(export_show("frames", false)->frame_count, 20U);
  EXPECT_EQ(export_show("show.wav", false)->audio_packet_count, 100U);
  EXPECT_LT(std::filesystem::file_size(directory.get_path() / "show.wav"), 2 * 192'000U + 1000);
  EXPECT_EQ(export_show("all.vxc", false, {}, {.includes_off_air = true})->frame_count, 50U);
}

TEST_P(MissedHoldTest, AnEstimatedEndAddsNothingToARebroadcast) {
  record_show(StageState::Ended);
  const Status status = rebroadcast_show(get_client(), {stage, ClusterTime(3s)},
                                         {.target_stage = "target", .rig_name = "absent"});
  EXPECT_THAT(status.error().message, HasSubstr("off air"));
}

TEST_P(MissedHoldTest, AnEstimatedLiveAddsOnlyTheRecordingAfterTheRestart) {
  record_show(StageState::Live);
  record_stamped_seconds(3);
  const auto summary = export_show("show.vxc", true);
  ASSERT_TRUE(summary) << summary.error().message;
  EXPECT_EQ(summary->frame_count, 50U);
  EXPECT_EQ(summary->off_air_frame_count, 30U);
  EXPECT_EQ(export_show("part.vxc", true, {.from_s = 4})->frame_count, 30U);
}

TEST_P(MissedHoldTest, AnEstimatedLiveAfterARecordedHoldNeedsNoRestart) {
  record_second();
  record_second(10, mark_all_off_air);
  give_commands(ClusterTime(1s), StageState::Live);
  record_stamped_seconds(2);
  EXPECT_EQ(export_show("show.vxc", false)->frame_count, 30U);
}

// Second 0 is reported with 2 frames and 10 audio packets, and an encoder holds all of it.
class LateSpoolTest : public ArchiveReaderTest {
 protected:
  void record_show() {
    record_second(2, [](Segment& segment) { segment.audio_packets.resize(10); });
    record_second();
    const Segment captured = capture_second(0).cut_segments_with_both_forms(0).at(0);
    for (const ArchivedFrame& frame : captured.frames) {
      for (const SharedLayer& layer : frame)
        spool_.record_media(clock.now, {stage, get_cluster_time(), true, layer});
    }
    for (const AudioPacket& packet : captured.audio_packets)
      spool_.record_media(clock.now, {stage, get_cluster_time(), true, packet});
  }

  void connect_spool() {
    clock.machines.push_back(&spool_);
    servers["encoder"] = std::bind_front(&Spool::handle_request, &spool_);
    addresses["encoder"] = addresses["control"];
    membership.nodes.push_back({.name = "encoder", .role = Role::Encoder, .address = {"encoder"}});
    broadcast_membership();
    clock.advance_by(5s);
  }

  std::vector<FrameRecord> list_frames(bool is_from_supplement) {
    std::vector<FrameRecord> records;
    ArchiveReader reader = make_reader();
    EXPECT_TRUE(visit_frames(reader, {stage}, [&](const StageName&, const auto& frames) {
      std::ranges::copy_if(frames, std::back_inserter(records), [&](const ListedFrame& frame) {
        return frame.is_from_supplement == is_from_supplement;
      });
      return Status();
    }));
    return records;
  }

 private:
  MemoryDisk disk_{clock};
  Spool spool_{disk_, {}};
};

TEST_F(LateSpoolTest, EveryExportHasTheMissingFramesAndSound) {
  record_show();
  ASSERT_FALSE(export_show("show.vxc", false));
  const std::vector<FrameRecord> reported_frames = list_frames(false);
  connect_spool();
  for (const bool includes_supplements : {false, true}) {
    for (const std::string name : {"show.vxc", includes_supplements ? "merged" : "frames"}) {
      const auto summary =
          export_show(name, false, {}, {.includes_supplements = includes_supplements});
      ASSERT_TRUE(summary) << summary.error().message;
      EXPECT_EQ(summary->frame_count, 20U);
      EXPECT_EQ(summary->supplemented_interval_count, 1U);
      EXPECT_EQ(summary->extendable_interval_count, 0U);
    }
  }
  EXPECT_EQ(export_show("show.wav", false)->audio_packet_count, 100U);
  EXPECT_TRUE(list_frames(false) == reported_frames);
  EXPECT_EQ(list_frames(true).size(), 8U);

  const auto verification = verify_shows();
  EXPECT_TRUE(verification->failures.empty() && verification->dropouts.empty());
  EXPECT_EQ(verification->frame_count, 20U);
  EXPECT_EQ(verification->audio_packet_count, 100U);
  EXPECT_EQ(verification->missing_frame_count + verification->missing_audio_packet_count, 0U);
}

TEST_F(LateSpoolTest, AHoldThatTheSpoolMissedStaysOmitted) {
  record_show();
  connect_spool();
  append_stage_command(membership.stages[0], StageState::Hold, ClusterTime(500ms));
  const auto summary = export_show("show.vxc", false);
  ASSERT_TRUE(summary) << summary.error().message;
  EXPECT_EQ(summary->frame_count, 5U);
  EXPECT_EQ(summary->audio_packet_count, 25U);
}

TEST_F(LateSpoolTest, ARebroadcastPlaysTheMissingFrames) {
  record_show();
  connect_spool();
  // Only the supplement has media in this range. Without it, the error says "off air".
  const Status status = rebroadcast_show(get_client(), {stage, ClusterTime(500ms), ClusterTime(1s)},
                                         {.target_stage = "target", .rig_name = "absent"});
  EXPECT_THAT(status.error().message, HasSubstr("absent"));
}

TEST_F(LateSpoolTest, AFollowerGetsTheMissingFrames) {
  record_show();
  std::multiset<ClusterTime> times;
  ArchiveReader reader = make_reader();
  const Status status = follow_frames(reader, {}, 60s, [&](const StageName&, const auto& frames) {
    if (times.empty()) connect_spool();
    for (const ListedFrame& frame : frames) times.insert(frame.capture_time);
    return times.size() < 20 ? Status() : make_error(ErrorCode::Conflict, "has all frames");
  });
  ASSERT_FALSE(status);
  EXPECT_EQ(times.size(), 20U);
  EXPECT_EQ(std::set(times.begin(), times.end()).size(), 20U);
}

// Each further request would cost a timeout.
TEST_F(ArchiveReaderTest, AnExportSendsASilentNodeOnlyOneProbe) {
  record_seconds(2);
  for (const Node& node : nodes) {
    silent_node_name = node.name;
    EXPECT_TRUE(export_show("show.vxc", false));
  }
  EXPECT_LE(unanswered_requests.size(), 2 * nodes.size());  // A probe may arrive one round late.
  EXPECT_THAT(unanswered_requests, testing::Each(testing::Key(archive_routes::list_segments)));
  unanswered_requests.clear();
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
  clock.advance_by(62s);
  for (int index = 0; index < 4; ++index) record_second(10, mark_all_off_air);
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

TEST_F(ArchiveReaderTest, ARebroadcastPlaysOnlyTheSelectedPartOfASecond) {
  record_second();
  for (const bool includes_off_air : {false, true}) {
    SegmentPlayer player(0.004);
    std::atomic<bool> is_interrupted = false;
    auto feeder = std::async(std::launch::async, [&] {
      return feed_player(get_client(), {stage, ClusterTime(300ms), ClusterTime(600ms)},
                         includes_off_air, player, is_interrupted);
    });
    int frame_count = 0, block_count = 0;
    AudioBlock block;
    for (ClusterTime time; feeder.wait_for(100us) != std::future_status::ready;
         time += audio_packet_duration) {
      const Result<RigImage> image = player.read_image(time);
      frame_count += time.time_since_epoch() % test_frame_interval == 0s && !image->depths.empty();
      block_count += player.read_recorded_block(time, block);
    }
    EXPECT_TRUE(feeder.get());
    EXPECT_EQ(frame_count, 3);
    EXPECT_EQ(block_count, 15);
  }
}

TEST_F(ArchiveReaderTest, ARebroadcastEndsAStageThatAKilledOneWithoutARigRecordLeftLive) {
  record_second();
  ASSERT_THAT(rebroadcast_without_rig().error().message, HasSubstr("absent"));
  membership.stages.at(1).state = StageState::Live;
  ASSERT_THAT(rebroadcast_without_rig().error().message, HasSubstr("absent"));
  VOXCAST_EXPECT_FAILURE("T29-4",
                         [&] { EXPECT_EQ(membership.stages.at(1).state, StageState::Ended); });
}

TEST_F(ArchiveReaderTest, ADeletionKeepsAStoredSecondInWhichTwoShowsWereOnAir) {
  append_stage_command(membership.stages[0], StageState::Ended, ClusterTime(2400ms));
  append_stage_command(membership.stages[0], StageState::Live, ClusterTime(2600ms));
  broadcast_membership();
  record_seconds(5);
  ASSERT_TRUE(make_reader().delete_show(stage, list_shows()->at(1).first_interval_index));
  EXPECT_GE(list_segments()->size(), 2U);
  VOXCAST_EXPECT_FAILURE("T29-1", [&] { EXPECT_EQ(list_segments()->size(), 3U); });
}

TEST_F(ArchiveReaderTest, ARebroadcastReadsOnlySecondsWithOnAirTime) {
  record_seconds(7);
  append_stage_command(membership.stages[0], StageState::Hold, ClusterTime(1050ms));
  append_stage_command(membership.stages[0], StageState::Live, ClusterTime(6500ms));
  EXPECT_EQ(count_reads_while_playing(3), 3);
}

TEST_F(ArchiveReaderTest, ARebroadcastDoesNotReadAHoldWithoutAHistoryWhilePlaying) {
  record_second();
  for (int index = 0; index < 4; ++index) record_second(10, mark_all_off_air);
  record_second();
  const int read_count = count_reads_while_playing(2);
  EXPECT_LE(read_count, 6);
  VOXCAST_EXPECT_FAILURE("T21-3", [&] { EXPECT_EQ(read_count, 2); });
}

TEST_F(ArchiveReaderTest, ARebroadcastReadsAnInitialRehearsalBeforeItChangesTheStage) {
  record_second(10, mark_all_off_air);
  EXPECT_THAT(rebroadcast_without_rig().error().message, HasSubstr("off air"));
  EXPECT_EQ(membership.stages.size(), 1U);
}

TEST_F(ArchiveReaderTest, ARebroadcastReplacesTheSettingsOfAnEarlierOne) {
  record_second();
  for (const double frame_rate_hz : {15, 60}) {
    membership.stages[0].frame_rate_hz = frame_rate_hz;
    EXPECT_THAT(rebroadcast_without_rig().error().message, HasSubstr("absent"));
    EXPECT_EQ(membership.stages.at(1).frame_rate_hz, frame_rate_hz);
  }
}

TEST_F(ArchiveReaderTest, ARebroadcastKeepsTheFrameRateOfTheRecording) {
  membership.stages[0].frame_rate_hz = 10;
  broadcast_membership();
  record_second();
  membership.stages[0].frame_rate_hz = 5;
  broadcast_membership();
  ASSERT_THAT(rebroadcast_without_rig().error().message, HasSubstr("absent"));
  EXPECT_EQ(membership.stages.at(1).frame_rate_hz, 10);
}

TEST_F(ArchiveReaderTest, JitterInAPartialSecondDoesNotRaiseTheFrameRateOfARebroadcast) {
  membership.stages[0].frame_rate_hz = 10;
  broadcast_membership();
  record_second(10, [](Segment& segment) {
    const std::vector<Voxel> voxels = {{1, 2, 3, {4, 5, 6}}};
    segment.frames[1] =
        *FrameEncoder().encode(voxels, {}, {get_capture_time(segment.frames[1]) - 4ms});
    segment.frames.resize(2);
  });
  ASSERT_THAT(rebroadcast_without_rig().error().message, HasSubstr("absent"));
  EXPECT_EQ(membership.stages.at(1).frame_rate_hz, 10);
}

TEST_F(ArchiveReaderTest, ARebroadcastKeepsTheVolumeAndVoxelsOfTheRecording) {
  record_seconds(2);
  record_second(10, [](Segment& segment) {
    const std::vector<Voxel> voxels = {{1, 2, 3, {4, 5, 6}}};
    segment.frames[0] = *FrameEncoder().encode(voxels, {{-3, 0, -2.5}, 0.002},
                                               {get_capture_time(segment.frames[0])});
    segment.frames.resize(1);
  });
  membership.stages[0].volume_m = {1, 1, 1};
  membership.stages[0].voxel_size_m = 0.01;
  ASSERT_THAT(rebroadcast_without_rig().error().message, HasSubstr("absent"));
  EXPECT_THAT(membership.stages.at(1).volume_m, testing::ElementsAre(6, 5, 60));
  EXPECT_EQ(membership.stages.at(1).voxel_size_m, 0.002);
}

TEST_F(ArchiveReaderTest, SlowRebroadcastStartsAndEndsItsStageDespiteAPartitionedRelay) {
  record_second();
  add_relay_without_stages();
  EXPECT_THAT(rebroadcast_without_rig().error().message, HasSubstr("absent"));
  EXPECT_EQ(membership.stages.at(1).state, StageState::Ended);
}

TEST_F(ArchiveReaderTest, ASecondWithOnlyDamagedCopiesIsLost) {
  record_seconds(2);
  clock.advance_by(200s);  // The periodic sweep no longer covers the first bucket.
  record_second();
  clock.advance_by(10s);
  for (Node& node : nodes) {
    for (auto& [path, contents] : node.disk.files) {
      if (path.ends_with(".vxs") && path.find(format_interval_index(1) + ".") != std::string::npos)
        contents = std::make_shared<std::string>("damaged");
    }
  }
  const auto summary = export_show("show.vxc", true, {.duration_s = 2});
  ASSERT_TRUE(summary) << summary.error().message;
  EXPECT_TRUE(summary->gaps == (Ranges{{stage, 1, 1}}));
  clock.advance_by(20s);
  for (const Node& node : nodes) {
    EXPECT_EQ(node.service->get_status().repair.lost_count, 1U);
    EXPECT_TRUE(node.service->get_status().repair.is_caught_up);
  }
}

TEST_F(ArchiveReaderTest, ListsTheFramesAfterALostSecondAndThenFails) {
  record_seconds(3);
  for (Node& node : nodes) remove_segment_files(node, 1);
  std::vector<IntervalIndex> indexes;
  const Status status = make_reader().visit_records({stage}, [&](const SegmentRecord& record) {
    indexes.push_back(record.key.interval_index);
    return Status();
  });
  EXPECT_THAT(indexes, testing::ElementsAre(0, 2));
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("1 s missing"));
}

TEST_F(ArchiveReaderTest, SlowExportSkipsSecondsThatOnlyAStoppedNodeMayHave) {
  record_seconds(4);
  for (const int index : {0, 1}) {
    remove_segment_files(nodes[index], 1);
    remove_segment_files(nodes[index], 2);
  }
  servers.erase("c");
  const auto summary = export_show("show.vxc", true);
  ASSERT_TRUE(summary) << summary.error().message;
  EXPECT_TRUE(summary->gaps == (Ranges{{stage, 1, 2}}));
}

TEST_F(ArchiveReaderTest, AnExportWaitsForTheRestartOfTheOnlyNodeWithACopy) {
  record_seconds(3);
  for (const int index : {0, 1}) remove_segment_files(nodes[index], 1);
  auto server = servers.extract("c");
  get_client().get_loop().start_timer(500ms, [&](TimePoint) { servers.insert(std::move(server)); });
  EXPECT_EQ(export_show("show.vxc", true)->frame_count, 30U);
}

// Each request to a silent node would cost a timeout.
TEST_F(ArchiveReaderTest, VerifyStopsReadingFromANodeThatFails) {
  record_seconds(8);
  handle_segment_read = [&] {
    if (servers.erase("c") > 0) request_counts["c"] = 0;
  };
  EXPECT_TRUE(verify_shows()->failures.empty());
  EXPECT_LE(request_counts["c"], 3);  // A segment, a probe and a record.
}

TEST(Rebroadcast, HandlesSighupUnlessItIsIgnored) {
  const auto previous_handler = std::signal(SIGHUP, SIG_IGN);
  EXPECT_THAT(list_interruption_signals(), testing::ElementsAre(SIGINT, SIGTERM));
  std::signal(SIGHUP, SIG_DFL);
  EXPECT_THAT(list_interruption_signals(), testing::ElementsAre(SIGINT, SIGTERM, SIGHUP));
  std::signal(SIGHUP, previous_handler);
}

TEST(Rebroadcast, TakesTheSettingsOfARemovedStage) {
  Membership membership;
  membership.removed_stages = {{.name = "main", .frame_rate_hz = 60}};
  EXPECT_EQ(make_target_stage(membership, {}, "main", "encore").frame_rate_hz, 60);
}

TEST(Rebroadcast, KeepsTheSettingsOfAConfiguredStage) {
  const Membership configured{.stages = {{.name = "encore", .frame_rate_hz = 15}}};
  Membership membership{.stages = {{.name = "main", .frame_rate_hz = 60}}};
  EXPECT_EQ(make_target_stage(membership, configured, "main", "encore").frame_rate_hz, 15);
  membership.stages.insert(membership.stages.begin(), {.name = "encore", .frame_rate_hz = 20});
  EXPECT_EQ(make_target_stage(membership, configured, "main", "encore").frame_rate_hz, 20);
}

TEST_F(ArchiveReaderTest, DeletesAShowWithOneFullDisk) {
  record_seconds(2);
  nodes[0].disk.is_full = true;
  EXPECT_TRUE(make_reader().delete_show(stage, 0));
  EXPECT_TRUE(list_shows()->empty());
}

}  // namespace
}  // namespace voxcast::testing_services
