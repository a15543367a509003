#include "codec/color/coefficient_model.h"

namespace voxcast::codec {

const CoefficientModel& get_initial_coefficient_model() {
  static constexpr Probability probabilities[] = {
#include "codec/color/trained_coefficient_model.inc"
  };
  static const auto model = std::bit_cast<CoefficientModel>(probabilities);
  return model;
}

}  // namespace voxcast::codec
