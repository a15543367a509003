#pragma once

#include <map>
#include <span>
#include <vector>

#include "codec/frame_encoder.h"
#include "harness/scenario/quality/frame_measurement.h"
#include "harness/scenario/quality/tile_layout.h"

// A frame with tiles is measured once at every level of each kind of tile, and of its base layer. A
// similar frame's score is a sum over the patches, each at the level that displays its centroid.
namespace voxcast {

// One frame of a stage with tiles, and what its rigs captured.
struct TiledCapture {
  FrameLayers base_layers;
  std::vector<FrameLayers> tiles;  // Each with at least layers 0 and 1.
  double scene_time_s = 0;
  std::vector<int> rig_indices;
};

// The patches of a TileMeasurement that lie in one frame of a tile.
struct TilePatches {
  struct Patch {
    int index = 0, slice_index = 0;
  };

  const TileLayout* layout = nullptr;
  bool is_vacant = false;
  std::vector<Patch> patches;
};

struct DisplayedTile {
  const TilePatches* patches = nullptr;
  const DecodedTile* decoded = nullptr;
};

// Returns the error of the base layer and of the tiles' trunks, which shows whether a frame has the
// content of its capture.
Result<double> screen_tiled_frame(const TiledCapture& capture, const SceneGenerator& scene);

class TileMeasurement {
 public:
  static Result<TileMeasurement> create(const TiledCapture& capture, const SceneGenerator& scene);

  // False also if the measured frame has only a few samples in tiles of that kind.
  bool has_kind(const TileKind& kind) const;
  // Takes the kinds that this lacks from the measurement of another frame. Where this frame has no
  // tile of a kind, each patch has that kind's mean errors.
  void add_kinds(const TileMeasurement& other);

  // True for a tile that has hardly any surface, unless its kind has lost much in the measured
  // frame. Its box has patches only because the performers have moved since, so it needs no kind.
  bool is_vacant(const TileLayout& layout) const;
  // Returns the patches of each of a frame's tiles. Those in a vacant tile's box go to the nearest
  // slice of another. The layouts must outlive the result.
  std::vector<TilePatches> assign_patches(std::span<const TileLayout* const> layouts) const;
  // Both require has_kind() for each of tiles that is not vacant. A patch outside those tiles is
  // scored as the base layer.
  FrameQuality get_quality(std::span<const DisplayedTile> tiles, int base_depth) const;
  DisplayedErrors get_displayed_errors(std::span<const DisplayedTile> tiles, int base_depth) const;

  // Only the counts of particles are set.
  const FrameMeasurement& get_particles() const { return particles_; }

 private:
  struct Level {
    FrameQuality quality;
    PatchError mean_error;  // Of one sample.
  };
  struct Ladder {
    ViewMeasurement view;                    // Only that of the base layer has patches.
    std::vector<std::vector<Level>> levels;  // By highest layer, then by upsampling depth.
    float sample_count = 0;

    FrameQuality get_quality(LayerMask layers, int upsampling_depth) const;
  };
  class Measurer;

  // Returns get_value(ladder, layers, upsampling depth) for each patch.
  auto map_patches(std::span<const DisplayedTile> tiles, int base_depth,
                   const auto& get_value) const;
  // Gives each patch without samples in patch_samples the mean errors.
  void fill_patches(std::span<const PointCloud> patch_samples, Ladder& ladder) const;

  Ladder base_;
  std::map<TileKind, Ladder> kinds_;
  FrameMeasurement particles_;
};

}  // namespace voxcast
