#pragma once

#include <functional>

#include "backbone/subscriber/tile_links.h"

namespace voxcast {

// Subscribes to every tile encoder of one stage, as an archive node does.
class TileTap {
 public:
  using LayerHandler = std::function<void(TimePoint now, const SharedLayer& layer)>;

  TileTap(Transport& transport, const Membership& membership, StageName stage,
          LayerHandler handle_layer);

  void add_encoders(TimePoint now, const TileEncoderList& list);
  // False unless a listed encoder is connected.
  bool has_links() const { return links_.get_request_time() != no_timeout; }

  void handle_connected(TimePoint now, ConnectionId connection);
  // Returns false for a message of another connection.
  bool handle_message(TimePoint now, ConnectionId connection, ByteSpan message);
  void handle_closed(TimePoint now, ConnectionId connection);
  void handle_timeout(TimePoint now);
  TimePoint get_next_timeout() const;

 private:
  StageName stage_;
  LayerHandler handle_layer_;
  TileLinks links_;
  TimePoint update_time_ = no_timeout;
};

}  // namespace voxcast
