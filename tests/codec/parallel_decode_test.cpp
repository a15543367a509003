#include <variant>

#include "codec/round_trip.h"
#include "codec/unit_mutation.h"
#include "runtime/decode_threads.h"

namespace voxcast {
namespace {

// Returns the points, or the error's message.
std::variant<PointCloud, std::string> try_decode(FrameDecoder& decoder, const FrameUnits& frame,
                                                 std::size_t capacity, const Executor& executor) {
  PointCloud points(capacity);
  const Result<std::size_t> count = decoder.decode(frame, std::span(points), executor);
  if (!count) return count.error().message;
  points.resize(*count);
  return points;
}

class ParallelDecodeTest : public testing::Test {
 protected:
  // Returns whether the frame decodes.
  bool expect_same_result(const FrameUnits& frame, std::size_t capacity) {
    const auto expected = try_decode(serial_decoder, frame, capacity, {});
    EXPECT_TRUE(try_decode(parallel_decoder, frame, capacity, threads.get_executor()) == expected);
    return std::holds_alternative<PointCloud>(expected);
  }

  DecodeThreads threads{3};
  FrameDecoder serial_decoder, parallel_decoder;
  Random random{1};
};

TEST_F(ParallelDecodeTest, AnyMixOfUnitsAndAnyBudgetGivesThePointsOfOneThread) {
  FrameEncoder encoder(
      {.max_base_layer_size = 800, .voxels_per_slice = 2500, .has_fast_forms = true});
  for (int index = 0; index < 40; ++index) {
    std::vector<Voxel> voxels = make_sheet(150, {index % 3, 0, index % 5});
    add_random_voxels(index % 8 == 7 ? 600 : 0, 400, random, voxels);
    const FrameLayers layers = encode_frame(encoder, voxels, {get_frame_time(index)});
    FrameUnits frame = draw_units(layers, serial_decoder.get_reference(), random);
    if (index % 4 > 0) frame.point_budget = random.draw_index(30'000);
    if (index % 10 == 9) frame.min_node_level = 1;
    EXPECT_TRUE(expect_same_result(frame, get_max_point_count(frame))) << "frame " << index;
  }
}

TEST_F(ParallelDecodeTest, UnslicedRungsGiveThePointsOfOneThread) {
  const FrameLayers layers = encode_frame(make_sheet(400));
  for (int layer_count = 1; layer_count <= 5; layer_count += 2) {
    const FrameUnits frame = make_frame_units(layers, Form::Key, layer_count);
    EXPECT_TRUE(expect_same_result(frame, get_max_point_count(frame))) << layer_count;
  }
}

TEST_F(ParallelDecodeTest, DamageAndShortOutputGiveTheErrorOfOneThread) {
  const FrameLayers layers = encode_frame(make_sheet(100), {.voxels_per_slice = 1500});
  int error_count = 0;
  for (int trial = 0; trial < 100; ++trial) {
    MutableFrame damaged(draw_units(layers, {}, random));
    for (int count = trial % 3; count > 0; --count) {
      Bytes& payload = damaged.payloads[random.draw_index(damaged.payloads.size())];
      payload.back() ^= 1 + random.draw_index(255);
    }
    const FrameUnits& frame = damaged.recompute_checksums(damaged.frame);
    error_count += !expect_same_result(frame, 2000 + random.draw_index(16'000));
  }
  EXPECT_GT(error_count, 25);
  EXPECT_LT(error_count, 95);
}

// Returns the number of calls of parallel_for with several tasks.
int count_parallel_passes(const FrameUnits& frame) {
  int pass_count = 0;
  const Executor executor{20, [&](int task_count, const std::function<void(int)>& task) {
                            EXPECT_LE(task_count, max_decode_thread_count);
                            pass_count += task_count > 1;
                            for (int index = task_count; index-- > 0;) task(index);
                          }};
  FrameDecoder decoder, serial_decoder;
  PointCloud points;
  EXPECT_TRUE(decoder.decode(frame, points, executor));
  EXPECT_TRUE(points == decode_frame(serial_decoder, frame));
  return pass_count;
}

TEST(ExecutorUseTest, TrunkAndSlicesHaveOnePassEachAndUnslicedUpsamplingHasSeveral) {
  const FrameLayers layers = encode_frame(make_sheet(300), {.voxels_per_slice = 8000});
  EXPECT_EQ(count_parallel_passes(make_frame_units(layers, Form::Key)), 2);
  EXPECT_GE(count_parallel_passes(make_frame_units(layers, Form::Key, 2)), 4);
}

}  // namespace
}  // namespace voxcast
