#include <filesystem>
#include <future>
#include <set>

#include "transport/network_fixture.h"

namespace voxcast {
namespace {

struct HttpTest : NetworkFixture {
  HttpTest() {
    relay.network->add_route("/echo", {Role::Viewer},
                             [](TimePoint, HttpRequest request, const auto& respond) {
                               respond({.body = std::move(request.body),
                                        .headers = {{"X-Echo", request.headers["x-value"]}}});
                             });
    relay.network->add_route("/echo/name", {Role::Operator, Role::Archive},
                             [](TimePoint, const HttpRequest& request, const auto& respond) {
                               respond({.body = request.peer_name});
                             });
    relay.network->add_route("/hold", {Role::Viewer},
                             [this](TimePoint, const HttpRequest&, auto respond) {
                               responders.push_back(std::move(respond));
                             });
  }

  Address address = relay.get_address();
  Process archive{loop, {cluster.create_credentials(Role::Archive)}};
  std::vector<HttpResponder> responders;
};

TEST_F(HttpTest, RequestForAnotherNodeNeverReachesTheServer) {
  ASSERT_TRUE(send_request(archive, address, {.target = "/echo"}));
  ASSERT_TRUE(send_request(archive, address, {.target = "/echo", .server_name = "relay-1"}));
  const auto response =
      send_request(archive, address, {.target = "/hold", .server_name = "relay-2"}, 10s);
  EXPECT_EQ(response.error().code, ErrorCode::PermissionDenied);
  EXPECT_TRUE(responders.empty());
}

TEST_F(HttpTest, LongestPrefixDecidesWhichRolesAreAllowed) {
  EXPECT_EQ(send_request(archive, address, {.target = "/echo/name?x=1"})->body, "archive-1");
  EXPECT_EQ(send_request(viewer, address, {.target = "/echo/name"})->status, 403);
  EXPECT_EQ(send_request(relay, address, {.target = "/echo/name"})->status, 403);
  EXPECT_EQ(send_request(viewer, address, {.target = "/echo/other"})->status, 200);
  EXPECT_EQ(send_request(viewer, address, {.target = "/missing"})->status, 404);
}

TEST_F(HttpTest, OnlyABulkClientUsesTheBulkThreadAndKeepsItsRole) {
  std::promise<void> thread_start;
  relay.network->add_bulk_thread([start = thread_start.get_future().share()] { start.wait(); });
  Process bulk_archive(
      loop, {.credentials = cluster.create_credentials(Role::Archive), .is_bulk_client = true});
  EXPECT_FALSE(send_request(bulk_archive, address, {.target = "/echo"}, 100ms));
  EXPECT_TRUE(send_request(archive, address, {.target = "/echo"}));

  thread_start.set_value();
  const std::string body(3 << 20, 'x');
  EXPECT_TRUE(
      send_request(bulk_archive, address, {.method = "POST", .target = "/echo", .body = body})
          ->body == body);
  EXPECT_EQ(send_request(bulk_archive, address, {.target = "/echo/name"})->body, "archive-1");
  Process bulk_viewer(
      loop, {.credentials = cluster.create_credentials(Role::Viewer), .is_bulk_client = true});
  EXPECT_EQ(send_request(bulk_viewer, address, {.target = "/echo/name"})->status, 403);
}

TEST_F(HttpTest, CarriesHeadersAndRefusesALineBreakInThem) {
  EXPECT_EQ(send_request(viewer, address, {.target = "/echo", .headers = {{"X-Value", "7"}}})
                ->headers["x-echo"],
            "7");
  EXPECT_EQ(
      send_request(viewer, address, {.target = "/echo", .headers = {{"X-Value", "7\r\nA: b"}}})
          .error()
          .code,
      ErrorCode::InvalidInput);
  EXPECT_EQ(send_request(archive, address, {.target = "/echo\n"}).error().code,
            ErrorCode::InvalidInput);
}

TEST_F(HttpTest, HeadResponseHasALengthAndNoBody) {
  auto response = send_request(archive, address, {"HEAD", "/echo/name"});
  EXPECT_EQ(response->headers["content-length"], "9");
  EXPECT_EQ(response->body, "");
  EXPECT_EQ(send_request(archive, address, {"GET", "/echo/name"})->body, "archive-1");
}

TEST_F(HttpTest, OnlyANodeMaySendALargeBody) {
  const std::string body(12 << 20, 'x');
  EXPECT_TRUE(send_request(archive, address, {"PUT", "/echo", body})->body == body);
  // The server closes with the body unread, so a reset may overtake the response.
  const auto response =
      send_request(viewer, address, {"PUT", "/echo", body.substr(0, max_viewer_message_size + 1)});
  EXPECT_TRUE(response ? response->status == 413 : response.error().code == ErrorCode::Unavailable);
}

TEST_F(HttpTest, ParallelRequestsMayBeAnsweredLater) {
  int response_count = 0;
  for (int index = 0; index < 3; ++index) {
    archive.network->send_request(
        address, Role::Relay, {.target = "/hold"}, timeout,
        [&](TimePoint, const auto& response) { response_count += response->status == 204; });
  }
  ASSERT_TRUE(wait_until([&] { return responders.size() == 3; }));
  for (const HttpResponder& respond : responders) respond({.status = 204});
  EXPECT_TRUE(wait_until([&] { return response_count == 3; }));
}

TEST_F(HttpTest, LateResponseIsNotTakenForTheNextRequest) {
  ASSERT_TRUE(send_request(archive, address, {.target = "/echo"}));
  EXPECT_EQ(send_request(archive, address, {.target = "/hold"}, 50ms).error().code,
            ErrorCode::Timeout);
  for (const HttpResponder& respond : responders) respond({.body = "late"});
  EXPECT_EQ(send_request(archive, address, {"POST", "/echo", "next"})->body, "next");
}

// Returns the identity of each socket of this process.
std::set<std::string> list_sockets() {
  std::set<std::string> sockets;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code ignored_error;
    const std::string target = std::filesystem::read_symlink(entry, ignored_error);
    if (target.starts_with("socket:")) sockets.insert(target);
  }
  return sockets;
}

TEST_F(HttpTest, LateResponseCostsNoNewHandshake) {
  ASSERT_TRUE(send_request(archive, address, {.target = "/echo"}));
  const std::set<std::string> sockets = list_sockets();
  ASSERT_FALSE(send_request(archive, address, {.target = "/hold"}, 50ms));
  ASSERT_TRUE(wait_until([&] { return !responders.empty(); }));
  responders[0]({});
  loop.run_for(200ms);
  EXPECT_TRUE(send_request(archive, address, {.target = "/echo"}));
  EXPECT_EQ(list_sockets(), sockets);
}

TEST_F(HttpTest, RequestThatTimesOutBeforeTheHandshakeIsNeverSent) {
  EXPECT_EQ(send_request(archive, address, {.target = "/hold"}, 0ms).error().code,
            ErrorCode::Timeout);
  loop.run_for(200ms);
  EXPECT_EQ(send_request(archive, address, {"POST", "/echo", "next"})->body, "next");
  EXPECT_TRUE(responders.empty());
}

TEST_F(HttpTest, RequestFailsWhenTheServerStopsAndItsResponderStaysSafe) {
  std::optional<ErrorCode> code;
  archive.network->send_request(
      address, Role::Relay, {.target = "/hold"}, timeout,
      [&](TimePoint, const auto& response) { code = response.error().code; });
  ASSERT_TRUE(wait_until([&] { return !responders.empty(); }));
  relay.network.reset();
  responders[0]({});
  ASSERT_TRUE(wait_until([&] { return code.has_value(); }));
  EXPECT_EQ(code, ErrorCode::Unavailable);
}

}  // namespace
}  // namespace voxcast
