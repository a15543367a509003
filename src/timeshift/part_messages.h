#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/identity.h"
#include "protocol/message_codec.h"
#include "timeshift/packed_segment.h"

// How parts travel from archive nodes to relays, and from relays to viewers. A relay answers each
// request at once and keeps no state for it, so a viewer can continue a download on any relay.
namespace voxcast {

// For relays. Each comment gives the request and the response body.
namespace rewind_routes {
inline constexpr const char* prefix = "/rewind/";
inline constexpr const char* read_timeline = "/rewind/timeline";  // StageName -> the timeline.
inline constexpr const char* read_parts = "/rewind/parts";        // PartsQuery -> a part list.
}  // namespace rewind_routes

// A relay serves a stage's recording only this long after it requested the stage's timeline.
inline constexpr Duration timeline_lease_duration = 2s;
// An archive node answers with a timeline that it began to read up to this long ago.
inline constexpr Duration max_timeline_age = 250ms;

// Determines the bytes of a part.
struct PartKey {
  StageName stage;
  PartId id;
  std::vector<TimeRange> on_air_ranges;  // Of the segment. A later timeline may narrow them.
  bool operator==(const PartKey&) const = default;
  bool operator<(const PartKey& other) const { return get_fields(*this) < get_fields(other); }
  // The id comes first, since it alone decides nearly every comparison.
  static std::tuple<const PartId&, const StageName&, const std::vector<TimeRange>&> get_fields(
      const PartKey& self) {
    return {self.id, self.stage, self.on_air_ranges};
  }
  static auto get_fields(PartKey& self) {
    return std::tie(self.id, self.stage, self.on_air_ranges);
  }
};

// The order in which relays and archive nodes work on fetches. Without its head, a viewer stalls.
// A part is missed if a viewer has requested it, and otherwise read ahead.
enum class FetchPriority : std::uint8_t { MissedHead, HeadAhead, MissedDetail, DetailAhead };
constexpr FetchPriority get_max_value(FetchPriority) { return FetchPriority::DetailAhead; }

// Asks an archive node for parts of one segment.
struct PartsQuery {
  PartKey head_key;
  std::vector<std::uint32_t> part_indexes;  // In increasing order.
  FetchPriority priority = FetchPriority::MissedHead;
  static auto get_fields(auto& self) {
    return std::tie(self.head_key, self.part_indexes, self.priority);
  }
};

// A part list has each part's size in 32 bits, and its bytes. An empty part does not exist.
inline std::string serialize_part_list(std::span<const std::string_view> parts) {
  std::size_t list_size = 0;
  for (const std::string_view part : parts) list_size += sizeof(std::uint32_t) + part.size();
  std::string list;
  list.reserve(list_size);
  for (const std::string_view part : parts) {
    Bytes size_field;
    ByteWriter(size_field).write<std::uint32_t>(static_cast<std::uint32_t>(part.size()));
    list.append(as_string_view(size_field)).append(part);
  }
  return list;
}

// The results point into list. Returns nothing unless it has exactly part_count parts.
inline std::optional<std::vector<std::string_view>> parse_part_list(std::string_view list,
                                                                    std::size_t part_count) {
  ByteReader reader(as_byte_span(list));
  std::vector<std::string_view> parts(part_count);
  for (std::string_view& part : parts)
    part = as_string_view(reader.read_bytes(reader.read<std::uint32_t>()));
  if (!reader.is_complete()) return std::nullopt;
  return parts;
}

// The header of a MessageType::PartFragment message, which the fragment's bytes follow.
struct PartFragmentHeader {
  static constexpr std::size_t size = 14;

  std::uint32_t request_id = 0;
  std::uint8_t fragment_index = 0;  // Within the request.
  std::uint32_t part_size = 0;
  std::uint32_t part_hash = 0;  // Fragments with different hashes are of different versions.
};

inline constexpr std::uint32_t part_fragment_size =
    max_downlink_message_size - PartFragmentHeader::size;
inline constexpr std::uint32_t max_request_fragment_count = 32;

// Requests bytes of a part of the session's stage. The answer is a PartRefusal, or a fragment for
// each part_fragment_size bytes that the part has in that range, and at least one.
struct PartRequest {
  static constexpr MessageType type = MessageType::PartRequest;
  std::uint32_t request_id = 0;
  PartId id;
  std::uint32_t offset = 0;
  std::uint32_t size = 0;  // At most max_request_fragment_count fragments.
  static auto get_fields(auto& self) {
    return std::tie(self.request_id, self.id, self.offset, self.size);
  }
};

enum class PartRefusalCause : std::uint8_t {
  // Repeat the request after retry_delay.
  Fetching,
  RateLimited,
  ArchiveUnavailable,
  // Do not repeat it.
  NotFound,  // Not recorded, off air or deleted.
  Disabled,  // The stage lacks `rewind = true`.
};
constexpr PartRefusalCause get_max_value(PartRefusalCause) { return PartRefusalCause::Disabled; }

struct PartRefusal {
  static constexpr MessageType type = MessageType::PartRefusal;
  std::uint32_t request_id = 0;
  PartRefusalCause cause = PartRefusalCause::Fetching;
  Duration retry_delay{};
  static auto get_fields(auto& self) {
    return std::tie(self.request_id, self.cause, self.retry_delay);
  }
};

// Replaces the contents of output.
inline void serialize_fragment_header(const PartFragmentHeader& header, Bytes& output) {
  output.assign(1, static_cast<std::uint8_t>(MessageType::PartFragment));
  ByteWriter writer(output);
  writer.write<std::uint32_t>(header.request_id);
  writer.write<std::uint8_t>(header.fragment_index);
  writer.write<std::uint32_t>(header.part_size);
  writer.write<std::uint32_t>(header.part_hash);
}

inline std::optional<PartFragmentHeader> parse_fragment_header(ByteSpan message) {
  if (get_message_type(message) != MessageType::PartFragment ||
      message.size() < PartFragmentHeader::size)
    return std::nullopt;
  ByteReader reader(message.subspan(1));
  return PartFragmentHeader{reader.read<std::uint32_t>(), reader.read<std::uint8_t>(),
                            reader.read<std::uint32_t>(), reader.read<std::uint32_t>()};
}

}  // namespace voxcast
