#include "security/handshake_library.h"

#include <gtest/gtest.h>

#include "security/openssl.h"

namespace voxcast {
namespace {

TEST(HandshakeLibrary, HasOnlyTheHandshakesAlgorithms) {
  OSSL_LIB_CTX* const library = select_handshake_library();
  using CipherPointer = OpenSslPointer<EVP_CIPHER, EVP_CIPHER_free>;
  EXPECT_TRUE(CipherPointer(EVP_CIPHER_fetch(library, "AES-128-GCM", nullptr)));
  EXPECT_FALSE(CipherPointer(EVP_CIPHER_fetch(library, "AES-128-CBC", nullptr)));
}

TEST(HandshakeLibrary, EachContextIsSeededSeparately) {
  OSSL_LIB_CTX* const first_library = select_handshake_library();
  OSSL_LIB_CTX* const second_library = select_handshake_library();
  ASSERT_NE(first_library, second_library);
  const KeyPointer first_key(EVP_PKEY_Q_keygen(first_library, nullptr, "X25519"));
  const KeyPointer second_key(EVP_PKEY_Q_keygen(second_library, nullptr, "X25519"));
  ASSERT_TRUE(first_key && second_key);
  EXPECT_EQ(EVP_PKEY_eq(first_key.get(), second_key.get()), 0);
}

}  // namespace
}  // namespace voxcast
