#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "delivery/wire/block_header.h"
#include "delivery/wire/media_packet.h"

namespace voxcast {

class FrameStore;

// Some tiles of one frame, for one viewer.
struct TileBlock {
  // The units of header point into a FrameStore.
  explicit TileBlock(const BlockHeader& header);

  Bytes serialized_header;
  std::vector<ByteSpan> payloads;
  std::uint64_t hash = 0;
};

// Names what a block carries, by indices into a FrameStore. It determines the block's bytes.
struct BlockContent {
  // Call in increasing layer order.
  void add_unit(const FrameUnit& unit) {
    if (layer_end == 0) layer_begin = unit.layer_index;
    layer_end = unit.layer_index + 1;
    DecodedSlices& slices =
        *std::array{&key_slices, &delta_slices, &fast_slices}[static_cast<int>(unit.form)];
    slices[unit.layer_index] |= get_slice_bit(unit.slice_index);
  }
  // True for a base layer and for audio alone.
  bool is_urgent() const { return layer_begin == 0; }

  std::optional<std::uint64_t> frame_index;  // Absent for audio alone.
  std::uint8_t layer_begin = 0;
  std::uint8_t layer_end = 0;
  bool is_last = false;  // No block with higher layers of this frame follows.
  bool has_bounds = false;
  bool has_capture_bound = false;
  std::uint8_t hint_count = 0;
  std::uint8_t audio_count = 0;
  std::uint64_t first_audio_index = 0;
  DecodedSlices key_slices{};
  DecodedSlices delta_slices{};
  DecodedSlices fast_slices{};
  SliceHints hints{};
  std::shared_ptr<const TileBlock> tile_block = {};  // Replaces the slices and the hints.
  bool operator==(const BlockContent&) const = default;
};

class OutgoingBlock;

// The copies of one block's bytes, and its header before serialization.
struct BlockBuffers {
  const OutgoingBlock* owner = nullptr;
  BlockHeader header;
  std::vector<bool> has_fragment;
  Bytes messages;                      // One for each fragment, max_downlink_message_size apart.
  std::vector<Bytes> parity_messages;  // An element is empty until it is needed.
};

// The media messages of one block, for all senders that chose its content. Each fragment is copied
// from the FrameStore when it is first needed, so the store must still hold the content then.
class OutgoingBlock {
 public:
  // Blocks that share buffers make their copies again after another has used them.
  explicit OutgoingBlock(std::shared_ptr<BlockBuffers> buffers = std::make_shared<BlockBuffers>())
      : buffers_(std::move(buffers)) {}

  // Keeps the allocations of the previous content.
  void assign_content(const FrameStore& store, const BlockContent& content);

  const BlockContent& get_content() const { return content_; }
  std::uint32_t get_fragment_count() const { return fragment_count_; }
  // Returns the lowest layer that a receiver cannot use without this fragment.
  int get_layer_index(std::uint32_t fragment_index) const;
  // The caller overwrites the first media_header_size bytes with its own header. An index from
  // get_fragment_count() on selects parity, which is also computed only once.
  MutableByteSpan get_message(std::uint32_t fragment_index);

 private:
  struct Part {
    ByteSpan bytes;
    std::size_t end_offset = 0;
    std::uint8_t layer_index = 0;
  };

  void add_frame_parts(const FrameStore& store);
  void acquire_buffers();
  MutableByteSpan get_data_message(std::size_t fragment_index);
  MutableByteSpan get_parity_message(std::size_t fragment_index);
  void add_layer(const EncodedLayer& layer);
  void add_payload(ByteSpan payload, std::uint8_t layer_index);
  std::vector<Part>::const_iterator find_part(std::size_t offset) const;

  BlockContent content_;
  Bytes serialized_header_;
  std::vector<Part> parts_;
  std::uint32_t fragment_count_ = 0;
  std::shared_ptr<BlockBuffers> buffers_;
};

// The most recently used blocks of one FrameStore. Most viewers without a head pose get one of a
// few. A block with hints or tiles is nearly always for one viewer, so it displaces none of those,
// and all such blocks share one set of buffers, which stays in the processor's cache.
class BlockCache {
 public:
  // The result is valid until the next call.
  OutgoingBlock& get_block(const FrameStore& store, const BlockContent& content);

 private:
  OutgoingBlock& get_view_block(const FrameStore& store, const BlockContent& content);

  std::vector<std::unique_ptr<OutgoingBlock>> blocks_;       // The most recently used is first.
  std::vector<std::unique_ptr<OutgoingBlock>> view_blocks_;  // By a hash of the content.
  std::shared_ptr<BlockBuffers> view_buffers_;
};

}  // namespace voxcast
