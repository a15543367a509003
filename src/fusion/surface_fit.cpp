#include "fusion/surface_fit.h"

#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "fusion/surface_fit.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "fusion/simd_tags-inl.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::fusion::HWY_NAMESPACE {
namespace {

// journal/fusion.md has the measurements behind these values.
// A plane needs this many samples in its window of 36 columns.
constexpr float min_plane_sample_count = 10;
constexpr float max_plane_thickness_ratio = 0.6F;
// In square voxels, for a window_scale of 1. Samples that scatter less are views of one small
// object.
constexpr float max_particle_variance = 1.2F;
// Isolated samples may scatter more, as with noisy sensors. A surface that fills the window has 6.
constexpr float max_isolated_particle_variance = 3;

// One three-dimensional vector per lane.
struct Vectors {
  Floats x, y, z;
};

HWY_INLINE Vectors broadcast_vector(float x, float y, float z) {
  return {Set(floats, x), Set(floats, y), Set(floats, z)};
}

HWY_INLINE Floats compute_dot(const Vectors& left, const Vectors& right) {
  return MulAdd(left.x, right.x, MulAdd(left.y, right.y, left.z * right.z));
}

HWY_INLINE Vectors compute_cross(const Vectors& left, const Vectors& right) {
  return {left.y * right.z - left.z * right.y, left.z * right.x - left.x * right.z,
          left.x * right.y - left.y * right.x};
}

struct SymmetricMatrices {
  Vectors x, y, z;  // Rows.

  HWY_INLINE Vectors operator*(const Vectors& vector) const {
    return {compute_dot(x, vector), compute_dot(y, vector), compute_dot(z, vector)};
  }
  HWY_INLINE Floats compute_trace() const { return x.x + y.y + z.z; }
};

// Returns the unit vector along the axis of the largest component.
HWY_INLINE Vectors select_largest_axis(const Vectors& vector) {
  const auto is_x = And(Ge(vector.x, vector.y), Ge(vector.x, vector.z));
  const auto is_y = AndNot(is_x, Ge(vector.y, vector.z));
  const Floats one = Set(floats, 1);
  return {IfThenElseZero(is_x, one), IfThenElseZero(is_y, one),
          IfThenZeroElse(Or(is_x, is_y), one)};
}

// Lengths are in voxels.
struct Planes {
  Vectors centroid;  // From the cell's first voxel.
  Vectors axis;      // The unit vector along the normal's largest component.
  Vectors normal;    // Scaled so that its component along axis is 1.
  Floats sample_count, total_variance;
  Floats thickness_ratio;  // 0 for a plane, 1 for a sphere; NaN for a line or a single point.
};

// Returns the sample count of each cell's window, and its linear, square and product moments around
// the cell's center, in eighths of a voxel.
HWY_INLINE Floats load_windows(const CellGrid& cells, int index, const Vectors& first_voxel,
                               Vectors (&sums)[3]) {
  Ints moments[2][4], centers[3], linear[3];
  for (int group = 0; group < 2; ++group) {
    LoadInterleaved4(ints, reinterpret_cast<const std::int32_t*>(&cells.windows[group][index]),
                     moments[group][0], moments[group][1], moments[group][2], moments[group][3]);
  }
  for (int axis = 0; const Floats first : {first_voxel.x, first_voxel.y, first_voxel.z})
    centers[axis++] = hn::ShiftLeft<fraction_bit_count>(ConvertTo(ints, first) + Set(ints, 1));
  const Ints count = And(moments[1][3], Set(ints, UINT16_MAX));
  const Ints x_and_y = moments[0][3] - count * (centers[0] + hn::ShiftLeft<16>(centers[1]));
  linear[0] = hn::ShiftRight<16>(hn::ShiftLeft<16>(x_and_y));
  linear[1] = hn::ShiftRight<16>(x_and_y - linear[0]);
  linear[2] = hn::ShiftRight<16>(moments[1][3] - hn::ShiftLeft<16>(count * centers[2]));
  const auto center_moment = [&](int group, int axis) HWY_ATTR {
    const int other = (axis + group) % 3;
    return ConvertTo(floats, moments[group][axis] - centers[other] * linear[axis] -
                                 centers[axis] * (linear[other] + count * centers[other]));
  };
  sums[0] = {ConvertTo(floats, linear[0]), ConvertTo(floats, linear[1]),
             ConvertTo(floats, linear[2])};
  for (int group = 0; group < 2; ++group)
    sums[group + 1] = {center_moment(group, 0), center_moment(group, 1), center_moment(group, 2)};
  return ConvertTo(floats, count);
}

HWY_INLINE Planes fit_planes(const CellGrid& cells, int index, const Vectors& first_voxel) {
  constexpr float step = 1.0F / (1 << fraction_bit_count);
  Vectors sums[3];
  const Floats sample_count = load_windows(cells, index, first_voxel, sums);
  const Floats linear_weight = Set(floats, step) / sample_count;
  for (Vectors& sum : sums) {
    const Floats weight = &sum == sums ? linear_weight : linear_weight * Set(floats, step);
    sum = {sum.x * weight, sum.y * weight, sum.z * weight};
  }
  const auto [x, y, z] = sums[0];
  const auto [xx, yy, zz] = sums[1];
  const auto [xy, yz, zx] = sums[2];
  const SymmetricMatrices covariance = {{xx - x * x, xy - x * y, zx - z * x},
                                        {xy - x * y, yy - y * y, yz - y * z},
                                        {zx - z * x, yz - y * z, zz - z * z}};

  // The normal is the adjugate's dominant eigenvector; two power iterations find it within 1%.
  const SymmetricMatrices adjugate = {compute_cross(covariance.y, covariance.z),
                                      compute_cross(covariance.z, covariance.x),
                                      compute_cross(covariance.x, covariance.y)};
  const Vectors normal =
      adjugate * (adjugate * select_largest_axis({adjugate.x.x, adjugate.y.y, adjugate.z.z}));
  const Vectors axis =
      select_largest_axis({normal.x * normal.x, normal.y * normal.y, normal.z * normal.z});
  const Floats scale = Set(floats, 1) / compute_dot(normal, axis);
  const Floats total_variance = covariance.compute_trace();
  const Floats center = Set(floats, 1 + step / 2);  // Positions were rounded down.
  return {{x + center, y + center, z + center},
          axis,
          {normal.x * scale, normal.y * scale, normal.z * scale},
          sample_count,
          total_variance,
          compute_dot(normal, covariance * normal) * total_variance /
              (compute_dot(normal, normal) * adjugate.compute_trace())};
}

HWY_INLINE Ints broadcast_enum(auto value) { return Set(ints, static_cast<int>(value)); }

HWY_INLINE Ints classify_cells(const Planes& planes, Ints supports, int window_scale) {
  const auto is_planar =
      And(Ge(planes.sample_count, Set(floats, min_plane_sample_count)),
          Lt(Abs(planes.thickness_ratio), Set(floats, max_plane_thickness_ratio)));
  const auto is_isolated = RebindMask(floats, Eq(supports, broadcast_enum(Support::Isolated)));
  const auto is_particle =
      Lt(planes.total_variance * Set(floats, 1.0F / (window_scale * window_scale)),
         IfThenElse(is_isolated, Set(floats, max_isolated_particle_variance),
                    Set(floats, max_particle_variance)));
  Ints shapes = ConvertTo(ints, compute_dot(planes.axis, broadcast_vector(0, 1, 2)));
  shapes = IfThenElse(RebindMask(ints, is_planar), shapes, broadcast_enum(CellShape::Irregular));
  shapes = IfThenElse(RebindMask(ints, is_particle), broadcast_enum(CellShape::Particle), shapes);
  return IfThenElse(Eq(supports, broadcast_enum(Support::Finished)),
                    broadcast_enum(CellShape::Finished), shapes);
}

HWY_INLINE Floats truncate_floats(Floats values) {
  return ConvertTo(floats, ConvertTo(ints, values));
}

// Returns the local coordinates of each cell's first voxel.
HWY_INLINE Vectors compute_first_voxels(Ints addresses) {
  const Floats edge = Set(floats, CellGrid::cells_per_edge), address = ConvertTo(floats, addresses);
  const Floats reciprocal = Set(floats, 1.0F / CellGrid::cells_per_edge), half = Set(floats, 0.5F);
  const Floats row = truncate_floats((address + half) * reciprocal);
  const Floats x = truncate_floats((row + half) * reciprocal), y = row - x * edge,
               z = address - row * edge;
  return {x + x, y + y, z + z};
}

// Rounds offsets from a cell's first voxel down, and keeps them within the cell and its two
// neighbors.
HWY_INLINE Floats round_offsets(Floats offsets) {
  const Floats two = Set(floats, 2), steps = offsets + two;
  // The comparison also replaces NaN, which must not be converted to an integer.
  return truncate_floats(IfThenElseZero(Gt(steps, Zero(floats)), Min(steps, Set(floats, 5)))) - two;
}

HWY_INLINE Floats pack_coordinates(const Vectors& coordinates) {
  return compute_dot(coordinates, broadcast_vector(1, 1 << 8, 1 << 16));
}

HWY_INLINE void store_voxels(const Planes& planes, const Vectors& first_voxel, int index,
                             SurfaceFit& fit) {
  const Floats half = Set(floats, 0.5F);
  const Vectors& centroid = planes.centroid;
  const Floats first = pack_coordinates(first_voxel);
  const Floats centroid_offset = pack_coordinates(
      {round_offsets(centroid.x), round_offsets(centroid.y), round_offsets(centroid.z)});
  StoreU(ConvertTo(ints, first), ints, &fit.first_voxels[index]);
  StoreU(ConvertTo(ints, first + centroid_offset), ints, &fit.centroid_voxels[index]);

  const Vectors& up = planes.axis;
  const Vectors right = {up.z, up.x, up.y}, ahead = {up.y, up.z, up.x};
  const Floats first_height =
      compute_dot({centroid.x - half, centroid.y - half, centroid.z - half}, planes.normal) + half;
  const Vectors offsets[] = {broadcast_vector(0, 0, 0),
                             right,
                             ahead,
                             {right.x + ahead.x, right.y + ahead.y, right.z + ahead.z}};
  HWY_UNROLL(4)
  for (int column = 0; column < 4; ++column) {
    const Floats height = round_offsets(first_height - compute_dot(offsets[column], planes.normal));
    const Floats voxel =
        MulAdd(height, pack_coordinates(up), first + pack_coordinates(offsets[column]));
    StoreU(ConvertTo(ints, voxel), ints, &fit.column_voxels[column][index]);
  }
}

// True if the plane is so near the cell's center that round_offsets can reach it.
HWY_INLINE auto is_near_plane(const Planes& planes) {
  const Floats one = Set(floats, 1);
  const auto [x, y, z] = planes.centroid;
  return RebindMask(
      ints, Lt(Abs(compute_dot({x - one, y - one, z - one}, planes.normal)), Set(floats, 2.5F)));
}

HWY_INLINE auto is_inside_brick(const Vectors& voxel) {
  return RebindMask(
      ints, And(Ge(Min(Min(voxel.x, voxel.y), voxel.z), Set(floats, brick_margin)),
                Lt(Max(Max(voxel.x, voxel.y), voxel.z), Set(floats, brick_margin + brick_size))));
}

}  // namespace

void fit_shapes(const CellGrid& cells, SurfaceFit& fit) {
  const Vectors strides = broadcast_vector(CellGrid::strides[0], CellGrid::strides[1], 1);
  const Ints lane_indices = Iota(ints, 0);
  fit.nonplanar_count = 0;
  for (int index = 0; index < cells.end_index; index += Lanes(ints)) {
    const Vectors first_voxel = compute_first_voxels(LoadU(ints, &cells.addresses[index]));
    const Planes planes = fit_planes(cells, index, first_voxel);
    store_voxels(planes, first_voxel, index, fit);
    StoreU(planes.sample_count, floats, &fit.window_sample_counts[index]);

    const Ints shapes =
        classify_cells(planes, LoadU(ints, &cells.supports[index]), cells.window_scale);
    const auto may_own_columns = is_near_plane(planes);
    StoreU(hn::ShiftLeft<SurfaceFit::shape_shift>(shapes) +
               IfThenElseZero(may_own_columns, LoadU(ints, &cells.sample_counts[index])),
           ints, &fit.ranks[index]);
    const auto is_inside = is_inside_brick(first_voxel);
    const auto is_planar = Lt(shapes, broadcast_enum(CellShape::Irregular));
    StoreU(IfThenElseZero(And(And(is_planar, is_inside), may_own_columns),
                          ConvertTo(ints, compute_dot(planes.axis, strides))),
           ints, &fit.column_strides[index]);
    const auto is_listed = AndNot(is_planar, is_inside);
    StoreU(Compress(lane_indices + Set(ints, index), is_listed), ints,
           &fit.nonplanar_indices[fit.nonplanar_count]);
    fit.nonplanar_count += CountTrue(ints, is_listed);
  }
}

// Noise spreads a surface over cells that share their columns. The one with most samples owns them.
std::size_t select_column_voxels(const CellGrid& cells, const SurfaceFit& fit, LocalVoxel* output) {
  const auto* first_slots = reinterpret_cast<const std::int32_t*>(cells.get_first_slots());
  std::size_t count = 0;
  for (int index = 0; index < cells.end_index; index += Lanes(ints)) {
    const Ints addresses = LoadU(ints, &cells.addresses[index]),
               ranks = LoadU(ints, &fit.ranks[index]);
    const Ints strides = LoadU(ints, &fit.column_strides[index]);
    const auto gather_competing_ranks = [&](Ints other_addresses) HWY_ATTR {
      const Ints other =
          GatherIndex(ints, fit.ranks.data(),
                      hn::ShiftRight<3>(GatherIndex(ints, first_slots, other_addresses)));
      return IfThenElseZero(Lt(Xor(other, ranks), Set(ints, 1 << SurfaceFit::shape_shift)), other);
    };
    const auto is_owner = AndNot(
        Lt(ranks, gather_competing_ranks(addresses + strides)),
        And(Gt(ranks, gather_competing_ranks(addresses - strides)), Gt(strides, Zero(ints))));
    for (const std::vector<LocalVoxel>& voxels : fit.column_voxels) {
      StoreU(Compress(LoadU(ints, &voxels[index]), is_owner), ints, output + count);
      count += CountTrue(ints, is_owner);
    }
  }
  return count;
}

}  // namespace voxcast::fusion::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::fusion {

HWY_EXPORT(fit_shapes);
HWY_EXPORT(select_column_voxels);

void SurfaceFit::fit_cells(const CellGrid& cells, std::vector<LocalVoxel>& plane_voxels) {
  grow_arrays(cells.end_index, ranks, column_strides, window_sample_counts, first_voxels,
              centroid_voxels, nonplanar_indices);
  for (std::vector<LocalVoxel>& voxels : column_voxels) grow_arrays(cells.end_index, voxels);
  HWY_DYNAMIC_DISPATCH(fit_shapes)(cells, *this);
  plane_voxels.resize(column_voxels.size() * cells.end_index + simd_padding);
  plane_voxels.resize(
      HWY_DYNAMIC_DISPATCH(select_column_voxels)(cells, *this, plane_voxels.data()));
}

}  // namespace voxcast::fusion
#endif
