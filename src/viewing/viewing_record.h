#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "core/identity.h"
#include "core/time.h"
#include "protocol/playback_totals.h"

// What relays record about viewers, and how it travels. See docs/reports.md.
namespace voxcast {

// The values are stored in viewings.sqlite, and must not change.
enum class ViewingEnd : std::uint8_t {
  None = 0,  // It goes on, or the relay has failed.
  Left = 1,
  Silent = 2,
  Moved = 3,  // To another relay or stage.
  ShowEnded = 4,
  TicketExpired = 5,
  TicketRevoked = 6,
  TicketInUse = 7,
  // The first relay that the viewer asked has not admitted it.
  RefusedAsFull = 8,
  RefusedAsTooFar = 9,
};
constexpr ViewingEnd get_max_value(ViewingEnd) { return ViewingEnd::RefusedAsTooFar; }
constexpr bool is_refusal(ViewingEnd end) { return end >= ViewingEnd::RefusedAsFull; }

struct ShowKey {
  StageName stage;
  ClusterTime boundary_time;  // ShowBoundary::end_time during the show.
  auto operator<=>(const ShowKey&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.stage, self.boundary_time); }
};

// One viewer's time with one show on one relay, either live or time-shifted. A viewing has several
// if that changes.
struct ViewingRecord {
  // source_id and sequence_number identify the record. source_id is random for each run of a
  // relay's thread.
  std::uint64_t source_id = 0;
  std::uint64_t sequence_number = 0;
  std::uint64_t version = 0;  // The highest one replaces the others.
  ShowKey show;
  std::string ticket_id;
  std::uint64_t viewer_id = 0;
  bool is_crew = false;
  bool is_time_shifted = false;
  // relay and region are empty in an upload; the collector fills them in.
  NodeName relay;
  std::string region;
  ClusterTime start_time;
  ClusterTime end_time;  // When the relay last heard the viewer.
  ViewingEnd end = ViewingEnd::None;
  std::uint64_t sent_size = 0;  // Media bytes on the wire.
  PlaybackTotals playback;      // As the viewer reports it.
  bool operator==(const ViewingRecord&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.source_id, self.sequence_number, self.version, self.show, self.ticket_id,
                    self.viewer_id, self.is_crew, self.is_time_shifted, self.relay, self.region,
                    self.start_time, self.end_time, self.end, self.sent_size, self.playback);
  }
};

// What one thread of a relay has recorded. Each string is a series of serialized ViewingRecords.
struct ViewingSnapshot {
  static constexpr Duration interval = 2s;

  std::size_t shard_index = 0;
  std::string open_records;   // All of them, so they replace those of the previous snapshot.
  std::string ended_records;  // Since the previous snapshot.
};

struct StoredShow {
  ShowKey key;
  ClusterTime start_time, end_time;  // Of its earliest and its latest record.
  bool operator==(const StoredShow&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.key, self.start_time, self.end_time); }
};

// Selects the records of ticket_id, or of show if that is empty.
struct ViewingQuery {
  static constexpr std::size_t page_record_count = 10'000;  // Only the last page has fewer.

  std::string ticket_id;
  ShowKey show;
  std::optional<ViewingRecord> last_record;  // Of the previous page.
  static auto get_fields(auto& self) {
    return std::tie(self.ticket_id, self.show, self.last_record);
  }
};

// Bodies are in the form of serialize_fields().
namespace viewing_routes {
// For relays. The request is the relay's region, followed by ViewingRecords.
inline constexpr const char* add_records = "/viewings/add";
// For operators and archive nodes. Returns a vector of StoredShow.
inline constexpr const char* list_shows = "/viewings/shows";
// For operators and archive nodes. Takes a ViewingQuery, and returns a vector of ViewingRecord.
inline constexpr const char* find_records = "/viewings/find";
}  // namespace viewing_routes

}  // namespace voxcast
