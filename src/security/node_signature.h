#pragma once

#include "security/credentials.h"

// Signatures that let one node carry a document of another, without being able to alter it.
namespace voxcast {

// Returns the certificate and an ECDSA signature of text, both in DER.
Result<std::string> sign_document(const CertifiedKey& signer, std::string_view text);
// Returns the signer, whose certificate must be current and issued directly by a trusted CA.
Result<CertificateIdentity> verify_document(const std::string& ca_certificate_pem,
                                            std::string_view text, std::string_view signature);

}  // namespace voxcast
