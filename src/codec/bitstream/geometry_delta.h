#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "codec/bitstream/geometry_stream.h"

// The delta form of one level of geometry: a range-coded flag for each cell that may repeat the
// reference's, then the occupancy of the other cells' nodes. No bytes repeat the whole level.
namespace voxcast::codec {

// The occupancy of one level of a region, by cell.
struct GeometryReference {
  // level is at most the region's cell level, and has its occupancy.
  void assign_level(const Region& region, int level);

  int level = 0;  // 0 without a reference.
  std::vector<Position> cells;
  std::vector<std::uint32_t> first_nodes;  // By cell, followed by the node count.
  std::vector<std::uint8_t> occupancy;
};

// Calls visit(index, reference index) for each position that both have. Both are in Morton order.
void visit_common_positions(std::span<const Position> positions,
                            std::span<const Position> reference_positions, const auto& visit) {
  std::size_t reference_index = 0;
  for (std::size_t index = 0; index < positions.size(); ++index) {
    const auto precedes = [code = to_morton_code(positions[index])](Position position) {
      return to_morton_code(position) < code;
    };
    while (reference_index < reference_positions.size() &&
           precedes(reference_positions[reference_index]))
      ++reference_index;
    if (reference_index == reference_positions.size()) return;
    if (reference_positions[reference_index] == positions[index]) visit(index, reference_index);
  }
}

// Holds the working memory of one thread.
class GeometryDeltaStream {
 public:
  // Returns false, and writes nothing, if too few nodes are repeated for the form to pay.
  bool write_level(Region& region, const GeometryReference& reference, GeometryStream& stream,
                   Bytes& output);
  // Consumes all of reader. Returns false, leaving the occupancy unspecified, if it is invalid.
  bool read_level(Region& region, const GeometryReference& reference, GeometryStream& stream,
                  ByteReader& reader);

 private:
  // A cell that has the same number of nodes in the reference.
  struct Candidate {
    NodeRange nodes;
    const std::uint8_t* reference_occupancy;
    bool is_repeated = false;
  };

  void list_candidates(const Region& region, const GeometryReference& reference);
  void code_flags(auto& coder);
  // Returns the nodes that are not repeated, among surroundings that include the others.
  LevelNodes split_nodes(Region& region, int level);

  std::vector<Candidate> candidates_;
  std::vector<NodeRange> changed_ranges_;
  std::vector<Position> changed_positions_, surroundings_;
  AlignedBuffer<std::uint8_t> changed_occupancy_;
};

}  // namespace voxcast::codec
