#include "relay/viewers/audio_response.h"

#include "relay/relay_cluster_fixture.h"

namespace voxcast {
namespace {

TEST(SelectAudioPacketsTest, FillsOneDatagramWithTheOldestPacketsOfOneSource) {
  const ClusterTime start_time(500'000h);
  RingBuffer<StoredAudio> audio;
  for (const int index : {0, 2, 1, 3, 4, 5}) {
    for (const std::uint32_t source_id : {UINT32_MAX, 7U})
      audio.push_back({{source_id, start_time + index * 20ms, Bytes(max_audio_payload_size)}});
  }
  const AudioResponse response{StageName(max_name_size, 'x'),
                               select_audio_packets(audio, start_time + 20ms)};
  ASSERT_EQ(response.packets.size(), 3U);
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(response.packets[index].source_id, 7U);
    EXPECT_EQ(response.packets[index].capture_time, start_time + (index + 1) * 20ms);
  }
  const Bytes message = serialize_message(response);
  EXPECT_LE(message.size(), max_downlink_message_size);
  EXPECT_EQ(parse_message<AudioResponse>(message).value().packets, response.packets);
}

class AudioRequestTest : public RelayClusterFixture {
 protected:
  AudioRequestTest() {
    encoder_behaviors["encoder-0"].has_audio = true;
    start_cluster(1, 1);
    standby = &connect_peer("relay-0");
    request_join(*standby, {.is_standby = true, .ticket = issue_ticket()});
    network.run_for(1s);
  }

  const std::vector<AudioPacket>& request_audio(TestViewer& viewer) {
    viewer.fetched_audio.clear();
    viewer.send_message(AudioRequest{get_cluster_time() - 200ms});
    network.run_for(20ms);
    return viewer.fetched_audio;
  }

  TestViewer* standby = nullptr;
};

TEST_F(AudioRequestTest, AnswersAStandbyButNoConnectionWithoutCredentials) {
  EXPECT_GE(request_audio(*standby).size(), 8U);
  EXPECT_TRUE(request_audio(connect_peer("relay-0")).empty());
}

TEST_F(AudioRequestTest, WithholdsAudioThatWasCapturedDuringAHold) {
  set_stage_state(StageState::Hold, "relay-0");
  network.run_for(100ms);
  EXPECT_TRUE(request_audio(*standby).empty());
  const ClusterTime live_time = set_stage_state(StageState::Live, "relay-0");
  network.run_for(120ms);
  EXPECT_GE(request_audio(*standby).at(0).capture_time, live_time);
}

TEST_F(AudioRequestTest, AStandbyCannotStreamAudioWithoutASeat) {
  for (int request_count = 0; request_count < 250; ++request_count) request_audio(*standby);
  EXPECT_NEAR(standby->message_counts[MessageType::AudioResponse], 16 + 10, 1);
}

}  // namespace
}  // namespace voxcast
