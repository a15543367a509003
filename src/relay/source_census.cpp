#include "relay/source_census.h"

#include <algorithm>
#include <functional>
#include <string_view>
#include <utility>

#include "core/random.h"

namespace voxcast {
namespace {

constexpr std::size_t max_census_relay_count = 8000;  // A report fits one datagram.
constexpr Duration start_delay = 100ms;               // Exceeds the start of most subscriptions.
constexpr Duration report_interval = 250ms;           // Without a change.
constexpr Duration report_lifetime = 800ms;           // Tolerates the loss of two reports.
constexpr Duration link_lifetime = 1500ms;            // An idle subscription repeats each second.
// While a census still grows, the missing relays are mostly those whose reports are in flight.
constexpr Duration settling_delay = 150ms;

bool contains_relay(const std::vector<std::uint8_t>& bitmap, std::size_t index) {
  return (bitmap[index / 8] >> index % 8 & 1) != 0;
}

bool has_grown(const std::vector<std::uint8_t>& previous, const std::vector<std::uint8_t>& next) {
  return !std::ranges::equal(previous, next, [](int previous_bits, int next_bits) {
    return (next_bits & ~previous_bits) == 0;
  });
}

}  // namespace

void SourceCensus::set_membership(const Membership& membership, const NodeName& own_name) {
  relays_.clear();
  own_index_.reset();
  Random hash(0);
  for (const NodeRecord& node : membership.nodes) {
    if (node.role != Role::Relay) continue;
    if (node.name == own_name) own_index_ = relays_.size();
    relays_.push_back(&node);
    hash = hash.derive_stream(node.name);
  }
  if (relays_.size() < min_census_relay_count || relays_.size() > max_census_relay_count)
    own_index_.reset();
  const std::uint64_t relay_list_hash = hash.draw_bits();
  if (std::exchange(relay_list_hash_, relay_list_hash) == relay_list_hash) return;
  for (auto& [connection, link] : links_) link = {link.is_parent, link.contact_time};
  census_.clear();
}

void SourceCensus::record_contact(TimePoint now, ConnectionId connection, bool is_parent) {
  if (!own_index_) return;
  Link& link = links_[connection];
  link.is_parent = is_parent;
  link.contact_time = now;
}

void SourceCensus::handle_report(TimePoint now, ConnectionId connection,
                                 const CensusReport& report) {
  const auto link = links_.find(connection);
  const std::size_t size = report.sourceless_relays.size();
  if (link == links_.end() || report.relay_list_hash != relay_list_hash_ ||
      (size != 0 && size != (relays_.size() + 7) / 8)) {
    return;
  }
  link->second.received = report.sourceless_relays;
  link->second.receive_time = now;
}

bool SourceCensus::update_census(TimePoint now, std::optional<bool> has_frames) {
  std::erase_if(
      links_, [&](const auto& entry) { return now >= entry.second.contact_time + link_lifetime; });
  bool has_sourceless_parent = false;
  for (auto& [connection, link] : links_) {
    if (now >= link.receive_time + report_lifetime) link.received.clear();
    has_sourceless_parent |= link.is_parent && !link.received.empty();
  }
  loss_time_ = has_frames == false ? std::optional(loss_time_.value_or(now)) : std::nullopt;
  const bool is_sourceless =
      has_frames ? loss_time_ && now >= *loss_time_ + start_delay : has_sourceless_parent;

  Bitmap bitmap;
  if (own_index_ && is_sourceless) {
    bitmap.resize((relays_.size() + 7) / 8);
    bitmap[*own_index_ / 8] = static_cast<std::uint8_t>(1 << *own_index_ % 8);
    merge_reports(false, bitmap);
  }
  send_reports(now, true, bitmap);
  merge_reports(true, bitmap);
  send_reports(now, false, bitmap);

  if (bitmap.empty()) {
    census_.clear();
    candidate_update_time_ = no_timeout;
    return !std::exchange(candidates_, {}).empty();
  }
  if (bitmap != census_) {
    candidate_update_time_ = has_grown(census_, bitmap)
                                 ? now + settling_delay
                                 : std::min(candidate_update_time_, now + settling_delay);
    census_ = std::move(bitmap);
  }
  if (now < candidate_update_time_) return false;
  candidate_update_time_ = no_timeout;
  const std::vector<RelayContact> previous = std::exchange(candidates_, list_missing_relays());
  return !std::ranges::equal(previous, candidates_, {}, &RelayContact::name, &RelayContact::name);
}

void SourceCensus::merge_reports(bool from_parents, Bitmap& bitmap) const {
  for (const auto& [connection, link] : links_) {
    if (link.is_parent == from_parents && link.received.size() == bitmap.size())
      std::ranges::transform(bitmap, link.received, bitmap.begin(), std::bit_or<std::uint8_t>());
  }
}

void SourceCensus::send_reports(TimePoint now, bool to_parents, const Bitmap& bitmap) {
  for (auto& [connection, link] : links_) {
    if (link.is_parent != to_parents) continue;
    if (link.sent == bitmap && (bitmap.empty() || now < link.send_time + report_interval)) continue;
    link.sent = bitmap;
    link.send_time = now;
    send_control_message(transport_, connection, CensusReport{relay_list_hash_, bitmap});
  }
}

// Of a region that is mostly missing, the census says no more than a random draw.
std::vector<RelayContact> SourceCensus::list_missing_relays() const {
  std::map<std::string_view, int> majorities;
  for (std::size_t index = 0; index < relays_.size(); ++index)
    majorities[relays_[index]->region] += contains_relay(census_, index) ? 1 : -1;
  std::vector<RelayContact> contacts;
  for (std::size_t index = 0; index < relays_.size(); ++index) {
    const NodeRecord& relay = *relays_[index];
    if (!contains_relay(census_, index) && majorities[relay.region] >= 0)
      contacts.push_back({relay.name, relay.region, relay.address, relay.web_url});
  }
  return contacts;
}

}  // namespace voxcast
