#include <numeric>

#include "codec/bitstream/isolated_voxels.h"
#include "codec/bitstream/unit_checksum.h"
#include "codec/decoder/region_decoder.h"
#include "codec/decoder/slice_writer.h"
#include "codec/decoder/version_decoder.h"
#include "codec/frame_decoder.h"
#include "codec/octree/point_output.h"

namespace voxcast::codec {
namespace {

// The color tracks of one frame. It keeps its memory for the next.
class FrameReferences {
 public:
  void clear() { count_ = 0; }

  void add_track(const FrameUnit& unit) {
    if (count_ == entries_.size()) entries_.emplace_back();
    entries_[count_++].key = get_key(unit);
  }

  // Several threads may call it at once.
  TrackReference* find_track(const FrameUnit& unit) {
    const auto entries = std::span(entries_).first(count_);
    const auto match = std::ranges::find(entries, get_key(unit), &Entry::key);
    return match == entries.end() ? nullptr : &match->reference;
  }

 private:
  struct Entry {
    int key = 0;
    TrackReference reference;
  };

  static int get_key(const FrameUnit& unit) {
    return unit.layer_index * max_slice_count + unit.slice_index;
  }

  std::vector<Entry> entries_;
  std::size_t count_ = 0;
};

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

class Version2Decoder : public VersionDecoder {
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
    const int slice_count = sliced_units.empty() ? 1 : header_.partition.slice_count;
    const UpsamplingPlan plan(frame, trunk_units.back(), slice_count);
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
    get_new_references().clear();
    for (const FrameUnit& unit : frame_->units) {
      if (unit.role.kind == LayerKind::ColorTrack && unit.layer_index > 0 &&
          unit.slice_index < header_.partition.slice_count)
        get_new_references().add_track(unit);
    }
    trunk_.start_trunk(header_, executor);
    if (!trunk_.decode_base_layer(base, reader)) return make_invalid_payload_error(base);
    for (const FrameUnit& unit : units.subspan(1))
      VOXCAST_RETURN_IF_ERROR(decode_unit(unit, trunk_));
    return {};
  }

  // A thread decodes and writes one slice at a time, so that its levels stay in the cache.
  Status decode_slices(std::span<const FrameUnit> units, const UpsamplingPlan& plan,
                       const Executor& executor) {
    for (const FrameUnit& unit : units) {
      if (unit.slice_count != header_.get_slice_count() || !trunk_.has_cells())
        return make_unit_error(ErrorCode::Corrupt, unit, "slice_count differs from the header's");
    }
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
    region.start_slice(trunk_, header_.partition.get_box(slice_index));
    region.inherit_colors(trunk_);
    for (const FrameUnit& unit : units) {
      if (unit.slice_index == slice_index) VOXCAST_RETURN_IF_ERROR(decode_unit(unit, region));
    }
    return {};
  }

  Status decode_unit(const FrameUnit& unit, RegionDecoder& region) {
    ByteReader reader(unit.payload.subspan(sizeof(Checksum)));
    const TrackReference* reference = nullptr;
    if (unit.form == Form::Delta) {
      reference = references_[reference_index_].find_track(unit);
      if (reference == nullptr) return make_invalid_payload_error(unit);
    }
    if (unit.role.kind == LayerKind::Geometry && region.decode_geometry(unit, reader)) return {};
    if (unit.role.kind != LayerKind::ColorTrack || !region.decode_track(unit, reference, reader))
      return make_invalid_payload_error(unit);
    get_new_references().find_track(unit)->assign_leaves(region.get_tree(), unit.role.node_level);
    return {};
  }

  Status decode_isolated_voxels(std::span<const FrameUnit> units) {
    std::uint32_t decoded_count = 0;
    for (const FrameUnit& unit : units) {
      if (unit.slice_index != header_.partition.slice_count) continue;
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
  std::span<Point> output_;  // What remains of it.
  RegionDecoder trunk_;
  std::array<RegionDecoder, max_decode_thread_count> slice_decoders_;  // By worker.
  SliceWriter writer_;
  TreeLevel isolated_voxels_;
};

}  // namespace

std::unique_ptr<VersionDecoder> make_version2_decoder() {
  return std::make_unique<Version2Decoder>();
}

}  // namespace voxcast::codec
