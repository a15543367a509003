#include "delivery/sender/slice_offer.h"

#include <gtest/gtest.h>

#include "delivery/frame_store.h"
#include "delivery/sliced_frames.h"

namespace voxcast {
namespace {

float get_top_size(const SliceOffer& offer, int slice, Form form = Form::Key) {
  return offer.get_rungs().back().sizes[static_cast<int>(form)].get_value(slice);
}

TEST(SliceOffer, HasTheTrunkAndOneRungForEachTrack) {
  SliceOffer offer;
  offer.add_layers(make_sliced_frame(0));
  std::vector<int> layer_indices;
  for (const SliceOffer::Rung& rung : offer.get_rungs()) layer_indices.push_back(rung.layer_index);
  EXPECT_EQ(layer_indices, (std::vector{1, 3, 5, 7}));
  EXPECT_NEAR(offer.get_trunk_size(Form::Key), (5000 + 20'000) / 8.0, 40);
  EXPECT_EQ(offer.get_rungs().front().sizes[0].get_value(0), 0);
  // Three layers of geometry and one track, without the superseded tracks.
  EXPECT_NEAR(get_top_size(offer, 0), (8000 + 32'000 + 2 * 128'000) / 8.0, 60);
  EXPECT_NEAR(get_top_size(offer, 0) - get_top_size(offer, 0, Form::Delta), 128'000 / 16.0, 10);
}

TEST(SliceOffer, PredictsTheMissingLayersOfANewOrResizedSliceFromItsArea) {
  std::vector<float> areas(performer_count, 1);
  areas[3] = 0;
  areas[4] = 2;
  SliceOffer offer;
  offer.add_layers(make_sliced_frame(0, areas));
  const float expected_size = get_top_size(offer, 0);
  offer.add_layers(std::span<const SharedLayer>(make_sliced_frame(1)).first(3));
  ASSERT_EQ(offer.get_rungs().back().layer_index, 7);
  for (const int slice : {3, 4}) EXPECT_NEAR(get_top_size(offer, slice) / expected_size, 1, 0.02);
}

TEST(SliceOffer, IgnoresAFrameThatWasRepairedAfterItsSuccessor) {
  SliceOffer offer;
  offer.add_layers(make_sliced_frame(1));
  offer.add_layers(make_sliced_frame(0, {5, 5}));
  EXPECT_EQ(offer.get_layout().slice_count, performer_count);
}

TEST(SliceOffer, OfAStoreLearnsTheLayersThatArrivedAfterTheLastRequest) {
  FrameStore store;
  const auto add_layers = [&](int frame_index, int begin, int end) {
    const std::vector<SharedLayer> layers = make_sliced_frame(frame_index);
    for (int index = begin; index < end; ++index)
      store.add_layer({}, layers[0]->frame_id.capture_time, layers[index]);
  };
  add_layers(0, 0, 2);
  EXPECT_EQ(store.get_slice_offer(0), nullptr);
  add_layers(0, 2, 4);
  EXPECT_EQ(store.get_slice_offer(0)->get_rungs().size(), 2U);
  add_layers(0, 4, 8);
  add_layers(1, 0, 4);
  EXPECT_EQ(store.get_slice_offer(1)->get_rungs().size(), 4U);
}

}  // namespace
}  // namespace voxcast
