#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/random.h"
#include "protocol/relay_changes.h"

namespace voxcast {

// Returns the host and port of an origin such as "https://relay.example.com".
Result<Address> parse_web_origin(std::string_view url);

// A load generator holds hundreds of these for each viewer, so names are reduced to numbers.
struct KnownRelay {
  const Address& get_address(TransportKind kind) const {
    const bool uses_web_port =
        kind == TransportKind::WebSocket && prefers_web_port && https_address;
    return uses_web_port ? *https_address : address;
  }
  // An initial address may differ from the one that its relay advertises.
  bool is_same_relay(const KnownRelay& other) const {
    return name_hash != 0 && other.name_hash != 0 ? name_hash == other.name_hash
                                                  : address == other.address;
  }

  Address address;
  // A network that blocks UDP may allow only port 443, so WebSocket attempts also use this.
  std::shared_ptr<const Address> https_address;
  bool prefers_web_port = true;             // Differs only in a session's copy.
  std::uint8_t failed_websocket_count = 0;  // Attempts since one connected; saturates.
  bool is_initial = false;                  // From ViewerOptions, and never removed.
  bool is_listed = false;                   // In the current pass over the relay list.
  // From a handshake until the viewer closes the session as a surplus one that answers.
  bool needs_retry = false;
  std::uint8_t region_index = 0;  // 0, like name_hash, until a relay has named this address.
  std::uint64_t name_hash = 0;
  TimePoint retry_time = TimePoint::min();  // It gets no handshake or request before this time.
  TimePoint backoff_end_time = TimePoint::min();  // Until then, it gets only urgent handshakes.
  // When a connection was last opened, by TransportKind.
  std::array<TimePoint, 2> attempt_times = {TimePoint::min(), TimePoint::min()};
};

// What relays have told a viewer about the cluster: a bounded sample of the relays, and the stages
// of its ticket.
class RelayDirectory {
 public:
  RelayDirectory(const std::vector<Address>& initial_addresses, bool uses_web_addresses,
                 std::uint64_t seed);

  // Names sender, which is a session's copy of its entry. Returns true if the next page is due.
  bool handle_relay_list(KnownRelay& sender, const RelayList& list);
  void handle_relay_changes(const RelayChanges& changes);
  void handle_stage_list(const StageList& list);
  // Adds or updates a relay. In a full sample, it replaces another. Returns null if contact has no
  // usable address.
  KnownRelay* add_contact(const RelayContact& contact);
  // Returns nothing unless the sample is complete, and older than the primary's directory_version.
  std::optional<RelayChangesRequest> make_changes_request(std::uint64_t directory_version) const;
  // Returns nothing if the sample is complete and the stages of directory_version have arrived.
  std::optional<DirectoryRequest> make_request(std::uint64_t directory_version);

  void clear_retry_times() {
    for (KnownRelay& relay : relays_) relay.retry_time = TimePoint::min();
  }
  KnownRelay* find_relay(const Address& address);
  // Call when relay has refused a handshake. The backoff is jittered, and doubles with each
  // refusal. From the second refusal on, it applies to all relays.
  void start_backoff(TimePoint now, KnownRelay& relay, Duration retry_delay);
  void reset_backoff() { refusal_count_ = 0; }
  void set_backoff_ignored(bool is_ignored) { ignores_backoff_ = is_ignored; }
  // Returns until when no relay gets a handshake.
  TimePoint get_backoff_end_time() const {
    return ignores_backoff_ || refusal_count_ < 2 ? TimePoint::min() : last_backoff_end_time_;
  }
  // True from a refusal until the next handshake is overdue.
  bool is_refused(TimePoint now) const {
    return !ignores_backoff_ && refusal_count_ > 0 && now < last_backoff_end_time_ + 1s;
  }
  bool is_available(TimePoint now, const KnownRelay& relay) const {
    return std::max(relay.retry_time, get_backoff_end_time()) <= now &&
           (ignores_backoff_ || relay.backoff_end_time <= now);
  }
  // Returns the least recently tried relay that satisfies is_eligible and is_available().
  KnownRelay* select_relay(TimePoint now, TransportKind kind, auto is_eligible) {
    const auto index = static_cast<std::size_t>(kind);
    KnownRelay* best = nullptr;
    for (KnownRelay& relay : relays_) {
      if (best && best->attempt_times[index] <= relay.attempt_times[index]) continue;
      if (is_available(now, relay) && is_eligible(relay)) best = &relay;
    }
    return best;
  }

  void add_round_trip_time(const KnownRelay& relay, Duration round_trip_time);
  // Returns the shortest round trip so far to any relay of the same region.
  std::optional<Duration> get_round_trip_time(const KnownRelay& relay) const {
    return regions_[relay.region_index].round_trip_time;
  }
  // The home region is the one with the shortest round trip.
  bool is_in_home_region(const KnownRelay& relay) const {
    return relay.region_index == home_region_index_;
  }
  std::size_t count_relays() const { return relays_.size(); }
  bool has_several_regions() const { return regions_.size() > 2; }
  const std::vector<StageListEntry>& get_stages() const { return stages_; }

 private:
  struct Region {
    std::string name;
    std::optional<Duration> round_trip_time;
  };

  void set_identity(KnownRelay& relay, const RelayContact& contact);
  void restart_sample();
  KnownRelay& select_replaced_relay();
  std::span<KnownRelay> get_learned_relays() { return std::span(relays_).subspan(initial_count_); }

  // The initial addresses, and then the others in a random order, so that viewers spread evenly.
  std::vector<KnownRelay> relays_;
  std::size_t initial_count_;
  std::vector<Region> regions_{1};  // The first stands for an unknown region.
  std::uint8_t home_region_index_ = 0;
  bool uses_web_addresses_;
  bool ignores_backoff_ = false;
  int refusal_count_ = 0;  // Of handshakes, since one connected; saturates.
  TimePoint last_backoff_end_time_ = TimePoint::min();
  Random random_;
  std::optional<std::uint32_t> relay_hash_;
  std::optional<std::uint32_t> next_relay_index_;  // Absent once that version is complete.
  std::size_t sample_size_ = 0;  // Of the complete sample, including relays without an address.
  std::uint64_t page_sender_hash_ = 0;  // The name_hash of the relay that sent the last page.
  std::optional<std::uint32_t> stage_hash_;
  std::vector<StageListEntry> stages_;
  StageList partial_stage_list_;
};

}  // namespace voxcast
