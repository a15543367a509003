#include "scene/show_timeline.h"

#include "scene/stage_set.h"

namespace voxcast::scene {
namespace {

constexpr std::size_t typical_vertex_count = 3300;  // Of one performer.

// Without a scene cut, performers take this long to change from one motion to the next.
constexpr double max_transition_duration_s = 1.5;

constexpr Color particle_colors[] = {{250, 210, 60},  {245, 80, 120},  {70, 200, 240},
                                     {120, 230, 110}, {240, 240, 245}, {190, 120, 250}};
constexpr double particle_flutter_radius_m = 0.06;
// Confetti stays this far inside the volume, so that sensor noise does not move it outside.
constexpr double particle_margin_m = 0.02;

}  // namespace

ShowTimeline::ShowTimeline(SceneDescription description) : description_(std::move(description)) {
  int cut_count = 0;
  for (const SceneSegment& segment : description_.segments) {
    cut_counts_.push_back(cut_count += segment.scene_cut ? 1 : 0);
    const std::size_t index = sets_.size();
    const bool keeps_set = index > 0 && !segment.scene_cut &&
                           segment.set_area_m2 == description_.segments[index - 1].set_area_m2;
    sets_.push_back(keeps_set ? sets_.back() : build_set(index));
  }
}

double ShowTimeline::get_valid_fraction() const {
  double sum = 0;
  for (int index = 0; index < description_.rig_count; ++index) {
    sum += 1 - description_.get_sensor(index).dropout_fraction;
  }
  return std::max(sum / description_.rig_count, 0.1);
}

ShowInstant ShowTimeline::find_instant(double scene_time_s) const {
  const double period_s = description_.loop_duration_s;
  const double time_s = period_s > 0 ? std::fmod(scene_time_s, period_s) : scene_time_s;
  const auto& segments = description_.segments;
  const auto next = std::ranges::upper_bound(segments.begin() + 1, segments.end(), time_s, {},
                                             &SceneSegment::at_s);
  return {static_cast<std::size_t>(next - segments.begin() - 1), time_s};
}

StageMesh ShowTimeline::build_mesh(ShowInstant instant) const {
  StageMesh mesh;
  const int performer_count = get_segment(instant).performer_count;
  mesh.vertices.reserve(performer_count * typical_vertex_count);
  mesh.triangles.reserve(2 * mesh.vertices.capacity());
  if (performer_count == 0) {
    BoneTransforms transforms;
    transforms.fill(RigidTransform::Identity());
    mesh.appearances.push_back(draw_appearance(Random(description_.seed), false));
    for (const BodyPart& part : microphone_stand_) mesh.add_part(part, transforms);
  }
  for (int index = 0; index < performer_count; ++index) {
    mesh.appearances.push_back(draw_appearance(get_performer_stream(instant.segment_index, index),
                                               description_.has_printed_fabric));
    const Pose pose = compute_blended_pose(instant, index);
    const BoneTransforms transforms = compute_bone_transforms(pose);
    for (const BodyPart& part : bodies_[mesh.appearances.back().has_long_hair]) {
      mesh.add_part(part, transforms);
    }
    if (pose.skirt_length > 0) {
      mesh.add_part(make_skirt(pose.skirt_length, instant.time_s), transforms);
    }
  }
  mesh.add_mesh(sets_[instant.segment_index]);
  return mesh;
}

StageMesh ShowTimeline::build_set(std::size_t segment_index) const {
  const SceneSegment& segment = description_.segments[segment_index];
  // Without performers, the microphone stand has the position of a soloist.
  const int count = std::max(segment.performer_count, 1);
  std::vector<Vector3> positions;
  for (int index = 0; index < count; ++index)
    positions.push_back(
        compute_pose({Motion::Static, index, count, description_.volume_m}, 0).position);
  return build_set_mesh(
      segment.set_area_m2, positions, description_.volume_m,
      Random(description_.seed).derive_stream("set").derive_stream(cut_counts_[segment_index]));
}

PointCloud ShowTimeline::build_particles(ShowInstant instant) const {
  const SceneSegment& segment = get_segment(instant);
  const double sample_count =
      description_.points_per_frame * segment.point_multiplier * segment.particle_fraction;
  const double view_count = description_.rig_count * get_valid_fraction();
  PointCloud particles(std::lround(sample_count / view_count));
  const auto [width, depth, height] = description_.volume_m;
  const double inset = 2 * (particle_flutter_radius_m + particle_margin_m);
  const double fall_height = height - 2 * particle_margin_m;
  Random random = Random(description_.seed).derive_stream("confetti");
  for (Point& particle : particles) {
    const double x = random.draw_uniform(-0.5, 0.5) * (width - inset);
    const double z = random.draw_uniform(-0.5, 0.5) * (depth - inset);
    const double speed_mps = random.draw_uniform(0.5, 1.2);
    const double fall_count = random.draw_uniform() + instant.time_s * speed_mps / fall_height;
    const double y = particle_margin_m + fall_height * (std::ceil(fall_count) - fall_count);
    const Vector3 position = Vector3(x, y, z) + make_floor_point(particle_flutter_radius_m,
                                                                 y * random.draw_uniform(-9, 9));
    particle = {position.x(), position.y(), position.z(),
                particle_colors[random.draw_index(std::size(particle_colors))], 0};
  }
  return particles;
}

Random ShowTimeline::get_performer_stream(std::size_t segment_index, int performer_index) const {
  return Random(description_.seed)
      .derive_stream("performer")
      .derive_stream(cut_counts_[segment_index])
      .derive_stream(performer_index);
}

Pose ShowTimeline::compute_blended_pose(ShowInstant instant, int performer_index) const {
  const auto& segments = description_.segments;
  const auto compute_segment_pose = [&](std::size_t index, double time_s) {
    return compute_pose({segments[index].motion, performer_index, segments[index].performer_count,
                         description_.volume_m, get_performer_stream(index, performer_index)},
                        time_s);
  };
  const std::size_t index = instant.segment_index;
  const double start_s = segments[index].at_s;
  double duration_s = max_transition_duration_s;
  if (index + 1 < segments.size()) {
    duration_s = std::min(duration_s, segments[index + 1].at_s - start_s);
  }
  Pose pose = compute_segment_pose(index, instant.time_s);
  if (index == 0 || segments[index].scene_cut || instant.time_s >= start_s + duration_s ||
      performer_index >= segments[index - 1].performer_count) {
    return pose;
  }
  // Removes the whole turns by which the two headings differ halfway through the transition.
  const double middle_s = start_s + duration_s / 2;
  const double heading_difference = compute_segment_pose(index, middle_s).heading -
                                    compute_segment_pose(index - 1, middle_s).heading;
  Pose previous_pose = compute_segment_pose(index - 1, instant.time_s);
  previous_pose.heading += two_pi * std::round(heading_difference / two_pi);
  return interpolate_poses(previous_pose, pose,
                           smooth_step(0, duration_s, instant.time_s - start_s));
}

}  // namespace voxcast::scene
