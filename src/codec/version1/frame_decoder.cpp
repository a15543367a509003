#include "codec/decoder/version_decoder.h"
#include "codec/version1/isolated_voxels.h"
#include "codec/version1/point_output.h"
#include "codec/version1/unit_decoder.h"

namespace voxcast::codec::version1 {
namespace {

class Decoder : public VersionDecoder {
 public:
  Status decode(const FrameUnits& frame, std::span<Point>& output, const Executor&) override {
    remaining_output_ = output;
    FrameTree& tree = trees_[1 - reference_tree_index_];
    VOXCAST_RETURN_IF_ERROR(decode_trunk(frame, tree));
    VOXCAST_RETURN_IF_ERROR(frame.units.back().layer_index < first_sliced_layer
                                ? write_points(tree.trunk)
                                : decode_slices(frame, tree));
    reference_tree_index_ = 1 - reference_tree_index_;
    is_reference_indexed_ = false;
    output = remaining_output_;
    return {};
  }

 private:
  Status decode_trunk(const FrameUnits& frame, FrameTree& tree) {
    ByteReader reader(frame.units[0].payload.subspan(sizeof(Checksum)));
    header_ = read_frame_header(reader);
    if (reader.has_failed()) return make_invalid_payload_error(frame.units[0]);
    for (const FrameUnit& unit : frame.units) {
      if (unit.role != LayerRole{} ||
          (unit.layer_index < first_sliced_layer && unit.slice_count != 1))
        return make_invalid_payload_error(unit);
    }
    tree.slice_count = 0;
    trunk_builder_.start_at_root(tree.trunk, header_.root_level, header_.root_position,
                                 header_.root_color);
    for (const FrameUnit& unit : frame.units) {
      if (unit.layer_index < first_sliced_layer) {
        const ByteSpan body = unit.layer_index == 0 ? unit.payload.last(reader.get_remaining_size())
                                                    : unit.payload.subspan(sizeof(Checksum));
        VOXCAST_RETURN_IF_ERROR(decode_unit(unit, body, tree.trunk, trunk_builder_));
      } else if (unit.slice_count != header_.get_slice_count()) {
        return make_unit_error(ErrorCode::Corrupt, unit, "slice_count differs from the header's");
      }
    }
    return {};
  }

  // Decodes one slice at a time, so that its levels stay in the cache.
  Status decode_slices(const FrameUnits& frame, FrameTree& tree) {
    while (tree.trunk.cursor.level > slice_top_level) {
      if (!tree.trunk.is_level_refined())
        return make_invalid_payload_error(frame.units[first_sliced_layer - 1]);
      trunk_builder_.descend(tree.trunk);
    }
    tree.slice_count = header_.tree_slice_count;
    partition_.compute_slices(tree.trunk.get_level(), tree.slice_count);
    for (int slice_index = 0; slice_index < tree.slice_count; ++slice_index) {
      Subtree& slice = tree.slices[slice_index];
      partition_.start_slice(slice_index, tree.trunk.get_level(), trunk_builder_.get_neighbors(),
                             slice, slice_builder_);
      for (const FrameUnit& unit : std::span(frame.units).subspan(first_sliced_layer)) {
        if (unit.slice_index != slice_index) continue;
        VOXCAST_RETURN_IF_ERROR(
            decode_unit(unit, unit.payload.subspan(sizeof(Checksum)), slice, slice_builder_));
      }
      VOXCAST_RETURN_IF_ERROR(write_points(slice));
    }
    return decode_isolated_voxels(frame);
  }

  Status decode_isolated_voxels(const FrameUnits& frame) {
    std::uint32_t decoded_count = 0;
    for (const FrameUnit& unit : frame.units) {
      if (unit.slice_index != header_.tree_slice_count) continue;
      if (unit.point_count < decoded_count) return make_invalid_payload_error(unit);
      const std::uint32_t count = unit.point_count - decoded_count;
      VOXCAST_RETURN_IF_ERROR(check_output_capacity(count, remaining_output_));
      const Level* voxels = isolated_voxel_reader_.read_voxels(
          unit.payload.subspan(sizeof(Checksum)), count, header_.voxel_steps);
      if (voxels == nullptr) return make_invalid_payload_error(unit);
      write_nodes(*voxels, {0, count}, 0, header_.grid, remaining_output_.data());
      remaining_output_ = remaining_output_.subspan(count);
      decoded_count = unit.point_count;
    }
    return {};
  }

  Status decode_unit(const FrameUnit& unit, ByteSpan body, Subtree& subtree,
                     LevelBuilder& builder) {
    VOXCAST_RETURN_IF_ERROR(check_output_capacity(unit.point_count, remaining_output_));
    if (unit.form == Form::Delta && !is_reference_indexed_) {
      reference_index_.build_index(trees_[reference_tree_index_]);
      is_reference_indexed_ = true;
    }
    if (unit_decoder_.decode_unit(body, {header_, unit, reference_index_}, subtree, builder))
      return {};
    return make_invalid_payload_error(unit);
  }

  Status write_points(const Subtree& subtree) {
    VOXCAST_RETURN_IF_ERROR(check_output_capacity(subtree.get_point_count(), remaining_output_));
    write_subtree(subtree, header_.grid, remaining_output_.data());
    remaining_output_ = remaining_output_.subspan(subtree.get_point_count());
    return {};
  }

  std::array<FrameTree, 2> trees_;
  int reference_tree_index_ = 0;
  ReferenceIndex reference_index_;
  bool is_reference_indexed_ = false;

  // The frame being decoded.
  FrameHeader header_;
  std::span<Point> remaining_output_;
  LevelBuilder trunk_builder_, slice_builder_;
  SlicePartition partition_;
  UnitDecoder unit_decoder_;
  IsolatedVoxelReader isolated_voxel_reader_;
};

}  // namespace
}  // namespace voxcast::codec::version1

namespace voxcast::codec {

std::unique_ptr<VersionDecoder> make_version1_decoder() {
  return std::make_unique<version1::Decoder>();
}

}  // namespace voxcast::codec
