#pragma once

#include <bitset>
#include <memory>
#include <vector>

#include "delivery/wire/erasure_code.h"

namespace voxcast {

// Collects the fragments of one block, and recovers missing ones from its parity.
class FragmentBuffer {
 public:
  // Starts an empty block.
  void reset_block(std::size_t fragment_count);
  // Ignores a duplicate, and a packet with another fragment_count.
  void add_packet(const MediaPacket& packet);
  // Frees the bytes. The buffer then only tracks which fragments it would have.
  void release_storage();

  // Returns the count of bytes before the first missing fragment. It may include padding.
  std::size_t get_prefix_size() const;
  bool is_complete() const { return prefix_fragment_count_ == has_fragment_.size(); }
  // Null after release_storage().
  const std::shared_ptr<std::uint8_t[]>& get_storage() const { return storage_; }
  // The storage has this size, and the stored parity has less.
  std::size_t get_capacity() const { return has_fragment_.size() * fragment_size; }

 private:
  struct ParityGroup {
    std::bitset<max_parity_row_count> has_row;
    std::vector<ParityFragment> rows;  // Empty without storage.
  };

  void store_fragment(std::size_t fragment_index, ByteSpan bytes);
  void store_parity(ParityGroup& group, std::size_t row_index, ByteSpan bytes);
  void recover_group(std::size_t group_index);

  std::vector<bool> has_fragment_;
  std::size_t prefix_fragment_count_ = 0;
  std::size_t size_ = 0;  // An upper bound unless the last fragment has arrived.
  std::shared_ptr<std::uint8_t[]> storage_;
  std::vector<ParityGroup> groups_;  // Empty until parity arrives.
};

}  // namespace voxcast
