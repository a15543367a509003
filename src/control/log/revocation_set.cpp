#include "control/log/revocation_set.h"

#include <algorithm>

namespace voxcast {

void RevocationSet::add_revocations(std::span<const Revocation> revocations) {
  const std::lock_guard lock(mutex_);
  for (const auto& [ticket_id, expiry_time] : revocations) {
    Duration& stored_time = expiry_times_[ticket_id];
    stored_time = std::max(stored_time, expiry_time.value_or(Duration::max()));
  }
  if (expiry_horizon_ > 0us) erase_expired_entries(2 * revocations.size());
  ++version_;
}

void RevocationSet::raise_expiry_horizon(Duration expiry_horizon) {
  const std::lock_guard lock(mutex_);
  expiry_horizon_ = std::max(expiry_horizon_, expiry_horizon);
  ++version_;
}

// A few at a time, since a scan of the whole set would stall a relay.
void RevocationSet::erase_expired_entries(std::size_t visit_count) {
  auto entry = expiry_times_.lower_bound(next_visited_id_);
  for (; visit_count > 0 && entry != expiry_times_.end(); --visit_count)
    entry = entry->second <= expiry_horizon_ ? expiry_times_.erase(entry) : std::next(entry);
  next_visited_id_ = entry == expiry_times_.end() ? "" : entry->first;
}

bool RevocationSet::contains_ticket(std::string_view ticket_id) const {
  return refuses_ticket(ticket_id, 0us);
}

bool RevocationSet::refuses_ticket(std::string_view ticket_id, Duration ticket_expiry_time) const {
  const std::lock_guard lock(mutex_);
  if (ticket_expiry_time > 0us && ticket_expiry_time <= expiry_horizon_ - revocation_retention)
    return true;
  const auto entry = expiry_times_.find(ticket_id);
  return entry != expiry_times_.end() && entry->second > expiry_horizon_;
}

bool RevocationSet::contains_revocation(const Revocation& revocation) const {
  const std::lock_guard lock(mutex_);
  const auto entry = expiry_times_.find(revocation.ticket_id);
  return revocation.expiry_time.value_or(Duration::max()) <=
         std::max(expiry_horizon_, entry == expiry_times_.end() ? 0us : entry->second);
}

Duration RevocationSet::get_expiry_horizon() const {
  const std::lock_guard lock(mutex_);
  return expiry_horizon_;
}

std::size_t RevocationSet::count_revocations() const {
  const std::lock_guard lock(mutex_);
  return expiry_times_.size();
}

std::uint64_t RevocationSet::get_version() const {
  const std::lock_guard lock(mutex_);
  return version_;
}

std::vector<Revocation> RevocationSet::list_revocations() const {
  const std::lock_guard lock(mutex_);
  std::vector<Revocation> revocations;
  for (const auto& [ticket_id, expiry_time] : expiry_times_) {
    if (expiry_time <= expiry_horizon_) continue;
    revocations.push_back({ticket_id});
    if (expiry_time != Duration::max()) revocations.back().expiry_time = expiry_time;
  }
  return revocations;
}

std::vector<Command> make_revocation_commands(std::span<const Revocation> revocations) {
  constexpr std::size_t max_revocation_count = 100;
  std::vector<Command> commands;
  while (!revocations.empty()) {
    const auto part = revocations.first(std::min(revocations.size(), max_revocation_count));
    commands.push_back({.key = {CommandKind::Revocation},
                        .payload = serialize_fields(std::vector(part.begin(), part.end()))});
    revocations = revocations.subspan(part.size());
  }
  return commands;
}

}  // namespace voxcast
