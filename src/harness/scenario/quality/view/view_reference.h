#pragma once

#include "harness/scenario/metrics/quality_model.h"
#include "harness/scenario/quality/view/view_measurement.h"

namespace voxcast {

// What a rung's units cost a viewer.
struct RungPrices {
  std::array<double, all_forms.size()> mbps_per_byte{};  // Of payload in each frame, by Form.
  double decode_time_scale = 1;                          // A factor on the estimate.
};

// The operating points of one frame for a viewer with a view: every choice of a rung, a form and an
// upsampling depth for each slice.
class ViewReference {
 public:
  // measurement is that of layers, and must outlive the reference. prices is by highest layer.
  ViewReference(std::span<const SharedLayer> layers, const ViewMeasurement& measurement,
                std::span<const RungPrices> prices);

  const ViewMeasurement& get_measurement() const { return *measurement_; }
  // Returns the choice within budget that has the least squared view error plus a hundredth of the
  // mean squared luma error; the bare base layer if none fits. It refers to this object.
  DisplayedErrors choose_levels(std::span<const PatchWeight> weights,
                                const ViewerBudget& budget) const;

 private:
  struct Option {
    int layer_index = 0, upsampling_depth = 0;
    double rate_mbps = 0, point_count = 0;
    double serial_time_s = 0, parallel_time_s = 0;  // Of decoding on one thread.
    bool operator==(const Option&) const = default;
  };
  enum class PartKind : std::uint8_t {
    Stage,  // All slices, on one unsliced rung.
    Trunk,  // The unsliced units below the slices, which display nothing by themselves.
    Slice,
  };
  struct Part {
    PartKind kind = PartKind::Stage;
    int slice_index = 0;
    std::vector<Option> options;
  };
  // By layer, upsampling depth and slice.
  using SliceLosses = std::vector<std::vector<std::array<double, max_slice_count>>>;

  class PartBuilder;
  SliceLosses compute_losses(std::span<const PatchWeight> weights) const;
  void apply_option(const Part& part, const Option& option, DisplayedErrors& errors) const;

  const ViewMeasurement* measurement_;
  std::vector<std::uint8_t> patch_slices_;
  int surface_slice_count_ = 0;
  // A viewer takes one option of each part of one alternative.
  std::vector<std::vector<Part>> alternatives_;
};

}  // namespace voxcast
