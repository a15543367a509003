#include "transport/webrtc/crc32c.h"

#ifdef __x86_64__
#include <nmmintrin.h>
#endif

#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>

namespace voxcast {
namespace {

#ifdef __x86_64__
__attribute__((target("sse4.2"))) std::uint32_t compute_crc32c_sse42(ByteSpan bytes) {
  std::uint32_t crc = UINT32_MAX;
  for (; bytes.size() >= 8; bytes = bytes.subspan(8)) {
    crc = _mm_crc32_u64(crc, boost::endian::load_little_u64(bytes.data()));
  }
  for (const std::uint8_t byte : bytes) crc = _mm_crc32_u8(crc, byte);
  return ~crc;
}
#endif

}  // namespace

std::uint32_t compute_crc32c(ByteSpan bytes) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("sse4.2")) return compute_crc32c_sse42(bytes);
#endif
  return boost::crc<32, 0x1edc6f41, UINT32_MAX, UINT32_MAX, true, true>(bytes.data(), bytes.size());
}

}  // namespace voxcast
