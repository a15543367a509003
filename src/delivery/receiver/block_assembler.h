#pragma once

#include <bitset>
#include <vector>

#include "delivery/receiver/fragment_buffer.h"
#include "delivery/receiver/received_media.h"
#include "delivery/wire/block_header.h"
#include "delivery/wire/media_packet.h"

namespace voxcast {

// Discard suits a viewer that does not decode: every FrameUnit::payload is then empty.
enum class PayloadMode : std::uint8_t { Keep, Discard };

// Reassembles the packets of one channel, in any order and with duplicates, and yields each layer
// and audio packet once. It sends nothing. Its memory is bounded whatever the packets claim.
class BlockAssembler {
 public:
  explicit BlockAssembler(PayloadMode payload_mode = PayloadMode::Keep)
      : payload_mode_(payload_mode) {}

  // The result is valid until the next call.
  const ReceivedMedia& add_packet(const MediaPacket& packet);

 private:
  struct Block {
    bool is_active = false;
    std::uint16_t id = 0;
    FragmentBuffer fragments;
    // Parsing resumes when the prefix has required_size bytes.
    std::size_t required_size = 0;
    std::size_t consumed_size = 0;  // 0 until the header is parsed.
    std::size_t consumed_layer_count = 0;
    std::size_t consumed_unit_count = 0;
    std::size_t consumed_bounds_count = 0;
    BlockHeader header;
  };

  // Block identifiers further behind the newest are ignored. Covers max_backbone_age at 60 fps.
  static constexpr int block_window = 1024;

  Block* find_or_add_block(const MediaPacket& packet);
  void advance_window(std::uint16_t block_id);
  Block& add_block(const MediaPacket& packet);
  void consume_prefix(Block& block, std::size_t prefix_size);
  bool consume_header(Block& block, std::size_t prefix_size);
  void yield_tile_layer(const Block& block, std::span<const FrameUnit> units);
  void finish_block(Block& block);

  PayloadMode payload_mode_;
  std::vector<Block> blocks_;
  std::size_t recent_block_index_ = 0;
  std::size_t active_block_count_ = 0;
  std::size_t total_storage_size_ = 0;
  std::optional<std::uint16_t> newest_block_id_;
  std::bitset<block_window> is_finished_;         // Indexed by identifier modulo block_window.
  std::vector<BlockHeader::Audio> recent_audio_;  // A sender may repeat audio in a later block.
  ReceivedMedia media_;
};

}  // namespace voxcast
