#include "security/node_signature.h"

#include "security/openssl.h"

namespace voxcast {
namespace {

using DigestContextPointer = OpenSslPointer<EVP_MD_CTX, EVP_MD_CTX_free>;

// The prefix separates these signatures from those that the same key makes for TLS.
std::string make_signed_message(std::string_view text) {
  return std::string("Voxcast document\n").append(text);
}

}  // namespace

Result<std::string> sign_document(const CertifiedKey& signer, std::string_view text) {
  const auto certificate = parse_certificate(signer.certificate_pem);
  VOXCAST_RETURN_IF_ERROR(certificate);
  const auto key = parse_private_key(signer.private_key_pem);
  VOXCAST_RETURN_IF_ERROR(key);
  const std::string message = make_signed_message(text);
  auto size = static_cast<std::size_t>(EVP_PKEY_get_size(key->get()));
  std::string signature(size, '\0');
  const DigestContextPointer context(EVP_MD_CTX_new());
  if (EVP_DigestSignInit(context.get(), nullptr, EVP_sha256(), nullptr, key->get()) != 1 ||
      EVP_DigestSign(context.get(), reinterpret_cast<std::uint8_t*>(signature.data()), &size,
                     as_byte_span(message).data(), message.size()) != 1) {
    return make_openssl_error(ErrorCode::InvalidInput, "cannot sign the document");
  }
  signature.resize(size);
  Bytes certificate_der(std::max(i2d_X509(certificate->get(), nullptr), 0));
  std::uint8_t* position = certificate_der.data();
  if (certificate_der.empty() || i2d_X509(certificate->get(), &position) < 0)
    return make_openssl_error(ErrorCode::InvalidInput, "cannot encode the signer's certificate");
  return std::string(as_string_view(certificate_der)) + signature;
}

Result<CertificateIdentity> verify_document(const std::string& ca_certificate_pem,
                                            std::string_view text, std::string_view signature) {
  const ByteSpan bytes = as_byte_span(signature);
  const std::uint8_t* position = bytes.data();
  const CertificatePointer certificate(d2i_X509(nullptr, &position, std::ssize(bytes)));
  if (!certificate)
    return make_openssl_error(ErrorCode::InvalidInput, "the signature has no certificate");
  const OpenSslPointer<X509_STORE, X509_STORE_free> authorities(X509_STORE_new());
  VOXCAST_RETURN_IF_ERROR(add_trusted_certificates(*authorities, ca_certificate_pem));
  VOXCAST_RETURN_IF_ERROR(verify_signature_and_expiry(*certificate, nullptr, *authorities));

  const ByteSpan der = bytes.subspan(position - bytes.data());
  const std::string message = make_signed_message(text);
  const DigestContextPointer context(EVP_MD_CTX_new());
  if (EVP_DigestVerifyInit(context.get(), nullptr, EVP_sha256(), nullptr,
                           X509_get0_pubkey(certificate.get())) != 1 ||
      EVP_DigestVerify(context.get(), der.data(), der.size(), as_byte_span(message).data(),
                       message.size()) != 1) {
    return make_openssl_error(ErrorCode::PermissionDenied, "the document's signature is invalid");
  }
  return read_identity(*certificate);
}

}  // namespace voxcast
