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

HWY_INLINE void for_each_voxel(const Cell& cell, const auto& visit) {
  for (const CellPart& part : cell.parts) {
    for (const CellVoxel voxel : part.voxels) visit(voxel);
  }
}

class CellBitmap {
 public:
  HWY_INLINE explicit CellBitmap(const Cell& cell) {
    for_each_voxel(cell, [&](CellVoxel voxel)
                             HWY_ATTR { words_[voxel.code / 64] |= 1ULL << voxel.code % 64; });
    for (std::size_t index = 0; index < words_.size(); ++index) {
      first_ranks_[index] = count_;
      count_ += std::popcount(words_[index]);
    }
  }

  std::size_t get_count() const { return count_; }
  HWY_INLINE std::size_t get_rank(std::uint32_t code) const {
    return first_ranks_[code / 64] + std::popcount(words_[code / 64] & ((1ULL << code % 64) - 1));
  }

 private:
  std::array<std::uint64_t, cell_volume / 64> words_{};
  std::array<std::uint32_t, cell_volume / 64> first_ranks_;
  std::uint32_t count_ = 0;
};

HWY_NOINLINE void average_duplicates(const Cell& cell, const CellBitmap& bitmap,
                                     PackedColor* colors) {
  std::vector<ColorSum> sums(bitmap.get_count());
  for_each_voxel(cell, [&](CellVoxel voxel)
                           HWY_ATTR { sums[bitmap.get_rank(voxel.code)].add_color(voxel.color); });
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
  const CellBitmap bitmap(cell);
  sorted.voxel_count = bitmap.get_count();
  for_each_voxel(cell, [&](CellVoxel voxel) HWY_ATTR {
    const std::size_t rank = bitmap.get_rank(voxel.code);
    sorted.codes[rank] = voxel.code;
    colors[rank] = voxel.color;
  });
  if (sorted.voxel_count < cell.voxel_count) average_duplicates(cell, bitmap, colors);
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
