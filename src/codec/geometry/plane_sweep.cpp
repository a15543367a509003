#include "codec/geometry/plane_sweep.h"

#include <algorithm>
#include <functional>
#include <numeric>

namespace voxcast::codec {
namespace {

// Nodes whose bounding box has more columns are swept in square tiles.
constexpr std::uint64_t max_column_count = 1 << 20;
constexpr int tile_edge = 512;
constexpr int tiles_per_axis = (1 << (max_level - 1)) / tile_edge + 1;
constexpr int planes_per_tile = 1 << (max_level + 1);

int compute_plane_number(Position position, PlaneSweep::Direction direction) {
  return get_coordinate(position, 2) +
         (direction == PlaneSweep::Direction::Z
              ? 0
              : get_coordinate(position, 0) + get_coordinate(position, 1));
}

}  // namespace

// The bounding box of some positions.
struct PlaneSweep::Box {
  explicit Box(std::span<const Position> positions) {
    // Coordinates of levels above 0 fit into signed lanes, for which SSE2 has a minimum.
    using Lanes [[gnu::vector_size(2 * sizeof(Position))]] = std::int16_t;
    using Pair = std::array<Position, 2>;
    auto lows = std::bit_cast<Lanes>(Pair{positions.back(), positions.back()}), highs = lows;
    const auto add_pair = [&](Pair pair) {
      const auto lanes = std::bit_cast<Lanes>(pair);
      lows = lanes < lows ? lanes : lows;
      highs = lanes > highs ? lanes : highs;
    };
    for (std::size_t index = 0; index + 1 < positions.size(); index += 2)
      add_pair({positions[index], positions[index + 1]});
    for (const Pair pair : {std::bit_cast<Pair>(lows), std::bit_cast<Pair>(highs)})
      add_pair({pair[1], pair[0]});
    low = std::bit_cast<Pair>(lows)[0];
    high = std::bit_cast<Pair>(highs)[0];
  }

  // Both include a margin of neighbor_radius on each side.
  unsigned get_padded_size(int axis) const {
    return get_coordinate(high - low, axis) + 2 * neighbor_radius + 1;
  }
  unsigned get_padded_offset(Position position, int axis) const {
    return get_coordinate(position, axis) - get_coordinate(low, axis) + neighbor_radius;
  }

  Position low, high;
};

void PlaneSweep::start_sweep(const LevelNodes& nodes, Direction direction) {
  direction_ = direction;
  planes_.clear();
  erased_count_ = visited_count_ = inserted_count_ = 0;
  if (nodes.positions.empty()) return;
  const Box box(nodes.positions);
  const LevelNodes selected{nodes.level, nodes.positions, select_surroundings(nodes, box)};
  if (std::uint64_t{box.get_padded_size(0)} * box.get_padded_size(1) <= max_column_count &&
      box.get_padded_size(0) + box.get_padded_size(1) + box.get_padded_size(2) <= UINT16_MAX) {
    sort_by_plane(selected, box);
  } else {
    sort_by_tile_and_plane(selected);
  }
}

std::span<const Position> PlaneSweep::select_surroundings(const LevelNodes& nodes, const Box& box) {
  surroundings_.clear();
  // The surroundings may be a whole level, so only the positions within box are kept.
  const auto select_range = [this, box](const Position* begin, const Position* end) {
    constexpr std::ptrdiff_t chunk_size = 512;
    for (Position selected[chunk_size]; begin < end;) {
      const std::span chunk(begin, std::min(chunk_size, end - begin));
      Position* output = selected;
      for (const Position position : chunk) {
        unsigned is_inside = 1;
        for (int axis = 0; axis < 3; ++axis)
          is_inside &= box.get_padded_offset(position, axis) < box.get_padded_size(axis);
        *output = position;
        output += is_inside;
      }
      surroundings_.insert(surroundings_.end(), selected, output);
      begin += chunk.size();
    }
  };
  const Position *begin = nodes.surroundings.data(), *end = begin + nodes.surroundings.size();
  const Position *own_begin = nodes.positions.data(), *own_end = own_begin + nodes.positions.size();
  if (std::less_equal()(begin, own_begin) && std::less_equal()(own_end, end)) {
    select_range(begin, own_begin);
    begin = own_end;
  }
  select_range(begin, end);
  return surroundings_;
}

void PlaneSweep::reserve_columns(std::size_t row_count, std::size_t row_size) {
  column_stride_ = static_cast<std::ptrdiff_t>(row_size);
  presence_.reserve(row_count * row_size);
  if (direction_ == Direction::Diagonal) values_.reserve(4 * row_count * row_size);
}

// A counting sort with two buckets for each plane.
void PlaneSweep::sort_by_plane(const LevelNodes& nodes, const Box& box) {
  reserve_columns(box.get_padded_size(0), box.get_padded_size(1));
  constexpr Position margin = make_position(neighbor_radius, neighbor_radius, neighbor_radius);
  const int first_number =
      compute_plane_number(box.low, direction_) - compute_plane_number(margin, direction_);
  const std::size_t plane_count =
      compute_plane_number(box.high - box.low + 2 * margin, direction_) + 1;
  // The top lane of the product of an offset from the corner is the index of its plane.
  const Position corner = box.low - margin;
  const std::uint64_t plane_factor = direction_ == Direction::Z ? 0x1'0000 : 0x1'0001'0001'0000;
  bucket_offsets_.reserve(2 * plane_count + 1);
  std::uint32_t* offsets = bucket_offsets_.data();
  const auto for_each_node = [=](auto visit) {
    for (std::uint32_t* buckets = offsets;
         const auto group : {nodes.positions, nodes.surroundings}) {
      for (std::size_t index = 0; index < group.size(); ++index) {
        const Position offset = group[index] - corner;
        visit(buckets[2 * (offset * plane_factor >> 48)]++, offset, index);
      }
      ++buckets;
    }
  };
  std::fill_n(offsets, 2 * plane_count + 1, 0);
  for_each_node([](std::uint32_t, Position, std::uint32_t) {});
  std::exclusive_scan(offsets, offsets + 2 * plane_count + 1, offsets, 0U);
  for (std::size_t index = 0; index < plane_count; ++index) {
    const Plane plane{first_number + static_cast<int>(index), offsets[2 * index],
                      offsets[2 * index + 1], offsets[2 * index + 2]};
    if (plane.begin != plane.end) planes_.push_back(plane);
  }
  entries_.reserve(offsets[2 * plane_count]);
  Entry* entries = entries_.data();
  const std::uint32_t row_size = box.get_padded_size(1);
  for_each_node([=](std::uint32_t rank, Position offset, std::uint32_t node_index) {
    entries[rank] = {get_coordinate(offset, 0) * row_size + get_coordinate(offset, 1), node_index};
  });
}

// Each tile has its own range of plane numbers. A node near a tile's border is also among the
// surroundings of the adjacent tiles.
void PlaneSweep::sort_by_tile_and_plane(const LevelNodes& nodes) {
  constexpr int padded_edge = tile_edge + 2 * neighbor_radius;
  reserve_columns(padded_edge, padded_edge);
  struct Record {
    int bucket;
    Entry entry;
  };
  std::vector<Record> records;
  const auto add_node = [&](Position position, std::uint32_t node_index, bool is_visited) {
    const int x = get_coordinate(position, 0), y = get_coordinate(position, 1);
    for (int tile_x = (x - neighbor_radius) / tile_edge; tile_x * tile_edge <= x + neighbor_radius;
         ++tile_x) {
      for (int tile_y = (y - neighbor_radius) / tile_edge;
           tile_y * tile_edge <= y + neighbor_radius; ++tile_y) {
        const int number = (tile_x * tiles_per_axis + tile_y) * planes_per_tile +
                           compute_plane_number(position, direction_);
        const bool is_own_tile = tile_x == x / tile_edge && tile_y == y / tile_edge;
        const std::uint32_t column_index =
            (x - tile_x * tile_edge + neighbor_radius) * padded_edge +
            (y - tile_y * tile_edge + neighbor_radius);
        records.push_back(
            {2 * number + (is_visited && is_own_tile ? 0 : 1), {column_index, node_index}});
      }
    }
  };
  for (std::uint32_t index = 0; index < nodes.positions.size(); ++index)
    add_node(nodes.positions[index], index, true);
  for (const Position position : nodes.surroundings) add_node(position, 0, false);
  std::ranges::stable_sort(records, {}, &Record::bucket);

  entries_.reserve(records.size());
  for (std::uint32_t index = 0; const auto& [bucket, entry] : records) {
    if (planes_.empty() || planes_.back().number != bucket / 2)
      planes_.push_back({bucket / 2, index, index, index});
    entries_[index++] = entry;
    planes_.back().end = index;
    if (bucket % 2 == 0) planes_.back().visited_end = index;
  }
}

void PlaneSweep::insert_plane(const Plane& plane) {
  std::uint16_t* presence = presence_.data();
  const unsigned bits = 0x101 << (plane.number & 7);
#pragma GCC unroll 4
  for (const Entry entry : std::span(&entries_[plane.begin], &entries_[plane.end]))
    presence[entry.column_index] |= bits;
}

void PlaneSweep::erase_plane(const Plane& plane) {
  std::uint16_t* presence = presence_.data();
  const unsigned bits = 0x101 << (plane.number & 7);
#pragma GCC unroll 4
  for (const Entry entry : std::span(&entries_[plane.begin], &entries_[plane.end]))
    presence[entry.column_index] &= ~bits;
  if (direction_ == Direction::Z) return;
  std::uint8_t* values = values_.data() + get_value_index(0, plane.number);
#pragma GCC unroll 4
  for (const Entry entry : std::span(&entries_[plane.begin], &entries_[plane.visited_end]))
    values[get_value_index(entry.column_index, 0)] = 0;
}

std::span<const PlaneSweep::Entry> PlaneSweep::advance_plane() {
  while (visited_count_ < planes_.size()) {
    const Plane& plane = planes_[visited_count_++];
    if (plane.begin == plane.visited_end) continue;
    plane_number_ = plane.number;
    for (; planes_[erased_count_].number < plane.number - plane_radius; ++erased_count_) {
      if (erased_count_ < inserted_count_) erase_plane(planes_[erased_count_]);
    }
    inserted_count_ = std::max(inserted_count_, erased_count_);
    while (inserted_count_ < planes_.size() &&
           planes_[inserted_count_].number <= plane.number + plane_radius) {
      insert_plane(planes_[inserted_count_++]);
    }
    return {&entries_[plane.begin], &entries_[plane.visited_end]};
  }
  while (erased_count_ < inserted_count_) erase_plane(planes_[erased_count_++]);
  return {};
}

}  // namespace voxcast::codec
