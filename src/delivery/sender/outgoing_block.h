#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "delivery/wire/block_header.h"
#include "delivery/wire/erasure_code.h"

namespace voxcast {

class FrameStore;

// Some tiles of one frame, for one viewer.
struct TileBlock {
  // The units of header point into a FrameStore.
  explicit TileBlock(const BlockHeader& header);

  Bytes serialized_header;
  std::vector<ByteSpan> payloads;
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
  // A block with hints or tiles is for one viewer.
  bool is_private() const { return hint_count > 0 || tile_block != nullptr; }

  std::optional<std::uint64_t> frame_index;  // Absent for audio alone.
  std::uint8_t layer_begin = 0;
  std::uint8_t layer_end = 0;
  bool is_last = false;  // No block with higher layers of this frame follows.
  bool has_bounds = false;
  bool has_capture_bound = false;
  std::uint8_t hint_count = 0;
  std::uint8_t audio_count = 0;
  std::uint64_t first_audio_index = 0;
  std::shared_ptr<const TileBlock> tile_block = {};  // Replaces the slices and the hints.
  DecodedSlices key_slices{};
  DecodedSlices delta_slices{};
  DecodedSlices fast_slices{};
  SliceHints hints{};
  bool operator==(const BlockContent&) const = default;
};

// A BlockContent spans nine cache lines, so the senders of a block share one copy.
using SharedBlockContent = std::shared_ptr<const BlockContent>;

// The media messages of one block. Each fragment is copied from the FrameStore when it is needed,
// so the store must still hold the content then.
//
// A shared block keeps its messages, for all senders that chose its content. A private one keeps
// none: each fragment passes through one buffer of the thread, which stays in the first-level cache
// for its parity and its encryption.
class OutgoingBlock {
 public:
  // Keeps the allocations of the previous content.
  void assign_content(const FrameStore& store, SharedBlockContent shared_content);

  const SharedBlockContent& get_content() const { return content_; }
  std::uint32_t get_fragment_count() const { return fragment_count_; }
  // Returns the lowest layer that a receiver cannot use without this fragment.
  int get_layer_index(std::uint32_t fragment_index) const;
  // A private block then computes this many parity fragments while its data is read in order.
  void expect_parity(std::uint32_t packet_count);
  // The caller overwrites the first media_header_size bytes with its own header. An index from
  // get_fragment_count() on selects parity. The result is valid until the thread's next call.
  MutableByteSpan get_message(std::uint32_t fragment_index);

 private:
  struct Part {
    ByteSpan bytes;
    std::uint32_t end_offset = 0;
    std::uint8_t layer_index = 0;
  };

  using PartIterator = std::vector<Part>::const_iterator;

  void add_frame_parts(const FrameStore& store);
  void add_layer(const EncodedLayer& layer, BlockHeader& header);
  void add_payload(ByteSpan payload, std::uint8_t layer_index, BlockHeader& header);
  PartIterator find_part(std::size_t offset) const;
  PartIterator visit_fragment(std::size_t fragment_index, PartIterator part,
                              const auto& visit) const;
  std::size_t get_fragment_size(std::size_t fragment_index) const;
  // Returns the fragment's bytes in output.
  ByteSpan copy_fragment(std::size_t fragment_index, std::uint8_t* output);
  ByteSpan get_shared_fragment(std::size_t fragment_index);
  void compute_parity_fragment(std::size_t fragment_index, std::uint8_t* output);
  MutableByteSpan get_shared_message(std::size_t fragment_index);
  MutableByteSpan get_private_message(std::size_t fragment_index);

  std::uint32_t fragment_count_ = 0;
  std::vector<Part> parts_;
  std::size_t next_fragment_index_ = 0, next_part_index_ = 0;  // After the last copy.
  Bytes serialized_header_;

  // Of a private block.
  std::vector<FragmentBytes> parity_sums_;  // By group, then by row.
  std::uint32_t summed_fragment_count_ = 0;

  // Of a shared block.
  std::vector<bool> has_fragment_;
  Bytes messages_;                      // One for each fragment, max_downlink_message_size apart.
  std::vector<Bytes> parity_messages_;  // An element is empty until it is needed.

  SharedBlockContent content_;
};

// The most recently used shared blocks of one FrameStore. Most viewers without a head pose get one
// of a few.
class BlockCache {
 public:
  // Returns the copy of content that a cached block has, or a new one.
  SharedBlockContent share_content(const BlockContent& content) const;
  // The result is valid until the next call.
  OutgoingBlock& get_block(const FrameStore& store, const SharedBlockContent& content);

 private:
  using BlockList = std::vector<std::unique_ptr<OutgoingBlock>>;

  BlockList::const_iterator find_block(const BlockContent& content) const;

  BlockList blocks_;  // The most recently used is first.
};

}  // namespace voxcast
