#include "codec/decoder/frame_references.h"

#include <algorithm>
#include <utility>

namespace voxcast::codec {

void FrameReferences::start_frame(std::span<const FrameUnit> units) {
  for (std::vector<Entry>& entries : entries_by_slice_) {
    for (Entry& entry : entries) {
      entry.layer_index = 0;
      entry.expected_size = 0;
      auto& [geometry, leaves, copy, repeated_unit] = entry.reference;
      repeated_unit = nullptr;
      geometry.level = 0;
      leaves.positions.clear();
      copy.clear_levels();
    }
  }
  // Units are assigned from the highest layer down, so a slice's first entry has its largest
  // buffers.
  for (auto unit = units.rbegin(); unit != units.rend() && unit->layer_index > 0; ++unit) {
    std::vector<Entry>& entries = entries_by_slice_[unit->slice_index];
    const auto unused = std::ranges::find(entries, 0, &Entry::layer_index);
    Entry& entry = unused != entries.end() ? *unused : entries.emplace_back();
    entry.layer_index = unit->layer_index;
    constexpr std::size_t bytes_per_leaf = 12;  // On a surface, with the buffer's headroom.
    if (unit->role.kind == LayerKind::ColorTrack)
      entry.expected_size = bytes_per_leaf * unit->point_count;
  }
  release_buffers();
}

// Frees oversized buffers. Otherwise, as the viewer moves, every slice would keep the buffers of
// the highest rung that it ever had.
void FrameReferences::release_buffers() {
  constexpr std::size_t max_excess_size = 1 << 20;
  // expected_size applies to both the samples and their copy.
  const auto count_excess_bytes = [](const Entry& entry) {
    const std::size_t size =
        std::max(entry.reference.leaves.samples.count_bytes(), entry.reference.copy.count_bytes());
    return size > 2 * entry.expected_size ? size - entry.expected_size : 0;
  };
  std::size_t excess_size = 0;
  for (std::vector<Entry>& entries : entries_by_slice_) {
    for (Entry& entry : entries) {
      const std::size_t size = count_excess_bytes(entry);
      if (excess_size + size > max_excess_size) {
        entry.reference = {};
      } else {
        excess_size += size;
      }
    }
  }
}

void FrameReferences::take_repeated_units() {
  for (std::vector<Entry>& entries : entries_by_slice_) {
    for (Entry& entry : entries) {
      if (UnitReference* unit = std::exchange(entry.reference.repeated_unit, nullptr))
        std::swap(entry.reference, *unit);
    }
  }
}

UnitReference* FrameReferences::find_unit(const FrameUnit& unit) {
  std::vector<Entry>& entries = entries_by_slice_[unit.slice_index];
  const auto match = std::ranges::find(entries, unit.layer_index, &Entry::layer_index);
  return match == entries.end() ? nullptr : &match->reference;
}

}  // namespace voxcast::codec
