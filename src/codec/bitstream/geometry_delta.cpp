#include "codec/bitstream/geometry_delta.h"

#include <algorithm>
#include <array>

#include "codec/entropy/adaptive_coder.h"

namespace voxcast::codec {

void GeometryReference::assign_level(const Region& region, int new_level) {
  const NodeTree& tree = region.get_tree();
  const int cell_level = region.get_cell_colors().level;
  level = new_level;
  cells.assign(tree[cell_level].get_positions().begin(), tree[cell_level].get_positions().end());
  first_nodes.resize(cells.size() + 1);
  for (std::uint32_t cell = 0; cell < cells.size(); ++cell)
    first_nodes[cell + 1] = tree.get_descendants(cell_level, {cell, cell + 1}, level).end;
  const std::uint8_t* bytes = tree[level].children.occupancy.data();
  occupancy.assign(bytes, bytes + tree[level].node_count);
}

void GeometryDeltaStream::list_candidates(const Region& region,
                                          const GeometryReference& reference) {
  const NodeTree& tree = region.get_tree();
  const int cell_level = region.get_cell_colors().level;
  candidates_.clear();
  visit_common_positions(
      tree[cell_level].get_positions(), reference.cells,
      [&](std::uint32_t cell, std::uint32_t reference_cell) {
        const NodeRange nodes = tree.get_descendants(cell_level, {cell, cell + 1}, reference.level);
        const std::uint32_t first_node = reference.first_nodes[reference_cell];
        if (nodes.size() == reference.first_nodes[reference_cell + 1] - first_node)
          candidates_.push_back({nodes, &reference.occupancy[first_node]});
      });
}

void GeometryDeltaStream::code_flags(auto& coder) {
  std::array<Probability, 2> probabilities = {even_probability, even_probability};
  bool is_repeated = true;
  for (Candidate& candidate : candidates_)
    candidate.is_repeated = is_repeated =
        coder.code_bit(probabilities[is_repeated], candidate.is_repeated);
}

LevelNodes GeometryDeltaStream::split_nodes(Region& region, int level) {
  const std::span<const Position> positions = region.get_tree()[level].get_positions();
  changed_ranges_.clear();
  changed_positions_.clear();
  surroundings_.clear();
  std::uint32_t next_node = 0;
  const auto add_changed_nodes = [&](std::uint32_t end) {
    if (end == next_node) return;
    changed_ranges_.push_back({next_node, end});
    changed_positions_.insert(changed_positions_.end(), positions.begin() + next_node,
                              positions.begin() + end);
  };
  for (const auto& [nodes, reference_occupancy, is_repeated] : candidates_) {
    if (!is_repeated) continue;
    add_changed_nodes(nodes.begin);
    surroundings_.insert(surroundings_.end(), positions.begin() + nodes.begin,
                         positions.begin() + nodes.end);
    next_node = nodes.end;
  }
  add_changed_nodes(positions.size());
  changed_occupancy_.reserve(changed_positions_.size());
  // With fewer changed nodes, the region's surroundings are omitted: they would cost more time than
  // they save in bytes.
  constexpr std::size_t min_changed_count = 512;
  if (changed_positions_.size() >= min_changed_count) {
    const std::span<const Position> outer = region.get_level_nodes(level).surroundings;
    surroundings_.insert(surroundings_.end(), outer.begin(), outer.end());
  }
  return {level, changed_positions_, surroundings_};
}

bool GeometryDeltaStream::write_level(Region& region, const GeometryReference& reference,
                                      GeometryStream& stream, Bytes& output) {
  constexpr double min_repeated_fraction = 0.2;
  const TreeLevel& nodes = region.get_tree()[reference.level];
  const std::uint8_t* occupancy = nodes.children.occupancy.data();
  if (std::ranges::equal(std::span(occupancy, nodes.node_count), reference.occupancy)) return true;
  list_candidates(region, reference);
  std::uint32_t repeated_count = 0;
  for (auto& [range, reference_occupancy, is_repeated] : candidates_) {
    is_repeated = std::equal(occupancy + range.begin, occupancy + range.end, reference_occupancy);
    repeated_count += is_repeated ? range.size() : 0;
  }
  if (repeated_count < min_repeated_fraction * nodes.node_count) return false;
  Bytes flags;
  BitWriter flag_writer(flags);
  code_flags(flag_writer);
  flag_writer.finish_stream();
  ByteWriter(output).write_sized_bytes(flags);
  const LevelNodes changed_nodes = split_nodes(region, reference.level);
  std::uint8_t* changed = changed_occupancy_.data();
  for (const NodeRange range : changed_ranges_)
    changed = std::copy_n(occupancy + range.begin, range.size(), changed);
  stream.write_nodes(changed_nodes, changed_occupancy_.data(), ByteWriter(output));
  return true;
}

bool GeometryDeltaStream::read_level(Region& region, const GeometryReference& reference,
                                     GeometryStream& stream, ByteReader& reader) {
  TreeLevel& nodes = region.get_tree()[reference.level];
  std::uint8_t* occupancy = nodes.children.occupancy.data();
  if (reader.get_remaining_size() == 0) {
    if (reference.occupancy.size() != nodes.node_count) return false;
    std::ranges::copy(reference.occupancy, occupancy);
    return true;
  }
  list_candidates(region, reference);
  BitReader flag_reader(reader.read_sized_bytes());
  code_flags(flag_reader);
  const LevelNodes changed_nodes = split_nodes(region, reference.level);
  if (!flag_reader.is_complete() ||
      !stream.read_nodes(changed_nodes, changed_occupancy_.data(), reader))
    return false;
  for (const auto& [range, reference_occupancy, is_repeated] : candidates_) {
    if (is_repeated) std::copy_n(reference_occupancy, range.size(), occupancy + range.begin);
  }
  const std::uint8_t* changed = changed_occupancy_.data();
  for (const NodeRange range : changed_ranges_) {
    std::copy_n(changed, range.size(), occupancy + range.begin);
    changed += range.size();
  }
  return true;
}

}  // namespace voxcast::codec
