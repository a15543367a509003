#include "viewing/viewing_uploader.h"

#include <map>
#include <set>

#include <gmock/gmock.h>

#include "cluster/topology.h"

namespace voxcast {
namespace {

using testing::ElementsAre;
using testing::Pair;
using testing::UnorderedElementsAre;

// The uploader never parses records, so letters stand for them.
class ViewingUploaderTest : public testing::Test, protected HttpClient {
 protected:
  void SetUp() override {
    for (const char* name : {"archive-1", "archive-2", "archive-3", "archive-4"})
      membership.nodes.push_back({.name = name, .role = Role::Archive});
    membership.nodes.push_back({.name = "control-1", .role = Role::Control});
    for (const NodeRecord* node : rank_nodes(membership, Role::Archive, "relay-1"))
      names.push_back(node->name);
    start_uploader();
  }

  void start_uploader() {
    uploader.emplace(static_cast<HttpClient&>(*this),
                     ViewingUploader::Options{
                         .name = "relay-1",
                         .save_records = [this](std::string records) { file = std::move(records); },
                         .saved_records = file});
    uploader->set_membership(membership);
  }

  void send_request(const Address&, Role, HttpRequest request, Duration timeout,
                    Callback callback) override {
    ++request_count;
    const bool is_silent = silent_names.contains(request.server_name);
    if (!is_silent) stored[request.server_name] += request.body.substr(1);
    responses.emplace(now + (is_silent ? timeout : 20ms), [=, this] {
      callback(now, is_silent ? make_error(ErrorCode::Timeout, "") : Result(HttpResponse()));
    });
  }

  void run_for(Duration duration) {
    for (const TimePoint end = now + duration; now < end; now += 10ms) {
      while (!responses.empty() && responses.begin()->first <= now)
        responses.extract(responses.begin()).mapped()();
      if (now >= uploader->get_next_timeout()) uploader->handle_timeout(now);
    }
  }

  void add_snapshot(std::string open_records, std::string ended_records) {
    uploader->add_snapshot(now, {0, std::move(open_records), std::move(ended_records)});
    run_for(ViewingSnapshot::interval);
  }

  TimePoint now{1h};
  Membership membership;
  std::vector<NodeName> names;  // In the order of their ranks.
  std::set<NodeName> silent_names;
  std::multimap<TimePoint, std::function<void()>> responses;
  std::map<NodeName, std::string> stored;
  int request_count = 0;
  std::string file;
  std::optional<ViewingUploader> uploader;
};

TEST_F(ViewingUploaderTest, AllShardsShareOneRequestToEachOfThreeCollectors) {
  uploader->add_snapshot(now, {1, "b", "B"});
  run_for(100ms);
  add_snapshot("a", "A");
  EXPECT_THAT(stored, UnorderedElementsAre(Pair(names[0], "BbAa"), Pair(names[1], "BbAa"),
                                           Pair(names[2], "BbAa")));
  EXPECT_EQ(request_count, 3);
  EXPECT_EQ(uploader->get_pending_size(), 0U);
  EXPECT_EQ(uploader->get_next_timeout(), no_timeout);
  EXPECT_EQ(file, "");
}

TEST_F(ViewingUploaderTest, ASilentCollectorDelaysOnlyOneCopy) {
  silent_names = {names[0]};
  add_snapshot("a", "A");
  EXPECT_THAT(stored, UnorderedElementsAre(Pair(names[1], "Aa"), Pair(names[2], "Aa")));
  add_snapshot("b", "B");
  add_snapshot("c", "");
  EXPECT_EQ(stored[names[3]], "ABc");
  EXPECT_EQ(uploader->get_pending_size(), 0U);
  EXPECT_EQ(file, "");
}

TEST_F(ViewingUploaderTest, ARelayThatIsCutOffAndCrashesUploadsFromItsFile) {
  silent_names = {names.begin(), names.end()};
  add_snapshot("a", "A");
  add_snapshot("b", "B");
  EXPECT_EQ(file, "ABb");
  silent_names.clear();
  start_uploader();
  run_for(6s);
  EXPECT_THAT(stored, UnorderedElementsAre(Pair(names[0], "ABb"), Pair(names[1], "ABb"),
                                           Pair(names[2], "ABb")));
  EXPECT_EQ(file, "");
}

TEST_F(ViewingUploaderTest, TheBacklogIsBoundedAndItsLossCounted) {
  silent_names = {names.begin(), names.end()};
  const std::size_t size = ViewingUploader::max_pending_size / 3;
  for (const char letter : {'A', 'B', 'C', 'D'}) add_snapshot("open", std::string(size, letter));
  EXPECT_LE(uploader->get_pending_size(), ViewingUploader::max_pending_size);
  EXPECT_EQ(uploader->get_dropped_size(), 2 * size);
  silent_names.clear();
  run_for(10s);
  ASSERT_EQ(stored.size(), 3U);
  EXPECT_TRUE(stored.begin()->second == std::string(size, 'C') + std::string(size, 'D') + "open");
}

TEST_F(ViewingUploaderTest, ControlNodesCollectInAClusterWithoutArchiveNodes) {
  std::erase_if(membership.nodes,
                [](const NodeRecord& node) { return node.role == Role::Archive; });
  uploader->set_membership(membership);
  add_snapshot("a", "");
  EXPECT_THAT(stored, ElementsAre(Pair("control-1", "a")));
  EXPECT_EQ(uploader->get_pending_size(), 0U);
}

}  // namespace
}  // namespace voxcast
