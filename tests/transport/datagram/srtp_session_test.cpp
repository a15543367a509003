#include <gmock/gmock.h>

#include "transport/connection_limits.h"
#include "transport/datagram/datagram_header.h"
#include "transport/datagram/virtual_udp_network.h"

namespace voxcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

struct SrtpSessionTest : testing::Test, VirtualUdpNetwork {
  SrtpSessionTest() {
    connect_viewer();
    sent.clear();
  }

  void set_outage(bool is_down) {
    is_dropped = [is_down](const Datagram&) { return is_down; };
  }
};

TEST_F(SrtpSessionTest, CarriesEncryptedMessagesUpToTheSizeLimit) {
  const std::string largest(max_datagram_message_size, 'x');
  const std::array parts = {as_byte_span("secret "), ByteSpan(), as_byte_span("text")};
  relay.endpoint->send_message(relay.last_connection, parts);
  relay.send_text("");
  relay.send_text(largest);
  relay.send_text(largest + "x");
  run_for(one_way_delay);
  EXPECT_THAT(viewer.messages, ElementsAre("secret text", "", largest));
  EXPECT_EQ(as_string_view(sent[0].bytes).find("secret"), std::string_view::npos);
  EXPECT_EQ(sent.back().bytes.size(), max_datagram_size);
}

TEST_F(SrtpSessionTest, RefusesEveryAlteredTruncatedOrReplayedPacket) {
  set_outage(true);
  viewer.send_text("feedback");
  const Bytes packet = sent[0].bytes;
  for (std::size_t bit_index = 0; bit_index < 8 * packet.size(); ++bit_index) {
    Bytes altered = packet;
    altered[bit_index / 8] ^= 1 << bit_index % 8;
    relay.endpoint->handle_datagram(now, viewer.address, altered);
    relay.endpoint->handle_datagram(now, viewer.address, Bytes(&packet[0], &packet[bit_index / 8]));
  }
  EXPECT_THAT(relay.messages, IsEmpty());
  relay.endpoint->handle_datagram(now, viewer.address, packet);
  relay.endpoint->handle_datagram(now, viewer.address, packet);
  EXPECT_THAT(relay.messages, ElementsAre("feedback"));
}

TEST_F(SrtpSessionTest, DropsMessagesOnlyToASilentPeerOnACongestedSocket) {
  relay.has_congested_socket = true;
  relay.send_text("congested");
  is_dropped = [this](const Datagram& datagram) { return datagram.source == viewer.address; };
  run_for(3s);
  relay.send_text("silent and congested");
  relay.has_congested_socket = false;
  relay.send_text("silent");
  relay.has_congested_socket = true;
  set_outage(false);
  viewer.send_text("feedback");
  run_for(one_way_delay);
  relay.send_text("heard again");
  run_for(one_way_delay);
  EXPECT_THAT(viewer.messages, ElementsAre("congested", "silent", "heard again"));
}

// A loss of the carrier flushes the neighbor table, so the kernel holds datagrams at once.
TEST_F(SrtpSessionTest, StopsFillingACongestedSocketWithinASecondOfSilence) {
  relay.has_congested_socket = true;
  is_dropped = [this](const Datagram& datagram) { return datagram.source == viewer.address; };
  run_for(1s);
  relay.send_text("media");
  run_for(one_way_delay);
  EXPECT_THAT(viewer.messages, IsEmpty());
}

TEST_F(SrtpSessionTest, ACongestedSocketDropsNothingForAViewerThatSendsFeedback) {
  relay.has_congested_socket = true;
  for (int index = 0; index < 300; ++index) {
    if (index % 25 == 0) viewer.send_text("feedback");
    run_for(10ms);
    if (index >= 25) relay.send_text("media");
  }
  run_for(one_way_delay);
  EXPECT_THAT(viewer.messages, SizeIs(275));
}

TEST_F(SrtpSessionTest, AcceptsThousandsOfPacketsInReverseOrder) {
  set_outage(true);
  for (int index = 0; index < 4000; ++index) relay.send_text("media");
  for (; !sent.empty(); sent.pop_back()) inject_datagram(sent.back());
  run_for(one_way_delay);
  EXPECT_THAT(viewer.messages, SizeIs(4000));
}

TEST_F(SrtpSessionTest, ResumesAfterAnOutageThatSpansSequenceNumberRollovers) {
  set_outage(true);
  for (int index = 0; index < 140000; ++index) relay.send_text("");
  set_outage(false);
  relay.send_text("after");
  run_for(one_way_delay);
  EXPECT_THAT(viewer.messages, ElementsAre("after"));
}

TEST_F(SrtpSessionTest, FollowsAnAddressChangeAfterOneRoundTrip) {
  viewer.address = make_address("198.51.100.7", 2000);
  viewer.send_text("feedback");
  run_for(3 * one_way_delay);
  relay.send_text("media");
  run_for(one_way_delay);
  EXPECT_THAT(relay.messages, ElementsAre("feedback"));
  EXPECT_THAT(viewer.messages, ElementsAre("media"));
}

TEST_F(SrtpSessionTest, SendsNoMediaToAForgedSourceAddress) {
  const SocketAddress forged_address = make_address("198.51.100.7");
  const SocketAddress real_address = std::exchange(viewer.address, forged_address);
  viewer.send_text("forged");
  viewer.address = real_address;
  for (int index = 0; index < 10; ++index) {
    run_for(50ms);
    relay.send_text("media");
  }
  run_for(one_way_delay);
  EXPECT_THAT(viewer.messages, SizeIs(10));
  std::erase_if(sent,
                [&](const Datagram& datagram) { return datagram.destination != forged_address; });
  ASSERT_THAT(sent, SizeIs(1));
  EXPECT_EQ(parse_datagram_header(sent[0].bytes)->type, DatagramType::PathChallenge);
}

TEST_F(SrtpSessionTest, LimitsTheMessageRateOfOneViewerOnly) {
  for (int index = 0; index < 2 * max_viewer_messages_per_tick; ++index) viewer.send_text("flood");
  const ConnectionId flooding_connection = viewer.last_connection;
  connect_viewer();
  EXPECT_THAT(relay.messages, SizeIs(max_viewer_messages_per_tick));
  relay.messages.clear();
  viewer.send_text("other viewer");
  run_for(transport_tick_interval);
  viewer.endpoint->send_bytes(flooding_connection, as_byte_span("next tick"));
  run_for(one_way_delay);
  EXPECT_THAT(relay.messages, ElementsAre("other viewer", "next tick"));
}

TEST_F(SrtpSessionTest, StaysOpenWhileIdleAndClosesAfterSilence) {
  run_for(5min);
  set_outage(true);
  run_for(20s);
  EXPECT_THAT(relay.close_reasons, IsEmpty());
  EXPECT_THAT(viewer.close_reasons, IsEmpty());
  run_for(12s);
  EXPECT_THAT(relay.close_reasons, SizeIs(1));
  ASSERT_THAT(viewer.close_reasons, SizeIs(1));
  EXPECT_EQ(viewer.close_reasons[0].code, ErrorCode::Timeout);
}

TEST_F(SrtpSessionTest, CloseNotifiesOnlyThePeer) {
  viewer.endpoint->close_connection(viewer.last_connection);
  viewer.send_text("after the close");
  run_for(one_way_delay);
  EXPECT_THAT(relay.close_reasons, SizeIs(1));
  EXPECT_THAT(relay.messages, IsEmpty());
  run_for(1min);
  EXPECT_THAT(viewer.close_reasons, IsEmpty());
}

}  // namespace
}  // namespace voxcast
