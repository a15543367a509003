#pragma once

#include "security/openssl.h"
#include "transport/datagram/datagram_sink.h"

namespace voxcast {

// The application data of a DTLS connection whose handshake is complete.
class DtlsRecordLayer {
 public:
  DtlsRecordLayer(SslPointer ssl, DatagramSink& sink, const SocketAddress& peer_address);

  // Sends one datagram.
  void send_record(ByteSpan plaintext);
  void send_close_alert();

  // Replaces the previous datagram as the input of read_record().
  void set_input(ByteSpan datagram);
  // Returns the next authentic record, in buffer, or no bytes. Answers a repeated Finished.
  ByteSpan read_record(MutableByteSpan buffer);
  // True after the peer's close alert or a fatal alert.
  bool is_closed() const { return is_closed_; }

 private:
  void flush_output();

  SslPointer ssl_;
  BIO* input_ = BIO_new(BIO_s_mem());  // ssl_ owns both.
  BIO* output_ = BIO_new(BIO_s_mem());
  DatagramSink& sink_;
  SocketAddress peer_address_;
  bool is_closed_ = false;
};

}  // namespace voxcast
