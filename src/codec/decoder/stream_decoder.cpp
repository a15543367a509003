#include "codec/decoder/stream_decoder.h"

#include <algorithm>

#include "codec/bitstream/isolated_voxels.h"
#include "codec/bitstream/unit_checksum.h"
#include "codec/decoder/version_decoder.h"
#include "codec/octree/point_output.h"

namespace voxcast::codec {

Status StreamDecoder::start_frame(const FrameUnits& frame, std::size_t max_point_count) {
  frame_ = &frame;
  const auto first_sliced =
      std::ranges::find_if(frame.units, [](const FrameUnit& unit) { return unit.slice_count > 1; });
  trunk_units_ = {frame.units.begin(), first_sliced};
  sliced_units_ = {first_sliced, frame.units.end()};
  for (const FrameUnit& unit : frame.units) {
    // Exact geometry may replace up to eight predicted points with one.
    VOXCAST_RETURN_IF_ERROR(check_output_capacity(unit.point_count / slot_count, max_point_count));
    if (unit.point_count > max_frame_point_count) return make_invalid_payload_error(unit);
  }
  ByteReader reader(frame.units[0].payload.subspan(sizeof(Checksum)));
  header_ = read_frame_header(reader);
  if (reader.has_failed() || trunk_units_.empty())
    return make_invalid_payload_error(frame.units[0]);
  if ((header_.tile ? header_.tile->id : 0) != frame.tile_id)
    return make_unit_error(ErrorCode::Corrupt, frame.units[0], "tile_id differs from the header's");
  base_layer_body_ = reader.read_bytes(reader.get_remaining_size());
  slices_ = header_.version2_slices;
  are_slices_known_ = header_.version == 2;
  hidden_boxes_.clear_boxes();
  return {};
}

Status StreamDecoder::decode_trunk(const Executor& executor) {
  get_new_references().start_frame(frame_->units);
  trunk_.start_trunk(header_, executor);
  ByteReader reader(base_layer_body_);
  if (!trunk_.decode_base_layer(trunk_units_[0], reader))
    return make_invalid_payload_error(trunk_units_[0]);
  for (const FrameUnit& unit : trunk_units_.subspan(1))
    VOXCAST_RETURN_IF_ERROR(decode_unit(unit, trunk_));
  return check_slice_counts();
}

Status StreamDecoder::check_slice_counts() const {
  if (has_slices() && (!are_slices_known_ || !trunk_.has_cells()))
    return make_unit_error(ErrorCode::Corrupt, frame_->units.back(), "the trunk has no slices");
  for (const FrameUnit& unit : sliced_units_) {
    if (unit.slice_count != slices_.count + header_.has_isolated_voxels)
      return make_unit_error(ErrorCode::Corrupt, unit, "slice_count differs from the frame's");
  }
  return {};
}

void StreamDecoder::plan_slices(UpsamplingPlan& plan) const {
  FrameUnit trunk = trunk_units_.back();
  const NodeTree& tree = trunk_.get_tree();
  if (!has_slices()) {
    const int level = trunk.role.node_level;
    const std::uint32_t count =
        is_cropped(0) ? hidden_boxes_.count_visible_nodes(tree[level], level) : trunk.point_count;
    return plan.add_slices(*frame_, trunk, std::span(&count, 1));
  }
  if (header_.version == 2 && !frame_->upsampling_depths && frame_->tiles.empty())
    return plan.add_version2_slices(*frame_, trunk, slices_.count);
  SliceMask coarse_slices = get_first_slices(slices_.count), cropped_slices = 0;
  for (const FrameUnit& unit : sliced_units_) coarse_slices &= ~get_slice_bit(unit.slice_index);
  for (int index = 0; index < slices_.count; ++index)
    cropped_slices |= is_cropped(index) * get_slice_bit(index);
  std::array<std::uint32_t, max_box_count> counts{};
  // A slice has only the exact levels of the trunk.
  const int cell_level = header_.cell_level, exact_level = trunk_.get_exact_level();
  trunk.role.node_level = static_cast<std::uint8_t>(exact_level);
  if (coarse_slices != 0) {
    const auto count_descendants = [&](std::uint32_t cell) {
      return tree.get_descendants(cell_level, {cell, cell + 1}, exact_level).size();
    };
    slices_.count_nodes(tree[cell_level].get_positions(), cell_level, count_descendants, counts);
  }
  plan.add_slices(*frame_, trunk, std::span(counts).first(slices_.count), cropped_slices);
}

bool StreamDecoder::is_cropped(int slice_index) const {
  return hidden_boxes_.overlaps_box(has_slices() ? slices_.boxes[slice_index] : VoxelBox());
}

Status StreamDecoder::decode_slice(int slice_index, RegionDecoder& region) {
  region.start_slice(trunk_, slices_.boxes[slice_index]);
  region.inherit_colors(trunk_);
  for (const FrameUnit& unit : sliced_units_) {
    if (unit.slice_index == slice_index) VOXCAST_RETURN_IF_ERROR(decode_unit(unit, region));
  }
  return {};
}

Status StreamDecoder::decode_unit(const FrameUnit& unit, RegionDecoder& region) {
  ByteReader reader(unit.payload.subspan(sizeof(Checksum)));
  if (unit.layer_index == 1 && !are_slices_known_) {
    slices_ = read_slice_tree(reader, header_.cell_level, get_tile_box(header_.tile));
    if (reader.has_failed()) return make_invalid_payload_error(unit);
    if (header_.tile) slices_.count = std::max(slices_.count, min_tile_box_count);
    are_slices_known_ = true;
  }
  UnitReference* reference = nullptr;
  if (unit.form == Form::Delta) {
    reference = references_[reference_index_].find_unit(unit);
    if (reference == nullptr) return make_invalid_payload_error(unit);
  }
  if (!region.decode_unit(unit, reference, reader, *get_new_references().find_unit(unit)))
    return make_invalid_payload_error(unit);
  return {};
}

Status StreamDecoder::decode_isolated_voxels(std::span<Point>& output) {
  std::uint32_t decoded_count = 0;
  for (const FrameUnit& unit : sliced_units_) {
    if (unit.slice_index != slices_.count) continue;
    // Every track with lossless geometry has the same voxels.
    if (unit.point_count == decoded_count && unit.role.kind == LayerKind::ColorTrack) continue;
    if (unit.point_count < decoded_count ||
        !read_isolated_voxels(unit.payload.subspan(sizeof(Checksum)),
                              unit.point_count - decoded_count, isolated_voxels_))
      return make_invalid_payload_error(unit);
    decoded_count = unit.point_count;
    if (frame_->min_node_level > 0) continue;
    hidden_boxes_.remove_nodes(isolated_voxels_, 0);
    VOXCAST_RETURN_IF_ERROR(check_output_capacity(isolated_voxels_.node_count, output));
    write_points(isolated_voxels_, {header_.grid, 0}, output.data());
    output = output.subspan(isolated_voxels_.node_count);
  }
  return {};
}

void StreamDecoder::commit_frame() {
  get_new_references().take_repeated_units();
  reference_index_ = 1 - reference_index_;
}

}  // namespace voxcast::codec
