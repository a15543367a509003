#pragma once

#include <filesystem>
#include <mutex>
#include <thread>

#include "security/openssl.h"

namespace voxcast {

// Provides a TLS server context for a certificate chain and a key in PEM files, and reloads them
// when they change. It reads on its own thread, so a stalled disk cannot block an event loop. While
// the files are invalid, as in the middle of a renewal, it keeps the last valid context.
class CertificateWatcher {
 public:
  // Native clients get the certificate of cluster_context instead.
  CertificateWatcher(std::filesystem::path certificate_path, std::filesystem::path private_key_path,
                     std::shared_ptr<SSL_CTX> cluster_context);

  // Fails if the files are invalid now.
  Status start_watching();
  std::shared_ptr<SSL_CTX> get_context() const;
  // The chain that get_context() presents.
  std::string get_certificate_pem() const;

 private:
  Status reload_if_changed();

  std::filesystem::path certificate_path_;
  std::filesystem::path private_key_path_;
  std::shared_ptr<SSL_CTX> cluster_context_;
  std::optional<std::string> last_contents_;
  mutable std::mutex mutex_;
  std::shared_ptr<SSL_CTX> context_;
  std::string certificate_pem_;
  std::jthread thread_;
};

}  // namespace voxcast
