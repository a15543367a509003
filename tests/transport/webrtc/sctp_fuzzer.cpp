#include <cstdlib>

#include "transport/webrtc/webrtc_link.h"

// The input is a sequence of SCTP packets from a connected browser. Each is also sent as a command.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace voxcast;
  static WebRtcLink link;
  if (link.relay.peers.empty() || size % 16 == 0) {
    link.endpoint->close_connection(link.relay.last_connection);
    link.relay = {};
    link.browser = MockBrowser();
    link.run_for(20ms);
  }
  for (ByteReader reader({data, size}); reader.get_remaining_size() > 0;) {
    const ByteSpan packet = reader.read_sized_bytes();
    if (packet.empty()) continue;
    link.send_packet({packet.begin(), packet.end()});
    link.send_packet(make_data_packet(1, as_string_view(packet), sctp_text_protocol));
    link.endpoint->send_message(link.relay.last_connection, {&packet, 1});
    link.run_for(30ms);
  }
  for (const std::string& message : std::exchange(link.relay.messages, {})) {
    if (message.empty() || message.size() > max_datagram_message_size) std::abort();
  }
  link.sent_sizes.clear();
  link.srtp_packets.clear();
  link.browser.sctp_packets.clear();
  return 0;
}
