#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

#include "core/identity.h"
#include "protocol/message_codec.h"

// How other nodes reach a rig or an encoder that accepts no connection from outside the venue.
namespace voxcast {

constexpr Role get_max_value(Role) { return Role::Operator; }

// From an encoder, on a connection that it opened to a relay or an archive node.
struct ReverseOffer {
  static constexpr MessageType type = MessageType::ReverseOffer;
  Address address;  // The encoder's advertised address.
  // The request that this connection fulfills, or 0 for the signaling connection.
  std::uint64_t request_id = 0;
  static auto get_fields(auto& self) { return std::tie(self.address, self.request_id); }
};

// Lists the connections that the sender is waiting for. It answers each ReverseOffer on a signaling
// connection, and is sent at once when the list grows.
struct ReverseRequest {
  static constexpr MessageType type = MessageType::ReverseRequest;
  static constexpr std::size_t max_request_count = 64;
  std::vector<std::uint64_t> request_ids;
  static auto get_fields(auto& self) { return std::tie(self.request_ids); }
};

// The remaining messages are HTTP bodies; see cluster/outbound/gateway_routes.h.
struct ForwardedRequest {
  static constexpr MessageType type = MessageType::ForwardedRequest;
  Address address;
  Role expected_role = Role::Encoder;
  Duration timeout{};
  std::string method;
  std::string target;
  std::string body;
  // The control node sets these three.
  std::uint64_t request_id = 0;
  Role peer_role = Role::Viewer;
  NodeName peer_name;
  static auto get_fields(auto& self) {
    return std::tie(self.address, self.expected_role, self.timeout, self.method, self.target,
                    self.body, self.request_id, self.peer_role, self.peer_name);
  }
};

struct ForwardedRequestBatch {
  static constexpr MessageType type = MessageType::ForwardedRequestBatch;
  std::vector<ForwardedRequest> requests;
  static auto get_fields(auto& self) { return std::tie(self.requests); }
};

struct ForwardedResponse {
  static constexpr MessageType type = MessageType::ForwardedResponse;
  std::uint64_t request_id = 0;
  std::uint16_t status = 0;
  std::string content_type;
  std::string body;
  static auto get_fields(auto& self) {
    return std::tie(self.request_id, self.status, self.content_type, self.body);
  }
};

struct AddressedRequest {
  static constexpr MessageType type = MessageType::AddressedRequest;
  NodeName server_name;
  std::uint64_t nonce = 0;
  std::string method;
  std::string target;
  std::string body;
  static auto get_fields(auto& self) {
    return std::tie(self.server_name, self.nonce, self.method, self.target, self.body);
  }
};

struct SignedPayload {
  static constexpr MessageType type = MessageType::SignedPayload;
  std::string payload;  // An AddressedRequest or a ForwardedResponse.
  std::string signature;
  static auto get_fields(auto& self) { return std::tie(self.payload, self.signature); }
};

// The role is part of the key, so that a rig cannot take the route to an encoder.
struct OutboundNodeKey {
  Address address;
  Role role = Role::Encoder;
  auto operator<=>(const OutboundNodeKey&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.address, self.role); }
};

struct OutboundNodeList {
  static constexpr MessageType type = MessageType::OutboundNodeList;
  std::vector<OutboundNodeKey> keys;
  static auto get_fields(auto& self) { return std::tie(self.keys); }
};

}  // namespace voxcast
