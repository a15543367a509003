#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "codec/encoded_frame.h"
#include "codec/executor.h"
#include "codec/limits.h"
#include "core/points.h"
#include "core/result.h"

namespace voxcast {

namespace codec {
struct ContextCounts;
}

// Called on the thread that passed it, once for each layer of a frame, in order.
using LayerCallback = std::function<void(SharedLayer)>;

// Encodes and emits the layers above one frame's base layer. The ParallelFor may be empty.
using FineLayerJob = std::function<void(const ParallelFor&, const LayerCallback&)>;

using FrameLayers = std::vector<SharedLayer>;

inline constexpr int max_lossless_luma_offset = 24;

// Raises the priority of the slices whose centers it holds. The encoder cuts slices along its
// faces.
struct PriorityBox {
  Bounds bounds;
  std::uint8_t priority = 1;  // See SliceSummary::priority.
  bool operator==(const PriorityBox&) const = default;
};

struct FrameEncoderOptions {
  StreamId stream_id = 0;
  // Color quality of the top layer, 1 to 100, whose geometry is always lossless. A quality above
  // the default adds layers and leaves the others unchanged.
  int quality = default_quality;
  // Added to the color step codes of every layer; 12 doubles the steps. On lossless
  // geometry, it coarsens mainly luma up to max_lossless_luma_offset, and only chroma beyond that.
  int step_code_offset = 0;
  // The base layer's payload never exceeds this many bytes; at least min_base_layer_cap.
  std::size_t max_base_layer_size = default_base_layer_cap;
  // Above this share of max_base_layer_size, the base layer's colors get coarser as long as they
  // stay usable.
  double base_layer_target_fraction = 1;
  // Smaller slices give more parallelism and finer view-dependent detail, and cost more bytes.
  std::size_t voxels_per_slice = 40'000;
  // A slice of a color track gets delta forms only while they save this share of its bytes. A delta
  // form about doubles the track's encoding and decoding time.
  double min_delta_saving = 0;
  // Empty: all work runs on the calling thread. The output is the same either way.
  ParallelFor parallel_for;
  // The base layer's cells have an edge of 2^cell_level voxels; 4 to 15. With 0, each frame gets
  // the lowest such level whose cells are likely to fit max_base_layer_size.
  int cell_level = 0;
  // Bounds the encoding time: above the tracks on layer 1, only the lowest, with this many points
  // together, get delta forms. So do all tracks of heads.
  std::size_t max_delta_point_count = max_layer_count * max_frame_point_count;
  // For a live stream, in meters with y up. It also gets slices for heads, and a slice table.
  bool has_fast_forms = false;
  std::vector<PriorityBox> priority_boxes = {};  // At most max_priority_box_count.
  // If set, receives the statistics that train the color model. Requires an empty parallel_for.
  codec::ContextCounts* context_counts = nullptr;
};

struct FrameParameters {
  ClusterTime capture_time;
  int layer_limit = max_layer_count;  // Higher layers are not computed.
  bool key_only = false;              // Skips motion search and delta forms.
  // Only the rungs of these layers are computed; other layers may have no payloads. Any bit beyond
  // the top layer stands for that layer.
  LayerMask rung_mask = 0xffff;
  // The voxels are a sparse sample of surfaces, so the base layer may be upsampled nevertheless.
  bool is_subsample = false;
  // Each voxel stands for a node of this level, below which no layer should go. The ladder stays
  // that of a dense surface.
  int source_level = 0;
  // If set, the frame has only the voxels in this box. To leave no seam, it needs those in the
  // cells around the box too. Requires a cell_level other than 0.
  std::optional<Tile> tile = {};
  // The base layer leaves this much of its cap free, but has at least min_base_layer_cap.
  std::size_t reserved_base_layer_size = 0;
};

// Encodes the frames of one stream. The delta forms of a frame refer to the frame encoded before
// it; a change of the voxel grid or a capture time that does not increase yields key forms only.
class FrameEncoder {
 public:
  explicit FrameEncoder(FrameEncoderOptions options = {});
  FrameEncoder(FrameEncoder&&) noexcept;
  FrameEncoder& operator=(FrameEncoder&&) noexcept;
  ~FrameEncoder();

  // voxels may be in any order; the colors of duplicates are averaged. On an error (an invalid
  // option, or more than max_frame_point_count voxels) no layer is emitted.
  Status encode(std::span<const Voxel> voxels, const VoxelGrid& grid,
                const FrameParameters& parameters, const LayerCallback& emit_layer);

  // The same, with the layers collected.
  Result<FrameLayers> encode(std::span<const Voxel> voxels, const VoxelGrid& grid,
                             const FrameParameters& parameters);

  // The first step of encode(). Returns the second, which is empty for a frame of one layer.
  // Another thread may run these jobs, one at a time and in order, while later base layers are
  // encoded. A job that is not run costs the next frame its delta forms. No job may outlive the
  // encoder.
  Result<FineLayerJob> encode_base_layer(std::span<const Voxel> voxels, const VoxelGrid& grid,
                                         const FrameParameters& parameters,
                                         const LayerCallback& emit_layer);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace voxcast
