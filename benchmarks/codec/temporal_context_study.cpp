// Measures what the motion-compensated previous frame would save as context of the occupancy coder.
// The logit of the shipped network is corrected by weights that are learned while coding.

#include <cmath>
#include <map>

#include <fmt/core.h>
#include <boost/unordered/unordered_flat_set.hpp>

#include "codec/geometry/geometry_coder.h"
#include "codec/geometry/networks.h"
#include "measurement.h"
#include "octree_levels.h"

namespace voxcast::codec {
namespace {

using PositionSet = boost::unordered_flat_set<Position>;
constexpr int block_level = 4, search_radius = 5, bits_per_vector = 4;

Position add_offset(Position position, int x, int y, int z) {
  return make_position(get_coordinate(position, 0) + x, get_coordinate(position, 1) + y,
                       get_coordinate(position, 2) + z);
}

// Moves the previous voxels of each block by the vector with the most matches in an exhaustive
// search. Returns them with a margin, by block.
std::map<Position, Positions> compensate_motion(const Positions& voxels,
                                                const PositionSet& previous) {
  std::map<Position, Positions> blocks;
  for (const Position voxel : voxels) blocks[get_ancestor(voxel, block_level)].push_back(voxel);
  for (auto& [block, members] : blocks) {
    std::array<int, 3> best{};
    double best_score = -1;
    for (int x = -search_radius; x <= search_radius; ++x) {
      for (int y = -search_radius; y <= search_radius; ++y) {
        for (int z = -search_radius; z <= search_radius; ++z) {
          double score = -0.01 * (x * x + y * y + z * z);
          for (const Position voxel : members)
            score += previous.contains(add_offset(voxel, x, y, z));
          if (score > best_score) best = {x, y, z};
          best_score = std::max(best_score, score);
        }
      }
    }
    members.clear();
    constexpr int margin = 4, edge = (1 << block_level) + 2 * margin;
    for (int index = 0; index < edge * edge * edge; ++index) {
      const Position voxel = add_offset(block << block_level, index % edge - margin,
                                        index / edge % edge - margin, index / edge / edge - margin);
      if (previous.contains(add_offset(voxel, best[0], best[1], best[2]))) members.push_back(voxel);
    }
  }
  return blocks;
}

double compute_logit(const CoderNetwork& network, const CoderInputs::Context& context, int prefix) {
  int sum = 0;
  for (int unit = 0; unit < coder_unit_count; ++unit) {
    int activation = 0;
    for (std::size_t field = 0; field < context.size(); ++field) {
      activation = std::clamp(
          activation + network.input.rows[context[field] / CoderInputs::field_scale][field][unit],
          -128, 127);
    }
    sum += std::max(activation, 0) * network.output.weights[prefix][unit];
  }
  return std::ldexp(sum, -activation_fraction_bits - prefix_weight_fraction_bits);
}

// A logistic regression with a scale and an offset for each context.
struct LogitCorrection {
  void code_bit(int context, double logit, bool bit) {
    auto& [scale, offset] = weights.try_emplace(context, 1, 0).first->second;
    const double probability =
        std::clamp(1 / (1 + std::exp(-scale * logit - offset)), 0.0005, 0.9995);
    bit_count -= std::log2(bit ? probability : 1 - probability);
    scale += 0.004 * (bit - probability) * logit;
    offset += 0.03 * (bit - probability);
  }
  std::map<int, std::pair<double, double>> weights;
  double bit_count = 0;
};

struct LevelCost {
  double stream_bit_count = 0;
  LogitCorrection spatial, temporal;
};

void code_level(int level, const OctreeLevel& nodes, const std::map<Position, Positions>& blocks,
                LevelCost& cost) {
  std::map<Position, PositionSet> references;
  for (const auto& [block, voxels] : blocks) {
    PositionSet& children = references[block];
    for (const Position voxel : voxels) children.insert(get_ancestor(voxel, level - 1));
  }
  Bytes stream;
  GeometryCoder().encode_occupancy({level, nodes.positions}, nodes.occupancy.data(), stream);
  cost.stream_bit_count += 8.0 * stream.size();
  const CoderNetwork& network = get_coder_network(stream[0] % coder_model_count);
  PlaneSweep sweep;
  sweep.start_sweep({level, nodes.positions}, CoderInputs::direction);
  for (auto entries = sweep.advance_plane(); !entries.empty(); entries = sweep.advance_plane()) {
    const CoderInputs inputs(sweep);
    for (const auto [column, node] : entries) inputs.set_occupancy(column, nodes.occupancy[node]);
    for (const auto [column, node] : entries) {
      CoderInputs::Context context;
      inputs.read_context(column, context);
      const PositionSet& reference =
          references[get_ancestor(nodes.positions[node], block_level - level)];
      int prefix = 1, error_count = 0;
      for (int slot = slot_count - 1; slot >= 0; --slot) {
        const Position child = 2 * nodes.positions[node] + slot_offsets[slot];
        std::array<int, 4> counts{};  // By the number of axes along which the neighbor differs.
        for (int index = 0; index < 27; ++index) {
          const int x = index % 3 - 1, y = index / 3 % 3 - 1, z = index / 9 - 1;
          counts[x * x + y * y + z * z] += reference.contains(add_offset(child, x, y, z));
        }
        const bool bit = (nodes.occupancy[node] >> slot & 1) != 0;
        const double logit = compute_logit(network, context, prefix);
        cost.spatial.code_bit(0, logit, bit);
        cost.temporal.code_bit(counts[0] + 2 * (counts[1] + 7 * ((counts[2] + counts[3]) / 3 +
                                                                 7 * std::min(error_count, 1))),
                               logit, bit);
        error_count += bit != (counts[0] > 0);
        prefix = 2 * prefix + bit;
      }
    }
  }
}

}  // namespace
}  // namespace voxcast::codec

int main(int argument_count, char** arguments) {
  using namespace voxcast::codec;
  const auto frames = voxcast::read_voxel_frames(
      std::vector<std::filesystem::path>(arguments + 1, arguments + argument_count));
  std::array<LevelCost, 4> costs;
  double vector_bit_count = 0;
  for (std::size_t index = 1; index < frames.size(); ++index) {
    // The first pair only trains the weights.
    if (index == 2) {
      vector_bit_count = 0;
      for (LevelCost& cost : costs)
        cost.stream_bit_count = cost.spatial.bit_count = cost.temporal.bit_count = 0;
    }
    const Positions previous = get_positions(frames[index - 1]);
    OctreeLevel nodes{get_positions(frames[index])};
    const auto blocks = compensate_motion(nodes.positions, {previous.begin(), previous.end()});
    vector_bit_count += 1.0 * bits_per_vector * blocks.size();
    for (int level = 1; level <= 3; ++level) {
      nodes = build_parent_level(nodes.positions);
      code_level(level, nodes, blocks, costs[level]);
    }
  }
  const double divisor = 8.0 * (frames.size() - 2);
  for (int level = 1; level <= 3; ++level) {
    const auto& [stream_bit_count, spatial, temporal] = costs[level];
    fmt::print("level {}: stream {:.0f} bytes, spatial {:.0f}, temporal {:.0f}\n", level,
               stream_bit_count / divisor, spatial.bit_count / divisor,
               temporal.bit_count / divisor);
  }
  fmt::print("vectors: {:.0f} bytes\n", vector_bit_count / divisor);
}
