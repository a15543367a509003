#include "codec/encoder/ladder_plan.h"

#include <cmath>

namespace voxcast::codec {
namespace {

constexpr double qualities_per_octave = 12;
// A surface touches this many times more nodes than fusion would give it voxels of their size.
constexpr double node_count_ratio = 1.3;

class LadderBuilder {
 public:
  explicit LadderBuilder(const LadderParameters& parameters) : parameters_(parameters) {}

  // step is the luma quantizer step for one leaf, in 8-bit levels.
  void add_base_layer(double step, double chroma_factor) {
    add_layer(LayerKind::Combined, parameters_.cell_level, parameters_.cell_level).steps =
        make_steps(parameters_.cell_level, step, chroma_factor);
  }

  // Its rung keeps the colors of the track below it.
  void add_geometry(int level) {
    add_layer(LayerKind::Geometry, level, level);
    geometry_index_ = static_cast<int>(layers_.size()) - 1;
  }

  // Adds a track with leaves predicted_depth levels below the geometry.
  void add_track(int predicted_depth, double step, double chroma_factor) {
    constexpr double step_ratio_per_level = 1.4;  // Of a sparse frame.
    const int exact_level = layers_.back().exact_level;
    if (predicted_depth > 0 && exact_level - predicted_depth < parameters_.surface_level)
      return add_track(predicted_depth - 1, step / step_ratio_per_level, chroma_factor);
    superseded_layers_ = track_layers_;
    track_layers_ |= 1U << layers_.size();
    // The lower rungs of a stage with small voxels keep the bytes that they have with 4 mm voxels.
    if (parameters_.is_live && parameters_.cell_level > 4 && exact_level > 0)
      step *= std::sqrt(node_count_ratio);
    add_layer(LayerKind::ColorTrack, exact_level, exact_level - predicted_depth).steps =
        make_steps(exact_level, step, chroma_factor);
  }

  void start_slices() { is_sliced_ = true; }
  int count_free_layers() const { return max_layer_count - static_cast<int>(layers_.size()); }
  const std::vector<LayerPlan>& get_layers() const { return layers_; }

 private:
  LayerPlan& add_layer(LayerKind kind, int exact_level, int node_level) {
    const int distance = std::max(static_cast<int>(layers_.size()) - geometry_index_, 1);
    LayerRole role{kind, static_cast<std::uint8_t>(distance), superseded_layers_};
    set_node_level(node_level, parameters_.surface_level, role);
    role.is_predicted = node_level < exact_level;
    return layers_.emplace_back(role, exact_level, is_sliced_);
  }

  // A quality below the default coarsens every layer.
  TrackHeader make_steps(int exact_level, double step, double chroma_factor) const {
    const auto to_step_code = [&](double levels, int offset) {
      const auto code = std::lround(qualities_per_octave * std::log2(16 * levels));
      return static_cast<std::uint8_t>(std::clamp<long>(
          code + offset + std::max(default_quality - parameters_.quality, 0), 0, max_step_code));
    };
    int luma_offset = parameters_.step_code_offset, chroma_offset = luma_offset;
    // With equal offsets, lossless geometry would have worse chroma than the rung below it.
    if (exact_level == 0 && luma_offset > 0) {
      chroma_offset = std::max(luma_offset / 5, luma_offset - max_lossless_luma_offset);
      luma_offset = std::min(luma_offset, max_lossless_luma_offset);
    }
    return {to_step_code(step, luma_offset), to_step_code(step * chroma_factor, chroma_offset)};
  }

  LadderParameters parameters_;
  std::vector<LayerPlan> layers_;
  int geometry_index_ = 0;
  LayerMask track_layers_ = 0, superseded_layers_ = 0;
  bool is_sliced_ = false;
};

int choose_cell_level(const SourceTree& source, const FrameEncoderOptions& options) {
  constexpr std::size_t max_cells_per_byte = 4;
  if (options.cell_level != 0) return options.cell_level;
  int level = min_cell_level;
  while (source.levels[level].node_count > max_cells_per_byte * options.max_base_layer_size)
    ++level;
  return level;
}

// Returns the lowest level down to which the nodes multiply like those of a surface.
int find_surface_level(const SourceTree& source, int cell_level, int previous_level) {
  // The second applies to a level that the previous frame predicted.
  constexpr double min_growth = 2.4, min_continued_growth = 2.1;
  int level = cell_level;
  while (level > 0 && source.levels[level - 1].node_count >
                          (level > previous_level ? min_continued_growth : min_growth) *
                              source.levels[level].node_count)
    --level;
  return level;
}

}  // namespace

LadderParameters choose_ladder_parameters(const SourceTree& source,
                                          const FrameEncoderOptions& options,
                                          const LadderParameters& previous, bool is_tile) {
  constexpr std::uint32_t min_large_count = 270'000, min_continued_large_count = 230'000;
  const int cell_level = choose_cell_level(source, options);
  const int previous_surface_level = previous.cell_level == 0 ? max_level : previous.surface_level;
  const double point_count =
      source.levels[cell_level - 4].node_count / (cell_level > 4 ? node_count_ratio : 1);
  return {options.quality,
          cell_level,
          find_surface_level(source, cell_level, previous_surface_level),
          options.has_fast_forms,
          options.has_fast_forms &&
              (is_tile || point_count >= (previous.is_large_live_frame ? min_continued_large_count
                                                                       : min_large_count)),
          options.step_code_offset};
}

FormPlan plan_forms(const LadderParameters& parameters, std::span<const LayerPlan> ladder,
                    LayerMask needed_layers, const SourceTree& source,
                    const FrameEncoderOptions& options) {
  // With more bytes of geometry, a rung in fast form would take a link of over 40 Mbit/s.
  constexpr std::uint32_t max_fast_node_count = 70'000;
  // A slow decoder cannot finish more in any form.
  constexpr std::uint32_t max_fast_point_count = 230'000;
  FormPlan forms;
  std::size_t delta_point_count = 0;
  for (std::size_t index = 1; index < ladder.size(); ++index) {
    const LayerPlan& layer = ladder[index];
    const bool is_track = layer.role.kind == LayerKind::ColorTrack;
    const std::uint32_t point_count = source.levels[layer.role.node_level].node_count;
    if ((needed_layers >> index & 1) == 0) continue;
    // False for the highest track, of which few viewers of a large frame can decode much.
    const bool is_popular = layer.exact_level > parameters.cell_level - 4;
    // The tracks on the trunk do not count toward max_delta_point_count, since they have only a
    // quarter of the next track's points.
    const bool is_counted = layer.exact_level < parameters.cell_level - 1;
    if (is_track && (is_popular || !parameters.is_large_live_frame) &&
        (delta_point_count += is_counted ? point_count : 0) <= options.max_delta_point_count)
      forms.delta_layers |= 1U << index;
    // A fast form saves a decoder the prediction of points. is_popular also limits a tile, which is
    // within the count limits but would triple its bytes with fast forms of its top layers.
    if (options.has_fast_forms && !layer.role.is_predicted &&
        (is_popular || !parameters.is_large_live_frame) && point_count <= max_fast_point_count &&
        source.levels[layer.exact_level + 1].node_count <= max_fast_node_count)
      forms.fast_layers |= 1U << index;
  }
  return forms;
}

void set_node_level(int node_level, int surface_level, LayerRole& role) {
  role.node_level = node_level;
  role.upsampling_depth = std::clamp(node_level - surface_level, 0, max_upsampling_depth);
}

std::vector<LayerPlan> plan_ladder(const LadderParameters& parameters) {
  // With this step, even white noise keeps 38 dB.
  constexpr double default_top_step = 7.55, top_chroma_factor = 1.25;
  const int cell_level = parameters.cell_level;
  LadderBuilder ladder(parameters);
  ladder.add_base_layer(12, 0.8);
  ladder.add_geometry(cell_level - 1);
  ladder.start_slices();
  if (parameters.is_large_live_frame) {
    ladder.add_track(1, 24, 0.7);
    ladder.add_geometry(cell_level - 2);
    ladder.add_track(1, 13, 0.9);
    ladder.add_geometry(cell_level - 3);
    ladder.add_track(0, 5.3, 1.25);
  } else {
    ladder.add_track(1, 40, 0.7);
    ladder.add_track(1, 20, 0.6);
    ladder.add_geometry(cell_level - 2);
    ladder.add_track(1, 20, 0.6);
    ladder.add_track(2, 19, 0.85);
    ladder.add_geometry(cell_level - 3);
    // A slow decoder needs fine colors on few points.
    parameters.is_live ? ladder.add_track(0, 5.9, 1.15) : ladder.add_track(1, 15, 0.88);
    ladder.add_track(1, 11.3, 1);
  }
  ladder.add_geometry(cell_level - 4);
  ladder.add_track(0, default_top_step, top_chroma_factor);
  if (cell_level > 4) {
    // On fused frames, this track gains under 0.4 dB.
    if (!parameters.is_live) ladder.add_track(1, 9.5, 1);
    ladder.add_geometry(0);
    ladder.add_track(0, default_top_step, top_chroma_factor);
  }
  // Each extra track about doubles the bytes of color, as far as layers are free.
  const int extra_quality = parameters.quality - default_quality;
  const int extra_count = std::min((extra_quality + 14) / 15, ladder.count_free_layers());
  for (int index = 1; index <= extra_count; ++index) {
    const double octaves = extra_quality * index / (qualities_per_octave * extra_count);
    ladder.add_track(0, default_top_step / std::exp2(octaves), top_chroma_factor);
  }
  return ladder.get_layers();
}

}  // namespace voxcast::codec
