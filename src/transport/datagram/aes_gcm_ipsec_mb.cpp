#include "transport/datagram/aes_gcm.h"

#if defined(__x86_64__) && !defined(VOXCAST_WITHOUT_IPSEC_MB)

#define NO_COMPAT_IMB_API_053  // Its macro SHA1 conflicts with OpenSSL.
#include <intel-ipsec-mb.h>

#include "security/openssl.h"

namespace voxcast {
namespace {

// The manager serves only as a table of the functions for this processor, so threads share it.
const IMB_MGR* get_manager() {
  static const IMB_MGR* const instance = [] {
    IMB_MGR* const manager = alloc_mb_mgr(0);
    IMB_ARCH architecture = IMB_ARCH_NONE;
    if (manager) init_mb_mgr_auto(manager, &architecture);
    return architecture >= IMB_ARCH_SSE ? manager : nullptr;
  }();
  return instance;
}

class IpsecMbAesGcm : public AesGcm {
 public:
  IpsecMbAesGcm(const IMB_MGR& manager, const Key& key) : manager_(&manager) {
    IMB_AES128_GCM_PRE(manager_, key.data(), &expanded_key_);
  }

  ~IpsecMbAesGcm() override { OPENSSL_cleanse(&expanded_key_, sizeof(expanded_key_)); }

  void encrypt(const Nonce& nonce, ByteSpan associated_data, ByteSpan plaintext,
               std::uint8_t* sealed_text) override {
    gcm_context_data context;
    IMB_AES128_GCM_ENC(manager_, &expanded_key_, &context, sealed_text, plaintext.data(),
                       plaintext.size(), nonce.data(), associated_data.data(),
                       associated_data.size(), sealed_text + plaintext.size(), tag_size);
  }

  bool decrypt(const Nonce& nonce, ByteSpan associated_data, ByteSpan sealed_text,
               std::uint8_t* plaintext) override {
    gcm_context_data context;
    std::array<std::uint8_t, tag_size> expected_tag{};
    IMB_AES128_GCM_DEC(manager_, &expanded_key_, &context, plaintext, sealed_text.data(),
                       sealed_text.size() - tag_size, nonce.data(), associated_data.data(),
                       associated_data.size(), expected_tag.data(), tag_size);
    return is_equal_in_constant_time(expected_tag, sealed_text.last(tag_size));
  }

  std::span<const std::byte> get_working_set() const override {
    return std::as_bytes(std::span(this, 1));
  }

 private:
  const IMB_MGR* manager_;
  alignas(64) gcm_key_data expanded_key_;
};

}  // namespace

std::unique_ptr<AesGcm> AesGcm::create_with_ipsec_mb(const Key& key) {
  const IMB_MGR* const manager = get_manager();
  return manager ? std::make_unique<IpsecMbAesGcm>(*manager, key) : nullptr;
}

}  // namespace voxcast

#else

std::unique_ptr<voxcast::AesGcm> voxcast::AesGcm::create_with_ipsec_mb(const Key&) {
  return nullptr;
}

#endif
