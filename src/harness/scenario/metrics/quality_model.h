#pragma once

#include <optional>
#include <span>

#include "harness/scenario/quality/view/view_measurement.h"
#include "harness/scenario/record/run_record.h"

namespace voxcast {

class ViewReference;

struct FrameQuality {
  double geometry_error_mm = 0;  // 0 for an empty frame of an empty capture.
  double luma_psnr_db = 0;       // Finite.
};

struct ViewerBudget {
  double rate_mbps = 0;               // On the wire.
  Duration decode_duration{};         // Wall time on this host.
  std::uint32_t max_point_count = 0;  // 0: no limit.
  int decode_thread_count = 1;
};

// Scores what viewers displayed. The metrics call it from several threads, score_frame() and
// get_best_quality() once for each displayed frame.
class QualityModel {
 public:
  virtual ~QualityModel() = default;

  virtual FrameQuality score_frame(const CaptureRecord& capture,
                                   const DisplayRecord& frame) const = 0;
  // Returns the best operating point that fits budget; the base layer if none does.
  virtual FrameQuality get_best_quality(int stage_index, const CaptureRecord& capture,
                                        const ViewerBudget& budget) const = 0;
  // The same two for a viewer with a view. The results refer to the model.
  virtual DisplayedErrors get_displayed_errors(const CaptureRecord& capture,
                                               const DisplayRecord& frame) const = 0;
  virtual const ViewReference& get_view_reference(int stage_index,
                                                  const CaptureRecord& capture) const = 0;
  // Called for frames that have a checksum: does it equal that of a loss-free decode?
  virtual bool is_checksum_correct(const DisplayRecord& frame) const = 0;
  // Returns nothing if no frame captured in the intervals has particles.
  virtual std::optional<double> get_particle_recall(std::span<const Interval> intervals) const = 0;
};

}  // namespace voxcast
