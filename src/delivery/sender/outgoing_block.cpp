#include "delivery/sender/outgoing_block.h"

#include <algorithm>
#include <bit>

#include "codec/frame_units.h"
#include "core/prefetch.h"
#include "delivery/frame_store.h"

namespace voxcast {
namespace {

// A mixed audience takes about this many variants of a frame. A miss costs a copy of what is sent,
// and its parity.
constexpr std::size_t max_cached_block_count = 32;
// Only backbone senders read a tile's store, and all send its newest blocks.
constexpr std::size_t max_cached_tile_block_count = 6;

}  // namespace

TileBlock::TileBlock(const BlockHeader& header) {
  serialize_block_header(header, serialized_header);
  payloads.reserve(header.units.size());
  for (const FrameUnit& unit : header.units) payloads.push_back(unit.payload);
}

void OutgoingBlock::assign_content(const FrameStore& store, SharedBlockContent shared_content) {
  content_ = std::move(shared_content);
  const BlockContent& content = *content_;
  if (content.tile_block) {
    parts_.assign(
        1, {.bytes = content.tile_block->serialized_header, .layer_index = content.layer_begin});
    for (const ByteSpan payload : content.tile_block->payloads)
      parts_.push_back({.bytes = payload, .layer_index = content.layer_begin});
  } else {
    add_frame_parts(store);
  }
  std::uint32_t size = 0;
  for (Part& part : parts_) part.end_offset = size += static_cast<std::uint32_t>(part.bytes.size());
  fragment_count_ = static_cast<std::uint32_t>((size + fragment_size - 1) / fragment_size);
  next_fragment_index_ = next_part_index_ = 0;
  parity_sums_.clear();
  has_fragment_.clear();
}

void OutgoingBlock::add_frame_parts(const FrameStore& store) {
  const BlockContent& content = *content_;
  thread_local BlockHeader header;
  header.clear();
  header.is_last = content.is_last;
  header.hints.assign(content.hints.begin(), content.hints.begin() + content.hint_count);
  parts_.assign(1, {.layer_index = content.layer_begin});
  for (std::size_t offset = 0; offset < content.audio_count; ++offset) {
    const AudioPacket& packet = store.get_audio()[content.first_audio_index + offset].packet;
    header.audio.push_back({packet.source_id, packet.capture_time});
    add_payload(packet.payload, content.layer_begin, header);
  }
  for (int index = content.layer_begin; index < content.layer_end; ++index) {
    if ((content.key_slices[index] | content.delta_slices[index] | content.fast_slices[index]) == 0)
      continue;
    add_layer(*store.get_frames()[*content.frame_index].layers[index], header);
  }
  serialize_block_header(header, serialized_header_);
  parts_.front().bytes = serialized_header_;
}

int OutgoingBlock::get_layer_index(std::uint32_t fragment_index) const {
  return find_part(fragment_index * fragment_size)->layer_index;
}

void OutgoingBlock::expect_parity(std::uint32_t packet_count) {
  if (!content_->is_private() || packet_count == 0) return;
  parity_sums_.assign(packet_count, {});
  summed_fragment_count_ = 0;
}

MutableByteSpan OutgoingBlock::get_message(std::uint32_t fragment_index) {
  return content_->is_private() ? get_private_message(fragment_index)
                                : get_shared_message(fragment_index);
}

// A parity fragment is as long as the first fragment of its group.
std::size_t OutgoingBlock::get_fragment_size(std::size_t fragment_index) const {
  if (fragment_index >= fragment_count_)
    fragment_index = locate_parity(fragment_index, fragment_count_).group_index;
  return std::min(fragment_size, parts_.back().end_offset - fragment_index * fragment_size);
}

// Calls visit(ByteSpan) for the bytes of a data fragment, which begin in part. Returns the part in
// which the next one begins.
OutgoingBlock::PartIterator OutgoingBlock::visit_fragment(std::size_t fragment_index,
                                                          PartIterator part,
                                                          const auto& visit) const {
  std::size_t offset = fragment_index * fragment_size;
  const std::size_t end_offset = offset + fragment_size;
  for (; part != parts_.end() && offset < end_offset; offset = (part++)->end_offset) {
    const ByteSpan remainder = part->bytes.last(part->end_offset - offset);
    visit(remainder.first(std::min(remainder.size(), end_offset - offset)));
    if (part->end_offset > end_offset) break;
  }
  return part;
}

// Units are small and scattered, so the processor would not load those of the next fragment in
// time.
ByteSpan OutgoingBlock::copy_fragment(std::size_t fragment_index, std::uint8_t* output) {
  const ByteSpan fragment(output, get_fragment_size(fragment_index));
  const auto part = fragment_index == next_fragment_index_
                        ? parts_.cbegin() + next_part_index_
                        : find_part(fragment_index * fragment_size);
  const auto next_part = visit_fragment(fragment_index, part, [&](ByteSpan bytes) {
    output = std::copy_n(bytes.data(), bytes.size(), output);
  });
  next_fragment_index_ = fragment_index + 1;
  next_part_index_ = next_part - parts_.cbegin();
  visit_fragment(next_fragment_index_, next_part,
                 [](ByteSpan bytes) { prefetch_bytes(bytes.data(), bytes.size()); });
  return fragment;
}

ByteSpan OutgoingBlock::get_shared_fragment(std::size_t fragment_index) {
  std::uint8_t* const output =
      &messages_[fragment_index * max_downlink_message_size + media_header_size];
  if (has_fragment_[fragment_index]) return {output, get_fragment_size(fragment_index)};
  has_fragment_[fragment_index] = true;
  return copy_fragment(fragment_index, output);
}

void OutgoingBlock::compute_parity_fragment(std::size_t fragment_index, std::uint8_t* output) {
  const ParityPosition position = locate_parity(fragment_index, fragment_count_);
  const std::size_t group_count = count_parity_groups(fragment_count_);
  FragmentBytes sum{}, copy;
  for (std::size_t index = position.group_index; index < fragment_count_; index += group_count) {
    add_parity_column(
        index / group_count,
        content_->is_private() ? copy_fragment(index, copy.data()) : get_shared_fragment(index),
        position.row_index, {&sum, 1});
  }
  std::copy_n(sum.begin(), get_fragment_size(fragment_index), output);
}

MutableByteSpan OutgoingBlock::get_shared_message(std::size_t fragment_index) {
  if (has_fragment_.empty()) {
    has_fragment_.assign(fragment_count_, false);
    for (Bytes& message : parity_messages_) message.clear();
    messages_.resize(std::max(messages_.size(), fragment_count_ * max_downlink_message_size));
  }
  if (fragment_index < fragment_count_) {
    return {&messages_[fragment_index * max_downlink_message_size],
            media_header_size + get_shared_fragment(fragment_index).size()};
  }
  const std::size_t parity_index = fragment_index - fragment_count_;
  if (parity_index >= parity_messages_.size()) parity_messages_.resize(parity_index + 1);
  Bytes& message = parity_messages_[parity_index];
  if (message.empty()) {
    message.resize(media_header_size + get_fragment_size(fragment_index));
    compute_parity_fragment(fragment_index, &message[media_header_size]);
  }
  return message;
}

MutableByteSpan OutgoingBlock::get_private_message(std::size_t fragment_index) {
  struct alignas(64) Message {
    std::array<std::uint8_t, 64 + fragment_size> bytes;
  };
  thread_local Message buffer;
  std::uint8_t* const output = &buffer.bytes[64];
  const std::size_t size = get_fragment_size(fragment_index);
  const std::size_t group_count = count_parity_groups(fragment_count_),
                    row_count = parity_sums_.size() / group_count;
  if (fragment_index < fragment_count_) {
    const ByteSpan fragment = copy_fragment(fragment_index, output);
    if (row_count > 0 && fragment_index == summed_fragment_count_) {
      add_parity_column(
          fragment_index / group_count, fragment, 0,
          std::span(parity_sums_).subspan(fragment_index % group_count * row_count, row_count));
      ++summed_fragment_count_;
    }
  } else if (const ParityPosition position = locate_parity(fragment_index, fragment_count_);
             summed_fragment_count_ == fragment_count_ && position.row_index < row_count) {
    std::copy_n(parity_sums_[position.group_index * row_count + position.row_index].begin(), size,
                output);
  } else {
    compute_parity_fragment(fragment_index, output);
  }
  return {output - media_header_size, media_header_size + size};
}

void OutgoingBlock::add_layer(const EncodedLayer& layer, BlockHeader& header) {
  header.frame_id = layer.frame_id;
  header.tile_id = layer.tile_id;
  header.reference_time = layer.reference_time;
  if (content_->has_capture_bound && layer.layer_index == 0)
    header.capture_bound = layer.capture_bound;
  header.layer_count = layer.layer_count;
  header.full_layer_count = layer.full_layer_count;
  if (content_->has_bounds && layer.layer_index == 1) header.slice_table = layer.slice_table;
  header.layers.push_back({layer.voxel_size});
  const auto add_unit = [&](int slice_index, Form form, const DecodedSlices& slices) {
    if ((slices[layer.layer_index] >> slice_index & 1) == 0) return;
    add_payload(header.units.emplace_back(make_frame_unit(layer, slice_index, form)).payload,
                layer.layer_index, header);
    ++header.layers.back().unit_count;
  };
  const int layer_index = layer.layer_index;
  const SliceMask slices = content_->key_slices[layer_index] | content_->delta_slices[layer_index] |
                           content_->fast_slices[layer_index];
  for (SliceMask mask = slices; mask != 0; mask &= mask - 1) {
    add_unit(std::countr_zero(mask), Form::Key, content_->key_slices);
    add_unit(std::countr_zero(mask), Form::Delta, content_->delta_slices);
    add_unit(std::countr_zero(mask), Form::Fast, content_->fast_slices);
  }
  if (!content_->has_bounds) return;
  for (const EncodedSlice& slice : layer.slices) header.bounds.push_back(slice.bounds);
}

void OutgoingBlock::add_payload(ByteSpan payload, std::uint8_t layer_index, BlockHeader& header) {
  header.payload_sizes.push_back(static_cast<std::uint32_t>(payload.size()));
  parts_.push_back({.bytes = payload, .layer_index = layer_index});
}

OutgoingBlock::PartIterator OutgoingBlock::find_part(std::size_t offset) const {
  return std::ranges::upper_bound(parts_, offset, {}, &Part::end_offset);
}

BlockCache::BlockList::const_iterator BlockCache::find_block(const BlockContent& content) const {
  return std::ranges::find_if(blocks_, [&](const std::unique_ptr<OutgoingBlock>& block) {
    return block->get_content().get() == &content || *block->get_content() == content;
  });
}

SharedBlockContent BlockCache::share_content(const BlockContent& content) const {
  const auto block = content.is_private() ? blocks_.end() : find_block(content);
  return block != blocks_.end() ? (*block)->get_content()
                                : std::make_shared<const BlockContent>(content);
}

OutgoingBlock& BlockCache::get_block(const FrameStore& store, const SharedBlockContent& content) {
  auto block = blocks_.begin() + (find_block(*content) - blocks_.cbegin());
  if (block == blocks_.end()) {
    const bool is_tile =
        content->frame_index && store.get_frames()[*content->frame_index].tile_id != 0;
    if (blocks_.size() < (is_tile ? max_cached_tile_block_count : max_cached_block_count))
      blocks_.push_back(std::make_unique<OutgoingBlock>());
    block = blocks_.end() - 1;
    (*block)->assign_content(store, content);
  }
  std::rotate(blocks_.begin(), block, block + 1);
  return *blocks_.front();
}

}  // namespace voxcast
