#include <gmock/gmock.h>
#include <openssl/x509v3.h>

#include "runtime/file.h"
#include "runtime/temporary_directory.h"
#include "security/openssl.h"
#include "security/test_cluster.h"
#include "security/tls_context.h"

namespace voxcast {
namespace {

using testing::HasSubstr;

struct CredentialsTest : testing::Test {
  Result<Credentials> save_and_load(const CertifiedKey& own) {
    EXPECT_TRUE(write_file(paths.ca_certificate, as_byte_span(cluster.authority.certificate_pem)));
    EXPECT_TRUE(save_certified_key(own, paths.certificate, paths.private_key));
    return load_credentials(paths);
  }

  TestCluster cluster;
  CertifiedKey rig = cluster.create_credentials(Role::Rig, {"::1", "127.0.0.1", "rig.example"}).own;
  TemporaryDirectory directory;
  CredentialPaths paths{directory / "ca.crt", directory / "node.crt", directory / "node.key"};
};

std::string convert_to_windows_text(const std::string& text) {
  std::string result = "\xEF\xBB\xBF";
  for (const char character : text)
    result += character == '\n' ? "\r\n" : std::string(1, character);
  return result;
}

TEST_F(CredentialsTest, KeepsRoleAndNameAndProtectsTheKey) {
  EXPECT_EQ(*verify_credentials(*save_and_load(rig)), (CertificateIdentity{Role::Rig, "rig-1"}));
  EXPECT_EQ(std::filesystem::status(paths.private_key).permissions(), std::filesystem::perms(0600));
}

TEST_F(CredentialsTest, TrustsEveryAuthorityOfTheFile) {
  const TestCluster next_cluster;
  const std::string both =
      next_cluster.authority.certificate_pem + cluster.authority.certificate_pem;
  EXPECT_TRUE(verify_credentials({both, rig}));
  EXPECT_TRUE(verify_credentials({both, next_cluster.create_credentials(Role::Rig).own}));
  EXPECT_FALSE(verify_credentials({both, TestCluster().create_credentials(Role::Rig).own}));
  const auto context = create_cluster_context(TLS_method(), {both});
  EXPECT_EQ(sk_X509_OBJECT_num(X509_STORE_get0_objects(SSL_CTX_get_cert_store(context->get()))), 2);
}

TEST_F(CredentialsTest, AcceptsCrlfAndABom) {
  EXPECT_TRUE(save_and_load({convert_to_windows_text(rig.certificate_pem),
                             convert_to_windows_text(rig.private_key_pem)}));
}

TEST_F(CredentialsTest, RefusesForeignExpiredMismatchedAndSwappedFiles) {
  const CertifiedKey foreign = TestCluster().create_credentials(Role::Rig).own;
  const CertifiedKey expired =
      *issue_certificate(cluster.authority, {Role::Rig, "rig-2", {}, std::chrono::days(-1)});
  EXPECT_THAT(save_and_load(foreign).error().message, HasSubstr("not valid under the cluster CA"));
  EXPECT_THAT(save_and_load(expired).error().message, HasSubstr("expired"));
  EXPECT_THAT(save_and_load({rig.certificate_pem, foreign.private_key_pem}).error().message,
              HasSubstr("does not belong"));
  EXPECT_THAT(save_and_load({rig.private_key_pem, rig.certificate_pem}).error().message,
              testing::EndsWith("node.crt: expected a certificate in PEM: no start line"));
}

TEST_F(CredentialsTest, OnlyTheAuthorityMaySignCertificates) {
  EXPECT_EQ(X509_check_ca(parse_certificate(cluster.authority.certificate_pem)->get()), 1);
  EXPECT_EQ(X509_check_ca(parse_certificate(rig.certificate_pem)->get()), 0);
}

TEST_F(CredentialsTest, RefusesAViewerRoleAndAnInvalidName) {
  EXPECT_FALSE(issue_certificate(cluster.authority, {Role::Viewer, "viewer"}));
  EXPECT_FALSE(issue_certificate(cluster.authority, {Role::Rig, ""}));
  EXPECT_FALSE(
      issue_certificate(cluster.authority, {Role::Rig, std::string(max_name_size + 1, 'a')}));
}

}  // namespace
}  // namespace voxcast
