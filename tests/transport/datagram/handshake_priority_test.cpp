#include <gmock/gmock.h>

#include "transport/datagram/dtls_acceptor.h"
#include "transport/datagram/virtual_udp_network.h"

namespace voxcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

struct HandshakePriorityTest : testing::Test, VirtualUdpNetwork {
  HandshakePriorityTest() { relay.endpoint->set_handshake_classifier(classifier); }

  void open_proven_connection() {
    viewer.endpoint->open_relay_connection(now, to_address(relay.address), TransportKind::Datagram,
                                           classifier.claim);
  }

  ScriptedClassifier classifier;
  Host& crowd = add_host("192.0.2.9", cluster.create_credentials(Role::Viewer));
};

TEST_F(HandshakePriorityTest, RefusesWithOneDatagramThatIsSmallerThanTheHello) {
  open_connection(viewer, relay);
  run_for(1s);
  EXPECT_THAT(viewer.retry_delays, ElementsAre(handshake_retry_delay));
  ASSERT_THAT(sent, SizeIs(2));
  EXPECT_LT(sent[1].bytes.size(), sent[0].bytes.size() / 8);
  EXPECT_EQ(relay.endpoint->get_next_timeout(), no_timeout);
}

TEST_F(HandshakePriorityTest, ProofAddsNoRoundTripAndNoByteAndNeedsNoIdleTime) {
  relay.idle_time = no_timeout;
  open_proven_connection();
  run_for(3 * one_way_delay);
  EXPECT_THAT(relay.peers, SizeIs(1));
  EXPECT_EQ(sent[0].bytes.size(), padded_hello_size);
}

TEST_F(HandshakePriorityTest, ServesANodeWhileItRefusesViewers) {
  relay.idle_time = no_timeout;
  open_connection(add_host("192.0.2.3", cluster.create_credentials(Role::Relay)), relay);
  run_for(3 * one_way_delay);
  EXPECT_THAT(relay.peers, SizeIs(1));
}

TEST_F(HandshakePriorityTest, ViewerThatTakesANodesPriorityGetsNoSession) {
  is_dropped = [&](const Datagram& datagram) {
    Datagram changed = datagram;
    changed.bytes[datagram_session_id_offset] ^= 0x80;
    inject_datagram(changed);
    return true;
  };
  open_connection(viewer, relay);
  run_for(1s);
  EXPECT_THAT(viewer.peers, SizeIs(1));  // By False Start.
  EXPECT_THAT(relay.peers, IsEmpty());
}

TEST_F(HandshakePriorityTest, ProofOvertakesAQueueOfItsOwnSourceAndSkipsTheCookie) {
  classifier.refuses_others = false;
  relay.idle_time = now + 200ms;
  crowd.address = make_address("192.0.2.2", 1001);
  for (int index = 0; index < 200; ++index) open_connection(crowd, relay);
  run_for(90ms);
  open_proven_connection();
  run_for(3 * one_way_delay);
  EXPECT_THAT(relay.peers, SizeIs(1));
  EXPECT_THAT(viewer.peers, SizeIs(1));
}

TEST_F(HandshakePriorityTest, ThreadWithoutIdleTimeRefusesInsteadOfSigning) {
  classifier.refuses_others = false;
  relay.idle_time = no_timeout;
  open_connection(crowd, relay);
  run_for(150ms);
  open_connection(viewer, relay);
  run_for(2 * one_way_delay);
  EXPECT_THAT(viewer.retry_delays, SizeIs(1));  // By the predicted wait.
  EXPECT_THAT(crowd.retry_delays, IsEmpty());
  run_for(200ms);
  EXPECT_THAT(crowd.retry_delays, SizeIs(1));  // By its own wait.
  for (const Datagram& datagram : sent) EXPECT_LE(datagram.bytes.size(), padded_hello_size);
}

TEST_F(HandshakePriorityTest, IgnoresARefusalWithoutTheHellosRandomOrAfterTheServersFlight) {
  classifier.refuses_others = false;
  open_connection(viewer, relay);
  const DatagramSessionId session_id = parse_datagram_header(sent[0].bytes).value().session_id;
  const ClientRandom random = read_client_random(sent[0].bytes).value();
  ClientRandom guess = random;
  guess.back() ^= 1;
  inject_datagram({relay.address, viewer.address, make_refusal(session_id, guess, 1s)});
  run_for(one_way_delay + 5ms);
  inject_datagram({relay.address, viewer.address, make_refusal(session_id, random, 1s)});
  run_for(1s);
  EXPECT_THAT(viewer.retry_delays, IsEmpty());
  EXPECT_THAT(viewer.peers, SizeIs(1));
}

TEST(HelloExtensionsTest, LimitsTheRetryDelayAndRejectsEveryTruncation) {
  const ClientRandom random{1, 2, 3};
  Bytes refusal = make_refusal(7, random, 60s);
  EXPECT_EQ(parse_refusal(refusal, random), max_handshake_retry_delay);
  while (!refusal.empty()) {
    refusal.pop_back();
    EXPECT_FALSE(parse_refusal(Bytes(refusal), random));
  }
}

}  // namespace
}  // namespace voxcast
