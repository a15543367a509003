#include <cmath>
#include <map>

#include <fmt/format.h>
#include <tbb/parallel_for.h>
#include <boost/unordered/unordered_flat_map.hpp>

#include "codec/frame_units.h"
#include "harness/scenario/quality/capture_reference.h"
#include "studies.h"

namespace voxcast {

using namespace codec;

namespace {

// A cell is repeated if these shares of its voxels have a counterpart at the same position and
// within one step, and the luma of the former differs by at most these levels.
struct Tolerance {
  const char* name;
  double min_match_share, min_near_share, max_mean_luma, max_rms_luma;
};

using Cells = std::map<MortonCode, std::vector<Voxel>>;

Position get_position(const Voxel& voxel) { return make_position(voxel.x, voxel.y, voxel.z); }

bool is_similar(const std::vector<Voxel>& previous, const std::vector<Voxel>& current,
                const Tolerance& tolerance) {
  double match_count = 0, near_count = 0, luma_sum = 0, square_sum = 0;
  for (const auto& [from, to] : {std::tie(previous, current), std::tie(current, previous)}) {
    boost::unordered_flat_map<Position, Color> colors;
    for (const Voxel& voxel : to) colors[get_position(voxel)] = voxel.color;
    for (const Voxel& voxel : from) {
      const Position position = get_position(voxel);
      const auto match = colors.find(position);
      near_count +=
          match != colors.end() || std::ranges::any_of(std::array{1, 2, 4}, [&](int slot) {
            return colors.contains(position + slot_offsets[slot]) ||
                   colors.contains(position - slot_offsets[slot]);
          });
      if (match == colors.end() || &from != &current) continue;
      const double difference = compute_luma(voxel.color) - compute_luma(match->second);
      ++match_count;
      luma_sum += difference;
      square_sum += difference * difference;
    }
  }
  const auto count = static_cast<double>(previous.size() + current.size());
  return 2 * match_count >= tolerance.min_match_share * count &&
         near_count >= tolerance.min_near_share * count &&
         std::abs(luma_sum) <= tolerance.max_mean_luma * match_count &&
         square_sum <= std::pow(tolerance.max_rms_luma, 2) * match_count;
}

// Applies a second temporal filter to fusion's output, and encodes the result.
class RepeatingEncoder {
 public:
  RepeatingEncoder(const Tolerance& tolerance, const Show& show)
      : tolerance_(tolerance),
        cell_level_(show.get_cell_level()),
        encoder_({.has_top_delta = true}, show) {}

  void encode_frame(const Show& show) {
    Cells cells;
    for (const Voxel& voxel : show.get_voxels())
      cells[to_morton_code(get_position(voxel)) >> 3 * cell_level_].push_back(voxel);
    voxels_.clear();
    changed_voxels_.clear();
    for (auto& [code, voxels] : cells) {
      const auto previous = cells_.find(code);
      if (previous != cells_.end() && is_similar(previous->second, voxels, tolerance_)) {
        voxels = previous->second;
      } else {
        changed_voxels_.insert(changed_voxels_.end(), voxels.begin(), voxels.end());
      }
      voxels_.insert(voxels_.end(), voxels.begin(), voxels.end());
    }
    cells_ = std::move(cells);
    tile_ = encoder_.encode_frame(voxels_, show.get_grid(), encoder_.plan_slices(voxels_));
  }

  // A frame of only the changed cells stands for a form that omits the others, at one bit each.
  std::string describe_frame(const Show& show) const {
    std::vector<PlannedBox> boxes;
    for (const CodedSlice& slice : tile_.slices) boxes.push_back(slice.plan);
    const CodedTile changed =
        TileEncoder({cell_level_}).encode_frame(changed_voxels_, show.get_grid(), boxes);
    const Resources trunk = get_trunk_costs(tile_);
    const auto format_costs = [&](const CodedTile& geometry_tile, const CodedTile& color_tile,
                                  Form form) {
      const Resources geometry = sum_costs(geometry_tile, LayerKind::Geometry, form),
                      color = sum_costs(color_tile, LayerKind::ColorTrack, form);
      const double flag_size = &geometry_tile == &changed ? cells_.size() / 8.0 : 0;
      return fmt::format("{:.0f}, {:.1f}", (trunk[0] + geometry[0] + color[0] + flag_size) / 1000,
                         (trunk[1] + geometry[1] + color[1]) * 5e-6);
    };
    return fmt::format("| {} | {:.0f} | {} | {} | {} | {} | {} |", tolerance_.name,
                       100 - 100.0 * changed_voxels_.size() / voxels_.size(),
                       format_costs(tile_, tile_, Form::Key),
                       format_costs(tile_, tile_, Form::Delta),
                       format_costs(changed, tile_, Form::Delta),
                       format_costs(changed, changed, Form::Key), describe_errors(show));
  }

 private:
  static Resources sum_costs(const CodedTile& tile, LayerKind kind, Form form) {
    Resources costs{};
    for (const CodedSlice& slice : tile.slices) {
      for (const FrameUnit& unit : tile.list_units(slice, tile.list_rungs().back(), form)) {
        if (unit.role.kind != kind) continue;
        costs[0] += unit.payload_size;
        costs[1] += static_cast<float>(get_decode_cost(unit));
      }
    }
    return costs;
  }

  std::string describe_errors(const Show& show) const {
    const PointCloud points = get_fused_points({show.get_grid(), voxels_}),
                     samples = show.select_reference();
    const std::vector<StagePosition> heads = show.locate_heads();
    const PointIndex index(points);
    double distance = 0, luma = 0, face_luma = 0, face_count = 0;
    for (const Point& sample : samples) {
      const NearestPoint nearest = index.find_nearest(sample);
      const double squared_luma =
          std::pow(compute_luma(sample.color) - compute_luma(points[nearest.index].color), 2);
      const bool is_face = std::ranges::any_of(heads, [&](const StagePosition& head) {
        return get_squared_distance({head, head}, {sample.x, sample.y, sample.z}) < 0.14F * 0.14F;
      });
      distance += std::min(nearest.squared_distance, 0.064F * 0.064F);
      luma += squared_luma;
      face_luma += is_face * squared_luma;
      face_count += is_face;
    }
    return fmt::format("{:.2f}; {:.1f}; {:.1f}", 1000 * std::sqrt(distance / samples.size()),
                       to_luma_psnr_db(luma / samples.size()),
                       to_luma_psnr_db(face_luma / face_count));
  }

  Tolerance tolerance_;
  int cell_level_;
  DesignEncoder encoder_;
  Cells cells_;
  std::vector<Voxel> voxels_, changed_voxels_;
  CodedTile tile_;
};

}  // namespace

void compare_filters(Show& show) {
  constexpr int frame_count = 12;
  constexpr Tolerance tolerances[] = {{"Fusion's alone", 1, 1, 0, 0},
                                      {"65% match, RMS 5", 0.65, 0.97, 2, 5},
                                      {"65% match", 0.65, 0.97, 2, 255},
                                      {"50% match", 0.5, 0.95, 3, 255}};
  show.advance_frame();
  std::vector<std::unique_ptr<RepeatingEncoder>> encoders;
  for (const Tolerance& tolerance : tolerances)
    encoders.push_back(std::make_unique<RepeatingEncoder>(tolerance, show));
  std::vector<std::string> rows(encoders.size());
  for (int frame = 1; frame <= frame_count; ++frame) {
    show.advance_frame();
    tbb::parallel_for(std::size_t{0}, encoders.size(), [&](std::size_t index) {
      encoders[index]->encode_frame(show);
      if (frame == frame_count) rows[index] = encoders[index]->describe_frame(show);
    });
  }
  fmt::print(
      "The top rung: KB, and modeled decode time in ms.\n| Filter | Repeated, % | Key | Color "
      "deltas | Those, without repeated geometry | "
      "Key, without repeated cells | Source error, mm; luma; faces, dB |\n{}\n",
      fmt::join(rows, "\n"));
}

}  // namespace voxcast
