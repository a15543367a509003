#pragma once

#include "codec/version1/occupancy_model.h"
#include "core/bytes.h"

// Codes occupancy bytes with rANS. With a prediction (the delta form), the spatial model's
// distribution is reweighted toward the predicted nibble.
namespace voxcast::codec::version1 {

// A trained model that adapts to the nibbles of one subtree, identically in both forms.
struct AdaptiveOccupancyModel {
  static constexpr int no_model = -1;

  // Keeps what was learned if the model stays the same.
  void select_model(int index) {
    if (index != model_index) tables = get_occupancy_models().spatial[index];
    model_index = index;
  }

  int model_index = no_model;
  OccupancyModel tables;
};

struct OccupancySegment {
  Level& level;  // Receives the occupancy of nodes.
  const Neighbors& neighbors;
  NodeRange nodes;
  AdaptiveOccupancyModel& model;
  OccupancyPrediction* prediction = nullptr;  // Null in the key form.
};

// Nodes are reordered in groups of this size.
inline constexpr std::uint32_t wavefront_size = 2048;
inline constexpr int occupancy_lane_count = 4;
inline constexpr std::uint32_t min_occupancy_state = 1 << 16;

struct OccupancyStream {
  AlignedBuffer<std::uint16_t> words;  // A padded copy.
  std::size_t position = 0, word_count = 0;
  std::array<std::uint32_t, occupancy_lane_count> states{};
};

class OccupancyReader {
 public:
  void reset(ByteSpan input);
  // Every node gets a nonzero occupancy, even if the input is damaged.
  void read_segment(const OccupancySegment& segment);
  // True if exactly the whole input was consumed.
  bool is_complete() const;

 private:
  OccupancyStream stream_;
};

struct SymbolInterval {
  std::uint16_t start, frequency;
};

}  // namespace voxcast::codec::version1
