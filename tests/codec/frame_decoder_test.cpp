#include "codec/allocation_counter.h"
#include "codec/cues/cue_trailer.h"
#include "codec/round_trip.h"
#include "codec/unit_mutation.h"

namespace voxcast {
namespace {

// Decodes a random mix of each frame and compares it with the same units in key form. Returns the
// number of delta units.
int check_random_mixes(int edge, int frame_count, const FrameEncoderOptions& options,
                       Random& random) {
  FrameEncoder encoder(options);
  FrameDecoder mixed_decoder, key_decoder;
  const std::vector<Voxel> sheet = make_sheet(edge);
  std::array<int, 3> offset{};
  int delta_count = 0;
  for (int frame = 0; frame < frame_count && !testing::Test::HasFailure(); ++frame) {
    int& component = offset[random.draw_index(3)];
    component = std::abs(component + static_cast<int>(random.draw_index(7)) - 3);
    std::vector<Voxel> voxels = random.draw_bernoulli(0.02) ? std::vector<Voxel>() : sheet;
    for (Voxel& voxel : voxels) {
      voxel.x += offset[0];
      voxel.y += offset[1];
      voxel.z += offset[2];
    }
    add_random_voxels(random.draw_bernoulli(0.1) ? 300 : 3, 400, random, voxels);
    const int layer_limit =
        random.draw_bernoulli(0.1) ? 1 + random.draw_index(12) : max_layer_count;
    const FrameLayers layers = encode_frame(encoder, voxels, {get_frame_time(frame), layer_limit});
    if (random.draw_bernoulli(0.02)) continue;

    const FrameUnits mixed = draw_units(layers, mixed_decoder.get_reference(), random);
    FrameUnits keys = mixed;
    for (FrameUnit& unit : keys.units) {
      delta_count += unit.form == Form::Delta;
      unit = make_frame_unit(*layers[unit.layer_index], unit.slice_index, Form::Key);
    }
    EXPECT_TRUE(decode_frame(mixed_decoder, mixed) == decode_frame(key_decoder, keys))
        << "frame " << frame;
  }
  return delta_count;
}

TEST(FrameDecoderTest, CuesChangeNeitherThePointsNorTheNextFramesReference) {
  FrameEncoder encoder;
  FrameDecoder decoder, plain_decoder;
  for (int index = 0; index < 3; ++index) {
    const FrameLayers layers = encode_frame(encoder, make_sheet(60), {get_frame_time(index)});
    FrameLayers cued = layers;
    if (index < 2) cued[0] = replace_cues(*layers[0], {{{.id = 1, .channel = "a", .text = "b"}}});
    EXPECT_TRUE(decode_frame(decoder, make_frame_units(cued, Form::Delta)) ==
                decode_frame(plain_decoder, make_frame_units(layers, Form::Delta)));
  }
}

TEST(FrameDecoderTest, ABaseLayerLeavesRoomForCuesWithinItsCap) {
  std::vector<Voxel> voxels = make_sheet(400);
  Random random(1);
  add_random_voxels(3000, 400, random, voxels);
  const auto encode_base_layer = [&](std::size_t reserved_size) {
    FrameEncoder encoder({.max_base_layer_size = 1500});
    const FrameLayers layers = encode_frame(
        encoder, voxels, {.layer_limit = 1, .reserved_base_layer_size = reserved_size});
    FrameDecoder decoder;
    EXPECT_FALSE(decode_frame(decoder, make_frame_units(layers, Form::Key)).empty());
    return layers[0]->slices[0].key_payload.size();
  };
  EXPECT_GT(encode_base_layer(0), 900U);
  EXPECT_LE(encode_base_layer(600), 900U);
  EXPECT_LE(encode_base_layer(2000), min_base_layer_cap);
}

TEST(FrameDecoderTest, AnyValidMixEqualsTheKeyForms) {
  for (int seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const FrameEncoderOptions options{.quality = 16 + 12 * seed,
                                      .max_base_layer_size = seed % 2 ? min_base_layer_cap : 800,
                                      .voxels_per_slice = 1000 + random.draw_index(8000),
                                      .cell_level = seed % 3 == 2 ? 5 : 0,
                                      .has_fast_forms = true};
    EXPECT_GT(check_random_mixes(130, 40, options, random), 100);
  }
}

TEST(FrameDecoderTest, SlowDeltaChainDoesNotDriftOver10000Frames) {
  FrameEncoder encoder;
  FrameDecoder chain_decoder, key_decoder;
  std::vector<Voxel> voxels = make_sheet(32);
  Random random(1);
  PointCloud points;
  int delta_count = 0;
  for (int frame = 0; frame < 10'000; ++frame) {
    for (Voxel& voxel : voxels) voxel.z += frame % 3;
    voxels[random.draw_index(voxels.size())].color = draw_color(random);
    const FrameLayers layers = encode_frame(encoder, voxels, {get_frame_time(frame)});
    const FrameUnits deltas = make_frame_units(layers, Form::Delta);
    delta_count += deltas.units.back().form == Form::Delta;
    points = decode_frame(chain_decoder, deltas);
    ASSERT_TRUE(points == decode_frame(key_decoder, make_frame_units(layers, Form::Key))) << frame;
  }
  EXPECT_GT(delta_count, 5000);
  EXPECT_GE(expect_exact_geometry(points, voxels), 38);
}

TEST(FrameDecoderTest, AllocatesNothingOnceItHasSeenFramesOfThatSize) {
  FrameEncoder encoder({.max_base_layer_size = 400, .voxels_per_slice = 5000});
  Random random(1);
  std::vector<FrameLayers> frames;
  for (int frame = 0; frame < 4; ++frame) {
    std::vector<Voxel> voxels = make_sheet(120, {0, 0, frame});
    add_random_voxels(300, 900, random, voxels);
    frames.push_back(encode_frame(encoder, voxels, {get_frame_time(frame)}));
  }
  FrameDecoder decoder;
  PointCloud points(20'000);
  const auto count_allocations = [&] {
    std::size_t count = 0;
    for (const FrameLayers& layers : frames) {
      const FrameUnits units = make_frame_units(layers, Form::Delta);
      count -= get_allocation_count();
      const bool is_decoded = decoder.decode(units, std::span(points)).has_value();
      count += get_allocation_count();
      EXPECT_TRUE(is_decoded);
    }
    return count;
  };
  EXPECT_GT(count_allocations(), 0U);
  EXPECT_EQ(count_allocations(), 0U);
}

class TwoFrameTest : public testing::Test {
 protected:
  std::optional<ErrorCode> get_error(const FrameUnits& frame) {
    PointCloud points;
    const Status status = decoder.decode(frame, points);
    return status ? std::nullopt : std::optional(status.error().code);
  }

  FrameEncoder encoder{{.stream_id = 7, .voxels_per_slice = 2000}};
  FrameLayers first = encode_frame(encoder, make_sheet(64), {get_frame_time(0)});
  FrameLayers second = encode_frame(encoder, make_sheet(64, {0, 0, 1}), {get_frame_time(1)});
  FrameUnits keys = make_frame_units(first, Form::Key);
  FrameUnits deltas = make_frame_units(second, Form::Delta);
  FrameDecoder decoder;
};

TEST_F(TwoFrameTest, RefusesAMissingReferenceOrLowerLayer) {
  EXPECT_EQ(get_error({}), ErrorCode::NotFound);
  EXPECT_EQ(get_error(deltas), ErrorCode::NotFound);
  decode_frame(decoder, make_frame_units(first, Form::Key, 9));
  EXPECT_EQ(get_error(deltas), ErrorCode::NotFound);
  keys.units.erase(keys.units.begin() + 3);
  EXPECT_EQ(get_error(keys), ErrorCode::NotFound);
}

TEST_F(TwoFrameTest, RefusesUnitsOfAnotherFrameOrStream) {
  decode_frame(decoder, keys);
  FrameUnits other_stream = deltas;
  other_stream.frame_id.stream_id = 8;
  EXPECT_EQ(get_error(other_stream), ErrorCode::NotFound);

  FrameUnits mislabeled = make_frame_units(second, Form::Key);
  keys.units.back() = mislabeled.units.back();
  EXPECT_EQ(get_error(keys), ErrorCode::Corrupt);

  mislabeled.frame_id = keys.frame_id;
  decode_frame(decoder, mislabeled);
  EXPECT_EQ(get_error(deltas), ErrorCode::Corrupt);
}

TEST_F(TwoFrameTest, RefusesEveryTruncationExtensionAndBitFlipAndKeepsItsReference) {
  decode_frame(decoder, keys);
  for (FrameUnit& unit : deltas.units) {
    const ByteSpan original = unit.payload;
    const auto expect_corrupt = [&](const Bytes& payload) {
      unit.payload = payload;
      EXPECT_EQ(get_error(deltas), ErrorCode::Corrupt);
    };
    Bytes copy(original.begin(), original.end());
    for (std::size_t index = 0; index < original.size(); ++index) {
      expect_corrupt({original.begin(), original.begin() + index});
      copy[index] ^= 1 << index % 8;
      expect_corrupt(copy);
      copy[index] = original[index];
    }
    copy.push_back(0);
    expect_corrupt(copy);
    unit.payload = original;
  }
  EXPECT_TRUE(decode_frame(decoder, deltas) == decode_frame(second));
}

TEST_F(TwoFrameTest, DamageBehindAValidChecksumIsSafeAndMostlyDetected) {
  constexpr int trial_count = 600;
  Random random(5);
  int error_count = 0;
  for (int trial = 0; trial < trial_count; ++trial) {
    decode_frame(decoder, keys);
    MutableFrame damaged(deltas);
    Bytes& payload = damaged.payloads[random.draw_index(damaged.payloads.size())];
    payload.resize(std::max<std::size_t>(payload.size(), 5));
    payload[4 + random.draw_index(payload.size() - 4)] ^= 1 + random.draw_index(255);
    error_count += get_error(damaged.recompute_checksums(keys)) == ErrorCode::Corrupt;
  }
  EXPECT_GT(error_count, trial_count / 2);
}

TEST_F(TwoFrameTest, NeedsExactlyOneOutputPointPerDecodedPoint) {
  PointCloud points(64 * 64);
  EXPECT_EQ(decoder.decode(keys, std::span(points).subspan(1)).error().code,
            ErrorCode::LimitExceeded);
  EXPECT_EQ(*decoder.decode(keys, std::span(points)), points.size());
}

TEST(FrameDecoderTest, UpsamplesAsFarAsThePointBudgetAllows) {
  const FrameLayers layers = encode_frame(make_sheet(200), {.voxels_per_slice = 5000});
  FrameUnits frame = make_frame_units(layers, Form::Key, 6);
  FrameDecoder decoder;
  const std::size_t full_count = decode_frame(decoder, frame).size();
  frame.point_budget = 0;
  const std::size_t coded_count = decode_frame(decoder, frame).size();
  EXPECT_GT(full_count, 3 * coded_count);
  for (const double fraction : {0.4, 0.6, 0.9}) {
    frame.point_budget = static_cast<std::uint32_t>(fraction * full_count);
    const std::size_t count = decode_frame(decoder, frame).size();
    EXPECT_LE(count, frame.point_budget);
    EXPECT_GT(count, frame.point_budget - full_count / 4);
  }
}

TEST(FrameDecoderTest, SlicesOpenNoSeamsInPredictedGeometry) {
  const auto decode_positions = [](std::size_t voxels_per_slice, int layer_limit, int depth) {
    const FrameLayers layers =
        encode_frame(make_sheet(200), {.voxels_per_slice = voxels_per_slice});
    FrameUnits frame = make_frame_units(layers, Form::Key, layer_limit);
    frame.upsampling_depths.emplace().fill(depth);
    FrameDecoder decoder;
    auto keys = get_sorted_keys(decode_frame(decoder, frame));
    for (std::uint64_t& key : keys) key >>= 16;
    return keys;
  };
  // A slice knows its exact surroundings in the trunk, so two predicted levels below it are equal.
  EXPECT_TRUE(decode_positions(3000, 4, 1) == decode_positions(1'000'000, 4, 1));
  // Below that it predicts them, which may move points, but must leave no gap in the sheet.
  const auto count_holes = [&](std::size_t voxels_per_slice) {
    std::vector<std::uint64_t> keys = decode_positions(voxels_per_slice, 7, 0);
    const auto duplicates =
        std::ranges::unique(keys, {}, [](std::uint64_t key) { return key >> 16; });
    return 200 * 200 - (keys.size() - duplicates.size());
  };
  // Prediction alone misses about as many columns as a crack along the cuts would.
  EXPECT_LT(count_holes(3000), 1.05 * count_holes(1'000'000));
}

TEST(FrameDecoderTest, SliceWithoutItsTrackShowsItsGeometryWithCoarseColors) {
  const std::vector<Voxel> voxels = make_sheet(100);
  const FrameLayers layers = encode_frame(voxels, {.voxels_per_slice = 2500});
  FrameUnits frame = make_frame_units(layers, Form::Key);
  frame.units.pop_back();
  FrameDecoder decoder;
  const double psnr = expect_exact_geometry(decode_frame(decoder, frame), voxels);
  EXPECT_GT(psnr, 26);
  EXPECT_LT(psnr, 38);
}

TEST(FrameDecoderTest, PointsAreCubeCentersOnTheGrid) {
  const VoxelGrid grid{{-8, 0.5, 100}, 0.25};
  const std::vector<Voxel> voxels = {{17, 2, 35, {9, 9, 9}}};
  const FrameLayers layers = *FrameEncoder().encode(voxels, grid, {});
  EXPECT_EQ(*read_voxel_grid(layers[0]->slices[0].key_payload), grid);
  EXPECT_EQ(decode_frame(layers), (PointCloud{{-3.75, 1, 108.75, {9, 9, 9}, 0}}));
  EXPECT_EQ(decode_frame(layers, 1), (PointCloud{{-2.125, 2.375, 109.875, {9, 9, 9}, 4}}));
}

}  // namespace
}  // namespace voxcast
