#include "cluster/outbound/gateway_service.h"

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include <gmock/gmock.h>

#include "cluster/outbound/gateway_agent.h"
#include "cluster/outbound/gateway_client.h"
#include "cluster/virtual_services.h"
#include "control/test_signature.h"

namespace voxcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing_services::VirtualHttpClient;

struct GatewayTest : testing::Test {
  GatewayTest() {
    clock.machines = {&timer, &first_service, &second_service};
    servers["control-1"] = std::bind_front(&GatewayService::handle_request, &first_service);
    servers["control-2"] = std::bind_front(&GatewayService::handle_request, &second_service);
  }

  void start_agent(bool was_outbound_only) {
    const auto echo_request = [](TimePoint, const HttpRequest& request,
                                 const HttpResponder& respond) {
      if (request.target == "/unanswered") return;
      respond({201, "image/png",
               std::string(get_role_name(request.peer_role)) + " " + request.peer_name + " " +
                   request.method + " " + request.target + " " + request.body});
    };
    agent.emplace(encoder_http, timer,
                  GatewayAgentOptions{control_addresses, address, was_outbound_only,
                                      [this](bool verdict) { verdicts.push_back(verdict); },
                                      echo_request, make_signing(Role::Encoder, "encoder-1")});
    clock.advance_by(500ms);
    tasks.start_task(client.refresh_routes_after_failures());
    clock.advance_by(1s);
  }

  CallSigning make_signing(Role role, const NodeName& name) {
    return {name, make_test_document_signer(role, name)};
  }

  Result<HttpResponse> call_encoder_from_archive(bool is_signing = true) {
    GatewayClient archive_client(archive_http, timer, control_addresses);
    servers["archive-1"] = [](TimePoint, const HttpRequest&, const HttpResponder&) {};
    if (is_signing)
      archive_client.enable_signing(make_signing(Role::Archive, "archive-1"), ++call_count);
    TaskGroup refresh_tasks;
    refresh_tasks.start_task(archive_client.refresh_routes());
    clock.advance_by(500ms);
    return send_request(archive_client, address, Role::Encoder,
                        {.target = "/spool", .server_name = "encoder-1"});
  }

  void serve_identity(const std::string& identity) {
    servers[address.host] = [identity](TimePoint, const HttpRequest&,
                                       const HttpResponder& respond) {
      respond({.body = identity});
    };
  }

  Result<HttpResponse> send_request(HttpClient& http, const Address& destination, Role role,
                                    const HttpRequest& request) {
    return clock.wait_for_callback<Result<HttpResponse>>(
        [&](auto callback) { http.send_request(destination, role, request, 1s, callback); });
  }
  Result<HttpResponse> call_encoder(const HttpRequest& request = {"GET", "/status"}) {
    return send_request(client, address, Role::Encoder, request);
  }
  void expect_stale_route() {
    EXPECT_FALSE(call_encoder());
    clock.advance_by(1100ms);
  }
  int fetch_status_code(HttpClient& http, const std::string& target, const std::string& body) {
    return send_request(http, control_addresses[0], Role::Control, {"POST", target, body})->status;
  }

  const std::vector<Address> control_addresses = {{"control-1", 1}, {"control-2", 1}};
  const Address address{"venue", 7400};
  testing_services::VirtualClock clock;
  VirtualHttpClient::Servers servers;
  VirtualHttpClient control_http{clock, servers, Role::Control, "control"};
  VirtualHttpClient encoder_http{clock, servers, Role::Encoder, "encoder-1"};
  VirtualHttpClient rig_http{clock, servers, Role::Rig, "rig-1"};
  VirtualHttpClient operator_http{clock, servers, Role::Operator, "desk"};
  VirtualHttpClient archive_http{clock, servers, Role::Archive, "archive-1"};
  std::uint64_t call_count = 0;
  GatewayService first_service{control_http, 1}, second_service{control_http, 1};
  TaskTimer timer;
  GatewayClient client{operator_http, timer, control_addresses};
  std::optional<GatewayAgent> agent;
  std::vector<bool> verdicts;
  TaskGroup tasks;
};

TEST_F(GatewayTest, ReachableNodeIsCalledDirectly) {
  serve_identity("encoder-1 7");
  start_agent(false);
  clock.advance_by(20s);
  EXPECT_THAT(verdicts, IsEmpty());
  EXPECT_EQ(call_encoder()->body, "encoder-1 7");
}

TEST_F(GatewayTest, ForwardsWithTheCallersIdentityUntilTheNodeIsReachable) {
  start_agent(false);
  clock.advance_by(5s);
  expect_stale_route();
  const std::string body("\0\xff", 2);
  const Result<HttpResponse> response = call_encoder({"POST", "/preview", body});
  ASSERT_TRUE(response);
  EXPECT_EQ(response->status, 201);
  EXPECT_EQ(response->content_type, "image/png");
  EXPECT_EQ(response->body, "operator desk POST /preview " + body);

  serve_identity("encoder-1 7");
  clock.advance_by(20s);
  EXPECT_THAT(verdicts, ElementsAre(true, false));
  expect_stale_route();
  EXPECT_EQ(call_encoder()->body, "encoder-1 7");
}

TEST_F(GatewayTest, AnArchiveNodeMustSignItsRequests) {
  start_agent(true);
  const Result<HttpResponse> response = call_encoder_from_archive();
  ASSERT_TRUE(response) << response.error().message;
  EXPECT_EQ(response->status, 201);
  EXPECT_EQ(response->body, "archive archive-1 GET /spool ");
  EXPECT_EQ(call_encoder_from_archive(false)->status, 503);
}

TEST_F(GatewayTest, AControlNodeCannotForgeOrReplayAnEncodersAnswer) {
  start_agent(true);
  std::function<void(HttpResponse&)> alter_response;
  servers["control-1"] = [&](TimePoint now, const HttpRequest& request,
                             const HttpResponder& respond) {
    first_service.handle_request(now, request, [&, request, respond](HttpResponse response) {
      if (request.target == gateway_routes::forward_request) alter_response(response);
      respond(std::move(response));
    });
  };
  HttpResponse earlier_response;
  alter_response = [&](HttpResponse& response) { earlier_response = response; };
  ASSERT_TRUE(call_encoder_from_archive());
  for (const HttpResponse& forged :
       {earlier_response, HttpResponse{404}, HttpResponse{.body = "forged"}}) {
    alter_response = [forged](HttpResponse& response) { response = forged; };
    EXPECT_FALSE(call_encoder_from_archive());
  }
  alter_response = [](HttpResponse&) {};
  EXPECT_TRUE(call_encoder_from_archive());
}

TEST_F(GatewayTest, ASignedCallCountsOnlyForTheNamedEncoder) {
  const CallSigning archive = make_signing(Role::Archive, "archive-1");
  const std::string request = *sign_request(archive.signer, {.server_name = "encoder-1"}, 1);
  EXPECT_TRUE(verify_request(make_signing(Role::Encoder, "encoder-1"), request));
  EXPECT_FALSE(verify_request(make_signing(Role::Encoder, "encoder-2"), request));
  const auto is_accepted = [&](Role role, const NodeName& name) {
    return verify_response(archive.signer, {Role::Encoder, "encoder-1"}, request,
                           *sign_response(make_signing(role, name).signer, request, {}))
        .has_value();
  };
  EXPECT_TRUE(is_accepted(Role::Encoder, "encoder-1"));
  EXPECT_FALSE(is_accepted(Role::Encoder, "encoder-2"));
  EXPECT_FALSE(is_accepted(Role::Control, "encoder-1"));
}

TEST_F(GatewayTest, AnotherNodeAtThePrivateAddressIsNoProofOfReachability) {
  serve_identity("encoder-10 7");
  start_agent(false);
  EXPECT_THAT(verdicts, ElementsAre(true));
}

TEST_F(GatewayTest, SavedVerdictAppliesAtOnceAndForwardingSurvivesAControlNode) {
  start_agent(true);
  EXPECT_TRUE(call_encoder());
  servers.erase("control-1");
  expect_stale_route();
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(call_encoder());
    clock.advance_by(index * 3ms);
  }
}

TEST_F(GatewayTest, DoesNotForwardToAnotherNodeAtTheAddress) {
  start_agent(true);
  EXPECT_TRUE(call_encoder({.target = "/status", .server_name = "encoder-1"}));
  EXPECT_FALSE(call_encoder({.target = "/status", .server_name = "encoder-2"}));
}

TEST_F(GatewayTest, FailsForAnotherRoleAndForAStoppedNode) {
  start_agent(true);
  EXPECT_FALSE(send_request(client, address, Role::Rig, {"GET", "/status"}));
  agent.reset();
  EXPECT_FALSE(call_encoder());
  servers.clear();
  EXPECT_FALSE(clock.wait_for_callback<Status>([&](auto callback) {
    tasks.start_task(client.refresh_routes(), std::bind_front(callback, clock.now));
  }));
}

TEST_F(GatewayTest, RigThatClaimsAnEncodersAddressFirstDoesNotDisplaceIt) {
  const GatewayAgent rig_agent(
      rig_http, timer,
      {control_addresses, address, true, [](bool) {},
       [](TimePoint, const HttpRequest&, const HttpResponder&) { ADD_FAILURE(); }});
  clock.advance_by(500ms);
  start_agent(true);
  const Result<HttpResponse> response = call_encoder();
  ASSERT_TRUE(response);
  EXPECT_EQ(response->status, 201);
}

TEST_F(GatewayTest, AnEncoderThatClaimsAnothersAddressBlocksNeitherRouteToIt) {
  VirtualHttpClient other_http{clock, servers, Role::Encoder, "encoder-0"};
  const GatewayAgent other_agent(
      other_http, timer,
      {control_addresses, address, true, [](bool) {},
       [](TimePoint, const HttpRequest&, const HttpResponder&) { ADD_FAILURE(); }});
  clock.advance_by(500ms);
  start_agent(true);
  const auto fetch_status = [&](const NodeName& name) {
    const Result<HttpResponse> response = call_encoder({.target = "/status", .server_name = name});
    return response ? response->status : 0;
  };
  EXPECT_EQ(fetch_status("encoder-1"), 201);
  serve_identity("venue 1");
  EXPECT_EQ(fetch_status("venue"), 200);
}

TEST_F(GatewayTest, ChecksTheCallerAndTheBodyOfEachRoute) {
  using namespace gateway_routes;
  start_agent(true);
  client.send_request(address, Role::Encoder, {"GET", "/unanswered"}, 1min, [](auto, auto) {});
  clock.advance_by(100ms);
  const std::string response = serialize_body(ForwardedResponse{1, 200});
  EXPECT_EQ(fetch_status_code(rig_http, post_response, response), 404);
  VirtualHttpClient other_encoder_http(clock, servers, Role::Encoder, "encoder-2");
  other_encoder_http.send_request(control_addresses[0], Role::Control,
                                  {"POST", poll_requests, "venue:7400"}, 1min, [](auto, auto) {});
  clock.advance_by(100ms);
  EXPECT_EQ(fetch_status_code(other_encoder_http, post_response, response), 404);
  EXPECT_EQ(fetch_status_code(encoder_http, post_response, response), 200);
  EXPECT_EQ(fetch_status_code(rig_http, forward_request, ""), 403);
  EXPECT_EQ(fetch_status_code(operator_http, probe_node, "venue:7400"), 403);
  EXPECT_EQ(fetch_status_code(operator_http, forward_request, "text"), failure_status);
  for (const char* target : {probe_node, poll_requests, post_response})
    EXPECT_EQ(fetch_status_code(encoder_http, target, "text"), 400) << target;

  const ForwardedRequest request{address, Role::Encoder, 1s,         "GET", "/spool", "",
                                 9,       Role::Archive, "archive-1"};
  EXPECT_EQ(send_request(operator_http, control_addresses[0], Role::Control,
                         {"POST", forward_request, serialize_body(request)})
                ->body,
            "operator desk GET /spool ");
}

}  // namespace
}  // namespace voxcast
