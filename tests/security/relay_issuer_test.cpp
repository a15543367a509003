#include "security/relay_issuer.h"

#include <gtest/gtest.h>

#include "security/join_token.h"
#include "security/openssl.h"
#include "security/test_cluster.h"

namespace voxcast {
namespace {

using std::chrono::hours;

struct RelayIssuerTest : testing::Test {
  CertifiedKey issue_proxy(const CertifiedKey& parent, const NodeName& name,
                           hours lifetime = hours(1)) const {
    return {*issue_proxy_certificate(parent, *derive_public_key(private_key), name, lifetime),
            private_key};
  }
  // Returns a certificate that the issuer has signed, with role as its OU.
  CertifiedKey issue_with_role(const char* role, bool is_proxy) const {
    const CertificatePointer certificate =
        *parse_certificate(issue_proxy(issuer, "enrolled-1").certificate_pem);
    X509_NAME* const subject = X509_get_subject_name(certificate.get());
    X509_NAME_ENTRY_free(X509_NAME_delete_entry(subject, 0));
    X509_NAME_add_entry_by_txt(subject, "OU", MBSTRING_UTF8,
                               as_byte_span(std::string_view(role)).data(), -1, 0, 0);
    if (!is_proxy) X509_EXTENSION_free(X509_delete_ext(certificate.get(), 0));
    X509_sign(certificate.get(), parse_private_key(issuer.private_key_pem)->get(), EVP_sha256());
    return {format_certificate(*certificate) + issuer.certificate_pem, private_key};
  }
  Result<CertificateIdentity> verify_key(const CertifiedKey& key) const {
    return verify_credentials({cluster.authority.certificate_pem, key});
  }

  TestCluster cluster;
  CertifiedKey issuer = *issue_certificate(cluster.authority, {Role::Relay, relay_issuer_name});
  std::string private_key = *generate_private_key();
};

TEST_F(RelayIssuerTest, GrantsOnlyTheRelayRoleAndEnrolledNames) {
  const auto identity = verify_key(issue_proxy(issuer, "enrolled-1"));
  ASSERT_TRUE(identity) << identity.error().message;
  EXPECT_EQ(*identity, (CertificateIdentity{Role::Relay, "enrolled-1"}));
  EXPECT_FALSE(verify_key(issue_proxy(issuer, "relay-1")));
  EXPECT_FALSE(verify_key(issue_proxy(issuer, "enrolled-1", hours(-1))));
  EXPECT_TRUE(verify_key(issue_with_role("relay", true)));
  EXPECT_FALSE(verify_key(issue_with_role("relay", false)));
  for (const char* role : {"operator", "control", "encoder", "rig", "archive"}) {
    EXPECT_FALSE(verify_key(issue_with_role(role, true))) << role;
    EXPECT_FALSE(verify_key(issue_with_role(role, false))) << role;
  }
}

TEST_F(RelayIssuerTest, NoOtherCertificateCanDelegate) {
  for (const CertifiedKey& parent :
       {cluster.create_credentials(Role::Relay).own, issue_proxy(issuer, "enrolled-1"),
        *issue_certificate(cluster.authority, {Role::Operator, relay_issuer_name})})
    EXPECT_FALSE(verify_key(issue_proxy(parent, "enrolled-2")));
}

TEST_F(RelayIssuerTest, ChainExpiresWithItsEarliestCertificate) {
  const auto issuer_expiry = *read_expiry_time(issuer.certificate_pem);
  EXPECT_LT(*read_expiry_time(issue_proxy(issuer, "enrolled-1").certificate_pem), issuer_expiry);
  EXPECT_EQ(*read_expiry_time(issue_proxy(issuer, "enrolled-1", hours(99'999)).certificate_pem),
            issuer_expiry);
}

TEST_F(RelayIssuerTest, JoinTokenRequiresTheIssuersSignature) {
  const JoinToken token{cluster.authority.certificate_pem, "europe",
                        std::chrono::sys_seconds(hours(9)), hours(2)};
  const std::string issuer_key = *derive_public_key(issuer.private_key_pem);
  const std::string text = *sign_join_token(token, issuer.private_key_pem);
  EXPECT_EQ(*verify_join_token(text, issuer_key), token);
  EXPECT_FALSE(verify_join_token(*sign_join_token(token, private_key), issuer_key));
  EXPECT_FALSE(verify_join_token(text.substr(0, text.size() - 4), issuer_key));
}

}  // namespace
}  // namespace voxcast
