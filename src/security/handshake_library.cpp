#include "security/handshake_library.h"

#include <openssl/core_dispatch.h>
#include <openssl/crypto.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <mutex>
#include <string_view>
#include <vector>

namespace voxcast {
namespace {

constexpr const char* provider_name = "voxcast-handshake";
constexpr std::size_t library_count = 32;
constexpr std::string_view algorithm_names[] = {
    // The cipher suite and its random numbers.
    "EC", "ECDSA", "ECDH", "X25519", "AES-128-GCM", "SHA2-256", "TLS1-PRF", "CTR-DRBG", "SEED-SRC",
    // OpenSSL compares certificates by their SHA-1 hash, and a CA may sign with the others.
    "SHA1", "RSA", "SHA2-384", "SHA2-512"};

// Only its tables are used, which are the same in every library context.
const OSSL_PROVIDER* get_default_provider() {
  static const OSSL_PROVIDER* const provider = OSSL_PROVIDER_try_load(nullptr, "default", 1);
  return provider;
}

bool is_needed(int operation, const OSSL_ALGORITHM& algorithm) {
  const std::string_view names = algorithm.algorithm_names;
  if (std::ranges::count(algorithm_names, names.substr(0, names.find(':'))) == 0) return false;
  return operation != OSSL_OP_DECODER ||
         std::strstr(algorithm.property_definition, "SubjectPublicKeyInfo") != nullptr;
}

std::vector<OSSL_ALGORITHM> select_algorithms(int operation) {
  std::vector<OSSL_ALGORITHM> table;
  int is_uncached = 0;
  for (const OSSL_ALGORITHM* algorithm =
           OSSL_PROVIDER_query_operation(get_default_provider(), operation, &is_uncached);
       algorithm != nullptr && algorithm->algorithm_names != nullptr; ++algorithm) {
    if (is_needed(operation, *algorithm)) table.push_back(*algorithm);
  }
  table.emplace_back();  // The terminator.
  return table;
}

const OSSL_ALGORITHM* query_operation(void*, int operation, int* is_uncached) {
  static const auto tables = [] {
    std::array<std::vector<OSSL_ALGORITHM>, OSSL_OP__HIGHEST + 1> result;
    for (int index = 0; index <= OSSL_OP__HIGHEST; ++index)
      result[index] = select_algorithms(index);
    return result;
  }();
  *is_uncached = 0;
  return operation <= OSSL_OP__HIGHEST ? tables[operation].data() : nullptr;
}

int get_capabilities(void*, const char* capability, OSSL_CALLBACK* callback, void* argument) {
  return OSSL_PROVIDER_get_capabilities(get_default_provider(), capability, callback, argument);
}

// The algorithms run with the state of a default provider in a library context of its own.
int initialize_provider(const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*,
                        const OSSL_DISPATCH** functions, void** provider_context) {
  static const OSSL_DISPATCH table[] = {
      {OSSL_FUNC_PROVIDER_QUERY_OPERATION, reinterpret_cast<void (*)()>(query_operation)},
      {OSSL_FUNC_PROVIDER_GET_CAPABILITIES, reinterpret_cast<void (*)()>(get_capabilities)},
      {}};
  const OSSL_PROVIDER* const provider = OSSL_PROVIDER_load(OSSL_LIB_CTX_new(), "default");
  if (provider == nullptr) return 0;
  *functions = table;
  *provider_context = OSSL_PROVIDER_get0_provider_ctx(provider);
  return 1;
}

}  // namespace

// The contexts are never freed, because every thread that used one refers to it until it exits.
OSSL_LIB_CTX* select_handshake_library() {
  static std::mutex mutex;
  static std::array<OSSL_LIB_CTX*, library_count> libraries{};
  static std::size_t next_index = 0;
  const std::scoped_lock lock(mutex);
  OSSL_LIB_CTX*& library = libraries[next_index++ % libraries.size()];
  if (library == nullptr) {
    library = OSSL_LIB_CTX_new();
    OSSL_PROVIDER_add_builtin(library, provider_name, initialize_provider);
    OSSL_PROVIDER_load(library, provider_name);
  }
  return library;
}

}  // namespace voxcast
