#pragma once

#include "protocol/outbound_messages.h"
#include "security/node_signature.h"
#include "transport/http.h"

// An archive node and an outbound-only encoder sign their calls, so the control node that forwards
// them can neither release a spooled second nor misreport what the spool holds.
namespace voxcast {

struct CallSigning {
  NodeName own_name;
  DocumentSigner signer;
};

// Returns the body for gateway_routes::signed_request. Each request needs another nonce.
Result<std::string> sign_request(const DocumentSigner& signer, const HttpRequest& request,
                                 std::uint64_t nonce);
// Fails unless request_body is for signing.own_name. The result's peer is its signer.
Result<HttpRequest> verify_request(const CallSigning& signing, std::string_view request_body);

// The signature also covers request_body, so the result answers no other request.
Result<std::string> sign_response(const DocumentSigner& signer, std::string_view request_body,
                                  HttpResponse response);
// Fails with Unavailable unless server has signed response_body.
Result<HttpResponse> verify_response(const DocumentSigner& signer,
                                     const CertificateIdentity& server,
                                     std::string_view request_body, std::string_view response_body);

}  // namespace voxcast
