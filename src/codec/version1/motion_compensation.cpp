#include "codec/version1/motion_compensation.h"

#include "codec/version1/color_interpolation.h"

namespace voxcast::codec::version1 {

SliceMask predict_block(const Block& block, const BlockMotion& motion, ReferenceWindow& window,
                        Level& level, OccupancyPrediction& prediction) {
  PackedColor* child_colors = level.child_colors.data();
  NodePrediction* predictions = prediction.nodes.data();
  const auto [begin, end] = block.nodes;
  const std::uint8_t match_class = motion.match_class;
  if (match_class == 0) {
    for (std::size_t node = begin; node < end; ++node) {
      for (int slot = 0; slot < slot_count; ++slot)
        child_colors[get_child_color_index(node, slot)] = 0;
      predictions[node] = {};
    }
    return 0;
  }

  const SliceMask slices = window.load_blocks(block.position, motion.vector);
  const PackedColor* const* cells = window.get_cells();
  const Position* positions = level.positions.data();
  // With an odd component, the two halves of a node match different reference nodes.
  const std::size_t odd_axes = get_odd_axes(motion.vector);
  const Position node_offset = get_node_offset(motion.vector);
  for (std::size_t node = begin; node < end; ++node) {
    const Position position = (positions[node] & make_position(31, 31, 31)) + node_offset;
    const std::size_t first_cell = ReferenceWindow::get_cell_index(position);
    const std::size_t changed_bits =
        first_cell ^ ReferenceWindow::get_cell_index(position + slot_offsets[odd_axes]);
    PackedColor* slots = child_colors + get_child_color_index(node);
    unsigned occupancy = 0;
    for (std::size_t slot = slot_count; slot-- > 0;) {
      const std::size_t axis_mask = ReferenceWindow::get_cell_index(31 * slot_offsets[slot]);
      const PackedColor color =
          cells[first_cell ^ (changed_bits & axis_mask)][(slot ^ odd_axes) * tile_size];
      slots[slot * tile_size] = color;
      occupancy = 2 * occupancy + (color & occupied_flag);
    }
    predictions[node] = {static_cast<std::uint8_t>(occupancy), match_class};
  }
  if (motion.color_offset == MotionVector{}) return slices;
  return slices | interpolate_block_colors(block, motion, window, level);
}

}  // namespace voxcast::codec::version1
