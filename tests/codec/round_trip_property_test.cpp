#include "codec/random_scene.h"
#include "codec/round_trip.h"

namespace voxcast {
namespace {

using RandomStream = testing::TestWithParam<int>;

TEST_P(RandomStream, EveryFormOfEveryRungDecodesToTheSamePoints) {
  Random random(GetParam());
  RandomScene scene(random);
  FrameEncoder encoder(
      {.quality = 1 + static_cast<int>(random.draw_index(100)),
       .max_base_layer_size = min_base_layer_cap << random.draw_index(7),
       .voxels_per_slice = std::size_t{500} << random.draw_index(6),
       .cell_level = random.draw_bernoulli(0.5) ? 0 : 4 + static_cast<int>(random.draw_index(12)),
       .has_fast_forms = random.draw_bernoulli(0.5)});
  std::array<FrameDecoder, max_layer_count> delta_decoders;
  FrameDecoder key_decoder;
  for (int index = 0; index < 5; ++index) {
    const std::vector<Voxel> voxels = scene.draw_frame();
    const FrameLayers layers = encode_frame(encoder, voxels, {get_frame_time(index)});
    PointCloud expected, actual;
    for (int limit = 1; limit <= max_layer_count; ++limit) {
      for (const Form form : {Form::Key, Form::Delta, Form::Fast}) {
        SCOPED_TRACE(testing::Message() << "frame " << index << ", " << limit << " layers, form "
                                        << static_cast<int>(form));
        FrameDecoder& decoder = form == Form::Delta ? delta_decoders[limit - 1] : key_decoder;
        const Status status = decoder.decode(make_frame_units(layers, form, limit), actual);
        ASSERT_TRUE(status) << status.error().message;
        if (form == Form::Key) expected = actual;
        ASSERT_TRUE(actual == expected);
      }
    }
    expect_exact_geometry(expected, voxels);
  }
}

INSTANTIATE_TEST_SUITE_P(Slow, RandomStream, testing::Range(0, 32));

}  // namespace
}  // namespace voxcast
