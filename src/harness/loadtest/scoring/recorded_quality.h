#pragma once

#include "harness/loadtest/rig/capture_log.h"
#include "harness/loadtest/scoring/checksum_verifier.h"
#include "harness/scenario/quality/content_catalog.h"
#include "harness/scenario/quality/tile_measurement.h"

namespace voxcast {

// Scores displayed frames by what the live encoders really produced. Every frame is screened, and
// frames of one group of the catalog and one stream with similar results share the full measurement
// of one of them. Layers that the recording lacks earn no quality. Operating points come from the
// catalog, whose encoder is never overloaded.
class RecordedQuality : public QualityModel {
 public:
  // All references must outlive the result.
  static Result<RecordedQuality> create(const Plan& plan, const RunRecord& record,
                                        const ContentCatalog& catalog,
                                        const StreamRecording& recording,
                                        const RigDeliveries& deliveries);

  const ChecksumVerifier& get_checksum_verifier() const { return checksum_verifier_; }
  // Of all viewers' displayed frames, the share with a layer that the recording lacks.
  double get_unrecorded_fraction() const { return unrecorded_fraction_; }

  FrameQuality score_frame(const CaptureRecord& capture, const DisplayRecord& frame) const override;
  FrameQuality get_best_quality(int stage_index, const CaptureRecord& capture,
                                const ViewerBudget& budget) const override {
    return catalog_.get_best_quality(stage_index, capture, budget);
  }
  DisplayedErrors get_displayed_errors(const CaptureRecord& capture,
                                       const DisplayRecord& frame) const override;
  const ViewReference& get_view_reference(int stage_index,
                                          const CaptureRecord& capture) const override {
    return catalog_.get_view_reference(stage_index, capture);
  }
  bool is_checksum_correct(const DisplayRecord& frame) const override {
    return checksum_verifier_.is_checksum_correct(frame);
  }
  std::optional<double> get_particle_recall(std::span<const Interval> intervals) const override;

  struct MatchedFrame {
    const RecordedFrame* recorded;
    const CaptureRecord* capture;
    int stage_index = 0;
    double screening_error_mm = 0;
    std::shared_ptr<const FrameMeasurement> measurement;
    std::shared_ptr<const ViewMeasurement> view_measurement;  // If the plan has views.
    std::vector<std::uint8_t> patch_slices;  // Those of view_measurement in this frame.
    // For a frame with tiles, tile_measurement and tile_patches replace the three members above.
    std::shared_ptr<const TileMeasurement> tile_measurement;
    std::vector<TilePatches> tile_patches;  // One for each of recorded->tiles.
  };

 private:
  RecordedQuality(const ContentCatalog& catalog, const StreamRecording& recording,
                  ChecksumVerifier checksum_verifier)
      : catalog_(catalog),
        recording_(recording),
        checksum_verifier_(std::move(checksum_verifier)) {}
  void match_displayed_frames(const Plan& plan, const RunRecord& record,
                              const StreamRecording& recording);

  // Returns null if frame earns no quality.
  const MatchedFrame* find_match(const DisplayRecord& frame) const;
  // Returns the tiles of frame that the recording has for its capture.
  std::vector<DisplayedTile> match_tiles(const MatchedFrame& match,
                                         const DisplayRecord& frame) const;

  const ContentCatalog& catalog_;
  const StreamRecording& recording_;
  ChecksumVerifier checksum_verifier_;
  std::map<FrameId, MatchedFrame> frames_;
  double unrecorded_fraction_ = 0;
};

}  // namespace voxcast
