#include "harness/loadtest/scoring/stream_recording.h"

#include <fcntl.h>
#include <unistd.h>

#include "delivery/frame_store.h"
#include "formats/vxc_records.h"

namespace voxcast {
namespace {

using EntrySize = std::uint32_t;

struct Entry {
  StageName stage;
  FrameLayers layers;
};

// Reads the entry at offset and advances offset past it.
Result<Entry> read_entry(const FileDescriptor& file, off_t& offset) {
  const auto read_bytes = [&](void* output, ssize_t size) {
    return ::pread(file.get(), output, size, std::exchange(offset, offset + size)) == size;
  };
  const Error truncation = make_error(ErrorCode::Corrupt, "the stream recording is truncated");
  EntrySize size = 0;
  if (!read_bytes(&size, sizeof(size))) return truncation;
  Bytes contents(size);
  if (!read_bytes(contents.data(), size)) return truncation;
  ByteReader reader(contents);
  const std::string_view stage = reader.read_string();
  FrameLayers layers = read_frame_record(reader);
  if (!reader.is_complete() || layers.empty()) return truncation;
  return Entry{StageName(stage), std::move(layers)};
}

}  // namespace

Result<StreamRecorder> StreamRecorder::create(const std::filesystem::path& path) {
  Result<OutputFile> file = OutputFile::create(path, {.is_durable = false});
  VOXCAST_RETURN_IF_ERROR(file);
  return StreamRecorder(std::move(*file));
}

void StreamRecorder::add_layer(TimePoint now, const StageName& stage, const EncodedLayer& layer) {
  write_frames(now - max_backbone_age);
  auto key_layer = std::make_shared<EncodedLayer>(layer);
  for (EncodedSlice& slice : key_layer->slices) {
    slice.delta_payload.clear();
    slice.reference_slices = 0;
  }
  PendingFrame& frame =
      pending_frames_.try_emplace(layer.frame_id, PendingFrame{now, stage}).first->second;
  frame.layers[layer.layer_index] = std::move(key_layer);
}

Status StreamRecorder::finish_file() {
  write_frames(TimePoint::max());
  return file_.commit();
}

void StreamRecorder::write_frames(TimePoint max_arrival_time) {
  const auto is_due = [&](const auto& entry) {
    return entry.second.arrival_time <= max_arrival_time;
  };
  for (const auto& entry : pending_frames_) {
    const auto& [frame_id, frame] = entry;
    if (!is_due(entry) || !frame.layers[0]) continue;
    Bytes contents;
    ByteWriter writer(contents);
    writer.write_string(frame.stage);
    write_frame_record({frame.layers.begin(), std::ranges::find(frame.layers, SharedLayer())},
                       writer);
    Bytes size_field;
    ByteWriter(size_field).write<EntrySize>(contents.size());
    // commit() returns the first error.
    std::ignore = file_.write(size_field);
    std::ignore = file_.write(contents);
  }
  std::erase_if(pending_frames_, is_due);
}

std::size_t count_layer_points(const EncodedLayer& layer) {
  std::size_t point_count = 0;
  for (const EncodedSlice& slice : layer.slices) point_count += slice.point_count;
  return point_count;
}

Result<StreamRecording> StreamRecording::open(const std::filesystem::path& path) {
  StreamRecording recording;
  recording.file_ = FileDescriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!recording.file_.is_open()) return make_errno_error("open " + path.string());
  const off_t file_size = ::lseek(recording.file_.get(), 0, SEEK_END);
  for (off_t offset = 0; offset < file_size;) {
    RecordedFrame frame{.file_offset = offset};
    const Result<Entry> entry = read_entry(recording.file_, offset);
    VOXCAST_RETURN_IF_ERROR(entry);
    const FrameLayers& layers = entry->layers;
    const EncodedLayer& base = *layers.front();
    frame.stage = entry->stage;
    frame.layer_count = static_cast<int>(layers.size());
    frame.full_layer_count = base.full_layer_count;
    frame.base_voxel_size = base.voxel_size;
    frame.base_point_count = count_layer_points(base);
    frame.top_point_count = count_layer_points(*layers.back());
    for (const SharedLayer& layer : layers) frame.slice_layout.add_layer(*layer);
    recording.frames_.try_emplace(base.frame_id, std::move(frame));
  }
  return recording;
}

const RecordedFrame* StreamRecording::find_frame(const FrameId& frame_id) const {
  const auto frame = frames_.find(frame_id);
  return frame == frames_.end() ? nullptr : &frame->second;
}

Result<FrameLayers> StreamRecording::read_layers(const RecordedFrame& frame) const {
  off_t offset = frame.file_offset;
  Result<Entry> entry = read_entry(file_, offset);
  VOXCAST_RETURN_IF_ERROR(entry);
  return std::move(entry->layers);
}

}  // namespace voxcast
