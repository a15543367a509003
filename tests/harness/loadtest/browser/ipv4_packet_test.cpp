#include "harness/loadtest/browser/ipv4_packet.h"

#include <gtest/gtest.h>

#include "core/random.h"

namespace voxcast {
namespace {

// RFC 1071.
std::uint32_t sum_words(ByteSpan bytes) {
  std::uint32_t sum = 0;
  for (std::size_t index = 0; index < bytes.size(); index += 2)
    sum += bytes[index] << 8 | bytes[index + 1];
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return sum;
}

TEST(Ipv4PacketTest, TranslationPreservesBothChecksums) {
  Random random(1);
  for (int index = 0; index < 1000; ++index) {
    Bytes original(60);
    for (std::uint8_t& byte : original) byte = random.draw_bits();
    original[0] = 0x45;
    original[6] = original[7] = 0;
    original[9] = index % 2 == 0 ? 6 : 17;
    Bytes packet = original;
    const std::uint32_t source_ip = random.draw_bits(), destination_ip = random.draw_bits();
    translate_addresses(packet, source_ip, destination_ip);

    ASSERT_EQ(parse_ipv4_header(packet)->source_ip, source_ip);
    ASSERT_EQ(parse_ipv4_header(packet)->destination_ip, destination_ip);
    ASSERT_EQ(sum_words(ByteSpan(packet).first(20)), sum_words(ByteSpan(original).first(20)));
    ASSERT_EQ(sum_words(ByteSpan(packet).subspan(12)), sum_words(ByteSpan(original).subspan(12)));
  }
}

}  // namespace
}  // namespace voxcast
