#pragma once

#include <deque>
#include <map>
#include <utility>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "codec/encoded_frame.h"
#include "core/identity.h"

namespace voxcast {

// Measures, from the layers that an encoder publishes, what a viewer of all detail receives. The
// frames with the most layers stand for those that the encoder has reduced.
class StageRateMeter {
 public:
  // The layers of a frame come in order, but may alternate with those of the next frames.
  void add_layer(TimePoint now, const StageName& stage, const SharedLayer& layer);
  // Returns one object for each stage of the last few seconds: name, the wire rates stream_mbps and
  // tile_mbps, and has_detail, which is false if the stream is only base layers. A tiled stage's
  // rate is one stream's plus all encoders' tiles'.
  nlohmann::json describe_rates(TimePoint now) const;

 private:
  struct FrameSize {
    TimePoint time;
    int layer_count = 0;
    std::size_t size = 0;
  };
  struct Stream {
    std::map<ClusterTime, std::vector<SharedLayer>> incomplete_frames;
    std::deque<FrameSize> frame_sizes;
  };

  std::map<std::pair<StageName, bool>, Stream> streams_;  // By stage, and whether it is a tile.
};

}  // namespace voxcast
