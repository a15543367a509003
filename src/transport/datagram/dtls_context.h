#pragma once

#include <memory>

#include "security/credentials.h"

namespace voxcast {

// Parsed credentials and DTLS settings. Any number of endpoints, on any threads, may share one,
// but concurrent handshakes are faster with one for each thread.
class DtlsContext;

Result<std::shared_ptr<const DtlsContext>> create_dtls_context(const Credentials& credentials);
// False if the certificate is so large that the answer to a ClientHello may take two datagrams.
bool has_single_datagram_flight(const DtlsContext& context);
// Later handshakes check certificates against time instead of the system clock. Not thread-safe.
void set_verification_time(const DtlsContext& context, std::chrono::system_clock::time_point time);
// Returns the SHA-256 hash of the certificate in the notation of SDP (RFC 8122).
std::string format_certificate_fingerprint(const DtlsContext& context);

}  // namespace voxcast
