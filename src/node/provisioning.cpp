#include "node/provisioning.h"

#include <set>

#include <fmt/format.h>

#include "config/credential_directory.h"
#include "runtime/directory.h"
#include "runtime/file.h"
#include "security/relay_issuer.h"
#include "security/tickets.h"

namespace voxcast {
namespace {

constexpr OutputFileOptions secret_file = {.is_private = true};

bool is_missing(const std::filesystem::path& path) {
  std::error_code error;
  return std::filesystem::status(path, error).type() == std::filesystem::file_type::not_found;
}

CertificateRequest make_certificate_request(const NodeConfig& node) {
  std::set<std::string> hosts = {node.listen.host, node.get_advertised_address().host};
  if (node.role == Role::Control) {
    const ControlConfig& control = node.control;
    hosts.insert({control_host_name, "127.0.0.1", control.peer_listen.host,
                  control.get_advertised_address().host});
  }
  return {.role = node.role, .name = node.name, .hosts = {hosts.begin(), hosts.end()}};
}

// A new key pair would invalidate everything that the existing private key has signed.
Status check_public_file_exists(const std::filesystem::path& public_path,
                                const std::filesystem::path& private_path) {
  if (!is_missing(public_path) || is_missing(private_path)) return {};
  return make_error(
      ErrorCode::Conflict,
      fmt::format(
          "{0} is missing, but {1} exists. Restore {0}, or delete {1} to create a new key pair",
          public_path.string(), private_path.string()));
}

Result<CertifiedKey> load_or_create_authority(const CredentialDirectory& paths) {
  if (!is_missing(paths.get_ca_certificate())) {
    return load_certified_key(paths.get_ca_certificate(), paths.get_ca_private_key());
  }
  Result<CertifiedKey> authority = create_certificate_authority("Voxcast");
  VOXCAST_RETURN_IF_ERROR(authority);
  VOXCAST_RETURN_IF_ERROR(
      save_certified_key(*authority, paths.get_ca_certificate(), paths.get_ca_private_key()));
  return authority;
}

// An operator replaces the certificates of nodes one by one. The others belong to no node, and
// would stop working when the earlier CA is removed.
bool is_from_earlier_authority(const NodeName& name, const std::filesystem::path& certificate_path,
                               const CertifiedKey& authority) {
  if (name != relay_issuer_name && name != rebroadcast_certificate_name) return false;
  const Result<std::string> pem = read_text_file(certificate_path);
  return pem && !is_issued_by(*pem, authority);
}

Status create_missing_token_keys(const CredentialDirectory& paths) {
  // A venue may supply only its shop's public key.
  if (is_missing(paths.get_ticket_public_key())) {
    const Result<TicketKeyPair> keys = create_ticket_key_pair();
    VOXCAST_RETURN_IF_ERROR(keys);
    VOXCAST_RETURN_IF_ERROR(write_file(paths.get_ticket_private_key(),
                                       as_byte_span(keys->private_key_pem), secret_file));
    VOXCAST_RETURN_IF_ERROR(
        write_file(paths.get_ticket_public_key(), as_byte_span(keys->public_key_pem)));
  }
  if (!is_missing(paths.get_resume_key())) return {};
  return write_file(paths.get_resume_key(), as_byte_span(create_resume_secret()), secret_file);
}

}  // namespace

Status issue_missing_credentials(const ClusterConfig& config) {
  const CredentialDirectory paths{config.credentials_directory};
  VOXCAST_RETURN_IF_ERROR(create_durable_directories(paths.directory));
  VOXCAST_RETURN_IF_ERROR(
      check_public_file_exists(paths.get_ca_certificate(), paths.get_ca_private_key()));
  VOXCAST_RETURN_IF_ERROR(
      check_public_file_exists(paths.get_ticket_public_key(), paths.get_ticket_private_key()));
  const Result<CertifiedKey> authority = load_or_create_authority(paths);
  VOXCAST_RETURN_IF_ERROR(authority);

  std::vector<CertificateRequest> requests = {
      {.role = Role::Operator, .name = operator_certificate_name},
      {.role = Role::Relay, .name = relay_issuer_name},
      {.role = Role::Rig, .name = rebroadcast_certificate_name}};
  for (const NodeConfig& node : config.nodes) requests.push_back(make_certificate_request(node));
  for (const CertificateRequest& request : requests) {
    const std::filesystem::path certificate_path = paths.get_certificate(request.name);
    const bool is_replaced = is_from_earlier_authority(request.name, certificate_path, *authority);
    if (!is_missing(certificate_path) && !is_replaced) continue;
    const Result<CertifiedKey> key = issue_certificate(*authority, request);
    VOXCAST_RETURN_IF_ERROR(key);
    VOXCAST_RETURN_IF_ERROR(create_durable_directories(certificate_path.parent_path()));
    VOXCAST_RETURN_IF_ERROR(
        save_certified_key(*key, certificate_path, paths.get_private_key(request.name)));
    if (is_replaced && request.name == relay_issuer_name) {
      fmt::print(stderr,
                 "Issued {} again under the new CA. Copy it to the control nodes, and restart each "
                 "enrolled relay with a new token from `voxcast node token`.\n",
                 certificate_path.parent_path().string());
    }
  }
  return create_missing_token_keys(paths);
}

Result<Credentials> load_node_credentials(const ClusterConfig& config,
                                          const CertificateIdentity& identity) {
  const CredentialDirectory paths{config.credentials_directory};
  const std::filesystem::path certificate_path = paths.get_certificate(identity.name);
  if (is_missing(certificate_path)) {
    return make_error(ErrorCode::NotFound,
                      certificate_path.string() + " does not exist; `voxcast init` issues it");
  }
  Result<Credentials> credentials = load_credentials(
      {paths.get_ca_certificate(), certificate_path, paths.get_private_key(identity.name)});
  VOXCAST_RETURN_IF_ERROR(credentials);
  const Result<CertificateIdentity> actual = verify_credentials(*credentials);
  VOXCAST_RETURN_IF_ERROR(actual);
  if (*actual == identity) return credentials;
  return make_error(ErrorCode::PermissionDenied,
                    fmt::format("{} is for {} \"{}\", expected {} \"{}\"",
                                certificate_path.string(), get_role_name(actual->role),
                                actual->name, get_role_name(identity.role), identity.name));
}

Result<std::string> sign_ticket(const ClusterConfig& config, const Ticket& ticket,
                                std::chrono::seconds lifetime) {
  const Result<std::string> private_key =
      read_text_file(CredentialDirectory{config.credentials_directory}.get_ticket_private_key());
  VOXCAST_RETURN_IF_ERROR(private_key);
  return issue_ticket(*private_key, ticket, std::chrono::system_clock::now() + lifetime,
                      config.ticket_audience);
}

}  // namespace voxcast
