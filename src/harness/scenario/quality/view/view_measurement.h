#pragma once

#include <span>
#include <vector>

#include "delivery/viewer_report.h"
#include "harness/scenario/quality/slice_layout.h"
#include "harness/scenario/record/display_log.h"

// The view error of docs/scenarios.md. A frame is measured once at every level that a slice can
// display. Its score for any choice of levels and any head pose is then a weighted sum.
namespace voxcast {

// The reference samples that share a cube, a slice and a face, or the lack of one.
struct ViewPatch {
  std::array<float, 3> cube_center{};
  std::array<float, 3> centroid{};
  float sample_count = 0;
};

// Sums over the samples of a patch.
struct PatchError {
  float squared_distance_m2 = 0;
  float squared_luma = 0;
};

struct ViewQuality {
  double error_px = 0;
  double luma_psnr_db = 0;
};

// Turns the errors of patches into a squared view error and a mean squared luma error.
struct PatchWeight {
  float distance = 0, luma = 0;
};

// The errors of one level, by patch.
struct LevelErrors {
  const PatchError *geometry, *luma;
};

struct ViewMeasurement {
  struct Rung {
    LayerRole role;
    LayerMask layers = 0;
    std::vector<std::vector<PatchError>> errors;  // By upsampling depth, then by patch.
  };

  std::vector<ViewPatch> patches;
  std::vector<std::vector<int>> face_patch_indices;  // By performer.
  std::vector<Rung> rungs;                           // By highest layer.
  std::vector<PatchError> omitted_errors;            // Of a frame without points.
  LayerMask geometry_layers = 0;                     // These have no colors.

  // Returns the errors of a slice that displays layers.
  LevelErrors get_level_errors(LayerMask layers, int upsampling_depth) const;
  // Returns the slice of each patch in a similar frame that has this layout.
  std::vector<std::uint8_t> assign_slices(const SliceLayout& layout) const;
  void compute_weights(const HeadPose& pose, std::vector<PatchWeight>& weights) const;
  // Returns nothing if no sample is on that face.
  std::optional<double> get_best_face_psnr_db(int performer_index) const;
};

// The errors of the level that each slice of a frame displays. It refers to its arguments.
class DisplayedErrors {
 public:
  // All slices are omitted until they are set. If patch_slices is empty, the frame is one slice.
  explicit DisplayedErrors(const ViewMeasurement& measurement,
                           std::span<const std::uint8_t> patch_slices = {});

  void set_slice(int slice_index, LayerMask layers, int upsampling_depth);
  void set_slices(const DisplayRecord& frame, const SliceLayout& layout);
  // For a frame with tiles: replaces the slices by the level of each patch.
  void set_patches(std::vector<LevelErrors> patch_errors) {
    patch_errors_ = std::move(patch_errors);
  }

  const ViewMeasurement& get_measurement() const { return *measurement_; }
  // weights are those of get_measurement().
  ViewQuality get_quality(std::span<const PatchWeight> weights) const;
  // Returns nothing if no sample is on that face.
  std::optional<double> get_face_psnr_db(int performer_index) const;

 private:
  const LevelErrors& get_slice_errors(std::size_t patch_index) const {
    if (!patch_errors_.empty()) return patch_errors_[patch_index];
    return slices_[patch_slices_.empty() ? 0 : patch_slices_[patch_index]];
  }

  const ViewMeasurement* measurement_;
  std::span<const std::uint8_t> patch_slices_;
  std::array<LevelErrors, max_slice_count> slices_;
  std::vector<LevelErrors> patch_errors_;
};

}  // namespace voxcast
