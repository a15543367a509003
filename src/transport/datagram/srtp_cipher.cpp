#include "transport/datagram/srtp_cipher.h"

#include <algorithm>
#include <cstdlib>

#include "security/openssl.h"

namespace voxcast {
namespace {

constexpr std::uint8_t encryption_key_label = 0;
constexpr std::uint8_t salt_label = 2;

// The first block of the key derivation function of RFC 3711, section 4.3, without rekeying.
AesGcm::Key derive_block(const SrtpMasterKey& master_key, std::uint8_t label) {
  AesGcm::Key block{};
  std::ranges::copy(master_key.salt, block.begin());
  block[7] ^= label;
  const OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context(EVP_CIPHER_CTX_new());
  int size = 0;
  if (!EVP_EncryptInit_ex(context.get(), EVP_aes_128_ecb(), nullptr, master_key.key.data(),
                          nullptr) ||
      !EVP_EncryptUpdate(context.get(), block.data(), &size, block.data(), block.size())) {
    std::abort();  // No input causes this, and there is no safe key to continue with.
  }
  return block;
}

}  // namespace

SrtpCipher::SrtpCipher(const SrtpMasterKey& master_key)
    : cipher_(AesGcm::create(derive_block(master_key, encryption_key_label))) {
  std::copy_n(derive_block(master_key, salt_label).begin(), salt_.size(), salt_.begin());
}

AesGcm::Nonce SrtpCipher::make_nonce(const DatagramHeader& header) const {
  using namespace boost::endian;
  // The salt XOR (16 zero bits, SSRC, 48-bit index), in two words: narrower stores stall the loads.
  const std::uint64_t session_id = header.session_id;
  AesGcm::Nonce nonce;
  store_big_u64(&nonce[0], load_big_u64(&salt_[0]) ^ (session_id << 16 | header.index >> 32));
  store_big_u32(&nonce[8], load_big_u32(&salt_[8]) ^ static_cast<std::uint32_t>(header.index));
  return nonce;
}

ByteSpan SrtpCipher::protect_packet(const DatagramHeader& header, std::span<const ByteSpan> parts,
                                    MutableByteSpan buffer) {
  write_datagram_header(header, buffer);
  std::uint8_t* const payload = buffer.data() + datagram_header_size;
  ByteSpan plaintext;
  if (parts.size() == 1) {
    plaintext = parts.front();
  } else {
    std::uint8_t* end = payload;
    for (const ByteSpan part : parts) end = std::copy(part.begin(), part.end(), end);
    plaintext = {payload, end};
  }
  cipher_->encrypt(make_nonce(header), buffer.first(datagram_header_size), plaintext, payload);
  return buffer.first(datagram_overhead_size + plaintext.size());
}

std::optional<ByteSpan> SrtpCipher::unprotect_packet(const DatagramHeader& header, ByteSpan packet,
                                                     MutableByteSpan buffer) {
  if (!cipher_->decrypt(make_nonce(header), packet.first(datagram_header_size),
                        packet.subspan(datagram_header_size), buffer.data())) {
    return std::nullopt;
  }
  return buffer.first(packet.size() - datagram_overhead_size);
}

}  // namespace voxcast
