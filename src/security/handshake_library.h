#pragma once

#include <openssl/types.h>

namespace voxcast {

// Returns an OpenSSL library context with only the algorithms that a DTLS handshake needs. They are
// the default provider's own implementations.
//
// For each certificate that it parses, OpenSSL 3.0 enumerates every algorithm of the context, which
// is otherwise a quarter of a client's handshake. Successive calls return different contexts, since
// threads that share one contend for its locks.
OSSL_LIB_CTX* select_handshake_library();

}  // namespace voxcast
