#pragma once

#include "codec/motion/motion_field.h"

namespace voxcast::codec {

// A symmetric 3 x 3 matrix. Lane 3 of each row is 0.
struct Matrix3 {
  std::array<Float4, 3> rows{};

  Float4 operator*(Float4 vector) const {
    return rows[0] * vector[0] + rows[1] * vector[1] + rows[2] * vector[2];
  }
  void add_matrix(const Matrix3& other, float weight) {
    for (int row = 0; row < 3; ++row) rows[row] += other.rows[row] * weight;
  }
  void add_outer_product(Float4 vector, float weight) {
    for (int row = 0; row < 3; ++row) rows[row] += vector * (vector[row] * weight);
  }
  // Returns the inverse of this matrix plus diagonal times the identity.
  Matrix3 compute_inverse(float diagonal) const;
};

inline float compute_dot_product(Float4 left, Float4 right) {
  const Float4 products = left * right;
  return products[0] + products[1] + products[2];
}

// Asks that the field change by D near one point, with hessian * D = gradient.
struct MotionConstraint {
  std::uint32_t block = 0;
  std::array<float, slot_count> corner_weights{};
  Matrix3 hessian;
  Float4 gradient{};
};

// Takes Gauss-Newton steps for a motion field, with a penalty on differences between adjacent
// vertices, by preconditioned conjugate gradients.
class MotionSolver {
 public:
  void update_vectors(const MotionGrid& grid, std::span<const MotionConstraint> constraints,
                      float smoothness, std::vector<Float4>& vectors);

  // By vertex: how much the constraints of the last call resist a change of its vector.
  std::span<const Matrix3> get_stiffnesses() const { return stiffnesses_; }

 private:
  std::vector<Matrix3> stiffnesses_, preconditioners_;
  std::vector<Float4> residuals_, directions_, products_;
};

}  // namespace voxcast::codec
