#include "codec/simd_targets.h"

#include <hwy/targets.h>

#include "codec/fixture_checksums.h"
#include "codec/round_trip.h"
#include "runtime/file.h"

namespace voxcast {
namespace {

// Runs once for each SIMD target that this processor supports.
class SimdTargetTest : public testing::TestWithParam<std::int64_t> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }
};

// Each fixture freezes a bitstream version and is never regenerated. The first of each has slices,
// a truncated base layer, isolated voxels, motion and an empty frame. Version 3 also has unused
// slice indices, slices at rest, geometry deltas, and tiles that overlap or are missing. Its second
// fixture has only block tracks with repeated, changed and new blocks.
TEST_P(SimdTargetTest, FixtureDecodesToTheCommittedChecksums) {
  for (const std::string path :
       {"tests/codec/fixtures/version1", "tests/codec/fixtures/version2",
        "tests/codec/fixtures/version3", "tests/codec/fixtures/version3_blocks"}) {
    EXPECT_EQ(compute_fixture_checksums(parse_fixture(*read_file(path + ".vxc"))),
              *read_text_file(path + ".txt"));
  }
}

Bytes encode_sequences() {
  Bytes records;
  for (const int quality : {1, default_quality, 100}) {
    FrameEncoder encoder(
        {.quality = quality, .max_base_layer_size = 400, .voxels_per_slice = 5000});
    Random random(quality);
    for (int frame = 0; frame < 3; ++frame) {
      std::vector<Voxel> voxels = make_sheet(100, {frame, 3 * frame, 0});
      add_random_voxels(500, frame == 0 ? 30 : 900, random, voxels);
      write_frame_record(encode_frame(encoder, voxels, {get_frame_time(frame)}),
                         ByteWriter(records));
    }
  }
  return records;
}

TEST_P(SimdTargetTest, EncoderWritesTheSameBytesAsThePortableTarget) {
  const Bytes actual = encode_sequences();
  hwy::SetSupportedTargetsForTest(HWY_STATIC_TARGET);
  EXPECT_TRUE(actual == encode_sequences());
}

INSTANTIATE_TEST_SUITE_P(Targets, SimdTargetTest,
                         testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& parameter) { return hwy::TargetName(parameter.param); });

}  // namespace
}  // namespace voxcast
