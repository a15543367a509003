#include <cstdlib>

#include "transport/datagram/datagram_corruption.h"
#include "transport/webrtc/webrtc_link.h"

// Runs a browser's handshake and one message, with a corrupt copy of one of the datagrams.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace voxcast;
  static WebRtcLink link;
  const DatagramCorruption corruption({data, size}, 11);
  link.browser = MockBrowser(size % 2 == 0 ? 2 : 1300);
  link.is_dropped = [&, index = 0U](ByteSpan datagram) mutable {
    if (index++ == corruption.get_target_index()) {
      link.injected_datagram = corruption.make_corrupt_copy(datagram);
    }
    return false;
  };
  link.open_channel();
  link.send_packet(make_data_packet(1, "authentic"));
  link.is_dropped = [](ByteSpan) { return true; };
  link.run_for(1min);

  if (link.endpoint->get_next_timeout() != no_timeout || !link.relay.peers.empty() ||
      std::erase(link.relay.messages, "authentic") > 1 || !link.relay.messages.empty()) {
    std::abort();
  }
  link.relay = {};
  link.sent_sizes.clear();
  return 0;
}
