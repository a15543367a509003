#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/viewer_messages.h"

namespace voxcast {

// Returns the host and port of an origin such as "https://relay.example.com".
Result<Address> parse_web_origin(std::string_view url);

struct KnownRelay {
  Address address;
  NodeName name;  // Empty, like region, until a relay has named this address.
  std::string region;
  TimePoint retry_time = TimePoint::min();  // No connection is opened before this time.
  // When a connection was last opened, by TransportKind.
  std::array<TimePoint, 2> attempt_times = {TimePoint::min(), TimePoint::min()};
};

// Frames from a relay at a longer round trip may be too old to display.
inline constexpr Duration distant_round_trip_time = 150ms;

enum class RegionClass : std::uint8_t {
  Home,  // The region with the shortest round trip so far.
  // The nearest other region. While that is distant or unknown, every region not yet measured.
  Fallback,
  Other,
};

// What relays have told a viewer about the cluster: other relays, and the stages of its ticket.
class RelayDirectory {
 public:
  RelayDirectory(const std::vector<Address>& initial_addresses, bool uses_web_addresses);

  // sender_address is the address at which this viewer reached the sender.
  void handle_relay_list(const Address& sender_address, const RelayList& list);
  void handle_stage_list(const StageList& list);
  // Adds or updates a relay. Returns null if contact has no usable address.
  KnownRelay* add_contact(const RelayContact& contact);
  // True if the relay list and the whole stage list of this version have arrived.
  bool has_version(std::uint32_t version) const;

  KnownRelay* find_relay(const Address& address);
  // Returns the least recently tried relay that satisfies is_eligible and is not backed off.
  template <typename Predicate>
  KnownRelay* select_relay(TimePoint now, TransportKind kind, Predicate is_eligible) {
    const auto index = static_cast<std::size_t>(kind);
    KnownRelay* best = nullptr;
    for (KnownRelay& relay : relays_) {
      if (best && best->attempt_times[index] <= relay.attempt_times[index]) continue;
      if (relay.retry_time <= now && is_eligible(relay)) best = &relay;
    }
    return best;
  }

  void add_round_trip_time(const KnownRelay& relay, Duration round_trip_time);
  RegionClass classify_region(const KnownRelay& relay) const;
  bool is_in_home_region(const KnownRelay& relay) const {
    return !relay.name.empty() && relay.region == home_region_;
  }
  bool has_remote_relay() const;
  // False while RegionClass::Fallback stands for the regions not yet measured.
  bool has_fallback_region() const { return fallback_region_.has_value(); }
  const std::vector<StageListEntry>& get_stages() const { return stages_; }

 private:
  void rank_regions();

  std::vector<KnownRelay> relays_;  // The initial addresses come first and are never evicted.
  std::size_t initial_relay_count_;
  bool uses_web_addresses_;
  std::map<std::string, Duration> round_trip_times_;  // The shortest of each region.
  std::string home_region_;
  std::optional<std::string> fallback_region_;  // Absent while unmeasured regions are preferred.
  std::optional<std::uint32_t> relay_list_version_;
  std::optional<std::uint32_t> stage_list_version_;
  std::vector<StageListEntry> stages_;
  StageList partial_stage_list_;
};

}  // namespace voxcast
