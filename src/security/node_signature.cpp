#include "security/node_signature.h"

#include <boost/algorithm/hex.hpp>

#include "security/openssl.h"

namespace voxcast {
namespace {

using DigestContextPointer = OpenSslPointer<EVP_MD_CTX, EVP_MD_CTX_free>;

// The prefix separates these signatures from those that the same key makes for TLS.
std::string make_signed_message(std::string_view text) {
  return std::string("Voxcast document\n").append(text);
}

// Returns an empty string for invalid input.
std::string decode_hex(std::string_view text) {
  try {
    return boost::algorithm::unhex(std::string(text));
  } catch (const boost::algorithm::hex_decode_error&) {
    return {};
  }
}

}  // namespace

Result<std::string> sign_document(const CertifiedKey& signer, std::string_view text) {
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
  return boost::algorithm::hex(signer.certificate_pem) + "." + boost::algorithm::hex(signature);
}

Result<CertificateIdentity> verify_document(const std::string& ca_certificate_pem,
                                            std::string_view text, std::string_view signature) {
  const std::size_t separator_index = signature.find('.');
  const auto certificate = parse_certificate(decode_hex(signature.substr(0, separator_index)));
  VOXCAST_RETURN_IF_ERROR(certificate);
  const OpenSslPointer<X509_STORE, X509_STORE_free> authorities(X509_STORE_new());
  VOXCAST_RETURN_IF_ERROR(add_trusted_certificates(*authorities, ca_certificate_pem));
  VOXCAST_RETURN_IF_ERROR(verify_signature_and_expiry(**certificate, nullptr, *authorities));

  const std::string der = decode_hex(signature.substr(separator_index + 1));
  const std::string message = make_signed_message(text);
  const DigestContextPointer context(EVP_MD_CTX_new());
  if (EVP_DigestVerifyInit(context.get(), nullptr, EVP_sha256(), nullptr,
                           X509_get0_pubkey(certificate->get())) != 1 ||
      EVP_DigestVerify(context.get(), as_byte_span(der).data(), der.size(),
                       as_byte_span(message).data(), message.size()) != 1) {
    return make_openssl_error(ErrorCode::PermissionDenied, "the document's signature is invalid");
  }
  return read_identity(**certificate);
}

}  // namespace voxcast
