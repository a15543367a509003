#include "delivery/receiver/block_assembler.h"

#include <algorithm>
#include <numeric>

namespace voxcast {
namespace {

// Beyond either limit the oldest incomplete block is dropped.
constexpr std::size_t max_active_block_count = 64;
constexpr std::size_t max_total_storage_size = 32 << 20;
// Covers max_frame_age of two sources.
constexpr std::size_t max_recent_audio_count = 2 * max_frame_age / audio_packet_duration;

std::size_t sum_sizes(const BlockHeader& header, std::size_t first_index, std::size_t count) {
  const auto sizes = std::span(header.payload_sizes).subspan(first_index, count);
  return std::accumulate(sizes.begin(), sizes.end(), std::size_t{0});
}

int subtract_block_ids(std::uint16_t left, std::uint16_t right) {
  return static_cast<std::int16_t>(left - right);
}

}  // namespace

const ReceivedMedia& BlockAssembler::add_packet(const MediaPacket& packet) {
  media_.layers.clear();
  media_.tile_layers.clear();
  media_.tile_block.reset();
  media_.audio_packets.clear();
  Block* block = find_or_add_block(packet);
  if (block == nullptr) return media_;
  block->fragments.add_packet(packet);
  const std::size_t prefix_size = block->fragments.get_prefix_size();
  if (prefix_size >= block->required_size) consume_prefix(*block, prefix_size);
  if (block->fragments.is_complete()) finish_block(*block);
  return media_;
}

BlockAssembler::Block* BlockAssembler::find_or_add_block(const MediaPacket& packet) {
  const auto is_match = [&](const Block& block) {
    return block.is_active && block.id == packet.block_id;
  };
  if (!blocks_.empty() && is_match(blocks_[recent_block_index_]))
    return &blocks_[recent_block_index_];

  advance_window(packet.block_id);
  const auto distance = static_cast<std::uint16_t>(*newest_block_id_ - packet.block_id);
  if (distance >= block_window || is_finished_[packet.block_id % block_window]) return nullptr;

  const auto match = std::ranges::find_if(blocks_, is_match);
  Block& block = match != blocks_.end() ? *match : add_block(packet);
  recent_block_index_ = static_cast<std::size_t>(&block - blocks_.data());
  return &block;
}

void BlockAssembler::advance_window(std::uint16_t block_id) {
  const int step_count = subtract_block_ids(block_id, newest_block_id_.value_or(block_id - 1));
  if (step_count <= 0) return;
  for (Block& block : blocks_) {
    if (static_cast<std::uint16_t>(block_id - block.id) >= block_window) finish_block(block);
  }
  for (int step = 0; step < std::min(step_count, block_window); ++step) {
    is_finished_[static_cast<std::uint16_t>(block_id - step) % block_window] = false;
  }
  newest_block_id_ = block_id;
}

BlockAssembler::Block& BlockAssembler::add_block(const MediaPacket& packet) {
  const std::size_t storage_size = packet.fragment_count * fragment_size;
  while (active_block_count_ == max_active_block_count ||
         total_storage_size_ + storage_size > max_total_storage_size) {
    finish_block(*std::ranges::max_element(blocks_, {}, [&](const Block& block) {
      return block.is_active ? subtract_block_ids(*newest_block_id_, block.id) : -1;
    }));
  }
  const auto unused = std::ranges::find(blocks_, false, &Block::is_active);
  Block& block = unused != blocks_.end() ? *unused : blocks_.emplace_back();
  block.is_active = true;
  block.id = packet.block_id;
  block.fragments.reset_block(packet.fragment_count);
  block.required_size = sizeof(std::uint16_t);
  block.consumed_size = 0;
  block.consumed_layer_count = block.consumed_unit_count = block.consumed_bounds_count = 0;
  ++active_block_count_;
  total_storage_size_ += storage_size;
  return block;
}

// Parses the header and yields the audio.
bool BlockAssembler::consume_header(Block& block, std::size_t prefix_size) {
  const ByteSpan prefix(block.fragments.get_storage().get(), prefix_size);
  const std::size_t header_size = read_block_header_size(prefix);
  block.required_size = header_size;
  bool is_valid = true;
  if (header_size <= prefix.size()) {
    is_valid = parse_block_header(prefix.first(header_size), block.header);
    if (is_valid) block.required_size += sum_sizes(block.header, 0, block.header.audio.size());
  }
  if (!is_valid || block.required_size > max_block_header_size) {
    finish_block(block);
    return false;
  }
  if (block.required_size > prefix.size()) return false;

  block.consumed_size = header_size;
  for (std::size_t index = 0; index < block.header.audio.size(); ++index) {
    const BlockHeader::Audio& audio = block.header.audio[index];
    const ByteSpan payload = prefix.subspan(block.consumed_size, block.header.payload_sizes[index]);
    block.consumed_size += payload.size();
    if (std::ranges::find(recent_audio_, audio) != recent_audio_.end()) continue;
    if (recent_audio_.size() == max_recent_audio_count) recent_audio_.erase(recent_audio_.begin());
    recent_audio_.push_back(audio);
    media_.audio_packets.push_back(
        {audio.source_id, audio.capture_time, Bytes(payload.begin(), payload.end())});
  }
  if (payload_mode_ == PayloadMode::Discard) block.fragments.release_storage();
  return true;
}

void BlockAssembler::consume_prefix(Block& block, std::size_t prefix_size) {
  if (block.consumed_size == 0 && !consume_header(block, prefix_size)) return;
  BlockHeader& header = block.header;
  const std::shared_ptr<std::uint8_t[]>& storage = block.fragments.get_storage();
  while (block.consumed_layer_count < header.layers.size()) {
    const BlockHeader::Layer& layer = header.layers[block.consumed_layer_count];
    std::size_t size_index = header.audio.size() + block.consumed_unit_count;
    block.required_size = block.consumed_size + sum_sizes(header, size_index, layer.unit_count);
    if (block.required_size > prefix_size) return;

    const auto units = std::span(header.units).subspan(block.consumed_unit_count, layer.unit_count);
    for (FrameUnit& unit : units) {
      const std::size_t size = header.payload_sizes[size_index++];
      if (storage) unit.payload = {storage.get() + block.consumed_size, size};
      block.consumed_size += size;
    }
    const auto bounds = std::span(header.bounds)
                            .subspan(block.consumed_bounds_count,
                                     header.bounds.empty() ? 0 : units.front().slice_count);
    block.consumed_bounds_count += bounds.size();
    block.consumed_unit_count += layer.unit_count;
    ++block.consumed_layer_count;
    if (header.tile_block_index) {
      yield_tile_layer(block, units);
      continue;
    }
    media_.layers.push_back(
        {.frame_id = header.frame_id,
         .reference_time = header.reference_time,
         .layer_index = units.front().layer_index,
         .layer_count = header.layer_count,
         .full_layer_count = header.full_layer_count,
         .is_last = header.is_last && block.consumed_layer_count == header.layers.size(),
         .voxel_size = layer.voxel_size,
         .units = units,
         .bounds = bounds,
         .storage = storage,
         .capture_bound = units.front().layer_index == 0 ? header.capture_bound : std::nullopt,
         .slice_table = units.front().layer_index == 1 ? header.slice_table : ByteSpan(),
         .hints = header.hints,
         .tile_id = header.tile_id});
  }
  if (header.tile_block_index)
    media_.tile_block = {header.frame_id, *header.tile_block_index, header.is_last,
                         header.reports_late_tile};
}

// units are those of the layer that was consumed last.
void BlockAssembler::yield_tile_layer(const Block& block, std::span<const FrameUnit> units) {
  const BlockHeader& header = block.header;
  auto tile = header.tiles.begin();
  std::size_t layer_end = tile->layer_count, hint_offset = 0;
  while (layer_end < block.consumed_layer_count) {
    hint_offset += tile->hint_count;
    layer_end += (++tile)->layer_count;
  }
  media_.tile_layers.push_back(
      {.layer = {.frame_id = tile->frame_id,
                 .reference_time = tile->reference_time,
                 .layer_index = units.front().layer_index,
                 .full_layer_count = tile->full_layer_count,
                 .is_last = layer_end == block.consumed_layer_count,
                 .units = units,
                 .storage = block.fragments.get_storage(),
                 .hints = std::span(header.hints).subspan(hint_offset, tile->hint_count),
                 .tile_id = tile->id},
       .base_frame_id = header.frame_id,
       .shares = tile->shares});
}

void BlockAssembler::finish_block(Block& block) {
  if (!block.is_active) return;
  block.is_active = false;
  block.fragments.release_storage();
  is_finished_[block.id % block_window] = true;
  --active_block_count_;
  total_storage_size_ -= block.fragments.get_capacity();
}

}  // namespace voxcast
