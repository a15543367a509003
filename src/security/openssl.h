#pragma once

#include <openssl/evp.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>

#include <array>
#include <memory>
#include <string>

#include "core/bytes.h"
#include "security/credentials.h"

// OpenSSL calls that the security and transport modules share. No other module includes this.
namespace voxcast {

template <auto free_function>
struct OpenSslDeleter {
  void operator()(auto* object) const { free_function(object); }
};

template <typename Object, auto free_function>
using OpenSslPointer = std::unique_ptr<Object, OpenSslDeleter<free_function>>;

using CertificatePointer = OpenSslPointer<X509, X509_free>;
using KeyPointer = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;
using SslContextPointer = OpenSslPointer<SSL_CTX, SSL_CTX_free>;
using SslPointer = OpenSslPointer<SSL, SSL_free>;

inline void free_certificate_chain(STACK_OF(X509) * chain) { sk_X509_pop_free(chain, X509_free); }
using CertificateChainPointer = OpenSslPointer<STACK_OF(X509), free_certificate_chain>;

// Appends the reason of this thread's first OpenSSL error to message, and clears the error queue.
Error make_openssl_error(ErrorCode code, const std::string& message);

// Splits pem before each BEGIN line but the first. Returns at least one element.
std::vector<std::string> split_pem_blocks(const std::string& pem);
// Adds every certificate of pem, and allows proxy certificates, which read_identity() restricts.
Status add_trusted_certificates(X509_STORE& store, const std::string& pem);

// Returns the certificates that follow the first one in pem.
Result<CertificateChainPointer> parse_issuer_chain(const std::string& pem);

// Each reads the first block of its kind.
Result<CertificatePointer> parse_certificate(const std::string& pem);
Result<KeyPointer> parse_private_key(const std::string& pem);
Result<KeyPointer> parse_public_key(const std::string& pem);
std::string format_certificate(const X509& certificate);
std::string format_private_key(const EVP_PKEY& key);
std::string format_public_key(const EVP_PKEY& key);

struct ParsedCertifiedKey {
  CertificatePointer certificate;
  KeyPointer key;
  CertificateChainPointer chain;
};
// Fails unless the key matches the certificate.
Result<ParsedCertifiedKey> parse_certified_key(const CertifiedKey& own);

// chain may be null.
Status verify_signature_and_expiry(X509& certificate, STACK_OF(X509) * chain,
                                   X509_STORE& authorities);

Result<KeyPointer> generate_p256_key();
Result<CertificateIdentity> read_identity(const X509& certificate);

// Aborts if the operating system provides no entropy.
void fill_random_bytes(MutableByteSpan output);

template <typename Number>
Number generate_random_number() {
  Number number{};
  fill_random_bytes({reinterpret_cast<std::uint8_t*>(&number), sizeof(number)});
  return number;
}

using HmacDigest = std::array<std::uint8_t, 32>;
HmacDigest compute_hmac_sha256(ByteSpan key, ByteSpan message);
bool is_equal_in_constant_time(ByteSpan left, ByteSpan right);

}  // namespace voxcast
