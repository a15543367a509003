#include "security/resume_grant_codec.h"

#include "core/byte_reader.h"
#include "core/byte_writer.h"

namespace voxcast {
namespace {

// Tokens of protocol version 2 have the same key, and start with 64 random bits.
constexpr std::uint64_t format_version = 3;
constexpr std::uint64_t max_unix_time_s = std::uint64_t{1} << 40;

}  // namespace

Bytes serialize_resume_grant(const ResumeGrant& grant) {
  Bytes payload;
  ByteWriter writer(payload);
  writer.write<std::uint64_t>(format_version);
  writer.write<std::uint64_t>(grant.viewer_id);
  for (const ClusterTime time : {grant.admission_time, grant.claim_time, grant.ticket_expiry_time})
    writer.write<std::int64_t>(time.time_since_epoch().count());
  writer.write<std::uint8_t>(grant.ticket.is_crew);
  writer.write_varint(grant.ticket.seat_count);
  writer.write_string(grant.ticket.id);
  writer.write_varint(grant.ticket.stages.size());
  for (const StageName& stage : grant.ticket.stages) writer.write_string(stage);
  writer.write_varint(static_cast<std::uint64_t>(
      std::chrono::floor<std::chrono::seconds>(grant.ticket_expiry_unix_time).count()));
  writer.write_string(grant.home_relay);
  writer.write_varint(grant.ticket.max_kbps);
  for (const std::uint32_t id : grant.show_ids) writer.write_varint(id);
  return payload;
}

Result<ResumeGrant> parse_resume_grant(ByteSpan payload) {
  ByteReader reader(payload);
  if (reader.read<std::uint64_t>() != format_version) reader.set_failed();
  ResumeGrant grant{.viewer_id = reader.read<std::uint64_t>()};
  for (ClusterTime* time : {&grant.admission_time, &grant.claim_time, &grant.ticket_expiry_time})
    *time = ClusterTime(Duration(reader.read<std::int64_t>()));
  grant.ticket.is_crew = reader.read<std::uint8_t>() != 0;
  grant.ticket.seat_count = reader.read_varint<std::uint32_t>();
  grant.ticket.id = reader.read_string();
  grant.ticket.stages.resize(reader.read_varint<std::size_t>(reader.get_remaining_size()));
  for (StageName& stage : grant.ticket.stages) stage = reader.read_string();
  if (reader.get_remaining_size() > 0)
    grant.ticket_expiry_unix_time =
        std::chrono::seconds(reader.read_varint<std::uint64_t>(max_unix_time_s));
  if (reader.get_remaining_size() > 0) grant.home_relay = reader.read_string();
  if (reader.get_remaining_size() > 0) grant.ticket.max_kbps = reader.read_varint<std::uint32_t>();
  while (reader.get_remaining_size() > 0 && !reader.has_failed())
    grant.show_ids.push_back(reader.read_varint<std::uint32_t>());
  if (reader.has_failed())
    return make_error(ErrorCode::PermissionDenied, "the resume token has an unknown format");
  return grant;
}

}  // namespace voxcast
