#include "relay/viewers/viewing_recorder.h"

#include <algorithm>
#include <utility>

#include "control/log/stage_log.h"
#include "protocol/message_codec.h"

namespace voxcast {
namespace {

constexpr std::uint64_t max_frame_rate_hz = 120;
constexpr std::uint64_t max_freezes_per_second = 10;
// A summary also covers frames of the second that has not ended.
constexpr std::uint64_t open_second_count = 2;

// A modified client can misreport its own viewing, but cannot outweigh the others in a report.
PlaybackTotals limit_totals(PlaybackTotals totals, std::uint64_t max_second_count) {
  const auto limit = [](std::uint64_t& value, std::uint64_t max) { value = std::min(value, max); };
  limit(totals.watched_second_count, max_second_count);
  limit(totals.good_second_count, totals.watched_second_count);
  const std::uint64_t second_count = totals.watched_second_count + open_second_count;
  limit(totals.freeze_count, max_freezes_per_second * second_count);
  limit(totals.frozen_ms, 1000 * second_count);
  limit(totals.frame_count, max_frame_rate_hz * second_count);
  limit(totals.full_layer_sum, max_layer_count * totals.frame_count);
  limit(totals.layer_sum, totals.full_layer_sum);
  limit(totals.age_sum_ms, max_frame_age / 1ms * totals.frame_count);
  return totals;
}

}  // namespace

ViewingEnd get_viewing_end(const ViewerSession& session, SessionEnd end) {
  if (session.denial) {
    const JoinResult cause = session.denial->cause;
    if (cause == JoinResult::TicketRevoked) return ViewingEnd::TicketRevoked;
    return cause == JoinResult::TicketInUse ? ViewingEnd::TicketInUse : ViewingEnd::TicketExpired;
  }
  if (!session.removed_stage.empty()) return ViewingEnd::ShowEnded;
  if (end == SessionEnd::Moved || session.is_trial) return ViewingEnd::Moved;
  return end == SessionEnd::Silent ? ViewingEnd::Silent : ViewingEnd::Left;
}

ViewingRecorder::ViewingRecorder(const ShardConfiguration& configuration,
                                 const SessionMap& sessions, std::size_t shard_index,
                                 std::uint64_t source_id, SnapshotCallback handle_snapshot)
    : configuration_(configuration),
      sessions_(sessions),
      shard_index_(shard_index),
      source_id_(source_id),
      handle_snapshot_(std::move(handle_snapshot)) {}

void ViewingRecorder::update_viewing(TimePoint now, const ViewerSession& session) {
  if (handle_snapshot_ && session.is_active())
    update_records(now, session, viewers_[session.connection]);
}

void ViewingRecorder::end_viewing(TimePoint now, const ViewerSession& session, ViewingEnd end) {
  const auto entry = viewers_.find(session.connection);
  if (entry == viewers_.end() || !session.is_active()) return;
  Viewer& viewer = entry->second;
  sample_session(now, session, viewer);
  viewer.counted_size = 0;
  if (ViewingRecord* record = viewer.find_open_record()) record->end = end;
  has_ended_record_ = true;
}

void ViewingRecorder::add_standby_denial(TimePoint now, const ViewerSession& session,
                                         const ShardStage& stage) {
  // A ticket expires with its show, so the record would belong to the next.
  if (!handle_snapshot_ || !session.access.was_admitted ||
      session.denial->cause == JoinResult::TicketExpired || stage.state.state == StageState::Ended)
    return;
  std::vector<ViewingRecord>& records = viewers_[session.connection].records;
  records.push_back(make_record(now, session, stage));
  records.back().end = get_viewing_end(session, SessionEnd::Closed);
}

void ViewingRecorder::add_first_answer(TimePoint now, const ViewerSession& session,
                                       const StageName& stage_name) {
  if (!handle_snapshot_ || !session.refusal || is_permanent_refusal(*session.refusal) ||
      !session.access.grant || session.is_active())
    return;
  const auto stage = std::ranges::find_if(configuration_.stages, [&](const ShardStage& other) {
    return (stage_name.empty() || other.name == stage_name) &&
           other.state.state != StageState::Ended &&
           session.access.grant->ticket.allows_stage(other.name);
  });
  if (stage == configuration_.stages.end()) return;
  Viewer& viewer = viewers_[session.connection];
  if (std::exchange(viewer.has_refusal, true)) return;
  viewer.records.push_back(make_record(now, session, *stage));
  viewer.records.back().end = session.refusal == JoinResult::TooFar ? ViewingEnd::RefusedAsTooFar
                                                                    : ViewingEnd::RefusedAsFull;
}

void ViewingRecorder::add_summary(TimePoint now, const ViewerSession& session,
                                  const PlaybackSummary& summary) {
  const auto entry = viewers_.find(session.connection);
  if (entry == viewers_.end() || entry->second.records.empty()) return;
  Viewer& viewer = entry->second;
  PlaybackSummary& counted = viewer.counted_summary;
  if (summary.epoch < counted.epoch) return;
  if (summary.epoch > counted.epoch) counted = {.epoch = summary.epoch, .totals = {}};
  const Duration admitted_duration =
      configuration_.clock->get_cluster_time(now) - session.access.grant->admission_time;
  const std::uint64_t max_second_count =
      static_cast<std::uint64_t>(std::max(admitted_duration, 0us) / 1s) + open_second_count;
  const std::uint64_t earlier_second_count =
      viewer.watched_second_count - counted.totals.watched_second_count;
  const PlaybackTotals totals = limit_totals(
      summary.totals, max_second_count - std::min(earlier_second_count, max_second_count));
  // Each further epoch would add the allowance for an open second.
  if (totals.watched_second_count == 0) return;
  PlaybackTotals increase{.longest_freeze_ms =
                              std::min(totals.longest_freeze_ms, 1000 * max_second_count)};
  for (const auto member : PlaybackTotals::additive_members)
    increase.*member = totals.*member - std::min(totals.*member, counted.totals.*member);
  counted.totals.add_totals(increase);
  viewer.watched_second_count += increase.watched_second_count;
  viewer.records.back().playback.add_totals(increase);
}

void ViewingRecorder::take_due_snapshot(TimePoint now) {
  if (viewers_.empty()) return;
  if (now < snapshot_time_ && !(configuration_.is_draining && has_ended_record_)) return;
  snapshot_time_ =
      now - now.time_since_epoch() % ViewingSnapshot::interval + ViewingSnapshot::interval;
  ++snapshot_count_;
  Bytes open_records, ended_records;
  for (auto entry = viewers_.begin(); entry != viewers_.end();) {
    Viewer& viewer = entry->second;
    const auto session = sessions_.find(entry->first);
    if (session != sessions_.end() && session->second.is_active())
      update_records(now, session->second, viewer);
    for (ViewingRecord& record : viewer.records) {
      record.version = snapshot_count_;
      ByteWriter writer(record.end == ViewingEnd::None ? open_records : ended_records);
      FieldCodec<ViewingRecord>::write_field(writer, record);
    }
    std::erase_if(viewer.records,
                  [](const ViewingRecord& record) { return record.end != ViewingEnd::None; });
    const auto current = entry++;
    if (session == sessions_.end()) viewers_.erase(current);
  }
  has_ended_record_ = false;
  if (open_records.empty() && ended_records.empty()) return;
  handle_snapshot_({shard_index_, std::string(as_string_view(open_records)),
                    std::string(as_string_view(ended_records))});
}

void ViewingRecorder::sample_session(TimePoint now, const ViewerSession& session,
                                     Viewer& viewer) const {
  const std::uint64_t sent_size = session.sender ? session.sender->get_status().sent_size : 0;
  const std::uint64_t part_size = session.parts.sent_size;
  const std::uint64_t added_size = sent_size - std::exchange(viewer.counted_size, sent_size) +
                                   part_size - std::exchange(viewer.counted_part_size, part_size);
  ViewingRecord* record = viewer.find_open_record();
  if (record == nullptr) return;
  record->sent_size += added_size;
  record->end_time = std::max(
      record->end_time, configuration_.clock->get_cluster_time(now) - (now - session.receive_time));
}

void ViewingRecorder::update_records(TimePoint now, const ViewerSession& session, Viewer& viewer) {
  sample_session(now, session, viewer);
  const auto stage = std::ranges::find(configuration_.stages, session.stage_id, &ShardStage::id);
  const bool has_show = stage != configuration_.stages.end() &&
                        (stage->state.state != StageState::Ended || session.is_time_shifted);
  const auto is_current = [&](const ViewingRecord& record) {
    return has_show && !is_refusal(record.end) && record.show.stage == stage->name &&
           record.show.boundary_time == get_boundary_time(*stage) &&
           record.is_time_shifted == session.is_time_shifted;
  };
  if (ViewingRecord* record = viewer.find_open_record()) {
    if (is_current(*record)) return;
    const bool has_switched =
        stage != configuration_.stages.end() &&
        (record->show.stage != stage->name || record->is_time_shifted != session.is_time_shifted);
    record->end = has_switched ? ViewingEnd::Moved : ViewingEnd::ShowEnded;
  }
  if (!has_show) return;
  if (const auto ended = std::ranges::find_if(viewer.records, is_current);
      ended != viewer.records.end()) {
    std::iter_swap(ended, viewer.records.end() - 1);
    viewer.records.back().end = ViewingEnd::None;
    return;
  }
  viewer.records.push_back(make_record(now, session, *stage));
}

ClusterTime ViewingRecorder::get_boundary_time(const ShardStage& stage) {
  if (stage.state.state != StageState::Ended) return stage.state.show.end_time;
  const auto [entry, is_new] = ended_boundary_times_.try_emplace(stage.state.log.digest);
  if (is_new) {
    std::vector<StageEntry> entries = get_stage_log(stage.state.log).get_entries();
    while (!entries.empty() && entries.back().command.state == StageState::Ended)
      entries.pop_back();
    entry->second = StageLog(std::move(entries)).compute_show_boundary().end_time;
  }
  return entry->second;
}

ViewingRecord ViewingRecorder::make_record(TimePoint now, const ViewerSession& session,
                                           const ShardStage& stage) {
  const ResumeGrant& grant = *session.access.grant;
  const ClusterTime cluster_now = configuration_.clock->get_cluster_time(now);
  return {.source_id = source_id_,
          .sequence_number = ++record_count_,
          .show = {stage.name, get_boundary_time(stage)},
          .ticket_id = grant.ticket.id,
          .viewer_id = grant.viewer_id,
          .is_crew = grant.ticket.is_crew,
          .is_time_shifted = session.is_time_shifted,
          .start_time = cluster_now,
          .end_time = cluster_now};
}

}  // namespace voxcast
