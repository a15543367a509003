#include "client/audio_fetcher.h"

#include <gtest/gtest.h>

#include "core/audio_packet.h"

namespace voxcast {
namespace {

class AudioFetcherTest : public testing::Test {
 protected:
  static constexpr Duration usual_age = 50ms;

  AudioFetcherTest() { add_packets(100); }

  void add_packets(int packet_count) {
    for (int index = 0; index < packet_count; ++index, next_time += audio_packet_duration)
      fetcher.add_packet(next_time + usual_age, next_time, false, timing);
  }

  AudioFetcher::Timing timing{.playout_delay = 200ms, .round_trip_time = 30ms};
  ClusterTime next_time{1h};
  AudioFetcher fetcher;
};

TEST_F(AudioFetcherTest, RequestsTheNextPacketInTimeForTwoRetries) {
  EXPECT_EQ(fetcher.poll_request(next_time + 109ms, timing), std::nullopt);
  for (const Duration age : {110ms, 135ms, 160ms}) {
    EXPECT_EQ(fetcher.get_request_time(), next_time + age);
    EXPECT_EQ(fetcher.poll_request(next_time + age, timing), next_time);
  }
  EXPECT_EQ(fetcher.get_request_time(), ClusterTime::max());
}

TEST_F(AudioFetcherTest, RequestsAnOlderHoleUntilItIsFilled) {
  const ClusterTime lost_time = std::exchange(next_time, next_time + audio_packet_duration);
  add_packets(2);
  EXPECT_EQ(fetcher.poll_request(lost_time + 110ms, timing), lost_time);
  fetcher.add_packet(lost_time + 120ms, lost_time, true, timing);
  EXPECT_EQ(fetcher.get_request_time(), next_time + 110ms);
}

TEST_F(AudioFetcherTest, SkipsPacketsThatAnAnswerWouldBringTooLate) {
  EXPECT_EQ(fetcher.poll_request(next_time + 175ms, timing), next_time + audio_packet_duration);
}

TEST_F(AudioFetcherTest, NeverRequestsAPacketThatIsNotOverdue) {
  timing.playout_delay = 110ms;
  add_packets(1);
  EXPECT_EQ(fetcher.get_request_time(), next_time + usual_age + 10ms);
  timing.playout_delay = 90ms;
  add_packets(1);
  EXPECT_EQ(fetcher.get_request_time(), ClusterTime::max());
}

}  // namespace
}  // namespace voxcast
