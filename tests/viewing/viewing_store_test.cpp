#include "viewing/viewing_store.h"

#include <fstream>
#include <set>

#include <gmock/gmock.h>

#include "protocol/field_serialization.h"
#include "runtime/temporary_directory.h"
#include "viewing/test_records.h"
#include "viewing/viewing_collector.h"

namespace voxcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Records = std::vector<ViewingRecord>;

constexpr Duration unix_time = show_time.time_since_epoch();

class ViewingStoreTest : public testing::Test {
 protected:
  Records find_all(ViewingQuery query) {
    Records records;
    while (true) {
      const Records page = *store.find_records(query);
      records.insert(records.end(), page.begin(), page.end());
      if (page.size() < ViewingQuery::page_record_count) return records;
      query.last_record = page.back();
    }
  }
  void remove_records_before(Duration time) {
    while (*store.remove_expired_records(time)) continue;
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory / "viewings.sqlite";
  ViewingStore store{path};
};

TEST_F(ViewingStoreTest, AnotherConnectionReadsEveryField) {
  ViewingRecord record = make_record(1, std::string("a\0'\"é", 6));
  record.is_crew = record.is_time_shifted = true;
  record.end = ViewingEnd::TicketInUse;
  record.playback = {1, 2, 3, 4, 5, 6, 7, 8, 9};
  ASSERT_TRUE(store.add_records(Records{record, make_record(2, "a")}, unix_time));
  EXPECT_THAT(*ViewingStore(path).find_records({.ticket_id = record.ticket_id}),
              ElementsAre(record));
  EXPECT_THAT(*store.list_shows(),
              ElementsAre(StoredShow{record.show, show_time, show_time + 10s}));
}

TEST_F(ViewingStoreTest, OnlyALaterVersionFromTheSameRelayReplacesARecord) {
  ViewingRecord later = make_record(1, "a", 0s, 20s), foreign = make_record(1, "a", 0s, 30s);
  later.version = 2;
  foreign.version = 3;
  foreign.relay = "relay-2";
  for (const ViewingRecord& record : {make_record(1, "a"), later, make_record(1, "a"), foreign})
    ASSERT_TRUE(store.add_records({&record, 1}, unix_time));
  EXPECT_THAT(find_all({.ticket_id = "a"}), ElementsAre(later));
}

TEST_F(ViewingStoreTest, PagesReturnEachRecordOnce) {
  Records records;
  for (std::uint64_t index = 0; index < 2 * ViewingQuery::page_record_count + 2; ++index) {
    records.push_back(make_record(index, index % 3 == 0 ? "t" + std::to_string(index) : "shared"));
    records.back().source_id = index % 5 * 0x3fff'ffff'ffff'ffff;
    if (index % 4 == 0) records.back().show.stage = "side";
  }
  ASSERT_TRUE(store.add_records(records, unix_time));
  const auto expect_records = [&](const ViewingQuery& query, const auto& predicate) {
    std::multiset<std::uint64_t> expected, actual;
    for (const ViewingRecord& record : records) {
      if (predicate(record)) expected.insert(record.sequence_number);
    }
    for (const ViewingRecord& record : find_all(query)) actual.insert(record.sequence_number);
    EXPECT_GT(expected.size(), ViewingQuery::page_record_count);
    EXPECT_TRUE(actual == expected);
  };
  expect_records({.ticket_id = "shared"},
                 [](const ViewingRecord& record) { return record.ticket_id == "shared"; });
  expect_records({.show = {"main", show_time}},
                 [](const ViewingRecord& record) { return record.show.stage == "main"; });
}

TEST_F(ViewingStoreTest, RetentionRemovesOldRecordsAndThenTheirShow) {
  const ViewingRecord late = make_record(2, "a", 48h, 49h);
  ASSERT_TRUE(store.add_records(Records{make_record(1, "a"), late}, unix_time));
  remove_records_before(unix_time + 24h);
  EXPECT_THAT(find_all({.ticket_id = "a"}), ElementsAre(late));
  EXPECT_EQ(store.list_shows()->at(0).start_time, late.start_time);
  remove_records_before(unix_time + 50h);
  EXPECT_THAT(find_all({.show = late.show}), IsEmpty());
  EXPECT_THAT(*store.list_shows(), IsEmpty());
}

TEST_F(ViewingStoreTest, AClusterTimeInThePastDoesNotShortenTheRetention) {
  ASSERT_TRUE(store.add_records(Records{make_record(1, "a")}, unix_time + 1000h));
  remove_records_before(unix_time + 999h);
  EXPECT_EQ(find_all({.ticket_id = "a"}).size(), 1U);
}

TEST_F(ViewingStoreTest, ADamagedFileIsReportedAndCanBeSetAside) {
  std::ofstream(path) << std::string(8192, 'x');
  const Records records = {make_record(1, "a")};
  EXPECT_EQ(store.add_records(records, unix_time).error().code, ErrorCode::Corrupt);
  store.set_file_aside();
  EXPECT_TRUE(store.add_records(records, unix_time));
  EXPECT_EQ(std::filesystem::file_size(directory / "viewings.sqlite.damaged-1"), 8192U);
}

TEST_F(ViewingStoreTest, AFileOfALaterReleaseIsRefusedButNotCalledDamaged) {
  SqliteDatabase(path).execute_script("PRAGMA user_version = 2");
  EXPECT_EQ(store.list_shows().error().code, ErrorCode::Io);
}

TEST(ViewingUploadTest, TheCertificateNamesTheRelayAndEveryTruncationIsRefused) {
  const std::string header = serialize_fields(std::string("west"));
  const std::string body = header + serialize_fields(make_record(1, "a"));
  const auto records = parse_viewing_upload("relay-9", body);
  ASSERT_EQ(records->size(), 1U);
  EXPECT_EQ(records->at(0).relay, "relay-9");
  EXPECT_EQ(records->at(0).region, "west");
  for (std::size_t size = header.size() + 1; size < body.size(); ++size)
    EXPECT_FALSE(parse_viewing_upload("relay-9", body.substr(0, size))) << size;
  EXPECT_FALSE(parse_viewing_upload("relay-9", header + serialize_fields(make_record(1, ""))));
}

}  // namespace
}  // namespace voxcast
