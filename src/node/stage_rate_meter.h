#pragma once

#include <deque>
#include <map>
#include <utility>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "codec/encoded_frame.h"
#include "core/identity.h"

namespace voxcast {

// Measures, from the layers that an encoder publishes, what a viewer of all detail receives.
class StageRateMeter {
 public:
  void add_layer(TimePoint now, const StageName& stage, const SharedLayer& layer);
  // Returns one object for each stage of the last few seconds: name, and the wire rates
  // stream_mbps and tile_mbps. A tiled stage's rate is one stream's plus all encoders' tiles'.
  nlohmann::json describe_rates(TimePoint now) const;

 private:
  struct Stream {
    std::vector<SharedLayer> layers;  // Of the frame that is being published.
    std::deque<std::pair<TimePoint, std::size_t>> frame_sizes;
  };

  std::map<std::pair<StageName, bool>, Stream> streams_;  // By stage, and whether it is a tile.
};

}  // namespace voxcast
