#include "formats/ply.h"

#include <algorithm>

#include <gmock/gmock.h>

#include "runtime/file.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

using testing::HasSubstr;

const PointCloud expected_points = {{1, -2, 3, {255, 51, 0}}, {4, 5, 600, {0, 102, 204}}};
const std::string coordinates = "property float x\nproperty float y\nproperty float z\n";

std::string declare_colors(const std::string& type, const std::string& prefix = "") {
  const std::string start = "property " + type + " " + prefix;
  return start + "red\n" + start + "green\n" + start + "blue\n";
}

std::string make_ascii_ply(const std::string& properties, const std::string& body,
                           const std::string& count = "2") {
  return "ply\nformat ascii 1.0\nelement vertex " + count + "\n" + properties + "end_header\n" +
         body;
}

PointCloud parse_points(const std::string& contents) {
  const auto cloud = parse_ply(as_byte_span(contents));
  EXPECT_TRUE(cloud) << cloud.error().message;
  return cloud ? cloud->points : PointCloud();
}

std::string get_error_message(const std::string& contents) {
  const auto cloud = parse_ply(as_byte_span(contents));
  return cloud ? "" : cloud.error().message;
}

template <typename Number>
std::string encode_number(Number value, bool is_big_endian) {
  std::string bytes(reinterpret_cast<const char*>(&value), sizeof(value));
  if (is_big_endian) std::ranges::reverse(bytes);
  return bytes;
}

TEST(PlyTest, RoundTripsAndRejectsEveryTruncation) {
  Bytes contents = serialize_ply(expected_points);
  EXPECT_EQ(parse_ply(contents)->points, expected_points);
  EXPECT_TRUE(parse_ply(serialize_ply({}))->points.empty());
  for (std::size_t size = 0; size < contents.size(); ++size) {
    EXPECT_FALSE(parse_ply(Bytes(contents.begin(), contents.begin() + size))) << size;
  }
  contents.push_back(1);
  EXPECT_FALSE(parse_ply(contents));
}

TEST(PlyTest, ReadsTextAsWindowsSavesIt) {
  EXPECT_EQ(parse_points(
                "\xef\xbb\xbfPLY\r\nFormat ASCII 1.0\r\ncomment end_header\r\nobj_info 1\r\n\r\n"
                "element Vertex 2 \r\nproperty uint8 Blue\r\nproperty float32 Z\r\n"
                "property float nx\r\nproperty int X\r\nproperty double Y\r\nproperty uchar Red\r\n"
                "property uchar Green\r\nproperty uchar alpha\r\nend_header\r\n"
                " 0\t3.0 nan +1 -2 255 51 9 \r\n\r\n204 6E+002 0 4 5. 0 102 9"),
            expected_points);
}

TEST(PlyTest, ReadsEveryColorConvention) {
  const std::string byte_body = "1 -2 3 255 51 0\n4 5 600 0 102 204\n";
  for (const auto& [properties, body] : std::vector<std::pair<std::string, std::string>>{
           {declare_colors("uchar", "diffuse_"), byte_body},
           {declare_colors("float"), byte_body},
           {declare_colors("int"), byte_body},
           {declare_colors("double"), "1 -2 3 1.0001 0.2 0\n4 5 600 0 0.4 0.8\n"},
           {declare_colors("ushort"), "1 -2 3 65535 13107 0\n4 5 600 0 26214 52428\n"}}) {
    EXPECT_EQ(parse_points(make_ascii_ply(coordinates + properties, body)), expected_points)
        << properties;
  }
  EXPECT_EQ(parse_points(make_ascii_ply(coordinates, "1 2 3", "1")),
            (PointCloud{{1, 2, 3, {255, 255, 255}}}));
}

TEST(PlyTest, ClipsAStrayColorValueInsteadOfDarkeningTheCloud) {
  for (const auto& [type, body] : {std::pair("float", "1 -2 3 700 0.2 0\n4 5 600 0 0.4 0.8\n"),
                                   {"int", "1 -2 3 9000 51 0\n4 5 600 0 102 204\n"}}) {
    const auto cloud =
        parse_ply(as_byte_span(make_ascii_ply(coordinates + declare_colors(type), body)));
    EXPECT_EQ(cloud->points, expected_points) << type;
    EXPECT_EQ(cloud->clipped_color_count, 1U) << type;
  }
}

TEST(PlyTest, WarnsOfMissingColorsAndNamesTheUnusedProperties) {
  EXPECT_THAT(parse_ply(as_byte_span(make_ascii_ply(coordinates + "property float intensity\n",
                                                    "1 2 3 4", "1")))
                  ->warning,
              HasSubstr(R"(white; unused properties: "intensity")"));
  EXPECT_EQ(parse_ply(serialize_ply(expected_points))->warning, "");
}

TEST(PlyTest, ReadsLinesThatEndInACarriageReturn) {
  std::string text =
      make_ascii_ply(coordinates + declare_colors("uchar"), "1 -2 3 255 51 0\n4 5 600 0 102 204\n");
  std::ranges::replace(text, '\n', '\r');
  EXPECT_EQ(parse_points(text), expected_points);
  // The binary data starts with a line feed.
  const PointCloud points = {{std::bit_cast<float>(0x3f80000a), 2, 3, {4, 5, 6}}};
  Bytes binary = serialize_ply(points);
  std::replace(binary.begin(), binary.end() - 15, '\n', '\r');
  EXPECT_EQ(parse_ply(binary)->points, points);
}

TEST(PlyTest, ReadsBothByteOrdersWithFacesBeforeOrAfterTheVertices) {
  const std::string face_header = "element face 1\nproperty list uchar int vertex_indices\n";
  const std::string faces = '\3' + std::string(12, '\n');
  const std::string vertex_header =
      "element vertex 2\nproperty double x\nproperty short y\nproperty uint z\n" +
      declare_colors("uchar");
  for (const bool is_big_endian : {false, true}) {
    std::string vertices;
    for (const Point& point : expected_points) {
      vertices += encode_number<double>(point.x, is_big_endian) +
                  encode_number<std::int16_t>(point.y, is_big_endian) +
                  encode_number<std::uint32_t>(point.z, is_big_endian) +
                  encode_number(point.color, false);
    }
    const std::string start = is_big_endian ? "ply\nformat binary_big_endian 1.0\n"
                                            : "ply\nformat binary_little_endian 1.0\n";
    EXPECT_EQ(parse_points(start + face_header + vertex_header + "end_header\n" + faces + vertices),
              expected_points);
    EXPECT_EQ(
        parse_points(start + vertex_header + face_header + "end_header\r\n" + vertices + faces),
        expected_points);
  }
}

TEST(PlyTest, CountsNonFinitePointsAndMeasuresRounding) {
  const auto cloud = parse_ply(
      as_byte_span(make_ascii_ply("property double x\nproperty double y\nproperty double z\n",
                                  "NaN 0 0\n0 -inf 0\n5000000.125 0 0\n", "3")));
  EXPECT_EQ(cloud->points.size(), 1U);
  EXPECT_EQ(cloud->non_finite_count, 2U);
  EXPECT_EQ(cloud->max_rounding_error, 0.125);
}

TEST(PlyTest, ErrorsNameTheCause) {
  const auto get_body_error = [](const std::string& body, const std::string& count = "2") {
    return get_error_message(make_ascii_ply(coordinates, body, count));
  };
  EXPECT_THAT(get_body_error("", "4000000000"), HasSubstr("4000000000 exceeds the limit"));
  EXPECT_THAT(get_body_error("1 2 3\n", "90000000"), HasSubstr("truncated"));
  EXPECT_THAT(get_body_error("", "-1"), HasSubstr("line 3"));
  EXPECT_THAT(get_body_error("1 2 3\n1,5 2 3\n"),
              HasSubstr(R"(line 9: expected a number for "x", found "1,5")"));
  EXPECT_THAT(get_body_error("1 2 3 4\n1 2 3\n"),
              HasSubstr("line 8: expected the end of the record"));
  EXPECT_THAT(get_body_error("1 2 3\n1 2 3\n1 2 3\n"), HasSubstr("follow the last record"));
  EXPECT_THAT(get_error_message(make_ascii_ply("property float x\n", "1\n2\n")),
              HasSubstr("x, y and z"));
  EXPECT_THAT(get_error_message("\xfd"
                                "7zXZ"),
              HasSubstr("PLY signature"));
}

TEST(PlyTest, ListsADirectoryInNaturalOrder) {
  const TemporaryDirectory directory;
  const std::vector inputs = {directory.get_path()};
  EXPECT_THAT(list_ply_files(inputs).error().message, HasSubstr("no .ply file"));
  for (const char* name :
       {"frame10.ply", "Frame9.PLY", "frame002.ply", "._frame1.ply", "notes.txt"}) {
    ASSERT_TRUE(write_file(inputs[0] / name, {}, {.is_durable = false}));
  }
  EXPECT_THAT(*list_ply_files(inputs),
              testing::ElementsAre(inputs[0] / "frame002.ply", inputs[0] / "Frame9.PLY",
                                   inputs[0] / "frame10.ply"));
  EXPECT_FALSE(list_ply_files(std::vector{inputs[0] / "absent.ply"}));
}

}  // namespace
}  // namespace voxcast
