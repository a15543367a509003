#include "client/session/relay_directory.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "protocol/handshake_claim.h"
#include "transport/connection_limits.h"

namespace voxcast {
namespace {

constexpr std::size_t max_learned_relay_count = max_relay_sample_size + 1;  // With the sender.
constexpr Duration min_backoff = 100ms;

std::uint32_t get_stage_hash(std::uint64_t directory_version) {
  return static_cast<std::uint32_t>(directory_version >> 32);
}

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
                               bool uses_web_addresses, std::uint64_t seed)
    : initial_count_(initial_addresses.size()),
      uses_web_addresses_(uses_web_addresses),
      random_(Random(seed).derive_stream("directory")) {
  for (const Address& address : initial_addresses) {
    relays_.push_back({.address = address, .is_initial = true});
  }
}

bool RelayDirectory::handle_relay_list(KnownRelay& sender, const RelayList& list) {
  set_identity(sender, list.sender);
  if (KnownRelay* entry = find_relay(sender.address)) set_identity(*entry, list.sender);
  const std::size_t previous_count = relays_.size();
  for (const RelayContact& contact : list.other_relays) add_contact(contact);
  // A page has the order of the membership.
  if (list.page && relays_.size() > previous_count) random_.shuffle_range(get_learned_relays());
  if (!list.page || get_relay_hash(list.directory_version) != relay_hash_ ||
      list.page->first_index != next_relay_index_) {
    return false;
  }
  // Each relay draws its own sample.
  if (std::exchange(page_sender_hash_, sender.name_hash) != sender.name_hash &&
      list.page->first_index > 0) {
    next_relay_index_ = 0;
    return true;
  }
  *next_relay_index_ += static_cast<std::uint32_t>(list.other_relays.size());
  if (!list.page->is_last) return true;
  sample_size_ = *next_relay_index_;
  next_relay_index_.reset();
  std::erase_if(relays_,
                [](const KnownRelay& relay) { return !relay.is_listed && !relay.is_initial; });
  return false;
}

void RelayDirectory::handle_relay_changes(const RelayChanges& changes) {
  if (next_relay_index_ || changes.known_relay_hash != relay_hash_) return;
  if (!changes.relay_hash) return restart_sample();
  relay_hash_ = changes.relay_hash;
  const auto is_removed = [&](const KnownRelay& relay) {
    return std::ranges::count(changes.removed_name_hashes, relay.name_hash) > 0;
  };
  const auto removed_count = static_cast<std::size_t>(std::ranges::count_if(relays_, is_removed));
  std::erase_if(relays_,
                [&](const KnownRelay& relay) { return !relay.is_initial && is_removed(relay); });
  for (const RelayContact& contact : changes.added_relays) add_contact(contact);
  if (!changes.added_relays.empty()) random_.shuffle_range(get_learned_relays());

  sample_size_ -= std::min(sample_size_, removed_count);
  sample_size_ = std::min(sample_size_ + changes.added_relays.size(), max_relay_sample_size);
  // Removals deplete a sample. If the cluster is smaller than a sample, every relay must be known.
  const std::size_t tolerated_count =
      changes.sample_size < max_relay_sample_size ? 0 : max_relay_sample_size / 8;
  if (sample_size_ + tolerated_count < changes.sample_size) restart_sample();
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
  stage_hash_ = get_stage_hash(list.directory_version);
}

KnownRelay* RelayDirectory::add_contact(const RelayContact& contact) {
  const Result<Address> address =
      uses_web_addresses_ ? parse_web_origin(contact.web_url) : contact.address;
  if (!address) return nullptr;
  KnownRelay* relay = find_relay(*address);
  if (!relay) {
    relay = get_learned_relays().size() < max_learned_relay_count ? &relays_.emplace_back()
                                                                  : &select_replaced_relay();
    *relay = {.address = *address};
  }
  set_identity(*relay, contact);
  if (contact.web_url.starts_with("https://")) {
    if (const Result<Address> https_address = parse_web_origin(contact.web_url)) {
      relay->https_address = std::make_shared<Address>(*https_address);
    }
  }
  return relay;
}

// Prefers a relay of the previous sample, then one that has not been tried, then the region that is
// furthest above its share. The home region's share is half of the sample.
KnownRelay& RelayDirectory::select_replaced_relay() {
  const std::span<KnownRelay> relays = get_learned_relays();
  std::vector<std::size_t> weights(regions_.size());
  const std::size_t remote_weight = std::max<std::size_t>(regions_.size(), 3) - 2;
  for (const KnownRelay& relay : relays)
    weights[relay.region_index] += is_in_home_region(relay) ? 1 : remote_weight;
  const auto get_priority = [&](const KnownRelay& relay) {
    return std::tuple(!relay.is_listed, !relay.needs_retry, weights[relay.region_index]);
  };
  const auto first_index = static_cast<std::size_t>(random_.draw_index(relays.size()));
  KnownRelay* replaced = &relays[first_index];
  for (std::size_t offset = 1; offset < relays.size(); ++offset) {
    KnownRelay& relay = relays[(first_index + offset) % relays.size()];
    if (get_priority(relay) > get_priority(*replaced)) replaced = &relay;
  }
  return *replaced;
}

void RelayDirectory::restart_sample() {
  next_relay_index_ = 0;
  for (KnownRelay& relay : relays_) relay.is_listed = false;
}

std::optional<RelayChangesRequest> RelayDirectory::make_changes_request(
    std::uint64_t directory_version) const {
  if (!relay_hash_ || next_relay_index_ || relay_hash_ == get_relay_hash(directory_version))
    return std::nullopt;
  return RelayChangesRequest{*relay_hash_};
}

std::optional<DirectoryRequest> RelayDirectory::make_request(std::uint64_t directory_version) {
  const std::uint32_t relay_hash = get_relay_hash(directory_version);
  const bool is_complete = relay_hash_ && !next_relay_index_;
  if (!is_complete && std::exchange(relay_hash_, relay_hash) != relay_hash) restart_sample();
  if (is_complete && stage_hash_ == get_stage_hash(directory_version)) return std::nullopt;
  return DirectoryRequest{next_relay_index_.value_or(DirectoryRequest::only_stages)};
}

KnownRelay* RelayDirectory::find_relay(const Address& address) {
  const auto relay = std::ranges::find(relays_, address, &KnownRelay::address);
  return relay == relays_.end() ? nullptr : &*relay;
}

void RelayDirectory::start_backoff(TimePoint now, KnownRelay& relay, Duration retry_delay) {
  // Another handshake of the same step has started it.
  if (now < get_backoff_end_time()) return;
  const Duration mean_delay =
      std::min(std::max(retry_delay, min_backoff) * (1 << std::max(refusal_count_ - 1, 0)),
               max_handshake_retry_delay);
  if (mean_delay < max_handshake_retry_delay || refusal_count_ < 2) ++refusal_count_;
  last_backoff_end_time_ = relay.backoff_end_time =
      now + from_seconds(to_seconds(mean_delay) * random_.draw_uniform(0.5, 1.5));
}

void RelayDirectory::add_round_trip_time(const KnownRelay& relay, Duration round_trip_time) {
  if (relay.region_index == 0) return;
  if (round_trip_time < regions_[home_region_index_].round_trip_time.value_or(Duration::max())) {
    home_region_index_ = relay.region_index;
  }
  std::optional<Duration>& shortest = regions_[relay.region_index].round_trip_time;
  shortest = std::min(shortest.value_or(round_trip_time), round_trip_time);
}

void RelayDirectory::set_identity(KnownRelay& relay, const RelayContact& contact) {
  relay.name_hash = hash_relay_name(contact.name);
  relay.is_listed = true;
  const auto region =
      std::ranges::find(regions_.begin() + 1, regions_.end(), contact.region, &Region::name);
  if (region - regions_.begin() > UINT8_MAX) return;
  relay.region_index = static_cast<std::uint8_t>(region - regions_.begin());
  if (region == regions_.end()) regions_.push_back({.name = contact.region});
}

}  // namespace voxcast
