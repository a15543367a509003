#include "harness/scenario/quality/view/view_reference.h"

#include <cmath>
#include <numeric>

#include "codec/ladder.h"
#include "harness/scenario/quality/codec_cost_model.h"
#include "harness/scenario/quality/view/knapsack.h"

namespace voxcast {
namespace {

constexpr double luma_loss_weight = 0.01;
constexpr double min_capacity = 1e-9;

}  // namespace

class ViewReference::PartBuilder {
 public:
  PartBuilder(std::span<const SharedLayer> layers, const SliceLayout& layout,
              std::span<const RungPrices> prices)
      : layers_(layers),
        layout_(layout),
        prices_(prices),
        trunk_layer_count_(std::min<int>(layout.first_sliced_layer, layers.size())),
        trunk_layers_((1U << trunk_layer_count_) - 1) {}

  Part make_stage_part() const {
    Part part{PartKind::Stage};
    for (int layer = 0; layer < trunk_layer_count_; ++layer)
      add_options(part, layer, get_rung(layer), layers_[layer]->slices[0].point_count);
    return part;
  }

  // The trunk needs its own colors only if a slice may stay on its rung.
  std::vector<Part> make_sliced_parts(bool has_trunk_colors) const {
    const int trunk_layer = trunk_layer_count_ - 1;
    std::vector<Part> parts = {{PartKind::Trunk}};
    add_options(parts[0], trunk_layer_count_,
                get_rung(has_trunk_colors ? trunk_layer : trunk_layer_count_) & trunk_layers_, 0);
    for (int slice = 0; slice < layout_.slice_count; ++slice) {
      if (layout_.point_fractions[slice] == 0) continue;
      Part& part = parts.emplace_back(PartKind::Slice, slice);
      if (has_trunk_colors) {
        add_options(part, trunk_layer, 0,
                    layout_.point_fractions[slice] * layers_[trunk_layer]->slices[0].point_count);
      }
      for (int layer = trunk_layer_count_; layer < std::ssize(layers_); ++layer) {
        if (layers_[layer]->role.kind == LayerKind::Geometry) continue;  // As in select_rung().
        add_options(part, layer, get_rung(layer) & ~trunk_layers_,
                    layers_[layer]->slices[slice].point_count);
      }
    }
    return parts;
  }

 private:
  LayerMask get_rung(int layer) const { return get_rung_layers(layer, layers_[layer]->role); }

  // Adds the units of unit_layers in each form, with point_count points upsampled to each depth.
  void add_options(Part& part, int layer, LayerMask unit_layers, double point_count) const {
    DecodedSlices slices{};
    for (int index = 0; index < max_layer_count; ++index)
      slices[index] = (unit_layers >> index & 1) * get_slice_bit(part.slice_index);
    const int max_depth = point_count > 0 ? layers_[layer]->role.upsampling_depth : 0;
    const RungPrices& prices = prices_[layer];
    for (const Form form : all_forms) {
      const RungCost cost = get_rung_cost(layers_, slices, form);
      for (int depth = 0; depth <= max_depth; ++depth) {
        const double upsampled_count = point_count * std::pow(typical_upsampling_factor, depth);
        // Threads share the slices, and the upsampling of an unsliced rung.
        const bool is_slice = part.kind == PartKind::Slice;
        const double serial_time_s =
            is_slice ? 0 : estimate_part_decode_time_s(cost.decode_cost, 0, true);
        const double parallel_time_s = estimate_part_decode_time_s(
            is_slice ? cost.decode_cost : 0, upsampled_count - point_count, false);
        const Option option{layer,
                            depth,
                            cost.size * prices.mbps_per_byte[static_cast<int>(form)],
                            upsampled_count,
                            serial_time_s * prices.decode_time_scale,
                            parallel_time_s * prices.decode_time_scale};
        if (std::ranges::count(part.options, option) == 0) part.options.push_back(option);
      }
    }
  }

  std::span<const SharedLayer> layers_;
  const SliceLayout& layout_;
  std::span<const RungPrices> prices_;
  int trunk_layer_count_;
  LayerMask trunk_layers_;
};

ViewReference::ViewReference(std::span<const SharedLayer> layers,
                             const ViewMeasurement& measurement, std::span<const RungPrices> prices)
    : measurement_(&measurement) {
  SliceLayout layout;
  for (const SharedLayer& layer : layers) layout.add_layer(*layer);
  patch_slices_ = measurement.assign_slices(layout);
  const PartBuilder builder(layers, layout, prices);
  alternatives_.push_back({builder.make_stage_part()});
  if (layout.slice_count == 1) return;
  for (const bool has_trunk_colors : {true, false})
    alternatives_.push_back(builder.make_sliced_parts(has_trunk_colors));
  surface_slice_count_ = static_cast<int>(alternatives_.back().size()) - 1;
}

ViewReference::SliceLosses ViewReference::compute_losses(
    std::span<const PatchWeight> weights) const {
  SliceLosses losses;
  for (const ViewMeasurement::Rung& rung : measurement_->rungs) {
    losses.emplace_back();
    for (const std::vector<PatchError>& errors : rung.errors) {
      std::array<double, max_slice_count>& sums = losses.back().emplace_back();
      for (std::size_t index = 0; index < weights.size(); ++index) {
        sums[patch_slices_[index]] +=
            weights[index].distance * errors[index].squared_distance_m2 +
            luma_loss_weight * weights[index].luma * errors[index].squared_luma;
      }
    }
  }
  return losses;
}

void ViewReference::apply_option(const Part& part, const Option& option,
                                 DisplayedErrors& errors) const {
  for (int slice = 0; slice < max_slice_count; ++slice) {
    if (part.kind == PartKind::Stage || (part.kind == PartKind::Slice && slice == part.slice_index))
      errors.set_slice(slice, measurement_->rungs[option.layer_index].layers,
                       option.upsampling_depth);
  }
}

DisplayedErrors ViewReference::choose_levels(std::span<const PatchWeight> weights,
                                             const ViewerBudget& budget) const {
  const SliceLosses losses = compute_losses(weights);
  const double slice_speedup = get_slice_speedup(surface_slice_count_, budget.decode_thread_count);
  const double stage_speedup = get_slice_speedup(1, budget.decode_thread_count);
  const auto make_item = [&](const Part& part, const Option& option) {
    const auto& slice_losses = losses[option.layer_index][option.upsampling_depth];
    const bool is_slice = part.kind == PartKind::Slice;
    KnapsackItem item{
        .costs = {option.rate_mbps / std::max(budget.rate_mbps, min_capacity),
                  (option.serial_time_s +
                   option.parallel_time_s / (is_slice ? slice_speedup : stage_speedup)) /
                      std::max(to_seconds(budget.decode_duration), min_capacity),
                  budget.max_point_count > 0 ? option.point_count / budget.max_point_count : 0}};
    if (is_slice) item.loss = slice_losses[part.slice_index];
    if (part.kind == PartKind::Stage)
      item.loss = std::reduce(slice_losses.begin(), slice_losses.end());
    return item;
  };

  DisplayedErrors best(*measurement_, patch_slices_);
  apply_option({PartKind::Stage}, {}, best);
  double best_loss = std::numeric_limits<double>::infinity();
  for (const std::vector<Part>& parts : alternatives_) {
    std::vector<std::vector<KnapsackItem>> groups;
    for (const Part& part : parts) {
      groups.emplace_back().reserve(part.options.size());
      for (const Option& option : part.options) groups.back().push_back(make_item(part, option));
    }
    const std::optional<KnapsackSolution> solution = solve_knapsack(groups);
    if (!solution || solution->loss >= best_loss) continue;
    best_loss = solution->loss;
    for (std::size_t index = 0; index < parts.size(); ++index)
      apply_option(parts[index], parts[index].options[solution->item_indices[index]], best);
  }
  return best;
}

}  // namespace voxcast
