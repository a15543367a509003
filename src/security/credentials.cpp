#include "security/credentials.h"

#include <openssl/err.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include <fmt/format.h>

#include "runtime/file.h"
#include "security/openssl.h"
#include "security/relay_issuer.h"

namespace voxcast {
namespace {

constexpr std::chrono::days authority_lifetime{3650};
// A certificate is valid from 1970, so that a machine whose wall clock is behind can connect.
constexpr time_t validity_start_time = 0;

bool add_subject_field(X509& certificate, int field_id, std::string_view value) {
  return X509_NAME_add_entry_by_NID(X509_get_subject_name(&certificate), field_id, MBSTRING_UTF8,
                                    as_byte_span(value).data(), static_cast<int>(value.size()), -1,
                                    0) == 1;
}

bool add_extension(X509& certificate, X509& issuer, int extension_id, const char* value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, &issuer, &certificate, nullptr, nullptr, 0);
  const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, &context, extension_id, value));
  return extension && X509_add_ext(&certificate, extension.get(), -1) == 1;
}

// The path length 0 forbids further delegation.
bool add_proxy_extension(X509& certificate) {
  const OpenSslPointer<PROXY_CERT_INFO_EXTENSION, PROXY_CERT_INFO_EXTENSION_free> extension(
      PROXY_CERT_INFO_EXTENSION_new());
  extension->proxyPolicy->policyLanguage = OBJ_nid2obj(NID_id_ppl_inheritAll);
  extension->pcPathLengthConstraint = ASN1_INTEGER_new();
  return ASN1_INTEGER_set(extension->pcPathLengthConstraint, 0) == 1 &&
         X509_add1_ext_i2d(&certificate, NID_proxyCertInfo, extension.get(), 1, 0) == 1;
}

bool add_alternative_names(X509& certificate, const std::vector<std::string>& hosts) {
  if (hosts.empty()) return true;
  const OpenSslPointer<GENERAL_NAMES, GENERAL_NAMES_free> names(GENERAL_NAMES_new());
  for (const std::string& host : hosts) {
    const OpenSslPointer<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> ip(a2i_IPADDRESS(host.c_str()));
    GENERAL_NAME* const name =
        a2i_GENERAL_NAME(nullptr, nullptr, nullptr, ip ? GEN_IPADD : GEN_DNS, host.c_str(), 0);
    if (!name) return false;
    sk_GENERAL_NAME_push(names.get(), name);
  }
  return X509_add1_ext_i2d(&certificate, NID_subject_alt_name, names.get(), 0, 0) == 1;
}

CertificatePointer create_unsigned_certificate(EVP_PKEY& key, std::chrono::seconds lifetime) {
  CertificatePointer certificate(X509_new());
  X509_set_version(certificate.get(), X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate.get()),
                          generate_random_number<std::uint64_t>() | 1);
  ASN1_TIME_set(X509_getm_notBefore(certificate.get()), validity_start_time);
  X509_time_adj_ex(X509_getm_notAfter(certificate.get()), 0, lifetime.count(), nullptr);
  X509_set_pubkey(certificate.get(), &key);
  return certificate;
}

bool sign_certificate(X509& certificate, const X509& issuer, EVP_PKEY& issuer_key) {
  return X509_set_issuer_name(&certificate, X509_get_subject_name(&issuer)) == 1 &&
         X509_check_private_key(&issuer, &issuer_key) == 1 &&
         X509_sign(&certificate, &issuer_key, EVP_sha256()) > 0;
}

// Returns the contents of path if parse_function accepts them.
Result<std::string> read_pem_file(const std::filesystem::path& path, auto parse_function) {
  auto pem = read_text_file(path);
  VOXCAST_RETURN_IF_ERROR(pem);
  if (const auto parsed = parse_function(*pem); !parsed) {
    return make_error(parsed.error().code, path.string() + ": " + parsed.error().message);
  }
  return pem;
}

}  // namespace

Result<CertifiedKey> create_certificate_authority(const std::string& cluster_name) {
  const auto key = generate_p256_key();
  VOXCAST_RETURN_IF_ERROR(key);
  const CertificatePointer pointer = create_unsigned_certificate(**key, authority_lifetime);
  X509& certificate = *pointer;
  if (!add_subject_field(certificate, NID_commonName, cluster_name) ||
      !add_extension(certificate, certificate, NID_basic_constraints,
                     "critical,CA:TRUE,pathlen:0") ||
      !add_extension(certificate, certificate, NID_key_usage, "critical,keyCertSign") ||
      !add_extension(certificate, certificate, NID_subject_key_identifier, "hash") ||
      !sign_certificate(certificate, certificate, **key)) {
    return make_openssl_error(
        ErrorCode::InvalidInput,
        fmt::format("cannot create a CA for cluster_name \"{}\"", cluster_name));
  }
  return CertifiedKey{format_certificate(certificate), format_private_key(**key)};
}

Result<CertifiedKey> issue_certificate(const CertifiedKey& authority,
                                       const CertificateRequest& request) {
  if (request.role == Role::Viewer) {
    return make_error(ErrorCode::InvalidInput, "role viewer uses a ticket, not a certificate");
  }
  const auto issuer = parse_certificate(authority.certificate_pem);
  VOXCAST_RETURN_IF_ERROR(issuer);
  const auto issuer_key = parse_private_key(authority.private_key_pem);
  VOXCAST_RETURN_IF_ERROR(issuer_key);
  const auto key = generate_p256_key();
  VOXCAST_RETURN_IF_ERROR(key);

  const CertificatePointer pointer = create_unsigned_certificate(**key, request.lifetime);
  X509& certificate = *pointer;
  if (!add_subject_field(certificate, NID_organizationalUnitName, get_role_name(request.role)) ||
      !add_subject_field(certificate, NID_commonName, request.name) ||
      !add_extension(certificate, **issuer, NID_key_usage, "critical,digitalSignature") ||
      !add_extension(certificate, **issuer, NID_ext_key_usage, "serverAuth,clientAuth") ||
      !add_extension(certificate, **issuer, NID_authority_key_identifier, "keyid") ||
      !add_alternative_names(certificate, request.hosts) ||
      !sign_certificate(certificate, **issuer, **issuer_key)) {
    return make_openssl_error(
        ErrorCode::InvalidInput,
        fmt::format("cannot issue a certificate for name \"{}\"", request.name));
  }
  return CertifiedKey{format_certificate(certificate), format_private_key(**key)};
}

Result<std::string> generate_private_key() {
  const auto key = generate_p256_key();
  VOXCAST_RETURN_IF_ERROR(key);
  return format_private_key(**key);
}

Result<std::string> derive_public_key(const std::string& private_key_pem) {
  const auto key = parse_private_key(private_key_pem);
  VOXCAST_RETURN_IF_ERROR(key);
  return format_public_key(**key);
}

Result<NodeName> derive_enrolled_name(const std::string& public_key_pem) {
  constexpr std::size_t hash_size = 8;
  const auto key = parse_public_key(public_key_pem);
  VOXCAST_RETURN_IF_ERROR(key);
  const HmacDigest digest = compute_hmac_sha256(as_byte_span(enrolled_name_prefix),
                                                as_byte_span(format_public_key(**key)));
  return fmt::format("{}{:02x}", enrolled_name_prefix,
                     fmt::join(std::span(digest).first(hash_size), ""));
}

Result<std::string> issue_proxy_certificate(const CertifiedKey& issuer,
                                            const std::string& public_key_pem, const NodeName& name,
                                            std::chrono::seconds lifetime) {
  const auto parent = parse_certificate(issuer.certificate_pem);
  VOXCAST_RETURN_IF_ERROR(parent);
  const auto parent_key = parse_private_key(issuer.private_key_pem);
  VOXCAST_RETURN_IF_ERROR(parent_key);
  const auto key = parse_public_key(public_key_pem);
  VOXCAST_RETURN_IF_ERROR(key);

  const CertificatePointer certificate = create_unsigned_certificate(**key, lifetime);
  if (X509_set_subject_name(certificate.get(), X509_get_subject_name(parent->get())) != 1 ||
      !add_subject_field(*certificate, NID_commonName, name) ||
      !add_proxy_extension(*certificate) ||
      !sign_certificate(*certificate, **parent, **parent_key)) {
    return make_openssl_error(
        ErrorCode::InvalidInput,
        fmt::format("cannot issue a proxy certificate for name \"{}\"", name));
  }
  return format_certificate(*certificate) + issuer.certificate_pem;
}

Result<std::chrono::sys_seconds> read_expiry_time(const std::string& pem) {
  std::vector<std::chrono::sys_seconds> times;
  for (const std::string& block : split_pem_blocks(pem)) {
    const auto certificate = parse_certificate(block);
    if (std::tm time{};
        certificate && ASN1_TIME_to_tm(X509_get0_notAfter(certificate->get()), &time))
      times.emplace_back(std::chrono::seconds(timegm(&time)));
  }
  if (times.empty()) return make_error(ErrorCode::InvalidInput, "expected a certificate in PEM");
  return std::ranges::min(times);
}

bool is_issued_by(const std::string& certificate_pem, const CertifiedKey& authority) {
  const auto certificate = parse_certificate(certificate_pem);
  const auto key = parse_private_key(authority.private_key_pem);
  const bool is_issued = certificate && key && X509_verify(certificate->get(), key->get()) == 1;
  ERR_clear_error();
  return is_issued;
}

Result<Credentials> load_credentials(const CredentialPaths& paths) {
  const auto authority = read_pem_file(paths.ca_certificate, parse_certificate);
  VOXCAST_RETURN_IF_ERROR(authority);
  if (paths.certificate.empty()) return Credentials{*authority};

  const auto own = load_certified_key(paths.certificate, paths.private_key);
  VOXCAST_RETURN_IF_ERROR(own);
  Credentials credentials{*authority, *own};
  if (const auto identity = verify_credentials(credentials); !identity) {
    return make_error(identity.error().code,
                      paths.certificate.string() + ": " + identity.error().message);
  }
  return credentials;
}

Status verify_signature_and_expiry(X509& certificate, STACK_OF(X509) * chain,
                                   X509_STORE& authorities) {
  const OpenSslPointer<X509_STORE_CTX, X509_STORE_CTX_free> context(X509_STORE_CTX_new());
  X509_STORE_CTX_init(context.get(), &authorities, &certificate, chain);
  if (X509_verify_cert(context.get()) == 1) return {};
  ERR_clear_error();
  return make_error(
      ErrorCode::PermissionDenied,
      fmt::format("the certificate is not valid under the cluster CA: {}",
                  X509_verify_cert_error_string(X509_STORE_CTX_get_error(context.get()))));
}

Result<CertificateIdentity> verify_credentials(const Credentials& credentials) {
  const OpenSslPointer<X509_STORE, X509_STORE_free> authorities(X509_STORE_new());
  VOXCAST_RETURN_IF_ERROR(add_trusted_certificates(*authorities, credentials.ca_certificate_pem));
  if (credentials.own.certificate_pem.empty()) return CertificateIdentity{};

  const auto certificate = parse_certificate(credentials.own.certificate_pem);
  VOXCAST_RETURN_IF_ERROR(certificate);
  const auto key = parse_private_key(credentials.own.private_key_pem);
  VOXCAST_RETURN_IF_ERROR(key);
  if (X509_check_private_key(certificate->get(), key->get()) != 1) {
    return make_openssl_error(ErrorCode::InvalidInput,
                              "the private key does not belong to the certificate");
  }
  const auto chain = parse_issuer_chain(credentials.own.certificate_pem);
  VOXCAST_RETURN_IF_ERROR(chain);
  VOXCAST_RETURN_IF_ERROR(verify_signature_and_expiry(**certificate, chain->get(), *authorities));
  return read_identity(**certificate);
}

Result<CertifiedKey> load_certified_key(const std::filesystem::path& certificate_path,
                                        const std::filesystem::path& private_key_path) {
  const auto certificate = read_pem_file(certificate_path, parse_certificate);
  VOXCAST_RETURN_IF_ERROR(certificate);
  const auto key = read_pem_file(private_key_path, parse_private_key);
  VOXCAST_RETURN_IF_ERROR(key);
  return CertifiedKey{*certificate, *key};
}

Status save_certified_key(const CertifiedKey& key, const std::filesystem::path& certificate_path,
                          const std::filesystem::path& private_key_path) {
  VOXCAST_RETURN_IF_ERROR(
      write_file(private_key_path, as_byte_span(key.private_key_pem), {.is_private = true}));
  return write_file(certificate_path, as_byte_span(key.certificate_pem));
}

}  // namespace voxcast
