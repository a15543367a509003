#include "node/enrollment/enrollment_service.h"

#include <spdlog/spdlog.h>

#include "config/config_file.h"
#include "config/credential_directory.h"
#include "control/json_types.h"
#include "node/provisioning.h"
#include "runtime/file.h"
#include "security/relay_issuer.h"

namespace voxcast {
namespace {

Result<EnrollmentResponse> load_shared_files(const ClusterConfig& config) {
  const CredentialDirectory paths{config.credentials_directory};
  const Result<std::string> ticket_key = read_text_file(paths.get_ticket_public_key());
  VOXCAST_RETURN_IF_ERROR(ticket_key);
  const Result<std::string> resume_key = read_text_file(paths.get_resume_key());
  VOXCAST_RETURN_IF_ERROR(resume_key);
  return EnrollmentResponse{.ticket_public_key_pem = *ticket_key,
                            .resume_key = *resume_key,
                            .config_toml = format_config(config)};
}

}  // namespace

Result<std::string> issue_join_token(const ClusterConfig& config, JoinToken token) {
  const auto issuer = load_node_credentials(config, {Role::Relay, relay_issuer_name});
  VOXCAST_RETURN_IF_ERROR(issuer);
  token.ca_certificate_pem = issuer->ca_certificate_pem;
  return sign_join_token(token, issuer->own.private_key_pem);
}

Result<std::string> serve_enrollment(const ClusterConfig& config, const HttpRequest& request) {
  const auto body = convert_json(
      request.body, [](const nlohmann::json& json) { return json.get<EnrollmentRequest>(); });
  VOXCAST_RETURN_IF_ERROR(body);
  const auto issuer = load_node_credentials(config, {Role::Relay, relay_issuer_name});
  Result<EnrollmentResponse> response = issuer ? load_shared_files(config) : issuer.error();
  // Another control node may have the files.
  if (!response) return make_error(ErrorCode::Unavailable, response.error().message);

  const Result<std::string> issuer_key = derive_public_key(issuer->own.private_key_pem);
  VOXCAST_RETURN_IF_ERROR(issuer_key);
  const Result<JoinToken> token = verify_join_token(body->token, *issuer_key);
  VOXCAST_RETURN_IF_ERROR(token);
  const Result<NodeName> name = derive_enrolled_name(body->public_key_pem);
  VOXCAST_RETURN_IF_ERROR(name);
  const bool is_renewal = request.peer_role == Role::Relay && request.peer_name == *name;
  const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  if (!is_renewal && now >= token->expiry_time) {
    return make_error(ErrorCode::PermissionDenied,
                      "the join token has expired; `voxcast node token` issues another");
  }

  const Result<std::string> certificate = issue_proxy_certificate(
      issuer->own, body->public_key_pem, *name, token->certificate_lifetime);
  VOXCAST_RETURN_IF_ERROR(certificate);
  response->certificate_pem = *certificate;
  response->ca_certificate_pem = issuer->ca_certificate_pem;
  spdlog::info("issued a certificate for relay {}", *name);
  return dump_json(*response);
}

}  // namespace voxcast
