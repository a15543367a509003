#include "node/certificate_expiry.h"

#include <nlohmann/json.hpp>

#include "config/credential_directory.h"
#include "runtime/file.h"
#include "security/relay_issuer.h"

namespace voxcast {

CertificateExpiry::CertificateExpiry(const ClusterConfig& config, const NodeConfig& node) {
  const CredentialDirectory paths{config.credentials_directory};
  load_certificate("ca", paths.get_ca_certificate());
  load_certificate("node", paths.get_certificate(node.name));
  if (node.role == Role::Control) {
    for (const char* name :
         {relay_issuer_name, operator_certificate_name, rebroadcast_certificate_name})
      reloaded_paths_[name] = paths.get_certificate(name);
  }
  for (const auto& [name, path] : reloaded_paths_) load_certificate(name, path);
}

void CertificateExpiry::reload_certificates() {
  for (const auto& entry : reloaded_paths_)
    file_reader_.post_job([this, &entry] { load_certificate(entry.first, entry.second); });
}

nlohmann::json CertificateExpiry::describe_certificates() const {
  const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  nlohmann::json certificates = nlohmann::json::array();
  const std::lock_guard lock(mutex_);
  for (const auto& [name, expiry_time] : expiry_times_)
    certificates.push_back({{"name", name}, {"remaining_seconds", (expiry_time - now).count()}});
  return certificates;
}

bool CertificateExpiry::has_expired(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto entry = expiry_times_.find(name);
  return entry != expiry_times_.end() && std::chrono::system_clock::now() >= entry->second;
}

void CertificateExpiry::load_certificate(const std::string& name,
                                         const std::filesystem::path& path) {
  if (const Result<std::string> pem = read_text_file(path)) set_certificate(name, *pem);
}

void CertificateExpiry::set_certificate(const std::string& name, const std::string& pem) {
  const Result<std::chrono::sys_seconds> expiry_time = read_expiry_time(pem);
  const std::lock_guard lock(mutex_);
  if (expiry_time) expiry_times_[name] = *expiry_time;
}

}  // namespace voxcast
