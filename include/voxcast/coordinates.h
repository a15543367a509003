/* Converts between stage coordinates and those of game engines.
 *
 *            Handedness  Unit  Seen from the audience: right  up  forward
 *   Stage    right       m                             +x     +y  -z       Also OpenGL and OpenXR
 *   Unity    left        m                             +x     +y  +z
 *   Unreal   left        cm                            +y     +z  +x
 *
 * A camera without rotation thus looks in the audience's direction in each of them. */
#ifndef VOXCAST_COORDINATES_H
#define VOXCAST_COORDINATES_H

/* Also scales lengths, such as voxel_size_m. */
#define VOXCAST_UNREAL_UNITS_PER_METER 100.0f

typedef struct voxcast_vector {
  float x, y, z;
} voxcast_vector;

/* These two convert positions and directions alike. */
static inline voxcast_vector voxcast_convert_to_unity(voxcast_vector stage) {
  const voxcast_vector unity = {stage.x, stage.y, -stage.z};
  return unity;
}

static inline voxcast_vector voxcast_convert_from_unity(voxcast_vector unity) {
  return voxcast_convert_to_unity(unity);
}

static inline voxcast_vector voxcast_convert_position_to_unreal(voxcast_vector stage) {
  const float scale = VOXCAST_UNREAL_UNITS_PER_METER;
  const voxcast_vector unreal = {-stage.z * scale, stage.x * scale, stage.y * scale};
  return unreal;
}

/* Keeps the length, as voxcast_head_pose.forward requires. */
static inline voxcast_vector voxcast_convert_direction_from_unreal(voxcast_vector unreal) {
  const voxcast_vector stage = {unreal.y, unreal.z, -unreal.x};
  return stage;
}

static inline voxcast_vector voxcast_convert_position_from_unreal(voxcast_vector unreal) {
  const float scale = VOXCAST_UNREAL_UNITS_PER_METER;
  const voxcast_vector meters = {unreal.x / scale, unreal.y / scale, unreal.z / scale};
  return voxcast_convert_direction_from_unreal(meters);
}

#endif /* VOXCAST_COORDINATES_H */
