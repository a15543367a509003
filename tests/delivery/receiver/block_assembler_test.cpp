#include "delivery/receiver/block_assembler.h"

#include <gtest/gtest.h>

#include "codec/frame_units.h"
#include "delivery/test_media.h"

namespace voxcast {
namespace {

// Layers 0 to 2, in 8 fragments; the layers end in fragments 2, 4 and 7.
Bytes make_block() {
  BlockHeader header{.layer_count = test_layer_count, .is_last = true};
  Bytes payloads;
  for (int layer_index = 0; layer_index < 3; ++layer_index) {
    const SharedLayer layer = make_test_layer(1, 0, layer_index);
    const FrameUnit& unit = header.units.emplace_back(make_frame_unit(*layer, 0, Form::Key));
    header.layers.push_back({layer->voxel_size, 1});
    header.payload_sizes.push_back(static_cast<std::uint32_t>(unit.payload.size()));
    payloads.insert(payloads.end(), unit.payload.begin(), unit.payload.end());
  }
  Bytes block;
  serialize_block_header(header, block);
  block.insert(block.end(), payloads.begin(), payloads.end());
  return block;
}

// Returns the count of layers that each fragment completed.
std::vector<int> add_fragments(BlockAssembler& assembler, int block_id,
                               std::initializer_list<std::uint16_t> indexes) {
  static const Bytes block = make_block();
  std::vector<int> layer_counts;
  for (const std::uint16_t index : indexes) {
    const ByteSpan remainder = ByteSpan(block).subspan(index * fragment_size);
    const ReceivedMedia& media = assembler.add_packet(
        {.block_id = static_cast<std::uint16_t>(block_id),
         .fragment_index = index,
         .fragment_count = 8,
         .fragment = remainder.first(std::min(remainder.size(), fragment_size))});
    layer_counts.push_back(static_cast<int>(media.layers.size()));
  }
  return layer_counts;
}

TEST(BlockAssembler, YieldsEachLayerOnceAsThePrefixGrows) {
  for (const PayloadMode mode : {PayloadMode::Keep, PayloadMode::Discard}) {
    BlockAssembler assembler(mode);
    EXPECT_EQ(add_fragments(assembler, 0, {2, 1, 0, 0, 7, 6, 5, 4, 3}),
              (std::vector{0, 0, 1, 0, 0, 0, 0, 0, 2}));
    EXPECT_EQ(add_fragments(assembler, 0, {0, 1, 2}), (std::vector{0, 0, 0}));
  }
}

TEST(BlockAssembler, DoesNotCombineBlocksWhoseIdentifiersWrapped) {
  BlockAssembler assembler;
  add_fragments(assembler, 0, {0, 1});
  for (int block_id = 1000; block_id < 65536; block_id += 1000) {
    ASSERT_EQ(add_fragments(assembler, block_id, {7, 6, 5, 4, 3, 2, 1, 0}).back(), 3);
  }
  EXPECT_EQ(add_fragments(assembler, 0, {2, 1, 0}), (std::vector{0, 0, 1}));
}

TEST(BlockAssembler, DropsTheOldestOfTooManyIncompleteBlocks) {
  BlockAssembler assembler;
  for (int block_id = 0; block_id < 500; ++block_id) add_fragments(assembler, block_id, {0, 1});
  EXPECT_EQ(add_fragments(assembler, 0, {2}).back(), 0);
  EXPECT_EQ(add_fragments(assembler, 490, {2}).back(), 1);
}

}  // namespace
}  // namespace voxcast
