#include "delivery/sender/outgoing_block.h"

#include <numeric>

#include <gtest/gtest.h>

#include "codec/frame_units.h"
#include "delivery/frame_store.h"
#include "delivery/receiver/block_assembler.h"
#include "delivery/test_media.h"

namespace voxcast {
namespace {

// Returns the payloads of a block's units, after reading these fragments.
std::vector<Bytes> read_payloads(OutgoingBlock& block, std::span<const std::uint16_t> indexes,
                                 PayloadMode mode = PayloadMode::Keep) {
  BlockAssembler assembler(mode);
  std::vector<Bytes> payloads;
  for (const std::uint16_t index : indexes) {
    const MutableByteSpan message = block.get_message(index);
    const auto count = static_cast<std::uint16_t>(block.get_fragment_count());
    std::ranges::copy(serialize_media_header({.fragment_index = index, .fragment_count = count}),
                      message.begin());
    const ReceivedMedia& media = assembler.add_packet(parse_media_packet(message).value());
    for (const ReceivedLayer& layer : media.layers) {
      for (const FrameUnit& unit : layer.units)
        payloads.emplace_back(unit.payload.begin(), unit.payload.end());
    }
  }
  return payloads;
}

// Reads the data fragments in reverse order.
std::vector<Bytes> read_payloads(OutgoingBlock& block) {
  std::vector<std::uint16_t> indexes(block.get_fragment_count());
  std::iota(indexes.rbegin(), indexes.rend(), 0);
  return read_payloads(block, indexes);
}

// Returns, in random order, the data and parity fragments that remain after each group has lost
// row_count of them.
std::vector<std::uint16_t> draw_received_indexes(Random& random, std::size_t fragment_count,
                                                 std::size_t row_count) {
  std::vector<std::size_t> loss_counts(count_parity_groups(fragment_count));
  std::vector<std::uint16_t> indexes;
  for (std::size_t index = 0; index < fragment_count + row_count * loss_counts.size(); ++index) {
    indexes.push_back(static_cast<std::uint16_t>(index));
    std::swap(indexes.back(), indexes[random.draw_index(indexes.size())]);
  }
  std::erase_if(indexes, [&](std::size_t index) {
    const std::size_t group_index = index < fragment_count
                                        ? index % loss_counts.size()
                                        : locate_parity(index, fragment_count).group_index;
    return loss_counts[group_index]++ < row_count;
  });
  return indexes;
}

TEST(OutgoingBlock, ParityReplacesExactlyAsManyLostFragmentsInAnyOrder) {
  Random random(1);
  for (int round = 0; round < 60; ++round) {
    const std::size_t fragment_count = std::array{1, 2, 20, 128, 129, 300}[round % 6];
    EncodedLayer layer = *make_test_layer(1, 0, 0);
    Bytes& payload = layer.slices[0].key_payload;
    payload.resize(fragment_count * fragment_size - 100 - random.draw_index(900));
    for (std::uint8_t& byte : payload) byte = static_cast<std::uint8_t>(random.draw_bits());
    FrameStore store;
    store.add_layer({}, test_start_time, std::make_shared<EncodedLayer>(layer));
    BlockContent content{.frame_index = 0};
    content.add_unit(make_frame_unit(layer, 0, Form::Key));
    OutgoingBlock& block = store.get_block(store.share_content(content));
    ASSERT_EQ(block.get_fragment_count(), fragment_count);

    std::vector<std::uint16_t> indexes =
        draw_received_indexes(random, fragment_count, 1 + random.draw_index(max_parity_row_count));
    ASSERT_TRUE(read_payloads(block, indexes) == std::vector<Bytes>{payload}) << round;
    ASSERT_EQ(read_payloads(block, indexes, PayloadMode::Discard).size(), 1u) << round;
    // A duplicate does not replace a fragment.
    indexes.pop_back();
    if (!indexes.empty()) indexes.push_back(std::ranges::max(indexes));
    for (const PayloadMode mode : {PayloadMode::Keep, PayloadMode::Discard})
      ASSERT_TRUE(read_payloads(block, indexes, mode).empty()) << round;
  }
}

TEST(OutgoingBlock, APrivateBlockSumsItsParityAsItsDataIsRead) {
  Random random(1);
  for (const auto& [size, row_count] :
       {std::pair(20, 1), std::pair(5000, 3), std::pair(70'000, 9), std::pair(200'000, 32)}) {
    EncodedLayer layer = *make_test_layer(1, 0, 0);
    layer.slices[0].key_payload.resize(size);
    for (std::uint8_t& byte : layer.slices[0].key_payload)
      byte = static_cast<std::uint8_t>(random.draw_bits());
    FrameStore store;
    store.add_layer({}, test_start_time, std::make_shared<EncodedLayer>(layer));
    BlockContent content{.frame_index = 0, .hint_count = 2};
    content.add_unit(make_frame_unit(layer, 0, Form::Key));
    OutgoingBlock block;
    block.assign_content(store, store.share_content(content));
    const std::size_t data_count = block.get_fragment_count(),
                      group_count = count_parity_groups(data_count);
    block.expect_parity(row_count * group_count);
    const auto read_fragment = [&](std::size_t index) {
      const ByteSpan fragment = block.get_message(index).subspan(media_header_size);
      return Bytes(fragment.begin(), fragment.end());
    };
    std::vector<Bytes> fragments;
    for (std::size_t index = 0; index < data_count + row_count * group_count; ++index) {
      fragments.push_back(read_fragment(index));
      // A repair between two bursts adds nothing to the sums.
      EXPECT_EQ(read_fragment(index / 2), fragments[index / 2]);
    }
    for (std::size_t index = data_count; index < fragments.size(); ++index) {
      const ParityPosition position = locate_parity(index, data_count);
      std::vector<ByteSpan> columns;
      for (std::size_t column = position.group_index; column < data_count; column += group_count)
        columns.emplace_back(fragments[column]);
      const FragmentBytes expected = compute_parity(position.row_index, columns);
      EXPECT_EQ(fragments[index], Bytes(expected.begin(), expected.begin() + columns[0].size()));
      EXPECT_EQ(read_fragment(index), fragments[index]);
    }
  }
}

TEST(BlockCache, ReturnsTheRequestedUnitsOnHitsAndAfterEvictions) {
  FrameStore store;
  for (int index = 0; index < 2 * test_layer_count; ++index) {
    store.add_layer({}, test_start_time,
                    make_test_layer(1, index / test_layer_count, index % test_layer_count));
  }
  Random random(1);
  for (int round = 0; round < 600; ++round) {
    BlockContent content{.frame_index = random.draw_index(2)};
    const auto layers =
        std::span(store.get_frames()[*content.frame_index].layers).first(4 + random.draw_index(4));
    std::vector<Bytes> expected;
    for (const FrameUnit& unit :
         make_frame_units(layers, random.draw_bernoulli(0.5) ? Form::Key : Form::Delta).units) {
      content.add_unit(unit);
      expected.emplace_back(unit.payload.begin(), unit.payload.end());
    }
    if (random.draw_bernoulli(0.5)) {
      content.hint_count = 8;
      content.hints[0].area = static_cast<std::uint8_t>(random.draw_index(8));
    }
    // One fragment comes from parity.
    OutgoingBlock& block = store.get_block(store.share_content(content));
    ASSERT_TRUE(read_payloads(block, draw_received_indexes(random, block.get_fragment_count(),
                                                           1)) == expected)
        << round;
    ASSERT_TRUE(read_payloads(block) == expected) << round;
  }
}

TEST(OutgoingBlock, CarriesALayerThatIsOnlyInFastForm) {
  FrameStore store;
  EncodedLayer layer = *make_test_layer(1, 0, 1);
  layer.slices[0].fast_payload = {1, 2, 3};
  store.add_layer({}, test_start_time, std::make_shared<EncodedLayer>(layer));
  BlockContent content{.frame_index = 0};
  content.add_unit(make_frame_unit(layer, 0, Form::Fast));
  EXPECT_EQ(read_payloads(store.get_block(store.share_content(content))),
            std::vector<Bytes>{layer.slices[0].fast_payload});
}

}  // namespace
}  // namespace voxcast
