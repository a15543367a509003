#include "transport/stream/certificate_watcher.h"

#include <condition_variable>

#include <spdlog/spdlog.h>

#include "core/time.h"
#include "runtime/file.h"
#include "security/tls_context.h"
#include "transport/stream/cluster_alpn.h"

namespace voxcast {
namespace {

// Polling the contents works for every way of replacing a file: in place, by rename or by symlink.
constexpr Duration poll_interval = 500ms;

std::string read_contents_or_error(const std::filesystem::path& path) {
  const Result<std::string> contents = read_text_file(path);
  return contents ? *contents : contents.error().message;
}

}  // namespace

CertificateWatcher::CertificateWatcher(std::filesystem::path certificate_path,
                                       std::filesystem::path private_key_path,
                                       std::shared_ptr<SSL_CTX> cluster_context)
    : certificate_path_(std::move(certificate_path)),
      private_key_path_(std::move(private_key_path)),
      cluster_context_(std::move(cluster_context)) {}

Status CertificateWatcher::start_watching() {
  VOXCAST_RETURN_IF_ERROR(reload_if_changed());
  thread_ = std::jthread([this](const std::stop_token& stop) {
    std::mutex wait_mutex;
    std::unique_lock lock(wait_mutex);
    std::condition_variable_any condition;
    while (!condition.wait_for(lock, stop, poll_interval, [&] { return stop.stop_requested(); })) {
      if (const Status status = reload_if_changed(); !status) {
        spdlog::warn("keeping the previous web certificate: {}", status.error().message);
      }
    }
  });
  return {};
}

std::shared_ptr<SSL_CTX> CertificateWatcher::get_context() const {
  const std::scoped_lock lock(mutex_);
  return context_;
}

std::string CertificateWatcher::get_certificate_pem() const {
  const std::scoped_lock lock(mutex_);
  return certificate_pem_;
}

Status CertificateWatcher::reload_if_changed() {
  const std::string contents =
      read_contents_or_error(certificate_path_) + read_contents_or_error(private_key_path_);
  if (std::exchange(last_contents_, contents) == contents) return {};

  const Result<CertifiedKey> own = load_certified_key(certificate_path_, private_key_path_);
  VOXCAST_RETURN_IF_ERROR(own);
  SslContextPointer context(SSL_CTX_new(TLS_server_method()));
  if (!context ||
      SSL_CTX_use_certificate_chain_file(context.get(), certificate_path_.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context.get(), private_key_path_.c_str(), SSL_FILETYPE_PEM) !=
          1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return make_openssl_error(ErrorCode::InvalidInput,
                              "cannot load the PEM certificate " + certificate_path_.string() +
                                  " with the private key " + private_key_path_.string());
  }
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  VOXCAST_RETURN_IF_ERROR(restrict_key_exchange_groups(*context));
  accept_cluster_protocol(*context, *cluster_context_);
  const std::scoped_lock lock(mutex_);
  context_ = std::move(context);
  certificate_pem_ = own->certificate_pem;
  return {};
}

}  // namespace voxcast
