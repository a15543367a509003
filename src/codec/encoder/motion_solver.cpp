#include "codec/encoder/motion_solver.h"

namespace voxcast::codec {
namespace {

// Keeps a vertex without constraints from drifting, as a fraction of the smoothness.
constexpr float damping = 0.02F;

// Adds scale times the graph Laplacian of vectors to sums.
void add_differences(const MotionGrid& grid, std::span<const Float4> vectors, float scale,
                     std::span<Float4> sums) {
  for (std::size_t vertex = 0; vertex < vectors.size(); ++vertex) {
    Float4 sum{};
    for (const std::uint32_t lower : grid.lower_vertices[vertex]) {
      const Float4 difference = (vectors[vertex] - vectors[lower]) * scale;
      sum += difference;
      sums[lower] -= difference;
    }
    sums[vertex] += sum;
  }
}

void add_to_corners(const MotionGrid& grid, const MotionConstraint& constraint, Float4 value,
                    std::span<Float4> sums) {
  const auto corners = grid.corners[constraint.block];
  for (int slot = 0; slot < slot_count; ++slot)
    sums[corners[slot]] += value * constraint.corner_weights[slot];
}

}  // namespace

Matrix3 Matrix3::compute_inverse(float diagonal) const {
  const auto rotate = [](Float4 lanes) {
    return __builtin_shufflevector(lanes, lanes, 1, 2, 0, 3);
  };
  const auto cross = [&](Float4 left, Float4 right) {
    return rotate(left * rotate(right) - rotate(left) * right);
  };
  const Float4 x = rows[0] + Float4{diagonal, 0, 0, 0}, y = rows[1] + Float4{0, diagonal, 0, 0},
               z = rows[2] + Float4{0, 0, diagonal, 0};
  const float determinant = compute_dot_product(x, cross(y, z));
  const float scale = determinant > 0 ? 1 / determinant : 0;
  return {{cross(y, z) * scale, cross(z, x) * scale, cross(x, y) * scale}};
}

void MotionSolver::update_vectors(const MotionGrid& grid,
                                  std::span<const MotionConstraint> constraints, float smoothness,
                                  std::vector<Float4>& vectors) {
  constexpr int iteration_count = 4;
  const std::size_t count = vectors.size();
  stiffnesses_.assign(count, {});
  residuals_.assign(count, Float4{});
  directions_.assign(count, Float4{});
  for (const MotionConstraint& constraint : constraints) {
    add_to_corners(grid, constraint, constraint.gradient, residuals_);
    for (int slot = 0; slot < slot_count; ++slot) {
      const float weight = constraint.corner_weights[slot];
      stiffnesses_[grid.corners[constraint.block][slot]].add_matrix(constraint.hessian,
                                                                    weight * weight);
    }
  }
  add_differences(grid, vectors, -smoothness, residuals_);
  preconditioners_.clear();
  for (const Matrix3& stiffness : stiffnesses_)
    preconditioners_.push_back(stiffness.compute_inverse(4 * smoothness));

  float previous_norm = 1;
  for (int iteration = 0; iteration < iteration_count; ++iteration) {
    products_.resize(count);
    float norm = 0;
    for (std::size_t vertex = 0; vertex < count; ++vertex) {
      products_[vertex] = preconditioners_[vertex] * residuals_[vertex];
      norm += compute_dot_product(products_[vertex], residuals_[vertex]);
    }
    for (std::size_t vertex = 0; vertex < count; ++vertex) {
      directions_[vertex] = products_[vertex] + directions_[vertex] * (norm / previous_norm);
      products_[vertex] = directions_[vertex] * (damping * smoothness);
    }
    add_differences(grid, directions_, smoothness, products_);
    for (const MotionConstraint& constraint : constraints) {
      Float4 direction{};
      for (int slot = 0; slot < slot_count; ++slot)
        direction +=
            directions_[grid.corners[constraint.block][slot]] * constraint.corner_weights[slot];
      add_to_corners(grid, constraint, constraint.hessian * direction, products_);
    }
    float curvature = 0;
    for (std::size_t vertex = 0; vertex < count; ++vertex)
      curvature += compute_dot_product(directions_[vertex], products_[vertex]);
    constexpr float min_norm = 1e-6F;
    if (!(norm > min_norm && curvature > min_norm)) return;
    for (std::size_t vertex = 0; vertex < count; ++vertex) {
      vectors[vertex] += directions_[vertex] * (norm / curvature);
      residuals_[vertex] -= products_[vertex] * (norm / curvature);
    }
    previous_norm = norm;
  }
}

}  // namespace voxcast::codec
