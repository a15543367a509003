#include "codec/encoder/cell_sorter.h"

#include <cstring>
#include <utility>

#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/encoder/cell_sorter.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::HWY_NAMESPACE {
namespace {

using namespace hwy::HWY_NAMESPACE;

HWY_INLINE void for_each_voxel(const Cell& cell, const auto& visit) {
  for (const CellPart& part : cell.parts) {
    for (const CellVoxel voxel : part.voxels) visit(voxel);
  }
}

// Sets one bit for each nonzero byte.
template <std::size_t byte_count>
HWY_INLINE void flag_nonzero_bytes(const std::uint8_t (&bytes)[byte_count], std::uint8_t* flags) {
  constexpr CappedTag<std::uint8_t, byte_count> u8;
  for (std::size_t index = 0; index < byte_count; index += Lanes(u8)) {
    std::uint8_t bits[8];
    StoreMaskBits(u8, Ne(LoadU(u8, bytes + index), Zero(u8)), bits);
    std::memcpy(flags + index / 8, bits, Lanes(u8) / 8);
  }
}

// Lists the occupancy of the nodes of level, and the codes of their children.
HWY_INLINE void list_children(int level, const std::uint16_t* codes,
                              const std::uint8_t* occupancy_by_code, SortedCell& sorted,
                              std::uint16_t* child_codes) {
  constexpr Full128<std::uint16_t> u16;
  std::uint32_t child_count = 0;
  for (std::size_t node = 0, end = sorted.node_counts[level]; node < end; ++node) {
    const std::uint16_t code = codes[node];
    const std::uint8_t occupancy = sorted.occupancy[level - 1][node] = occupancy_by_code[code];
    const auto slots = PromoteTo(u16, LoadU(Full64<std::uint8_t>(), child_slots[occupancy].data()));
    StoreU(Add(slots, ShiftLeft<3>(Set(u16, code))), u16, child_codes + child_count);
    child_count += bit_counts[occupancy];
  }
  sorted.node_counts[level - 1] = child_count;
}

HWY_NOINLINE void average_duplicates(const Cell& cell, std::span<const std::uint16_t> codes,
                                     std::vector<ColorSum>& sums, PackedColor* colors) {
  std::uint16_t ranks[cell_volume];
  for (std::size_t rank = 0; rank < codes.size(); ++rank) ranks[codes[rank]] = rank;
  sums.assign(codes.size(), {});
  for_each_voxel(cell,
                 [&](CellVoxel voxel) HWY_ATTR { sums[ranks[voxel.code]].add_color(voxel.color); });
  for (std::size_t rank = 0; rank < sums.size(); ++rank) {
    if (sums[rank].count > 1) colors[rank] = sums[rank].get_mean();
  }
}

// Moves bit N of a coordinate's low four bits to bit 3N.
HWY_INLINE std::uint32_t dilate_nibble(std::uint32_t bits) {
  return (bits & 1) | (bits & 2) << 2 | (bits & 4) << 4 | (bits & 8) << 6;
}

}  // namespace

void scatter_voxels(std::span<const Voxel> voxels, const std::uint32_t* table_indices,
                    std::uint32_t* next_indices, CellVoxel* output) {
  static_assert(sizeof(Voxel) == 10 && offsetof(Voxel, color) == 6);
  constexpr std::size_t chunk_size = 256;
  std::uint32_t codes[chunk_size], colors[chunk_size];
  std::uint64_t positions[chunk_size];
  for (std::size_t begin = 0; begin < voxels.size(); begin += chunk_size) {
    const std::size_t count = std::min(chunk_size, voxels.size() - begin);
    // Gathers would be slower than scalar loads.
#pragma clang loop vectorize(disable)
    for (std::size_t index = 0; index < count; ++index) {
      const auto* bytes = reinterpret_cast<const std::uint8_t*>(&voxels[begin + index]);
      std::memcpy(&positions[index], bytes, sizeof(positions[index]));
      std::memcpy(&colors[index], bytes + offsetof(Voxel, color), sizeof(colors[index]));
    }
    // Vectorized by the compiler.
    for (std::size_t index = 0; index < count; ++index) {
      const std::uint32_t xy = positions[index], z = positions[index] >> 32, rgb = colors[index];
      codes[index] = dilate_nibble(xy) << 2 | dilate_nibble(xy >> 16) << 1 | dilate_nibble(z);
      colors[index] = pack_rgb(rgb & 0xff, rgb >> 8 & 0xff, rgb >> 16 & 0xff);
    }
    for (std::size_t index = 0; index < count; ++index) {
      output[next_indices[table_indices[begin + index]]++] = {codes[index], colors[index]};
    }
  }
}

void sort_cell_voxels(const Cell& cell, SortedCell& sorted, PackedColor* colors) {
  static_assert(min_cell_level == 4);
  // By code.
  PackedColor dense_colors[cell_volume];
  alignas(64) std::uint8_t level_1[512]{}, level_2[64], level_3[8], level_4[1];
  for_each_voxel(cell, [&](CellVoxel voxel) HWY_ATTR {
    dense_colors[voxel.code] = voxel.color;
    level_1[voxel.code / slot_count] |= 1 << voxel.code % slot_count;
  });
  flag_nonzero_bytes(level_1, level_2);
  flag_nonzero_bytes(level_2, level_3);
  flag_nonzero_bytes(level_3, level_4);
  const std::uint8_t* dense_levels[] = {level_1, level_2, level_3, level_4};
  std::uint16_t odd_level_codes[cell_volume / slot_count + slot_count];
  std::uint16_t *codes = sorted.codes.data(), *child_codes = odd_level_codes;
  codes[0] = 0;
  sorted.node_counts[min_cell_level] = 1;
  for (int level = min_cell_level; level > 0; --level) {
    list_children(level, codes, dense_levels[level - 1], sorted, child_codes);
    std::swap(codes, child_codes);
  }
  const std::size_t voxel_count = sorted.node_counts[0];
#pragma clang loop vectorize(disable) unroll_count(4)
  for (std::size_t rank = 0; rank < voxel_count; ++rank) colors[rank] = dense_colors[codes[rank]];
  if (voxel_count < cell.voxel_count)
    average_duplicates(cell, {codes, voxel_count}, sorted.color_sums, colors);
}

}  // namespace voxcast::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::codec {

HWY_EXPORT(scatter_voxels);
HWY_EXPORT(sort_cell_voxels);

// Returns false if the table is too small.
bool CellGrouper::try_find_cells(std::span<const Voxel> voxels) {
  constexpr Position unused_key = 1, cell_mask = make_position(0xfff0, 0xfff0, 0xfff0);
  const std::size_t table_size = std::size_t{1} << table_bits_;
  // A collision is a mispredicted branch, so a table that fits the cache stays almost empty.
  const std::size_t max_cell_count = table_size / (table_bits_ <= 17 ? 16 : 2);
  table_keys_.assign(table_size, unused_key);
  table_values_.assign(table_size, 0);
  table_particle_counts_.assign(table_size, 0);
  used_table_indices_.clear();
  Position* keys = table_keys_.data();
  std::uint32_t *counts = table_values_.data(), *table_indices = table_indices_.data();
  const int hash_shift = 64 - table_bits_;
  for (const Voxel& voxel : voxels) {
    Position key;
    std::memcpy(&key, &voxel, sizeof(key));
    key &= cell_mask;
    std::uint32_t index = key * 0x9e3779b97f4a7c15 >> hash_shift;
    while (keys[index] != key) [[unlikely]] {
      if (keys[index] != unused_key) {
        index = (index + 1) & (table_size - 1);
        continue;
      }
      if (used_table_indices_.size() == max_cell_count) return false;
      keys[index] = key;
      used_table_indices_.push_back(index);
    }
    ++counts[index];
    if (voxel.is_particle) ++table_particle_counts_[index];
    *table_indices++ = index;
  }
  return true;
}

void CellGrouper::assign_voxels(std::span<const Voxel> voxels) {
  table_indices_.reserve(voxels.size());
  voxels_.reserve(voxels.size());
  table_bits_ = std::clamp<int>(std::bit_width(18 * parts_.size()), 8, 18);
  while (!try_find_cells(voxels)) ++table_bits_;
  parts_.clear();
  std::uint32_t first_voxel = 0;
  for (const std::uint32_t index : used_table_indices_) {
    const std::uint32_t count = std::exchange(table_values_[index], first_voxel);
    parts_.push_back({to_morton_code(get_ancestor(table_keys_[index], min_cell_level)),
                      {&voxels_[first_voxel], count},
                      count - table_particle_counts_[index]});
    first_voxel += count;
  }
  std::ranges::sort(parts_, {}, &CellPart::code);
  HWY_DYNAMIC_DISPATCH(scatter_voxels)(voxels, table_indices_.data(), table_values_.data(),
                                       voxels_.data());
}

void CellSorter::assign_voxels(std::span<const Voxel> voxels, int task_count,
                               const ParallelFor& parallel_for) {
  groupers_.resize(task_count);
  const auto group_share = [&](int task) {
    groupers_[task].assign_voxels(voxels.first(voxels.size() * (task + 1) / task_count)
                                      .subspan(voxels.size() * task / task_count));
  };
  task_count > 1 ? parallel_for(task_count, group_share) : group_share(0);
  parts_.clear();
  for (const CellGrouper& grouper : groupers_) {
    merged_parts_.clear();
    std::ranges::merge(parts_, grouper.get_parts(), std::back_inserter(merged_parts_), {},
                       &CellPart::code, &CellPart::code);
    parts_.swap(merged_parts_);
  }
  cells_.clear();
  std::uint32_t voxel_count = 0;
  for (auto begin = parts_.begin(), end = begin; begin != parts_.end(); begin = end) {
    const std::uint32_t first_voxel = voxel_count;
    std::uint32_t surface_voxel_count = 0;
    for (; end != parts_.end() && end->code == begin->code; ++end) {
      voxel_count += end->voxels.size();
      surface_voxel_count += end->surface_voxel_count;
    }
    cells_.push_back(
        {begin->code, first_voxel, voxel_count - first_voxel, {begin, end}, surface_voxel_count});
  }
}

void CellSorter::sort_cell(const Cell& cell, SortedCell& sorted, PackedColor* colors) const {
  HWY_DYNAMIC_DISPATCH(sort_cell_voxels)(cell, sorted, colors);
}

}  // namespace voxcast::codec
#endif
