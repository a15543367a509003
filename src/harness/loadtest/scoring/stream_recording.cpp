#include "harness/loadtest/scoring/stream_recording.h"

#include <fcntl.h>
#include <unistd.h>

#include "delivery/frame_store.h"
#include "formats/vxc_records.h"
#include "harness/scenario/record/prior_frames.h"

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
    if (base.tile_id != 0) {
      Result<TileLayout> tile = TileLayout::create(layers);
      VOXCAST_RETURN_IF_ERROR(tile);
      frame.tile = *tile;
    }
    recording.frames_.try_emplace(base.frame_id, std::move(frame));
  }
  recording.join_tiles();
  return recording;
}

void StreamRecording::join_tiles() {
  constexpr Duration max_tile_offset = 16ms;  // Half a frame interval at 30 fps.
  std::multimap<ClusterTime, const RecordedFrame*> tiles;
  for (const auto& [frame_id, frame] : frames_) {
    if (frame.tile && frame.layer_count > 1) tiles.emplace(frame_id.capture_time, &frame);
  }
  for (auto& [frame_id, frame] : frames_) {
    if (frame.tile || frame.full_layer_count > 1) continue;
    // Of each tile's stream, the frame that is nearest in time.
    std::map<StreamId, std::pair<Duration, const RecordedFrame*>> nearest;
    for (auto entry = tiles.lower_bound(frame_id.capture_time - max_tile_offset);
         entry != tiles.end() && entry->first <= frame_id.capture_time + max_tile_offset; ++entry) {
      if (entry->second->stage != frame.stage) continue;
      const std::pair candidate(abs(entry->first - frame_id.capture_time), entry->second);
      auto& best = nearest.try_emplace(entry->second->tile->stream_id, candidate).first->second;
      if (candidate.first < best.first) best = candidate;
    }
    for (const auto& [stream_id, best] : nearest) frame.tiles.push_back(best.second);
  }
}

bool StreamRecording::has_layers_of(const DisplayRecord& frame) const {
  const RecordedFrame* base = find_frame(frame.frame_id);
  return base != nullptr && base->has_slices(frame.slices) &&
         std::ranges::all_of(frame.tiles, [&](const DecodedTile& tile) {
           const RecordedFrame* recorded = find_frame(tile.frame_id);
           return recorded != nullptr && recorded->tile && recorded->has_slices(tile.slices);
         });
}

const RecordedFrame* StreamRecording::find_frame(const FrameId& frame_id) const {
  const auto frame = frames_.find(get_original_frame_id(frame_id));
  return frame == frames_.end() ? nullptr : &frame->second;
}

Result<FrameLayers> StreamRecording::read_layers(const RecordedFrame& frame) const {
  off_t offset = frame.file_offset;
  Result<Entry> entry = read_entry(file_, offset);
  VOXCAST_RETURN_IF_ERROR(entry);
  return std::move(entry->layers);
}

}  // namespace voxcast
