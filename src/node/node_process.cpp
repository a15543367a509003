#include "node/node_process.h"

#include <unistd.h>

#include <random>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "cluster/http_call.h"
#include "cluster/outbound/gateway_routes.h"
#include "control/json_types.h"
#include "node/certificate_expiry.h"
#include "node/metrics_format.h"
#include "node/provisioning.h"
#include "node/stage_rates.h"
#include "runtime/clock.h"
#include "runtime/directory.h"
#include "runtime/file.h"
#include "security/node_protocol.h"
#include "security/renewed_certificate.h"
#include "timing/timing_document.h"

namespace voxcast {
namespace {

constexpr Duration identity_timeout = 1s;
constexpr Duration identity_check_interval = 5s;
constexpr Duration certificate_reload_interval = 1min;

}  // namespace

Result<std::unique_ptr<NodeProcess>> NodeProcess::create(const ClusterConfig& config,
                                                         const NodeName& name, Role role) {
  const NodeConfig* node = config.find_node(name);
  if (node == nullptr || node->role != role) {
    return make_error(ErrorCode::NotFound,
                      fmt::format("{} has no [nodes.{}] with role = \"{}\"", config.path.string(),
                                  name, get_role_name(role)));
  }
  if (config.get_advertised_addresses(Role::Control).empty()) {
    return make_error(ErrorCode::InvalidInput,
                      config.path.string() + " has no node with role = \"control\"");
  }
  Result<Credentials> credentials = load_node_credentials(config, {role, name});
  VOXCAST_RETURN_IF_ERROR(credentials);

  auto process = std::make_unique<NodeProcess>(config, *node);
  VOXCAST_RETURN_IF_ERROR(create_durable_directories(process->get_data_directory()));
  Result<FileDescriptor> lock = lock_directory(process->get_data_directory());
  VOXCAST_RETURN_IF_ERROR(lock);
  process->data_directory_lock_ = std::move(*lock);
  remove_temporary_files(process->get_data_directory());

  process->signer_ = make_document_signer(*credentials);
  credentials->renewed = process->renewed_certificate_;
  auto network = Network::create(process->loop_,
                                 {.credentials = *credentials, .listen_address = node->listen});
  VOXCAST_RETURN_IF_ERROR(network);
  process->network_ = std::move(*network);
  process->credentials_ = *credentials;
  process->source_ip_ = node->listen.host;
  process->serve_identity();
  return process;
}

NodeProcess::NodeProcess(ClusterConfig config, NodeConfig node)
    : config_(std::move(config)),
      node_(std::move(node)),
      renewed_certificate_(std::make_shared<RenewedCertificate>()),
      certificate_expiry_(std::make_shared<CertificateExpiry>(config_, node_)),
      identity_(fmt::format("{} {}", node_.name, generate_run_seed())) {}

Status NodeProcess::replace_certificate(const CertifiedKey& own) {
  VOXCAST_RETURN_IF_ERROR(renewed_certificate_->replace_certificate(own));
  certificate_expiry_->set_certificate("node", own.certificate_pem);
  return {};
}

void NodeProcess::serve_identity() {
  network_->add_route(gateway_routes::get_identity, {node_.role, Role::Control},
                      [this](TimePoint, const HttpRequest&, const HttpResponder& respond) {
                        respond({.content_type = "text/plain", .body = identity_});
                      });
  // A copy of a node's configuration on another machine registers the original's address.
  const auto check_advertised_address = [this](TimePoint) {
    if (node_.get_advertised_address() != node_.listen && !is_advertised_address_verified_)
      tasks_.start_task(check_name_is_unique(node_.get_advertised_address()));
  };
  loop_.post(check_advertised_address);
  loop_.start_periodic_timer(identity_check_interval, check_advertised_address);
}

Task<Status> NodeProcess::check_name_is_unique(Address address) {
  const bool is_advertised = address == node_.get_advertised_address();
  if (is_advertised && is_advertised_address_verified_) co_return exit_status_;
  const Result<std::string> identity = co_await call_node(
      *network_, address, node_.role, {gateway_routes::get_identity, "", identity_timeout});
  if (!exit_status_ || !identity || !identity->starts_with(node_.name + " "))
    co_return exit_status_;
  if (*identity == identity_) {
    is_advertised_address_verified_ |= is_advertised;
    co_return Status();
  }
  exit_status_ = make_error(
      ErrorCode::Conflict,
      fmt::format("node name \"{}\" is in use by a running node at {}; stop that node, or give "
                  "this one another name",
                  node_.name, format_address(address)));
  spdlog::error("{}", exit_status_.error().message);
  loop_.stop();
  co_return exit_status_;
}

void NodeProcess::serve_status(const StatusProvider& get_role_status) {
  const auto get_status = [this, get_role_status](TimePoint now) {
    nlohmann::json status = get_role_status(now);
    // Every new connection of a node or a headset fails.
    if (certificate_expiry_->has_expired("node")) status["is_ready"] = false;
    return status;
  };
  const auto rates = std::make_shared<StageRates>();
  loop_.start_periodic_timer(certificate_reload_interval,
                             [this](TimePoint) { certificate_expiry_->reload_certificates(); });
  const auto get_full_status = [this, get_status, rates,
                                start_time = get_monotonic_time()](TimePoint now) {
    if (std::string pem = network_->get_web_certificate_pem(); pem != web_certificate_pem_) {
      certificate_expiry_->set_certificate("web", pem);
      web_certificate_pem_ = std::move(pem);
    }
    nlohmann::json status = get_status(now);
    status.update({{"name", node_.name},
                   {"role", node_.role},
                   {"version", VOXCAST_VERSION},
                   {"protocol_version", node_protocol_version},
                   {"process_id", getpid()},
                   {"certificates", certificate_expiry_->describe_certificates()},
                   {"uptime_seconds", to_seconds(now - start_time)}});
    rates->add_rates(status);
    return status;
  };
  loop_.start_periodic_timer(StageRates::sample_interval,
                             [=](TimePoint now) { rates->add_sample(get_full_status(now)); });
  network_->add_route(status_route, {Role::Operator},
                      [=](TimePoint now, const HttpRequest&, const HttpResponder& respond) {
                        respond({.body = dump_json(get_full_status(now))});
                      });
  network_->add_route("/metrics", {Role::Operator},
                      [=](TimePoint now, const HttpRequest&, const HttpResponder& respond) {
                        respond({.content_type = metrics_content_type,
                                 .body = format_metrics(get_full_status(now))});
                      });
  network_->add_route(timings_route, {Role::Operator},
                      std::bind_front(&TimingRoute::handle_request, &timing_route_));
  const auto serve_health = [=](TimePoint now, const HttpRequest&, const HttpResponder& respond) {
    const bool is_ready = get_status(now).at("is_ready");
    respond({is_ready ? 200 : 503, "text/plain", is_ready ? "ready\n" : "not ready\n"});
  };
  network_->add_route("/health", {Role::Viewer}, serve_health);
  network_->add_web_route("/health", serve_health);
}

std::uint64_t generate_run_seed() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

}  // namespace voxcast
