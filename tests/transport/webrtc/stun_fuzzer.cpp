#include <algorithm>
#include <cstdlib>

#include "transport/webrtc/mock_browser.h"
#include "transport/webrtc/stun.h"

// Takes the input as a datagram, and as the attributes of a binding request.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace voxcast;
  Bytes request = make_binding_request("", 20 + size);
  std::copy_n(data, size, request.begin() + 20);
  for (const ByteSpan datagram : {ByteSpan(data, size), ByteSpan(request)}) {
    if (make_binding_response(datagram, {}).size() > datagram.size()) std::abort();
  }
  return 0;
}
