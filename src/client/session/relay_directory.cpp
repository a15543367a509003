#include "client/session/relay_directory.h"

#include <algorithm>

namespace voxcast {
namespace {

// Three relay lists. With 3/4 of all relays lost, the chance that none of these is left is 10^-6.
constexpr std::size_t max_learned_relay_count = 48;

}  // namespace

Result<Address> parse_web_origin(std::string_view url) {
  const bool is_secure = url.starts_with("https://");
  if (!is_secure && !url.starts_with("http://")) {
    return make_error(ErrorCode::InvalidInput,
                      "url \"" + std::string(url) + "\" must start with http:// or https://");
  }
  url.remove_prefix(url.find("//") + 2);
  std::string authority(url.substr(0, url.find('/')));
  if (authority.ends_with(']') || authority.find(':') == std::string::npos) {
    authority += is_secure ? ":443" : ":80";
  }
  return parse_address(authority);
}

RelayDirectory::RelayDirectory(const std::vector<Address>& initial_addresses,
                               bool uses_web_addresses)
    : initial_relay_count_(initial_addresses.size()), uses_web_addresses_(uses_web_addresses) {
  for (const Address& address : initial_addresses) relays_.push_back({.address = address});
}

void RelayDirectory::handle_relay_list(const Address& sender_address, const RelayList& list) {
  relay_list_version_ = list.directory_version;
  if (KnownRelay* sender = find_relay(sender_address)) {
    sender->name = list.sender.name;
    sender->region = list.sender.region;
  }
  for (const RelayContact& contact : list.other_relays) add_contact(contact);
  rank_regions();
}

void RelayDirectory::handle_stage_list(const StageList& list) {
  std::vector<StageListEntry>& received = partial_stage_list_.stages;
  if (list.first_index == 0) {
    partial_stage_list_ = list;
  } else if (list.directory_version == partial_stage_list_.directory_version &&
             list.first_index == received.size()) {
    received.insert(received.end(), list.stages.begin(), list.stages.end());
  } else {
    return;
  }
  if (received.size() != list.total_count) return;
  stages_ = std::exchange(received, {});
  stage_list_version_ = list.directory_version;
}

KnownRelay* RelayDirectory::add_contact(const RelayContact& contact) {
  const Result<Address> address =
      uses_web_addresses_ ? parse_web_origin(contact.web_url) : contact.address;
  if (!address) return nullptr;
  KnownRelay* relay = find_relay(*address);
  if (!relay) {
    if (relays_.size() == initial_relay_count_ + max_learned_relay_count) {
      relays_.erase(relays_.begin() + static_cast<std::ptrdiff_t>(initial_relay_count_));
    }
    relays_.push_back({.address = *address});
    relay = &relays_.back();
  }
  relay->name = contact.name;
  relay->region = contact.region;
  return relay;
}

bool RelayDirectory::has_version(std::uint32_t version) const {
  return relay_list_version_ == version && stage_list_version_ == version;
}

KnownRelay* RelayDirectory::find_relay(const Address& address) {
  const auto relay = std::ranges::find(relays_, address, &KnownRelay::address);
  return relay == relays_.end() ? nullptr : &*relay;
}

void RelayDirectory::add_round_trip_time(const KnownRelay& relay, Duration round_trip_time) {
  if (relay.name.empty()) return;
  Duration& shortest = round_trip_times_.try_emplace(relay.region, Duration::max()).first->second;
  if (round_trip_time >= shortest) return;
  shortest = round_trip_time;
  rank_regions();
}

void RelayDirectory::rank_regions() {
  std::multimap<Duration, std::string> ranking;
  for (const auto& [region, round_trip_time] : round_trip_times_)
    ranking.emplace(round_trip_time, region);
  if (!ranking.empty()) home_region_ = ranking.begin()->second;
  if (ranking.size() < 2) return;
  const auto& [round_trip_time, region] = *std::next(ranking.begin());
  const bool has_unmeasured_region = std::ranges::any_of(relays_, [&](const KnownRelay& relay) {
    return !relay.name.empty() && !round_trip_times_.contains(relay.region);
  });
  fallback_region_ = region;
  if (round_trip_time > distant_round_trip_time && has_unmeasured_region) fallback_region_.reset();
}

RegionClass RelayDirectory::classify_region(const KnownRelay& relay) const {
  if (is_in_home_region(relay)) return RegionClass::Home;
  const bool is_fallback = fallback_region_ ? relay.region == *fallback_region_
                                            : !round_trip_times_.contains(relay.region);
  return is_fallback ? RegionClass::Fallback : RegionClass::Other;
}

bool RelayDirectory::has_remote_relay() const {
  return std::ranges::any_of(relays_, [&](const KnownRelay& relay) {
    return !relay.name.empty() && relay.region != home_region_;
  });
}

}  // namespace voxcast
