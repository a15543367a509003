#include <numeric>

#include "codec/bitstream/isolated_voxels.h"
#include "codec/bitstream/unit_checksum.h"
#include "codec/decoder/frame_references.h"
#include "codec/decoder/region_decoder.h"
#include "codec/decoder/slice_writer.h"
#include "codec/decoder/version_decoder.h"
#include "codec/frame_decoder.h"
#include "codec/octree/point_output.h"

namespace voxcast::codec {
namespace {

using SliceOrder = std::array<int, max_slice_count>;

// Sorts the first sorted_count slices by falling cost, so that the threads finish close together.
SliceOrder order_slices(std::span<const FrameUnit> units, int sorted_count) {
  std::array<double, max_slice_count> costs{};
  for (const FrameUnit& unit : units) costs[unit.slice_index] += get_decode_cost(unit);
  SliceOrder order{};
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(std::span(order).first(sorted_count), std::greater(),
                    [&](int index) { return costs[index]; });
  return order;
}

class SlicedDecoder : public VersionDecoder {
 public:
  Status decode(const FrameUnits& frame, std::span<Point>& output,
                const Executor& executor) override {
    frame_ = &frame;
    output_ = output;
    const auto first_sliced = std::ranges::find_if(
        frame.units, [](const FrameUnit& unit) { return unit.slice_count > 1; });
    const std::span<const FrameUnit> trunk_units(frame.units.begin(), first_sliced);
    const std::span<const FrameUnit> sliced_units(first_sliced, frame.units.end());
    VOXCAST_RETURN_IF_ERROR(decode_trunk(trunk_units, executor));
    VOXCAST_RETURN_IF_ERROR(check_slice_counts(sliced_units));
    const UpsamplingPlan plan = plan_upsampling(trunk_units.back(), sliced_units);
    writer_.start_frame(plan, std::min<std::size_t>(frame.point_budget, get_max_point_count(frame)),
                        header_.grid, output);
    if (sliced_units.empty()) {
      write_region(trunk_, plan, 0, executor);
    } else {
      VOXCAST_RETURN_IF_ERROR(decode_slices(sliced_units, plan, executor));
    }
    const Result<std::size_t> point_count = writer_.finish_frame();
    VOXCAST_RETURN_IF_ERROR(point_count);
    output_ = output.subspan(*point_count);
    VOXCAST_RETURN_IF_ERROR(decode_isolated_voxels(sliced_units));
    reference_index_ = 1 - reference_index_;
    output = output_;
    return {};
  }

 private:
  Status decode_trunk(std::span<const FrameUnit> units, const Executor& executor) {
    const FrameUnit& base = frame_->units[0];
    for (const FrameUnit& unit : frame_->units) {
      // This bounds the memory. Exact geometry may replace up to eight predicted points with one.
      VOXCAST_RETURN_IF_ERROR(check_output_capacity(unit.point_count / slot_count, output_));
      if (unit.point_count > max_frame_point_count) return make_invalid_payload_error(unit);
    }
    ByteReader reader(base.payload.subspan(sizeof(Checksum)));
    header_ = read_frame_header(reader);
    if (reader.has_failed() || units.empty()) return make_invalid_payload_error(base);
    slices_ = header_.version2_slices;
    has_slices_ = header_.version == 2;
    get_new_references().start_frame(frame_->units);
    trunk_.start_trunk(header_, executor);
    if (!trunk_.decode_base_layer(base, reader)) return make_invalid_payload_error(base);
    for (const FrameUnit& unit : units.subspan(1))
      VOXCAST_RETURN_IF_ERROR(decode_unit(unit, trunk_));
    return {};
  }

  Status check_slice_counts(std::span<const FrameUnit> units) const {
    for (const FrameUnit& unit : units) {
      if (!has_slices_ || !trunk_.has_cells() ||
          unit.slice_count != slices_.count + header_.has_isolated_voxels)
        return make_unit_error(ErrorCode::Corrupt, unit, "slice_count differs from the frame's");
    }
    return {};
  }

  UpsamplingPlan plan_upsampling(const FrameUnit& trunk, std::span<const FrameUnit> units) const {
    if (units.empty()) return {*frame_, trunk, 1};
    if (header_.version == 2 && !frame_->upsampling_depths) return {*frame_, trunk, slices_.count};
    SliceMask coarse_slices = get_first_slices(slices_.count);
    for (const FrameUnit& unit : units) coarse_slices &= ~get_slice_bit(unit.slice_index);
    std::array<std::uint32_t, max_box_count> counts{};
    if (coarse_slices != 0) {
      const NodeTree& tree = trunk_.get_tree();
      const int cell_level = header_.cell_level;
      const auto count_descendants = [&](std::uint32_t cell) {
        return tree.get_descendants(cell_level, {cell, cell + 1}, trunk_.get_exact_level()).size();
      };
      slices_.count_nodes(tree[cell_level].get_positions(), cell_level, count_descendants, counts);
    }
    // A slice has only the exact levels of the trunk.
    FrameUnit geometry = trunk;
    geometry.role.node_level = static_cast<std::uint8_t>(trunk_.get_exact_level());
    return {*frame_, geometry, std::span(counts).first(slices_.count)};
  }

  // A thread decodes and writes one slice at a time, so that its levels stay in the cache.
  Status decode_slices(std::span<const FrameUnit> units, const UpsamplingPlan& plan,
                       const Executor& executor) {
    const SliceOrder order = order_slices(units, writer_.count_allocated_slices());
    std::array<Status, max_slice_count> statuses;
    executor.process_items(plan.get_slice_count(), [&](int worker_index, int rank) {
      const int slice_index = order[rank];
      RegionDecoder& region = slice_decoders_[worker_index];
      statuses[slice_index] = decode_slice(units, slice_index, region);
      if (statuses[slice_index]) write_region(region, plan, slice_index, {});
    });
    for (const Status& status : statuses) VOXCAST_RETURN_IF_ERROR(status);
    return {};
  }

  Status decode_slice(std::span<const FrameUnit> units, int slice_index, RegionDecoder& region) {
    region.start_slice(trunk_, slices_.boxes[slice_index]);
    region.inherit_colors(trunk_);
    for (const FrameUnit& unit : units) {
      if (unit.slice_index == slice_index) VOXCAST_RETURN_IF_ERROR(decode_unit(unit, region));
    }
    return {};
  }

  Status decode_unit(const FrameUnit& unit, RegionDecoder& region) {
    ByteReader reader(unit.payload.subspan(sizeof(Checksum)));
    if (unit.layer_index == 1 && !has_slices_) {
      slices_ = read_slice_tree(reader, header_.cell_level);
      if (reader.has_failed()) return make_invalid_payload_error(unit);
      has_slices_ = true;
    }
    const UnitReference* reference = nullptr;
    if (unit.form == Form::Delta) {
      reference = references_[reference_index_].find_unit(unit);
      if (reference == nullptr) return make_invalid_payload_error(unit);
    }
    if (!region.decode_unit(unit, reference, reader, *get_new_references().find_unit(unit)))
      return make_invalid_payload_error(unit);
    return {};
  }

  Status decode_isolated_voxels(std::span<const FrameUnit> units) {
    std::uint32_t decoded_count = 0;
    for (const FrameUnit& unit : units) {
      if (unit.slice_index != slices_.count) continue;
      // Every track with lossless geometry has the same voxels.
      if (unit.point_count == decoded_count && unit.role.kind == LayerKind::ColorTrack) continue;
      if (unit.point_count < decoded_count ||
          !read_isolated_voxels(unit.payload.subspan(sizeof(Checksum)),
                                unit.point_count - decoded_count, isolated_voxels_))
        return make_invalid_payload_error(unit);
      if (frame_->min_node_level == 0) VOXCAST_RETURN_IF_ERROR(write_isolated_voxels());
      decoded_count = unit.point_count;
    }
    return {};
  }

  void write_region(RegionDecoder& region, const UpsamplingPlan& plan, int slice_index,
                    const Executor& executor) {
    const std::size_t max_count = writer_.get_max_point_count(slice_index);
    const auto get_node_limit = [&](int level) {
      return std::min(max_count,
                      std::size_t{region.get_tree()[level].node_count} * max_upsampling_factor);
    };
    const int coded_level = region.complete_colors(frame_->min_node_level);
    const int min_level = plan.get_level(slice_index);
    int level = coded_level;
    while (level > min_level && region.upsample_level(level, get_node_limit(level))) --level;
    writer_.write_slice(slice_index, region.get_tree(), {coded_level, level}, executor);
  }

  Status write_isolated_voxels() {
    VOXCAST_RETURN_IF_ERROR(check_output_capacity(isolated_voxels_.node_count, output_));
    write_points(isolated_voxels_, {header_.grid, 0}, output_.data());
    output_ = output_.subspan(isolated_voxels_.node_count);
    return {};
  }

  FrameReferences& get_new_references() { return references_[1 - reference_index_]; }

  std::array<FrameReferences, 2> references_;
  int reference_index_ = 0;

  // The frame being decoded.
  const FrameUnits* frame_ = nullptr;
  FrameHeader header_;
  SliceBoxes slices_;
  bool has_slices_ = false;  // Whether slices_ is known.
  std::span<Point> output_;  // What remains of it.
  RegionDecoder trunk_;
  std::array<RegionDecoder, max_decode_thread_count> slice_decoders_;  // By worker.
  SliceWriter writer_;
  TreeLevel isolated_voxels_;
};

}  // namespace

std::unique_ptr<VersionDecoder> make_sliced_decoder() { return std::make_unique<SlicedDecoder>(); }

}  // namespace voxcast::codec
