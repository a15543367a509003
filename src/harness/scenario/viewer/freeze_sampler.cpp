#include "harness/scenario/viewer/freeze_sampler.h"

#include <fmt/format.h>

#include "client/refusal_text.h"

namespace voxcast {
namespace {

constexpr std::string_view session_state_names[] = {"connecting", "idle", "standby", "trial",
                                                    "primary"};
constexpr std::string_view session_health_names[] = {"fresh", "overdue", "unproven", "lost"};

std::string describe_session(TimePoint now, const RelaySession& session) {
  const SessionStatus& status = session.get_status();
  std::string text = fmt::format("{} {}{} {} open_ms={}",
                                 session.relay_name.empty() ? "unnamed" : session.relay_name,
                                 session_state_names[static_cast<int>(session.get_state())],
                                 session.is_request_pending() ? "_requested" : "",
                                 session_health_names[static_cast<int>(session.rank.health)],
                                 (now - session.get_open_time()) / 1ms);
  if (!session.has_status()) return text;
  const FailureDetector& detector = session.get_detector();
  return text +
         fmt::format(" silent_ms={} rtt_ms={} min_rtt_ms={} frame_age_ms={} load={:.2f}{}{}{}",
                     (now - detector.get_receive_time()) / 1ms,
                     detector.get_last_round_trip_time() / 1ms,
                     detector.get_min_round_trip_time() / 1ms, status.frame_age / 1ms,
                     status.load.get_ratio(), has_source(status) ? "" : " no_source",
                     status.is_isolated ? " isolated" : "",
                     status.is_link_saturated ? " link_saturated" : "");
}

}  // namespace

void FreezeSampler::record_message(ByteSpan message) {
  const MessageType type = get_message_type(message);
  ++(is_media_message(type) ? counts_.media_count : counts_.control_count);
  if (type != MessageType::JoinResponse) return;
  if (const auto response = parse_message<JoinResponse>(message);
      response && is_refusal(response->result)) {
    ++counts_.refusal_count;
    counts_.last_refusal = response->result;
  }
}

void FreezeSampler::restart_interval(RunTime now) {
  frame_time_ = sample_time_ = now;
  counts_ = {};
  decoded_frame_count_ = client_.get_statistics().decoded_frame_count;
}

void FreezeSampler::take_due_sample(RunTime now, TimePoint local_time) {
  if (now < sample_time_ + sample_interval) return;
  const ViewerStatistics& statistics = client_.get_statistics();
  if (statistics.is_live && statistics.state != ViewerState::OffAir &&
      statistics.state != ViewerState::Ended) {
    samples_.push_back({now, now - frame_time_, find_cause(), describe_state(local_time)});
  }
  sample_time_ = now;
  counts_ = {};
  decoded_frame_count_ = statistics.decoded_frame_count;
}

FreezeCause FreezeSampler::find_cause() const {
  const SessionPool& pool = client_.get_session_pool();
  const RelaySession* primary = pool.get_primary();
  if (!primary) {
    const bool is_refused = counts_.refusal_count + counts_.refused_handshake_count > 0 ||
                            *client_.get_refusal_cause() != '\0';
    return is_refused ? FreezeCause::Refused : FreezeCause::NoSession;
  }
  if (client_.get_statistics().decoded_frame_count > decoded_frame_count_)
    return FreezeCause::LateFrames;
  if (counts_.media_count + counts_.control_count == 0) return FreezeCause::NoAnswer;
  if (primary->get_detector().get_last_round_trip_time() >= max_round_trip_time)
    return FreezeCause::SlowAnswers;
  return has_source(primary->get_status()) ? FreezeCause::NoTimelyFrames : FreezeCause::NoSource;
}

std::string FreezeSampler::describe_state(TimePoint local_time) const {
  const ViewerStatistics& statistics = client_.get_statistics();
  const SessionPool& pool = client_.get_session_pool();
  std::string text = fmt::format(
      "{} media={} control={} decoded={} connected={} closed={} refused_handshakes={} refusals={} "
      "last_refusal={} clock_error_ms={} playout_delay_ms={} failovers={} pending_handshakes={}",
      get_viewer_state_name(statistics.state), counts_.media_count, counts_.control_count,
      statistics.decoded_frame_count - decoded_frame_count_, counts_.connected_count,
      counts_.closed_count, counts_.refused_handshake_count, counts_.refusal_count,
      counts_.refusal_count > 0 ? get_refusal_name(counts_.last_refusal)
                                : client_.get_refusal_cause(),
      statistics.clock_error / 1ms, statistics.playout_delay / 1ms, statistics.failover_count,
      pool.count_sessions([](const RelaySession& session) {
        return session.get_state() == SessionState::Connecting;
      }));
  for (const auto& session : pool.get_sessions()) {
    if (session->get_state() != SessionState::Connecting)
      text += "; " + describe_session(local_time, *session);
  }
  return text;
}

}  // namespace voxcast
