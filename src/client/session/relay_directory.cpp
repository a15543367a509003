#include "client/session/relay_directory.h"

#include <algorithm>
#include <utility>

#include "protocol/handshake_claim.h"
#include "transport/connection_limits.h"

namespace voxcast {
namespace {

constexpr std::size_t max_relay_count = 1024;
constexpr Duration min_backoff = 100ms;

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
    : uses_web_addresses_(uses_web_addresses), random_(Random(seed).derive_stream("directory")) {
  for (const Address& address : initial_addresses) {
    relays_.push_back({.address = address, .is_initial = true});
  }
}

bool RelayDirectory::handle_relay_list(KnownRelay& sender, const RelayList& list) {
  set_identity(sender, list.sender);
  if (KnownRelay* entry = find_relay(sender.address)) set_identity(*entry, list.sender);
  const std::size_t previous_count = relays_.size();
  for (const RelayContact& contact : list.other_relays) add_contact(contact);
  // Unlike a sample, a page has the same order for every viewer.
  if (list.page && relays_.size() > previous_count) {
    std::span learned(std::ranges::find(relays_, false, &KnownRelay::is_initial), relays_.end());
    random_.shuffle_range(learned);
  }
  if (!list.page || get_relay_hash(list.directory_version) != relay_hash_ ||
      list.page->first_index != next_relay_index_) {
    return false;
  }
  // Each relay lists the others in its own order.
  if (std::exchange(page_sender_hash_, sender.name_hash) != sender.name_hash &&
      list.page->first_index > 0) {
    next_relay_index_ = 0;
    return true;
  }
  *next_relay_index_ += static_cast<std::uint32_t>(list.other_relays.size());
  if (!list.page->is_last) return true;
  next_relay_index_.reset();
  std::erase_if(relays_,
                [](const KnownRelay& relay) { return !relay.is_listed && !relay.is_initial; });
  return false;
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
    if (relays_.size() >= max_relay_count) relays_.pop_back();
    relays_.push_back({.address = *address});
    relay = &relays_.back();
  }
  set_identity(*relay, contact);
  if (contact.web_url.starts_with("https://")) {
    if (const Result<Address> https_address = parse_web_origin(contact.web_url)) {
      relay->https_address = std::make_shared<Address>(*https_address);
    }
  }
  return relay;
}

std::optional<DirectoryRequest> RelayDirectory::make_request(std::uint64_t directory_version) {
  const std::uint32_t relay_hash = get_relay_hash(directory_version);
  if (std::exchange(relay_hash_, relay_hash) != relay_hash) {
    next_relay_index_ = 0;
    for (KnownRelay& relay : relays_) relay.is_listed = false;
  }
  if (!next_relay_index_ && stage_list_version_ == directory_version) return std::nullopt;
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
