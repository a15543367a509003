#include <cstdlib>

#include "transport/datagram/datagram_corruption.h"
#include "transport/datagram/virtual_udp_network.h"

// Runs a real handshake and one message each way. The input selects one of those datagrams, and
// gives the size and XOR mask of a corrupt copy that arrives just before it.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace voxcast;
  static VirtualUdpNetwork network;
  const DatagramCorruption corruption({data, size}, 8);

  network.sent.clear();
  network.is_dropped = [&](VirtualUdpNetwork::Datagram corrupt) {
    if (network.sent.size() != corruption.get_target_index() + 1) return false;
    corrupt.bytes = corruption.make_corrupt_copy(corrupt.bytes);
    network.inject_datagram(corrupt);
    return false;
  };
  network.connect_viewer();
  network.viewer.send_text("authentic");
  network.relay.send_text("authentic");
  network.is_dropped = [](const auto&) { return true; };
  network.run_for(1min);

  for (VirtualUdpNetwork::Host* host : {&network.viewer, &network.relay}) {
    const bool has_leaked_state = host->endpoint->get_next_timeout() != no_timeout;
    if (has_leaked_state || std::erase(host->messages, "authentic") > 1 ||
        !host->messages.empty()) {
      std::abort();
    }
    host->close_reasons.clear();
  }
  return 0;
}
