#pragma once

#include <filesystem>
#include <map>

#include "codec/frame_encoder.h"
#include "core/identity.h"
#include "harness/scenario/quality/frame_measurement.h"
#include "harness/scenario/quality/tile_layout.h"
#include "runtime/file.h"

// A file with the key forms of the live streams, as received without loss. Each entry has its size,
// a stage name and one frame of one stream, which may be a tile.
namespace voxcast {

class StreamRecorder {
 public:
  static Result<StreamRecorder> create(const std::filesystem::path& path);

  // Layers and frames may come in any order within max_backbone_age.
  void add_layer(TimePoint now, const StageName& stage, const EncodedLayer& layer);
  Status finish_file();

 private:
  struct PendingFrame {
    TimePoint arrival_time;
    StageName stage;
    std::array<SharedLayer, max_layer_count> layers;
  };

  explicit StreamRecorder(OutputFile file) : file_(std::move(file)) {}
  void write_frames(TimePoint max_arrival_time);

  OutputFile file_;
  std::map<FrameId, PendingFrame> pending_frames_;
};

// What StreamRecording keeps in memory of each frame.
struct RecordedFrame {
  StageName stage;
  int layer_count = 0;
  int full_layer_count = 0;
  float base_voxel_size = 0;
  std::size_t base_point_count = 0;
  std::size_t top_point_count = 0;
  SliceLayout slice_layout;
  off_t file_offset = 0;
  std::optional<TileLayout> tile;  // Only of a tile.
  // Set for the base layer of a tiled stage: the tiles of the same capture that have layer 1.
  std::vector<const RecordedFrame*> tiles;

  bool is_tiled() const { return !tiles.empty(); }
  bool has_slices(const DecodedSlices& slices) const {
    return count_decoded_layers(slices) <= layer_count;
  }
};

std::size_t count_layer_points(const EncodedLayer& layer);

// Thread-safe.
class StreamRecording {
 public:
  static Result<StreamRecording> open(const std::filesystem::path& path);

  // Returns null if not even the base layer was recorded.
  const RecordedFrame* find_frame(const FrameId& frame_id) const;
  Result<FrameLayers> read_layers(const RecordedFrame& frame) const;
  // True if every layer of frame and of its tiles was recorded.
  bool has_layers_of(const DisplayRecord& frame) const;

 private:
  void join_tiles();

  FileDescriptor file_;
  std::map<FrameId, RecordedFrame> frames_;
};

}  // namespace voxcast
