#include "harness/loadtest/cluster/tile_tap.h"

#include <algorithm>
#include <utility>

namespace voxcast {
namespace {

constexpr Duration update_interval = 100ms;

}  // namespace

TileTap::TileTap(Transport& transport, const Membership& membership, StageName stage,
                 LayerHandler handle_layer)
    : stage_(std::move(stage)), handle_layer_(std::move(handle_layer)), links_(transport) {
  links_.set_membership(membership, stage_);
}

void TileTap::add_encoders(TimePoint now, const TileEncoderList& list) {
  if (links_.add_encoders(now, list)) update_time_ = now;
}

void TileTap::handle_connected(TimePoint now, ConnectionId connection) {
  UpstreamLink* link = links_.find_link(connection);
  if (link == nullptr) return;
  link->handle_connected(now);
  update_time_ = now;
}

bool TileTap::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  UpstreamLink* link = links_.find_link(connection);
  if (link == nullptr) return false;
  if (get_message_type(message) == MessageType::Media) {
    for (const ReceivedLayer& received : link->handle_media(now, message).layers) {
      if (const SharedLayer layer = make_shared_layer(received)) handle_layer_(now, layer);
    }
  } else if (const auto status = parse_message<PublisherStatus>(message)) {
    link->handle_status(now, *status);
  }
  return true;
}

void TileTap::handle_closed(TimePoint now, ConnectionId connection) {
  if (UpstreamLink* link = links_.find_link(connection)) link->handle_closed(now);
}

void TileTap::handle_timeout(TimePoint now) {
  if (now >= std::min(update_time_, links_.get_request_time())) {
    links_.update_links(now, {.stage = stage_,
                              .sent_tiles = all_tiles,
                              .tile_layer_limits = TileLayerLimits(max_layer_count)});
    update_time_ = now + update_interval;
  }
  links_.handle_timeout(now);
}

TimePoint TileTap::get_next_timeout() const {
  return std::min({update_time_, links_.get_request_time(), links_.get_next_timeout()});
}

}  // namespace voxcast
