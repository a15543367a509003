#pragma once

#include <algorithm>

#include "protocol/handshake_claim.h"

namespace voxcast {

// Makes the claims with which an admitted viewer opens connections.
class ClaimWriter {
 public:
  void set_pass(const HandshakePass& pass) { pass_ = pass; }
  // lacks_frames is true while no relay of the viewer has any.
  void update_state(TimePoint now, ClusterTime cluster_now, bool lacks_frames) {
    cluster_offset_ = cluster_now.time_since_epoch() - now.time_since_epoch();
    lacks_frames_ = lacks_frames;
  }
  // No relay refuses the handshakes of such a viewer.
  bool is_urgent() const { return pass_ && lacks_frames_; }

  HandshakeClaim make_claim(TimePoint now, std::uint64_t relay_name_hash) {
    if (!pass_) return {};
    const ClusterTime cluster_now(now.time_since_epoch() + cluster_offset_);
    const bool is_repeated = cluster_now <= send_time_ && send_time_ < cluster_now + 1ms;
    send_time_ = is_repeated ? send_time_ + 1us : cluster_now;
    return {serialize_claim(
                {pass_->id, pass_->expiry_time, relay_name_hash, send_time_, lacks_frames_}),
            pass_->key};
  }

 private:
  std::optional<HandshakePass> pass_;
  Duration cluster_offset_{};
  ClusterTime send_time_ = ClusterTime::min();  // Of the last claim.
  bool lacks_frames_ = false;
};

}  // namespace voxcast
