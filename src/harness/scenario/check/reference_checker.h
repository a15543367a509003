#pragma once

#include <vector>

#include "codec/encoded_frame.h"
#include "delivery/receiver/block_assembler.h"
#include "transport/transport.h"

namespace voxcast {

// Checks promise P1 for one viewer from the messages that its link delivered. It shares only the
// wire parser with the client: it keeps its own state and has its own copy of the decodability
// rule, so a defect in is_unit_decodable() or in the playout buffer cannot hide itself.
class ReferenceChecker {
 public:
  void handle_message(ConnectionId connection, ByteSpan message);
  void handle_closed(ConnectionId connection);
  // A time-shifted viewer downloads its units long before. They count as delivered with what they
  // state about their references, and the archive and the checksums are checked instead.
  void add_recorded_frame(const FrameUnits& frame);

  // Returns true if frame and each of its tiles have a layer 0, and each of their units was
  // delivered, has its parent layer, and has the reference slices that its sender named. Call it
  // for every successful decode, displayed or not: the valid units become the reference of the next
  // call.
  bool check_decode(const FrameUnits& frame);

 private:
  struct Channel {
    ConnectionId connection;
    MediaChannel channel;
    BlockAssembler assembler{PayloadMode::Discard};
  };
  struct DeliveredUnit {
    std::uint8_t layer_index, slice_index, slice_count;
    Form form;
    SliceMask reference_slices;
    std::uint8_t parent_distance;
  };
  struct DeliveredFrame {
    FrameId frame_id;
    ClusterTime reference_time;
    ClusterTime base_capture_time;  // Of the frame that it came with, if it is a tile.
    std::vector<DeliveredUnit> units;
  };
  struct DecodedStream {
    FrameId frame_id;
    DecodedSlices slices{};
  };

  BlockAssembler& find_or_add_assembler(ConnectionId connection, MediaChannel channel);
  void add_layer(const ReceivedLayer& layer, ClusterTime base_capture_time);
  bool has_reference(const DeliveredFrame& frame, const DeliveredUnit& unit) const;
  DecodedSlices find_valid_slices(const FrameUnits& frame, ClusterTime base_capture_time) const;

  std::vector<Channel> channels_;       // Most recently used first.
  std::vector<DeliveredFrame> frames_;  // In order of first arrival.
  std::vector<DecodedStream> decoded_streams_,
      next_streams_;  // Of the last frame, and of this one.
};

}  // namespace voxcast
