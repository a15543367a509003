#include "harness/loadtest/viewers/link_host.h"

#include <gtest/gtest.h>

#include "config/credential_directory.h"
#include "harness/loadtest/test_plan.h"
#include "node/provisioning.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

// Returns when each datagram of the first viewer's first second reaches a relay. None answers.
std::vector<RunTime> record_uplink_times(Duration host_uptime) {
  const Plan plan = make_load_test_plan({});
  const TemporaryDirectory directory;
  const Result<LoopbackSubnet> subnet = reserve_loopback_subnet();
  const ClusterConfig config = *make_load_test_config(plan, *subnet, directory.get_path());
  EXPECT_TRUE(issue_missing_credentials(config));
  const Credentials credentials =
      *load_credentials({CredentialDirectory{config.credentials_directory}.get_ca_certificate()});
  const NodeDirectory nodes = *NodeDirectory::create(plan, config, true);
  NetworkState network(plan);
  AudienceContext audience{plan, nodes, network};
  audience.tickets.resize(plan.viewers.size());
  audience.time_zero = TimePoint(host_uptime);
  ViewerThreadContext context{audience, *create_dtls_context(credentials)};

  LinkHost link(context, 0);
  link.advance_to(1s);
  std::vector<RunTime> times;
  while (const auto entry = context.uplink_queue.pop_due_entry(1s)) {
    times.push_back(entry->packet->due_time);
  }
  return times;
}

TEST(LinkHost, RetransmitsTheFirstHelloWhateverTheUptimeOfTheHost) {
  const std::vector<RunTime> times = record_uplink_times(1h);
  ASSERT_GE(times.size(), 2U);
  EXPECT_LT(times[1] - times[0], 200ms);
  EXPECT_EQ(record_uplink_times(1000h), times);
}

}  // namespace
}  // namespace voxcast
