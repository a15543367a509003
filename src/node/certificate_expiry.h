#pragma once

#include <chrono>
#include <map>
#include <mutex>

#include <nlohmann/json_fwd.hpp>

#include "config/cluster_config.h"
#include "runtime/worker_pool.h"

namespace voxcast {

// The expiry times of the certificates that one node depends on.
class CertificateExpiry {
 public:
  CertificateExpiry(const ClusterConfig& config, const NodeConfig& node);

  // Reads the certificates that can be replaced while the node runs, on another thread.
  void reload_certificates();
  // Ignores pem if it has no valid certificate.
  void set_certificate(const std::string& name, const std::string& pem);
  // Returns an array of objects with the members name and remaining_seconds.
  nlohmann::json describe_certificates() const;
  bool has_expired(const std::string& name) const;

 private:
  void load_certificate(const std::string& name, const std::filesystem::path& path);

  std::map<std::string, std::filesystem::path> reloaded_paths_;
  std::map<std::string, std::chrono::sys_seconds> expiry_times_;
  mutable std::mutex mutex_;  // For expiry_times_.
  WorkerPool file_reader_{1};
};

}  // namespace voxcast
