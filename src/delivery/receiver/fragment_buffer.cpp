#include "delivery/receiver/fragment_buffer.h"

#include <algorithm>

namespace voxcast {

void FragmentBuffer::reset_block(std::size_t fragment_count) {
  has_fragment_.assign(fragment_count, false);
  prefix_fragment_count_ = 0;
  size_ = get_capacity();
  storage_ = std::make_shared_for_overwrite<std::uint8_t[]>(size_);
  groups_.clear();
}

void FragmentBuffer::add_packet(const MediaPacket& packet) {
  if (packet.fragment_count != has_fragment_.size()) return;
  if (packet.fragment_index >= packet.fragment_count) {
    const ParityPosition position = locate_parity(packet.fragment_index, packet.fragment_count);
    groups_.resize(count_parity_groups(packet.fragment_count));
    store_parity(groups_[position.group_index], position.row_index, packet.fragment);
    recover_group(position.group_index);
  } else if (!has_fragment_[packet.fragment_index]) {
    store_fragment(packet.fragment_index, packet.fragment);
    if (!groups_.empty()) recover_group(packet.fragment_index % groups_.size());
  }
  while (!is_complete() && has_fragment_[prefix_fragment_count_]) ++prefix_fragment_count_;
}

void FragmentBuffer::release_storage() {
  storage_.reset();
  for (ParityGroup& group : groups_) group = {.has_row = group.has_row};
}

std::size_t FragmentBuffer::get_prefix_size() const {
  return std::min(size_, prefix_fragment_count_ * fragment_size);
}

void FragmentBuffer::store_fragment(std::size_t fragment_index, ByteSpan bytes) {
  has_fragment_[fragment_index] = true;
  const std::size_t offset = fragment_index * fragment_size;
  if (fragment_index + 1 == has_fragment_.size()) size_ = offset + bytes.size();
  if (storage_) std::ranges::copy(bytes, storage_.get() + offset);
}

void FragmentBuffer::store_parity(ParityGroup& group, std::size_t row_index, ByteSpan bytes) {
  if (group.has_row[row_index]) return;
  group.has_row[row_index] = true;
  if (!storage_) return;
  group.rows.push_back({.row_index = row_index});
  std::ranges::copy(bytes, group.rows.back().bytes.begin());
}

// Does nothing while the group lacks more fragments than it has parity rows.
void FragmentBuffer::recover_group(std::size_t group_index) {
  const ParityGroup& group = groups_[group_index];
  const std::size_t stride = groups_.size();
  std::vector<std::size_t> missing_indexes;
  for (std::size_t index = group_index; index < has_fragment_.size(); index += stride) {
    if (has_fragment_[index]) continue;
    if (missing_indexes.size() == group.has_row.count()) return;
    missing_indexes.push_back(index);
  }
  if (storage_ && !missing_indexes.empty()) {
    std::vector<ByteSpan> columns;
    for (std::size_t index = group_index; index < has_fragment_.size(); index += stride) {
      const std::size_t offset = index * fragment_size;
      columns.emplace_back(storage_.get() + offset,
                           has_fragment_[index] ? std::min(fragment_size, size_ - offset) : 0);
    }
    const std::vector<FragmentBytes> recovered =
        recover_columns(columns, std::span(group.rows).first(missing_indexes.size()));
    for (std::size_t index = 0; index < recovered.size(); ++index)
      store_fragment(missing_indexes[index], recovered[index]);
  }
  for (const std::size_t index : missing_indexes) has_fragment_[index] = true;
  groups_[group_index] = {};
}

}  // namespace voxcast
