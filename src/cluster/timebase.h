#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/membership.h"
#include "cluster/time_corroboration.h"
#include "cluster/time_service.h"
#include "cluster/timebase_clock.h"
#include "protocol/clock_estimator.h"
#include "protocol/node_messages.h"
#include "transport/transport.h"

namespace voxcast {

// Keeps a cluster time across restarts of a node.
class TimeStore {
 public:
  virtual ~TimeStore() = default;
  // Does not wait for the disk.
  virtual void save_time(ClusterTime time) = 0;
  virtual bool is_write_pending() const = 0;
};

struct TimebaseOptions {
  // The wall clock minus the monotonic clock when the process started. Used only to start a new
  // timebase, when no node has one.
  Duration wall_clock_offset{};
  // The last result of get_time_to_persist() in an earlier run of this node.
  ClusterTime persisted_time;
  TimeStore* store = nullptr;       // Gets get_time_to_persist() whenever that has changed enough.
  TimeServiceOptions time_service;  // It has no effect on the cluster time.
};

// One node's copy of the cluster timebase. Nodes form a tree by a fixed rank and each slews to the
// first node above it that answers precisely, so the best-ranked live node is the reference without
// an election. Any node that is provably ahead makes the others step forward; nothing steps back.
// A persisted time is no proof by itself: see time_corroboration.h.
//
// A role's handler embeds one and forwards its events: handle_connected() and handle_closed() for
// every connection, and handle_message() at least for the messages that the role does not know.
// Each returns true if the event concerned only the timebase.
class Timebase : public StateMachine {
 public:
  // get_time_to_persist() is saved at least this often.
  static constexpr Duration persist_interval = 5s;

  Timebase(Transport& transport, NodeName node_name, TimebaseOptions options);

  // The node becomes synchronized only after a membership that lists it.
  void set_membership(TimePoint now, const Membership& membership);
  bool handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer);
  bool handle_message(TimePoint now, ConnectionId connection, ByteSpan message);
  bool handle_closed(TimePoint now, ConnectionId connection);
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override {
    return std::min(next_poll_time_, time_service_.get_next_timeout());
  }

  // Once true, stays true. Until then the node must not stamp, accept or serve a frame.
  bool is_synchronized() const { return clock_.has_value(); }
  // Requires is_synchronized(). Never decreases, but may step forward.
  ClusterTime get_cluster_time(TimePoint now) const { return clock_->get_cluster_time(now); }
  std::optional<ClusterTime> find_cluster_time(TimePoint now) const {
    return clock_ ? std::optional(get_cluster_time(now)) : std::nullopt;
  }
  const std::optional<TimebaseClock>& get_clock() const { return clock_; }
  // Some node has kept the cluster time running since then, so that its intervals are real time.
  ClusterTime get_run_start_time() const { return run_start_time_; }
  const TimeService& get_time_service() const { return time_service_; }
  // Returns a time that the clock will not reach before the next write.
  ClusterTime get_time_to_persist(TimePoint now) const;

 private:
  // How far the midpoint of a path's round trips was ahead of the node's clock, when the shortest
  // took round_trip_time.
  struct PathAsymmetry {
    Duration bias{};
    Duration round_trip_time{};
  };

  // The path to the last source whose delay was known.
  struct ReferencePath {
    TimePoint sample_time;
    Duration symmetric_round_trip_time{};  // The shortest to any source since the last step.
    std::string region;                    // Of the source.
  };

  // A node that this one may poll.
  struct Source {
    NodeRecord node;
    bool is_above = false;  // It has a better rank than this node.
    ConnectionId connection = 0;
    bool is_connected = false;
    std::optional<TimePoint> first_poll_time;
    TimePoint open_time;
    std::optional<TimePoint> response_time;
    bool is_synchronized = false;
    int sample_count = 0;
    std::array<Duration, 3> shortest_round_trips = {Duration::max(), Duration::max(),
                                                    Duration::max()};  // Sorted.
    ClockEstimator estimator;
    std::optional<PathAsymmetry> asymmetry;  // Set when the clock first follows a known path.

    void add_sample(TimePoint now, const TimebaseResponse& response);
    bool is_path_delay_known() const;
    // Returns the part of the asymmetry's bias that no shorter round trip has disproved.
    Duration get_bias() const;
    // Returns how far queues may have moved the estimate.
    Duration get_uncertainty(TimePoint now) const;
    bool is_responsive(TimePoint now) const;
    bool is_usable(TimePoint now) const { return is_synchronized && is_responsive(now); }
    bool is_precise(TimePoint now) const;
  };

  struct UnsynchronizedPeer {
    ClusterTime persisted_time;
    Duration wall_clock_offset{};  // From this node's monotonic clock.
    TimePoint first_reading_time;  // Of that persisted_time.
  };

  Source* find_source(ConnectionId connection);
  Duration get_poll_interval(TimePoint now) const;
  void poll_sources(TimePoint now);
  void poll_source(TimePoint now, Source& source);
  void stop_polling(Source& source);
  void send_request(TimePoint now, const Source& source);
  void handle_response(TimePoint now, Source& source, const TimebaseResponse& response);
  const Source* select_reference(TimePoint now) const;
  void slew_clock(TimePoint now, Source& source);
  Duration estimate_bias(TimePoint now, const Source& source, Duration lead) const;
  void apply_reading(TimePoint now, const NodeName& sender_name, const TimebaseReading& reading);
  void apply_lower_bound(TimePoint now, ClusterTime time);
  bool should_start_timebase(TimePoint now) const;
  bool has_quorum(TimePoint now) const;
  bool is_persisted_time_ahead(TimePoint now) const;
  bool reserve_time(TimePoint now, ClusterTime time);
  void persist_time(TimePoint now);
  ClusterTime compute_start_time(TimePoint now) const;
  void start_clock(TimePoint now, ClusterTime time);
  void step_clock(TimePoint now, ClusterTime time);
  TimebaseReading get_reading(TimePoint now) const;

  Transport& transport_;
  NodeName node_name_;
  TimebaseOptions options_;
  TimeService time_service_;
  bool is_encoder_ = false;
  bool is_rig_ = false;
  ClusterTime saved_time_;                 // The last that options_.store has got.
  TimePoint write_deadline_ = no_timeout;  // Of the write that precedes the clock's start.
  std::optional<TimebaseClock> clock_;
  std::optional<ReferencePath> reference_path_;  // Absent after a step.
  ClusterTime run_start_time_;  // The latest that this node or a peer has started the timebase at.
  ClusterTime min_start_time_;  // The latest time of a synchronized node, while this one is not.
  std::map<NodeName, UnsynchronizedPeer> unsynchronized_peers_;
  TimeClaimTracker claim_tracker_;
  TimePoint first_search_time_;
  TimePoint search_start_time_;  // Restarts while the node is paused or isolated.
  TimePoint initial_samples_end_time_ = TimePoint::min();
  std::vector<Source> sources_;  // In order of preference.
  std::map<ConnectionId, NodeName> node_connections_;
  TimePoint next_poll_time_ = no_timeout;
};

}  // namespace voxcast
