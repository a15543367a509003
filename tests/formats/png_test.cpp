#include "formats/png.h"

#include <gmock/gmock.h>

#include "runtime/file.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

TEST(PngTest, RoundTripsColorAndDepthAndRejectsOtherFiles) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "image.png";
  const DepthRaster depth{1, 3, {0, 258, 65535}};
  ASSERT_TRUE(write_file(path, *encode_png(depth)));
  EXPECT_EQ(*read_depth_png(path), depth);

  const ColorRaster color{2, 1, {{1, 2, 3}, {250, 128, 0}}};
  const Bytes contents = *encode_png(color);
  ASSERT_TRUE(write_file(path, contents));
  EXPECT_EQ(*decode_color_png(*read_file(path)), color);
  EXPECT_THAT(read_depth_png(path).error().message, testing::HasSubstr("16-bit grayscale"));

  ASSERT_TRUE(write_file(path, ByteSpan(contents).first(contents.size() - 20)));
  EXPECT_THAT(decode_color_png(*read_file(path)).error().message, testing::HasSubstr("truncated"));
}

}  // namespace
}  // namespace voxcast
