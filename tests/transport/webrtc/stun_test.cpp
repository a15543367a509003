#include "transport/webrtc/stun.h"

#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>

#include "transport/webrtc/mock_browser.h"

namespace voxcast {
namespace {

std::string format_response(ByteSpan request, const std::string& ip = "192.0.2.1") {
  const Bytes response = make_binding_response(request, *to_socket_address(Address{ip, 32853}));
  return boost::algorithm::hex_lower(std::string(as_string_view(response)));
}

// The mapped addresses are RFC 5769's. Python's hmac and zlib computed the other two attributes.
TEST(StunTest, ResponsesMatchAnIndependentComputation) {
  EXPECT_EQ(format_response(make_binding_request()),
            "0101002c2112a442b7e7a701bc34d686fa87dfae"
            "002000080001a147e112a643"
            "00080014c69a76a07f8c7a23fbb5fb48e0bc34afd041cc4880280004985e589a");
  EXPECT_EQ(format_response(make_binding_request(), "2001:db8:1234:5678:11:2233:4455:6677"),
            "010100382112a442b7e7a701bc34d686fa87dfae"
            "002000140002a1470113a9faa5d3f179bc25f4b5bed2b9d9"
            "00080014ae8ab594d75943b7a14fc4309c2a60eb61148b3280280004f05fe787");
}

TEST(StunTest, IgnoresOtherUsersTruncationsAndRequestsSmallerThanTheResponse) {
  EXPECT_EQ(format_response(make_binding_request("voxcast2:abcd")), "");
  EXPECT_EQ(format_response(make_binding_request("voxcast:abcd", 60)), "");
  for (Bytes request = make_binding_request(); !request.empty();) {
    request.pop_back();
    EXPECT_EQ(format_response(Bytes(request)), "");
  }
}

}  // namespace
}  // namespace voxcast
