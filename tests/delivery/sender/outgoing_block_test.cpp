#include "delivery/sender/outgoing_block.h"

#include <gtest/gtest.h>

#include "codec/frame_units.h"
#include "delivery/frame_store.h"
#include "delivery/receiver/block_assembler.h"
#include "delivery/test_media.h"

namespace voxcast {
namespace {

// Returns the payloads of a block's units, after reading its fragments in reverse order.
std::vector<Bytes> read_payloads(OutgoingBlock& block) {
  BlockAssembler assembler;
  std::vector<Bytes> payloads;
  const auto count = static_cast<std::uint16_t>(block.get_fragment_count());
  for (std::uint16_t index = count; index-- > 0;) {
    const ReceivedMedia& media =
        assembler.add_packet({.fragment_index = index,
                              .fragment_count = count,
                              .fragment = block.get_message(index).subspan(media_header_size)});
    for (const ReceivedLayer& layer : media.layers) {
      for (const FrameUnit& unit : layer.units)
        payloads.emplace_back(unit.payload.begin(), unit.payload.end());
    }
  }
  return payloads;
}

TEST(BlockCache, ReturnsTheRequestedUnitsOnHitsAndAfterEvictions) {
  FrameStore store;
  for (int index = 0; index < 2 * test_layer_count; ++index) {
    store.add_layer({}, test_start_time,
                    make_test_layer(1, index / test_layer_count, index % test_layer_count));
  }
  Random random(1);
  for (int round = 0; round < 200; ++round) {
    BlockContent content{.frame_index = random.draw_index(2)};
    const auto layers =
        std::span(store.get_frames()[*content.frame_index].layers).first(4 + random.draw_index(4));
    std::vector<Bytes> expected;
    for (const FrameUnit& unit :
         make_frame_units(layers, random.draw_bernoulli(0.5) ? Form::Key : Form::Delta).units) {
      content.add_unit(unit);
      expected.emplace_back(unit.payload.begin(), unit.payload.end());
    }
    ASSERT_TRUE(read_payloads(store.get_block(content)) == expected) << round;
  }
}

TEST(OutgoingBlock, CarriesALayerThatIsOnlyInFastForm) {
  FrameStore store;
  EncodedLayer layer = *make_test_layer(1, 0, 1);
  layer.slices[0].fast_payload = {1, 2, 3};
  store.add_layer({}, test_start_time, std::make_shared<EncodedLayer>(layer));
  BlockContent content{.frame_index = 0};
  content.add_unit(make_frame_unit(layer, 0, Form::Fast));
  EXPECT_EQ(read_payloads(store.get_block(content)),
            std::vector<Bytes>{layer.slices[0].fast_payload});
}

}  // namespace
}  // namespace voxcast
