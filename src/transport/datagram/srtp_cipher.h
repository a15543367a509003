#pragma once

#include "transport/datagram/aes_gcm.h"
#include "transport/datagram/datagram_header.h"

namespace voxcast {

static_assert(datagram_overhead_size == datagram_header_size + AesGcm::tag_size);

struct SrtpMasterKey {
  AesGcm::Key key{};
  AesGcm::Nonce salt{};
};

// One direction of an SRTP session with the AEAD_AES_128_GCM transform of RFC 7714.
class SrtpCipher {
 public:
  explicit SrtpCipher(const SrtpMasterKey& master_key);

  // Builds a packet from the concatenation of parts, at the start of buffer, and returns it. The
  // caller ensures that it fits and that no header.index is used twice.
  ByteSpan protect_packet(const DatagramHeader& header, std::span<const ByteSpan> parts,
                          MutableByteSpan buffer);
  // Takes a packet that parse_datagram_header() accepted. Returns its payload, at the start of
  // buffer, or nullopt if authentication fails.
  std::optional<ByteSpan> unprotect_packet(const DatagramHeader& header, ByteSpan packet,
                                           MutableByteSpan buffer);
  std::span<const std::byte> get_working_set() const { return cipher_->get_working_set(); }

 private:
  AesGcm::Nonce make_nonce(const DatagramHeader& header) const;

  std::unique_ptr<AesGcm> cipher_;
  AesGcm::Nonce salt_{};
};

}  // namespace voxcast
