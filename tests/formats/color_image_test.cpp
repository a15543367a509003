#include "formats/color_image.h"

#include <gmock/gmock.h>
#include <turbojpeg.h>

#include "runtime/file.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

using testing::HasSubstr;

Bytes encode_jpeg(const ColorRaster& raster) {
  const std::unique_ptr<void, decltype(&tjDestroy)> encoder(tjInitCompress(), tjDestroy);
  unsigned long size = tjBufSize(raster.width, raster.height, TJSAMP_444);
  Bytes contents(size);
  unsigned char* output = contents.data();
  tjCompress2(encoder.get(), &raster.pixels[0].red, raster.width, 0, raster.height, TJPF_RGB,
              &output, &size, TJSAMP_444, 95, TJFLAG_NOREALLOC);
  contents.resize(size);
  return contents;
}

TEST(ColorImageTest, ReadsALargerJpegAndRejectsATruncatedOne) {
  const TemporaryDirectory directory;
  const Bytes contents = encode_jpeg({32, 16, std::vector<Color>(512, {20, 120, 220})});
  ASSERT_TRUE(write_file(directory / "color", contents));
  const Result<ColorRaster> raster = read_color_image(directory / "color", 8, 4);
  ASSERT_EQ(raster->pixels.size(), 32U);
  EXPECT_NEAR(raster->pixels[31].red, 20, 2);
  EXPECT_NEAR(raster->pixels[31].blue, 220, 2);
  ASSERT_TRUE(write_file(directory / "color", ByteSpan(contents).first(contents.size() - 20)));
  EXPECT_FALSE(read_color_image(directory / "color", 8, 4));
}

TEST(ColorImageTest, ResamplesOnlyToTheSameAspectRatio) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(write_file(directory / "color",
                         *encode_png(ColorRaster{2, 2, {{4, 0, 0}, {0, 8, 0}, {0, 0, 12}, {}}})));
  EXPECT_EQ(*read_color_image(directory / "color", 1, 1), (ColorRaster{1, 1, {{1, 2, 3}}}));
  EXPECT_EQ(read_color_image(directory / "color", 4, 4)->pixels[7], (Color{0, 8, 0}));
  EXPECT_THAT(read_color_image(directory / "color", 8, 2).error().message,
              HasSubstr("aspect ratio"));
}

}  // namespace
}  // namespace voxcast
