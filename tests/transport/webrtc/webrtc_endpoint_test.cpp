#include <gmock/gmock.h>
#include <srtp2/srtp.h>

#include <numeric>

#include "transport/connection_limits.h"
#include "transport/proof_text.h"
#include "transport/webrtc/webrtc_link.h"

namespace voxcast {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

struct WebRtcEndpointTest : testing::Test, WebRtcLink {
  void send_text(std::string_view text) {
    endpoint->send_message(relay.last_connection, std::array{as_byte_span(text)});
  }
};

TEST_F(WebRtcEndpointTest, CarriesMessagesOfEverySizeAsAViewersDatagrams) {
  open_channel();
  ASSERT_THAT(relay.peers, SizeIs(1));
  EXPECT_EQ(relay.peers.begin()->second.kind, TransportKind::Datagram);
  EXPECT_EQ(relay.peers.begin()->second.role, Role::Viewer);
  send_packet(make_data_packet(1, "join"));
  EXPECT_THAT(relay.messages, ElementsAre("join"));

  for (std::string text = "x"; text.size() <= max_downlink_message_size; text += 'x') {
    send_text(text);
    ByteSpan chunks = ByteSpan(browser.sctp_packets.back()).subspan(sctp_header_size);
    ASSERT_EQ(as_string_view(pop_sctp_chunk(chunks)->value.subspan(12)), text);
    ASSERT_LE(sent_sizes.back(), max_datagram_size);
  }
  sent_sizes.clear();
  send_text(std::string(max_downlink_message_size + 1, 'x'));
  EXPECT_THAT(sent_sizes, SizeIs(0));
}

TEST(WebRtcHandshakeTest, SurvivesTheLossOfAnyDatagramWithAShortOrAFragmentedHello) {
  for (const std::size_t hello_padding_size : {2, 1300}) {
    for (int lost_index = 0; lost_index < 8; ++lost_index) {
      WebRtcLink link;
      link.browser = MockBrowser(hello_padding_size);
      link.is_dropped = [=, index = 0](ByteSpan) mutable { return index++ == lost_index; };
      link.run_for(20ms);
      if (!link.browser.is_connected()) link.browser.retransmit_flight();
      link.open_channel();
      link.send_packet(make_data_packet(1, "join"));
      EXPECT_THAT(link.relay.messages, ElementsAre("join"))
          << hello_padding_size << " " << lost_index;
    }
  }
}

TEST(WebRtcHandshakeTest, AmplifiesAtMostThreefoldBeforeTheAddressIsValidated) {
  for (const std::size_t hello_padding_size : {2, 100, 200, 1300}) {
    WebRtcLink link;
    link.browser = MockBrowser(hello_padding_size);
    link.is_dropped = [](ByteSpan) { return true; };
    const std::vector<Bytes> hello = link.browser.take_datagrams();
    std::size_t request_size = 0;
    for (int copy_index = 0; copy_index < 20; ++copy_index) {
      const Bytes& datagram = hello[std::min<std::size_t>(copy_index % 10, hello.size() - 1)];
      request_size += datagram.size();
      link.endpoint->handle_datagram(link.now, link.browser_address, datagram);
      link.run_for(10ms);
    }
    EXPECT_FALSE(link.sent_sizes.empty());
    EXPECT_LE(std::reduce(link.sent_sizes.begin(), link.sent_sizes.end()), 3 * request_size);
  }
}

TEST(WebRtcHandshakeTest, RefusingRelayServesOnlyABrowserWithAProofInItsUsername) {
  ScriptedClassifier classifier;
  for (const bool has_proof : {false, true}) {
    WebRtcLink link;
    link.endpoint->set_handshake_classifier(classifier);
    EXPECT_TRUE(link.endpoint->is_refusing(link.now));
    const Bytes proof = make_handshake_proof(classifier.claim.text, has_proof ? "key" : "guess");
    link.is_dropped = [](ByteSpan datagram) { return datagram[0] < 20; };  // The STUN response.
    link.endpoint->handle_datagram(
        link.now, link.browser_address,
        make_binding_request("voxcast+" + format_proof(proof) + ":abcd", 200));
    link.run_for(20ms);
    EXPECT_THAT(link.relay.peers, SizeIs(has_proof ? 1 : 0));
  }
}

TEST_F(WebRtcEndpointTest, MovesToSrtpOnlyOnThePagesCommand) {
  open_channel();
  for (const char* command : {"probe 111", "srtp 128", "srtp", "srtp x", "111"}) {
    send_packet(make_data_packet(1, command, sctp_text_protocol));
  }
  send_text("on the channel");
  send_packet(make_data_packet(2, "srtp 111", sctp_text_protocol));
  send_text("media");
  EXPECT_THAT(relay.messages, SizeIs(0));

  std::array<std::uint8_t, 56> material{};
  SSL_export_keying_material(browser.get_ssl(), material.data(), material.size(),
                             "EXTRACTOR-dtls_srtp", 19, nullptr, 0, 0);
  Bytes server_key(material.begin() + 16, material.begin() + 32);
  server_key.insert(server_key.end(), material.begin() + 44, material.end());
  srtp_policy_t policy{.ssrc = {.type = ssrc_any_inbound}, .key = server_key.data()};
  srtp_crypto_policy_set_aes_gcm_128_16_auth(&policy.rtp);
  srtp_crypto_policy_set_aes_gcm_128_16_auth(&policy.rtcp);
  srtp_init();
  srtp_t session = nullptr;
  ASSERT_EQ(srtp_create(&session, &policy), srtp_err_status_ok);
  std::vector<std::string> payloads;
  for (Bytes& packet : srtp_packets) {
    int size = static_cast<int>(packet.size());
    EXPECT_EQ(srtp_unprotect(session, packet.data(), &size), srtp_err_status_ok);
    EXPECT_EQ(packet[1], 111);
    payloads.emplace_back(packet.begin() + datagram_header_size, packet.begin() + size);
  }
  srtp_dealloc(session);
  srtp_shutdown();
  EXPECT_THAT(payloads, ElementsAre(std::string(1, '\0'), "media"));
}

TEST_F(WebRtcEndpointTest, DeliversAReplayedDatagramOnce) {
  open_channel();
  browser.send_packet(make_data_packet(1, "once"));
  const Bytes datagram = browser.take_datagrams().at(0);
  for (int index = 0; index < 2; ++index) endpoint->handle_datagram(now, browser_address, datagram);
  EXPECT_THAT(relay.messages, ElementsAre("once"));
}

TEST_F(WebRtcEndpointTest, IgnoresEveryTruncatedOrDamagedRecord) {
  open_channel();
  browser.send_packet(make_data_packet(1, "intact"));
  const Bytes datagram = browser.take_datagrams().at(0);
  for (std::size_t index = 0; index < datagram.size(); ++index) {
    Bytes damaged = datagram;
    damaged[index] ^= 2;
    endpoint->handle_datagram(now, browser_address, damaged);
    damaged.resize(index);
    if (index >= 13) boost::endian::store_big_u16(&damaged[11], index - 13);
    endpoint->handle_datagram(now, browser_address, damaged);
  }
  endpoint->handle_datagram(now, browser_address, datagram);
  EXPECT_THAT(relay.messages, ElementsAre("intact"));
  EXPECT_THAT(relay.close_reasons, SizeIs(0));
}

TEST_F(WebRtcEndpointTest, LimitsTheMessagesOfEachSecond) {
  open_channel();
  for (int tsn = 0; tsn < 2 * max_viewer_messages_per_tick; ++tsn)
    send_packet(make_data_packet(tsn, "a"));
  EXPECT_NEAR(relay.messages.size(), max_viewer_messages_per_tick, 1);
  run_for(1s);
  send_packet(make_data_packet(5000, "later"));
  EXPECT_EQ(relay.messages.back(), "later");
}

TEST_F(WebRtcEndpointTest, ReportsTheBrowsersClose) {
  open_channel();
  SSL_shutdown(browser.get_ssl());
  run_for(1ms);
  ASSERT_THAT(relay.close_reasons, SizeIs(1));
  EXPECT_EQ(relay.close_reasons[0].code, ErrorCode::Unavailable);
}

TEST_F(WebRtcEndpointTest, ClosesASilentSessionAndKeepsNoTimer) {
  open_channel();
  run_for(transport_idle_timeout - 1s);
  EXPECT_THAT(relay.close_reasons, SizeIs(0));
  run_for(4s);
  ASSERT_THAT(relay.close_reasons, SizeIs(1));
  EXPECT_EQ(relay.close_reasons[0].code, ErrorCode::Timeout);
  EXPECT_TRUE(SSL_get_shutdown(browser.get_ssl()) & SSL_RECEIVED_SHUTDOWN);
  EXPECT_EQ(endpoint->get_next_timeout(), no_timeout);
}

}  // namespace
}  // namespace voxcast
