#include "relay/rewind/part_fetcher.h"

#include <gtest/gtest.h>

#include "protocol/field_serialization.h"

namespace voxcast {
namespace {

class PartFetcherTest : public testing::Test, public HttpClient {
 protected:
  struct Request {
    NodeName node;
    PartsQuery query;
    Callback callback;
  };

  PartFetcherTest() {
    membership->stages = {{.name = "main", .allows_rewind = true}};
    for (const char* name : {"a", "b", "c"})
      membership->nodes.push_back({.name = name, .role = Role::Archive, .address = {name}});
    find_part({});
    timeline_callback(
        now, HttpResponse{.body = serialize_timeline({{{ClusterTime(10s), ClusterTime(1000s)}}})});
  }

  void send_request(const Address&, Role, HttpRequest request, Duration,
                    Callback callback) override {
    if (request.target == rewind_routes::read_timeline) {
      timeline_callback = std::move(callback);
    } else {
      requests.push_back(
          {request.server_name, *parse_fields<PartsQuery>(request.body), std::move(callback)});
    }
  }

  PartLookup find_part(const PartId& id) {
    const PartLookup lookup = cache.find_part(now, membership, "main", id);
    for (PartFetch& fetch : std::exchange(fetches, {})) fetcher.start_fetch(now, std::move(fetch));
    return lookup;
  }

  void advance_by(Duration duration) {
    now += duration;
    if (fetcher.get_next_timeout() <= now) fetcher.handle_timeout(now);
  }

  void answer_request(std::size_t index, const std::vector<std::string_view>& parts,
                      int status = 200) {
    const Callback callback = std::move(requests.at(index).callback);
    callback(now, HttpResponse{.status = status, .body = serialize_part_list(parts)});
  }

  TimePoint now{1h};
  std::shared_ptr<Membership> membership = std::make_shared<Membership>();
  std::vector<PartFetch> fetches;
  PartCache cache{1 << 20, [this](PartFetch fetch) { fetches.push_back(std::move(fetch)); }};
  PartFetcher fetcher{*this, cache};
  Callback timeline_callback;
  std::vector<Request> requests;
};

TEST_F(PartFetcherTest, ReadsAllDetailOfTheNextSegmentAheadInOneRequest) {
  for (const std::uint32_t part_index : {4, 2, 3}) {
    find_part({20, part_index});
    advance_by(PartFetcher::batch_delay / 4);
  }
  ASSERT_EQ(requests.size(), 3);
  advance_by(PartFetcher::batch_delay / 4);
  ASSERT_EQ(requests.size(), 4);
  EXPECT_EQ(requests[3].query.head_key.id, PartId{21});
  EXPECT_EQ(requests[3].query.part_indexes, (std::vector<std::uint32_t>{2, 3, 4}));
  answer_request(3, {"two", "", "four"});
  EXPECT_EQ(find_part({21, 2}).part->bytes, "two");
  EXPECT_EQ(find_part({21, 3}).cause, PartRefusalCause::NotFound);
  EXPECT_EQ(find_part({21, 4}).part->bytes, "four");
}

TEST_F(PartFetcherTest, AViewerNeverWaitsForTheBatchDelay) {
  find_part({20, 2});
  find_part({20, 3});
  find_part({21, 2});
  ASSERT_EQ(requests.size(), 3);
  EXPECT_EQ(requests[2].query.part_indexes, (std::vector<std::uint32_t>{2, 3}));
  EXPECT_EQ(requests[2].query.priority, FetchPriority::MissedDetail);
  advance_by(PartFetcher::batch_delay);
  ASSERT_EQ(requests.size(), 4);
  EXPECT_EQ(requests[3].query.head_key.id, PartId{22});
}

TEST_F(PartFetcherTest, AHeadOvertakesQueuedDetail) {
  constexpr std::size_t limit = PartFetcher::max_running_batch_count;
  for (SegmentIndex index = 0; index < limit + 10; ++index) find_part({20 + 2 * index, 2});
  find_part({900});
  ASSERT_EQ(requests.size(), limit);
  answer_request(0, {"detail"});
  ASSERT_EQ(requests.size(), limit + 1);
  EXPECT_EQ(requests[limit].query.head_key.id, PartId{900});
}

TEST_F(PartFetcherTest, AsksAnotherNodeAfterARefusalOrSilenceAndThenAvoidsThatNode) {
  find_part({20, 2});
  answer_request(0, {}, 503);
  ASSERT_EQ(requests.size(), 2);
  EXPECT_NE(requests[1].node, requests[0].node);
  advance_by(500ms);
  const Request& hedge = requests.back();
  EXPECT_EQ(hedge.query.head_key.id, PartId{20});
  const NodeName healthy_node = hedge.node;
  EXPECT_TRUE(healthy_node != requests[0].node && healthy_node != requests[1].node);
  answer_request(requests.size() - 1, {"detail"});
  EXPECT_TRUE(find_part({20, 2}).part);
  for (const SegmentIndex index : {30, 40, 50}) {
    find_part({index, 2});
    EXPECT_EQ(requests.back().node, healthy_node);
  }
}

TEST_F(PartFetcherTest, CachesNothingOfAPartListWithAnotherCount) {
  find_part({20, 2});
  answer_request(0, {"one", "two"});
  EXPECT_EQ(find_part({20, 2}).cause, PartRefusalCause::ArchiveUnavailable);
  EXPECT_EQ(cache.get_status().size, 0);
}

}  // namespace
}  // namespace voxcast
