#pragma once

#include <vector>

#include "security/openssl.h"
#include "transport/datagram/dtls_context.h"
#include "transport/datagram/srtp_session.h"

namespace voxcast {

enum class DtlsFraming : std::uint8_t {
  Native,  // Each datagram starts with a DatagramHeader.
  WebRtc,  // Bare records, from a client whose certificate is not requested.
};

// True if a handshake datagram of either framing starts with the first fragment of a ClientHello,
// which may still be malformed.
bool is_client_hello(ByteSpan datagram);
// Returns the message_seq of a handshake datagram's first record: 1 for a hello with a cookie.
std::uint16_t get_handshake_message_index(ByteSpan datagram);

// One side of a DTLS 1.2 handshake that yields SRTP keys (RFC 5764).
//
// OpenSSL's retransmission timer reads the wall clock, so it is not used. Instead, the datagrams of
// a handshake are numbered and reach OpenSSL once each, in order. The client repeats its last
// flight on a timer, and the server repeats its own when it receives that duplicate. A browser's
// datagrams have no number, so OpenSSL gets all of them except a repeated ClientHello.
class DtlsHandshake {
 public:
  enum class Input { Queued, Duplicate, Ignored };
  using Cookie = std::array<std::uint8_t, 16>;

  // With expected_role, the role that the server must have, this is the client side.
  DtlsHandshake(const DtlsContext& context, std::optional<Role> expected_role,
                DtlsFraming framing = DtlsFraming::Native);
  DtlsHandshake(const DtlsHandshake&) = delete;
  DtlsHandshake& operator=(const DtlsHandshake&) = delete;

  // Server: returns true if datagram is a ClientHello with one of valid_cookies. Otherwise the
  // flight is empty or offers the first cookie. May be called again, for any client, until
  // advance_handshake().
  bool check_cookie(const DatagramHeader& header, ByteSpan datagram,
                    std::span<const Cookie> valid_cookies);

  // Cheap. Duplicate means that the peer repeated the datagram that the current flight answers.
  Input queue_datagram(const DatagramHeader& header, ByteSpan datagram);
  // Runs the public-key operations for the queued input, and sends the reply or the alert, if any.
  Status advance_handshake(DatagramSink& sink, const SocketAddress& destination);
  void send_flight(DatagramSink& sink, const SocketAddress& destination) const;

  DatagramSessionId get_session_id() const { return session_id_; }
  bool is_complete() const;
  // A client has the keys, and has authenticated the server, one round trip before it is complete.
  bool has_keys() const;
  // Requires has_keys(). Fails if the peer has the wrong role or node protocol version.
  Result<SrtpSessionParameters> export_session(const SocketAddress& peer_address) const;
  // No other method may be called afterwards, and the caller must replace the connection's BIO.
  SslPointer release_ssl() { return std::move(ssl_); }

 private:
  friend class DtlsContext;

  static int read_from_bio(BIO* bio, char* buffer, int capacity);
  static int write_to_bio(BIO* bio, const char* records, int size);
  static int generate_cookie(SSL* ssl, unsigned char* cookie, unsigned* size);
  static int verify_cookie(SSL* ssl, const unsigned char* cookie, unsigned size);

  std::optional<Role> expected_role_;
  DtlsFraming framing_;
  DatagramSessionId session_id_ = 0;
  std::span<const Cookie> valid_cookies_;  // During check_cookie().
  std::vector<Bytes> input_queue_;         // Without headers.
  std::vector<Bytes> flight_;              // With headers.
  std::uint64_t next_receive_index_ = 0;
  std::uint64_t answered_datagram_count_ = 0;
  std::uint64_t next_send_index_ = 0;
  SslPointer ssl_;
};

}  // namespace voxcast
