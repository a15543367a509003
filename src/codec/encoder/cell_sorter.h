#pragma once

#include <span>
#include <vector>

#include "codec/aligned_buffer.h"
#include "codec/frame_encoder.h"
#include "codec/octree/packed_color.h"
#include "codec/octree/position.h"

namespace voxcast::codec {

// The sort groups voxels by their ancestors of this level.
inline constexpr int min_cell_level = 4;
inline constexpr std::size_t cell_volume = 1 << (3 * min_cell_level);

struct CellVoxel {
  std::uint32_t code;  // Within the cell.
  PackedColor color;
};

// The voxels of one cell that one task found.
struct CellPart {
  MortonCode code;
  std::span<const CellVoxel> voxels;
  std::uint32_t surface_voxel_count;  // Those without Voxel::is_particle.
};

struct Cell {
  MortonCode code;
  std::uint32_t first_voxel, voxel_count;  // Duplicates included.
  std::span<const CellPart> parts;
  std::uint32_t surface_voxel_count;
};

// The distinct voxels of a cell and their ancestors, in Morton order.
struct SortedCell {
  std::array<std::uint32_t, min_cell_level + 1> node_counts;  // By level.
  std::array<std::uint16_t, cell_volume + slot_count> codes;  // Of the voxels, within the cell.
  // By the level of the children.
  std::array<std::array<std::uint8_t, cell_volume / slot_count>, min_cell_level> occupancy;
  std::vector<ColorSum> color_sums;  // Working memory.
};

// Groups voxels by cell with a counting sort.
class CellGrouper {
 public:
  void assign_voxels(std::span<const Voxel> voxels);
  // In Morton order.
  std::span<const CellPart> get_parts() const { return parts_; }

 private:
  bool try_find_cells(std::span<const Voxel> voxels);

  // A hash table with linear probing, from a cell's position to its voxel count or next index.
  int table_bits_ = 0;
  std::vector<Position> table_keys_;
  std::vector<std::uint32_t> table_values_, table_particle_counts_, used_table_indices_;

  std::vector<CellPart> parts_;
  AlignedBuffer<std::uint32_t> table_indices_;  // Of each input voxel's cell.
  AlignedBuffer<CellVoxel> voxels_;
};

// Sorts voxels into Morton order: each task groups its share of the input by cell, and then a
// dense array for each cell orders its voxels.
class CellSorter {
 public:
  // parallel_for may be empty if task_count is 1.
  void assign_voxels(std::span<const Voxel> voxels, int task_count,
                     const ParallelFor& parallel_for);

  // In Morton order.
  std::span<const Cell> get_cells() const { return cells_; }

  // Writes a color for each distinct voxel, with duplicates averaged. Thread-safe.
  void sort_cell(const Cell& cell, SortedCell& sorted, PackedColor* colors) const;

 private:
  std::vector<CellGrouper> groupers_;
  std::vector<CellPart> parts_, merged_parts_;
  std::vector<Cell> cells_;
};

}  // namespace voxcast::codec
