#include <thread>

#include "codec/round_trip.h"

namespace voxcast {
namespace {

std::size_t count_bytes(const FrameLayers& layers, Form form, int layer_limit = max_layer_count) {
  return count_payload_bytes(make_frame_units(layers, form, layer_limit));
}

std::size_t count_base_cells(const FrameLayers& layers) {
  return layers[0]->role.node_level == 4 ? layers[0]->slices[0].point_count : 0;
}

// Returns the mean squared distance and red difference between a sheet and the points above it.
std::pair<double, double> measure_sheet_errors(const PointCloud& points, int edge) {
  const std::vector<Voxel> sheet = make_sheet(edge);
  const auto to_index = [edge](float coordinate) { return std::min<int>(coordinate, edge - 1); };
  double distance = 0, red = 0;
  for (const Point& point : points) {
    const Voxel& voxel = sheet[to_index(point.x) * edge + to_index(point.y)];
    distance += std::pow(point.z - voxel.z, 2) / points.size();
    red += std::pow(point.color.red - voxel.color.red, 2) / points.size();
  }
  return {distance, red};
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

// Encodes four frames' base layers before any fine layer, and omits the job of skipped_index.
std::vector<FrameLayers> encode_base_layers_first(int skipped_index) {
  FrameEncoder encoder;
  std::vector<FrameLayers> frames(4);
  const auto store_layer = [&](const SharedLayer& layer) {
    frames[layer->frame_id.capture_time.time_since_epoch() / 33ms].push_back(layer);
  };
  std::vector<FineLayerJob> jobs;
  for (int index = 0; index < std::ssize(frames); ++index) {
    jobs.push_back(*encoder.encode_base_layer(make_sheet(100, {index, 0, 0}), unit_grid,
                                              {get_frame_time(index)}, store_layer));
  }
  for (int index = 0; index < std::ssize(frames); ++index) {
    if (index != skipped_index) jobs[index]({}, store_layer);
  }
  return frames;
}

TEST(FrameEncoderTest, DeferredFineLayersEqualThoseOfOneStep) {
  const std::vector<FrameLayers> frames = encode_base_layers_first(-1);
  FrameEncoder encoder;
  for (int index = 0; index < std::ssize(frames); ++index) {
    const FrameLayers expected =
        *encoder.encode(make_sheet(100, {index, 0, 0}), unit_grid, {get_frame_time(index)});
    EXPECT_TRUE(
        std::ranges::equal(frames[index], expected,
                           [](const auto& layer, const auto& other) { return *layer == *other; }))
        << index;
  }
}

TEST(FrameEncoderTest, SkippedFineLayersCostOnlyTheNextFrameItsDeltaForms) {
  const std::vector<FrameLayers> frames = encode_base_layers_first(1);
  EXPECT_EQ(count_bytes(frames[2], Form::Delta), count_bytes(frames[2], Form::Key));
  EXPECT_LT(count_bytes(frames[3], Form::Delta), count_bytes(frames[3], Form::Key));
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
  // Few slices are divided into further tasks. The last frames are at rest.
  for (const std::size_t voxels_per_slice : {15000, 9000, 3000}) {
    FrameEncoderOptions options{.voxels_per_slice = voxels_per_slice, .has_fast_forms = true};
    FrameEncoder serial(options);
    options.parallel_for = run_on_threads;
    FrameEncoder parallel(options);
    for (int frame = 0; frame < 5; ++frame) {
      std::vector<Voxel> voxels = make_sheet(260, {std::min(frame, 1), 0, 0});
      const FrameLayers expected = encode_frame(serial, voxels, {get_frame_time(frame)});
      Random(frame).shuffle_range(voxels);
      const FrameLayers actual = encode_frame(parallel, voxels, {get_frame_time(frame)});
      for (std::size_t layer = 0; layer < expected.size(); ++layer)
        EXPECT_TRUE(*actual[layer] == *expected[layer]) << "frame " << frame << ", layer " << layer;
    }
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
  const std::size_t cell_count = count_base_cells(encode_frame(voxels));
  const FrameLayers layers = encode_frame(voxels, {.max_base_layer_size = cell_count / 2});
  EXPECT_LE(count_bytes(layers, Form::Key, 1), cell_count / 2);
  EXPECT_EQ(count_base_cells(layers), cell_count);
  EXPECT_GE(expect_exact_geometry(decode_frame(layers), voxels), 38);
}

TEST(FrameEncoderTest, ConfettiStaysOutOfTheBaseLayerAndReturnsAtTheTop) {
  std::vector<Voxel> voxels = make_sheet(200, {3000, 3000, 3000});
  const std::size_t sheet_cell_count = count_base_cells(encode_frame(voxels));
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
  EXPECT_GT(sheet_cell_count, 0U);
  EXPECT_EQ(count_base_cells(layers), sheet_cell_count);
  EXPECT_GE(expect_exact_geometry(decode_frame(layers), voxels), 38);
}

TEST(FrameEncoderTest, EachRungIsLargerAndMoreAccurateThanTheOneBelow) {
  const FrameLayers layers = encode_frame(make_sheet(350), {.quality = 90});
  ASSERT_EQ(layers.size(), 14U);
  auto errors = measure_sheet_errors(decode_frame(layers, 1), 350);
  for (int limit = 2; limit <= std::ssize(layers); ++limit) {
    const auto lower =
        std::exchange(errors, measure_sheet_errors(decode_frame(layers, limit), 350));
    const bool is_track = layers[limit - 1]->role.kind == LayerKind::ColorTrack;
    EXPECT_GE(count_bytes(layers, Form::Key, limit),
              count_bytes(layers, Form::Key, limit - 1) + is_track)
        << limit;
    EXPECT_LE(errors.first, 1.01 * lower.first) << limit;
    EXPECT_LT(errors.second, (is_track ? 1 : 1.05) * lower.second) << limit;
  }
}

TEST(FrameEncoderTest, EachRungAddsABoundedShareOfBytes) {
  const FrameLayers layers = encode_frame(make_sheet(350));
  for (int limit = 2; limit <= std::ssize(layers); ++limit) {
    // Rungs 3 and 6 measure 5.0 and 2.5.
    const double max_ratio = limit == 3 ? 5.2 : limit == 6 ? 2.6 : 1.9;
    std::size_t lower_size = count_bytes(layers, Form::Key, limit - 1);
    // Layer 4 is sliced geometry, and so no rung of its own.
    for (const EncodedSlice& slice : layers[4]->slices)
      lower_size += limit == 6 ? slice.key_payload.size() : 0;
    EXPECT_LT(count_bytes(layers, Form::Key, limit), max_ratio * lower_size) << limit;
  }
}

TEST(FrameEncoderTest, HigherQualityLeavesTheLowerRungsUnchanged) {
  const FrameLayers standard = encode_frame(make_sheet(100));
  const FrameLayers fine = encode_frame(make_sheet(100), {.quality = 80});
  EXPECT_EQ(count_bytes(fine, Form::Key, 12), count_bytes(standard, Form::Key));
  EXPECT_TRUE(decode_frame(fine, 12) == decode_frame(standard));
}

TEST(FrameEncoderTest, SlowSmallerVoxelsKeepEveryLowerRungOfALiveLadder) {
  const auto count_layers = [](int edge, int cell_level) {
    FrameEncoder encoder({.cell_level = cell_level, .has_fast_forms = true});
    return int{encode_frame(encoder, make_sheet(edge), {.layer_limit = 1})[0]->full_layer_count};
  };
  EXPECT_EQ(count_layers(460, 4), 12);
  EXPECT_EQ(count_layers(920, 5), 14);
}

TEST(FrameEncoderTest, RungMaskComputesOnlyTheChosenRung) {
  FrameEncoder encoder;
  const FrameLayers chosen = encode_frame(encoder, make_sheet(300), {.rung_mask = 1 << 8});
  const FrameLayers all = encode_frame(make_sheet(300));
  EXPECT_TRUE(decode_frame(chosen) == decode_frame(all, 9));
  for (const int index : {2, 6, 9, 10, 11})
    EXPECT_TRUE(chosen[index]->slices[0].key_payload.empty());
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
  for (const auto& [shift, max_ratio] : {std::pair(0, 0.05), {3, 0.7}, {16, 0.3}}) {
    FrameEncoder encoder;
    encode_frame(encoder, make_sheet(200));
    const FrameLayers layers =
        encode_frame(encoder, make_sheet(200, {0, 0, shift}), {get_frame_time(1)});
    EXPECT_LT(make_frame_unit(*layers.back(), 0, Form::Delta).payload_size,
              max_ratio * layers.back()->slices[0].key_payload.size())
        << shift;
    EXPECT_TRUE(layers[0]->slices[0].delta_payload.empty());
  }
}

TEST(FrameEncoderTest, TracksPauseDeltaFormsThatSaveLittleAndResumeThem) {
  FrameEncoder encoder({.min_delta_saving = 0.5});
  Random random(1);
  int frame = 0;
  const auto count_deltas = [&](double noise_fraction) {
    int count = 0;
    for (int index = 0; index < 20; ++index) {
      std::vector<Voxel> voxels = make_sheet(64);
      for (Voxel& voxel : voxels) {
        if (voxel.x < 64 * noise_fraction) voxel.color = draw_color(random);
      }
      const FrameLayers layers = encode_frame(encoder, voxels, {get_frame_time(frame++)});
      count += !layers.back()->slices[0].delta_payload.empty();
    }
    return count;
  };
  EXPECT_EQ(count_deltas(0), 19);
  EXPECT_LE(count_deltas(0.5), 4);
  count_deltas(0);
  EXPECT_EQ(count_deltas(0), 20);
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
