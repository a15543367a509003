#include "transport/webrtc/sctp_association.h"

#include <gmock/gmock.h>

#include "transport/webrtc/crc32c.h"
#include "transport/webrtc/mock_browser.h"

namespace voxcast {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using enum SctpChunkType;

struct SctpAssociationTest : testing::Test, SctpAssociation::Handler {
  // The verification tag, the chunk's type and the first word of its value.
  using Reply = std::tuple<std::uint32_t, SctpChunkType, std::uint32_t>;

  void send_sctp_packet(ByteSpan packet) override {
    ByteSpan chunks = packet.subspan(sctp_header_size);
    const SctpChunk chunk = pop_sctp_chunk(chunks).value();
    ByteReader reader(chunk.value);
    replies.emplace_back(boost::endian::load_big_u32(&packet[4]), chunk.type,
                         read_big_endian<std::uint32_t>(reader));
  }
  void handle_channel_message(ByteSpan message, bool) override {
    messages.emplace_back(as_string_view(message));
  }

  std::vector<Reply> exchange_packet(const Bytes& packet) {
    replies.clear();
    association.handle_packet(now, packet);
    return replies;
  }
  void establish_association() { exchange_packet(make_sctp_packet(CookieEcho, {77})); }

  TimePoint now{1000s};
  SctpAssociation association{*this};
  std::vector<Reply> replies;
  std::vector<std::string> messages;
};

TEST(Crc32cTest, MatchesTheStandardCheckValue) {
  EXPECT_EQ(compute_crc32c(as_byte_span("123456789")), 0xe3069283);
}

TEST_F(SctpAssociationTest, AnswersTheBrowsersHandshake) {
  EXPECT_THAT(exchange_packet(make_sctp_packet(Init, {77, 0, 0, 0})),
              ElementsAre(FieldsAre(77, InitAck, 1)));
  EXPECT_FALSE(association.is_established());
  EXPECT_THAT(exchange_packet(make_sctp_packet(CookieEcho, {77})),
              ElementsAre(FieldsAre(77, CookieAck, 0)));
  EXPECT_TRUE(association.is_established());
}

TEST_F(SctpAssociationTest, RepeatsItsOwnHandshakeWithTheFirstCookieUntilDataArrives) {
  association.send_handshake();
  for (const std::uint32_t tag : {77, 78}) {
    association.handle_packet(
        now, make_sctp_packet(InitAck, {tag, 0, 0, 0, 0xc000'0004, 0x0007'0008, tag + 100}));
  }
  association.send_handshake();
  EXPECT_THAT(replies, ElementsAre(FieldsAre(0, Init, 1), FieldsAre(77, CookieEcho, 177),
                                   FieldsAre(77, CookieEcho, 177)));
  exchange_packet(make_data_packet(9, "join"));
  EXPECT_THAT(messages, ElementsAre("join"));
}

TEST_F(SctpAssociationTest, AcknowledgesLostMessagesAcrossAWraparound) {
  establish_association();
  exchange_packet(make_data_packet(UINT32_MAX - 1, "a"));
  EXPECT_THAT(exchange_packet(make_data_packet(5, "c")), ElementsAre(FieldsAre(77, Sack, 5)));
  EXPECT_THAT(exchange_packet(make_data_packet(UINT32_MAX, "b")),
              ElementsAre(FieldsAre(77, Sack, 5)));
  EXPECT_THAT(exchange_packet(make_sctp_packet(ForwardTsn, {9})),
              ElementsAre(FieldsAre(77, Sack, 9)));
  EXPECT_THAT(messages, ElementsAre("a", "c", "b"));
}

TEST_F(SctpAssociationTest, ReassemblesOnlyCompleteMessages) {
  establish_association();
  for (const auto& [tsn, flags] : {std::pair(1, 2), {3, 1}, {4, 2}, {5, 0}, {6, 1}, {7, 1}}) {
    exchange_packet(make_data_packet(tsn, std::to_string(tsn), sctp_binary_protocol, flags));
  }
  EXPECT_THAT(messages, ElementsAre("456"));
}

TEST_F(SctpAssociationTest, AbandonsAGapOnlyAfterTheReorderingWindow) {
  establish_association();
  const auto send_messages = [&] {
    for (int index = 0; index < 10; ++index)
      association.send_message(std::array{as_byte_span("a")});
  };
  const Bytes gap_report = make_sctp_packet(Sack, {3, 0, 0x0001'0000, 0x0002'0002});
  send_messages();
  EXPECT_THAT(exchange_packet(gap_report), ElementsAre());
  send_messages();
  now += SctpAssociation::reordering_window - 1ms;
  EXPECT_THAT(exchange_packet(gap_report), ElementsAre());
  now += 1ms;
  EXPECT_THAT(exchange_packet(gap_report), ElementsAre(FieldsAre(77, ForwardTsn, 10)));
}

TEST_F(SctpAssociationTest, EchoesHeartbeatsAndClosesOnAbort) {
  establish_association();
  EXPECT_THAT(exchange_packet(make_sctp_packet(Heartbeat, {42})),
              ElementsAre(FieldsAre(77, HeartbeatAck, 42)));
  exchange_packet(make_sctp_packet(Abort, {}));
  EXPECT_TRUE(association.is_closed());
}

}  // namespace
}  // namespace voxcast
