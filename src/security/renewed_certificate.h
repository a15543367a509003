#pragma once

#include <mutex>

#include "security/openssl.h"

namespace voxcast {

// A certificate that supersedes Credentials::own in the later handshakes of every thread.
// Established connections are unaffected. Thread-safe.
class RenewedCertificate {
 public:
  // After a failure, the previous certificate stays in use.
  Status replace_certificate(const CertifiedKey& own);
  // This object must outlive the handshakes of context.
  void attach_to_context(SSL_CTX& context);

 private:
  bool apply_to_handshake(SSL& ssl);

  std::mutex mutex_;
  ParsedCertifiedKey own_;  // Empty until the first renewal.
};

}  // namespace voxcast
