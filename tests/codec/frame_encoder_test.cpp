#include <thread>

#include "codec/round_trip.h"

namespace voxcast {
namespace {

std::size_t count_bytes(const FrameLayers& layers, Form form, int layer_limit = max_layer_count) {
  return count_payload_bytes(make_frame_units(layers, form, layer_limit));
}

TEST(FrameEncoderTest, EmptyAndTinyFramesRoundTripAtEveryPrefix) {
  const std::vector<Voxel> corners = {{65535, 65535, 65535, {1, 200, 3}},
                                      {0, 0, 0, {255, 255, 255}}};
  for (std::size_t count = 0; count <= corners.size(); ++count) {
    const FrameLayers layers = encode_frame(std::span(corners).first(count));
    for (int limit = 1; limit <= std::ssize(layers); ++limit)
      EXPECT_EQ(decode_frame(layers, limit).size(), count);
    const double psnr =
        expect_exact_geometry(decode_frame(layers), std::span(corners).first(count));
    EXPECT_TRUE(count == 0 || psnr > 45) << psnr;
  }
}

TEST(FrameEncoderTest, SlowMillionPointsRoundTrip) {
  const std::vector<Voxel> voxels = make_sheet(1000);
  const FrameLayers layers = encode_frame(voxels);
  EXPECT_LE(count_bytes(layers, Form::Key, 1), default_base_layer_cap);
  EXPECT_GE(expect_exact_geometry(decode_frame(layers), voxels), 38);
}

TEST(FrameEncoderTest, DefaultQualityKeeps38DecibelsOnNoiseOfAnyAmplitude) {
  Random random(1);
  std::vector<Voxel> voxels = make_sheet(100);
  for (Voxel& voxel : voxels) voxel.color = draw_color(random);
  EXPECT_GE(expect_exact_geometry(decode_frame(encode_frame(voxels)), voxels), 38);
  for (const int range : {8, 11, 14, 17, 22, 30, 60, 256}) {
    for (Voxel& voxel : voxels) {
      const auto gray = static_cast<std::uint8_t>(random.draw_index(range));
      voxel.color = {gray, gray, gray};
    }
    EXPECT_GE(expect_exact_geometry(decode_frame(encode_frame(voxels)), voxels), 38) << range;
  }
}

TEST(FrameEncoderTest, SizeAndAccuracyRiseWithQuality) {
  const std::vector<Voxel> voxels = make_sheet(100);
  double previous_psnr = 0;
  std::size_t previous_size = 0;
  for (const int quality : {1, 20, 40, 60, 80, 100}) {
    const FrameLayers layers = encode_frame(voxels, {.quality = quality});
    const double psnr = expect_exact_geometry(decode_frame(layers), voxels);
    EXPECT_GT(psnr, std::exchange(previous_psnr, psnr));
    const std::size_t size = count_bytes(layers, Form::Key);
    EXPECT_GT(size, std::exchange(previous_size, size));
  }
  EXPECT_GT(previous_psnr, 50);
}

TEST(FrameEncoderTest, AveragesDuplicates) {
  const std::vector<Voxel> voxels = {
      {5, 6, 7, {0, 0, 0}}, {5, 6, 7, {30, 60, 90}}, {5, 6, 7, {60, 120, 180}}};
  EXPECT_EQ(decode_frame(encode_frame(voxels)), (PointCloud{{5, 6, 7, {30, 60, 90}, 0}}));
}

TEST(FrameEncoderTest, OutputIsIndependentOfInputOrderAndThreads) {
  const auto run_on_threads = [](int task_count, const std::function<void(int)>& task) {
    std::vector<std::jthread> threads;
    for (int index = 0; index < task_count; ++index) threads.emplace_back(task, index);
  };
  FrameEncoder serial({.voxels_per_slice = 9000});
  FrameEncoder parallel({.voxels_per_slice = 9000, .parallel_for = run_on_threads});
  for (int frame = 0; frame < 2; ++frame) {
    std::vector<Voxel> voxels = make_sheet(260, {frame, 0, 0});
    const FrameLayers expected = encode_frame(serial, voxels, {get_frame_time(frame)});
    Random(frame).shuffle_range(voxels);
    const FrameLayers actual = encode_frame(parallel, voxels, {get_frame_time(frame)});
    for (std::size_t layer = 0; layer < expected.size(); ++layer)
      EXPECT_TRUE(*actual[layer] == *expected[layer]);
  }
}

TEST(FrameEncoderTest, BaseLayerHoldsItsCapWithoutLosingAccuracyAtTheTop) {
  Random random(2);
  std::vector<Voxel> scattered;
  add_random_voxels(3000, 65536, random, scattered);
  for (const std::vector<Voxel>& voxels : {make_sheet(300), scattered}) {
    for (const std::size_t cap : {min_base_layer_cap, std::size_t{700}, default_base_layer_cap}) {
      const FrameLayers layers = encode_frame(voxels, {.max_base_layer_size = cap});
      EXPECT_LE(count_bytes(layers, Form::Key, 1), cap);
      EXPECT_GE(expect_exact_geometry(decode_frame(layers), voxels), 38) << cap;
    }
  }
}

TEST(FrameEncoderTest, BaseLayerSpendsItsCapOnGeometryBeforeColor) {
  const std::vector<Voxel> voxels = make_sheet(400);
  const std::size_t cell_count = decode_frame(encode_frame(voxels), 1).size();
  const FrameLayers layers = encode_frame(voxels, {.max_base_layer_size = cell_count / 2});
  EXPECT_LE(count_bytes(layers, Form::Key, 1), cell_count / 2);
  EXPECT_EQ(std::ranges::count(decode_frame(layers, 1), 4, &Point::size_log2), cell_count);
  EXPECT_GE(expect_exact_geometry(decode_frame(layers), voxels), 38);
}

TEST(FrameEncoderTest, ConfettiStaysOutOfTheBaseLayerAndReturnsAtTheTop) {
  std::vector<Voxel> voxels = make_sheet(200, {3000, 3000, 3000});
  const std::size_t sheet_cell_count = decode_frame(encode_frame(voxels), 1).size();
  Random random(3);
  std::vector<Voxel> corners;
  add_random_voxels(2000, 900, random, corners);
  for (const Voxel& corner : corners) {
    for (int index = 0; index < 9; ++index) {
      voxels.push_back({static_cast<std::uint16_t>(3 * corner.x + index / 3),
                        static_cast<std::uint16_t>(3 * corner.y + index % 3), corner.z,
                        corner.color});
    }
  }
  const FrameLayers layers = encode_frame(voxels);
  const PointCloud base = decode_frame(layers, 1);
  EXPECT_EQ(base.size(), sheet_cell_count);
  EXPECT_EQ(std::ranges::count(base, 4, &Point::size_log2), std::ssize(base));
  EXPECT_GE(expect_exact_geometry(decode_frame(layers), voxels), 38);
}

TEST(FrameEncoderTest, EachLayerAddsPointsAndAModerateShareOfBytes) {
  const FrameLayers layers = encode_frame(make_sheet(350));
  for (int limit = 1; limit < std::ssize(layers); ++limit) {
    EXPECT_LT(count_bytes(layers, Form::Key, limit + 1),
              1.9 * count_bytes(layers, Form::Key, limit))
        << limit;
    EXPECT_GT(decode_frame(layers, limit + 1).size(), decode_frame(layers, limit).size());
  }
}

TEST(FrameEncoderTest, SliceBoundsContainTheirPoints) {
  const FrameLayers layers = encode_frame(make_sheet(150), {.voxels_per_slice = 4000});
  const PointCloud points = decode_frame(layers);
  auto first = points.begin();
  for (const EncodedSlice& slice : layers.back()->slices) {
    const auto [min, max] = slice.bounds;
    EXPECT_LT((max[0] - min[0]) * (max[1] - min[1]), 150 * 150 / 2);
    EXPECT_TRUE(std::all_of(first, first + slice.point_count, [&](const Point& point) {
      return point.x > min[0] && point.x < max[0] && point.y > min[1] && point.y < max[1] &&
             point.z > min[2] && point.z < max[2];
    }));
    first += slice.point_count;
  }
  EXPECT_EQ(first, points.end());
}

TEST(FrameEncoderTest, DeltaFormFollowsMotion) {
  for (const auto& [shift, max_ratio] : {std::pair(0, 0.15), {3, 0.7}, {16, 0.3}}) {
    FrameEncoder encoder;
    encode_frame(encoder, make_sheet(200));
    const FrameLayers layers =
        encode_frame(encoder, make_sheet(200, {0, 0, shift}), {get_frame_time(1)});
    EXPECT_LT(count_bytes(layers, Form::Delta), max_ratio * count_bytes(layers, Form::Key))
        << shift;
    EXPECT_TRUE(layers[0]->slices[0].delta_payload.empty());
  }
}

TEST(FrameEncoderTest, SlicesOmitDeltaFormsThatWouldSaveLittle) {
  for (const auto& [shift, expects_delta] : {std::pair(0, true), {3, false}}) {
    FrameEncoder encoder({.min_delta_saving = 0.3});
    FrameDecoder decoder;
    decode_frame(decoder, make_frame_units(encode_frame(encoder, make_sheet(200)), Form::Key));
    const FrameLayers layers =
        encode_frame(encoder, make_sheet(200, {0, 0, shift}), {get_frame_time(1)});
    EXPECT_FALSE(layers[5]->slices[0].delta_payload.empty()) << shift;
    EXPECT_NE(layers.back()->slices[0].delta_payload.empty(), expects_delta) << shift;
    EXPECT_TRUE(decode_frame(decoder, make_frame_units(layers, Form::Delta)) ==
                decode_frame(layers));
  }
}

TEST(FrameEncoderTest, EmitsNoDeltaWithoutAUsableReference) {
  const std::vector<Voxel> voxels = make_sheet(100);
  const auto has_delta = [](const FrameLayers& layers) {
    return count_bytes(layers, Form::Delta) < count_bytes(layers, Form::Key);
  };
  FrameEncoder encoder;
  EXPECT_FALSE(has_delta(encode_frame(encoder, voxels, {get_frame_time(1)})));
  EXPECT_TRUE(has_delta(encode_frame(encoder, voxels, {get_frame_time(2)})));
  EXPECT_FALSE(has_delta(encode_frame(encoder, voxels, {get_frame_time(2)})));
  EXPECT_FALSE(has_delta(
      encode_frame(encoder, voxels, {.capture_time = get_frame_time(3), .key_only = true})));
  EXPECT_EQ(encode_frame(encoder, voxels, {get_frame_time(4), 1}).size(), 1U);
  EXPECT_FALSE(has_delta(encode_frame(encoder, voxels, {get_frame_time(5)})));
  EXPECT_FALSE(has_delta(*encoder.encode(voxels, {.voxel_size = 2}, {get_frame_time(6)})));
}

TEST(FrameEncoderTest, RefusesInvalidArguments) {
  EXPECT_EQ(FrameEncoder({.quality = 101}).encode({}, {}, {}).error().message,
            "quality 101 is outside the range 1 to 100");
  EXPECT_FALSE(FrameEncoder({.max_base_layer_size = 255}).encode({}, {}, {}));
  EXPECT_FALSE(FrameEncoder().encode({}, {}, {.layer_limit = 0}));
  EXPECT_FALSE(FrameEncoder().encode({}, {.voxel_size = 0}, {}));
  EXPECT_FALSE(FrameEncoder().encode({}, {.origin = {0, NAN, 0}}, {}));
}

}  // namespace
}  // namespace voxcast
