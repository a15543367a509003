#pragma once

#include <functional>
#include <utility>

#include "security/test_cluster.h"
#include "transport/datagram/datagram_header.h"
#include "transport/recording_handler.h"
#include "transport/webrtc/mock_browser.h"
#include "transport/webrtc/webrtc_endpoint.h"

namespace voxcast {

// A WebRtcEndpoint and a MockBrowser in virtual time.
struct WebRtcLink : DatagramSink {
  WebRtcLink() { endpoint->set_handler(relay); }

  void send_datagram(const SocketAddress&, ByteSpan datagram) override {
    sent_sizes.push_back(datagram.size());
    if (is_dropped(datagram)) return;
    if (datagram[0] == rtp_first_byte) {
      srtp_packets.emplace_back(datagram.begin(), datagram.end());
    } else {
      browser.handle_datagram(datagram);
    }
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      for (const Bytes& datagram : browser.take_datagrams()) {
        if (is_dropped(datagram)) continue;
        endpoint->handle_datagram(now, browser_address, std::exchange(injected_datagram, {}));
        endpoint->handle_datagram(now, browser_address, datagram);
      }
      now = std::clamp(endpoint->get_next_timeout(), now, std::min(now + duration / 10, end_time));
      endpoint->handle_timeout(now);
      if (endpoint->get_next_idle_step_time() <= now) endpoint->run_idle_step(now);
    }
  }

  void send_packet(const Bytes& packet) {
    browser.send_packet(packet);
    run_for(10us);
  }

  void open_channel() {
    run_for(20ms);
    send_packet(make_sctp_packet(SctpChunkType::CookieEcho, {77}));
  }

  TimePoint now{1000s};
  TestCluster cluster;
  std::shared_ptr<const DtlsContext> context =
      *create_dtls_context(cluster.create_credentials(Role::Relay));
  std::unique_ptr<WebRtcEndpoint> endpoint = WebRtcEndpoint::create(context, *this);
  RecordingHandler relay;
  MockBrowser browser;
  SocketAddress browser_address = *to_socket_address(Address{"192.0.2.2", 50000});
  std::function<bool(ByteSpan)> is_dropped = [](ByteSpan) { return false; };
  Bytes injected_datagram;  // Arrives before the browser's next one.
  std::vector<std::size_t> sent_sizes;
  std::vector<Bytes> srtp_packets;
};

}  // namespace voxcast
