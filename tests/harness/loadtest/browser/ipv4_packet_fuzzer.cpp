#include <cstdlib>

#include "harness/loadtest/browser/ipv4_packet.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace voxcast;
  Bytes packet(data, data + size);
  if (!parse_ipv4_header(packet)) return 0;
  translate_addresses(packet, 1, 2);
  if (parse_ipv4_header(packet).value().destination_ip != 2) std::abort();
  return 0;
}
