#include "formats/vxc_file.h"

#include <sstream>

#include "codec/round_trip.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

Result<std::vector<VxcRecord>> read_records(const std::string& contents) {
  std::istringstream input(contents);
  Result<VxcReader> reader = VxcReader::open(input);
  VOXCAST_RETURN_IF_ERROR(reader);
  for (std::vector<VxcRecord> records;;) {
    const Result<VxcRecord> record = reader->read_record();
    VOXCAST_RETURN_IF_ERROR(record);
    if (std::holds_alternative<VxcEnd>(*record)) return records;
    records.push_back(*record);
  }
}

class VxcFileTest : public testing::Test {
 protected:
  void SetUp() override {
    VxcWriter writer = *VxcWriter::create(path);
    ASSERT_TRUE(writer.write_frame(layers));
    audio_begin = writer.get_size();
    ASSERT_TRUE(writer.write_audio(packet));
    audio_end = writer.get_size();
    ASSERT_TRUE(writer.finish());
    contents = *read_text_file(path);
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory / "show.vxc";
  FrameLayers layers = encode_frame(make_sheet(40), {.stream_id = 99, .voxels_per_slice = 800});
  AudioPacket packet{3, ClusterTime(20ms), {1, 2, 3}};
  std::size_t audio_begin = 0, audio_end = 0;
  std::string contents;
};

TEST_F(VxcFileTest, ReadsFramesAndAudioBack) {
  const std::vector<VxcRecord> records = *read_records(contents);
  ASSERT_EQ(records.size(), 2U);
  EXPECT_TRUE(
      std::ranges::equal(std::get<FrameLayers>(records[0]), layers,
                         [](const auto& left, const auto& right) { return *left == *right; }));
  EXPECT_EQ(std::get<AudioPacket>(records[1]), packet);
}

TEST_F(VxcFileTest, RefusesEveryTruncationAndBitFlip) {
  for (std::size_t index = 0; index < contents.size(); ++index) {
    EXPECT_FALSE(read_records(contents.substr(0, index))) << index;
    std::string damaged = contents;
    damaged[index] ^= 1 << index % 8;
    EXPECT_FALSE(read_records(damaged)) << index;
  }
}

TEST_F(VxcFileTest, RefusesTrailingBytesAndARemovedRecord) {
  EXPECT_FALSE(read_records(contents + '\0'));
  EXPECT_FALSE(read_records(contents.erase(audio_begin, audio_end - audio_begin)));
}

TEST(VxcFixtureTest, Version1StaysReadable) {
  const auto records = *read_records(*read_text_file("tests/codec/fixtures/version1.vxc"));
  ASSERT_EQ(records.size(), 8U);
  EXPECT_EQ(std::get<FrameLayers>(records[2])[0]->frame_id,
            (FrameId{0x1234567890, get_frame_time(1)}));
  EXPECT_EQ(std::get<AudioPacket>(records[3]),
            (AudioPacket{7, get_frame_time(1), {0xfc, 0xff, 0xfe}}));
}

TEST_F(VxcFileTest, HasVersion3OnlyIfAFrameNeedsIt) {
  const auto old_records = *read_records(*read_text_file("tests/codec/fixtures/version2.vxc"));
  for (const bool has_new_frame : {false, true}) {
    VxcWriter writer = *VxcWriter::create(path);
    ASSERT_TRUE(writer.write_frame(std::get<FrameLayers>(old_records[0])));
    if (has_new_frame) ASSERT_TRUE(writer.write_frame(layers));
    ASSERT_TRUE(writer.finish());
    contents = *read_text_file(path);
    EXPECT_EQ(contents[4], has_new_frame ? 3 : 2);
    EXPECT_TRUE(read_records(contents));
  }
}

TEST_F(VxcFileTest, NamesAnUnsupportedVersion) {
  contents[4] = 4;
  EXPECT_EQ(read_records(contents).error().message,
            ".vxc version 4 is not supported; this program reads 1 to 3");
}

TEST_F(VxcFileTest, RefusesAVersionThatCannotHoldItsFrames) {
  for (const char version : {1, 2}) {
    contents[4] = version;
    EXPECT_FALSE(read_records(contents));
  }
}

TEST_F(VxcFileTest, UnfinishedFileHasNoNameThatAKilledWriterWouldLeave) {
  VxcWriter writer = *VxcWriter::create(path);
  ASSERT_TRUE(writer.write_frame(layers));
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory.get_path()), {}), 1);
  ASSERT_TRUE(writer.finish());
  EXPECT_EQ(read_records(*read_text_file(path))->size(), 1U);
}

}  // namespace
}  // namespace voxcast
