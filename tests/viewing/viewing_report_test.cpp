#include "viewing/viewing_report.h"

#include <gmock/gmock.h>

#include "viewing/csv_writer.h"
#include "viewing/test_records.h"

namespace voxcast {
namespace {

using Json = nlohmann::json;

const StoredShow show{{"main", show_time}, show_time, show_time + 30s};

// Ticket a fails over from east to west, with a freeze. Ticket b has two viewers.
std::vector<ViewingRecord> make_show_records() {
  ViewingRecord failover = make_record(2, "a", 12s, 22s);
  failover.relay = "relay-2";
  failover.region = "west";
  failover.end = ViewingEnd::Left;
  failover.playback.good_second_count = 8;
  failover.playback.freeze_count = 1;
  failover.playback.frozen_ms = failover.playback.longest_freeze_ms = 1250;
  ViewingRecord latest = make_record(1, "a"), second_viewer = make_record(4, "b", 25s, 30s);
  latest.version = 2;
  second_viewer.viewer_id = 7;
  std::vector records = {
      second_viewer, failover, make_record(1, "a", 0s, 8s), latest, make_record(3, "b", 5s, 15s),
      failover};
  merge_records(records);
  return records;
}

TEST(ViewingReportTest, AViewingJoinsTheLatestRecordsOfItsRelays) {
  const Json viewings = describe_viewings(make_show_records(), {show});
  ASSERT_EQ(viewings.size(), 3U);
  Json viewing = viewings[0];
  EXPECT_EQ(viewing["sessions"][0]["end_cause"], "none");
  EXPECT_EQ(viewing["sessions"][1]["relay"], "relay-2");
  viewing.erase("sessions");
  EXPECT_EQ(viewing, Json::parse(R"({
    "ticket_id": "a", "viewer_id": "vffff000000000001", "is_crew": false, "stage": "main",
    "show_id": 1800000000, "start_time": "2027-01-15T08:00:00Z", "end_time": "2027-01-15T08:00:22Z",
    "end_cause": "left", "sent_bytes": 20000000, "watched_seconds": 20, "good_seconds": 18,
    "good_second_fraction": 0.9, "freeze_count": 1, "frozen_seconds": 1.25,
    "longest_freeze_seconds": 1.25, "mean_layer_count": 5, "mean_full_layer_count": 6,
    "mean_age_ms": 120, "mean_mbps": 8})"));
}

TEST(ViewingReportTest, AShowCountsAViewerOnceThroughAFailover) {
  const Json summary = summarize_show(show, make_show_records());
  EXPECT_EQ(summary["ticket_count"], 2);
  EXPECT_EQ(summary["viewing_count"], 3);
  EXPECT_EQ(summary["peak_viewer_count"], 2);
  EXPECT_EQ(summary["sent_gigabytes"], 0.035);
  std::string counts;
  for (const Json& sample : summary["audience"]) counts += sample["viewer_count"].dump();
  EXPECT_EQ(counts, "1111122222222222111111100111111");
  EXPECT_EQ(summary["regions"][0]["viewing_count"], 3);
  EXPECT_EQ(summary["regions"][0]["good_second_fraction"], 1);
  EXPECT_EQ(summary["regions"][1]["region"], "west");
  EXPECT_EQ(summary["regions"][1]["good_second_fraction"], 0.8);
}

TEST(ViewingReportTest, TheAudienceOfALongShowHasABoundedSampleCount) {
  for (const Duration duration : std::initializer_list<Duration>{3h, 24h * 90}) {
    const Json audience = summarize_show(show, {{make_record(1, "a", 0s, duration)}})["audience"];
    EXPECT_THAT(audience.size(), testing::AllOf(testing::Ge(100U), testing::Le(361U)));
  }
}

TEST(ViewingReportTest, TheNextDaysViewersCountButDoNotStretchTheAudiencePlot) {
  std::vector records = {make_record(1, "a"), make_record(2, "b", 5s, 60s),
                         make_record(3, "c", 24h, 25h)};
  records[1].is_time_shifted = records[2].is_time_shifted = true;
  const Json summary = summarize_show(show, records);
  EXPECT_EQ(summary["viewing_count"], 3);
  EXPECT_EQ(summary["peak_viewer_count"], 2);
  EXPECT_EQ(summary["audience"].size(), 11U);
}

TEST(ViewingReportTest, ARefusalCountsOnlyUntilAnAdmission) {
  std::vector records = {make_record(1, "redirected", 0s, 0s), make_record(2, "redirected", 1s, 9s),
                         make_record(3, "waited", 0s, 0s), make_record(4, "waited", 20s, 30s),
                         make_record(5, "never", 0s, 0s)};
  for (const int index : {0, 2, 4}) records[index].end = ViewingEnd::RefusedAsFull;
  merge_records(records);
  const Json viewings = describe_viewings(records, {show});
  EXPECT_EQ(viewings[0]["end_cause"], "refused_full");
  EXPECT_EQ(viewings[1]["sessions"][0]["end_cause"], "refused_full");
  EXPECT_EQ(viewings[1]["end_cause"], "none");
  EXPECT_EQ(viewings[2]["sessions"].size(), 1U);
  const Json summary = summarize_show(show, records);
  EXPECT_EQ(summary["ticket_count"], 2);
  EXPECT_EQ(summary["refused_viewer_count"], 1);
  EXPECT_EQ(summary["peak_viewer_count"], 1);
}

TEST(ViewingReportTest, AnyIdWithinAShowSelectsIt) {
  const StoredShow first{{"main", ClusterTime()}, show_time - 2h, show_time - 1h};
  const StoredShow side{{"side", show_time + 5s}, show_time + 6s, show_time + 9s};
  const auto shows = merge_shows({side, {show.key, show_time, show_time + 1s}, first, show});
  ASSERT_THAT(shows, testing::ElementsAre(first, show, side));
  EXPECT_EQ(find_show(shows, "", std::nullopt), &shows[2]);
  EXPECT_EQ(find_show(shows, "main", std::nullopt), &shows[1]);
  EXPECT_EQ(find_show(shows, "main", get_show_id(show) + 7), &shows[1]);
  EXPECT_EQ(find_show(shows, "", get_show_id(first)), shows.data());
  EXPECT_EQ(find_show(shows, "main", get_show_id(show) - 60), nullptr);
  EXPECT_EQ(find_show(shows, "other", std::nullopt), nullptr);
}

TEST(ViewingReportTest, CsvHasAHeaderAndOneRowForEachViewing) {
  const std::string text = format_viewings_csv(make_show_records(), {show});
  EXPECT_THAT(text, testing::StartsWith(R"("ticket_id","viewer_id",)"));
  EXPECT_THAT(text, testing::HasSubstr(",120,8,\"relay-1 relay-2\",\"east west\"\r\n"));
  EXPECT_EQ(std::ranges::count(text, '\n'), 4);
}

TEST(CsvWriterTest, TextStaysText) {
  CsvWriter writer;
  for (const char* text : {"007", "a,\"b\"\n", "=1+1", " @x", "-2", "+49", "\tx", "'q", ""})
    writer.add_value(text);
  writer.add_value(CsvValue(nullptr));
  writer.add_value(CsvValue(0.5));
  writer.end_row();
  EXPECT_EQ(writer.take_text(),
            "\"007\",\"a,\"\"b\"\"\n\",\"'=1+1\",\"' @x\",\"'-2\",\"'+49\",\"'\tx\",\"''q\",\"\",,"
            "0.5\r\n");
}

}  // namespace
}  // namespace voxcast
