#include "transport/webrtc/dtls_record_layer.h"

#include <openssl/err.h>

#include <boost/endian/conversion.hpp>

namespace voxcast {
namespace {

using boost::endian::load_big_u16;

constexpr std::size_t length_offset = 11;
constexpr std::size_t min_record_size =
    DTLS1_RT_HEADER_LENGTH + EVP_GCM_TLS_EXPLICIT_IV_LEN + EVP_GCM_TLS_TAG_LEN;

}  // namespace

DtlsRecordLayer::DtlsRecordLayer(SslPointer ssl, DatagramSink& sink,
                                 const SocketAddress& peer_address)
    : ssl_(std::move(ssl)), sink_(sink), peer_address_(peer_address) {
  BIO_set_mem_eof_return(input_, -1);
  SSL_set_bio(ssl_.get(), input_, output_);
}

void DtlsRecordLayer::send_record(ByteSpan plaintext) {
  if (SSL_write(ssl_.get(), plaintext.data(), static_cast<int>(plaintext.size())) <= 0) {
    ERR_clear_error();
  }
  flush_output();
}

void DtlsRecordLayer::send_close_alert() {
  if (SSL_shutdown(ssl_.get()) < 0) ERR_clear_error();
  flush_output();
}

void DtlsRecordLayer::set_input(ByteSpan datagram) {
  BIO_reset(input_);
  while (datagram.size() >= DTLS1_RT_HEADER_LENGTH) {
    const std::size_t size = DTLS1_RT_HEADER_LENGTH + load_big_u16(&datagram[length_offset]);
    if (size > datagram.size()) return;
    // OpenSSL closes the connection on a record that is too short to be authentic.
    if (size >= min_record_size) BIO_write(input_, datagram.data(), static_cast<int>(size));
    datagram = datagram.subspan(size);
  }
}

ByteSpan DtlsRecordLayer::read_record(MutableByteSpan buffer) {
  ERR_clear_error();
  const int size = SSL_read(ssl_.get(), buffer.data(), static_cast<int>(buffer.size()));
  if (size <= 0 && SSL_get_error(ssl_.get(), size) != SSL_ERROR_WANT_READ) {
    is_closed_ = true;
    ERR_clear_error();
  }
  flush_output();
  return buffer.first(std::max(size, 0));
}

void DtlsRecordLayer::flush_output() {
  std::uint8_t* records = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(output_, &records));
  if (size == 0) return;
  sink_.send_datagram(peer_address_, {records, size});
  BIO_reset(output_);
}

}  // namespace voxcast
