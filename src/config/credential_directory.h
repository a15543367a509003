#pragma once

#include <filesystem>

#include "core/identity.h"

namespace voxcast {

// Certificates that `voxcast init` issues besides those of the configured nodes.
inline constexpr const char* operator_certificate_name = "operator";
inline constexpr const char* rebroadcast_certificate_name = "rebroadcast";

// The files in ClusterConfig::credentials_directory.
struct CredentialDirectory {
  std::filesystem::path directory;

  std::filesystem::path get_ca_certificate() const { return directory / "ca.crt"; }
  std::filesystem::path get_ca_private_key() const { return directory / "ca.key"; }
  std::filesystem::path get_certificate(const NodeName& name) const {
    return directory / name / "node.crt";
  }
  std::filesystem::path get_private_key(const NodeName& name) const {
    return directory / name / "node.key";
  }
  std::filesystem::path get_ticket_private_key() const { return directory / "ticket.key"; }
  std::filesystem::path get_ticket_public_key() const { return directory / "ticket.pub"; }
  // Shared by the relays, which sign and verify resume tokens with it.
  std::filesystem::path get_resume_key() const { return directory / "resume.key"; }
  // For an ApiTokenStore. No node's name has a dot.
  std::filesystem::path get_api_tokens() const { return directory / "api.tokens"; }
  // A ticket for every stage, which `voxcast up` writes for `voxcast watch`.
  std::filesystem::path get_demo_ticket() const { return directory / "demo.ticket"; }
};

}  // namespace voxcast
