#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace voxcast {

// docs/scenarios.md defines each metric.
enum class Metric : std::uint8_t {
  GoodSecondFraction,
  GoodSecondFractionP5,
  InvalidFrameCount,
  OrderViolationCount,
  LateFrameCount,
  RecoveryMaxMs,
  ArchiveMismatchCount,
  ArchivedFrameFraction,
  ArchivedCompleteFraction,
  AdmittedFraction,
  EvictedViewerCount,
  AdmissionResponseMaxMs,
  BaseLayerFpsMin,
  EncoderRequestRatio,
  EncoderEgressPeakRatio,
  FrameAgeP99Ms,
  ExcessAgeP99Ms,
  FreezeMaxMs,
  AgeDriftMaxMs,
  ExcessJoinP95Ms,
  StageSwitchP95Ms,
  GeometryErrorP50Mm,
  LumaPsnrP50Db,
  QualityDeficitP50Db,
  QualitySwitchesPerMinuteP95,
  ParticleRecall,
  AudioGapMaxMs,
  AudioOffsetP99Ms,
  MemoryGrowthRatio,
  HeldFrameCount,
  HoldDurationMaxMs,
  ExportedHeldFrameCount,
  OmittedLiveFrameCount,
  ViewErrorP50Px,
  ViewErrorP95Px,
  ViewLumaPsnrP50Db,
  FaceLumaPsnrP50Db,
  FaceLumaDeficitP50Db,
  PeakAgeP50Ms,
  AdmittedGoodSecondFraction,
  SeekP99Ms,
};

inline constexpr std::string_view metric_names[] = {
    "good_second_fraction",
    "good_second_fraction_p5",
    "invalid_frame_count",
    "order_violation_count",
    "late_frame_count",
    "recovery_max_ms",
    "archive_mismatch_count",
    "archived_frame_fraction",
    "archived_complete_fraction",
    "admitted_fraction",
    "evicted_viewer_count",
    "admission_response_max_ms",
    "base_layer_fps_min",
    "encoder_request_ratio",
    "encoder_egress_peak_ratio",
    "frame_age_p99_ms",
    "excess_age_p99_ms",
    "freeze_max_ms",
    "age_drift_max_ms",
    "excess_join_p95_ms",
    "stage_switch_p95_ms",
    "geometry_error_p50_mm",
    "luma_psnr_p50_db",
    "quality_deficit_p50_db",
    "quality_switches_per_minute_p95",
    "particle_recall",
    "audio_gap_max_ms",
    "audio_offset_p99_ms",
    "memory_growth_ratio",
    "held_frame_count",
    "hold_duration_max_ms",
    "exported_held_frame_count",
    "omitted_live_frame_count",
    "view_error_p50_px",
    "view_error_p95_px",
    "view_luma_psnr_p50_db",
    "face_luma_psnr_p50_db",
    "face_luma_deficit_p50_db",
    "peak_age_p50_ms",
    "admitted_good_second_fraction",
    "seek_p99_ms",
};

inline std::string_view get_metric_name(Metric metric) {
  return metric_names[static_cast<int>(metric)];
}

// A value is absent if the run gave nothing to evaluate it on.
class MetricValues {
 public:
  std::optional<double>& operator[](Metric metric) { return values_[static_cast<int>(metric)]; }
  std::optional<double> operator[](Metric metric) const {
    return values_[static_cast<int>(metric)];
  }
  bool operator==(const MetricValues&) const = default;

 private:
  std::array<std::optional<double>, std::size(metric_names)> values_;
};

}  // namespace voxcast
