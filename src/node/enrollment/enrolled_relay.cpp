#include "node/enrollment/enrolled_relay.h"

#include <algorithm>
#include <random>

#include <spdlog/spdlog.h>
#include <tbb/info.h>
#include <boost/algorithm/string/replace.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>

#include "config/config_file.h"
#include "config/credential_directory.h"
#include "control/json_types.h"
#include "node/enrollment/enrollment_service.h"
#include "node/provisioning.h"
#include "node/roles/roles.h"
#include "node/structured_log.h"
#include "runtime/directory.h"
#include "runtime/file.h"
#include "runtime/termination.h"
#include "security/relay_issuer.h"
#include "transport/resolver.h"

namespace voxcast {
namespace {

constexpr Duration enrollment_retry_interval = 1s;
constexpr Duration renewal_check_interval = 2s;

// Returns the source IP address of the route to the first of destinations that has one.
Result<std::string> find_source_host(const std::vector<Address>& destinations, bool is_ipv6) {
  using boost::asio::ip::udp;
  boost::asio::io_context context;
  std::string reason = is_ipv6 ? "no IPv6 address" : "no IPv4 address";
  for (const Address& destination : destinations) {
    const ResolvedAddresses addresses = resolve_host(destination.host);
    if (!addresses) {
      reason = addresses.error().message;
      continue;
    }
    const auto address = std::ranges::find(*addresses, !is_ipv6, &SocketAddress::is_ipv4);
    if (address == addresses->end()) continue;
    boost::system::error_code error;
    const auto ip = boost::asio::ip::make_address(to_address(*address).host, error);
    udp::socket socket(context);
    if (!error) std::ignore = socket.connect({ip, destination.port}, error);
    if (!error) return socket.local_endpoint().address().to_string();
    reason = error.message();
  }
  return make_error(ErrorCode::Unavailable,
                    "no route to a --join address (" + reason + "); pass --advertise");
}

// Returns a time after half of the remaining lifetime, or the epoch for an invalid certificate. It
// is random, so that relays that enrolled together do not renew together.
std::chrono::sys_seconds choose_renewal_time(const std::string& certificate_pem) {
  const auto expiry_time = read_expiry_time(certificate_pem);
  if (!expiry_time) return {};
  std::random_device device;
  const double fraction = std::uniform_real_distribution(1.0 / 3, 0.5)(device);
  return *expiry_time - std::chrono::floor<std::chrono::seconds>(
                            fraction * (*expiry_time - std::chrono::system_clock::now()));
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
    while (true) {
      Status status = stored ? enroll_once(*stored) : stored.error();
      // After a replacement of the CA, only the token is accepted.
      if (!status && (!stored || stored->ca_certificate_pem != token_.ca_certificate_pem))
        status = enroll_once({token_.ca_certificate_pem});
      if (status || (!stored && status.error().code != ErrorCode::Unavailable)) return status;
      spdlog::warn("cannot enroll: {}", status.error().message);
      if (stored) return {};
      EventLoop().run_for(enrollment_retry_interval);
    }
  }

  // Never ends. The wall clock may step, so it is polled.
  Task<Status> renew_periodically(NodeProcess& process, TaskTimer& timer) {
    const Result<std::string> stored = read_text_file(paths_.get_certificate(name_));
    auto renewal_time = choose_renewal_time(stored ? *stored : "");
    auto expiry_time = read_expiry_time(stored ? *stored : "");
    // A handshake with an expired certificate fails, so the relay then presents only its token.
    const auto anonymous_network =
        Network::create(process.get_loop(), {Credentials{token_.ca_certificate_pem}});
    while (true) {
      co_await timer.sleep_for(renewal_check_interval);
      if (std::chrono::system_clock::now() < renewal_time) continue;
      const bool has_expired = !expiry_time || std::chrono::system_clock::now() >= *expiry_time;
      Network& network =
          has_expired && anonymous_network ? **anonymous_network : process.get_network();
      const Result<EnrollmentResponse> response =
          co_await fetch_credentials(network, options_.control_addresses);
      const Status status =
          response ? process.replace_certificate({response->certificate_pem, private_key_pem_})
                   : response.error();
      if (!status) {
        spdlog::warn("cannot renew the certificate: {}", status.error().message);
        continue;
      }
      spdlog::info("renewed the certificate");
      renewal_time = choose_renewal_time(response->certificate_pem);
      expiry_time = read_expiry_time(response->certificate_pem);
      file_writer_.post_job([this, response] {
        if (const Status saved = save_response(*response); !saved)
          spdlog::warn("cannot save the renewed certificate: {}", saved.error().message);
      });
    }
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
    std::string host_label = node.get_advertised_address().host;
    std::ranges::replace_if(
        host_label, [](char character) { return character == '.' || character == ':'; }, '-');
    boost::replace_all(node.relay.web_url, "{ip}", host_label);
    config->nodes.push_back(std::move(node));
    return config;
  }

 private:
  static constexpr int max_thread_count = 64;

  // Asks all control nodes at once, and takes the first certificate. A refusal counts only if none
  // issues one, since one node may have a wrong clock or an old issuer.
  Status enroll_once(const Credentials& credentials) const {
    EventLoop loop;
    const auto network = Network::create(loop, {credentials});
    VOXCAST_RETURN_IF_ERROR(network);
    std::optional<Status> status;
    std::optional<Error> error;
    TaskGroup tasks;
    std::size_t pending_count = options_.control_addresses.size();
    const auto handle_response = [&](const Result<EnrollmentResponse>& response) {
      if (status) return;
      if (response) {
        status = save_response(*response);
        return;
      }
      if (!error || error->code == ErrorCode::Unavailable) error = response.error();
      if (--pending_count == 0) status = *error;
    };
    for (const Address& address : options_.control_addresses)
      tasks.start_task(fetch_credentials(**network, {address}), handle_response);
    while (!status) loop.run_until([&] { return status.has_value(); }, 1h);
    return *status;
  }

  Task<Result<EnrollmentResponse>> fetch_credentials(HttpClient& client,
                                                     std::vector<Address> addresses) const {
    NodeGroupClient control_nodes(client, std::move(addresses), Role::Control);
    const HttpCall call{.target = enrollment_route, .body = dump_json(request_)};
    const Result<std::string> body = co_await control_nodes.call_any_node(call);
    VOXCAST_CO_RETURN_IF_ERROR(body);
    auto response = convert_json(
        *body, [](const nlohmann::json& json) { return json.get<EnrollmentResponse>(); });
    VOXCAST_CO_RETURN_IF_ERROR(response);
    const CertifiedKey own{response->certificate_pem, private_key_pem_};
    VOXCAST_CO_RETURN_IF_ERROR(verify_credentials({response->ca_certificate_pem, own}));
    co_return response;
  }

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
  WorkerPool file_writer_{1};  // A stalled disk must not stall the show.
};

Status run_relay(RelayEnrollment& enrollment) {
  const Result<ClusterConfig> config = enrollment.make_config();
  VOXCAST_RETURN_IF_ERROR(config);
  const auto process = NodeProcess::create(*config, enrollment.get_name(), Role::Relay);
  VOXCAST_RETURN_IF_ERROR(process);
  EventLoop& loop = (*process)->get_loop();
  stop_on_termination_signals(loop);
  RoleHost host(**process);

  TaskTimer timer;
  TaskGroup tasks;
  tasks.start_task(enrollment.renew_periodically(**process, timer));
  loop.add_state_machine(timer);
  const Status status = run_relay_role(host);
  loop.remove_state_machine(timer);
  VOXCAST_RETURN_IF_ERROR(status);
  return (*process)->get_exit_status();
}

}  // namespace

Status run_enrolled_relay(const EnrolledRelayOptions& options) {
  RelayEnrollment enrollment(options);
  VOXCAST_RETURN_IF_ERROR(enrollment.load_identity());
  start_structured_log(enrollment.get_name());
  VOXCAST_RETURN_IF_ERROR(enrollment.enroll_relay());
  return run_relay(enrollment);
}

}  // namespace voxcast
