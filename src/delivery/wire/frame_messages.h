#pragma once

#include "codec/encoded_frame.h"
#include "protocol/message_codec.h"

// A relay that takes only the base layer from a parent can fetch single frames' detail from it.
// Neither message is repeated: the first parent's copy, or its repair, is the fallback.
namespace voxcast {

// Returns the channel of a Media or MediaFeedback message. Between nodes, that is the tile id.
inline TileId read_media_channel(ByteSpan message) { return message.size() > 1 ? message[1] : 0; }

// From the parent, once it holds the first layer_count layers of a frame.
struct FrameNotice {
  static constexpr MessageType type = MessageType::FrameNotice;
  FrameId frame_id;
  std::uint8_t layer_count = 0;
  TileId tile_id = 0;
  static auto get_fields(auto& self) {
    return std::tie(self.frame_id.stream_id, self.frame_id.capture_time, self.layer_count,
                    self.tile_id);
  }
};

// Answers a FrameNotice, to request the layers from layer_begin up to but excluding layer_end.
struct FrameRequest {
  static constexpr MessageType type = MessageType::FrameRequest;
  FrameId frame_id;
  std::uint8_t layer_begin = 0;
  std::uint8_t layer_end = 0;
  TileId tile_id = 0;
  static auto get_fields(auto& self) {
    return std::tie(self.frame_id.stream_id, self.frame_id.capture_time, self.layer_begin,
                    self.layer_end, self.tile_id);
  }
};

}  // namespace voxcast
