/* A moving height field with one voxel per column, and a comparison of displayed points with it.
 * Every correct frame has its points in a set of disjoint cubes over these voxels, whatever its
 * encoder, layers and slices: the nodes of its exact geometry. The file uses no libc, so that it
 * also compiles to WebAssembly for the browser. */
#include <stdint.h>

enum {
  kFrameCount = 32,
  kMaxEdgeLength = 560, /* 2.24 m, within the default stage volume. */
  kMaxDepth = 50,
  kFloorMargin = 8,     /* The rig raises a recording by 1% of the height of the volume. */
  kGridHalfWidth = 500, /* In voxels, for the default stage volume. */
  kVoxelsPerSlice = 40000,
  kMinLargeVoxelCount = 270000, /* A fused frame of this size has 9 layers instead of 12. */
  kTileRowLength = 36, /* A tile is a column of base cells. Unlike a frame, it is on one rung. */
  kCellLevel = 4,      /* The octree level of the base layer. */
  kMaxTrackColorError = 32, /* MAX_COLOR_MEAN_SQUARE_ERROR of checks.py. */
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
  int cell_color_mean_square_error; /* At kCellLevel; 0 if the above is within kMaxTrackColorError.
                                     */
  uint32_t checksum;
  uint32_t tile_checksums[kTileRowLength * kTileRowLength];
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

/* Each point of ply_body lacks size_log2, which stays unchanged in points. */
void unpack_ply_points(const uint8_t* ply_body, int point_count, Point* points) {
  for (int index = 0; index < point_count; ++index, ply_body += sizeof(Point) - 1)
    __builtin_memcpy(&points[index], ply_body, sizeof(Point) - 1);
}

static int decode_color_level(const Point* points, int point_count, int channel) {
  int sum = 0;
  for (int index = 0; index < point_count; ++index) sum += points[index].color[channel];
  const int level = round_to_int(((float)sum / (float)point_count - kColorOffset) / kColorStep);
  return level < 0 ? 0 : level;
}

/* Consecutive points within one node of exact geometry. */
typedef struct {
  int size;
  int low[3];
  int point_count;
  int color_sums[3];
} Cube;

/* Returns the octree level down to which the geometry of all slices must be exact. */
static int get_exact_level(int edge_length, int layer_count, int point_count) {
  static const int kLevels[] = {4, 4, 3, 3, 3, 2, 2, 2, 1, 1, 1};
  const int voxel_count = edge_length * edge_length;
  const int lossless_layer_count = voxel_count >= kMinLargeVoxelCount ? 8 : 11;
  const int level = layer_count >= lossless_layer_count ? 0 : kLevels[layer_count];
  /* Slices may be on different rungs, unless the frame is complete. */
  return level < 2 && voxel_count >= kVoxelsPerSlice && point_count != voxel_count ? 2 : level;
}

static Cube find_cube(int edge_length, const Point* point, int exact_level) {
  const int origin[3] = {edge_length / 2, -kFloorMargin, kMaxDepth / 2};
  const int grid_offsets[3] = {kGridHalfWidth, 0, kGridHalfWidth};
  const float center = (float)((1 << point->size_log2) - 1) / 2;
  Cube cube = {.size = 1 << (point->size_log2 > exact_level ? point->size_log2 : exact_level)};
  for (int axis = 0; axis < 3; ++axis) {
    const int low = round_to_int(point->position[axis] / kVoxelSizeM - center) + grid_offsets[axis];
    cube.low[axis] = (low & -cube.size) - grid_offsets[axis] + origin[axis];
  }
  return cube;
}

/* Marks the voxels in cube, and returns its squared color error. */
static int compare_cube(int edge_length, const Cube* cube, uint8_t* is_covered,
                        Comparison* result) {
  const int size = cube->size;
  const int* low = cube->low;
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
    const int error =
        cube->color_sums[channel] / cube->point_count - color_sums[channel] / voxel_count;
    square_error += error * error;
  }
  return square_error;
}

/* Hashes all but size_log2, which an exported PLY file omits. */
static uint32_t update_checksum(uint32_t checksum, const Point* point) {
  uint32_t words[4] = {0, 0, 0, 0};
  __builtin_memcpy(words, point, sizeof(Point) - 1);
  for (int index = 0; index < 4; ++index) {
    checksum = (checksum ^ checksum >> 15 ^ words[index]) * 2654435761U;
  }
  return checksum;
}

static unsigned get_tile_coordinate(int voxel_coordinate) {
  return (unsigned)((voxel_coordinate >> kCellLevel) + 1) % kTileRowLength;
}

void compute_checksums(int edge_length, const Point* points, int point_count, Comparison* result) {
  for (const Point* point = points; point < points + point_count; ++point) {
    const Cube cell = find_cube(edge_length, point, kCellLevel);
    const unsigned index =
        get_tile_coordinate(cell.low[1]) * kTileRowLength + get_tile_coordinate(cell.low[0]);
    result->tile_checksums[index] = update_checksum(result->tile_checksums[index], point);
    result->checksum = update_checksum(result->checksum, point);
  }
}

/* Counts the wrong and missing geometry at exact_level, and returns the mean square color error. */
static int compare_cubes(int edge_length, const Point* points, int point_count, int exact_level,
                         Comparison* result) {
  static _Thread_local uint8_t is_covered[kMaxEdgeLength * kMaxEdgeLength];
  for (int index = 0; index < edge_length * edge_length; ++index) is_covered[index] = 0;
  int64_t square_error = 0;
  for (int index = 0; index < point_count;) {
    Cube cube = find_cube(edge_length, &points[index], exact_level);
    for (; index < point_count && cube.point_count < cube.size * cube.size * cube.size; ++index) {
      const Cube next = find_cube(edge_length, &points[index], exact_level);
      if (next.low[0] != cube.low[0] || next.low[1] != cube.low[1] || next.low[2] != cube.low[2])
        break;
      ++cube.point_count;
      for (int channel = 0; channel < 3; ++channel)
        cube.color_sums[channel] += points[index].color[channel];
    }
    square_error +=
        (int64_t)cube.point_count * compare_cube(edge_length, &cube, is_covered, result);
  }
  return (int)(square_error / 3 / point_count);
}

/* edge_length must be odd, so that the center is a voxel, and at most kMaxEdgeLength. */
void compare_frame(int edge_length, const Point* points, int point_count, int layer_count,
                   Comparison* result) {
  *result = (Comparison){.missing_voxel_count = edge_length * edge_length};
  if (point_count == 0) return;
  compute_checksums(edge_length, points, point_count, result);
  const int code = decode_color_level(points, point_count, 2) * kGreenLevelCount +
                   decode_color_level(points, point_count, 1);
  result->stage_index = code / kFrameCount;
  result->frame_index = code % kFrameCount;
  Comparison cells = *result;
  result->color_mean_square_error =
      compare_cubes(edge_length, points, point_count,
                    get_exact_level(edge_length, layer_count, point_count), result);
  if (result->color_mean_square_error > kMaxTrackColorError)
    result->cell_color_mean_square_error =
        compare_cubes(edge_length, points, point_count, kCellLevel, &cells);
}
