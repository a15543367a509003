#include "delivery/sender/outgoing_block.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <string_view>

#include "codec/frame_units.h"
#include "core/random.h"
#include "delivery/frame_store.h"
#include "delivery/wire/erasure_code.h"

namespace voxcast {
namespace {

// A mixed audience takes about this many variants of a frame. A miss costs a copy of what is sent,
// and its parity.
constexpr std::size_t max_cached_block_count = 32;
// A miss among the blocks with hints costs a serialization of the header.
constexpr std::size_t view_block_count = 256;

std::uint64_t hash_content(const BlockContent& content) {
  if (content.tile_block) return content.tile_block->hash;
  std::array<std::uint64_t, sizeof(SliceHints) / sizeof(std::uint64_t)> hint_words{};
  std::memcpy(hint_words.data(), content.hints.data(), sizeof(SliceHints));
  std::uint64_t hash = content.frame_index.value_or(0);
  for (const std::uint64_t word : hint_words) hash = std::rotl(hash, 7) + word;
  for (const SliceMask slices : content.key_slices) hash = std::rotl(hash, 7) + slices;
  return mix_bits(hash);
}

}  // namespace

TileBlock::TileBlock(const BlockHeader& header) {
  serialize_block_header(header, serialized_header);
  payloads.reserve(header.units.size());
  for (const FrameUnit& unit : header.units) payloads.push_back(unit.payload);
  hash = std::hash<std::string_view>()(as_string_view(serialized_header));
}

void OutgoingBlock::assign_content(const FrameStore& store, const BlockContent& content) {
  content_ = content;
  if (content.tile_block) {
    parts_.assign(
        1, {.bytes = content.tile_block->serialized_header, .layer_index = content.layer_begin});
    for (const ByteSpan payload : content.tile_block->payloads)
      parts_.push_back({.bytes = payload, .layer_index = content.layer_begin});
  } else {
    add_frame_parts(store);
  }
  std::size_t size = 0;
  for (Part& part : parts_) part.end_offset = size += part.bytes.size();
  fragment_count_ = static_cast<std::uint32_t>((size + fragment_size - 1) / fragment_size);
  if (buffers_->owner == this) buffers_->owner = nullptr;
}

void OutgoingBlock::add_frame_parts(const FrameStore& store) {
  const BlockContent& content = content_;
  buffers_->header.clear();
  buffers_->header.is_last = content.is_last;
  buffers_->header.hints.assign(content.hints.begin(), content.hints.begin() + content.hint_count);
  parts_.assign(1, {.layer_index = content.layer_begin});
  for (std::size_t offset = 0; offset < content.audio_count; ++offset) {
    const AudioPacket& packet = store.get_audio()[content.first_audio_index + offset].packet;
    buffers_->header.audio.push_back({packet.source_id, packet.capture_time});
    add_payload(packet.payload, content.layer_begin);
  }
  for (int index = content.layer_begin; index < content.layer_end; ++index) {
    if ((content.key_slices[index] | content.delta_slices[index] | content.fast_slices[index]) == 0)
      continue;
    add_layer(*store.get_frames()[*content.frame_index].layers[index]);
  }
  serialize_block_header(buffers_->header, serialized_header_);
  parts_.front().bytes = serialized_header_;
}

void OutgoingBlock::acquire_buffers() {
  buffers_->owner = this;
  buffers_->has_fragment.assign(fragment_count_, false);
  for (Bytes& message : buffers_->parity_messages) message.clear();
  buffers_->messages.resize(
      std::max(buffers_->messages.size(), fragment_count_ * max_downlink_message_size));
}

int OutgoingBlock::get_layer_index(std::uint32_t fragment_index) const {
  return find_part(fragment_index * fragment_size)->layer_index;
}

MutableByteSpan OutgoingBlock::get_message(std::uint32_t fragment_index) {
  if (buffers_->owner != this) acquire_buffers();
  return fragment_index < get_fragment_count() ? get_data_message(fragment_index)
                                               : get_parity_message(fragment_index);
}

MutableByteSpan OutgoingBlock::get_data_message(std::size_t fragment_index) {
  const std::size_t begin_offset = fragment_index * fragment_size;
  const std::size_t end_offset = std::min(begin_offset + fragment_size, parts_.back().end_offset);
  const MutableByteSpan message(&buffers_->messages[fragment_index * max_downlink_message_size],
                                media_header_size + end_offset - begin_offset);
  if (buffers_->has_fragment[fragment_index]) return message;

  buffers_->has_fragment[fragment_index] = true;
  std::uint8_t* output = &message[media_header_size];
  auto part = find_part(begin_offset);
  for (std::size_t offset = begin_offset; offset < end_offset; offset = (part++)->end_offset) {
    const ByteSpan remainder = part->bytes.last(part->end_offset - offset);
    output =
        std::copy_n(remainder.begin(), std::min(remainder.size(), end_offset - offset), output);
  }
  return message;
}

MutableByteSpan OutgoingBlock::get_parity_message(std::size_t fragment_index) {
  const std::size_t fragment_count = get_fragment_count();
  const std::size_t parity_index = fragment_index - fragment_count;
  if (parity_index >= buffers_->parity_messages.size())
    buffers_->parity_messages.resize(parity_index + 1);
  Bytes& message = buffers_->parity_messages[parity_index];
  if (!message.empty()) return message;

  const ParityPosition position = locate_parity(fragment_index, fragment_count);
  std::vector<ByteSpan> columns;
  columns.reserve(max_parity_column_count);
  for (std::size_t index = position.group_index; index < fragment_count;
       index += count_parity_groups(fragment_count)) {
    columns.emplace_back(get_data_message(index).subspan(media_header_size));
  }
  const FragmentBytes parity = compute_parity(position.row_index, columns);
  message.resize(media_header_size + columns.front().size());
  std::copy_n(parity.begin(), columns.front().size(), &message[media_header_size]);
  return message;
}

void OutgoingBlock::add_layer(const EncodedLayer& layer) {
  buffers_->header.frame_id = layer.frame_id;
  buffers_->header.tile_id = layer.tile_id;
  buffers_->header.reference_time = layer.reference_time;
  if (content_.has_capture_bound && layer.layer_index == 0)
    buffers_->header.capture_bound = layer.capture_bound;
  buffers_->header.layer_count = layer.layer_count;
  buffers_->header.full_layer_count = layer.full_layer_count;
  if (content_.has_bounds && layer.layer_index == 1)
    buffers_->header.slice_table = layer.slice_table;
  buffers_->header.layers.push_back({layer.voxel_size});
  const auto add_unit = [&](int slice_index, Form form, const DecodedSlices& slices) {
    if ((slices[layer.layer_index] >> slice_index & 1) == 0) return;
    add_payload(
        buffers_->header.units.emplace_back(make_frame_unit(layer, slice_index, form)).payload,
        layer.layer_index);
    ++buffers_->header.layers.back().unit_count;
  };
  const int layer_index = layer.layer_index;
  const SliceMask slices = content_.key_slices[layer_index] | content_.delta_slices[layer_index] |
                           content_.fast_slices[layer_index];
  for (SliceMask mask = slices; mask != 0; mask &= mask - 1) {
    add_unit(std::countr_zero(mask), Form::Key, content_.key_slices);
    add_unit(std::countr_zero(mask), Form::Delta, content_.delta_slices);
    add_unit(std::countr_zero(mask), Form::Fast, content_.fast_slices);
  }
  if (!content_.has_bounds) return;
  for (const EncodedSlice& slice : layer.slices) buffers_->header.bounds.push_back(slice.bounds);
}

void OutgoingBlock::add_payload(ByteSpan payload, std::uint8_t layer_index) {
  buffers_->header.payload_sizes.push_back(static_cast<std::uint32_t>(payload.size()));
  parts_.push_back({.bytes = payload, .layer_index = layer_index});
}

std::vector<OutgoingBlock::Part>::const_iterator OutgoingBlock::find_part(
    std::size_t offset) const {
  return std::ranges::upper_bound(parts_, offset, {}, &Part::end_offset);
}

OutgoingBlock& BlockCache::get_block(const FrameStore& store, const BlockContent& content) {
  if (content.hint_count > 0 || content.tile_block) return get_view_block(store, content);
  auto block = std::ranges::find(blocks_, content, &OutgoingBlock::get_content);
  if (block == blocks_.end()) {
    if (blocks_.size() < max_cached_block_count)
      blocks_.push_back(std::make_unique<OutgoingBlock>());
    block = blocks_.end() - 1;
    (*block)->assign_content(store, content);
  }
  std::rotate(blocks_.begin(), block, block + 1);
  return *blocks_.front();
}

OutgoingBlock& BlockCache::get_view_block(const FrameStore& store, const BlockContent& content) {
  if (!view_buffers_) {
    view_buffers_ = std::make_shared<BlockBuffers>();
    view_blocks_.resize(view_block_count);
  }
  std::unique_ptr<OutgoingBlock>& block = view_blocks_[hash_content(content) % view_block_count];
  if (!block) block = std::make_unique<OutgoingBlock>(view_buffers_);
  if (block->get_content() != content) block->assign_content(store, content);
  return *block;
}

}  // namespace voxcast
