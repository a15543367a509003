#include "cluster/outbound/signed_call.h"

#include "cluster/outbound/gateway_routes.h"

namespace voxcast {
namespace {

// The signed text starts with the type of message, which separates it from other documents.
template <typename Message>
Result<std::string> sign_message(const DocumentSigner& signer, const Message& message,
                                 std::string_view context) {
  std::string payload = gateway_routes::serialize_body(message);
  Result<std::string> signature = signer.sign_text(std::string(payload).append(context));
  VOXCAST_RETURN_IF_ERROR(signature);
  return gateway_routes::serialize_body(SignedPayload{std::move(payload), *std::move(signature)});
}

template <typename Message>
Result<std::pair<Message, CertificateIdentity>> verify_message(const DocumentSigner& signer,
                                                               std::string_view body,
                                                               std::string_view context) {
  auto envelope = parse_message<SignedPayload>(as_byte_span(body));
  auto message = envelope ? parse_message<Message>(as_byte_span(envelope->payload)) : std::nullopt;
  if (!envelope || !message)
    return make_error(ErrorCode::PermissionDenied, "the forwarded message has no signature");
  Result<CertificateIdentity> identity =
      signer.verify_text(envelope->payload.append(context), envelope->signature);
  VOXCAST_RETURN_IF_ERROR(identity);
  return std::pair(*std::move(message), *std::move(identity));
}

}  // namespace

Result<std::string> sign_request(const DocumentSigner& signer, const HttpRequest& request,
                                 std::uint64_t nonce) {
  return sign_message(
      signer,
      AddressedRequest{request.server_name, nonce, request.method, request.target, request.body},
      "");
}

Result<HttpRequest> verify_request(const CallSigning& signing, std::string_view request_body) {
  const auto verified = verify_message<AddressedRequest>(signing.signer, request_body, "");
  VOXCAST_RETURN_IF_ERROR(verified);
  const auto& [request, caller] = *verified;
  if (request.server_name != signing.own_name)
    return make_error(ErrorCode::PermissionDenied, "the request is for " + request.server_name);
  return HttpRequest{request.method, request.target, request.body, caller.role, caller.name};
}

Result<std::string> sign_response(const DocumentSigner& signer, std::string_view request_body,
                                  HttpResponse response) {
  return sign_message(signer,
                      ForwardedResponse{0, static_cast<std::uint16_t>(response.status),
                                        std::move(response.content_type), std::move(response.body)},
                      request_body);
}

Result<HttpResponse> verify_response(const DocumentSigner& signer,
                                     const CertificateIdentity& server,
                                     std::string_view request_body,
                                     std::string_view response_body) {
  auto verified = verify_message<ForwardedResponse>(signer, response_body, request_body);
  if (!verified) return make_error(ErrorCode::Unavailable, verified.error().message);
  auto& [response, identity] = *verified;
  if (identity != server) {
    return make_error(ErrorCode::Unavailable,
                      "the answer is from " + identity.name + ", expected " + server.name);
  }
  return HttpResponse{response.status, std::move(response.content_type), std::move(response.body)};
}

}  // namespace voxcast
