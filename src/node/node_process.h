#pragma once

#include <nlohmann/json_fwd.hpp>

#include "config/cluster_config.h"
#include "core/task.h"
#include "node/timing_route.h"
#include "runtime/file_descriptor.h"
#include "security/node_signature.h"
#include "transport/network.h"

namespace voxcast {

class CertificateExpiry;

// What the process of every node has, whatever its role: an event loop, authenticated sockets, a
// locked data directory, and the routes /status, /metrics, /timings, /health and /identity.
class NodeProcess {
 public:
  // Returns an object that has at least the member is_ready.
  using StatusProvider = std::function<nlohmann::json(TimePoint now)>;

  // Fails unless both the configuration and the certificate give this name the role.
  static Result<std::unique_ptr<NodeProcess>> create(const ClusterConfig& config,
                                                     const NodeName& name, Role role);

  NodeProcess(ClusterConfig config, NodeConfig node);

  const ClusterConfig& get_config() const { return config_; }
  const NodeConfig& get_node() const { return node_; }
  std::filesystem::path get_data_directory() const { return config_.data_directory / node_.name; }
  EventLoop& get_loop() { return loop_; }
  const DocumentSigner& get_signer() const { return signer_; }
  Network& get_network() { return *network_; }
  // Returns a Network for another thread, which only opens connections, with this node's
  // certificate.
  Result<std::unique_ptr<Network>> create_bulk_client(EventLoop& loop) const {
    return Network::create(
        loop, {.credentials = credentials_, .source_ip = source_ip_, .is_bulk_client = true});
  }
  TimingRoute& get_timing_route() { return timing_route_; }

  void serve_status(const StatusProvider& get_role_status);
  // Later handshakes present own. Established connections are unaffected.
  Status replace_certificate(const CertifiedKey& own);

  // If another process with this node's name answers at address, this fails with Conflict, sets
  // get_exit_status() and stops the event loop.
  Task<Status> check_name_is_unique(Address address);
  const Status& get_exit_status() const { return exit_status_; }

 private:
  void serve_identity();

  ClusterConfig config_;
  NodeConfig node_;
  FileDescriptor data_directory_lock_;
  Credentials credentials_;
  std::string source_ip_;  // That of network_.
  std::shared_ptr<RenewedCertificate> renewed_certificate_;
  std::shared_ptr<CertificateExpiry> certificate_expiry_;
  std::string web_certificate_pem_;  // The last one passed to certificate_expiry_.
  EventLoop loop_;
  DocumentSigner signer_;
  TimingRoute timing_route_;
  std::unique_ptr<Network> network_;
  std::string identity_;  // The node's name, a space and a random number.
  bool is_advertised_address_verified_ = false;
  Status exit_status_;
  TaskGroup tasks_;
};

// Returns a number from the operating system's generator, for identifiers that differ between runs.
std::uint64_t generate_run_seed();

}  // namespace voxcast
