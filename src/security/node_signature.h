#pragma once

#include <functional>

#include "security/credentials.h"

// Signatures that let one node carry a document of another, without being able to alter it.
namespace voxcast {

// Returns the certificate and an ECDSA signature of text, both in DER.
Result<std::string> sign_document(const CertifiedKey& signer, std::string_view text);
// Returns the signer, whose certificate must be current and issued directly by a trusted CA.
Result<CertificateIdentity> verify_document(const std::string& ca_certificate_pem,
                                            std::string_view text, std::string_view signature);

// Both functions for one node. By default, nothing is signed and no signature is valid.
struct DocumentSigner {
  std::function<Result<std::string>(std::string_view text)> sign_text = [](std::string_view) {
    return make_error(ErrorCode::PermissionDenied, "the node has no private key");
  };
  std::function<Result<CertificateIdentity>(std::string_view text, std::string_view signature)>
      verify_text = [](std::string_view, std::string_view) {
        return make_error(ErrorCode::PermissionDenied, "the node has no CA certificate");
      };
};

DocumentSigner make_document_signer(const Credentials& credentials);

}  // namespace voxcast
