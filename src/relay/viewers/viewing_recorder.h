#pragma once

#include <functional>
#include <map>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "relay/viewers/viewer_session.h"
#include "viewing/viewing_record.h"

namespace voxcast {

// Keeps the ViewingRecords of one shard's sessions, and hands them over every
// ViewingSnapshot::interval. It does nothing if handle_snapshot is empty.
class ViewingRecorder {
 public:
  using SnapshotCallback = std::function<void(ViewingSnapshot snapshot)>;

  ViewingRecorder(const ShardConfiguration& configuration, const SessionMap& sessions,
                  std::size_t shard_index, std::uint64_t source_id,
                  SnapshotCallback handle_snapshot);

  // Call after the session has become active, or has changed its stage or show.
  void update_viewing(TimePoint now, const ViewerSession& session);
  // Call before the session loses its sender or its seat.
  void end_viewing(TimePoint now, const ViewerSession& session, ViewingEnd end);
  // Call once a standby session has its denial, which its viewer may act on before the others'.
  void add_standby_denial(TimePoint now, const ViewerSession& session, const ShardStage& stage);
  // Call after answering the first request of a viewer's run. Its retries are not recorded, since a
  // refused crowd would multiply the records.
  void add_first_answer(TimePoint now, const ViewerSession& session, const StageName& stage_name);
  void add_summary(TimePoint now, const ViewerSession& session, const PlaybackSummary& summary);
  // Call at least every 100 ms. All shards of a relay take their snapshots at the same time, and at
  // once while the relay drains.
  void take_due_snapshot(TimePoint now);

 private:
  struct Viewer {
    // The open record, if any, is the last. The others have ended since the last snapshot; they are
    // resumed, so that a viewer that keeps switching cannot multiply them.
    std::vector<ViewingRecord> records;
    std::uint64_t counted_size = 0;  // Of the sender's sent_size.
    std::uint64_t counted_part_size = 0;
    bool has_refusal = false;
    PlaybackSummary counted_summary;
    std::uint64_t watched_second_count = 0;  // Of all epochs.

    ViewingRecord* find_open_record() {
      return records.empty() || records.back().end != ViewingEnd::None ? nullptr : &records.back();
    }
  };

  void sample_session(TimePoint now, const ViewerSession& session, Viewer& viewer) const;
  ClusterTime get_boundary_time(const ShardStage& stage);
  ViewingRecord make_record(TimePoint now, const ViewerSession& session, const ShardStage& stage);
  void update_records(TimePoint now, const ViewerSession& session, Viewer& viewer);

  const ShardConfiguration& configuration_;
  const SessionMap& sessions_;
  std::size_t shard_index_;
  std::uint64_t source_id_;
  SnapshotCallback handle_snapshot_;
  boost::unordered_flat_map<ConnectionId, Viewer> viewers_;
  // By the digest of an ended stage's log: the boundary_time of its last show.
  std::map<std::uint64_t, ClusterTime> ended_boundary_times_;
  std::uint64_t record_count_ = 0;
  std::uint64_t snapshot_count_ = 0;
  TimePoint snapshot_time_ = TimePoint::min();
  bool has_ended_record_ = false;
};

ViewingEnd get_viewing_end(const ViewerSession& session, SessionEnd end);

}  // namespace voxcast
