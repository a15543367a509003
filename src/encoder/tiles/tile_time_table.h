#pragma once

#include <map>
#include <vector>

#include "delivery/sample_window.h"
#include "protocol/tile_messages.h"

namespace voxcast {

struct DurationQuantiles {
  Duration p50{}, p99{};
};

struct TileTimes {
  std::uint64_t frame_count = 0;
  std::uint64_t complete_frame_count = 0;  // With every layer.
  std::uint64_t last_frame_count = 0;      // In which this tile took longest.
  TileFrameReport frame;                   // The newest.
  DurationQuantiles duration;
};

// Durations run from a tile's last image to its last layer. Quantiles are over recent frames.
struct StageTileTimes {
  DurationQuantiles half, most, all;  // Until 50%, 90% and 100% of a frame's tiles were done.
  DurationQuantiles age;              // From the capture until the last of them.
  std::map<NodeName, TileTimes> tiles;
};

// Shows where the time of a tiled stage goes, from the reports that its base encoder gets.
class TileTimeTable {
 public:
  // Ignores a frame that the encoder has already reported.
  void record_frame(const NodeName& encoder, const TileFrameReport& frame, Duration frame_interval);
  // Lists only the encoders that have a box in plan.
  StageTileTimes get_times(const TilePlan& plan) const;

 private:
  using Window = SampleWindow<Duration, 1024>;
  struct Encoder {
    TileTimes times;
    Window durations;
  };
  struct FinishedTile {
    TileFrameReport frame;
    Encoder* encoder = nullptr;
  };
  using OpenFrame = std::vector<FinishedTile>;  // The fastest encoder of each box.

  void close_frame(OpenFrame frame);

  std::map<NodeName, Encoder> encoders_;
  std::map<ClusterTime, OpenFrame> open_frames_;
  Window half_, most_, all_, ages_;
};

}  // namespace voxcast
