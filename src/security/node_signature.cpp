#include "security/node_signature.h"

#include <mutex>

#include "security/openssl.h"

namespace voxcast {
namespace {

using DigestContextPointer = OpenSslPointer<EVP_MD_CTX, EVP_MD_CTX_free>;

// The prefix separates these signatures from those that the same key makes for TLS.
std::string make_signed_message(std::string_view text) {
  return std::string("Voxcast document\n").append(text);
}

// Keeps the certificates that it has parsed and verified, which takes longer than a document does.
class DocumentVerifier {
 public:
  explicit DocumentVerifier(const std::string& ca_certificate_pem)
      : authorities_(X509_STORE_new()),
        authority_status_(add_trusted_certificates(*authorities_, ca_certificate_pem)) {}

  Result<CertificateIdentity> verify_text(std::string_view text, std::string_view signature) {
    const std::lock_guard lock(mutex_);
    Signer* signer = find_or_parse_signer(signature);
    if (signer == nullptr)
      return make_openssl_error(ErrorCode::InvalidInput, "the signature has no certificate");
    VOXCAST_RETURN_IF_ERROR(authority_status_);
    X509& certificate = *signer->certificate;
    if (!signer->is_verified || X509_cmp_current_time(X509_get0_notAfter(&certificate)) <= 0)
      VOXCAST_RETURN_IF_ERROR(verify_signature_and_expiry(certificate, nullptr, *authorities_));
    signer->is_verified = true;

    const ByteSpan der = as_byte_span(signature.substr(signer->der.size()));
    const std::string message = make_signed_message(text);
    const DigestContextPointer context(EVP_MD_CTX_new());
    if (EVP_DigestVerifyInit(context.get(), nullptr, EVP_sha256(), nullptr,
                             X509_get0_pubkey(&certificate)) != 1 ||
        EVP_DigestVerify(context.get(), der.data(), der.size(), as_byte_span(message).data(),
                         message.size()) != 1) {
      return make_openssl_error(ErrorCode::PermissionDenied, "the document's signature is invalid");
    }
    return read_identity(certificate);
  }

 private:
  static constexpr std::size_t max_signer_count = 16;

  struct Signer {
    std::string der;
    CertificatePointer certificate;
    bool is_verified = false;  // Against the authorities.
  };

  Signer* find_or_parse_signer(std::string_view signature) {
    for (Signer& signer : signers_) {
      if (signature.starts_with(signer.der)) return &signer;
    }
    const ByteSpan bytes = as_byte_span(signature);
    const std::uint8_t* position = bytes.data();
    CertificatePointer certificate(d2i_X509(nullptr, &position, std::ssize(bytes)));
    if (!certificate) return nullptr;
    if (signers_.size() == max_signer_count) signers_.erase(signers_.begin());
    signers_.push_back(
        {std::string(signature.substr(0, position - bytes.data())), std::move(certificate)});
    return &signers_.back();
  }

  OpenSslPointer<X509_STORE, X509_STORE_free> authorities_;
  Status authority_status_;
  std::mutex mutex_;
  std::vector<Signer> signers_;
};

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
  return DocumentVerifier(ca_certificate_pem).verify_text(text, signature);
}

DocumentSigner make_document_signer(const Credentials& credentials) {
  return {std::bind_front(sign_document, credentials.own),
          std::bind_front(&DocumentVerifier::verify_text,
                          std::make_shared<DocumentVerifier>(credentials.ca_certificate_pem))};
}

}  // namespace voxcast
