#pragma once

#include "relay/relay_backbone.h"
#include "relay/viewers/viewer_shard.h"

namespace voxcast {

// A whole relay on one thread: a RelayBackbone and one ViewerShard that share a Transport.
class RelayNode : public ConnectionHandler {
 public:
  // Shards on other threads get their updates from forward_update, share get_budget(), and report
  // to handle_report(). Their indices start at 1. backbone_transport, if given, wraps transport.
  RelayNode(Transport& transport, const AccessVerifier& verifier, const RelayOptions& options,
            RelayBackbone::UpdateCallback forward_update = {},
            Transport* backbone_transport = nullptr);
  AdmissionBudget& get_budget() { return budget_; }
  void handle_report(TimePoint now, const ShardReport& report) {
    backbone_.handle_report(now, report);
  }

  void set_membership(TimePoint now, const Membership& membership) {
    backbone_.set_membership(now, membership);
  }
  void start_drain(TimePoint now) { backbone_.start_drain(now); }
  // Stays false while a viewer or child has nowhere else to go, so the host also needs a timeout.
  bool is_drained() const { return backbone_.is_drained(); }
  RelayStatus get_status() const { return backbone_.get_status(); }
  const Timebase& get_timebase() const { return backbone_.get_timebase(); }
  const FrameTimingLog& get_timing_log() const { return backbone_.get_timing_log(); }

  void handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) override;
  void handle_message(TimePoint now, ConnectionId connection, ByteSpan message) override;
  void handle_closed(TimePoint now, ConnectionId connection, const Error& reason) override;
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  ConnectionHandler& get_handler(bool is_viewer);

  AdmissionBudget budget_;
  RelayBackbone backbone_;
  ViewerShard shard_;
};

}  // namespace voxcast
