#include "formats/splat_rasterizer.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

#include <hwy/highway.h>

namespace voxcast {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
// Most splats are a few pixels wide, so longer vectors would be mostly empty.
using FloatTag = hn::CappedTag<float, 4>;
using Floats = hn::Vec<FloatTag>;

constexpr float blend_radius = 1.35F;
// Points this many edges behind the nearest one still belong to the same surface.
constexpr float surface_thickness = 2;
// A pixel with less weight is on the outline, and shows part of the background.
constexpr float opaque_weight = 0.3F;
// Smaller points are enlarged, which filters the picture.
constexpr float min_edge_px = 0.85F;
// The picture is drawn in squares of this size, whose accumulators fit the L2 cache.
constexpr int square_size = 64, row_stride = square_size + 4;
constexpr int block_size = 8, block_count = square_size / block_size;

struct PixelBox {
  int first_column, end_column, first_row, end_row;
};

// Returns the pixels of bounds whose centers may be within radius_px of splat.
PixelBox clip_splat(const Splat& splat, float radius_px, const PixelBox& bounds) {
  const auto clamp_index = [](float position, int first, int end) {
    return static_cast<int>(
        std::min(std::max(static_cast<float>(first), position + 0.5F), static_cast<float>(end)));
  };
  return {clamp_index(splat.column - radius_px, bounds.first_column, bounds.end_column),
          clamp_index(splat.column + radius_px, bounds.first_column, bounds.end_column),
          clamp_index(splat.row - radius_px, bounds.first_row, bounds.end_row),
          clamp_index(splat.row + radius_px, bounds.first_row, bounds.end_row)};
}

float get_radius_px(const Splat& splat, float radius) {
  return radius * std::max(splat.edge_px, min_edge_px);
}

// One square of the picture. The first pass finds the nearest surface, and the second averages its
// points.
class SquareCanvas {
 public:
  explicit SquareCanvas(const PixelBox& bounds) : bounds_(bounds) {
    max_depths_.fill(std::numeric_limits<float>::infinity());
  }

  void add_to_depths(const Splat& splat) {
    const Floats max_depth =
        hn::Set(tag_, splat.depth + surface_thickness * splat.edge_depth * get_radius_px(splat, 1) /
                                        splat.edge_px);
    visit_pixels(splat, SplatRasterizer::opaque_radius, [&](int index, Floats falloff) {
      const Floats previous = hn::LoadU(tag_, &max_depths_[index]);
      hn::StoreU(
          hn::IfThenElse(hn::Gt(falloff, hn::Zero(tag_)), hn::Min(previous, max_depth), previous),
          tag_, &max_depths_[index]);
    });
  }

  // Computes the largest depth of each block for is_hidden(). Call it after the depth pass.
  void summarize_depths() {
    block_depths_.fill(-std::numeric_limits<float>::infinity());
    for (int row = 0; row < square_size; ++row) {
      for (int column = 0; column < square_size; ++column) {
        float& depth = block_depths_[row / block_size * block_count + column / block_size];
        depth = std::max(depth, max_depths_[row * row_stride + column]);
      }
    }
  }

  void add_to_colors(const Splat& splat) {
    if (is_hidden(splat)) return;
    const Floats depth = hn::Set(tag_, splat.depth), red = hn::Set(tag_, splat.color.red),
                 green = hn::Set(tag_, splat.color.green), blue = hn::Set(tag_, splat.color.blue);
    visit_pixels(splat, blend_radius, [&](int index, Floats falloff) {
      const auto is_visible = hn::And(hn::Gt(falloff, hn::Zero(tag_)),
                                      hn::Le(depth, hn::LoadU(tag_, &max_depths_[index])));
      if (hn::AllFalse(tag_, is_visible)) return;
      const Floats weight =
          hn::IfThenElseZero(is_visible, hn::Mul(falloff, hn::Mul(falloff, falloff)));
      const auto add_to_sum = [&](Plane& sums, Floats value) {
        hn::StoreU(hn::Add(hn::LoadU(tag_, &sums[index]), value), tag_, &sums[index]);
      };
      add_to_sum(reds_, hn::Mul(weight, red));
      add_to_sum(greens_, hn::Mul(weight, green));
      add_to_sum(blues_, hn::Mul(weight, blue));
      add_to_sum(weights_, weight);
    });
  }

  void blend_over(ColorRaster& raster) const {
    for (int row = bounds_.first_row; row < bounds_.end_row; ++row) {
      for (int column = bounds_.first_column; column < bounds_.end_column; ++column) {
        const int index = get_index(column, row);
        if (weights_[index] == 0) continue;
        const float background_weight = std::max(opaque_weight - weights_[index], 0.0F);
        const float scale = 1 / (weights_[index] + background_weight);
        const auto blend_channel = [&](float sum, std::uint8_t background) {
          return static_cast<std::uint8_t>(
              std::min((sum + background_weight * background) * scale + 0.5F, 255.0F));
        };
        Color& pixel = raster.pixels[static_cast<std::size_t>(row) * raster.width + column];
        pixel = {blend_channel(reds_[index], pixel.red), blend_channel(greens_[index], pixel.green),
                 blend_channel(blues_[index], pixel.blue)};
      }
    }
  }

 private:
  using Plane = std::array<float, std::size_t{row_stride} * square_size>;

  // Culls a splat that is behind every block that it touches, as about half of a performer's are.
  bool is_hidden(const Splat& splat) const {
    const PixelBox box = clip_splat(splat, get_radius_px(splat, blend_radius), bounds_);
    for (int row = (box.first_row - bounds_.first_row) / block_size;
         row * block_size < box.end_row - bounds_.first_row; ++row) {
      for (int column = (box.first_column - bounds_.first_column) / block_size;
           column * block_size < box.end_column - bounds_.first_column; ++column) {
        if (splat.depth <= block_depths_[row * block_count + column]) return false;
      }
    }
    return true;
  }

  int get_index(int column, int row) const {
    return (row - bounds_.first_row) * row_stride + column - bounds_.first_column;
  }

  // Calls visit(index, falloff) for vectors of pixels. falloff is 1 at the center, and 0 at radius
  // edges. A vector may extend into the padding of a row.
  void visit_pixels(const Splat& splat, float radius, const auto& visit) const {
    const float radius_px = get_radius_px(splat, radius), scale = 1 / radius_px;
    const PixelBox box = clip_splat(splat, radius_px, bounds_);
    for (int column = box.first_column; column < box.end_column;
         column += static_cast<int>(hn::Lanes(tag_))) {
      const Floats x = hn::Mul(
          hn::Add(lane_indexes_, hn::Set(tag_, static_cast<float>(column) + 0.5F - splat.column)),
          hn::Set(tag_, scale));
      const Floats column_falloff = hn::NegMulAdd(x, x, hn::Set(tag_, 1));
      for (int row = box.first_row; row < box.end_row; ++row) {
        const float y = (static_cast<float>(row) + 0.5F - splat.row) * scale;
        visit(get_index(column, row), hn::Sub(column_falloff, hn::Set(tag_, y * y)));
      }
    }
  }

  static constexpr FloatTag tag_{};
  Floats lane_indexes_ = hn::Iota(tag_, 0);
  PixelBox bounds_;
  Plane max_depths_, reds_{}, greens_{}, blues_{}, weights_{};
  std::array<float, std::size_t{block_count} * block_count>
      block_depths_{};  // The maxima of max_depths_.
};

}  // namespace

void SplatRasterizer::draw_splats(std::span<const Splat> splats, ColorRaster& raster,
                                  const Executor& executor) {
  const int column_count = (raster.width + square_size - 1) / square_size;
  const int square_count = column_count * ((raster.height + square_size - 1) / square_size);
  const int range_count = executor.thread_count;
  bins_.resize(static_cast<std::size_t>(range_count) * square_count);
  const auto get_bin = [&](int range, int square) -> std::vector<std::uint32_t>& {
    return bins_[static_cast<std::size_t>(range) * square_count + square];
  };
  executor.process_items(range_count, [&](int, int range) {
    for (int square = 0; square < square_count; ++square) get_bin(range, square).clear();
    const std::size_t end_index = splats.size() * (range + 1) / range_count;
    for (std::size_t index = splats.size() * range / range_count; index < end_index; ++index) {
      if (!(splats[index].edge_px > 0)) continue;
      const PixelBox box = clip_splat(splats[index], get_radius_px(splats[index], blend_radius),
                                      {0, raster.width, 0, raster.height});
      if (box.first_column >= box.end_column || box.first_row >= box.end_row) continue;
      for (int row = box.first_row / square_size; row * square_size < box.end_row; ++row) {
        for (int column = box.first_column / square_size; column * square_size < box.end_column;
             ++column)
          get_bin(range, row * column_count + column).push_back(static_cast<std::uint32_t>(index));
      }
    }
  });
  executor.process_items(square_count, [&](int, int square) {
    const auto visit_splats = [&](const auto& visit) {
      for (int range = 0; range < range_count; ++range) {
        for (const std::uint32_t index : get_bin(range, square)) visit(splats[index]);
      }
    };
    bool has_splats = false;
    for (int range = 0; range < range_count; ++range) has_splats |= !get_bin(range, square).empty();
    if (!has_splats) return;
    const int column = square % column_count * square_size,
              row = square / column_count * square_size;
    SquareCanvas canvas({column, std::min(column + square_size, raster.width), row,
                         std::min(row + square_size, raster.height)});
    visit_splats([&](const Splat& splat) { canvas.add_to_depths(splat); });
    canvas.summarize_depths();
    visit_splats([&](const Splat& splat) { canvas.add_to_colors(splat); });
    canvas.blend_over(raster);
  });
}

}  // namespace voxcast
