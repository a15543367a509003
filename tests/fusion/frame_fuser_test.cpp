#include "fusion/frame_fuser.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <thread>
#include <utility>

#include "codec/simd_targets.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "core/random.h"
#include "scene/scene_generator.h"

namespace voxcast {
namespace {

// A striped square of 0.4 m in the plane z = -depth_offset_m, across several bricks. It has four
// samples per voxel column and typical noise.
struct Wall {
  std::uint64_t seed = 1;
  double depth_offset_m = 0;
  int stripe_offset = 0;  // In pixels of 2 mm.
  int green = 100;
};

RigImage capture_wall(const Wall& wall) {
  RigImage image{{.width = 200,
                  .height = 200,
                  .focal_x = 5000,
                  .focal_y = 5000,
                  .center_x = 100.5,
                  .center_y = 100.5,
                  .depth_unit_m = 0.00025F,
                  .camera_to_stage = {1, 0, 0, 0, 0, 1, 0, 1, 0, 0, -1, 10}}};
  Random random(wall.seed);
  for (int index = 0; index < 200 * 200; ++index) {
    const double depth_m = random.draw_normal(10 + wall.depth_offset_m, 0.0025);
    const double red = 128 + 60 * std::sin((index % 200 + wall.stripe_offset) / 8.0);
    image.append_sample(index % 200, index / 200, std::lround(depth_m / 0.00025),
                        Color(random.draw_normal(red, 2), random.draw_normal(wall.green, 2), 255));
  }
  return image;
}

using VoxelSet = std::set<std::array<int, 6>>;

VoxelSet fuse_image(FrameFuser& fuser, const RigImage& image) {
  VoxelSet voxels;
  for (const auto [x, y, z, color, is_particle] : fuser.fuse_images({&image, 1}).voxels) {
    voxels.insert({x, y, z, color.red, color.green, color.blue});
  }
  return voxels;
}

TEST(FrameFuserTest, NoisyWallBecomesOneClosedLayerOfVoxels) {
  // Forty views exceed the capacity of a voxel's color sum.
  for (const int view_count : {1, 40}) {
    const FusedFrame frame = FrameFuser().fuse_images(std::vector(view_count, capture_wall({})));
    EXPECT_NEAR(frame.voxels.size(), 100 * 100, 30);
    EXPECT_NEAR(std::ranges::count(frame.voxels, 500, &Voxel::z), 100 * 100, 10);
    EXPECT_TRUE(
        std::ranges::all_of(frame.voxels, [](Voxel voxel) { return voxel.color.blue == 255; }));
  }
}

TEST(FrameFuserTest, NoiseWiderThanAVoxelStillGivesOneLayer) {
  for (const int view_count : {1, 8}) {
    std::vector<RigImage> images;
    for (std::uint64_t seed = 1; std::ssize(images) < view_count; ++seed)
      images.push_back(capture_wall({.seed = seed}));
    const FusedFrame frame = FrameFuser({.voxel_size_m = 0.002}).fuse_images(images);
    EXPECT_NEAR(frame.voxels.size(), 200 * 200, 1000) << view_count;
    EXPECT_NEAR(std::ranges::count(frame.voxels, 1000, &Voxel::z), 200 * 200, 1000) << view_count;
  }
}

TEST(FrameFuserTest, SurfaceAtRestDoesNotFlicker) {
  FrameFuser fuser;
  const VoxelSet first = fuse_image(fuser, capture_wall({}));
  const VoxelSet second = fuse_image(fuser, capture_wall({.seed = 2}));
  EXPECT_GT(std::ranges::count_if(second, [&](const auto& voxel) { return first.contains(voxel); }),
            0.9 * second.size());
}

TEST(FrameFuserTest, MotionAndLightingChangesLeaveNoTrace) {
  for (const Wall& wall : {Wall{.depth_offset_m = 0.004}, {.stripe_offset = 3}, {.green = 103}}) {
    FrameFuser fuser, fuser_without_history;
    fuse_image(fuser, capture_wall({.seed = 2}));
    EXPECT_TRUE(fuse_image(fuser, capture_wall(wall)) ==
                fuse_image(fuser_without_history, capture_wall(wall)));
  }
}

TEST(FrameFuserTest, ParticleBesideASurfaceAtRestAppearsAndDisappears) {
  const RigImage wall = capture_wall({});
  RigImage wall_and_particle = wall;
  for (int view = 0; view < 3; ++view) wall_and_particle.append_sample(50, 50, 39'872, {});
  FrameFuser fuser;
  const VoxelSet wall_voxels = fuse_image(fuser, wall);
  EXPECT_EQ(fuse_image(fuser, wall_and_particle).size(), wall_voxels.size() + 1);
  EXPECT_TRUE(fuse_image(fuser, wall) == wall_voxels);
}

TEST(FrameFuserTest, SubsampleOccupiesTheSameCoarseCubes) {
  const auto list_cubes = [](const FusedFrame& frame) {
    std::set<std::array<int, 3>> cubes;
    for (const Voxel& voxel : frame.voxels)
      cubes.insert({voxel.x / 16, voxel.y / 16, voxel.z / 16});
    return cubes;
  };
  const auto images = SceneGenerator({}).render_all_images(0);
  const auto expected = list_cubes(FrameFuser().fuse_images(images));
  const auto cubes = list_cubes(FrameFuser().subsample_images(images));
  EXPECT_GT(std::ranges::count_if(expected, [&](const auto& cube) { return cubes.contains(cube); }),
            0.98 * expected.size());
  // Noise reaches a few adjacent cubes; keeping the outliers would add over 50%.
  EXPECT_LT(cubes.size(), 1.1 * expected.size());
}

// Only some targets have a fused multiply-add, so a few samples round differently.
TEST(FrameFuserTest, EverySimdTargetGivesAlmostTheSameVoxels) {
  const RigImage image =
      SceneGenerator({.rig_count = 1, .points_per_frame = 60'000}).render_image(0, 0);
  FrameFuser reference_fuser;
  const VoxelSet expected = fuse_image(reference_fuser, image);
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    FrameFuser fuser;
    VoxelSet difference;
    std::ranges::set_symmetric_difference(fuse_image(fuser, image), expected,
                                          std::inserter(difference, difference.end()));
    EXPECT_LT(difference.size(), 0.01 * expected.size()) << hwy::TargetName(target);
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(FrameFuserTest, NoSamplesGiveAnEmptyFrame) {
  FrameFuser fuser;
  EXPECT_FALSE(fuser.fuse_images(SceneGenerator({}).render_all_images(0)).voxels.empty());
  EXPECT_TRUE(fuser.fuse_images(std::vector<RigImage>(3)).voxels.empty());
  EXPECT_TRUE(fuser.fuse_images({}).voxels.empty());
}

TEST(FrameFuserTest, DropsOutliersAndKeepsConfetti) {
  const SceneGenerator generator({.segments = {{.particle_fraction = 0.001}}});
  const FusedFrame frame = FrameFuser().fuse_images(generator.render_all_images(1));
  const double expected_outlier_count = typical_sensor.outlier_fraction * frame.sample_count;
  EXPECT_GT(frame.outlier_sample_count, 0.4 * expected_outlier_count);  // The rest are outside.
  EXPECT_LT(frame.outlier_sample_count, expected_outlier_count);
  const PointCloud points = get_fused_points(frame);
  const PointCloud particles = generator.get_particles(1);
  const auto recalled_count = std::ranges::count_if(particles, [&](const Point& particle) {
    return std::ranges::any_of(points, [&](const Point& point) {
      return std::hypot(point.x - particle.x, point.y - particle.y, point.z - particle.z) < 0.01F;
    });
  });
  EXPECT_GT(recalled_count, 0.9 * particles.size());
}

TEST(FrameFuserTest, DropsAndCountsSamplesOutsideTheVolume) {
  const auto images =
      SceneGenerator({.segments = {{.motion = Motion::CrossBoundary}}}).render_all_images(0);
  PointCloud samples;
  for (const RigImage& image : images) unproject_rig_image(image, samples);
  const auto is_outside = [](const Point& point) {
    return std::abs(point.x) > 2.002F || std::abs(point.z) > 2.002F ||
           std::abs(point.y - 1.5F) > 1.502F;
  };
  const FusedFrame frame = FrameFuser().fuse_images(images);
  EXPECT_GT(frame.outside_sample_count, 30'000U);
  EXPECT_NEAR(frame.outside_sample_count, std::ranges::count_if(samples, is_outside), 3);
  EXPECT_TRUE(std::ranges::none_of(get_fused_points(frame), is_outside));
}

TEST(FrameFuserTest, ThreadsDoNotChangeTheOutput) {
  FrameFuser serial_fuser;
  FrameFuser parallel_fuser(
      {.parallel_for = [](int task_count, const std::function<void(int)>& task) {
        std::vector<std::jthread> threads;
        for (int index = 0; index < task_count; ++index) threads.emplace_back(task, index);
      }});
  const SceneGenerator generator({});
  for (int frame_index = 0; frame_index < 3; ++frame_index) {
    const auto images = generator.render_all_images(frame_index / 30.0);
    EXPECT_TRUE(parallel_fuser.fuse_images(images).voxels ==
                serial_fuser.fuse_images(images).voxels);
  }
}

TEST(FrameFuserTest, PreparedImagesAndRecycledMemoryDoNotChangeTheResult) {
  const SceneGenerator scene({.rig_count = 4, .points_per_frame = 20'000});
  FrameFuser plain_fuser, fuser;
  std::vector<Voxel> recycled_voxels(100'000);
  for (const double time_s : {0.0, 1.0, 2.0}) {
    const std::vector<RigImage> images = scene.render_all_images(time_s);
    RigImage recolored = images[0];
    std::ranges::reverse(recolored.colors);
    for (const RigImage& image : {recolored, images[3], images[1], scene.render_image(2, 9)})
      fuser.prepare_image(image);
    FusedFrame frame = fuser.fuse_images(images, std::move(recycled_voxels));
    const FusedFrame expected = plain_fuser.fuse_images(images);
    EXPECT_TRUE(frame.voxels == expected.voxels) << time_s;
    EXPECT_EQ(frame.outside_sample_count, expected.outside_sample_count);
    recycled_voxels = std::move(frame.voxels);
  }
}

TEST(FrameFuserTest, SetIsRepeatedAlmostEntirely) {
  const SceneGenerator scene(
      {.segments = {{.performer_count = 0, .set_area_m2 = 3}}, .points_per_frame = 150'000});
  FrameFuser fuser;
  VoxelSet previous, current;
  for (int index = 0; index < 12; ++index) {
    previous = std::exchange(current, {});
    const FusedFrame frame = fuser.fuse_images(scene.render_all_images(index / 30.0));
    for (const auto [x, y, z, color, is_particle] :
         std::span(frame.voxels).first(index < 10 ? 0 : frame.voxels.size()))
      current.insert({x, y, z, color.red, color.green, color.blue});
  }
  EXPECT_GT(
      std::ranges::count_if(current, [&](const auto& voxel) { return previous.contains(voxel); }),
      0.98 * current.size());
}

// The mouth is 48 mm wide, 100 levels darker than the face, and opens by 4 mm in each frame.
TEST(FrameFuserTest, LipsOfAFaceAtRestMoveInEveryFrame) {
  FrameFuser fuser;
  for (int index = 0; index < 30; ++index) {
    RigImage image = capture_wall({.seed = index + 1U});
    const int row_count = index < 10 ? 0 : 2 * std::abs(index % 6 - 3) + 2;
    for (int pixel = 0; pixel < 24 * row_count; ++pixel)
      image.colors[(104 + pixel / 24) * 200 + 104 + pixel % 24].green = 0;
    const auto count_dark_voxels = [&](FrameFuser& frame_fuser) {
      return std::ranges::count_if(frame_fuser.fuse_images({&image, 1}).voxels,
                                   [](const Voxel& voxel) { return voxel.color.green < 50; });
    };
    FrameFuser fuser_without_history;
    // The mouth's last two columns lie in another block, where one row of them passes for noise.
    EXPECT_NEAR(count_dark_voxels(fuser), count_dark_voxels(fuser_without_history), 2) << index;
  }
}

// The wall moves by a twentieth of a voxel in each frame.
TEST(FrameFuserTest, SlowMotionDoesNotJudder) {
  const auto get_mean_z = [](const FusedFrame& frame) {
    double sum = 0;
    for (const Voxel& voxel : frame.voxels) sum += voxel.z;
    return sum / frame.voxels.size();
  };
  FrameFuser fuser;
  for (int index = 0; index < 30; ++index) {
    const RigImage image = capture_wall({.seed = index + 1U, .depth_offset_m = 0.0002 * index});
    EXPECT_NEAR(get_mean_z(fuser.fuse_images({&image, 1})),
                get_mean_z(FrameFuser().fuse_images({&image, 1})), 0.2)
        << index;
  }
}

}  // namespace
}  // namespace voxcast
