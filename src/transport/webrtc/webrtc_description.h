#pragma once

#include <memory>
#include <string_view>

#include "runtime/event_loop.h"
#include "transport/datagram/dtls_context.h"
#include "transport/http.h"
#include "transport/webrtc/webrtc_endpoint.h"

namespace voxcast {

inline constexpr std::string_view webrtc_description_path = "/webrtc";

// Serves what a page needs to write the relay's side of a WebRTC session by itself: the hosts and
// port of udp_address, the certificate's fingerprint, the ICE credentials and the SSRC. While
// endpoint refuses new viewers, it adds their retry delay. A request never waits for DNS.
HttpHandler make_webrtc_description_handler(EventLoop& loop, const Address& udp_address,
                                            const DtlsContext& context, WebRtcEndpoint& endpoint);

}  // namespace voxcast
