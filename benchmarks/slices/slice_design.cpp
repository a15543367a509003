#include "slice_design.h"

#include <cmath>
#include <numbers>

#include "codec/frame_units.h"
#include "codec/ladder.h"

namespace voxcast {

using namespace codec;

namespace {

constexpr float cost_per_upsampled_point = 2.75F;  // As in get_decode_cost().

bool is_large_frame(const Show& show) { return show.get_voxels().size() >= 270'000; }

Resources sum_unit_costs(std::span<const FrameUnit> units) {
  Resources costs{};
  for (const FrameUnit& unit : units) {
    costs[0] += unit.payload_size + unit_header_size;
    costs[1] += static_cast<float>(get_decode_cost(unit));
  }
  return costs;
}

void add_options(const CodedTile& tile, const CodedSlice& slice, std::span<const Voxel> voxels,
                 SliceOffer& offer) {
  const LumaVariances variances = measure_luma_variances(voxels);
  const auto trunk_point_count = static_cast<float>(list_nodes(voxels, tile.trunk_level).size());
  for (const int layer : tile.list_rungs()) {
    for (const Form form : {Form::Key, Form::Delta}) {
      const std::vector<FrameUnit> units = tile.list_units(slice, layer, form);
      if (form == Form::Delta && (units.empty() || units.back().form != form)) continue;
      Resources costs = sum_unit_costs(units);
      costs[0] += slice_header_size;
      costs[2] = units.empty() ? trunk_point_count : units.back().point_count;
      for (int depth = 0; depth <= tile.get_max_upsampling_depth(layer); ++depth) {
        const SliceError error =
            predict_slice_error(tile.ladder[layer], tile.get_exact_level(layer), depth, variances,
                                tile.header.grid.voxel_size);
        offer.options.push_back({static_cast<std::uint8_t>(layer), static_cast<std::uint8_t>(depth),
                                 form, error.squared_distance_m2, error.squared_luma, costs});
        const auto added_count = static_cast<float>((typical_upsampling_factor - 1) * costs[2]);
        costs[1] += cost_per_upsampled_point * added_count;
        costs[2] += added_count;
      }
    }
  }
}

}  // namespace

DesignEncoder::DesignEncoder(SliceDesign design, const Show& show, std::size_t max_base_layer_size)
    : design_(std::move(design)),
      cell_level_(show.get_cell_level()),
      head_level_(show.get_head_level()),
      head_finder_(head_level_),
      planner_({cell_level_, show.get_cell_size_m(),
                static_cast<int>(design_.max_area_m2 / std::pow(show.get_cell_size_m(), 2)), false,
                design_.surface_weight, design_.stability_weight}),
      encoder_({cell_level_, design_.trunk_depth, is_large_frame(show) && !design_.has_long_ladder,
                max_base_layer_size, !is_large_frame(show) || design_.has_top_delta}) {}

std::vector<PlannedBox> plan_tiles(const Show& show, int tile_count, double surface_weight) {
  const std::vector<Position> cells = list_nodes(show.get_voxels(), show.get_cell_level());
  CutPlanner planner({.cell_level = show.get_cell_level(),
                      .cell_size_m = show.get_cell_size_m(),
                      .max_cell_count = static_cast<int>(1.2 * cells.size() / tile_count),
                      .has_only_vertical_cuts = true,
                      .surface_weight = surface_weight});
  return planner.plan_boxes(cells, {});
}

std::size_t get_tile_cap(double cell_share) {
  return std::clamp(static_cast<std::size_t>(default_base_layer_cap * (2 * cell_share + 0.05)),
                    min_base_layer_cap, default_base_layer_cap);
}

std::vector<PlannedBox> DesignEncoder::plan_slices(std::span<const Voxel> voxels,
                                                   const VoxelBox& outer_box) {
  const std::vector<Position> cells = list_nodes(voxels, cell_level_);
  if (!design_.has_version2_cuts) {
    std::vector<VoxelCoordinates> heads;
    if (design_.has_head_slices) heads = head_finder_.find_heads(list_nodes(voxels, head_level_));
    return planner_.plan_boxes(cells, heads, outer_box);
  }
  partition_ = codec::plan_slices(
      cells, cell_level_, 1.0 * voxels.size() / FrameEncoderOptions().voxels_per_slice, partition_);
  std::vector<PlannedBox> boxes;
  for (int index = 0; index < partition_.slice_count; ++index)
    boxes.push_back({index, partition_.get_box(index)});
  return boxes;
}

Resources get_trunk_costs(const CodedTile& tile) { return sum_unit_costs(tile.trunk_units); }

std::vector<SliceOffer> make_slice_offers(const CodedTile& tile, std::span<const Voxel> voxels,
                                          float head_priority) {
  const VoxelGrid& grid = tile.header.grid;
  std::vector<SliceOffer> offers;
  for (const CodedSlice& slice : tile.slices) {
    const std::vector<Voxel> own_voxels = select_voxels(voxels, slice.plan.box);
    SliceOffer& offer = offers.emplace_back(SliceOffer{
        .id = slice.plan.id,
        .bounds = slice.units.back().bounds,
        .area_m2 =
            static_cast<float>(list_nodes(own_voxels, 2).size() * std::pow(4 * grid.voxel_size, 2)),
        .priority = slice.plan.is_head ? head_priority : 1});
    add_options(tile, slice, own_voxels, offer);
  }
  return offers;
}

Resources Cohort::get_budget() const {
  constexpr float link_share = 0.75F, frame_rate_hz = 30, decode_time_ns = 25e6F, ns_per_cost = 5;
  // Measured with eight slices: 1.6 on two threads, and 2.2 on three.
  const float speedup = 1 + 0.6F * (thread_count - 1);
  return {link_share * link_mbps * 1e6F / 8 / frame_rate_hz,
          speedup * decode_time_ns / decoder_slowdown / ns_per_cost, max_point_count};
}

HeadPose Cohort::get_pose(const StagePosition& head, float angle_rad) const {
  constexpr float degrees_per_radian = 180 / std::numbers::pi_v<float>;
  const StagePosition position = {head[0] + distance_m * std::sin(angle_rad), head[1],
                                  head[2] + distance_m * std::cos(angle_rad)};
  return {position,
          {head[0] - position[0], 0, head[2] - position[2]},
          100 / degrees_per_radian,
          20 * degrees_per_radian};
}

}  // namespace voxcast
