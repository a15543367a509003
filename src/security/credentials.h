#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "core/identity.h"
#include "core/result.h"

// The cluster CA and its role certificates. Keys are ECDSA P-256. A certificate's subject holds
// the role in OU and the node name in CN.
namespace voxcast {

struct CertifiedKey {
  std::string certificate_pem;
  std::string private_key_pem;
};

struct CertificateIdentity {
  Role role = Role::Viewer;
  NodeName name;
  bool operator==(const CertificateIdentity&) const = default;
};

struct CertificateRequest {
  Role role = Role::Operator;
  NodeName name;
  // IP addresses and DNS names, as subject alternative names. Voxcast checks only the role, since
  // NAT changes addresses; etcd, curl and Prometheus check these.
  std::vector<std::string> hosts;
  std::chrono::days lifetime{825};
};

Result<CertifiedKey> create_certificate_authority(const std::string& cluster_name);
// The certificate is valid for both TLS servers and TLS clients.
Result<CertifiedKey> issue_certificate(const CertifiedKey& authority,
                                       const CertificateRequest& request);

// Returns true if the private key of authority has signed the first certificate of certificate_pem.
bool is_issued_by(const std::string& certificate_pem, const CertifiedKey& authority);

class RenewedCertificate;

// What one process trusts and presents. A viewer has only ca_certificate_pem.
struct Credentials {
  std::string ca_certificate_pem;  // One or more certificates, all of which are trusted.
  CertifiedKey own;
  std::shared_ptr<RenewedCertificate> renewed;  // Optional. Must outlive the contexts made from it.
};

struct CredentialPaths {
  std::filesystem::path ca_certificate;
  std::filesystem::path certificate;  // Empty for a viewer, as is private_key.
  std::filesystem::path private_key;
};

// Reads the files and calls verify_credentials().
Result<Credentials> load_credentials(const CredentialPaths& paths);
// Checks that the CA signed the own certificate, that it is current and that the key matches it.
Result<CertificateIdentity> verify_credentials(const Credentials& credentials);

Result<CertifiedKey> load_certified_key(const std::filesystem::path& certificate_path,
                                        const std::filesystem::path& private_key_path);
// Writes both files durably, the private key with mode 0600.
Status save_certified_key(const CertifiedKey& key, const std::filesystem::path& certificate_path,
                          const std::filesystem::path& private_key_path);

}  // namespace voxcast
