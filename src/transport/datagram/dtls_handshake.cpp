#include "transport/datagram/dtls_handshake.h"

#include <openssl/err.h>
#include <openssl/srtp.h>

#include <algorithm>
#include <limits>

#include <fmt/format.h>

#include "security/handshake_library.h"
#include "security/node_protocol.h"
#include "security/tls_context.h"
#include "transport/connection_limits.h"

namespace voxcast {
namespace {

// Three suffice unless a certificate has dozens of alternative names.
constexpr std::uint64_t max_handshake_datagram_count = 12;
// Includes a browser's retransmissions.
constexpr std::uint64_t max_webrtc_datagram_count = 32;
// Bounds the size of the answer to a ClientHello, apart from the certificate.
constexpr std::size_t server_flight_overhead_size = 400;

DtlsHandshake& get_handshake(BIO* bio) { return *static_cast<DtlsHandshake*>(BIO_get_data(bio)); }

ByteSpan get_records(ByteSpan datagram) {
  return is_webrtc_datagram(datagram) ? datagram : datagram.subspan(datagram_header_size);
}

// Returns the header of the handshake message in the first record, if that is not encrypted.
ByteSpan get_message_header(ByteSpan datagram) {
  constexpr std::size_t epoch_offset = 3;
  const ByteSpan record = get_records(datagram);
  if (record.size() < DTLS1_RT_HEADER_LENGTH + DTLS1_HM_HEADER_LENGTH ||
      record[0] != SSL3_RT_HANDSHAKE || boost::endian::load_big_u16(&record[epoch_offset]) != 0) {
    return {};
  }
  return record.subspan(DTLS1_RT_HEADER_LENGTH, DTLS1_HM_HEADER_LENGTH);
}

}  // namespace

class DtlsContext {
 public:
  explicit DtlsContext(SslContextPointer context)
      : context_(std::move(context)), bio_method_(BIO_meth_new(BIO_TYPE_SOURCE_SINK, "datagrams")) {
    SSL_CTX_set_options(context_.get(), SSL_OP_NO_QUERY_MTU);
    SSL_CTX_set_cookie_generate_cb(context_.get(), DtlsHandshake::generate_cookie);
    SSL_CTX_set_cookie_verify_cb(context_.get(), DtlsHandshake::verify_cookie);
    BIO_meth_set_read(bio_method_.get(), DtlsHandshake::read_from_bio);
    BIO_meth_set_write(bio_method_.get(), DtlsHandshake::write_to_bio);
    BIO_meth_set_ctrl(bio_method_.get(), [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH;
    });
  }

  X509_VERIFY_PARAM* get_verify_parameters() const { return SSL_CTX_get0_param(context_.get()); }

  SslPointer create_ssl(DtlsHandshake& handshake) const {
    SslPointer ssl(SSL_new(context_.get()));
    BIO* const bio = BIO_new(bio_method_.get());
    BIO_set_data(bio, &handshake);
    BIO_set_init(bio, 1);
    SSL_set_bio(ssl.get(), bio, bio);
    SSL_set_mtu(ssl.get(), max_datagram_size - datagram_header_size);
    DTLS_set_timer_cb(ssl.get(),
                      [](SSL*, unsigned) { return std::numeric_limits<unsigned>::max(); });
    return ssl;
  }

  const X509* get_certificate() const { return SSL_CTX_get0_certificate(context_.get()); }

  std::size_t get_certificate_size() const {
    constexpr int length_field_size = 3;
    std::size_t size = get_certificate() ? i2d_X509(get_certificate(), nullptr) : 0;
    STACK_OF(X509)* chain = nullptr;
    SSL_CTX_get0_chain_certs(context_.get(), &chain);
    for (int index = 0; index < sk_X509_num(chain); ++index)
      size += length_field_size + i2d_X509(sk_X509_value(chain, index), nullptr);
    return size;
  }

 private:
  SslContextPointer context_;
  OpenSslPointer<BIO_METHOD, BIO_meth_free> bio_method_;
};

Result<std::shared_ptr<const DtlsContext>> create_dtls_context(const Credentials& credentials) {
  auto context = create_cluster_context(DTLS_method(), credentials, select_handshake_library());
  VOXCAST_RETURN_IF_ERROR(context);
  negotiate_node_protocol(**context);
  // One choice of each algorithm keeps every flight within one datagram.
  if (!SSL_CTX_set_min_proto_version(context->get(), DTLS1_2_VERSION) ||
      !SSL_CTX_set_cipher_list(context->get(), "ECDHE-ECDSA-AES128-GCM-SHA256") ||
      !SSL_CTX_set1_sigalgs_list(context->get(), "ECDSA+SHA256") ||
      SSL_CTX_set_tlsext_use_srtp(context->get(), "SRTP_AEAD_AES_128_GCM") != 0) {
    return make_openssl_error(ErrorCode::Unavailable, "cannot configure DTLS-SRTP");
  }
  return std::make_shared<const DtlsContext>(*std::move(context));
}

void set_verification_time(const DtlsContext& context, std::chrono::system_clock::time_point time) {
  X509_VERIFY_PARAM_set_time(context.get_verify_parameters(),
                             std::chrono::system_clock::to_time_t(time));
}

bool has_single_datagram_flight(const DtlsContext& context) {
  return context.get_certificate_size() + server_flight_overhead_size <= max_datagram_size;
}

std::string format_certificate_fingerprint(const DtlsContext& context) {
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  X509_digest(context.get_certificate(), EVP_sha256(), digest.data(), nullptr);
  return fmt::format("sha-256 {:02X}", fmt::join(digest, ":"));
}

bool is_client_hello(ByteSpan datagram) {
  constexpr std::size_t fragment_offset_offset = 6;
  const ByteSpan header = get_message_header(datagram);
  return !header.empty() && header[0] == SSL3_MT_CLIENT_HELLO &&
         boost::endian::load_big_u24(&header[fragment_offset_offset]) == 0;
}

std::uint16_t get_handshake_message_index(ByteSpan datagram) {
  constexpr std::size_t message_seq_offset = 4;
  const ByteSpan header = get_message_header(datagram);
  return header.empty() ? 0 : boost::endian::load_big_u16(&header[message_seq_offset]);
}

DtlsHandshake::DtlsHandshake(const DtlsContext& context, std::optional<Role> expected_role,
                             DtlsFraming framing)
    : expected_role_(expected_role), framing_(framing), ssl_(context.create_ssl(*this)) {
  if (framing == DtlsFraming::WebRtc) {
    SSL_set_verify(ssl_.get(), SSL_VERIFY_NONE, nullptr);
    // A browser checks only the fingerprint that it has fetched, so a renewal must not change it.
    SSL_set_cert_cb(ssl_.get(), nullptr, nullptr);
  }
  if (expected_role) {
    session_id_ = generate_random_number<DatagramSessionId>() & ~node_session_flag;
    if (SSL_get_certificate(ssl_.get())) session_id_ |= node_session_flag;
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

bool DtlsHandshake::check_cookie(const DatagramHeader& header, ByteSpan datagram,
                                 std::span<const Cookie> valid_cookies) {
  session_id_ = header.session_id;
  valid_cookies_ = valid_cookies;
  const ByteSpan records = get_records(datagram);
  input_queue_ = {Bytes(records.begin(), records.end())};
  flight_.clear();
  next_send_index_ = 0;
  const OpenSslPointer<BIO_ADDR, BIO_ADDR_free> unused_address(BIO_ADDR_new());
  const bool has_valid_cookie = DTLSv1_listen(ssl_.get(), unused_address.get()) == 1;
  ERR_clear_error();
  valid_cookies_ = {};
  // By now the client has sent two ClientHellos, and the server one HelloVerifyRequest.
  next_receive_index_ = 2;
  next_send_index_ = 1;
  return has_valid_cookie;
}

DtlsHandshake::Input DtlsHandshake::queue_datagram(const DatagramHeader& header,
                                                   ByteSpan datagram) {
  if (framing_ == DtlsFraming::WebRtc) {
    if (answered_datagram_count_ > 0 && is_client_hello(datagram)) return Input::Duplicate;
    if (next_receive_index_ >= max_webrtc_datagram_count) return Input::Ignored;
  } else if (header.index + 1 == answered_datagram_count_) {
    return Input::Duplicate;
  } else if (header.index != next_receive_index_ || header.index >= max_handshake_datagram_count) {
    return Input::Ignored;
  }
  session_id_ = header.session_id;
  ++next_receive_index_;
  const ByteSpan records = get_records(datagram);
  input_queue_.emplace_back(records.begin(), records.end());
  return Input::Queued;
}

Status DtlsHandshake::advance_handshake(DatagramSink& sink, const SocketAddress& destination) {
  std::vector<Bytes> previous_flight = std::exchange(flight_, {});
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl_.get());
  const bool has_failed = result != 1 && SSL_get_error(ssl_.get(), result) != SSL_ERROR_WANT_READ;
  if (flight_.empty()) {
    flight_ = std::move(previous_flight);
  } else {
    // A DTLS server discards the padding as invalid records.
    if (next_receive_index_ == 0 && flight_.front().size() < padded_hello_size) {
      flight_.front().resize(padded_hello_size);
    }
    answered_datagram_count_ = next_receive_index_;
    send_flight(sink, destination);
  }
  if (!has_failed) return {};
  const Error error = make_openssl_error(ErrorCode::PermissionDenied, "DTLS handshake failed");
  VOXCAST_RETURN_IF_ERROR(check_peer_certificate(*ssl_));
  return error;
}

void DtlsHandshake::send_flight(DatagramSink& sink, const SocketAddress& destination) const {
  for (const Bytes& datagram : flight_) sink.send_datagram(destination, datagram);
}

bool DtlsHandshake::is_complete() const { return SSL_is_init_finished(ssl_.get()); }

bool DtlsHandshake::has_keys() const {
  // A client has its keys once it has sent Finished. SSL_get_state() would tell the same, but its
  // numbers differ between the versions of OpenSSL 3 that may be loaded.
  std::uint8_t unused_byte = 0;
  return is_complete() || (expected_role_ && SSL_get_finished(ssl_.get(), &unused_byte, 1) > 0);
}

Result<SrtpSessionParameters> DtlsHandshake::export_session(
    const SocketAddress& peer_address) const {
  const auto peer = verify_peer_role(*ssl_, expected_role_);
  VOXCAST_RETURN_IF_ERROR(peer);
  VOXCAST_RETURN_IF_ERROR(check_node_protocol(*ssl_, *peer));

  struct {  // RFC 5764, section 4.2.
    AesGcm::Key client_key, server_key;
    AesGcm::Nonce client_salt, server_salt;
  } material{};
  constexpr std::string_view label = "EXTRACTOR-dtls_srtp";
  if (!SSL_get_selected_srtp_profile(ssl_.get()) ||
      SSL_export_keying_material(ssl_.get(), reinterpret_cast<std::uint8_t*>(&material),
                                 sizeof(material), label.data(), label.size(), nullptr, 0,
                                 0) != 1) {
    return make_openssl_error(ErrorCode::PermissionDenied, "the peer did not negotiate SRTP");
  }
  SrtpSessionParameters parameters{.session_id = session_id_,
                                   .is_outgoing = expected_role_.has_value(),
                                   .peer_address = peer_address,
                                   .peer = *peer,
                                   .send_key = {material.client_key, material.client_salt},
                                   .receive_key = {material.server_key, material.server_salt}};
  if (!parameters.is_outgoing) {
    std::swap(parameters.send_key, parameters.receive_key);
    parameters.final_flight = flight_.back();
  }
  return parameters;
}

int DtlsHandshake::read_from_bio(BIO* bio, char* buffer, int capacity) {
  std::vector<Bytes>& queue = get_handshake(bio).input_queue_;
  BIO_clear_retry_flags(bio);
  if (queue.empty()) {
    BIO_set_retry_read(bio);
    return -1;
  }
  const int size = std::min(capacity, static_cast<int>(queue.front().size()));
  std::copy_n(queue.front().begin(), size, buffer);
  queue.erase(queue.begin());
  return size;
}

int DtlsHandshake::write_to_bio(BIO* bio, const char* records, int size) {
  DtlsHandshake& handshake = get_handshake(bio);
  std::vector<Bytes>& flight = handshake.flight_;
  if (flight.empty() || flight.back().size() + size > max_datagram_size) {
    if (handshake.framing_ == DtlsFraming::WebRtc) {
      flight.emplace_back();
    } else {
      write_datagram_header(
          {DatagramType::Handshake, handshake.session_id_, handshake.next_send_index_++},
          flight.emplace_back(datagram_header_size));
    }
  }
  flight.back().insert(flight.back().end(), records, records + size);
  return size;
}

int DtlsHandshake::generate_cookie(SSL* ssl, unsigned char* cookie, unsigned* size) {
  const std::span<const Cookie> valid_cookies = get_handshake(SSL_get_rbio(ssl)).valid_cookies_;
  if (valid_cookies.empty()) return 0;
  std::ranges::copy(valid_cookies.front(), cookie);
  *size = sizeof(Cookie);
  return 1;
}

int DtlsHandshake::verify_cookie(SSL* ssl, const unsigned char* cookie, unsigned size) {
  const std::span<const Cookie> valid_cookies = get_handshake(SSL_get_rbio(ssl)).valid_cookies_;
  // In advance_handshake(), OpenSSL asks again about the ClientHello that check_cookie() accepted.
  if (valid_cookies.empty()) return 1;
  return std::ranges::any_of(valid_cookies, [&](const Cookie& valid_cookie) {
    return is_equal_in_constant_time(valid_cookie, {cookie, size});
  });
}

}  // namespace voxcast
