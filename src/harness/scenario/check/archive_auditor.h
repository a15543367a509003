#pragma once

#include <deque>
#include <list>

#include "archive/archive_client.h"
#include "core/random.h"
#include "core/state_machine.h"
#include "harness/scenario/check/archive_checker.h"

namespace voxcast {

// The archive's client in a run, on either engine: follows the reports, runs the readers of replay
// events and the final full replay, and gives everything that it receives to an ArchiveChecker.
class ArchiveAuditor : public StateMachine {
 public:
  // http_client has an operator's certificate. time_zero is run time 0 on its clock.
  ArchiveAuditor(HttpClient& http_client, std::vector<Address> archive_addresses,
                 TimePoint time_zero);

  // Each reader seeks to a random reported segment and plays in real time until end_time. One that
  // reaches the newest segment seeks again.
  void start_readers(TimePoint now, int reader_count, RunTime end_time, std::uint64_t seed);

  // Stops following and reading, and replays every reported segment. Call it at least
  // archive_report_grace_period after the timeline, with all faults reverted.
  void start_final_replay(TimePoint now, LiveStreamHashes live_hashes = {});
  // Also true if the archive stayed unavailable; the unread frames then count as mismatches.
  bool is_final_replay_finished() const;

  // After the final replay. Gives the events of stage to the checker, and then calls handle_end.
  void fetch_stage_events(const StageName& stage,
                          std::function<void(bool has_succeeded)> handle_end);

  const ArchiveChecker& get_checker() const { return checker_; }
  std::uint64_t get_replayed_segment_count() const { return replayed_segment_count_; }

  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  struct Reader {
    TimePoint next_read_time;  // no_timeout while a request is outstanding.
    TimePoint end_time = no_timeout;
    Random random{0};
    bool is_final_replay = false;
    std::optional<SegmentKey> key;  // Of the next or the outstanding read.
  };

  void poll_reports();
  // Returns false if the reader has finished.
  bool advance_reader(TimePoint now, Reader& reader);
  void read_segment(Reader& reader);
  void finish_read(TimePoint now, Reader& reader, const Result<Segment>& segment);

  TimePoint time_zero_;
  ArchiveChecker checker_;
  TimePoint next_poll_time_;
  std::list<Reader> readers_;
  std::deque<SegmentKey> final_replay_keys_;
  std::optional<TimePoint> final_replay_deadline_;  // Set by start_final_replay().
  std::uint64_t replayed_segment_count_ = 0;
  ArchiveClient client_;
};

}  // namespace voxcast
