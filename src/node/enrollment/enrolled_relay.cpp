#include "node/enrollment/enrolled_relay.h"

#include <random>

#include <spdlog/spdlog.h>
#include <tbb/info.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>

#include "cluster/control/json_types.h"
#include "config/config_file.h"
#include "config/credential_directory.h"
#include "node/enrollment/enrollment_service.h"
#include "node/provisioning.h"
#include "node/roles/roles.h"
#include "node/structured_log.h"
#include "runtime/directory.h"
#include "runtime/file.h"
#include "runtime/termination.h"
#include "security/relay_issuer.h"

namespace voxcast {
namespace {

constexpr Duration enrollment_retry_interval = 1s;
constexpr Duration renewal_check_interval = 2s;

// Returns the source IP address of the route to the first of destinations that has one.
Result<std::string> find_source_host(const std::vector<Address>& destinations, bool is_ipv6) {
  using boost::asio::ip::udp;
  boost::asio::io_context context;
  boost::system::error_code error;
  for (const Address& destination : destinations) {
    const auto endpoints = udp::resolver(context).resolve(
        is_ipv6 ? udp::v6() : udp::v4(), destination.host, std::to_string(destination.port), error);
    udp::socket socket(context);
    if (!error) std::ignore = socket.connect(*endpoints.begin(), error);
    if (!error) return socket.local_endpoint().address().to_string();
  }
  return make_error(ErrorCode::Unavailable,
                    "no route to a --join address (" + error.message() + "); pass --advertise");
}

// The identity and settings of one relay, in the layout of a cluster directory.
class RelayEnrollment {
 public:
  explicit RelayEnrollment(const EnrolledRelayOptions& options)
      : options_(options), layout_(make_empty_config(options.directory)) {}

  const NodeName& get_name() const { return name_; }

  Status load_identity() {
    const Result<std::string> text = read_text_file(options_.token_path);
    VOXCAST_RETURN_IF_ERROR(text);
    request_.token = *text;
    // Removes line endings and a BOM.
    std::erase_if(request_.token, [](unsigned char character) { return !std::isgraph(character); });
    const Result<JoinToken> token = parse_join_token(request_.token);
    VOXCAST_RETURN_IF_ERROR(token);
    token_ = *token;

    VOXCAST_RETURN_IF_ERROR(create_durable_directories(paths_.directory));
    Result<FileDescriptor> lock = lock_directory(paths_.directory);
    VOXCAST_RETURN_IF_ERROR(lock);
    lock_ = std::move(*lock);
    const std::filesystem::path key_path = paths_.directory / "identity.key";
    Result<std::string> key = read_text_file(key_path);
    if (!key && key.error().code == ErrorCode::NotFound) key = create_identity_key(key_path);
    VOXCAST_RETURN_IF_ERROR(key);
    private_key_pem_ = *key;
    const Result<std::string> public_key = derive_public_key(*key);
    if (!public_key)
      return make_error(ErrorCode::Corrupt, key_path.string() + ": " + public_key.error().message);
    request_.public_key_pem = *public_key;
    const Result<NodeName> name = derive_enrolled_name(*public_key);
    VOXCAST_RETURN_IF_ERROR(name);
    name_ = *name;
    return {};
  }

  // Waits for a control node only if the relay has no valid certificate.
  Status enroll_relay() {
    const Result<Credentials> stored = load_node_credentials(layout_, {Role::Relay, name_});
    EventLoop loop;
    const auto network =
        Network::create(loop, {stored ? *stored : Credentials{token_.ca_certificate_pem}});
    VOXCAST_RETURN_IF_ERROR(network);
    while (true) {
      std::optional<Status> status;
      TaskGroup tasks;
      tasks.start_task(fetch_credentials(**network),
                       [&](Status result) { status = std::move(result); });
      while (!status) loop.run_until([&] { return status.has_value(); }, 1h);
      if (*status || (!stored && status->error().code != ErrorCode::Unavailable)) return *status;
      spdlog::warn("cannot enroll: {}", status->error().message);
      if (stored) return {};
      loop.run_for(enrollment_retry_interval);
    }
  }

  Task<Status> fetch_credentials(HttpClient& client) {
    NodeGroupClient control_nodes(client, options_.control_addresses, Role::Control);
    const Result<std::string> body =
        co_await control_nodes.call_any_node({enrollment_route, dump_json(request_)});
    VOXCAST_CO_RETURN_IF_ERROR(body);
    const auto response = convert_json(
        *body, [](const nlohmann::json& json) { return json.get<EnrollmentResponse>(); });
    VOXCAST_CO_RETURN_IF_ERROR(response);
    co_return save_response(*response);
  }

  Result<ClusterConfig> make_config() const {
    Result<ClusterConfig> config = load_config(layout_.path);
    VOXCAST_RETURN_IF_ERROR(config);
    config->credentials_directory = layout_.credentials_directory;
    config->data_directory = layout_.data_directory;
    NodeConfig node = options_.node;
    node.name = name_;
    node.region = token_.region;
    node.relay.thread_count = std::min(tbb::info::default_concurrency(), max_thread_count);
    for (const NodeConfig& other : config->nodes) {
      node.relay.max_sessions_per_ticket =
          std::max(node.relay.max_sessions_per_ticket, other.relay.max_sessions_per_ticket);
    }
    if (!node.advertise && is_wildcard_address(node.listen)) {
      const auto host = find_source_host(options_.control_addresses, node.listen.host == "::");
      VOXCAST_RETURN_IF_ERROR(host);
      node.advertise = {*host, node.listen.port};
    }
    config->nodes.push_back(std::move(node));
    return config;
  }

  // A random time, so that relays that enrolled together do not drain together.
  Result<std::chrono::sys_seconds> choose_renewal_time() const {
    const Result<std::string> certificate = read_text_file(paths_.get_certificate(name_));
    VOXCAST_RETURN_IF_ERROR(certificate);
    const auto expiry_time = read_expiry_time(*certificate);
    VOXCAST_RETURN_IF_ERROR(expiry_time);
    std::random_device device;
    const double fraction = std::uniform_real_distribution(1.0 / 3, 0.5)(device);
    return *expiry_time - std::chrono::floor<std::chrono::seconds>(
                              fraction * (*expiry_time - std::chrono::system_clock::now()));
  }

 private:
  static constexpr int max_thread_count = 64;

  Result<std::string> create_identity_key(const std::filesystem::path& path) const {
    if (read_text_file(layout_.path)) {
      return make_error(
          ErrorCode::Conflict,
          layout_.path.string() + " would be overwritten; choose another --directory");
    }
    Result<std::string> key = generate_private_key();
    VOXCAST_RETURN_IF_ERROR(key);
    VOXCAST_RETURN_IF_ERROR(write_file(path, as_byte_span(*key), {.is_private = true}));
    return key;
  }

  // The certificate is written last, so a relay that has one has the other files too.
  Status save_response(const EnrollmentResponse& response) const {
    const CertifiedKey own{response.certificate_pem, private_key_pem_};
    VOXCAST_RETURN_IF_ERROR(verify_credentials({response.ca_certificate_pem, own}));
    for (const auto& [path, text] :
         {std::pair(layout_.path, response.config_toml),
          std::pair(paths_.get_ca_certificate(), response.ca_certificate_pem),
          std::pair(paths_.get_ticket_public_key(), response.ticket_public_key_pem),
          std::pair(paths_.get_resume_key(), response.resume_key)})
      VOXCAST_RETURN_IF_ERROR(write_file(path, as_byte_span(text), {.is_private = true}));
    VOXCAST_RETURN_IF_ERROR(
        create_durable_directories(paths_.get_certificate(name_).parent_path()));
    return save_certified_key(own, paths_.get_certificate(name_), paths_.get_private_key(name_));
  }

  const EnrolledRelayOptions& options_;
  ClusterConfig layout_;
  CredentialDirectory paths_{layout_.credentials_directory};
  FileDescriptor lock_;
  EnrollmentRequest request_;
  JoinToken token_;
  std::string private_key_pem_;
  NodeName name_;
};

Status run_until_renewal(RelayEnrollment& enrollment) {
  const Result<ClusterConfig> config = enrollment.make_config();
  VOXCAST_RETURN_IF_ERROR(config);
  const auto renewal_time = enrollment.choose_renewal_time();
  VOXCAST_RETURN_IF_ERROR(renewal_time);
  const auto process = NodeProcess::create(*config, enrollment.get_name(), Role::Relay);
  VOXCAST_RETURN_IF_ERROR(process);
  EventLoop& loop = (*process)->get_loop();
  stop_on_termination_signals(loop);
  RoleHost host(**process);

  bool is_renewing = false;
  TaskGroup tasks;
  const auto finish_renewal = [&](const Status& status) {
    if (status) {
      spdlog::info("renewed the certificate; exiting after the drain to apply it");
      loop.stop();
    } else {
      spdlog::warn("cannot renew the certificate: {}", status.error().message);
      is_renewing = false;
    }
  };
  loop.start_periodic_timer(renewal_check_interval, [&](TimePoint) {
    if (std::chrono::system_clock::now() >= *renewal_time && !std::exchange(is_renewing, true))
      tasks.start_task(enrollment.fetch_credentials((*process)->get_network()), finish_renewal);
  });
  VOXCAST_RETURN_IF_ERROR(run_relay_role(host));
  return (*process)->get_exit_status();
}

}  // namespace

Status run_enrolled_relay(const EnrolledRelayOptions& options) {
  RelayEnrollment enrollment(options);
  VOXCAST_RETURN_IF_ERROR(enrollment.load_identity());
  start_structured_log(enrollment.get_name());
  VOXCAST_RETURN_IF_ERROR(enrollment.enroll_relay());
  return run_until_renewal(enrollment);
}

}  // namespace voxcast
