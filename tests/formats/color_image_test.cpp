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

TEST(ColorImageTest, IgnoresPaddingInAJpegButNotMissingData) {
  const TemporaryDirectory directory;
  const auto read_contents = [&](const std::string& contents) {
    EXPECT_TRUE(write_file(directory / "color", as_byte_span(contents), {.is_durable = false}));
    return read_color_image(directory / "color", 32, 16);
  };
  ColorRaster input{32, 16};
  for (int index = 0; index < 512; ++index) input.pixels.emplace_back(index * 7, index / 2, 9);
  const std::string contents(as_string_view(encode_jpeg(input)));
  const ColorRaster expected = *read_contents(contents);
  for (const std::size_t offset :
       {contents.size(), contents.size() - 2, contents.find("\xff\xdb")}) {
    std::string padded = std::string(contents).insert(offset, 64, '\0');
    const Result<ColorRaster> raster = read_contents(padded);
    ASSERT_TRUE(raster) << raster.error().message;
    EXPECT_EQ(*raster, expected);
    if (offset > contents.size() / 2) continue;
    EXPECT_FALSE(read_contents(padded.erase(padded.size() - 42, 40)));
  }
}

}  // namespace
}  // namespace voxcast
