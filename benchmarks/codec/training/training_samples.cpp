#include "training_samples.h"

#include "codec/geometry/network_inputs.h"

namespace voxcast::codec {
namespace {

Positions transform_randomly(Positions positions, bool permutes_axes, Random& random) {
  constexpr int mirror_coordinate = 32'000;
  std::array axes{0, 1, 2};
  if (permutes_axes) random.shuffle_range(axes);
  const std::uint64_t mirrored_axes = random.draw_index(8);
  const Position offset = slot_offsets[random.draw_index(slot_count)];
  for (Position& position : positions) {
    const auto get_transformed = [&](int axis) {
      const int coordinate = get_coordinate(position, axes[axis]);
      return mirrored_axes >> axis & 1 ? mirror_coordinate - coordinate : coordinate;
    };
    position = make_position(get_transformed(0), get_transformed(1), get_transformed(2)) + offset;
  }
  return sort_positions(std::move(positions));
}

template <typename Inputs>
void collect_samples(const LevelNodes& nodes, const std::uint8_t* occupancy,
                     std::vector<TrainingSample>& samples) {
  PlaneSweep sweep;
  sweep.start_sweep(nodes, Inputs::direction);
  for (auto entries = sweep.advance_plane(); !entries.empty(); entries = sweep.advance_plane()) {
    const Inputs inputs(sweep);
    for (const auto [column_index, node_index] : entries) {
      typename Inputs::Context context;
      inputs.read_context(column_index, context);
      auto& [bits, sample_occupancy] = samples.emplace_back();
      for (std::size_t field = Inputs::field_widths.size(); field-- > 0;) {
        const int width = Inputs::field_widths[field];
        bits = {bits[0] << width | context[field] / Inputs::field_scale,
                bits[1] << width | bits[0] >> (64 - width)};
      }
      sample_occupancy = occupancy[node_index];
      if constexpr (std::is_same_v<Inputs, CoderInputs>)
        inputs.set_occupancy(column_index, sample_occupancy);
    }
  }
}

}  // namespace

void append_training_samples(const Positions& cloud, const SamplingOptions& options, Random& random,
                             std::vector<TrainingSample>& samples) {
  Positions children = cloud;
  for (int level = 1; level < options.level; ++level)
    children = build_parent_level(children).positions;
  std::vector<TrainingSample> candidates;
  while (candidates.size() < options.sample_count) {
    const auto [positions, occupancy] =
        build_parent_level(transform_randomly(children, options.permutes_axes, random));
    if (options.role == NetworkRole::Upsampler) {
      collect_samples<UpsamplerInputs>({options.level, positions}, occupancy.data(), candidates);
      continue;
    }
    // At a slice's border, a neighbor's occupancy is unknown, and its presence may be too.
    constexpr std::size_t slice_size = 8000;
    for (std::size_t first = 0; first < positions.size(); first += slice_size) {
      LevelNodes slice{options.level,
                       {&positions[first], std::min(slice_size, positions.size() - first)}};
      if (random.draw_bernoulli(0.5)) slice.surroundings = positions;
      collect_samples<CoderInputs>(slice, &occupancy[first], candidates);
    }
  }
  random.shuffle_range(candidates);
  std::copy_n(candidates.begin(), options.sample_count, std::back_inserter(samples));
}

}  // namespace voxcast::codec
