#include "runtime/state_file.h"

#include <gtest/gtest.h>

#include "runtime/file.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

TEST(StateFile, DetectsEveryBitFlipTruncationAndTrailingByte) {
  const std::string text = format_state_file("1799412345678901");
  EXPECT_EQ(*parse_state_file(text), "1799412345678901");
  for (std::size_t bit_index = 0; bit_index < 8 * text.size(); ++bit_index) {
    std::string damaged = text;
    damaged[bit_index / 8] = static_cast<char>(damaged[bit_index / 8] ^ (1 << bit_index % 8));
    EXPECT_FALSE(parse_state_file(damaged)) << bit_index;
  }
  for (std::size_t size = 0; size < text.size(); ++size)
    EXPECT_FALSE(parse_state_file(text.substr(0, size))) << size;
  EXPECT_FALSE(parse_state_file(text + "\n"));
}

TEST(StateFile, QuarantinesEachDamagedVersionAndNoOtherFile) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(write_state_file(directory / "intact", "1"));
  for (const std::string text : {"first", "second"}) {
    ASSERT_TRUE(write_file(directory / "state", as_byte_span(text)));
    EXPECT_EQ(read_state_file(directory / "state").error().code, ErrorCode::Corrupt);
    EXPECT_EQ(read_state_file(directory / "state").error().code, ErrorCode::NotFound);
  }
  EXPECT_EQ(*read_text_file(directory / "state.damaged-1"), "first");
  EXPECT_EQ(*read_text_file(directory / "state.damaged-2"), "second");
  EXPECT_EQ(read_state_file(directory / "intact")->contents, "1");
}

TEST(StateFile, ReportsThatALegacyFileHasNoChecksum) {
  const TemporaryDirectory directory;
  const auto is_legacy_format = [](std::string_view text) { return text == "7"; };
  ASSERT_TRUE(write_file(directory / "state", as_byte_span("7")));
  EXPECT_FALSE(read_state_file(directory / "state", is_legacy_format)->has_checksum);
  ASSERT_TRUE(write_state_file(directory / "state", "7"));
  EXPECT_TRUE(read_state_file(directory / "state", is_legacy_format)->has_checksum);
}

}  // namespace
}  // namespace voxcast
