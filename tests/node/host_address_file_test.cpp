#include "node/host_address_file.h"

#include <gtest/gtest.h>

#include "runtime/clock.h"
#include "runtime/file.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

struct HostAddressFileTest : testing::Test {
  // Runs a node whose name server gives dns_answer, and returns the addresses that it uses.
  ResolvedAddresses run_node(const ResolvedAddresses& dns_answer) {
    EventLoop loop;
    const auto resolver = Resolver::create(loop, [=](const std::string&) { return dns_answer; });
    HostAddressFile file(directory.get_path(), *resolver);
    std::optional<ResolvedAddresses> answer;
    resolver->resolve_address(get_monotonic_time(), {"relay.test", 0},
                              [&](const ResolvedAddresses& result) { answer = result; });
    loop.run_until([&] { return answer.has_value(); }, 30s);
    StateFileWriter writer;
    file.save_if_changed(writer);
    return answer.value_or(outage);
  }

  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "host_addresses.json";
  const Error outage = make_error(ErrorCode::Unavailable, "no name server answers");
  const SocketAddress first = *to_socket_address(Address{"192.0.2.1", 0});
  const SocketAddress second = *to_socket_address(Address{"2001:db8::1", 0});
};

TEST_F(HostAddressFileTest, TheLastGoodAddressesOutlastRestartsWithoutDns) {
  ASSERT_TRUE(run_node(std::vector{first}));
  const std::vector expected_addresses = {second, first};
  for (const ResolvedAddresses& dns_answer :
       std::vector<ResolvedAddresses>{expected_addresses, outage, outage}) {
    const ResolvedAddresses addresses = run_node(dns_answer);
    ASSERT_TRUE(addresses);
    EXPECT_EQ(*addresses, expected_addresses);
  }
}

TEST_F(HostAddressFileTest, WritesNothingWithoutAddressesOrForAnotherOrder) {
  EXPECT_FALSE(run_node(outage));
  EXPECT_FALSE(std::filesystem::exists(path));
  ASSERT_TRUE(run_node(std::vector{first, second}));
  const std::string expected_text = *read_text_file(path);
  ASSERT_TRUE(run_node(std::vector{second, first}));
  EXPECT_EQ(*read_text_file(path), expected_text);
}

TEST_F(HostAddressFileTest, IgnoresADamagedFile) {
  ASSERT_TRUE(run_node(std::vector{first}));
  std::string text = *read_text_file(path);
  text[text.find("192.")] = '2';
  ASSERT_TRUE(write_file(path, as_byte_span(text)));
  EXPECT_FALSE(run_node(outage));
  EXPECT_TRUE(std::filesystem::exists(path.string() + ".damaged-1"));
}

}  // namespace
}  // namespace voxcast
