#pragma once

#include <array>
#include <memory>

#include "core/bytes.h"

namespace voxcast {

// AES-128-GCM with one key. A sealed text is the ciphertext followed by the tag.
class AesGcm {
 public:
  using Key = std::array<std::uint8_t, 16>;
  using Nonce = std::array<std::uint8_t, 12>;
  static constexpr std::size_t tag_size = 16;

  // Returns the fastest implementation for this processor.
  static std::unique_ptr<AesGcm> create(const Key& key);
  static std::unique_ptr<AesGcm> create_with_openssl(const Key& key);
  // Returns null unless the processor is an x86-64 with AES-NI.
  static std::unique_ptr<AesGcm> create_with_ipsec_mb(const Key& key);
  virtual ~AesGcm() = default;

  // Writes plaintext.size() + tag_size bytes. sealed_text may equal plaintext.data().
  virtual void encrypt(const Nonce& nonce, ByteSpan associated_data, ByteSpan plaintext,
                       std::uint8_t* sealed_text) = 0;
  // Writes sealed_text.size() - tag_size bytes, which are valid only if it returns true.
  [[nodiscard]] virtual bool decrypt(const Nonce& nonce, ByteSpan associated_data,
                                     ByteSpan sealed_text, std::uint8_t* plaintext) = 0;
  // Returns the memory that each call reads, for prefetching. It may be empty.
  virtual std::span<const std::byte> get_working_set() const { return {}; }
};

}  // namespace voxcast
