#include "control/log/log_peers.h"

#include <algorithm>

namespace voxcast {
namespace {

constexpr std::size_t max_source_count = 2;
// Keeps the relays with many connections, such as registrars, from serving them all.
constexpr std::size_t max_follower_count = 32;
constexpr Duration following_probe_interval = 1s, idle_probe_interval = 10s;
constexpr Duration source_timeout = 2s;
// Until the sources are chosen again, a new connection may be the only one to a live parent.
constexpr Duration new_link_duration = source_timeout + following_probe_interval;
// The role closes its connections without notice. This exceeds the transport's own timeout.
constexpr Duration link_timeout = 40s;
// A relay reports its subtree without the relays that take longer.
constexpr Duration subtree_timeout = 300ms;
constexpr Duration min_update_interval = 20ms;
constexpr Duration download_retry_interval = 250ms;
constexpr int max_download_timeout_count = 4;
// A longer run is left to a LogPoller that is downloading.
constexpr std::uint64_t max_urgent_command_count = 8;
constexpr std::size_t max_missing_run_count = 100'000;

}  // namespace

Duration LogPeers::Link::get_timeout(int failure_count) const {
  return std::min<Duration>((2 * round_trip_time + 30ms) * (1 << std::min(failure_count, 6)), 2s);
}

LogPeers::LogPeers(Transport& transport, ConnectionHandler& handler, LogReplica& replica,
                   Role own_role)
    : transport_(transport),
      handler_(handler),
      replica_(replica),
      log_(replica.get_log()),
      is_relay_(own_role == Role::Relay) {
  LogReplica::Links links = replica.get_links();
  links.is_current = !is_relay_;
  replica.set_links(links);
  replica.add_listener([this](const std::set<CommandKey>&) { update_time_ = last_time_; });
}

void LogPeers::handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) {
  // First, so that the status precedes the subscription.
  if (peer.role != Role::Viewer) {
    Link& link = links_[connection] = {peer.is_outgoing, peer.role == Role::Relay, now};
    send_status(now, connection, link, true);
  }
  handler_.handle_connected(now, connection, peer);
}

void LogPeers::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  last_time_ = now;
  if (handle_log_message(now, connection, message)) return;
  if (!replica_.is_current() && get_message_type(message) == MessageType::Media)
    check_media_source(connection);
  handler_.handle_message(now, connection, message);
}

void LogPeers::handle_closed(TimePoint now, ConnectionId connection, const Error& reason) {
  if (const auto link = links_.extract(connection);
      link && (link.mapped().is_source || link.mapped().has_more()))
    update_time_ = now;
  handler_.handle_closed(now, connection, reason);
}

void LogPeers::handle_timeout(TimePoint now) {
  last_time_ = now;
  // Each can give the other work that is due at once.
  do {
    if (now >= update_time_) update_links(now);
    if (now >= handler_.get_next_timeout()) handler_.handle_timeout(now);
  } while (now >= update_time_);
}

TimePoint LogPeers::get_next_timeout() const {
  return std::min(update_time_, handler_.get_next_timeout());
}

bool LogPeers::handle_log_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  const MessageType type = get_message_type(message);
  if (type != LogStatus::type && type != LogRequest::type && type != LogPage::type) return false;
  const auto entry = links_.find(connection);
  if (entry == links_.end()) return false;
  Link& link = entry->second;
  if (auto status = parse_message<LogStatus>(message))
    handle_status(now, connection, link, *std::move(status));
  if (const auto request = parse_message<LogRequest>(message))
    link.upload.serve_request(now, log_, *request, transport_, connection);
  if (auto page = parse_message<LogPage>(message))
    handle_page(now, connection, link, *std::move(page));
  return true;
}

void LogPeers::handle_status(TimePoint now, ConnectionId connection, Link& link, LogStatus status) {
  link.heard_time = now;
  const bool is_answer =
      link.unanswered_probe_count > 0 && status.answered_probe_id == link.probe_id;
  if (is_answer) {
    link.round_trip_time = now - link.probe_time;
    link.unanswered_probe_count = 0;
    link.acknowledged_subtree = link.probed_subtree;
  }
  if (status.subtree) {
    link.subtree = *std::exchange(status.subtree, {});
    update_time_ = now;
  }
  for (const CommandId id : std::exchange(status.last_ids, {})) {
    if (log_.contains_command(id) || link.missing_sequences.size() >= max_missing_run_count)
      continue;
    link.missing_sequences[id.run] = std::max(link.missing_sequences[id.run], id.sequence);
  }
  link.received_count = std::max(link.received_count, status.announced_count);
  link.acknowledged_count = std::max(link.acknowledged_count, status.received_count);
  const std::uint32_t probe_id = status.probe_id;
  const bool was_followed = is_followed(now, link);
  if (!link.status || status.change_count >= link.status->change_count)
    link.status = std::move(status);
  compare_logs(link);

  const bool has_news = link.acknowledged_count < log_.get_change_count();
  if (probe_id != 0 || (has_news && (is_answer || !was_followed)))
    send_status(now, connection, link, false, probe_id);
  start_download(now, connection, link);
  if (link.has_more()) set_downloading(true);
  if (link.is_source ? !can_be_source(now, link)
                     : source_count_ < max_source_count && can_be_source(now, link))
    update_time_ = now;
  update_time_ = std::min(update_time_, get_probe_time(now, link));
}

void LogPeers::compare_logs(Link& link) const {
  std::erase_if(link.missing_sequences, [this](const auto& last_id) {
    return log_.contains_command({last_id.first, last_id.second});
  });
  if (!link.status || link.status->digest != log_.get_digest()) return;
  link.acknowledged_count = log_.get_change_count();
  link.received_count = std::max(link.received_count, link.status->change_count);
  link.has_failed = false;
}

void LogPeers::send_status(TimePoint now, ConnectionId connection, Link& link, bool is_probe,
                           std::uint32_t answered_probe_id) {
  LogStatus status{.answered_probe_id = answered_probe_id,
                   .uses_source = link.is_source,
                   .reports_subtree = connection == first_source_,
                   .is_following = is_following(now, link),
                   .is_current = replica_.is_current(),
                   .digest = log_.get_digest(),
                   .change_count = log_.get_change_count(),
                   .received_count = link.received_count};
  if (is_relay_ && replica_.has_store_path() &&
      (link.is_follower || follower_count_ < max_follower_count))
    status.source_order = replica_.get_position().relay_order;
  // The digests of a new connection are usually equal.
  if (link.status) {
    status.announced_count = log_.get_change_count();
    const auto& changed_runs = log_.get_changed_runs();
    for (auto run = changed_runs.upper_bound(link.acknowledged_count); run != changed_runs.end();
         ++run) {
      if (status.last_ids.size() == LogStatus::max_id_count) {
        status.announced_count = run->first - 1;
        break;
      }
      status.last_ids.push_back({run->second, log_.get_last_sequence(run->second)});
    }
  }
  if (owes_subtree(connection, link))
    status.subtree = link.probed_subtree = replica_.get_links().subtree;
  if (is_probe || !status.last_ids.empty() || status.subtree) {
    status.probe_id = ++link.probe_id;
    link.probe_time = now;
    ++link.unanswered_probe_count;
    update_time_ = std::min(update_time_, get_probe_time(now, link));
  }
  send_control_message(transport_, connection, status);
}

// With a store path, a relay waits only for a difference that it knows of.
void LogPeers::check_media_source(ConnectionId connection) {
  const auto entry = links_.find(connection);
  if (entry == links_.end() || !entry->second.is_outgoing || entry->second.has_more()) return;
  const std::optional<LogStatus>& status = entry->second.status;
  LogReplica::Links links = replica_.get_links();
  links.is_current = (status && status->is_current) || replica_.has_store_path();
  replica_.set_links(links);
}

void LogPeers::update_links(TimePoint now) {
  std::erase_if(links_,
                [&](const auto& entry) { return entry.second.heard_time < now - link_timeout; });
  follower_count_ = 0;
  for (auto& [connection, link] : links_) {
    compare_logs(link);
    link.is_follower =
        is_followed(now, link) && link.status->uses_source && follower_count_ < max_follower_count;
    follower_count_ += link.is_follower;
  }
  select_sources(now);
  const std::pair flags(replica_.has_store_path(), replica_.is_current());
  const bool have_flags_changed = std::exchange(announced_flags_, flags) != flags;
  const bool has_log_changed =
      std::exchange(announced_change_count_, log_.get_change_count()) != log_.get_change_count();
  if (!links_.contains(downloading_connection_)) downloading_connection_ = 0;

  if (has_log_changed) log_change_time_ = now;
  TimePoint next_time = update_subtree(now);
  bool is_downloading = false;
  for (auto& [connection, link] : links_) {
    const bool has_news = has_log_changed && link.acknowledged_count < log_.get_change_count();
    if (now >= get_probe_time(now, link) ||
        (owes_subtree(connection, link) && link.probed_subtree != replica_.get_links().subtree) ||
        ((has_news || have_flags_changed) && (is_following(now, link) || is_followed(now, link))))
      send_status(now, connection, link, true);
    next_time = std::min(next_time, get_probe_time(now, link));
    if (link.is_source) next_time = std::min(next_time, link.heard_time + source_timeout);
    link.upload.release_before(now - idle_probe_interval);

    if (Download* download = link.download ? &*link.download : nullptr;
        download != nullptr && !download->is_merging &&
        now >= download->request_time + link.get_timeout(download->timeout_count)) {
      if (downloading_connection_ == connection) downloading_connection_ = 0;
      download->request_time = now;
      send_control_message(transport_, connection, download->pages.make_request());
      if (++download->timeout_count > max_download_timeout_count) {
        link.download.reset();
        link.has_failed = true;
        link.download_retry_time = now + download_retry_interval;
      }
    }
    if (link.missing_sequences.empty() && link.download && !link.download->is_merging) {
      link.download.reset();
      if (downloading_connection_ == connection) downloading_connection_ = 0;
    }
  }
  for (auto& [connection, link] : links_) {
    // A dead peer's commands are not awaited.
    if (!link.has_more() || link.heard_time < now - idle_probe_interval) continue;
    is_downloading |= link.heard_time > now - source_timeout;
    start_download(now, connection, link);
    next_time = now;
  }
  set_downloading(is_downloading);
  update_time_ = std::max(next_time, now + min_update_interval);
}

bool LogPeers::can_be_source(TimePoint now, const Link& link) const {
  return is_relay_ && link.is_relay && link.status && link.status->source_order &&
         *link.status->source_order < replica_.get_position().relay_order && !link.has_failed &&
         now < link.heard_time + (link.is_source ? source_timeout : following_probe_interval);
}

// Prefers the nearest relays.
void LogPeers::select_sources(TimePoint now) {
  std::multimap<Duration, std::pair<ConnectionId, Link*>> candidates;
  for (auto& [connection, link] : links_) {
    if (can_be_source(now, link)) {
      const Duration cost = link.is_source ? link.round_trip_time / 2 : link.round_trip_time + 10ms;
      candidates.insert({cost, {connection, &link}});
    } else {
      link.is_source = false;
    }
  }
  source_count_ = 0;
  const auto first_source = links_.find(first_source_);
  if (first_source == links_.end() || !first_source->second.is_source)
    first_source_ = candidates.empty() ? 0 : candidates.begin()->second.first;
  for (const auto& [cost, candidate] : candidates) {
    const auto [connection, link] = candidate;
    const bool was_source = std::exchange(link->is_source, source_count_ < max_source_count);
    source_count_ += link->is_source;
    if (!link->is_source && connection == first_source_)
      first_source_ = candidates.begin()->second.first;
    if (link->is_source && !was_source) send_status(now, connection, *link, true);
  }
  LogReplica::Links links = replica_.get_links();
  links.has_source = source_count_ > 0;
  replica_.set_links(links);
}

TimePoint LogPeers::update_subtree(TimePoint now) {
  const LogReplica::Position& position = replica_.get_position();
  if (position.digest != log_.get_digest()) return no_timeout;
  std::set<std::uint32_t> indices;
  if (position.node_index) indices.insert(*position.node_index);
  bool is_complete = true;
  for (const auto& [connection, link] : links_) {
    const bool has_report = link.subtree.digest == position.digest;
    if (has_report) indices.merge(link.subtree.get_indices());
    if (link.is_follower && link.status->reports_subtree)
      is_complete &= has_report && link.subtree.is_complete;
  }
  if (!is_complete && now < log_change_time_ + subtree_timeout)
    return log_change_time_ + subtree_timeout;
  LogReplica::Links links = replica_.get_links();
  links.subtree = {.digest = position.digest, .is_complete = is_complete};
  links.subtree.set_indices(indices);
  replica_.set_links(links);
  return is_complete ? no_timeout : now + following_probe_interval;
}

bool LogPeers::owes_subtree(ConnectionId connection, const Link& link) const {
  return connection == first_source_ && link.acknowledged_subtree != replica_.get_links().subtree;
}

bool LogPeers::is_following(TimePoint now, const Link& link) const {
  return link.is_source || !is_relay_ || !link.is_relay || !replica_.has_store_path() ||
         (link.is_outgoing && now < link.connect_time + new_link_duration);
}

bool LogPeers::is_followed(TimePoint now, const Link& link) {
  return link.status && link.status->is_following && now < link.heard_time + new_link_duration;
}

TimePoint LogPeers::get_probe_time(TimePoint now, const Link& link) const {
  if (link.unanswered_probe_count > 0)
    return link.probe_time + link.get_timeout(link.unanswered_probe_count - 1);
  const bool is_active = is_following(now, link) || link.has_more();
  return link.heard_time + (is_active ? following_probe_interval : idle_probe_interval);
}

// One download at a time, since most peers have the same commands.
void LogPeers::start_download(TimePoint now, ConnectionId connection, Link& link) {
  if (downloading_connection_ != 0 || link.download || link.missing_sequences.empty() ||
      now < link.download_retry_time)
    return;
  const bool has_other_download = replica_.get_links().download_count > int{is_downloading_};
  std::vector<CommandId> known_ids;
  for (const auto& [run, sequence] : link.missing_sequences) {
    if (known_ids.size() == LogRequest::max_id_count) break;
    const std::uint64_t known_sequence = log_.get_last_sequence(run);
    if (!has_other_download || sequence <= known_sequence + max_urgent_command_count)
      known_ids.push_back({run, known_sequence});
  }
  if (known_ids.empty()) return;
  downloading_connection_ = connection;
  link.download = Download{{++link.transfer_id, std::move(known_ids)}, now};
  send_control_message(transport_, connection, link.download->pages.make_request());
  update_time_ = std::min(update_time_, now + link.get_timeout(0));
}

void LogPeers::handle_page(TimePoint now, ConnectionId connection, Link& link, LogPage page) {
  if (!link.download || link.download->is_merging) return;
  Download& download = *link.download;
  const std::size_t page_count = download.pages.count_pages();
  const bool is_last_requested = download.pages.add_page(std::move(page));
  if (download.pages.count_pages() == page_count) return;
  link.heard_time = download.request_time = now;
  download.timeout_count = 0;
  if (download.pages.is_complete()) {
    download.is_merging = true;
    tasks_.start_task(merge_download(connection));
  } else if (is_last_requested) {
    send_control_message(transport_, connection, download.pages.make_request());
  }
}

Task<Status> LogPeers::merge_download(ConnectionId connection) {
  auto batches = links_.at(connection).download->pages.parse_batches();
  if (!batches) batches = std::vector<CommandBatch>();
  std::vector<RunId> runs;
  for (const CommandBatch& batch : *batches) runs.push_back(batch.first_id.run);
  const std::uint64_t change_count = log_.get_change_count();
  const auto results = co_await replica_.merge_batches(*std::move(batches), BatchTrust::Untrusted);
  update_time_ = last_time_;
  if (downloading_connection_ == connection) downloading_connection_ = 0;
  const auto entry = links_.find(connection);
  if (entry == links_.end()) co_return Status();
  Link& link = entry->second;
  link.download.reset();
  compare_logs(link);
  if (log_.get_change_count() == change_count && !link.missing_sequences.empty()) {
    link.download_retry_time = last_time_ + download_retry_interval;
    link.has_failed = true;
  }
  for (std::size_t index = 0; index < runs.size(); ++index) {
    if (results[index] || results[index].error().code == ErrorCode::Conflict) continue;
    // It counts as absent.
    link.missing_sequences.erase(runs[index]);
    link.has_failed = true;
  }
  co_return Status();
}

void LogPeers::set_downloading(bool is_downloading) {
  LogReplica::Links links = replica_.get_links();
  links.download_count += int{is_downloading} - int{std::exchange(is_downloading_, is_downloading)};
  replica_.set_links(links);
}

}  // namespace voxcast
