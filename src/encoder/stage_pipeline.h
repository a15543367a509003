#pragma once

#include <functional>
#include <map>
#include <memory>

#include "cluster/membership.h"
#include "codec/frame_encoder.h"
#include "encoder/tiles/floor_cells.h"
#include "rig/captured_frame.h"

namespace voxcast {

// Turns the captures of one running stage or tile into layers, which it passes to
// EncoderNode::publish_layer() on the node's thread. Each instance has a new random stream_id. It
// is destroyed when the stage or tile stops.
class StagePipeline {
 public:
  virtual ~StagePipeline() = default;
  // Allows work on an image before its frame is complete.
  virtual void prepare_image(const RigImage& /*image*/) {}
  virtual void submit_frame(CapturedFrame frame, const FrameParameters& parameters) = 0;
  virtual std::map<NodeName, RigCorrection> get_proposed_corrections() const { return {}; }
  // Returns the occupied cells of a recent frame.
  virtual std::vector<FloorCell> list_cells() { return {}; }
};

using StagePipelineFactory = std::function<std::unique_ptr<StagePipeline>(const StageRecord&)>;

}  // namespace voxcast
