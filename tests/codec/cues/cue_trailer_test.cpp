#include "codec/cues/cue_trailer.h"

#include <gmock/gmock.h>

#include "codec/cues/cue_set.h"

namespace voxcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const std::vector<Cue> cues = {{1, ClusterTime(5s), 2s, "subtitles", "Grüße\n<b>"},
                               {UINT64_MAX, ClusterTime(6s), 0s, "lights", ""}};

SharedLayer make_base_layer() {
  return std::make_shared<const EncodedLayer>(EncodedLayer{.slices = {{.key_payload = {1, 2, 3}}}});
}

TEST(CueTrailerTest, HasAFixedFormat) {
  const Bytes payload = replace_cues(*make_base_layer(), {{{2, ClusterTime(1us), 3us, "a", "b"}}})
                            ->slices[0]
                            .key_payload;
  EXPECT_THAT(payload, ElementsAre(1, 2, 3, 2, 0, 0, 0, 0, 0, 0, 0, 2, 3, 1, 'a', 1, 'b', 14, 0,
                                   0xf9, 0x98, 0x69, 0xc2, 0xb0, 0x22, 0x57, 0xe0));
}

TEST(CueTrailerTest, FilteringLeavesTheCodedBytesAndCopiesOnlyIfNeeded) {
  const SharedLayer plain = make_base_layer(), layer = replace_cues(*plain, cues);
  EXPECT_EQ(read_cues(*layer), cues);
  EXPECT_EQ(layer->slices[0].key_payload.size(), 3 + compute_trailer_size(cues));
  EXPECT_EQ(filter_cues(layer, [](const Cue&) { return true; }), layer);
  EXPECT_THAT(read_cues(*filter_cues(layer, [](const Cue& cue) { return cue.id != 1; })),
              ElementsAre(cues[1]));
  EXPECT_EQ(*filter_cues(layer, [](const Cue&) { return false; }), *plain);
}

TEST(CueTrailerTest, TheLargestCueFits) {
  const Cue cue{UINT64_MAX, ClusterTime(Duration(std::int64_t{1} << 60)), max_cue_duration,
                std::string(max_cue_channel_size, 'c'), std::string(max_cue_text_size, 't')};
  EXPECT_THAT(read_cues(*replace_cues(*make_base_layer(), {&cue, 1})), ElementsAre(cue));
}

TEST(CueTrailerTest, ATruncatedOrChangedTrailerIsNone) {
  const Bytes payload = replace_cues(*make_base_layer(), cues)->slices[0].key_payload;
  for (std::size_t index = 3; index < payload.size(); ++index) {
    Bytes changed = payload;
    changed[index] ^= 1;
    EXPECT_THAT(read_cues(changed), IsEmpty());
    EXPECT_THAT(read_cues(Bytes(payload.begin(), payload.begin() + static_cast<long>(index))),
                IsEmpty());
  }
}

TEST(CueSetTest, TheNextCueOfAChannelEndsACueInEitherOrderOfArrival) {
  const Cue first{1, ClusterTime(0s), 1h, "a"}, other{2, ClusterTime(1s), 1h, "b"},
      second{3, ClusterTime(10s), 0s, "a"};
  for (const auto& order : {std::array{first, other, second}, {second, other, first}}) {
    CueSet set;
    for (const Cue& cue : order) EXPECT_TRUE(set.add_cue(cue));
    EXPECT_FALSE(set.add_cue(first));
    EXPECT_EQ(set.find_entry(1)->end_time, second.capture_time);
    set.remove_expired_cues(ClusterTime(11s));
    EXPECT_EQ(set.get_entries().size(), 2U);
    set.remove_expired_cues(ClusterTime(14s));
    ASSERT_EQ(set.get_entries().size(), 1U);
    EXPECT_EQ(set.get_entries()[0].cue, other);
  }
}

}  // namespace
}  // namespace voxcast
