#include "codec/encoder/motion_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace voxcast::codec {
namespace {

constexpr Float4 position_lanes = {1, 1, 1, 0};

Float4 to_coordinates(Position position) {
  using Uint16x4 [[gnu::vector_size(8)]] = std::uint16_t;
  return __builtin_convertvector(std::bit_cast<Uint16x4>(position), Float4);
}

// By occupancy: the centroid of the children, within a unit cube.
std::array<Float4, 256> compute_child_centroids() {
  std::array<Float4, 256> centroids{};
  for (unsigned occupancy = 1; occupancy < 256; ++occupancy) {
    for (unsigned slots = occupancy; slots != 0; slots &= slots - 1)
      centroids[occupancy] += to_coordinates(slot_offsets[std::countr_zero(slots)]);
    centroids[occupancy] =
        centroids[occupancy] / (2.0F * bit_counts[occupancy]) + position_lanes / 4;
  }
  return centroids;
}

// Writes the centroid and luma of each node, and the number of its children as its weight.
void describe_nodes(const TreeLevel& nodes, int level, const ColorVector* colors, Float4* features,
                    float* weights) {
  static const std::array<Float4, 256> child_centroids = compute_child_centroids();
  const auto edge = static_cast<float>(1 << level);
  const Float4 scales = {edge, edge, edge, 1.0F / 16};
  const std::uint8_t* occupancy = nodes.children.occupancy.data();
  for (const Position position : nodes.get_positions()) {
    *features++ =
        (to_coordinates(position | to_bits(*colors++) << 48) + child_centroids[*occupancy]) *
        scales;
    *weights++ = bit_counts[*occupancy++];
  }
}

// Writes the weighted mean of each parent from features[1] on, and replaces the children's weights
// with the parents'. No branch depends on a parent's number of children.
void merge_features(const MotionHistory::Level& children, Float4* features, float* weights) {
  const Float4* child_features = children.features.data();
  const float* child_weights = weights;
  std::size_t parent_count = 0;
  Position parent = ~Position{0};
  Float4 sum{}, weight_sum{};
  for (const Position child : children.positions) {
    const bool is_first = std::exchange(parent, get_ancestor(child, 1)) != get_ancestor(child, 1);
    const Int32x4 kept_bits = Int32x4{} + (static_cast<int>(is_first) - 1);
    const float weight = *child_weights++;
    sum =
        std::bit_cast<Float4>(std::bit_cast<Int32x4>(sum) & kept_bits) + *++child_features * weight;
    weight_sum = std::bit_cast<Float4>(std::bit_cast<Int32x4>(weight_sum) & kept_bits) + weight;
    parent_count += is_first;
    features[parent_count] = sum;
    weights[parent_count - 1] = weight_sum[0];
  }
  for (std::size_t index = 0; index < parent_count; ++index) features[index + 1] /= weights[index];
}

[[gnu::always_inline]] inline std::array<float, slot_count> compute_corner_weights(
    Float4 fractions) {
  const Float4 rest = 1 - fractions;
  const Float4 face = __builtin_shufflevector(rest, fractions, 1, 1, 5, 5) *
                      __builtin_shufflevector(rest, fractions, 2, 6, 2, 6);
  return std::bit_cast<std::array<float, slot_count>>(
      std::array{face * rest[0], face * fractions[0]});
}

// Converts the lengths of a feature from voxels to the edges of level.
Float4 get_level_scales(int level) {
  const float scale = 1.0F / static_cast<float>(1 << level);
  return Float4{scale, scale, scale, 1};
}

}  // namespace

void MotionEstimator::start_frame(NodeTree& tree, int finest_level, int cell_level,
                                  const ColorVector* colors) {
  tree_ = &tree;
  finest_level_ = finest_level;
  cell_level_ = cell_level;
  current_.vectors.clear();
  current_.levels.resize(cell_level - finest_level + 1);
  weights_.resize(tree[finest_level].node_count);
  for (int level = finest_level; level <= cell_level; ++level) {
    const TreeLevel& nodes = tree[level];
    MotionHistory::Level& output = current_.levels[level - finest_level];
    output.positions.assign(nodes.get_positions().begin(), nodes.get_positions().end());
    output.features.resize(nodes.node_count + 1);
    if (level == finest_level) {
      describe_nodes(nodes, level, colors, output.features.data() + 1, weights_.data());
    } else {
      merge_features(current_.levels[level - finest_level - 1], output.features.data(),
                     weights_.data());
    }
  }
}

void MotionEstimator::estimate_motion(const MotionHistory& previous, int block_level) {
  grid_.assign_blocks(*tree_, block_level);
  initialize_vectors(previous);
  // Each level has about four times the samples of the one above it, so it takes a smaller share.
  constexpr std::uint32_t sample_strides[] = {1, 1, 5, 13};
  constexpr float smoothnesses[] = {1.2F, 0.18F, 0.027F, 0.004F};  // From the finest level up.
  // The smoothnesses are for blocks of 32 voxels.
  const float block_scale = std::ldexp(1.0F, 2 * (5 - block_level));
  for (int level = cell_level_; level >= finest_level_; --level) {
    const MotionHistory::Level& reference = previous.levels[level - finest_level_];
    select_samples(level, sample_strides[cell_level_ - level]);
    locator_.add_nodes(reference.positions);
    match_samples(level, reference);
    solver_.update_vectors(grid_, constraints_, block_scale * smoothnesses[level - finest_level_],
                           current_.vectors);
    locator_.remove_nodes();
  }
}

// Motion tends to continue, so each vertex starts with its previous vector or with their mean.
void MotionEstimator::initialize_vectors(const MotionHistory& previous) {
  constexpr float inertia = 0.8F;
  current_.vertices = grid_.vertices;
  current_.vectors.assign(grid_.vertices.size(), Float4{});
  if (previous.vectors.empty()) return;
  Float4 mean{};
  for (const Float4 vector : previous.vectors)
    mean += vector / static_cast<float>(previous.vectors.size());
  for (std::size_t vertex = 0; vertex < grid_.vertices.size(); ++vertex) {
    const auto match = std::ranges::lower_bound(previous.vertices, grid_.vertices[vertex]);
    const bool is_known = match != previous.vertices.end() && *match == grid_.vertices[vertex];
    current_.vectors[vertex] =
        (is_known ? previous.vectors[match - previous.vertices.begin()] : mean) * inertia;
  }
}

// Fits a plane and a luma gradient to the face neighbors of every stride-th node.
void MotionEstimator::select_samples(int level, std::uint32_t stride) {
  // Neighbors that spread less than this along a direction make it a normal.
  constexpr float min_spread = 0.12F;
  tree_->link_neighbors(level);
  const NeighborTable::View neighbors = (*tree_)[level].neighbors.get_view();
  const Float4* features = &current_.levels[level - finest_level_].features[1];
  const Float4 scales = get_level_scales(level), block_scales = get_level_scales(grid_.block_level);
  samples_.clear();
  constraints_.clear();
  sample_ends_.clear();
  std::uint32_t node = 0;
  for (std::uint32_t block = 0; block < grid_.corners.size(); ++block) {
    const Float4 origin = to_coordinates((*tree_)[grid_.block_level].positions[block]);
    const NodeRange cells =
        tree_->get_descendants(grid_.block_level, {block, block + 1}, cell_level_);
    for (std::uint32_t cell = cells.begin; cell < cells.end; ++cell) {
      for (const auto end = tree_->get_descendants(cell_level_, {cell, cell + 1}, level).end;
           node < end; node += stride) {
        Matrix3 spread;
        Float4 covariance{};
        for (const auto neighbor : std::bit_cast<std::array<std::uint32_t, 6>>(neighbors[node])) {
          const Float4 difference = (features[neighbor] - features[node]) * scales;
          spread.add_outer_product(difference * position_lanes, 1);
          covariance += difference * difference[3];
        }
        const Matrix3 inverse = spread.compute_inverse(min_spread);
        Sample& sample = samples_.emplace_back(
            features[node] * scales, features[node] * block_scales - origin, inverse * covariance);
        for (int row = 0; row < 3; ++row)
          sample.normal_projection.rows[row] =
              inverse * inverse.rows[row] * (min_spread * min_spread);
      }
      const Float4 center = current_.levels.back().features[cell + 1] * block_scales - origin;
      constraints_.push_back({block, compute_corner_weights(center)});
      sample_ends_.push_back(samples_.size());
    }
  }
}

// Compares each moved sample with the weighted mean of the reference's nodes around it.
void MotionEstimator::match_samples(int level, const MotionHistory::Level& reference) {
  // The variances of the errors of a good match. Larger errors get less weight, as outliers.
  constexpr float distance_variance = 0.03F, luma_variance = 3, gradient_variance = 0.03F;
  constexpr float max_offset = 1024;
  const NodeLocator::View nodes = locator_.get_view();
  const Float4 scales = get_level_scales(level);
  const Sample* sample = samples_.data();
  for (std::size_t index = 0; index < constraints_.size(); ++index) {
    MotionConstraint& constraint = constraints_[index];
    Float4 corners[slot_count];
    for (int slot = 0; slot < slot_count; ++slot) {
      const Float4 vector = current_.vectors[grid_.corners[constraint.block][slot]] * scales;
      corners[slot] = vector * vector < max_offset * max_offset ? vector : 0;
    }
    Matrix3 hessian;
    Float4 gradient{};
    for (; sample != samples_.data() + sample_ends_[index]; ++sample) {
      Float4 moved = sample->feature;
      const auto corner_weights = compute_corner_weights(sample->block_fractions);
      for (int slot = 0; slot < slot_count; ++slot) moved += corners[slot] * corner_weights[slot];
      const Float4 shifted = moved + (2 * max_offset - 0.5F);
      const Int32x4 corner = __builtin_convertvector(shifted, Int32x4);
      const auto weights =
          compute_corner_weights(shifted - __builtin_convertvector(corner, Float4));
      const std::uint32_t *x = NodeLocator::get_keys(0, corner[0]),
                          *y = NodeLocator::get_keys(1, corner[1]),
                          *z = NodeLocator::get_keys(2, corner[2]);
      Float4 sum{};
      Int32x4 matches[2];
#pragma GCC unroll 8
      for (int slot = 0; slot < slot_count; ++slot) {
        const std::uint32_t node = nodes.find_node(x[slot / 4] + y[slot / 2 % 2] + z[slot % 2]);
        sum += reference.features[node] * weights[slot];
        matches[slot / 4][slot % 4] = static_cast<std::int32_t>(node);
      }
      // In scalar code, the compiler would turn these masks into unpredictable branches.
      const auto weight_bits = std::bit_cast<std::array<Int32x4, 2>>(weights);
      const Float4 sums = std::bit_cast<Float4>(weight_bits[0] & (matches[0] != 0)) +
                          std::bit_cast<Float4>(weight_bits[1] & (matches[1] != 0));
      const float weight_sum = (sums[0] + sums[2]) + (sums[1] + sums[3]);
      if (weight_sum < 1e-3F) continue;
      const Float4 error = sum * scales / weight_sum - moved;
      const Float4 normal_error = sample->normal_projection * error;
      const Float4 slope = sample->luma_gradient;
      const float luma_error = compute_dot_product(slope, error) - error[3];
      const float distance_weight =
          1 / (distance_variance + compute_dot_product(normal_error, error));
      const float luma_weight = 1 / (luma_variance + luma_error * luma_error +
                                     gradient_variance * compute_dot_product(slope, slope));
      hessian.add_matrix(sample->normal_projection, distance_weight);
      hessian.add_outer_product(slope, luma_weight);
      gradient += normal_error * distance_weight + slope * (luma_error * luma_weight);
    }
    constraint.hessian = {};
    constraint.hessian.add_matrix(hessian, scales[0] * scales[0]);
    constraint.gradient = gradient * scales[0];
  }
}

MotionField& MotionEstimator::quantize_motion(const MotionHistory& frame, int leaf_level,
                                              int luma_step) {
  // A vector keeps its prediction if that adds less than this to the cost of the fit.
  const float max_added_cost = static_cast<float>(luma_step << leaf_level >> finest_level_) / 32;
  const float unit = static_cast<float>(1 << leaf_level) / 4;
  field_.grid = &grid_;
  field_.vectors.resize(grid_.vertices.size());
  for (std::uint32_t vertex = 0; vertex < field_.vectors.size(); ++vertex) {
    const Int16x4 prediction = field_.predict_vector(vertex);
    const Float4 error = frame.vectors[vertex] - __builtin_convertvector(prediction, Float4) * unit;
    const float cost = compute_dot_product(solver_.get_stiffnesses()[vertex] * error, error);
    field_.vectors[vertex] = prediction;
    for (int axis = 0; axis < 3 && cost > max_added_cost; ++axis) {
      field_.vectors[vertex][axis] = static_cast<std::int16_t>(std::lround(std::clamp<float>(
          frame.vectors[vertex][axis] / unit, -max_motion_component, max_motion_component)));
    }
  }
  return field_;
}

}  // namespace voxcast::codec
