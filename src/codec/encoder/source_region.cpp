#include "codec/encoder/source_region.h"

#include "codec/bitstream/unit_checksum.h"

namespace voxcast::codec {

void SourceRegion::start_trunk(const SourceTree& source) {
  source_ = &source;
  const std::uint32_t root_count = source.levels[source.root_level].node_count;
  region_.start_trunk(source.root_level, {&source.root_position, root_count});
  ranges_[source.root_level].assign(root_count, {0, 1});
}

void SourceRegion::start_slice(const SourceRegion& trunk, const VoxelBox& box) {
  source_ = trunk.source_;
  region_.start_slice(trunk.region_, box);
  int level = region_.get_cell_colors().level;
  ranges_[level].assign(region_.get_cell_ranges().begin(), region_.get_cell_ranges().end());
  for (; level > region_.get_exact_level(); --level) find_child_ranges(level);
}

void SourceRegion::find_child_ranges(int level) {
  const SourceLevel& nodes = source_->levels[level];
  std::vector<NodeRange>& children = ranges_[level - 1];
  children.clear();
  const auto add_children = [&](std::uint32_t first, std::uint32_t last) {
    if (children.empty() || children.back().end != nodes.first_children[first])
      children.push_back({nodes.first_children[first]});
    children.back().end = nodes.first_children[last] + bit_counts[nodes.occupancy[last]];
  };
  for (const NodeRange range : ranges_[level]) {
    // Only the children of min_cell_level have gaps between them.
    const std::uint32_t stride = level == min_cell_level ? 1 : range.size();
    for (std::uint32_t node = range.begin; node < range.end; node += stride)
      add_children(node, node + stride - 1);
  }
}

void SourceRegion::load_levels(int level) {
  for (int parent_level = region_.get_exact_level(); parent_level > level; --parent_level) {
    std::uint8_t* occupancy = get_tree()[parent_level].children.occupancy.data();
    for (const NodeRange range : ranges_[parent_level])
      occupancy = std::copy_n(&source_->levels[parent_level].occupancy[range.begin], range.size(),
                              occupancy);
    get_tree().count_children(parent_level);
    region_.add_exact_level();
    find_child_ranges(parent_level);
  }
}

ColorVector* SourceRegion::load_colors(int level) {
  std::size_t count = 0;
  for (const NodeRange range : ranges_[level]) count += range.size();
  colors_.reserve(count);
  const PackedColor* source = source_->levels[level].colors.data();
  ColorVector* output = colors_.data();
  for (const NodeRange range : ranges_[level])
    output = std::transform(source + range.begin, source + range.end, output, to_color_vector);
  return colors_.data();
}

int SourceRegion::choose_upsampler_model() {
  constexpr std::uint32_t max_cell_count = 96;
  const int cell_level = region_.get_exact_level();
  const TreeLevel& cells = get_tree()[cell_level];
  std::vector<Position> positions;
  std::vector<std::uint8_t> occupancy;
  const auto add_node = [&](std::uint32_t node, Position position) {
    positions.push_back(position);
    occupancy.push_back(source_->levels[1].occupancy[node]);
  };
  const std::uint32_t count = std::min(cells.node_count, max_cell_count);
  for (std::uint32_t cell = (cells.node_count - count) / 2, end = cell + count; cell < end; ++cell)
    source_->visit_descendants(cell_level, cell, cells.positions[cell], 1, add_node);
  return upsampler_.choose_model({1, positions}, occupancy.data());
}

LumaVariances SourceRegion::measure_luma_variances() const {
  constexpr std::uint32_t max_sample_count = 256;  // Of each level.
  const int cell_level = region_.get_cell_colors().level;
  const auto get_luma = [&](int level, std::uint32_t node) {
    return unpack_channels(source_->levels[level].colors[node])[0] / 16.0F;
  };
  LumaVariances variances{};
  float detail_energy = 0;  // That of the cells also stands for the levels above them.
  for (int level = 1; level < std::ssize(variances); ++level) {
    const SourceLevel& parents = source_->levels[level];
    if (level <= cell_level && level >= region_.get_exact_level()) {
      const std::uint32_t stride = get_tree()[level].node_count / max_sample_count + 1;
      float sum = 0, count = 0;
      std::uint32_t offset = 0;
      for (const NodeRange range : ranges_[level]) {
        for (; offset < range.size(); offset += stride) {
          const std::uint32_t parent = range.begin + offset;
          for (int rank = 0; rank < bit_counts[parents.occupancy[parent]]; ++rank, ++count) {
            const float difference = get_luma(level - 1, parents.first_children[parent] + rank) -
                                     get_luma(level, parent);
            sum += difference * difference;
          }
        }
        offset -= range.size();
      }
      detail_energy = sum / std::max(count, 1.0F);
    }
    variances[level] = variances[level - 1] + detail_energy;
  }
  return variances;
}

void SourceRegion::write_level(int level, EncodedSlice& slice) {
  for (const Form form : {Form::Key, Form::Fast}) {
    Bytes& payload = slice.get_payload(form);
    if (!payload.empty()) geometry_.write_level(region_, level, form, ByteWriter(payload));
  }
}

void SourceRegion::write_level_delta(const GeometryReference& reference, EncodedSlice& slice) {
  constexpr double max_size_ratio = 0.9;
  slice.delta_payload.resize(sizeof(Checksum));
  if (!geometry_delta_.write_level(region_, reference, geometry_, slice.delta_payload) ||
      slice.delta_payload.size() > max_size_ratio * slice.key_payload.size())
    slice.delta_payload.clear();
}

Bounds compute_bounds(std::span<const Position> positions, int level, const VoxelGrid& grid) {
  Bounds bounds;
  for (int axis = 0; axis < 3 && !positions.empty(); ++axis) {
    int min = max_grid_extent, max = 0;
    for (const Position position : positions) {
      min = std::min(min, get_coordinate(position, axis));
      max = std::max(max, get_coordinate(position, axis));
    }
    bounds.min[axis] = grid.origin[axis] + grid.voxel_size * ((min << level) - 0.5);
    bounds.max[axis] = grid.origin[axis] + grid.voxel_size * (((max + 1) << level) - 0.5);
  }
  return bounds;
}

}  // namespace voxcast::codec
