#include "codec/decoder/frame_references.h"

#include <algorithm>

namespace voxcast::codec {

void FrameReferences::start_frame(std::span<const FrameUnit> units) {
  std::size_t stored_size = 0, point_count = 0;
  for (std::vector<Entry>& entries : entries_by_slice_) {
    for (Entry& entry : entries) {
      entry.layer_index = 0;
      auto& [geometry, leaves, copy] = entry.reference;
      geometry.level = 0;
      leaves.positions.clear();
      copy.clear_levels();
      stored_size += leaves.samples.count_bytes() + copy.count_bytes() / 2;
    }
  }
  for (const FrameUnit& unit : units) {
    if (unit.role.kind == LayerKind::ColorTrack) point_count += unit.point_count;
  }
  // As the viewer moves, every slice would keep the buffers of its highest rung. A surface needs 11
  // bytes a point, and as many for a copy, which counts half since few slices have one.
  constexpr std::size_t max_bytes_per_point = 20, min_released_size = 8 << 20;
  if (stored_size > std::max(max_bytes_per_point * point_count, min_released_size))
    entries_by_slice_ = {};
  for (const FrameUnit& unit : units) {
    if (unit.layer_index == 0) continue;
    std::vector<Entry>& entries = entries_by_slice_[unit.slice_index];
    const auto unused = std::ranges::find(entries, 0, &Entry::layer_index);
    (unused != entries.end() ? *unused : entries.emplace_back()).layer_index = unit.layer_index;
  }
}

UnitReference* FrameReferences::find_unit(const FrameUnit& unit) {
  std::vector<Entry>& entries = entries_by_slice_[unit.slice_index];
  const auto match = std::ranges::find(entries, unit.layer_index, &Entry::layer_index);
  return match == entries.end() ? nullptr : &match->reference;
}

}  // namespace voxcast::codec
