#pragma once

#include "harness/scenario/metrics/quality_model.h"
#include "harness/scenario/plan/view_path.h"

namespace voxcast {

struct FaceScore {
  double luma_psnr_db = 0;
  double deficit_db = 0;
};

struct ViewScore {
  ViewQuality quality;
  ViewQuality best_quality;       // Of the reference, within the viewer's budget.
  double previous_error_px = 0;   // Of the session's previous frame, at the pose of this one.
  std::optional<FaceScore> face;  // Absent if the capture does not show the watched head.
};

// Scores the frames of one session of a viewer with a view, in the order of their display.
class ViewScorer {
 public:
  ViewScorer(const QualityModel& quality, const ViewPath& path) : quality_(quality), path_(path) {}

  ViewScore score_frame(const CaptureRecord& capture, const DisplayRecord& frame,
                        const ViewerBudget& budget);

 private:
  // The reference's levels, and what they were chosen for.
  struct Choice {
    DisplayedErrors errors;
    Gaze gaze;
    ViewerBudget budget;
    std::optional<double> best_face_psnr_db;
  };

  const Choice& update_choice(const ViewReference& reference, const Gaze& gaze,
                              const ViewerBudget& budget);
  std::span<const PatchWeight> get_weights(const ViewMeasurement& measurement,
                                           const HeadPose& pose);

  const QualityModel& quality_;
  ViewPath path_;
  std::optional<Choice> choice_;
  std::optional<DisplayedErrors> previous_errors_;
  std::pair<const ViewMeasurement*, HeadPose> weights_key_;
  std::vector<PatchWeight> weights_;
};

}  // namespace voxcast
