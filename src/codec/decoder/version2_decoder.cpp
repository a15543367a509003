#include "codec/bitstream/isolated_voxels.h"
#include "codec/bitstream/unit_checksum.h"
#include "codec/decoder/region_decoder.h"
#include "codec/decoder/version_decoder.h"
#include "codec/ladder.h"
#include "codec/octree/point_output.h"

namespace voxcast::codec {
namespace {

// The color tracks of one frame. It keeps its memory for the next.
class FrameReferences {
 public:
  void clear() { count_ = 0; }

  TrackReference& add_track(const FrameUnit& unit) {
    if (count_ == entries_.size()) entries_.emplace_back();
    entries_[count_].key = get_key(unit);
    return entries_[count_++].reference;
  }

  const TrackReference* find_track(const FrameUnit& unit) const {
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

// Divides a frame's point budget among its slices, which are upsampled one after the other. The
// coarsest points go first, and of equal ones those of the lowest slice.
class UpsamplingPlan {
 public:
  // trunk is the last unsliced unit.
  UpsamplingPlan(const FrameUnits& frame, const FrameUnit& trunk, int slice_count) {
    for (int index = 0; index < slice_count; ++index)
      slices_[index] = describe_unit(trunk, trunk.point_count / slice_count, trunk.point_count);
    for (const FrameUnit& unit : frame.units) {
      if (unit.slice_count > 1)
        slices_[unit.slice_index] = describe_unit(unit, unit.point_count, unit.point_count);
    }
    double spare_count = frame.point_budget;
    for (const Slice& slice : slices_) spare_count -= slice.point_count;
    for (int level = max_level; level > 0; --level) {
      for (Slice& slice : slices_) {
        if (slice.level != level || slice.min_level == level) continue;
        spare_count -= (typical_upsampling_factor - 1) * slice.point_count;
        if (spare_count < 0) return;
        slice.point_count *= typical_upsampling_factor;
        --slice.level;
      }
    }
  }

  int get_level(int slice_index) const { return slices_[slice_index].level; }

  // Returns an upper bound of the points that the later slices have without upsampling.
  std::size_t count_later_points(int slice_index) const {
    std::size_t count = 0;
    for (const Slice& slice : std::span(slices_).subspan(slice_index + 1))
      count += slice.max_coded_count;
    return count;
  }

 private:
  struct Slice {
    int level = 0, min_level = 0;
    double point_count = 0;
    std::uint32_t max_coded_count = 0;
  };

  static Slice describe_unit(const FrameUnit& unit, std::uint32_t count, std::uint32_t max_count) {
    return {unit.role.node_level, unit.role.node_level - unit.role.upsampling_depth,
            static_cast<double>(count), max_count};
  }

  std::array<Slice, max_slice_count> slices_;
};

class Version2Decoder : public VersionDecoder {
 public:
  Status decode(const FrameUnits& frame, std::span<Point>& output) override {
    frame_ = &frame;
    output_ = output;
    written_count_ = 0;
    get_new_references().clear();
    const auto first_sliced = std::ranges::find_if(
        frame.units, [](const FrameUnit& unit) { return unit.slice_count > 1; });
    const std::span<const FrameUnit> trunk_units(frame.units.begin(), first_sliced);
    const std::span<const FrameUnit> sliced_units(first_sliced, frame.units.end());
    VOXCAST_RETURN_IF_ERROR(decode_trunk(trunk_units));
    VOXCAST_RETURN_IF_ERROR(
        sliced_units.empty() ? write_region(trunk_, UpsamplingPlan(frame, trunk_units.back(), 1), 0)
                             : decode_slices(trunk_units.back(), sliced_units));
    reference_index_ = 1 - reference_index_;
    output = output_;
    return {};
  }

 private:
  Status decode_trunk(std::span<const FrameUnit> units) {
    const FrameUnit& base = frame_->units[0];
    for (const FrameUnit& unit : frame_->units) {
      // This bounds the memory. Exact geometry may replace up to eight predicted points with one.
      VOXCAST_RETURN_IF_ERROR(check_output_capacity(unit.point_count / slot_count, output_));
      if (unit.point_count > max_frame_point_count) return make_invalid_payload_error(unit);
    }
    ByteReader reader(base.payload.subspan(sizeof(Checksum)));
    header_ = read_frame_header(reader);
    if (reader.has_failed() || units.empty()) return make_invalid_payload_error(base);
    trunk_.start_trunk(header_);
    if (!trunk_.decode_base_layer(base, reader)) return make_invalid_payload_error(base);
    for (const FrameUnit& unit : units.subspan(1))
      VOXCAST_RETURN_IF_ERROR(decode_unit(unit, trunk_));
    return {};
  }

  // Decodes one slice at a time, so that its levels stay in the cache.
  Status decode_slices(const FrameUnit& trunk_unit, std::span<const FrameUnit> units) {
    for (const FrameUnit& unit : units) {
      if (unit.slice_count != header_.get_slice_count() || !trunk_.has_cells())
        return make_unit_error(ErrorCode::Corrupt, unit, "slice_count differs from the header's");
    }
    const UpsamplingPlan plan(*frame_, trunk_unit, header_.partition.slice_count);
    for (int index = 0; index < header_.partition.slice_count; ++index) {
      slice_.start_slice(trunk_, header_.partition.get_box(index));
      slice_.inherit_colors(trunk_);
      for (const FrameUnit& unit : units) {
        if (unit.slice_index == index) VOXCAST_RETURN_IF_ERROR(decode_unit(unit, slice_));
      }
      VOXCAST_RETURN_IF_ERROR(write_region(slice_, plan, index));
    }
    return decode_isolated_voxels(units);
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
    get_new_references().add_track(unit).assign_leaves(region.get_tree(), unit.role.node_level);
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
      if (frame_->min_node_level == 0) VOXCAST_RETURN_IF_ERROR(write_level(isolated_voxels_, 0));
      decoded_count = unit.point_count;
    }
    return {};
  }

  Status write_region(RegionDecoder& region, const UpsamplingPlan& plan, int slice_index) {
    const std::size_t budget =
        std::min<std::size_t>(frame_->point_budget, get_max_point_count(*frame_));
    const std::size_t max_count =
        budget - std::min(budget, written_count_ + plan.count_later_points(slice_index));
    const auto get_node_limit = [&](int level) {
      return std::min(max_count,
                      std::size_t{region.get_tree()[level].node_count} * max_upsampling_factor);
    };
    int level = region.complete_colors(frame_->min_node_level);
    const int min_level = plan.get_level(slice_index);
    while (level > min_level && region.upsample_level(level, get_node_limit(level))) --level;
    return write_level(region.get_tree()[level], level);
  }

  Status write_level(const TreeLevel& nodes, int level) {
    VOXCAST_RETURN_IF_ERROR(check_output_capacity(nodes.node_count, output_));
    write_points(nodes, {header_.grid, level}, output_.data());
    output_ = output_.subspan(nodes.node_count);
    written_count_ += nodes.node_count;
    return {};
  }

  FrameReferences& get_new_references() { return references_[1 - reference_index_]; }

  std::array<FrameReferences, 2> references_;
  int reference_index_ = 0;

  // The frame being decoded.
  const FrameUnits* frame_ = nullptr;
  FrameHeader header_;
  std::span<Point> output_;  // What remains of it.
  std::size_t written_count_ = 0;
  RegionDecoder trunk_, slice_;
  TreeLevel isolated_voxels_;
};

}  // namespace

std::unique_ptr<VersionDecoder> make_version2_decoder() {
  return std::make_unique<Version2Decoder>();
}

}  // namespace voxcast::codec
