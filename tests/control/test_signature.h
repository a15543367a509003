#pragma once

#include "security/node_signature.h"

namespace voxcast {

// That of a control node whose name has the maximum length.
inline constexpr std::size_t test_signature_size = 850;

// Replaces a control node's signature, and has its maximum size.
inline std::string compute_test_signature(std::string_view text) {
  std::string signature = std::to_string(std::hash<std::string_view>()(text));
  signature.resize(test_signature_size, '-');
  return signature;
}

// A signature is compute_test_signature(), followed by the signer's role and name.
inline DocumentSigner make_test_document_signer(Role role, const NodeName& name) {
  return {[=](std::string_view text) {
            return compute_test_signature(text) + static_cast<char>(role) + name;
          },
          [](std::string_view text, std::string_view signature) -> Result<CertificateIdentity> {
            if (!signature.starts_with(compute_test_signature(text)))
              return make_error(ErrorCode::PermissionDenied, "invalid test signature");
            signature.remove_prefix(test_signature_size);
            return CertificateIdentity{static_cast<Role>(signature.at(0)),
                                       NodeName(signature.substr(1))};
          }};
}

}  // namespace voxcast
