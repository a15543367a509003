#include "security/node_signature.h"

#include <ranges>

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(NodeSignature, IdentifiesTheSignerOnlyForTheSameTextAndATrustedAuthority) {
  const CertifiedKey authority = *create_certificate_authority("cluster");
  const CertifiedKey other_authority = *create_certificate_authority("cluster");
  const std::string signature =
      *sign_document(*issue_certificate(authority, {Role::Control, "control-1"}), "text");
  const auto signer = verify_document(authority.certificate_pem, "text", signature);
  ASSERT_TRUE(signer);
  EXPECT_TRUE(*signer == (CertificateIdentity{Role::Control, "control-1"}));
  EXPECT_FALSE(verify_document(authority.certificate_pem, "other text", signature));
  EXPECT_FALSE(verify_document(other_authority.certificate_pem, "text", signature));
  for (const std::size_t size : std::views::iota(std::size_t{0}, signature.size()))
    EXPECT_FALSE(verify_document(authority.certificate_pem, "text", signature.substr(0, size)));
}

TEST(NodeSignature, ASignerThatIsRememberedIsStillChecked) {
  const CertifiedKey authority = *create_certificate_authority("cluster");
  const CertifiedKey own = *issue_certificate(authority, {Role::Control, "control-1"});
  const DocumentSigner signer = make_document_signer({authority.certificate_pem, own});
  const CertifiedKey foreign =
      *issue_certificate(*create_certificate_authority("cluster"), {Role::Control, "control-1"});
  const CertifiedKey expired =
      *issue_certificate(authority, {Role::Control, "control-1", {}, std::chrono::days(-1)});
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(signer.verify_text("text", *signer.sign_text("text")));
    EXPECT_FALSE(signer.verify_text("other text", *signer.sign_text("text")));
    EXPECT_FALSE(signer.verify_text("text", *sign_document(foreign, "text")));
    EXPECT_FALSE(signer.verify_text("text", *sign_document(expired, "text")));
  }
}

}  // namespace
}  // namespace voxcast
