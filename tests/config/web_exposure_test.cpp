#include "config/web_exposure.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

NodeConfig make_relay(const std::string& web_host) {
  return {.name = "edge", .relay = {.web_listen = Address{web_host, 8400}}};
}

TEST(WebExposure, AllowsPlainHttpOnlyOnPrivateAddresses) {
  EXPECT_TRUE(check_web_exposure({}));
  for (const char* host :
       {"127.3.0.1", "::1", "localhost", "10.0.0.5", "172.31.0.1", "192.168.1.2", "fd00::1"})
    EXPECT_TRUE(check_web_exposure(make_relay(host))) << host;
  for (const char* host :
       {"0.0.0.0", "::", "203.0.113.7", "172.32.0.1", "2001:db8::1", "edge.example"})
    EXPECT_FALSE(check_web_exposure(make_relay(host))) << host;
}

TEST(WebExposure, RefusesAPrivateListenerBehindNat) {
  NodeConfig node = make_relay("10.0.0.5");
  node.advertise = Address{"203.0.113.7", 7400};
  EXPECT_FALSE(check_web_exposure(node));
}

TEST(WebExposure, AllowsAPublicListenerWithACertificateOrAProxy) {
  NodeConfig node = make_relay("0.0.0.0");
  node.relay.web_url = "https://edge.example";
  EXPECT_TRUE(check_web_exposure(node));
  node.relay.web_url = "http://edge.example";
  EXPECT_FALSE(check_web_exposure(node));
  node.relay.web_certificate = "web.crt";
  EXPECT_TRUE(check_web_exposure(node));
}

}  // namespace
}  // namespace voxcast
