#include "harness/simulator/sparse_bytes.h"

#include <array>
#include <cstring>

namespace voxcast::simulation {
namespace {

constexpr std::size_t block_size = 32;
constexpr std::array<std::uint8_t, 2048> zeros{};

bool is_zero(ByteSpan bytes) {
  return bytes.size() <= zeros.size() && std::memcmp(bytes.data(), zeros.data(), bytes.size()) == 0;
}

// Returns the end of the blocks from offset on that are all zero, or that all are not.
std::size_t skip_blocks(ByteSpan bytes, std::size_t offset, bool are_zero) {
  for (; offset + block_size <= bytes.size(); offset += block_size) {
    if (is_zero(bytes.subspan(offset, block_size)) != are_zero) return offset;
  }
  return is_zero(bytes.subspan(offset)) == are_zero ? bytes.size() : offset;
}

}  // namespace

void SparseBytes::append_bytes(ByteSpan bytes) {
  for (std::size_t end = 0; end < bytes.size() && !is_zero(bytes.subspan(end));) {
    const std::size_t begin = skip_blocks(bytes, end, true);
    end = skip_blocks(bytes, begin, false);
    append_run(size_ + begin, bytes.subspan(begin, end - begin));
  }
  size_ += bytes.size();
}

void SparseBytes::append_run(std::uint32_t offset, ByteSpan bytes) {
  const RunHeader header{offset, static_cast<std::uint32_t>(bytes.size())};
  const std::size_t position = runs_.size();
  runs_.resize(position + sizeof(header) + bytes.size(), boost::container::default_init);
  std::memcpy(&runs_[position], &header, sizeof(header));
  std::memcpy(runs_.data() + position + sizeof(header), bytes.data(), bytes.size());
}

void SparseBytes::copy_to(Position begin, MutableByteSpan output) const {
  std::memset(output.data(), 0, output.size());
  for (std::size_t run_offset = begin.run_offset; run_offset < runs_.size();) {
    RunHeader header;
    std::memcpy(&header, &runs_[run_offset], sizeof(header));
    if (header.offset - begin.offset >= output.size()) return;
    std::memcpy(&output[header.offset - begin.offset], runs_.data() + run_offset + sizeof(header),
                header.size);
    run_offset += sizeof(header) + header.size;
  }
}

}  // namespace voxcast::simulation
