#pragma once

#include <functional>
#include <map>

#include "cluster/membership.h"
#include "codec/frame_encoder.h"
#include "rig/captured_frame.h"

namespace voxcast {

// Turns one running stage's captures into layers, which it passes to EncoderNode::publish_layer()
// on the node's thread. Each instance has a new random stream_id. It is destroyed when the stage
// stops.
class StagePipeline {
 public:
  virtual ~StagePipeline() = default;
  virtual void submit_frame(CapturedFrame frame, const FrameParameters& parameters) = 0;
  virtual std::map<NodeName, RigCorrection> get_proposed_corrections() const { return {}; }
};

using StagePipelineFactory = std::function<std::unique_ptr<StagePipeline>(const StageRecord&)>;

}  // namespace voxcast
