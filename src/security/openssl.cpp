#include "security/openssl.h"

#include <openssl/ec.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <cstdlib>

#include "security/relay_issuer.h"

namespace voxcast {
namespace {

using BioPointer = OpenSslPointer<BIO, BIO_free>;

template <typename Pointer>
Result<Pointer> parse_pem(const std::string& pem, auto read_function, const std::string& kind) {
  const BioPointer input(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  char empty_passphrase[] = "";  // Without one, OpenSSL prompts on the terminal.
  Pointer object(read_function(input.get(), nullptr, nullptr, empty_passphrase));
  if (!object) return make_openssl_error(ErrorCode::InvalidInput, "expected " + kind + " in PEM");
  return object;
}

std::string format_pem(auto write_function) {
  const BioPointer output(BIO_new(BIO_s_mem()));
  write_function(output.get());
  char* data = nullptr;
  const long size = BIO_get_mem_data(output.get(), &data);
  return {data, static_cast<std::size_t>(size)};
}

std::string read_subject_field(const X509& certificate, int field_id, int previous_index = -1) {
  const X509_NAME* const subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, field_id, previous_index);
  if (index < 0) return {};
  const ASN1_STRING* const value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<std::size_t>(ASN1_STRING_length(value))};
}

// OpenSSL has checked that the subject is the issuer's with one more CN.
Result<CertificateIdentity> read_proxy_identity(const X509& certificate, Role role) {
  constexpr int issuer_field_count = 2;
  const NodeName name = read_subject_field(certificate, NID_commonName, issuer_field_count - 1);
  if (role == Role::Relay && read_subject_field(certificate, NID_commonName) == relay_issuer_name &&
      X509_NAME_entry_count(X509_get_subject_name(&certificate)) == issuer_field_count + 1 &&
      name.starts_with(enrolled_name_prefix))
    return CertificateIdentity{role, name};
  return make_error(ErrorCode::PermissionDenied,
                    "a proxy certificate must be from the relay issuer, for an enrolled relay");
}

}  // namespace

Error make_openssl_error(ErrorCode code, const std::string& message) {
  const char* const reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return make_error(code, reason ? message + ": " + reason : message);
}

std::vector<std::string> split_pem_blocks(const std::string& pem) {
  constexpr std::string_view marker = "-----BEGIN ";
  std::vector<std::string> blocks;
  for (std::size_t start = pem.find(marker); start != std::string::npos;) {
    const std::size_t end = pem.find(marker, start + marker.size());
    blocks.push_back(pem.substr(start, end - start));
    start = end;
  }
  if (blocks.empty()) blocks.push_back(pem);
  return blocks;
}

Status add_trusted_certificates(X509_STORE& store, const std::string& pem) {
  X509_STORE_set_flags(&store, X509_V_FLAG_ALLOW_PROXY_CERTS);
  for (const std::string& block : split_pem_blocks(pem)) {
    const auto certificate = parse_certificate(block);
    if (!certificate)
      return make_error(ErrorCode::InvalidInput, "CA certificate: " + certificate.error().message);
    if (X509_STORE_add_cert(&store, certificate->get()) != 1)
      return make_openssl_error(ErrorCode::Unavailable, "cannot trust a CA certificate");
  }
  return {};
}

Result<CertificateChainPointer> parse_issuer_chain(const std::string& pem) {
  CertificateChainPointer chain(sk_X509_new_null());
  for (const std::string& block : split_pem_blocks(pem)) {
    if (!block.starts_with("-----BEGIN CERTIFICATE-")) continue;
    auto certificate = parse_certificate(block);
    VOXCAST_RETURN_IF_ERROR(certificate);
    sk_X509_push(chain.get(), certificate->release());
  }
  X509_free(sk_X509_shift(chain.get()));
  return chain;
}

Result<CertificatePointer> parse_certificate(const std::string& pem) {
  return parse_pem<CertificatePointer>(pem, PEM_read_bio_X509, "a certificate");
}

Result<KeyPointer> parse_private_key(const std::string& pem) {
  return parse_pem<KeyPointer>(pem, PEM_read_bio_PrivateKey, "an unencrypted private key");
}

Result<KeyPointer> parse_public_key(const std::string& pem) {
  return parse_pem<KeyPointer>(pem, PEM_read_bio_PUBKEY, "a public key");
}

std::string format_certificate(const X509& certificate) {
  return format_pem([&](BIO* output) { PEM_write_bio_X509(output, &certificate); });
}

std::string format_private_key(const EVP_PKEY& key) {
  return format_pem([&](BIO* output) {
    PEM_write_bio_PrivateKey(output, &key, nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string format_public_key(const EVP_PKEY& key) {
  return format_pem([&](BIO* output) { PEM_write_bio_PUBKEY(output, &key); });
}

Result<ParsedCertifiedKey> parse_certified_key(const CertifiedKey& own) {
  auto certificate = parse_certificate(own.certificate_pem);
  VOXCAST_RETURN_IF_ERROR(certificate);
  auto key = parse_private_key(own.private_key_pem);
  VOXCAST_RETURN_IF_ERROR(key);
  auto chain = parse_issuer_chain(own.certificate_pem);
  VOXCAST_RETURN_IF_ERROR(chain);
  if (X509_check_private_key(certificate->get(), key->get()) != 1)
    return make_openssl_error(ErrorCode::InvalidInput, "cannot use the certificate and its key");
  return ParsedCertifiedKey{*std::move(certificate), *std::move(key), *std::move(chain)};
}

Result<KeyPointer> generate_p256_key() {
  KeyPointer key(EVP_EC_gen("P-256"));
  if (!key) return make_openssl_error(ErrorCode::Unavailable, "cannot generate a P-256 key");
  return key;
}

Result<CertificateIdentity> read_identity(const X509& certificate) {
  const std::string role_name = read_subject_field(certificate, NID_organizationalUnitName);
  const std::optional<Role> role = parse_role(role_name);
  if (!role || role == Role::Viewer) {
    return make_error(ErrorCode::PermissionDenied,
                      "certificate subject OU \"" + role_name + "\" is not a node role");
  }
  if (X509_get_ext_by_NID(&certificate, NID_proxyCertInfo, -1) >= 0)
    return read_proxy_identity(certificate, *role);
  return CertificateIdentity{*role, read_subject_field(certificate, NID_commonName)};
}

void fill_random_bytes(MutableByteSpan output) {
  if (RAND_bytes(output.data(), static_cast<int>(output.size())) != 1) std::abort();
}

HmacDigest compute_hmac_sha256(ByteSpan key, ByteSpan message) {
  HmacDigest digest{};
  if (!HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), message.data(), message.size(),
            digest.data(), nullptr)) {
    std::abort();  // Out of memory. An all-zero digest must never be accepted as a signature.
  }
  return digest;
}

bool is_equal_in_constant_time(ByteSpan left, ByteSpan right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace voxcast
