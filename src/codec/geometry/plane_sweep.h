#pragma once

#include <vector>

#include "codec/aligned_buffer.h"
#include "codec/geometry/level_nodes.h"

namespace voxcast::codec {

// Visits the nodes of a level plane by plane. A dense (x, y) array of columns holds the nodes of
// the planes near the current one, so every neighbor is at a constant offset, without any search.
class PlaneSweep {
 public:
  // A node's plane number is z for Direction::Z and x + y + z for Direction::Diagonal.
  enum class Direction : std::uint8_t { Z, Diagonal };

  // The columns hold the planes up to this far from the current one.
  static constexpr int plane_radius = 3;
  // The largest offset of a neighbor along one axis.
  static constexpr int neighbor_radius = 2;

  struct Entry {
    std::uint32_t column_index;
    std::uint32_t node_index;  // In LevelNodes::positions.
  };

  void start_sweep(const LevelNodes& nodes, Direction direction);

  // Moves to the next plane that has any of LevelNodes::positions, and returns those in their input
  // order. Returns an empty span at the end, which each sweep must reach before the next starts.
  std::span<const Entry> advance_plane();

  int get_plane_number() const { return plane_number_; }

  // The column at offset (x, y) from column C is C + x * get_column_stride() + y.
  std::ptrdiff_t get_column_stride() const { return column_stride_; }

  // By column. A node of plane P sets bits P % 8 and P % 8 + 8, so a shift acts as a rotation.
  const std::uint16_t* get_presence() const { return presence_.data(); }

  // With Direction::Diagonal, a byte for the caller's use at get_value_index for each node of the
  // current and earlier planes. It is 0 where there is no node.
  std::uint8_t* get_values() { return values_.data(); }
  static std::ptrdiff_t get_value_index(std::ptrdiff_t column_index, int plane_number) {
    return 4 * column_index + (plane_number & 3);
  }

 private:
  struct Box;
  // A range of entries_: first the nodes to visit, then the surroundings.
  struct Plane {
    int number;
    std::uint32_t begin, visited_end, end;
  };

  std::span<const Position> select_surroundings(const LevelNodes& nodes, const Box& box);
  void sort_by_plane(const LevelNodes& nodes, const Box& box);
  void sort_by_tile_and_plane(const LevelNodes& nodes);
  void reserve_columns(std::size_t row_count, std::size_t row_size);
  void insert_plane(const Plane& plane);
  void erase_plane(const Plane& plane);

  Direction direction_ = Direction::Z;
  std::vector<Position> surroundings_;
  AlignedBuffer<std::uint32_t> bucket_offsets_;
  AlignedBuffer<Entry> entries_;
  std::vector<Plane> planes_;
  std::size_t erased_count_ = 0, visited_count_ = 0, inserted_count_ = 0;  // Of planes_.
  int plane_number_ = 0;
  std::ptrdiff_t column_stride_ = 0;
  AlignedBuffer<std::uint16_t> presence_;  // All 0 between sweeps, like values_.
  AlignedBuffer<std::uint8_t> values_;
};

}  // namespace voxcast::codec
