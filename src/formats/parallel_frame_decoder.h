#pragma once

#include <functional>

#include "codec/frame_decoder.h"

namespace voxcast {

// Decodes a stored stream on all cores. Frames are collected into a batch, in which each chain of a
// key frame and its deltas is one task.
class ParallelFrameDecoder {
 public:
  // Receives the outcome of a decode, on any thread and in any order. An error ends its chain.
  using FrameConsumer = std::function<Status(const Status& decode_status, const PointCloud&)>;

  explicit ParallelFrameDecoder(int layer_limit = max_layer_count) : layer_limit_(layer_limit) {}

  // Frames must be added in stream order. Calls flush() when the batch is full.
  Status add_frame(std::vector<SharedLayer> layers, FrameConsumer consume_frame,
                   std::vector<std::vector<SharedLayer>> tiles = {});

  // Decodes and consumes the frames added so far. Returns the earliest consumer's error.
  Status flush();

 private:
  struct Frame {
    std::vector<SharedLayer> layers;  // With those of its tiles.
    FrameUnits units;  // Points into layers. The next frame's delta forms refer to these.
    std::optional<FrameUnits> coarse_units;  // If set, these give the points instead.
    FrameConsumer consume_frame;
  };
  struct Chain {
    FrameDecoder decoder, coarse_decoder;
    std::vector<Frame> frames;
    Status status;
  };

  static Status decode_frame(Chain& chain, const Frame& frame, PointCloud& points);
  static Status decode_chain(Chain& chain);

  int layer_limit_;
  std::vector<Chain> chains_;  // The last one continues in the next batch.
  std::size_t batch_frame_count_ = 0, batch_size_ = 0, max_point_count_ = 0;
};

}  // namespace voxcast
