#pragma once

#include "control/log/log_replica.h"
#include "control/log/log_transfer.h"

namespace voxcast {

// Runs between a node's Transport and the handler of its role, and exchanges the log on each of the
// role's connections to another node. Both sides announce what they have, and request what they
// lack. A relay follows up to two other relays, its sources, which are usually its parents, and
// all of them while it has no store path. Its other connections to relays carry a status every 10
// s.
class LogPeers : public ConnectionHandler {
 public:
  LogPeers(Transport& transport, ConnectionHandler& handler, LogReplica& replica, Role own_role);

  void handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) override;
  void handle_message(TimePoint now, ConnectionId connection, ByteSpan message) override;
  void handle_closed(TimePoint now, ConnectionId connection, const Error& reason) override;
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  struct Download {
    LogDownload pages;
    TimePoint request_time;
    int timeout_count = 0;  // Since the last new page.
    bool is_merging = false;
  };

  struct Link {
    bool is_outgoing = false;
    bool is_relay = false;
    TimePoint connect_time;
    TimePoint heard_time = connect_time;
    std::optional<LogStatus> status;  // The last one, without its last_ids and subtree.
    SubtreeReport subtree;
    SubtreeReport probed_subtree, acknowledged_subtree;  // This node's.
    std::uint32_t probe_id = 0;
    TimePoint probe_time;
    int unanswered_probe_count = 0;
    Duration round_trip_time = 100ms;
    bool is_source = false;
    bool is_follower = false;              // The peer uses this node as a source, and may go on to.
    bool has_failed = false;               // A download has, since the digests were last equal.
    std::uint64_t acknowledged_count = 0;  // Of this node's changes.
    std::uint64_t received_count = 0;      // Of the peer's.
    std::map<RunId, std::uint64_t> missing_sequences;  // The peer's last commands.
    std::uint32_t transfer_id = 0;
    std::optional<Download> download;
    TimePoint download_retry_time = TimePoint::min();
    LogUpload upload;

    bool has_more() const {
      return !missing_sequences.empty() || (status && received_count < status->change_count);
    }
    Duration get_timeout(int failure_count) const;
  };

  bool handle_log_message(TimePoint now, ConnectionId connection, ByteSpan message);
  void handle_status(TimePoint now, ConnectionId connection, Link& link, LogStatus status);
  void handle_page(TimePoint now, ConnectionId connection, Link& link, LogPage page);
  void check_media_source(ConnectionId connection);
  void update_links(TimePoint now);
  void compare_logs(Link& link) const;
  bool can_be_source(TimePoint now, const Link& link) const;
  void select_sources(TimePoint now);
  // Returns when to call it again.
  TimePoint update_subtree(TimePoint now);
  bool owes_subtree(ConnectionId connection, const Link& link) const;
  bool is_following(TimePoint now, const Link& link) const;
  static bool is_followed(TimePoint now, const Link& link);
  TimePoint get_probe_time(TimePoint now, const Link& link) const;
  void send_status(TimePoint now, ConnectionId connection, Link& link, bool is_probe,
                   std::uint32_t answered_probe_id = 0);
  void start_download(TimePoint now, ConnectionId connection, Link& link);
  Task<Status> merge_download(ConnectionId connection);
  void set_downloading(bool is_downloading);

  Transport& transport_;
  ConnectionHandler& handler_;
  LogReplica& replica_;
  const CommandLog& log_;
  bool is_relay_;
  std::map<ConnectionId, Link> links_;
  std::size_t source_count_ = 0;
  ConnectionId first_source_ = 0;
  std::size_t follower_count_ = 0;
  ConnectionId downloading_connection_ = 0;  // Unless that download has stalled.
  bool is_downloading_ = false;
  // What the peers have been told.
  std::uint64_t announced_change_count_ = 0;
  std::pair<bool, bool> announced_flags_;
  TimePoint log_change_time_;
  TimePoint last_time_;
  TimePoint update_time_ = no_timeout;
  TaskGroup tasks_;
};

}  // namespace voxcast
