#include "codec/bitstream/slice_tree.h"

namespace voxcast::codec {
namespace {

// Returns the largest cut code. A cut is coded as 3 * coordinate + axis.
int get_max_cut_code(int cell_level) { return 3 * (max_grid_extent >> cell_level) + 2; }

struct TreeReader {
  void read_subtree(const VoxelBox& box) {
    const int code =
        reader.read_varint<int>(2 * std::max(get_max_cut_code(cell_level), max_box_count) + 1);
    if (reader.has_failed()) return;
    if (code % 2 == 0) return add_slice(code / 2, box);
    const int axis = code / 2 % 3, plane = code / 2 / 3 << cell_level;
    if (plane <= box.min[axis] || plane >= box.max[axis] || ++cut_count == max_box_count)
      return reader.set_failed();
    VoxelBox lower = box, upper = box;
    lower.max[axis] = upper.min[axis] = plane;
    read_subtree(lower);
    read_subtree(upper);
  }

  void add_slice(int index, const VoxelBox& box) {
    if (index >= max_box_count || slices.boxes[index] != empty_box) return reader.set_failed();
    slices.boxes[index] = box;
    slices.count = std::max(slices.count, index + 1);
  }

  ByteReader& reader;
  int cell_level;
  SliceBoxes& slices;
  int cut_count = 0;
};

}  // namespace

void write_slice_tree(std::span<const SliceTreeNode> nodes, ByteWriter writer) {
  for (const auto [axis, value] : nodes)
    writer.write_varint(axis == SliceTreeNode::leaf_axis ? 2 * value : 1 + 2 * (3 * value + axis));
}

SliceBoxes read_slice_tree(ByteReader& reader, int cell_level, const VoxelBox& root_box) {
  SliceBoxes slices;
  slices.boxes[0] = empty_box;
  TreeReader{reader, cell_level, slices}.read_subtree(root_box);
  return slices;
}

// The box of N slices is cut into N / 2 lower and the remaining upper ones. Cut S is the plane
// between slices S and S + 1.
SliceBoxes read_version2_slices(ByteReader& reader, int cell_level, int max_count) {
  SliceBoxes slices;
  slices.count = reader.read_varint<int>(max_count - 1) + 1;
  std::array<int, max_version2_slice_count> cuts{};
  for (int& cut : std::span(cuts).first(slices.count - 1))
    cut = reader.read_varint<int>(get_max_cut_code(cell_level));
  for (int index = 0; index < slices.count; ++index) {
    VoxelBox& box = slices.boxes[index] = {};
    for (int begin = 0, end = slices.count; end - begin > 1;) {
      const int middle = begin + (end - begin) / 2, axis = cuts[middle - 1] % 3;
      const int plane =
          std::clamp(cuts[middle - 1] / 3 << cell_level, box.min[axis], box.max[axis]);
      (index < middle ? box.max : box.min)[axis] = plane;
      (index < middle ? end : begin) = middle;
    }
  }
  return slices;
}

}  // namespace voxcast::codec
