#pragma once

#include <cstring>

#include "codec/geometry/plane_sweep.h"

// The binary inputs of the geometry networks. A node's context packs them into fields, each of
// which selects one precomputed sum of the first layer's weights. The node's own presence is
// always 1, so no layer needs a bias. A context holds each field times field_scale, so that an
// addressing mode turns it into the offset of its row.
namespace voxcast::codec {

// Reads the presence of 5 x 5 x 5 nodes, without the four edges along y, in the current plane of a
// sweep along z. Each y has a field for the columns with smaller, equal and larger x.
class UpsamplerInputs {
 public:
  static constexpr auto direction = PlaneSweep::Direction::Z;
  static constexpr std::array field_widths{8, 8, 8, 8, 8, 5, 5, 5, 5, 5, 8, 8, 8, 8, 8};
  static constexpr int input_count = 105;
  static constexpr std::uint16_t field_scale = 64;
  using Context = std::array<std::uint16_t, field_widths.size() + 3>;  // Ends with padding.

  explicit UpsamplerInputs(const PlaneSweep& sweep)
      : presence_(sweep.get_presence()),
        stride_(sweep.get_column_stride()),
        shift_((sweep.get_plane_number() - 2) & 7) {}

  [[gnu::always_inline]] void read_context(std::ptrdiff_t column_index, Context& context) const {
    using Row [[gnu::vector_size(16)]] = std::uint16_t;
    Row rows[5];
    for (std::ptrdiff_t x = 0; x < 5; ++x) {
      std::memcpy(&rows[x], presence_ + (column_index + (x - 2) * stride_ - 2), sizeof(Row));
      rows[x] >>= shift_;
    }
    const Row fields[] = {(rows[1] & 31) | (rows[0] & 14) << 4, rows[2] & 31,
                          (rows[3] & 31) | (rows[4] & 14) << 4};
    for (std::size_t x = 0; x < 3; ++x) {
      const Row scaled = fields[x] * field_scale;
      std::memcpy(&context[5 * x], &scaled, sizeof(scaled));
    }
  }

 private:
  const std::uint16_t* presence_;
  std::ptrdiff_t stride_;
  int shift_;
};

// Reads the presence of 3 x 3 x 3 nodes, and the occupancy of neighbors on earlier planes, in the
// current plane of a diagonal sweep. Nodes of one plane do not depend on each other.
class CoderInputs {
 public:
  static constexpr auto direction = PlaneSweep::Direction::Diagonal;
  static constexpr std::array field_widths{9, 9, 9, 8, 8, 8, 8, 8, 8, 8};
  static constexpr int input_count = 83;
  static constexpr std::uint16_t field_scale = 40;
  using Context = std::array<std::uint16_t, field_widths.size()>;

  explicit CoderInputs(PlaneSweep& sweep)
      : presence_(sweep.get_presence()),
        occupancy_(sweep.get_values()),
        stride_(sweep.get_column_stride()),
        plane_number_(sweep.get_plane_number()) {}

  [[gnu::always_inline]] void read_context(std::ptrdiff_t column_index, Context& context) const {
    for (int x = -1; x <= 1; ++x) {
      std::uint64_t columns;
      std::memcpy(&columns, presence_ + (column_index + x * stride_ - 1), sizeof(columns));
      // Each next column is 16 bits and one plane further. The product joins the three triples.
      constexpr std::uint64_t triple_mask = 7 | 7 << 17 | 7ULL << 34;
      constexpr std::uint64_t multiplier = 1ULL << 55 | 1ULL << 41 | 1ULL << 27;
      context[x + 1] =
          field_scale *
          ((columns >> ((plane_number_ + x - 2) & 7) & triple_mask) * multiplier >> 55);
    }
#pragma GCC unroll 7
    for (std::size_t index = 0; index < std::size(coded_neighbors); ++index) {
      const auto [x, y, z] = coded_neighbors[index];
      const std::uint8_t* plane =
          occupancy_ + PlaneSweep::get_value_index(0, plane_number_ + x + y + z);
      context[3 + index] =
          field_scale * (plane + PlaneSweep::get_value_index(column_index + x * stride_,
                                                             0))[PlaneSweep::get_value_index(y, 0)];
    }
  }

  void set_occupancy(std::ptrdiff_t column_index, std::uint8_t occupancy) const {
    occupancy_[PlaneSweep::get_value_index(column_index, plane_number_)] = occupancy;
  }

 private:
  static constexpr int coded_neighbors[][3] = {{-1, 0, 0},  {0, -1, 0},  {0, 0, -1},  {-1, -1, 0},
                                               {-1, 0, -1}, {0, -1, -1}, {-1, -1, -1}};

  const std::uint16_t* presence_;
  std::uint8_t* occupancy_;
  std::ptrdiff_t stride_;
  int plane_number_;
};

}  // namespace voxcast::codec
