#include "client/recorded/buffered_segment.h"

#include <algorithm>
#include <bit>
#include <memory>
#include <utility>

namespace voxcast {
namespace {

// A frame may have fewer slices than the run's index, or only its trunk.
void fit_hints(const FrameUnits& stream, std::vector<SliceHint>& hints) {
  if (hints.empty()) return;
  const std::size_t slice_count = stream.units.back().slice_count;
  if (slice_count == 1) {
    hints[0] = std::ranges::min(hints, {}, [](const SliceHint& hint) { return hint.rank; });
    hints[0].area = UINT8_MAX;
  }
  hints.resize(slice_count, hints.back());
}

}  // namespace

std::vector<SharedLayer> make_mean_frame(const PackedRun& run, const DecodedSlices& available) {
  // Bounds the memory that a malformed head can take.
  constexpr std::size_t max_mean_layer_size = 4 << 20;
  std::vector<SharedLayer> layers;
  for (const PackedRun::Layer& packed : run.layers) {
    const auto layer_index = static_cast<std::uint8_t>(layers.size());
    EncodedLayer layer{.frame_id = {run.stream_id, run.frames.front().capture_time},
                       .layer_index = layer_index,
                       .layer_count = static_cast<std::uint8_t>(run.layers.size()),
                       .full_layer_count = run.full_layer_count,
                       .voxel_size = packed.voxel_size,
                       .role = packed.role,
                       .tile_id = run.tile_id,
                       .slice_table = layer_index == 1 ? run.slice_table : Bytes()};
    std::size_t spare_size = max_mean_layer_size;
    for (const PackedRun::Sequence& sequence : packed.sequences) {
      const bool is_available = (available[layer_index] >> layer.slices.size() & 1) != 0;
      const std::size_t size = std::min(sequence.size / run.frames.size(), spare_size);
      spare_size -= size;
      layer.slices.push_back(
          {.key_payload = Bytes(is_available && sequence.size > 0 ? size + 1 : 0),
           .point_count = sequence.point_count,
           .bounds = sequence.bounds});
    }
    layers.push_back(std::make_shared<const EncodedLayer>(std::move(layer)));
  }
  return layers;
}

Result<BufferedSegment> BufferedSegment::parse(ByteSpan head_bytes, SegmentIndex index) {
  Result<SegmentHead> head = parse_head(head_bytes, index);
  VOXCAST_RETURN_IF_ERROR(head);
  BufferedSegment segment;
  segment.head_ = *std::move(head);
  segment.capture_times_.resize(segment.head_.frame_count);
  for (PackedRun& run : segment.head_.runs) {
    segment.runs_.emplace_back().units.resize(run.frames.size());
    if (run.tile_id != 0) continue;
    for (const PackedRun::Frame& frame : run.frames)
      segment.capture_times_[frame.frame_index] = frame.capture_time;
    const SliceMask slices = get_first_slices(run.layers[0].sequences.size());
    VOXCAST_RETURN_IF_ERROR(
        segment.add_sequences(segment.runs_.size() - 1, 0, slices, std::move(run.base_part)));
    segment.runs_.back().selected[0] = slices;
  }
  return segment;
}

Duration BufferedSegment::get_frame_interval() const {
  if (capture_times_.size() < 2) return 33ms;
  return std::clamp<Duration>(
      (capture_times_.back() - capture_times_.front()) / (std::ssize(capture_times_) - 1), 4ms,
      200ms);
}

Status BufferedSegment::add_sequences(std::size_t run_index, int layer_index, SliceMask slices,
                                      Bytes bytes) {
  const PackedRun& packed = head_.runs[run_index];
  Run& run = runs_[run_index];
  ByteSpan remainder = storage_.emplace_back(std::move(bytes));
  for (int slice = std::countr_zero(slices); slice < static_cast<int>(std::bit_width(slices));
       ++slice) {
    const std::uint32_t size = packed.layers[layer_index].sequences[slice].size;
    if (size > remainder.size())
      return make_error(ErrorCode::Corrupt, "a part of the recording is shorter than its index");
    const ByteSpan sequence = remainder.first(size);
    remainder = remainder.subspan(size);
    if (((slices & ~run.loaded[layer_index]) >> slice & 1) == 0) continue;
    const auto units = parse_packed_units(sequence, packed);
    VOXCAST_RETURN_IF_ERROR(units);
    for (const auto& [frame_index, unit] : *units) {
      run.units[frame_index].push_back(
          {unit, static_cast<std::uint8_t>(layer_index), static_cast<std::uint8_t>(slice)});
    }
    run.loaded[layer_index] |= get_slice_bit(slice);
  }
  return {};
}

void BufferedSegment::select_loaded_rungs() {
  for (std::size_t index = 0; index < runs_.size(); ++index) {
    Run& run = runs_[index];
    run.selected = select_rung(make_mean_frame(head_.runs[index], run.loaded), max_layer_count);
    run.selected[0] = run.loaded[0];
  }
}

PendingFrame BufferedSegment::make_frame(std::size_t frame_index) const {
  PendingFrame pending;
  std::vector<FrameUnits> tiles;
  for (std::size_t run_index = 0; run_index < runs_.size(); ++run_index) {
    const PackedRun& run = head_.runs[run_index];
    const auto frame =
        std::ranges::lower_bound(run.frames, frame_index, {}, &PackedRun::Frame::frame_index);
    if (frame == run.frames.end() || frame->frame_index != frame_index) continue;
    FrameUnits stream = make_stream_frame(run_index, frame - run.frames.begin());
    if (stream.units.empty() || stream.units.front().layer_index != 0 ||
        stream.units.front().form != Form::Key)
      continue;
    std::uint32_t layer_mask = 0;
    for (const FrameUnit& unit : stream.units) layer_mask |= 1U << unit.layer_index;
    const RunChoice& choice = runs_[run_index].choice;
    if (run.tile_id == 0) {
      pending.frame = std::move(stream);
      pending.hints = choice.hints;
      pending.layer_mask = layer_mask;
    } else if (tiles.size() + 1 < max_tile_count &&
               std::ranges::count(pending.tiles, run.stream_id, &PendingTile::stream_id) == 0) {
      pending.tiles.push_back({run.stream_id, choice.hints, choice.shares, layer_mask, true});
      tiles.push_back(std::move(stream));
      fit_hints(tiles.back(), pending.tiles.back().hints);
    }
  }
  if (!pending.has_base_layer()) return {};
  if (pending.frame.units.back().slice_count > 1) fit_hints(pending.frame, pending.hints);
  pending.frame.tiles = std::move(tiles);
  return pending;
}

FrameUnits BufferedSegment::make_stream_frame(std::size_t run_index,
                                              std::size_t run_frame_index) const {
  const PackedRun& packed = head_.runs[run_index];
  const PackedRun::Frame& frame = packed.frames[run_frame_index];
  const Run& run = runs_[run_index];
  FrameUnits stream{.frame_id = {packed.stream_id, frame.capture_time},
                    .reference_time = frame.reference_time,
                    .tile_id = packed.tile_id};
  for (const auto& [unit, layer_index, slice_index] : run.units[run_frame_index]) {
    if ((run.selected[layer_index] >> slice_index & 1) != 0) stream.units.push_back(unit);
  }
  std::ranges::sort(stream.units, {}, [](const FrameUnit& unit) {
    return std::pair(unit.layer_index, unit.slice_index);
  });
  return stream;
}

}  // namespace voxcast
