#include "rig/capture_backlog.h"

#include <algorithm>

namespace voxcast {
namespace {

constexpr Duration contact_timeout = 750ms;
// Covers the frames in progress when an encoder fails, and the start of the next one.
constexpr Duration outage_margin = 500ms;

}  // namespace

void CaptureBacklog::add_capture(TimePoint now, ClusterTime capture_time, ByteSpan header,
                                 ByteSpan body) {
  newest_capture_time_ = std::max(newest_capture_time_, capture_time);
  if (!contact_time_) return recent_captures_.clear();
  Bytes& message = recent_captures_.emplace(capture_time, Bytes())->second;
  message.reserve(1 + header.size() + body.size());
  message.push_back(static_cast<std::uint8_t>(MessageType::RigBacklogMedia));
  for (const ByteSpan part : {header, body})
    message.insert(message.end(), part.begin(), part.end());
  recent_captures_.erase(recent_captures_.begin(),
                         recent_captures_.lower_bound(contact_capture_time_ - outage_margin));

  if (now > *contact_time_ + contact_timeout) outage_end_time_ = now + outage_margin;
  if (now >= outage_end_time_) return;
  for (const auto& [time, capture] : recent_captures_) size_ += capture.size();
  captures_.merge(recent_captures_);
  while (size_ > max_size_) discard_oldest_capture();
}

void CaptureBacklog::record_contact(TimePoint now, ConnectionId connection) {
  contact_time_ = encoders_[connection].contact_time = now;
  contact_capture_time_ = newest_capture_time_;
  if (!captures_.empty() && is_selected(now, connection)) send_status(connection, std::nullopt);
}

bool CaptureBacklog::is_selected(TimePoint now, ConnectionId connection) const {
  return encoders_.contains(connection) && std::ranges::none_of(encoders_, [&](const auto& entry) {
           return entry.second.name < encoders_.at(connection).name &&
                  now <= entry.second.contact_time + contact_timeout;
         });
}

void CaptureBacklog::handle_request(TimePoint now, ConnectionId connection,
                                    const RigBacklogRequest& request) {
  if (!is_selected(now, connection)) return;
  while (!captures_.empty() && captures_.begin()->first < request.release_time)
    discard_oldest_capture();
  for (auto capture = captures_.lower_bound(request.start_time);
       capture != captures_.end() && capture->first < request.end_time; ++capture)
    transport_.send_bytes(connection, capture->second);
  send_status(connection, request.end_time);
}

void CaptureBacklog::discard_oldest_capture() {
  size_ -= captures_.begin()->second.size();
  captures_.erase(captures_.begin());
}

void CaptureBacklog::send_status(ConnectionId connection, std::optional<ClusterTime> end_time) {
  RigBacklogStatus status{end_time};
  const auto next = captures_.lower_bound(end_time.value_or(ClusterTime::min()));
  if (next != captures_.end()) status.next_time = next->first;
  send_control_message(transport_, connection, status);
}

}  // namespace voxcast
