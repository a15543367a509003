#include "node/replay/archive_export.h"

#include "formats/parallel_frame_decoder.h"
#include "formats/ply_sequence_writer.h"
#include "formats/vxc_file.h"

namespace voxcast {
namespace {

Error make_empty_range_error() {
  return make_error(ErrorCode::NotFound, "the selected range has no frame");
}

}  // namespace

Result<std::uint64_t> export_vxc(ArchiveReader& reader, ReplayRange range,
                                 const std::filesystem::path& output_path) {
  range.start_time = get_interval_start(get_interval_index(range.start_time));
  Result<VxcWriter> writer = VxcWriter::create(output_path);
  VOXCAST_RETURN_IF_ERROR(writer);
  std::uint64_t frame_count = 0;
  const auto export_segment = [&](const SegmentId& id) -> Status {
    const Result<Segment> segment = reader.read_segment(id);
    VOXCAST_RETURN_IF_ERROR(segment);
    for (const AudioPacket& packet : segment->audio_packets) {
      if (range.contains_time(packet.capture_time))
        VOXCAST_RETURN_IF_ERROR(writer->write_audio(packet));
    }
    for (const ArchivedFrame& frame : segment->frames) {
      if (!range.contains_time(frame[0]->frame_id.capture_time)) break;
      VOXCAST_RETURN_IF_ERROR(writer->write_frame(frame));
      ++frame_count;
    }
    return {};
  };
  VOXCAST_RETURN_IF_ERROR(reader.visit_segments(range, export_segment));
  if (frame_count == 0) return make_empty_range_error();
  VOXCAST_RETURN_IF_ERROR(writer->finish());
  return frame_count;
}

Result<std::uint64_t> export_ply(ArchiveReader& reader, const ReplayRange& range,
                                 const std::filesystem::path& output_directory) {
  const Result<PlySequenceWriter> writer = PlySequenceWriter::open(output_directory);
  VOXCAST_RETURN_IF_ERROR(writer);
  // The frame count is not known until the export ends.
  VOXCAST_RETURN_IF_ERROR(writer->check_no_frame_remains(0));
  ParallelFrameDecoder decoder;
  std::uint64_t frame_count = 0;
  const auto export_segment = [&](const SegmentId& id) -> Status {
    const Result<Segment> segment = reader.read_segment(id);
    VOXCAST_RETURN_IF_ERROR(segment);
    for (const ArchivedFrame& frame : segment->frames) {
      const ClusterTime capture_time = frame[0]->frame_id.capture_time;
      if (capture_time >= range.end_time) break;
      // The frames before the range are the references of those in it.
      const bool is_selected = capture_time >= range.start_time;
      const auto write_frame = [&, is_selected, index = frame_count](const Status& status,
                                                                     const PointCloud& points) {
        return status && is_selected ? writer->write_frame(index, points) : status;
      };
      VOXCAST_RETURN_IF_ERROR(decoder.add_frame(frame, write_frame));
      frame_count += is_selected;
    }
    return {};
  };
  VOXCAST_RETURN_IF_ERROR(reader.visit_segments(range, export_segment));
  VOXCAST_RETURN_IF_ERROR(decoder.flush());
  if (frame_count == 0) return make_empty_range_error();
  return frame_count;
}

}  // namespace voxcast
