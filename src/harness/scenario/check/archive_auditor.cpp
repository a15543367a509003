#include "harness/scenario/check/archive_auditor.h"

#include <algorithm>

namespace voxcast {
namespace {

// Small against archive_report_grace_period, since a report is dated when a poll returns it.
constexpr Duration poll_interval = 100ms;
constexpr Duration retry_interval = 250ms;
// Without progress. Exceeds the restart and catch-up of the nodes whose faults were just reverted.
constexpr Duration final_replay_timeout = 30s;
constexpr int final_replay_reader_count = 4;

// These errors state something about the archive's contents; the others only that it is down.
bool is_definite_error(const Error& error) {
  return error.code == ErrorCode::NotFound || error.code == ErrorCode::Corrupt;
}

}  // namespace

ArchiveAuditor::ArchiveAuditor(HttpClient& http_client, std::vector<Address> archive_addresses,
                               TimePoint time_zero)
    : time_zero_(time_zero),
      next_poll_time_(time_zero),
      client_(http_client, std::move(archive_addresses)) {}

void ArchiveAuditor::start_readers(TimePoint now, int reader_count, RunTime end_time,
                                   std::uint64_t seed) {
  for (int index = 0; index < reader_count; ++index) {
    readers_.push_back({.next_read_time = now,
                        .end_time = time_zero_ + end_time,
                        .random = Random(seed).derive_stream(index)});
  }
}

void ArchiveAuditor::start_final_replay(TimePoint now, LiveStreamHashes live_hashes) {
  checker_.set_live_hashes(std::move(live_hashes));
  final_replay_deadline_ = now + final_replay_timeout;
  next_poll_time_ = no_timeout;
  for (Reader& reader : readers_) reader.end_time = now;
  std::ranges::move(checker_.list_reported_keys(), std::back_inserter(final_replay_keys_));
  readers_.insert(readers_.end(), final_replay_reader_count,
                  {.next_read_time = now, .is_final_replay = true});
}

bool ArchiveAuditor::is_final_replay_finished() const {
  return final_replay_deadline_ && std::ranges::none_of(readers_, &Reader::is_final_replay);
}

void ArchiveAuditor::fetch_stage_events(const StageName& stage,
                                        std::function<void(bool)> handle_end) {
  client_.list_events(stage, [stage, handle_end = std::move(handle_end), this](
                                 TimePoint, const Result<std::vector<ShowEvent>>& events) {
    if (events) checker_.set_stage_events(stage, *events);
    handle_end(events.has_value());
  });
}

void ArchiveAuditor::handle_timeout(TimePoint now) {
  if (next_poll_time_ <= now) poll_reports();
  for (auto reader = readers_.begin(); reader != readers_.end();) {
    const bool has_finished = reader->next_read_time <= now && !advance_reader(now, *reader);
    reader = has_finished ? readers_.erase(reader) : std::next(reader);
  }
}

TimePoint ArchiveAuditor::get_next_timeout() const {
  TimePoint timeout = next_poll_time_;
  for (const Reader& reader : readers_) timeout = std::min(timeout, reader.next_read_time);
  return timeout;
}

void ArchiveAuditor::poll_reports() {
  next_poll_time_ = no_timeout;
  client_.poll_reports([this](TimePoint now, const Result<std::vector<SegmentRecord>>& records) {
    if (final_replay_deadline_) return;
    next_poll_time_ = now + poll_interval;
    if (!records) return;
    for (const SegmentRecord& record : *records) checker_.add_report(now - time_zero_, record);
  });
}

bool ArchiveAuditor::advance_reader(TimePoint now, Reader& reader) {
  if (now >= (reader.is_final_replay ? *final_replay_deadline_ : reader.end_time)) return false;
  if (!reader.key && reader.is_final_replay) {
    if (final_replay_keys_.empty()) return false;
    reader.key = std::move(final_replay_keys_.front());
    final_replay_keys_.pop_front();
  } else if (!reader.key) {
    const std::vector<SegmentKey> keys = checker_.list_reported_keys();
    if (keys.empty()) {
      reader.next_read_time = now + retry_interval;
      return true;
    }
    reader.key = keys[reader.random.draw_index(keys.size())];
  }
  read_segment(reader);
  return true;
}

// Seeks through the manifest as `voxcast replay` does, so a lost manifest entry is also detected.
void ArchiveAuditor::read_segment(Reader& reader) {
  reader.next_read_time = no_timeout;
  client_.list_segments(*reader.key, [this, &reader](TimePoint now, const auto& page) {
    if (!page) return finish_read(now, reader, page.error());
    if (page->empty() || page->front().key != *reader.key) {
      return finish_read(now, reader, make_error(ErrorCode::NotFound, "segment is not listed"));
    }
    client_.read_segment(page->front(), [this, &reader](TimePoint now, const auto& segment) {
      finish_read(now, reader, segment);
    });
  });
}

void ArchiveAuditor::finish_read(TimePoint now, Reader& reader, const Result<Segment>& segment) {
  if (!segment && !is_definite_error(segment.error())) {
    // One unavailable segment must not keep the final replay from reading the others.
    if (reader.is_final_replay)
      final_replay_keys_.push_back(*std::exchange(reader.key, std::nullopt));
    reader.next_read_time = now + retry_interval;
    return;
  }
  checker_.check_replay(*reader.key, segment ? &*segment : nullptr, reader.is_final_replay);
  ++replayed_segment_count_;
  if (reader.is_final_replay) {
    final_replay_deadline_ = now + final_replay_timeout;
    reader.key.reset();
    reader.next_read_time = now;
  } else {
    reader.key = checker_.find_next_reported_key(*reader.key);
    reader.next_read_time = now + segment_duration;
  }
}

}  // namespace voxcast
