#include "formats/ply_sequence.h"

#include <unistd.h>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "core/random.h"
#include "formats/ply_sequence_writer.h"
#include "formats/vxc_conversion.h"
#include "runtime/file.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

using testing::HasSubstr;

// body has one line for each vertex.
std::string make_ply(const std::string& body, const std::string& color_type = "",
                     const std::string& comment = "") {
  std::string header = "ply\nformat ascii 1.0\ncomment " + comment + "\nelement vertex " +
                       std::to_string(std::ranges::count(body, '\n')) +
                       "\nproperty float x\nproperty float y\nproperty float z\n";
  for (const char* name : {" red\n", " green\n", " blue\n"})
    header += color_type.empty() ? "" : "property " + color_type + name;
  return header + "end_header\n" + body;
}

// 100 points along y, 10 mm apart.
std::string make_map_body() {
  std::string body;
  for (int index = 0; index < 100; ++index)
    body += "500000.1 " + std::to_string(5'400'000 + index / 100.0) + " 100\n";
  return body;
}

// 2000 random points in a square of side size, parallel to the x-y plane.
std::string make_square_body(double x, double y, double z, double size) {
  Random random(1);
  const auto draw_distance = [&] { return size * (random.draw_bits() % 100'000) / 100'000; };
  std::string body;
  for (int index = 0; index < 2000; ++index) {
    body += fmt::format("{:.6f} ", x + draw_distance());
    body += fmt::format("{:.6f} {:.6f}\n", y + draw_distance(), z);
  }
  return body;
}

class PlySequenceTest : public testing::Test {
 protected:
  void add_file(const std::string& contents) {
    inputs_.push_back(directory_ / (std::to_string(inputs_.size()) + ".ply"));
    ASSERT_TRUE(write_file(inputs_.back(), as_byte_span(contents), {.is_durable = false}));
  }

  void add_pipe(const std::string& contents) {
    int ends[2];
    ASSERT_EQ(pipe(ends), 0);
    pipes_.emplace_back(ends[0]);
    ASSERT_EQ(write(FileDescriptor(ends[1]).get(), contents.data(), contents.size()),
              std::ssize(contents));
    inputs_.emplace_back("/dev/fd/" + std::to_string(ends[0]));
  }

  // Encodes the inputs and replaces them by the decoded frames.
  Result<VxcEncodeSummary> transcode_inputs() {
    const auto path = directory_ / "show.vxc";
    Result<VxcEncodeSummary> summary = encode_ply_files({inputs_, path}, [](double) {});
    VOXCAST_RETURN_IF_ERROR(summary);
    inputs_ = {directory_ / "decoded"};
    VOXCAST_RETURN_IF_ERROR(decode_vxc_file({path, inputs_[0]}, [](double) {}));
    return summary;
  }

  void expect_map_frame(int frame_index, double first_y = 5'400'000) {
    const Result<VxcEncodeSummary> summary = transcode_inputs();
    ASSERT_TRUE(summary) << summary.error().message;
    PointCloud points = read_ply_file(inputs_[0] / get_frame_file_name(frame_index))->points;
    ASSERT_EQ(points.size(), 100U);
    std::ranges::sort(points, {}, &Point::y);
    for (int index = 0; index < 100; ++index)
      ASSERT_NEAR(summary->offset[1] + points[index].y, first_y + index / 100.0, 0.004);
  }

  Result<std::vector<std::string>> list_names(const std::vector<std::string>& names) {
    const TemporaryDirectory directory;
    for (const std::string& name : names)
      VOXCAST_RETURN_IF_ERROR(write_file(directory / (name + ".ply"), {}, {.is_durable = false}));
    const auto paths = list_ply_files(std::vector{directory.get_path()});
    VOXCAST_RETURN_IF_ERROR(paths);
    std::vector<std::string> stems;
    for (const std::filesystem::path& path : *paths) stems.push_back(path.stem());
    return stems;
  }

  TemporaryDirectory directory_;
  std::vector<std::filesystem::path> inputs_;
  std::vector<FileDescriptor> pipes_;
};

TEST_F(PlySequenceTest, MapCoordinatesDeclaredAsFloatKeepTheDigitsOfTheText) {
  add_file(make_ply(""));
  add_file(make_ply("500000 5400000 100\n"));
  add_file(make_ply(make_map_body()));
  expect_map_frame(2);
}

TEST_F(PlySequenceTest, StatedOffsetsSurviveEachGeneration) {
  add_file(make_ply("0 0.5 0\n", "", "offset 500000 5399990 100"));
  add_file(make_ply(make_map_body(), "", "offset 0 3 0"));
  add_file(make_ply("500000 5400000 100\n", "", "offset of the scanner unknown"));
  for (int generation = 0; generation < 3; ++generation) expect_map_frame(1, 5'400'003);
}

TEST_F(PlySequenceTest, PointsAtTheOriginOfMapCoordinatesAreNamedAsStray) {
  for (const int stray_count : {1, 500}) {
    std::string body = make_map_body();
    for (int index = 0; index < stray_count; ++index) body += "0 0 0\n";
    inputs_.clear();
    add_file(make_ply(body));
    const Result<VxcEncodeSummary> summary = transcode_inputs();
    ASSERT_FALSE(summary) << stray_count;
    EXPECT_THAT(summary.error().message, HasSubstr("x ranges from 0 to 500000"));
    EXPECT_THAT(summary.error().message, HasSubstr("stray point"));
  }
}

TEST_F(PlySequenceTest, PipesAreEncodedLikeFiles) {
  add_pipe(make_ply(""));
  add_pipe(make_ply(make_map_body()));
  expect_map_frame(1);
}

TEST_F(PlySequenceTest, ColorRangeFollowsFromAllFramesWhateverComesFirst) {
  for (const std::string& first :
       {make_ply(""), make_ply("0 0 0\n"), make_ply("0 0 0 1 2 3\n", "uchar")}) {
    for (const bool is_pipe : {false, true}) {
      inputs_.clear();
      add_file(first);
      add_file(make_ply("0 0 0 257 257 257\n", "ushort"));
      const std::string bright =
          make_ply("0 0 0 65535 65535 65535\n", "ushort", std::string(9000, 'x'));
      is_pipe ? add_pipe(bright) : add_file(bright);
      EXPECT_EQ(PlySequence::open(inputs_)->read_frame(1)->points[0].color, (Color{1, 1, 1}));
    }
  }
}

TEST_F(PlySequenceTest, DigitsAfterAPointAreAFractionOrAnIndexAsTheOtherNamesShow) {
  for (const std::vector<std::string>& names : std::vector<std::vector<std::string>>{
           {"0.966667", "1", "1.033333", "1.1", "1.133333", "10.0"},
           {"v1.10_t1_a", "v1.10_t1.05_a", "v1.10_t1.1_a", "v1.10_t1.15_a"},
           {"0.0", "0.25", "0.5", "0.75", "1.0"},
           {"take1.2", "take1.9", "take1.10", "take1.11", "take2.1"},
           {"take1.099", "take1.999", "take1.1000"},
           {"take1.1", "take1.2", "take2.1"}}) {
    const auto listed = list_names(names);
    ASSERT_TRUE(listed) << listed.error().message;
    EXPECT_EQ(*listed, names);
  }
  const auto ambiguous = list_names({"take1.5", "take1.25"});
  ASSERT_FALSE(ambiguous);
  EXPECT_THAT(ambiguous.error().message, HasSubstr("take1.25.ply"));
}

TEST_F(PlySequenceTest, EachNumberOfANameHasItsOwnKindOfSuffix) {
  std::vector<std::string> names(12);
  for (int index = 0; index < 12; ++index)
    names[index] = fmt::format("take1.{}_{:.3}", index + 1, index / 20.0);
  EXPECT_EQ(*list_names(names), names);
}

TEST_F(PlySequenceTest, EvenlySpacedSuffixesAreIndexes) {
  for (const std::vector<std::string>& names : std::vector<std::vector<std::string>>{
           {"1.7", "1.9", "1.11", "1.13"},
           {"take1.7", "take1.9", "take1.11", "take1.13"},
           {"17.5", "17.333333338", "17.666666671", "18.5", "18.333333338"}}) {
    const auto listed = list_names(names);
    EXPECT_TRUE(listed && *listed == names) << names[0];
  }
}

TEST_F(PlySequenceTest, BareNumbersInAnAmbiguousOrderAreRefused) {
  for (const std::vector<std::string>& names : std::vector<std::vector<std::string>>{
           {"1.5", "1.25"}, {"17.41234567", "17.374567891", "17.707912345", "18.41298765"}}) {
    const auto listed = list_names(names);
    ASSERT_FALSE(listed) << names[0];
    EXPECT_THAT(listed.error().message, HasSubstr("a fraction or an index"));
  }
}

TEST_F(PlySequenceTest, AnObjectSmallerThanTheSpacingOfFloatsKeepsItsPoints) {
  // The first rounds to one position, and the second to two.
  for (const double y : {4'400'000.0, 4'400'000.65}) {
    inputs_.clear();
    add_file(make_ply(make_square_body(4'300'000, y, 4'500'000, 0.17)));
    const Result<VxcEncodeSummary> summary = transcode_inputs();
    ASSERT_TRUE(summary) << summary.error().message;
    EXPECT_GT(summary->voxel_count, 1950U) << y;
  }
}

TEST_F(PlySequenceTest, ADummyPointInTheFirstFrameDoesNotSetTheOffset) {
  add_file(make_ply("0 0 0\n"));
  add_file(make_ply(make_map_body()));
  expect_map_frame(1);
}

TEST_F(PlySequenceTest, DistantPlaceholdersMayMergeAFewPoints) {
  std::string body = make_square_body(100, 60, 10, 0.4);
  for (int index = 0; index < 300; ++index) body += "0 0 0\n";
  add_file(make_ply(body));
  const Result<VxcEncodeSummary> summary = transcode_inputs();
  ASSERT_TRUE(summary) << summary.error().message;
  EXPECT_GT(summary->voxel_count, 1900U);
}

TEST_F(PlySequenceTest, NegativeFrameNumbersPrecedeThoseWithAPlusSign) {
  const std::vector<std::string> names = {"f-002", "f-001", "f+000", "f+001"};
  EXPECT_EQ(*list_names(names), names);
}

TEST_F(PlySequenceTest, SignedFrameNumbersAreOrderedInEveryFormat) {
  for (const char* format : {"f{:+04}", "f{:+}", "f{: 4}", "f{:4}", "f{: }", "f{: 04}", "{:+}",
                             "take1{:+04}", "cam 0_{:+}_v0", "f {:+4}", "f {}"}) {
    std::vector<std::string> names;
    for (const char* group : {"a_", "b_"}) {
      for (int number = -12; number <= 12; ++number)
        names.push_back(group + fmt::format(fmt::runtime(format), number));
    }
    EXPECT_EQ(*list_names(names), names) << format;
  }
}

TEST_F(PlySequenceTest, SpacesAndPlusSignsSeparateUnsignedNumbers) {
  for (const char* format :
       {"take1-{}", "take1 {}", "take1+{}", "take 1 - {}", "f{:4}", "1 0-{}"}) {
    std::vector<std::string> names;
    for (int number = 0; number <= 12; ++number)
      names.push_back(fmt::format(fmt::runtime(format), number));
    EXPECT_EQ(*list_names(names), names) << format;
  }
}

TEST_F(PlySequenceTest, NegativeFrameNumbersPrecedeZero) {
  for (const std::vector<std::string>& names :
       {std::vector<std::string>{"-10", "-2", "-1", "0", "1"},
        {"a.-002", "a.-001", "a.0000", "a.0001", "b-2", "b-1", "b0"},
        {"take-1", "take-2", "take3"},
        {"take1.-002", "take1.-001", "take1.0000"},
        {"f-2_1", "f-2_2", "f-1_1", "f-1_2", "f0_1"},
        {"-1.0", "-0.5", "-0.2", "0.0"},
        {"f-2_cam1", "f-1_cam1", "f0_cam1"},
        {"a1_-2_cam0", "a1_-1_cam0", "a1_0_cam0"},
        {"cam0_-2", "cam0_-1", "cam0_0"},
        {"1-1", "1-2", "10"}}) {
    EXPECT_EQ(*list_names(names), names);
  }
}

TEST_F(PlySequenceTest, ASequenceMayTravelFarFromItsFirstFrame) {
  const std::vector<double> positions = {0, 10'000, 20'000, 20'001, 0, 5'000'000};
  for (const double x : positions) {
    // The last frame has the most points, so it sets the voxel size.
    add_file(make_ply(make_square_body(x, 0, 0, 0.4) +
                      (x == positions.back() ? "5000000.2 0.2 0\n" : "")));
  }
  const PointCloud expected_points = read_ply_file(inputs_[0])->points;
  const Result<VxcEncodeSummary> summary = transcode_inputs();
  ASSERT_TRUE(summary) << summary.error().message;
  EXPECT_EQ(summary->voxel_size, 0.001);
  for (std::size_t index = 0; index < positions.size(); ++index) {
    const Result<PlyCloud> cloud = read_ply_file(inputs_[0] / get_frame_file_name(index),
                                                 {.offset = CoordinateOffset{positions[index]}});
    ASSERT_TRUE(cloud);
    for (const Point& expected : std::span(expected_points).first(100)) {
      const auto is_near = [&](const Point& point) {
        return std::hypot(point.x - expected.x, point.y - expected.y) < summary->voxel_size;
      };
      ASSERT_TRUE(std::ranges::any_of(cloud->points, is_near)) << "frame " << index;
    }
  }
}

TEST_F(PlySequenceTest, MapCoordinatesMayBeEncodedIntoAPipe) {
  add_file(make_ply(make_map_body()));
  add_pipe("");
  const std::filesystem::path pipe_path = inputs_.back();
  inputs_.pop_back();
  ASSERT_TRUE(encode_ply_files({inputs_, pipe_path}, [](double) {}));
  ASSERT_TRUE(transcode_inputs());
  EXPECT_EQ(*read_file(pipe_path), *read_file(directory_ / "show.vxc"));
}

}  // namespace
}  // namespace voxcast
