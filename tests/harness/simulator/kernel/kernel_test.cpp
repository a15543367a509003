#include "harness/simulator/kernel/kernel.h"

#include <gmock/gmock.h>

#include "core/random.h"

namespace voxcast::simulation {
namespace {

// Hosts pass tokens to random peers. Returns a hash of what each host saw, and when.
std::vector<std::uint64_t> exchange_tokens(int thread_count, Duration step) {
  constexpr int host_count = 9;
  Kernel kernel(0s, thread_count);
  std::vector<std::unique_ptr<Host>> hosts;
  std::vector<std::uint64_t> hashes(host_count);
  for (int index = 0; index < host_count; ++index) {
    hosts.push_back(std::make_unique<Host>(kernel, (1 + index) * min_host_delay));
  }
  std::function<void(int, int)> pass_token = [&](int index, int token) {
    Host& host = *hosts[index];
    hashes[index] = mix_bits(hashes[index] + token + host.get_time().count());
    const int peer_index = hashes[index] % host_count;
    host.post_task(*hosts[peer_index], host.get_time(),
                   [&, peer_index, token] { pass_token(peer_index, token); });
  };
  for (int token = 1; token <= 50; ++token) pass_token(token % host_count, token);
  while (kernel.get_time() < 200ms) {
    kernel.run_until(std::min<RunTime>(200ms, kernel.get_time() + step));
  }
  return hashes;
}

TEST(Kernel, ResultDependsOnNeitherThreadsNorSteps) {
  const std::vector<std::uint64_t> expected = exchange_tokens(1, 200ms);
  EXPECT_EQ(exchange_tokens(4, 200ms), expected);
  EXPECT_EQ(exchange_tokens(2, 7321us), expected);
}

TEST(Kernel, DeliversInTimeOrderAfterLinkDelay) {
  Kernel kernel(0s, 1);
  Host source(kernel, 5ms), destination(kernel);
  std::vector<RunTime> times;
  for (const RunTime time : {9ms, 1ms, 7ms}) {
    source.post_task(destination, time, [&] { times.push_back(destination.get_time()); });
  }
  kernel.run_until(9ms);
  EXPECT_THAT(times, testing::ElementsAre(5ms, 7ms));
}

}  // namespace
}  // namespace voxcast::simulation
