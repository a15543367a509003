#include "client/watch/file_part_reader.h"

#include <fstream>
#include <map>
#include <utility>
#include <variant>

#include <fmt/core.h>

#include "formats/vxc_file.h"
#include "runtime/clock.h"
#include "runtime/file.h"
#include "timeshift/lru_cache.h"
#include "timeshift/segment_packer.h"

namespace voxcast {
namespace {

constexpr std::size_t packed_cache_capacity = 512 << 20;

std::optional<ClusterTime> get_record_time(const VxcRecord& record) {
  if (const auto* packet = std::get_if<AudioPacket>(&record)) return packet->capture_time;
  if (const auto* layers = std::get_if<std::vector<SharedLayer>>(&record))
    return layers->front()->frame_id.capture_time;
  if (const auto* frame = std::get_if<VxcTiledFrame>(&record))
    return frame->layers.front()->frame_id.capture_time;
  return std::nullopt;
}

// Packs the seconds of a .vxc file when they are needed.
class VxcPartSource {
 public:
  Status index_file(const std::filesystem::path& path) {
    input_.open(path, std::ios::binary);
    if (!input_) return make_error(ErrorCode::NotFound, "cannot open the file");
    Result<VxcReader> reader = VxcReader::open(input_);
    VOXCAST_RETURN_IF_ERROR(reader);
    std::optional<ClusterTime> frame_time;
    while (true) {
      const VxcReader position = reader->copy_position();
      const Result<VxcRecord> record = reader->read_record();
      VOXCAST_RETURN_IF_ERROR(record);
      if (std::holds_alternative<VxcEnd>(*record)) break;
      const std::optional<ClusterTime> time = get_record_time(*record);
      if (!time) continue;
      const bool is_frame = !std::holds_alternative<AudioPacket>(*record);
      if (*time < ClusterTime{} || *time > ClusterTime::max() - 2s ||
          (is_frame && std::exchange(frame_time, time) >= time)) {
        return make_error(ErrorCode::InvalidInput,
                          fmt::format("capture time {} us is out of order or out of range",
                                      time->time_since_epoch().count()));
      }
      Span& span = spans_.try_emplace(get_segment_index(*time), Span{position}).first->second;
      span.end_offset = reader->get_offset();
      span.has_frame |= is_frame;
    }
    if (!frame_time) return make_error(ErrorCode::InvalidInput, "the file has no frame");
    return {};
  }

  Result<std::string> read_part(const PartId& id) {
    if (id.is_timeline()) return serialize_timeline(make_timeline());
    std::shared_ptr<const PackedSegment> segment;
    if (const auto* cached = segments_.find_value(id.segment_index)) {
      segment = *cached;
    } else if (spans_.contains(id.segment_index)) {
      Result<PackedSegment> packed = pack_span(id.segment_index, spans_.at(id.segment_index));
      VOXCAST_RETURN_IF_ERROR(packed);
      segment = std::make_shared<const PackedSegment>(*std::move(packed));
      segments_.insert_value(id.segment_index, segment, sum_part_sizes(*segment));
    }
    if (segment && segment->contains(id.part_index)) return segment->at(id.part_index);
    return make_error(ErrorCode::NotFound, "the file has no such part");
  }

 private:
  // The records from the first to the last of one segment.
  struct Span {
    VxcReader start;
    std::uint64_t end_offset = 0;
    bool has_frame = false;
  };

  ShowTimeline make_timeline() const {
    ShowTimeline timeline;
    for (const auto& [index, span] : spans_) {
      if (span.has_frame)
        timeline.add_range({get_segment_start(index), get_segment_start(index + 1)});
    }
    return timeline;
  }

  Result<PackedSegment> pack_span(SegmentIndex index, const Span& span) {
    input_.clear();
    input_.seekg(static_cast<std::streamoff>(span.start.get_offset()));
    std::vector<RecordedFrame> frames;
    std::vector<AudioPacket> audio_packets;
    for (VxcReader reader = span.start;
         reader.get_offset() < span.end_offset && frames.size() < max_segment_frame_count;) {
      Result<VxcRecord> record = reader.read_record();
      VOXCAST_RETURN_IF_ERROR(record);
      const std::optional<ClusterTime> time = get_record_time(*record);
      if (!time || get_segment_index(*time) != index) continue;
      if (auto* packet = std::get_if<AudioPacket>(&*record)) {
        audio_packets.push_back(std::move(*packet));
      } else if (auto* frame = std::get_if<VxcTiledFrame>(&*record)) {
        frames.push_back({std::move(frame->layers), std::move(frame->tiles)});
      } else {
        frames.push_back({std::get<std::vector<SharedLayer>>(*std::move(record))});
      }
    }
    return pack_segment(frames, std::move(audio_packets));
  }

  std::ifstream input_;
  std::map<SegmentIndex, Span> spans_;
  LruCache<SegmentIndex, std::shared_ptr<const PackedSegment>> segments_{packed_cache_capacity};
};

Result<FilePartReader::PartSource> open_source(const std::filesystem::path& path) {
  std::error_code ignored_error;
  if (std::filesystem::is_directory(path, ignored_error)) {
    if (!std::filesystem::exists(path / get_part_path(timeline_part_id), ignored_error)) {
      return make_error(ErrorCode::NotFound,
                        "the directory is not from `voxcast replay export --web`: it lacks " +
                            get_part_path(timeline_part_id));
    }
    return FilePartReader::PartSource(
        [path](const PartId& id) { return read_text_file(path / get_part_path(id)); });
  }
  const auto source = std::make_shared<VxcPartSource>();
  VOXCAST_RETURN_IF_ERROR(source->index_file(path));
  return FilePartReader::PartSource([source](const PartId& id) { return source->read_part(id); });
}

}  // namespace

Result<std::unique_ptr<PartReader>> FilePartReader::open(const std::filesystem::path& path,
                                                         ResultHandler handle_result) {
  Result<PartSource> source = open_source(path);
  if (!source)
    return make_error(source.error().code, path.string() + ": " + source.error().message);
  return std::unique_ptr<PartReader>(
      std::make_unique<FilePartReader>(*std::move(source), std::move(handle_result)));
}

void FilePartReader::start_read(TimePoint /*now*/, const PartRead& read) {
  loop_.post([this, read](TimePoint) {
    const Result<std::string> part = read_part_(read.part);
    if (!part) return handle_result_({read.id, part.error()});
    ByteSpan bytes = as_byte_span(*part);
    bytes = bytes.subspan(std::min<std::size_t>(read.offset, bytes.size()));
    if (read.size > 0) bytes = bytes.first(std::min<std::size_t>(read.size, bytes.size()));
    handle_result_({read.id, Bytes(bytes.begin(), bytes.end()), get_monotonic_time()});
  });
}

}  // namespace voxcast
