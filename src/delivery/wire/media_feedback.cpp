#include "delivery/wire/media_feedback.h"

#include <algorithm>

#include "delivery/wire/wire_fields.h"
#include "protocol/message_type.h"

namespace voxcast {
namespace {

constexpr std::uint8_t has_report_flag = 1;
constexpr std::uint8_t has_reduced_frame_flag = 2;
constexpr std::uint8_t has_head_pose_flag = 4;
constexpr std::uint8_t has_read_delay_flag = 8;
constexpr std::uint8_t has_intact_tiles_flag = 16;

int make_flags(const MediaFeedback& feedback) {
  const std::optional<ViewerReport>& report = feedback.viewer_report;
  return (report ? has_report_flag : 0) |
         (report && report->reduced_frame ? has_reduced_frame_flag : 0) |
         (report && report->reduced_frame && report->reduced_frame->intact_tiles != 0
              ? has_intact_tiles_flag
              : 0) |
         (report && report->head_pose ? has_head_pose_flag : 0) |
         (feedback.max_read_delay_us > 0 ? has_read_delay_flag : 0);
}

void write_report(ByteWriter& writer, const ViewerReport& report) {
  writer.write_varint(std::clamp(report.deadline_age, Duration{}, max_frame_age).count());
  writer.write_varint(report.decode_rate);
  writer.write_varint(report.bandwidth_limit_kbps);
  writer.write_varint(report.max_point_count);
  writer.write_varint(report.other_stream_count);
  if (report.reduced_frame) {
    write_capture_time(writer, report.reduced_frame->capture_time);
    writer.write_varint(report.reduced_frame->intact_layer_count);
    if (report.reduced_frame->intact_tiles != 0)
      writer.write_varint(report.reduced_frame->intact_tiles);
  }
  if (report.head_pose) {
    write_vector3(writer, report.head_pose->position);
    write_vector3(writer, report.head_pose->forward);
    writer.write<float>(report.head_pose->field_of_view_rad);
    writer.write<float>(report.head_pose->pixels_per_radian);
  }
}

std::optional<ViewerReport> read_report(ByteReader& reader, int flags) {
  if ((flags & ~has_read_delay_flag) == 0) return std::nullopt;
  ViewerReport report;
  report.deadline_age = Duration(reader.read_varint(max_frame_age.count()));
  report.decode_rate = reader.read_varint<std::uint32_t>();
  report.bandwidth_limit_kbps = reader.read_varint<std::uint32_t>();
  report.max_point_count = reader.read_varint<std::uint32_t>();
  report.other_stream_count = reader.read_varint<std::uint8_t>();
  if ((flags & has_reduced_frame_flag) != 0) {
    report.reduced_frame = {
        read_capture_time(reader), reader.read_varint<std::uint8_t>(max_layer_count),
        (flags & has_intact_tiles_flag) != 0 ? reader.read_varint<TileMask>() : 0};
  }
  if ((flags & has_head_pose_flag) != 0) {
    report.head_pose = {read_vector3(reader), read_vector3(reader), read_finite_float(reader),
                        read_finite_float(reader)};
  }
  return report;
}

}  // namespace

void serialize_media_feedback(const MediaFeedback& feedback, Bytes& output) {
  output.assign({static_cast<std::uint8_t>(MessageType::MediaFeedback), feedback.channel});
  ByteWriter writer(output);
  writer.write_varint(feedback.delay_us);
  writer.write_varint(feedback.packet_interval_ns);
  writer.write_varint(feedback.arrivals.size());
  PacketArrival previous;
  for (const PacketArrival& arrival : feedback.arrivals) {
    writer.write_varint(arrival.sequence_number - previous.sequence_number);
    writer.write_varint(arrival.receive_time_us - previous.receive_time_us);
    writer.write_varint(arrival.received_size - previous.received_size);
    previous = arrival;
  }
  writer.write_varint(feedback.gaps.size());
  for (const SequenceGap& gap : feedback.gaps) {
    writer.write_varint(previous.sequence_number - gap.first_sequence_number);
    writer.write_varint(gap.packet_count);
  }
  writer.write_varint(make_flags(feedback));
  if (feedback.viewer_report) write_report(writer, *feedback.viewer_report);
  if (feedback.max_read_delay_us > 0) writer.write_varint(feedback.max_read_delay_us);
}

bool parse_media_feedback(ByteSpan message, MediaFeedback& feedback) {
  ByteReader reader(message);
  if (static_cast<MessageType>(reader.read<std::uint8_t>()) != MessageType::MediaFeedback) {
    return false;
  }
  feedback.channel = reader.read<MediaChannel>();
  feedback.delay_us = reader.read_varint<std::uint32_t>();
  feedback.packet_interval_ns = reader.read_varint<std::uint32_t>();
  feedback.arrivals.resize(reader.read_varint<std::size_t>(max_feedback_arrival_count));
  PacketArrival previous;
  for (PacketArrival& arrival : feedback.arrivals) {
    previous.sequence_number += reader.read_varint<std::uint32_t>();
    previous.receive_time_us += reader.read_varint<std::uint32_t>();
    previous.received_size += reader.read_varint<std::uint32_t>();
    arrival = previous;
  }
  feedback.gaps.resize(reader.read_varint<std::size_t>(max_feedback_gap_count));
  for (SequenceGap& gap : feedback.gaps) {
    gap.first_sequence_number = previous.sequence_number - reader.read_varint<std::uint32_t>();
    gap.packet_count = reader.read_varint<std::uint32_t>();
  }
  const int flags =
      reader.read_varint(has_report_flag | has_reduced_frame_flag | has_head_pose_flag |
                         has_read_delay_flag | has_intact_tiles_flag);
  feedback.viewer_report = read_report(reader, flags);
  feedback.max_read_delay_us =
      (flags & has_read_delay_flag) != 0 ? reader.read_varint<std::uint32_t>() : 0;
  return reader.is_complete();
}

}  // namespace voxcast
