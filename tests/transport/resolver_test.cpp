#include "transport/resolver.h"

#include <atomic>
#include <future>

#include <gmock/gmock.h>

#include "runtime/clock.h"

namespace voxcast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// The lookup that starts as number n blocks until the test sets results[n].
struct MockDns {
  std::atomic<int> lookup_count = 0;
  std::array<std::promise<ResolvedAddresses>, 8> results;
};

struct ResolverTest : testing::Test {
  void request_address(const Address& address, Duration time_offset = {}) {
    resolver->resolve_address(
        get_monotonic_time() + time_offset, address, [this](const ResolvedAddresses& result) {
          answers.push_back(result ? format_address(to_address(result->front()))
                                   : result.error().message);
        });
  }

  void wait_for_lookups(int count) {
    const auto timer = loop.start_periodic_timer(1ms, [](TimePoint) {});
    EXPECT_TRUE(loop.run_until([&] { return dns->lookup_count == count; }, 30s));
    loop.cancel_timer(timer);
  }

  // An empty ip fails the lookup.
  void finish_lookup(int index, const std::string& ip) {
    if (ip.empty())
      return dns->results[index].set_value(make_error(ErrorCode::Unavailable, "NXDOMAIN"));
    dns->results[index].set_value(std::vector{*to_socket_address(Address{ip, 0})});
  }

  std::vector<std::string> take_answers(std::size_t count) {
    loop.run_until([&] { return answers.size() >= count; }, 30s);
    return std::exchange(answers, {});
  }

  void cache_relay_address() {
    finish_lookup(0, "192.0.2.1");
    request_address(relay);
    ASSERT_THAT(take_answers(1), ElementsAre("192.0.2.1:7400"));
  }

  const Address relay{"relay.test", 7400};
  std::shared_ptr<MockDns> dns = std::make_shared<MockDns>();
  std::vector<std::string> answers;
  EventLoop loop;
  std::unique_ptr<Resolver> resolver = Resolver::create(loop, [mock = dns](const std::string&) {
    return mock->results.at(mock->lookup_count++).get_future().get();
  });
};

TEST_F(ResolverTest, AnswersANumericAddressAfterReturningAndWithoutALookup) {
  request_address({"192.0.2.9", 1});
  EXPECT_TRUE(answers.empty());
  EXPECT_THAT(take_answers(1), ElementsAre("192.0.2.9:1"));
  EXPECT_EQ(dns->lookup_count, 0);
}

TEST_F(ResolverTest, AlternatesAddressFamiliesAndStartsWithOneThatHasNotTimedOut) {
  std::vector<SocketAddress> addresses;
  for (const char* host : {"2001:db8::1", "2001:db8::2", "2001:db8::3", "192.0.2.1", "192.0.2.2"})
    addresses.push_back(*to_socket_address(Address{host, 0}));
  dns->results[0].set_value(addresses);
  const auto resolve_hosts = [&] {
    resolver->resolve_address(get_monotonic_time() - 1min, relay, [&](const auto& result) {
      for (const SocketAddress& address : *result) answers.push_back(to_address(address).host);
    });
    return take_answers(addresses.size());
  };
  EXPECT_THAT(resolve_hosts(),
              ElementsAre("2001:db8::1", "192.0.2.1", "2001:db8::2", "192.0.2.2", "2001:db8::3"));
  resolver->report_timeout(addresses.front());
  EXPECT_THAT(resolve_hosts(),
              ElementsAre("192.0.2.1", "2001:db8::1", "192.0.2.2", "2001:db8::2", "2001:db8::3"));
}

TEST_F(ResolverTest, SharesOneLookupAmongConcurrentAndLaterRequests) {
  request_address({relay.host, 1});
  request_address({relay.host, 2}, -1min);
  finish_lookup(0, "192.0.2.1");
  EXPECT_THAT(take_answers(2), ElementsAre("192.0.2.1:1", "192.0.2.1:2"));
  request_address({relay.host, 3}, -1min);
  EXPECT_THAT(take_answers(1), ElementsAre("192.0.2.1:3"));
  EXPECT_EQ(dns->lookup_count, 1);
}

TEST_F(ResolverTest, ReportsAFailureWithoutCachingIt) {
  finish_lookup(0, "");
  finish_lookup(1, "192.0.2.1");
  request_address(relay);
  EXPECT_THAT(take_answers(1), ElementsAre(HasSubstr("NXDOMAIN")));
  request_address(relay);
  EXPECT_THAT(take_answers(1), ElementsAre("192.0.2.1:7400"));
}

TEST_F(ResolverTest, KeepsTheLastGoodAddressesAfterAFailure) {
  cache_relay_address();
  finish_lookup(1, "");
  request_address(relay, Resolver::cache_duration);
  EXPECT_THAT(take_answers(1), ElementsAre("192.0.2.1:7400"));
}

TEST_F(ResolverTest, UsesExpiredAddressesUntilASlowLookupReplacesThem) {
  cache_relay_address();
  request_address(relay, Resolver::cache_duration);
  EXPECT_THAT(take_answers(1), ElementsAre("192.0.2.1:7400"));
  finish_lookup(1, "192.0.2.2");
  loop.start_periodic_timer(1ms, [this](TimePoint) { request_address(relay, -1min); });
  EXPECT_TRUE(
      loop.run_until([&] { return !answers.empty() && answers.back() == "192.0.2.2:7400"; }, 30s));
}

TEST_F(ResolverTest, UsesRestoredAddressesOnlyAfterALongerTimeout) {
  resolver->restore_addresses({{relay.host, {*to_socket_address(Address{"192.0.2.1", 0})}}});
  const TimePoint start_time = get_monotonic_time();
  request_address(relay);
  EXPECT_THAT(take_answers(1), ElementsAre("192.0.2.1:7400"));
  EXPECT_GT(get_monotonic_time() - start_time, 1s);
  finish_lookup(0, "");
}

TEST_F(ResolverTest, ABlockedLookupDelaysNeitherAnotherHostNorTheDestructor) {
  request_address({"blocked.test", 1});
  wait_for_lookups(1);
  finish_lookup(1, "192.0.2.1");
  request_address(relay);
  EXPECT_THAT(take_answers(1), ElementsAre("192.0.2.1:7400"));
  resolver.reset();
  finish_lookup(0, "192.0.2.2");
  loop.run_for(20ms);
  EXPECT_TRUE(answers.empty());
}

TEST_F(ResolverTest, RepeatsALostQueryABoundedNumberOfTimes) {
  constexpr int request_count = Resolver::max_lookups_per_host + 2;
  for (int index = 0; index < request_count; ++index)
    request_address(relay, index * Resolver::lookup_retry_interval);
  wait_for_lookups(Resolver::max_lookups_per_host);
  finish_lookup(1, "192.0.2.1");
  EXPECT_EQ(take_answers(request_count), std::vector<std::string>(request_count, "192.0.2.1:7400"));
  EXPECT_EQ(dns->lookup_count, Resolver::max_lookups_per_host);
  for (const int index : {0, 2, 3}) finish_lookup(index, "");
}

struct HedgedLookupTest : testing::Test {
  // Sets has_started, and blocks until the test sets result.
  struct MockLookup {
    std::promise<void> has_started;
    std::promise<ResolvedAddresses> result;
  };

  static Resolver::LookupFunction make_function(const std::shared_ptr<MockLookup>& lookup) {
    return [lookup](const std::string&) {
      lookup->has_started.set_value();
      return lookup->result.get_future().get();
    };
  }

  void SetUp() override {
    answer = std::async(std::launch::async, run_hedged_lookup, "relay.test", make_function(primary),
                        make_function(backup));
    for (const auto& lookup : {primary, backup})
      EXPECT_EQ(lookup->has_started.get_future().wait_for(3s), std::future_status::ready);
  }

  bool has_answer(Duration timeout) const {
    return answer.wait_for(timeout) == std::future_status::ready;
  }

  const std::vector<SocketAddress> addresses = {*to_socket_address(Address{"192.0.2.1", 0})};
  const Error failure = make_error(ErrorCode::Unavailable, "no answer");
  std::shared_ptr<MockLookup> primary = std::make_shared<MockLookup>();
  std::shared_ptr<MockLookup> backup = std::make_shared<MockLookup>();
  std::future<ResolvedAddresses> answer;
};

TEST_F(HedgedLookupTest, ASlowAnswerDoesNotWaitForTheBackupLookup) {
  primary->result.set_value(addresses);
  EXPECT_TRUE(has_answer(3s));
  backup->result.set_value(failure);
  EXPECT_TRUE(answer.get());
}

TEST_F(HedgedLookupTest, TheBackupLookupsAnswerDoesNotWaitForASilentNameServer) {
  backup->result.set_value(addresses);
  EXPECT_TRUE(has_answer(3s));
  primary->result.set_value(failure);
  EXPECT_TRUE(answer.get());
}

TEST_F(HedgedLookupTest, ATimeoutOfTheBackupLookupDoesNotDiscardASlowerAnswer) {
  backup->result.set_value(failure);
  EXPECT_FALSE(has_answer(20ms));
  primary->result.set_value(addresses);
  EXPECT_TRUE(answer.get());
}

TEST_F(HedgedLookupTest, AFailureOfThePrimaryLookupIsFinal) {
  primary->result.set_value(failure);
  EXPECT_TRUE(has_answer(3s));
  backup->result.set_value(addresses);
  EXPECT_FALSE(answer.get());
}

}  // namespace
}  // namespace voxcast
