#include "security/renewed_certificate.h"

#include <utility>

namespace voxcast {

Status RenewedCertificate::replace_certificate(const CertifiedKey& own) {
  Result<ParsedCertifiedKey> parsed = parse_certified_key(own);
  VOXCAST_RETURN_IF_ERROR(parsed);
  const std::scoped_lock lock(mutex_);
  own_ = *std::move(parsed);
  return {};
}

void RenewedCertificate::attach_to_context(SSL_CTX& context) {
  const auto select_certificate = [](SSL* ssl, void* self) -> int {
    return static_cast<RenewedCertificate*>(self)->apply_to_handshake(*ssl);
  };
  SSL_CTX_set_cert_cb(&context, select_certificate, this);
}

bool RenewedCertificate::apply_to_handshake(SSL& ssl) {
  const std::scoped_lock lock(mutex_);
  return !own_.certificate || SSL_use_cert_and_key(&ssl, own_.certificate.get(), own_.key.get(),
                                                   own_.chain.get(), 1) == 1;
}

}  // namespace voxcast
