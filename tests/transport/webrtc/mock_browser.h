#pragma once

#include <openssl/srtp.h>

#include <thread>

#include "security/openssl.h"
#include "transport/webrtc/big_endian.h"
#include "transport/webrtc/sctp_packet.h"

namespace voxcast {

// Returns a packet of one chunk, whose value is words followed by tail.
inline Bytes make_sctp_packet(SctpChunkType type, std::initializer_list<std::uint32_t> words,
                              std::string_view tail = "", std::uint8_t flags = 0) {
  Bytes packet;
  start_sctp_packet(packet, 1, type, flags);
  for (const std::uint32_t word : words) append_big_endian<std::uint32_t>(packet, word);
  ByteWriter(packet).write_bytes(as_byte_span(tail));
  finish_sctp_packet(packet);
  return packet;
}

inline Bytes make_data_packet(std::uint32_t tsn, std::string_view message,
                              std::uint32_t protocol = sctp_binary_protocol,
                              std::uint8_t flags = sctp_first_fragment_flag |
                                                   sctp_last_fragment_flag) {
  return make_sctp_packet(SctpChunkType::Data, {tsn, 0, protocol}, message, flags);
}

// Returns a STUN binding request with the transaction id of RFC 5769.
inline Bytes make_binding_request(std::string_view username = "voxcast:abcd",
                                  std::size_t size = 100) {
  Bytes request;
  append_big_endian<std::uint16_t>(request, 1);
  append_big_endian<std::uint16_t>(request, size - 20);
  for (const std::uint32_t word : {0x2112a442U, 0xb7e7a701, 0xbc34d686, 0xfa87dfae}) {
    append_big_endian<std::uint32_t>(request, word);
  }
  append_big_endian<std::uint16_t>(request, 6);
  append_big_endian<std::uint16_t>(request, username.size());
  ByteWriter(request).write_bytes(as_byte_span(username));
  request.resize(size);
  return request;
}

// OpenSSL's own DTLS client, with its own retransmissions. It sends one record in each datagram.
class MockBrowser {
 public:
  // hello_padding_size above 1,100 fragments the ClientHello, as a post-quantum key share does.
  explicit MockBrowser(std::size_t hello_padding_size = 1300) {
    SSL_set_bio(ssl_.get(), input_, output_);
    SSL_set_options(ssl_.get(), SSL_OP_NO_QUERY_MTU);
    SSL_set_mtu(ssl_.get(), 1100);
    SSL_set_tlsext_use_srtp(ssl_.get(), "SRTP_AES128_CM_SHA1_80:SRTP_AEAD_AES_128_GCM");
    const Bytes protocols(hello_padding_size, 1);
    SSL_set_alpn_protos(ssl_.get(), protocols.data(), protocols.size());
    DTLS_set_timer_cb(ssl_.get(), [](SSL*, unsigned) { return retransmission_timeout_us; });
    SSL_set_connect_state(ssl_.get());
    SSL_do_handshake(ssl_.get());
  }

  void handle_datagram(ByteSpan datagram) {
    BIO_write(input_, datagram.data(), static_cast<int>(datagram.size()));
    Bytes packet(2000);
    const int size = SSL_read(ssl_.get(), packet.data(), static_cast<int>(packet.size()));
    if (size > 0) sctp_packets.emplace_back(packet.begin(), packet.begin() + size);
  }

  std::vector<Bytes> take_datagrams() {
    Bytes records(BIO_pending(output_));
    BIO_read(output_, records.data(), static_cast<int>(records.size()));
    std::vector<Bytes> datagrams;
    for (auto record = records.begin(); record != records.end();
         record += std::ssize(datagrams.back())) {
      datagrams.emplace_back(record, record + 13 + boost::endian::load_big_u16(&record[11]));
    }
    return datagrams;
  }

  // OpenSSL's timer reads the wall clock.
  void retransmit_flight() {
    std::this_thread::sleep_for(std::chrono::microseconds(retransmission_timeout_us));
    DTLSv1_handle_timeout(ssl_.get());
  }

  void send_packet(ByteSpan packet) {
    SSL_write(ssl_.get(), packet.data(), static_cast<int>(packet.size()));
  }
  bool is_connected() const { return SSL_is_init_finished(ssl_.get()); }
  SSL* get_ssl() { return ssl_.get(); }

  std::vector<Bytes> sctp_packets;

 private:
  static constexpr unsigned retransmission_timeout_us = 100'000;

  SslContextPointer context_{SSL_CTX_new(DTLS_client_method())};
  SslPointer ssl_{SSL_new(context_.get())};
  BIO* input_ = BIO_new(BIO_s_mem());
  BIO* output_ = BIO_new(BIO_s_mem());
};

}  // namespace voxcast
