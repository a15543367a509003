#include "codec/frame_units.h"

#include <algorithm>
#include <functional>

#include "codec/ladder.h"

namespace voxcast {
namespace {

void visit_streams(const FrameUnits& frame, const auto& visit) {
  visit(frame);
  for (const FrameUnits& tile : frame.tiles) visit(tile);
}

// Counts the points of frame if each upsampled level multiplies them by factor. If some fraction of
// the slices has no fine unit, get_coarse_share(fraction) of the last unsliced layer counts too.
std::size_t count_points(const FrameUnits& frame, double factor, const auto& get_coarse_share) {
  double coded_count = 0, upsampled_count = 0;
  visit_streams(frame, [&](const FrameUnits& stream) {
    PointCounter counter(stream.upsampling_depths);
    for (const FrameUnit& unit : stream.units) counter.add_unit(unit);
    const double fraction = counter.get_coarse_fraction();
    const double share = fraction > 0 ? get_coarse_share(fraction) : 0;
    coded_count += counter.count_points(1, share);
    upsampled_count += counter.count_points(factor, share);
  });
  const double count = std::max(coded_count, std::min<double>(upsampled_count, frame.point_budget));
  return static_cast<std::size_t>(std::min<double>(count, max_frame_point_count));
}

}  // namespace

FrameUnit make_frame_unit(const EncodedLayer& layer, int slice_index, Form preferred_form) {
  const EncodedSlice& slice = layer.slices[slice_index];
  const Form form = slice.get_payload(preferred_form).empty() ? Form::Key : preferred_form;
  const Bytes& payload = slice.get_payload(form);
  return {.layer_index = layer.layer_index,
          .slice_index = static_cast<std::uint8_t>(slice_index),
          .slice_count = static_cast<std::uint8_t>(layer.slices.size()),
          .form = form,
          .reference_slices = form == Form::Delta ? slice.reference_slices : SliceMask{0},
          .point_count = slice.point_count,
          .payload = payload,
          .payload_size = static_cast<std::uint32_t>(payload.size()),
          .role = layer.role};
}

FrameUnits make_frame_units(std::span<const SharedLayer> layers, Form preferred_form,
                            const DecodedSlices& slices) {
  if (layers.empty()) return {};
  FrameUnits frame{.frame_id = layers[0]->frame_id,
                   .reference_time = layers[0]->reference_time,
                   .tile_id = layers[0]->tile_id};
  visit_units(layers, slices, preferred_form,
              [&](const FrameUnit& unit) { frame.units.push_back(unit); });
  return frame;
}

FrameUnits make_frame_units(std::span<const SharedLayer> layers, Form preferred_form,
                            int layer_limit) {
  return make_frame_units(layers, preferred_form, select_rung(layers, layer_limit));
}

std::size_t get_max_point_count(const FrameUnits& frame) {
  // A slice without a fine unit displays its part of the last unsliced layer.
  const std::size_t count = count_points(frame, max_upsampling_factor, [](double) { return 1.0; });
  // Predicted points may outnumber the exact ones that they replace.
  const auto shows_all_levels = [](const FrameUnits& stream) { return stream.min_node_level == 0; };
  return shows_all_levels(frame) && std::ranges::all_of(frame.tiles, shows_all_levels)
             ? count
             : std::max(count, std::min<std::size_t>(2 * count, frame.point_budget));
}

std::size_t estimate_point_count(const FrameUnits& frame) {
  return count_points(frame, typical_upsampling_factor, std::identity());
}

// A cost of 1 is 5 ns on the reference machine; journal/codec-color-tiles.md has the fit.
double get_decode_cost(const FrameUnit& unit) {
  const double point_count = unit.point_count;
  if (unit.role.kind == LayerKind::Combined) {
    const double version1_cost = unit.form == Form::Delta ? 2.2 : 1;
    return 200 + point_count * (unit.role.node_level > 0 ? 12 : version1_cost);
  }
  if (unit.role.kind == LayerKind::Geometry) {
    const double coded_cost = unit.slice_count > 1 ? 1.6 : 2.5;
    if (unit.form == Form::Delta)
      return 400 + std::min(coded_cost * point_count, 0.15 * point_count + 16 * unit.payload_size);
    return 400 + point_count * (unit.form == Form::Fast ? 0.1 : coded_cost);
  }
  // A delta form that has only its checksum repeats the reference.
  if (unit.form == Form::Delta && unit.payload_size == sizeof(std::uint32_t))
    return 400 + 0.9 * point_count;
  if (unit.form == Form::Fast) return 400 + 2 * point_count + 0.2 * unit.payload_size;
  const double motion_cost = unit.form == Form::Delta ? 3 : 0;
  return 400 + point_count * (motion_cost + (unit.role.is_predicted ? 3.75 : 2.4)) +
         4.1 * unit.payload_size;
}

double get_decode_cost(const FrameUnits& frame) {
  const double coded_count = count_points(frame, 1, std::identity());
  double cost = cost_per_upsampled_point * (estimate_point_count(frame) - coded_count);
  visit_streams(frame, [&](const FrameUnits& stream) {
    for (const FrameUnit& unit : stream.units) cost += get_decode_cost(unit);
  });
  return cost;
}

void limit_upsampling(double max_decode_cost, FrameUnits& frame) {
  const double excess_cost = get_decode_cost(frame) - max_decode_cost;
  if (excess_cost <= 0) return;
  frame.point_budget = static_cast<std::uint32_t>(
      std::max(estimate_point_count(frame) - excess_cost / cost_per_upsampled_point, 0.0));
}

std::size_t count_payload_bytes(const FrameUnits& frame) {
  std::size_t byte_count = 0;
  visit_streams(frame, [&](const FrameUnits& stream) {
    for (const FrameUnit& unit : stream.units) byte_count += unit.payload.size();
  });
  return byte_count;
}

}  // namespace voxcast
