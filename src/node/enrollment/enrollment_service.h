#pragma once

#include <nlohmann/json.hpp>

#include "config/cluster_config.h"
#include "security/join_token.h"
#include "transport/http.h"

namespace voxcast {

// On control nodes. Takes an EnrollmentRequest, and returns an EnrollmentResponse.
inline constexpr const char* enrollment_route = "/enroll";

struct EnrollmentRequest {
  std::string token;
  std::string public_key_pem;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EnrollmentRequest, token, public_key_pem)

struct EnrollmentResponse {
  std::string certificate_pem;
  std::string ca_certificate_pem;
  std::string ticket_public_key_pem;
  std::string resume_key;
  std::string config_toml;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EnrollmentResponse, certificate_pem, ca_certificate_pem,
                                   ticket_public_key_pem, resume_key, config_toml)

// Sets token.ca_certificate_pem, and signs token with the cluster's relay issuer.
Result<std::string> issue_join_token(const ClusterConfig& config, JoinToken token);

// Accepts an expired token only from the relay that holds a valid certificate for the same key.
Result<std::string> serve_enrollment(const ClusterConfig& config, const HttpRequest& request);

}  // namespace voxcast
