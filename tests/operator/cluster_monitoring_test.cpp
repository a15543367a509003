#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control/log/test_stage_log.h"
#include "node/stage_rates.h"
#include "operator/alarms.h"
#include "operator/cluster_history.h"
#include "operator/cluster_status.h"
#include "operator/status_text.h"

namespace voxcast {
namespace {

using Json = nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;

// Maps JSON pointers into the array of nodes to their new values.
using NodeChanges = std::map<std::string, Json>;

Json make_unreachable_node(const std::string& role) {
  return {{"name", role + "-1"}, {"role", role}, {"is_reachable", false}, {"is_ready", false}};
}

Json make_status(const NodeChanges& changes = {}, bool has_control_quorum = true) {
  Json nodes = Json::parse(R"([
    {"name": "encoder-1", "role": "encoder", "stages": [
      {"name": "main", "state": "live", "is_primary": true, "is_streaming": true, "point_count": 9,
       "rigs": [{"name": "rig-1", "health": "healthy", "is_healthy": true}]}]},
    {"name": "relay-1", "role": "relay", "viewer_count": 100, "spare_viewer_count": 50,
     "egress_mbps": 700, "stages": [
      {"name": "main", "state": "live", "viewer_count": 100, "freezes_total": 0,
       "viewer_frame_age_seconds": 0.2,
       "levels": [{"viewer_count": 0}, {"viewer_count": 50}, {"viewer_count": 50}]}]},
    {"name": "archive-1", "role": "archive", "free_disk_bytes": 1e12, "stages": [
      {"name": "main", "archive_lag_seconds": 1, "archive_gap_seconds": 0}]}])");
  for (Json& node : nodes)
    node.update({{"is_reachable", true}, {"is_ready", true}, {"uptime_seconds", 100}});
  for (const auto& [pointer, value] : changes) nodes[Json::json_pointer(pointer)] = value;
  return summarize_cluster({{.name = "main", .state = StageState::Live}}, nodes,
                           has_control_quorum);
}

std::vector<std::string> list_members(const Json& objects, const char* key) {
  std::vector<std::string> values;
  for (const Json& object : objects) values.push_back(object[key]);
  return values;
}

TEST(Alarms, EachFaultRaisesOnlyItsOwnAlarm) {
  EXPECT_THAT(make_status()["alarms"], testing::IsEmpty());
  const std::map<std::string, Json> status_by_alarm = {
      {"NoRelay", make_status({{"/1/is_ready", false}, {"/1/is_draining", true}})},
      {"LiveStageWithoutFrames", make_status({{"/0/stages/0/is_streaming", false}})},
      {"EtcdWithoutQuorum", make_status({}, false)},
      {"ArchiveLagging", make_status({{"/2/stages/0/archive_lag_seconds", 41}})},
      {"RelayWithoutFrames", make_status({{"/1/cluster_time_seconds", 130},
                                          {"/1/stages/0/newest_capture_time_seconds", 100}})},
      {"SpoolFilling", make_status({{"/0/spool_usage_ratio", 0.6}})},
      {"SpoolDroppedSeconds", make_status({{"/0/dropped_spool_segments_total", 1}})},
      {"ArchiveSegmentsLost", make_status({{"/2/lost_segment_count", 1}})},
      {"ProtocolMismatch", make_status({{"/1/protocol_version", 1}})},
      {"NodeDown", make_status({{"/3", make_unreachable_node("rig")}})},
      {"NodeFaulty", make_status({{"/0/error", Json("spool: disk full")}})},
      {"RigUnhealthy", make_status({{"/0/stages/0/rigs/0/is_healthy", false}})},
      {"EncoderOverloaded", make_status({{"/0/stages/0/reduced_frames_per_second", 5}})},
      {"RelayOverloaded", make_status({{"/1/is_overloaded", true}})},
      {"NoSpareCapacity", make_status({{"/1/spare_viewer_count", 4}})},
      {"ViewersFreezing", make_status({{"/1/stages/0/freezes_per_second", 4}})},
      {"FramesTooOld", make_status({{"/1/stages/0/late_viewer_count", 11}})},
      {"RecordsNotImported", make_status({{"/1/has_unsigned_records", true}})},
      {"WallClockFaulty", make_status({{"/1/time_service", Json("faulty")}})},
      {"ArchiveDegraded", make_status({{"/2/is_writable", false}})},
      {"CertificateExpiring",
       make_status(
           {{"/1/certificates/0", Json{{"name", "web"}, {"remaining_seconds", 13 * 86400}}}})},
      {"ArchiveDiskLow", make_status({{"/2/free_disk_bytes", 19e9}})},
      {"ArchiveDiskDamaged", make_status({{"/2/damaged_segments_total", 1}})}};
  for (const std::string_view name : list_alarm_names())
    EXPECT_THAT(list_members(status_by_alarm.at(std::string(name))["alarms"], "name"),
                ElementsAre(name));
}

TEST(Alarms, LossOfEveryArchiveNodeIsCriticalInMetrics) {
  const Json alarms = make_status({{"/2", make_unreachable_node("archive")}})["alarms"];
  EXPECT_THAT(list_members(alarms, "name"), ElementsAre("ArchiveLagging", "NodeDown"));
  const std::string metrics = format_alarm_metrics(alarms, {});
  const std::string labels = R"(_alarm_subject_is_affected{node="dashboard",role="operator",)";
  EXPECT_THAT(metrics, HasSubstr("voxcast_critical" + labels +
                                 R"(alarm="ArchiveLagging",subject="main"} 1)"));
  EXPECT_THAT(metrics,
              HasSubstr("voxcast_warning" + labels + R"(alarm="NodeDown",subject="archive-1"} 1)"));
  EXPECT_THAT(format_alarm_metrics(Json::array(), {}), HasSubstr("\nvoxcast_alarms{"))
      << "the rule VoxcastAlarmsMissing reads this metric";
}

TEST(Alarms, ASpoolBacklogIsArchiveLagEvenIfNoArchiveNodeReceivesFrames) {
  const Json status = make_status({{"/0/spools/0", Json{{"name", "main"}, {"segment_count", 40}}}});
  EXPECT_EQ(status["stages"][0]["archive_lag_seconds"], 39);
  EXPECT_THAT(list_members(status["alarms"], "name"), ElementsAre("ArchiveLagging"));
}

TEST(Alarms, RelaysWithoutViewersOrCapacityRaiseNoSpareCapacity) {
  const Json status = make_status({{"/1/viewer_count", 0}, {"/1/spare_viewer_count", 0}});
  EXPECT_THAT(list_members(status["alarms"], "name"), ElementsAre("NoSpareCapacity"));
}

TEST(Alarms, AnOutageOfEtcdDoesNotDegradeArchiveNodes) {
  EXPECT_THAT(list_members(make_status({{"/2/lacks_copies", true}}, false)["alarms"], "name"),
              ElementsAre("EtcdWithoutQuorum"));
}

TEST(Alarms, AnArchiveNodeIsDegradedOnlyOnceItHasFoundMissingCopies) {
  EXPECT_THAT(make_status({{"/2/is_caught_up", false}})["alarms"], testing::IsEmpty());
  EXPECT_THAT(list_members(make_status({{"/2/lacks_copies", true}})["alarms"], "name"),
              ElementsAre("ArchiveDegraded"));
}

TEST(Alarms, LossOfEveryArchiveNodeStaysCriticalWhileTheSpoolsBacklogIsShort) {
  const Json status = make_status({{"/2", make_unreachable_node("archive")},
                                   {"/0/spools/0", Json{{"name", "main"}, {"segment_count", 4}}}});
  EXPECT_THAT(list_members(status["alarms"], "name"), ElementsAre("ArchiveLagging", "NodeDown"));
}

TEST(Alarms, ALongListOfNodesNamesTheRolesThatItOmits) {
  NodeChanges changes;
  for (int index = 3; index < 18; ++index)
    changes["/" + std::to_string(index)] = make_unreachable_node(index < 16 ? "rig" : "control");
  EXPECT_THAT(make_status(changes)["alarms"][0].value("message", ""),
              HasSubstr("and 7 more (control: 2, rig: 5)"));
}

TEST(Alarms, ARigMayStopOnceItsStageHasEnded) {
  Json rig = make_unreachable_node("rig");
  rig["stage"] = "main";
  EXPECT_THAT(list_members(make_status({{"/3", rig}})["alarms"], "name"), ElementsAre("NodeDown"));
  EXPECT_THAT(make_status({{"/3", rig},
                           {"/0/stages/0/state", Json("ended")},
                           {"/1/stages/0/state", Json("ended")}})["alarms"],
              testing::IsEmpty());
}

TEST(ClusterStatus, ReportsNoPointCountOfAnEncoderThatProducesOnlyTheBaseLayer) {
  const Json status = make_status({{"/0/stages/0/is_primary", false}});
  EXPECT_TRUE(status["stages"][0]["point_count"].is_null());
  EXPECT_EQ(make_status()["stages"][0]["point_count"], 9);
}

TEST(ClusterStatus, AnOutageOfALiveStageIsMissingTimeWithoutLayers) {
  const Json stage = make_status({{"/0", make_unreachable_node("encoder")},
                                  {"/2/cluster_time_seconds", 135.5},
                                  {"/2/stages/0/newest_capture_time_seconds", 100}})["stages"][0];
  EXPECT_EQ(stage["archive_gap_seconds"], 35);
  EXPECT_EQ(stage["levels"], Json::parse(R"([{"viewer_count": 100}])"));
}

TEST(Alarms, AnIdleEncoderSampleRaisesNoAlarmWhileRelaysReceiveFrames) {
  EXPECT_THAT(make_status({{"/0/stages/0/is_streaming", false},
                           {"/1/cluster_time_seconds", 100.3},
                           {"/1/stages/0/newest_capture_time_seconds", 100}})["alarms"],
              testing::IsEmpty());
}

TEST(ClusterStatus, FrameAgeGrowsWhileARelayReceivesNothing) {
  const Json status = make_status(
      {{"/1/cluster_time_seconds", 130}, {"/1/stages/0/newest_capture_time_seconds", 100}});
  EXPECT_EQ(status["stages"][0]["viewer_frame_age_seconds"], 30);
}

TEST(ClusterStatus, TakesStagesAndStatesFromNodesWithoutQuorum) {
  const Json stages =
      make_status({{"/0/stages/0/name", "added"}, {"/0/stages/0/state", "hold"}}, false)["stages"];
  EXPECT_THAT(list_members(stages, "name"), ElementsAre("main", "added"));
  EXPECT_THAT(list_members(stages, "state"), ElementsAre("live", "hold"));
}

TEST(ClusterStatus, NamesAConflictOfHeadsUntilACommandResolvesIt) {
  StageRecord ended{"main"}, live{"main"};
  append_stage_command(ended, StageState::Ended, ClusterTime(10s));
  append_stage_command(live, StageState::Live, ClusterTime(1h));
  StageRecord stage = unite_stage_logs(ended, live);
  const auto get_status = [&] { return summarize_cluster({stage}, nlohmann::json::array(), true); };
  EXPECT_EQ(get_status()["stages"][0]["conflict"]["blocked"]["unix_time_seconds"], 3600);
  EXPECT_THAT(
      format_status_text(get_status()),
      testing::HasSubstr(
          "`ended` of 1970-01-01 00:00:10 UTC overrides `live` of 1970-01-01 01:00:00 UTC"));
  append_stage_command(stage, StageState::Live, ClusterTime(2h));
  EXPECT_TRUE(get_status()["stages"][0]["conflict"].is_null());
}

TEST(ClusterStatus, OmitsFiguresOfLastFrameDuringOutage) {
  const Json stage = make_status({{"/0/stages/0/is_streaming", false}})["stages"][0];
  EXPECT_EQ(stage["point_count"], 0);
  EXPECT_EQ(stage["viewer_frame_age_seconds"], 0);
}

TEST(ClusterHistory, RelayRestartLeavesEventsAndKeepsFreezeCount) {
  ClusterHistory history;
  history.add_status(make_status({{"/1/stages/0/freezes_total", 7}}), 0);
  Json status = history.add_status(make_status({{"/1", make_unreachable_node("relay")}}), 1);
  EXPECT_EQ(status["stages"][0]["freezes_total"], 7);
  EXPECT_EQ(status["stages"][0]["viewer_count"], 0);
  EXPECT_EQ(status["nodes"][1]["stages"][0]["name"], "main");
  status = history.add_status(
      make_status({{"/1/stages/0/freezes_total", 8}, {"/1/uptime_seconds", 1}}), 2);
  EXPECT_EQ(status["stages"][0]["freezes_total"], 15);
  EXPECT_EQ(status["stages"][0]["earlier_freezes_total"], 7);
  EXPECT_THAT(
      list_members(status["events"], "message"),
      testing::IsSupersetOf({"Down: relay-1", "relay-1 restarted", "Cleared. Down: relay-1"}));
}

TEST(ClusterHistory, KeepsTenMinutesOfSamplesAndNoEventsWhileHealthy) {
  ClusterHistory history;
  Json status;
  for (int time_s = 0; time_s <= 900; time_s += 10)
    status = history.add_status(make_status(), time_s);
  EXPECT_THAT(status["events"], testing::IsEmpty());
  const Json& oldest = status["stages"][0]["samples"][0];
  EXPECT_EQ(oldest["time_seconds"], 300);
  EXPECT_EQ(oldest["mean_layer_count"], 1.5);
  EXPECT_EQ(oldest["cluster_egress_mbps"], 700);
}

TEST(StageRates, CoversOnlyRecentSamples) {
  const auto make_sample = [](int uptime_s, int freeze_count) {
    return Json{{"uptime_seconds", uptime_s},
                {"stages", {{{"name", "main"}, {"freezes_total", freeze_count}}}}};
  };
  StageRates rates;
  rates.add_sample(make_sample(5, 0));
  rates.add_sample(make_sample(10, 500));
  rates.add_sample(make_sample(15, 510));
  Json status = make_sample(18, 516);
  rates.add_rates(status);
  EXPECT_EQ(status["stages"][0]["freezes_per_second"], 2);
}

}  // namespace
}  // namespace voxcast
