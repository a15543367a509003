#include "control/relay_expiry.h"

#include <set>

#include <gmock/gmock.h>

namespace voxcast {
namespace {

struct RelayExpiryTest : testing::Test, HttpClient {
  void send_request(const Address& address, Role, HttpRequest, Duration,
                    Callback callback) override {
    timer.start_timer(
        0s, [callback, is_ready = address.host == ready_host](TimePoint time, const Error& error) {
          callback(time, is_ready ? Result<HttpResponse>(HttpResponse{}) : error);
        });
  }
  Task<Status> remove_node(NodeName name) {
    removed_names.insert(std::move(name));
    co_return Status();
  }
  void advance_time(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 100ms)
      timer.handle_timeout(now);
  }

  TimePoint now;
  TaskTimer timer;
  std::string ready_host;
  std::set<NodeName> removed_names;
};

TEST_F(RelayExpiryTest, RemovesOnlyARelayThatFailsEveryCheckUntilTheTimeout) {
  const auto list_relays = [] {
    return std::vector<NodeRecord>{{.name = "dead", .address = {"dead"}},
                                   {.name = "restarted", .address = {"restarted"}}};
  };
  TaskGroup tasks;
  tasks.start_task(remove_expired_relays(
      *this, timer, list_relays, [] { return std::vector<NodeRecord>(); },
      std::bind_front(&RelayExpiryTest::remove_node, this)));
  advance_time(relay_expiry_timeout - 1min);
  ready_host = "restarted";
  advance_time(1min);
  EXPECT_THAT(removed_names, testing::IsEmpty());
  ready_host.clear();
  advance_time(2min);
  EXPECT_THAT(removed_names, testing::ElementsAre("dead"));
}

TEST_F(RelayExpiryTest, KeepsARelayThatMayBeCutOffTogetherWithAnEncoder) {
  const auto list_node = [](const char* name) {
    return std::vector<NodeRecord>{{.name = name, .address = {name}}};
  };
  TaskGroup tasks;
  tasks.start_task(remove_expired_relays(*this, timer, std::bind_front(list_node, "relay"),
                                         std::bind_front(list_node, "encoder"),
                                         std::bind_front(&RelayExpiryTest::remove_node, this)));
  advance_time(2 * relay_expiry_timeout);
  EXPECT_THAT(removed_names, testing::IsEmpty());
  ready_host = "encoder";
  advance_time(1min);
  EXPECT_THAT(removed_names, testing::ElementsAre("relay"));
}

}  // namespace
}  // namespace voxcast
