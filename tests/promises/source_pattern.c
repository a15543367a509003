/* A moving height field with one voxel per column, and a comparison of displayed points with it.
 * Every correct frame is a set of disjoint cubes over these voxels, whatever its encoder, layers
 * and slices. The file uses no libc, so that it also compiles to WebAssembly for the browser. */
#include <stdint.h>

enum {
  kFrameCount = 32,
  kMaxEdgeLength = 700, /* 2.8 m, within the default stage volume. */
  kMaxDepth = 50,
  kFloorMargin = 8, /* The rig raises a recording by 1% of the height of the volume. */
  /* Green and blue encode the frame and stage indexes, in steps far above the quantizer's. */
  kColorOffset = 32,
  kColorStep = 16,
  kGreenLevelCount = 8,
};

static const float kVoxelSizeM = 0.004F;

/* The layout of voxcast_point. */
typedef struct {
  float position[3];
  uint8_t color[3];
  uint8_t size_log2;
} Point;

typedef struct {
  int depth;
  int color[3];
} Voxel;

typedef struct {
  int stage_index;
  int frame_index;
  int wrong_point_count; /* Cubes that contain no voxel, or a voxel of another cube. */
  int missing_voxel_count;
  int color_mean_square_error;
  uint32_t checksum;
} Comparison;

static int compute_triangle_wave(int phase, int period) {
  phase %= period;
  return phase < period / 2 ? phase : period - phase;
}

static int round_to_int(float value) { return (int)(value + (value < 0 ? -0.5F : 0.5F)); }

/* The surface translates, so deltas apply. Its roughness gives it a realistic bitrate. */
static Voxel get_voxel(int stage_index, int frame_index, int x, int y) {
  const int u = (x + 4 * frame_index) % (4 * kFrameCount);
  const int v = (y + 2 * frame_index + 21 * stage_index) % (2 * kFrameCount);
  uint32_t noise = (uint32_t)(u * 64 + v + 1) * 2654435761U;
  noise = (noise ^ noise >> 15) * 2246822519U;
  const int gray = kColorOffset + (int)(noise >> 8 & 0xffff) % 13 - 6;
  const int blue_level = (stage_index * kFrameCount + frame_index) / kGreenLevelCount;
  const int wave =
      compute_triangle_wave(u, 4 * kFrameCount) + compute_triangle_wave(v, 2 * kFrameCount);
  /* Two corners fix the bounds by which the rig centers the recording. */
  const int depth = y == 0 && x < 2 ? x * kMaxDepth : (wave + (int)(noise >> 31)) / 2;
  return (Voxel){
      depth,
      {gray + 5 * compute_triangle_wave(u + v, 64),
       gray + kColorStep * (frame_index % kGreenLevelCount), gray + kColorStep * blue_level}};
}

/* Writes edge_length * edge_length points with integer coordinates. */
void generate_frame(int edge_length, int stage_index, int frame_index, Point* points) {
  for (int y = 0; y < edge_length; ++y) {
    for (int x = 0; x < edge_length; ++x) {
      const Voxel voxel = get_voxel(stage_index, frame_index, x, y);
      *points++ = (Point){{(float)x, (float)y, (float)voxel.depth},
                          {voxel.color[0], voxel.color[1], voxel.color[2]},
                          0};
    }
  }
}

static int decode_color_level(const Point* points, int point_count, int channel) {
  int sum = 0;
  for (int index = 0; index < point_count; ++index) sum += points[index].color[channel];
  const int level = round_to_int(((float)sum / (float)point_count - kColorOffset) / kColorStep);
  return level < 0 ? 0 : level;
}

/* Marks the voxels in the cube of point, and returns its squared color error. */
static int compare_point(int edge_length, const Point* point, uint8_t* is_covered,
                         Comparison* result) {
  const int size = 1 << point->size_log2;
  const int origin[3] = {edge_length / 2, -kFloorMargin, kMaxDepth / 2};
  int low[3];
  for (int axis = 0; axis < 3; ++axis) {
    low[axis] =
        origin[axis] + round_to_int(point->position[axis] / kVoxelSizeM - (float)(size - 1) / 2);
  }
  int voxel_count = 0;
  int overlap_count = 0;
  int color_sums[3] = {0, 0, 0};
  for (int y = low[1] < 0 ? 0 : low[1]; y < low[1] + size && y < edge_length; ++y) {
    for (int x = low[0] < 0 ? 0 : low[0]; x < low[0] + size && x < edge_length; ++x) {
      const Voxel voxel = get_voxel(result->stage_index, result->frame_index, x, y);
      if (voxel.depth < low[2] || voxel.depth >= low[2] + size) continue;
      ++voxel_count;
      overlap_count += is_covered[y * edge_length + x];
      is_covered[y * edge_length + x] = 1;
      for (int channel = 0; channel < 3; ++channel) color_sums[channel] += voxel.color[channel];
    }
  }
  result->missing_voxel_count -= voxel_count - overlap_count;
  result->wrong_point_count += voxel_count == 0 || overlap_count > 0;
  int square_error = 0;
  for (int channel = 0; channel < 3 && voxel_count > 0; ++channel) {
    const int error = point->color[channel] - color_sums[channel] / voxel_count;
    square_error += error * error;
  }
  return square_error;
}

/* Hashes all but size_log2, which an exported PLY file omits. stride is a point's size in bytes. */
uint32_t compute_checksum(const void* points, int point_count, int stride) {
  uint32_t checksum = 0;
  for (const uint8_t* point = points; point_count > 0; --point_count, point += stride) {
    uint32_t words[4] = {0, 0, 0, 0};
    __builtin_memcpy(words, point, sizeof(Point) - 1);
    for (int index = 0; index < 4; ++index) {
      checksum = (checksum ^ checksum >> 15 ^ words[index]) * 2654435761U;
    }
  }
  return checksum;
}

/* edge_length must be odd, so that the center is a voxel, and at most kMaxEdgeLength. */
void compare_frame(int edge_length, const Point* points, int point_count, Comparison* result) {
  static uint8_t is_covered[kMaxEdgeLength * kMaxEdgeLength];
  *result = (Comparison){.missing_voxel_count = edge_length * edge_length};
  if (point_count == 0) return;
  result->checksum = compute_checksum(points, point_count, sizeof(Point));
  for (int index = 0; index < edge_length * edge_length; ++index) is_covered[index] = 0;
  const int code = decode_color_level(points, point_count, 2) * kGreenLevelCount +
                   decode_color_level(points, point_count, 1);
  result->stage_index = code / kFrameCount;
  result->frame_index = code % kFrameCount;
  int64_t square_error = 0;
  for (int index = 0; index < point_count; ++index) {
    square_error += compare_point(edge_length, &points[index], is_covered, result);
  }
  result->color_mean_square_error = (int)(square_error / 3 / point_count);
}
