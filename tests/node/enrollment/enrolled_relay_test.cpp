#include "node/enrollment/enrolled_relay.h"

#include <future>

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "cluster/http_call.h"
#include "config/credential_directory.h"
#include "node/enrollment/enrollment_service.h"
#include "node/provisioning.h"
#include "runtime/clock.h"
#include "runtime/file.h"
#include "runtime/temporary_directory.h"
#include "support/expected_failure.h"
#include "transport/network.h"

namespace voxcast {
namespace {

// Serves the enrollment route of two control nodes on loopback. The relay's port is in use, so it
// returns Conflict at the moment when it would listen.
class EnrolledRelayTest : public testing::Test {
 protected:
  enum class Answer { Certificate, Refusal, Unavailable, None };

  void SetUp() override {
    config_ = make_empty_config(directory_.get_path() / "cluster");
    config_.nodes = {{.name = "control",
                      .role = Role::Control,
                      .listen = {"127.0.0.1", 1},
                      .control = {.peer_listen = {"127.0.0.1", 2}}}};
    ASSERT_TRUE(issue_missing_credentials(config_));
    start_control_node(0, Duration::zero());
    start_control_node(1, 100ms);
    options_.node.listen = options_.control_addresses.front();
    options_.directory = directory_.get_path() / "relay";
    options_.token_path = directory_.get_path() / "join.token";
    const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
    const Result<std::string> token = issue_join_token(
        config_, {.region = "main", .expiry_time = now + 1h, .certificate_lifetime = 1h});
    ASSERT_TRUE(token);
    ASSERT_TRUE(write_file(options_.token_path, as_byte_span(*token)));
  }

  void start_control_node(std::size_t index, Duration delay) {
    Network& network = *networks_.emplace_back(*Network::create(
        loop_,
        {*load_node_credentials(config_, {Role::Control, "control"}), Address{"127.0.0.1", 0}}));
    const auto serve_request = [this, index, delay](TimePoint, const HttpRequest& request,
                                                    const HttpResponder& respond) {
      if (answers_[index] == Answer::None) return pending_responders_.push_back(respond);
      Result<std::string> body = serve_enrollment(config_, request);
      if (answers_[index] == Answer::Refusal) body = make_error(ErrorCode::PermissionDenied, "");
      if (answers_[index] == Answer::Unavailable) body = make_error(ErrorCode::Unavailable, "");
      loop_.start_timer(delay, [respond, body](TimePoint) { respond(make_http_response(body)); });
    };
    network.add_route(enrollment_route, {Role::Viewer}, serve_request);
    options_.control_addresses.push_back({"127.0.0.1", network.get_listen_port()});
  }

  // Returns the error with which the relay ends.
  ErrorCode run_relay(Answer first_answer, Answer later_answer) {
    answers_ = {first_answer, later_answer};
    const std::shared_ptr<spdlog::logger> logger = spdlog::default_logger();
    std::future<Status> status = std::async(std::launch::async, run_enrolled_relay, options_);
    while (status.wait_for(0s) != std::future_status::ready) loop_.run_for(5ms);
    spdlog::set_default_logger(logger);
    return status.get().error().code;
  }

  TemporaryDirectory directory_;
  ClusterConfig config_;
  EnrolledRelayOptions options_;
  std::array<Answer, 2> answers_{};
  EventLoop loop_;
  std::vector<std::unique_ptr<Network>> networks_;
  std::vector<HttpResponder> pending_responders_;
};

TEST_F(EnrolledRelayTest, EnrollsAlthoughAFasterControlNodeRefuses) {
  EXPECT_EQ(run_relay(Answer::Refusal, Answer::Certificate), ErrorCode::Conflict);
}

TEST_F(EnrolledRelayTest, ReportsARefusalIfNoControlNodeIssuesACertificate) {
  EXPECT_EQ(run_relay(Answer::Refusal, Answer::Unavailable), ErrorCode::PermissionDenied);
  EXPECT_EQ(run_relay(Answer::Unavailable, Answer::Refusal), ErrorCode::PermissionDenied);
}

TEST_F(EnrolledRelayTest, ARestartTakesNewKeysAlthoughAFasterControlNodeRefuses) {
  ASSERT_EQ(run_relay(Answer::Certificate, Answer::None), ErrorCode::Conflict);
  const CredentialDirectory paths{make_empty_config(options_.directory).credentials_directory};
  const std::string expected_key = *read_text_file(paths.get_ticket_public_key());
  ASSERT_TRUE(write_file(paths.get_ticket_public_key(), as_byte_span(expected_key + expected_key)));
  EXPECT_EQ(run_relay(Answer::Refusal, Answer::Certificate), ErrorCode::Conflict);
  EXPECT_EQ(*read_text_file(paths.get_ticket_public_key()), expected_key);
}

TEST_F(EnrolledRelayTest, ARestartWithSilentControlNodesTakesUnderTwoSeconds) {
  ASSERT_EQ(run_relay(Answer::Certificate, Answer::None), ErrorCode::Conflict);
  const TimePoint start_time = get_monotonic_time();
  ASSERT_EQ(run_relay(Answer::None, Answer::None), ErrorCode::Conflict);
  const double duration_s = to_seconds(get_monotonic_time() - start_time);
  EXPECT_LT(duration_s, 4);
  VOXCAST_EXPECT_FAILURE("T28-2", [&] { EXPECT_LT(duration_s, 2); });
}

// The lookup of a name with an empty label fails without a query.
TEST_F(EnrolledRelayTest, ARestartNeedsNoLookupToFindTheRelaysOwnAddress) {
  options_.node.listen.host = "0.0.0.0";
  ASSERT_EQ(run_relay(Answer::Certificate, Answer::None), ErrorCode::Conflict);
  options_.control_addresses = {{"control..test", 1}};
  const ErrorCode code = run_relay(Answer::None, Answer::None);
  EXPECT_TRUE(code == ErrorCode::Conflict || code == ErrorCode::Unavailable);
  VOXCAST_EXPECT_FAILURE("T19-4", [&] { EXPECT_EQ(code, ErrorCode::Conflict); });
}

}  // namespace
}  // namespace voxcast
