#pragma once

#include <string>

#include "codec/encoder/slice_planner.h"
#include "error_model.h"
#include "head_finder.h"
#include "show.h"
#include "slice_selector.h"
#include "tile_codec.h"

namespace voxcast {

// Where slices are cut, and from which layer.
struct SliceDesign {
  std::string name;
  bool has_version2_cuts = false;  // Instead of those of CutPlanner.
  bool has_head_slices = true;
  double max_area_m2 = 1.6;  // Of one face of each cell. A performer has 2.5.
  double surface_weight = 1, stability_weight = 2;
  int trunk_depth = 1;
  bool has_long_ladder = false;  // Even in a frame that production gives the short one.
  bool has_top_delta = false;    // Likewise.
};

// Plans and encodes the frames of one tile. show must have a frame.
class DesignEncoder {
 public:
  DesignEncoder(SliceDesign design, const Show& show,
                std::size_t max_base_layer_size = default_base_layer_cap);

  std::vector<PlannedBox> plan_slices(std::span<const Voxel> voxels,
                                      const codec::VoxelBox& outer_box = {});
  CodedTile encode_frame(std::span<const Voxel> voxels, const VoxelGrid& grid,
                         std::span<const PlannedBox> slices) {
    return encoder_.encode_frame(voxels, grid, slices);
  }
  CodedTile encode_frame(const Show& show) {
    return encode_frame(show.get_voxels(), show.get_grid(), plan_slices(show.get_voxels()));
  }

 private:
  SliceDesign design_;
  int cell_level_, head_level_;
  codec::SlicePartition partition_;
  HeadFinder head_finder_;
  CutPlanner planner_;
  TileEncoder encoder_;
};

std::vector<PlannedBox> plan_tiles(const Show& show, int tile_count, double surface_weight = 1);
// Returns the bytes for the cells of a tile that has cell_share of the stage's.
std::size_t get_tile_cap(double cell_share);

// The bytes of a block's header for one unit, and for one slice; see journal/slice-format.md.
inline constexpr float unit_header_size = 4, slice_header_size = 2;

Resources get_trunk_costs(const CodedTile& tile);

// Returns every option of each slice, with the errors of predict_slice_error and estimated points.
std::vector<SliceOffer> make_slice_offers(const CodedTile& tile, std::span<const Voxel> voxels,
                                          float head_priority);

// A group of viewers in benchmarks/cluster/band.toml.
struct Cohort {
  // Payload and block headers take 75% of the link. The decoder has 25 ms.
  Resources get_budget() const;
  // The viewer looks at head from angle_rad beside the audience's direction.
  HeadPose get_pose(const StagePosition& head, float angle_rad) const;

  const char* name;
  float distance_m, link_mbps, decoder_slowdown;
  int thread_count;
  float max_point_count;
};

inline constexpr std::array<Cohort, 5> cohorts = {{{"front", 1.25, 60, 2.5, 3, 500'000},
                                                   {"narrow", 1.25, 12, 3.5, 2, 300'000},
                                                   {"5 Mbit/s", 1.25, 5, 3.5, 2, 300'000},
                                                   {"floor", 3.25, 25, 5.5, 2, 300'000},
                                                   {"balcony", 8, 40, 3, 2, 500'000}}};

}  // namespace voxcast
