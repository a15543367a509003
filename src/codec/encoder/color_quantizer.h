#pragma once

#include "codec/color/coefficient_syntax.h"

namespace voxcast::codec {

// Chooses the temporal modes and the values of each level, for the least sum of squared error and
// weighted bits.
class ColorQuantizer {
 public:
  // With a bound, the RMS error of luma stays below 0.4 steps, even where that takes many bits.
  void set_error_bounded(bool is_bounded) { is_error_bounded_ = is_bounded; }

  // Call for each level of a track, from the top down. model is that of the form that codes the
  // values as they are. With a reference, this also calls level.apply_temporal_modes().
  void quantize_level(const ColorVector* targets, const CoefficientModel& model,
                      LevelResiduals& level);

 private:
  void choose_temporal_modes(LevelResiduals& level) const;
  void drop_costly_values(const CoefficientModel& model, LevelResiduals& level);

  AlignedBuffer<Int16x4> errors_;  // By split, in sixteenths of a step.
  AlignedBuffer<std::uint32_t> nonzero_nodes_;
  EnergyMap energies_;
  bool is_error_bounded_ = false;
};

}  // namespace voxcast::codec
