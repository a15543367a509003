#include <algorithm>
#include <cmath>
#include <stdexcept>

#include "calibration/rig_calibrator.h"
#include "codec/frame_decoder.h"
#include "encoder/capture_encoder.h"
#include "harness/scenario/quality/capture_reference.h"
#include "measurements.h"
#include "rig/sources/scene_camera.h"

namespace voxcast {
namespace {

// Temporal filters and delta chains reach their steady state in these frames.
constexpr int warmup_frame_count = 10;
// Quality is measured on every seventh frame, which is not a multiple of a beat or strobe period.
constexpr int quality_frame_stride = 7;
// About one sample per square millimeter, so that their spacing adds little to the error.
constexpr int reference_points_per_performer = 1'500'000;
constexpr std::size_t query_count = 20'000;

CaptureReference make_reference(const SceneGenerator& scene, double time_s) {
  LabeledSamples samples;
  for (int rig_index = 0; rig_index < scene.get_description().rig_count; ++rig_index) {
    samples.add_image(scene.render_labeled_image(rig_index, time_s),
                      scene.get_description().volume_m);
  }
  return CaptureReference(std::move(samples), query_count);
}

SceneGenerator make_noise_free_scene(SceneDescription description) {
  description.sensor = {};
  description.points_per_frame =
      reference_points_per_performer * std::max(description.segments[0].performer_count, 1);
  return SceneGenerator(description);
}

// Prefixes are aligned at the top layer, since the layer count varies between frames.
class RateAccumulator {
 public:
  RateAccumulator(const SceneGenerator& scene, int frame_count)
      : scene_(scene),
        noise_free_scene_(make_noise_free_scene(scene.get_description())),
        size_weight_(1.0 / frame_count),
        quality_weight_(1 / std::ceil(static_cast<double>(frame_count) / quality_frame_stride)) {}

  void add_sizes(const FrameLayers& layers) {
    if (prefixes_.empty()) prefixes_.resize(layers.size());
    for (PrefixRate& prefix : prefixes_) {
      prefix.key_bytes +=
          size_weight_ * count_payload_bytes(select_units(layers, Form::Key, prefix));
      prefix.delta_bytes +=
          size_weight_ * count_payload_bytes(select_units(layers, Form::Delta, prefix));
    }
  }

  void add_qualities(const FrameLayers& layers, double time_s) {
    const CaptureReference scene_reference = make_reference(noise_free_scene_, time_s);
    const CaptureReference sample_reference = make_reference(scene_, time_s);
    PointCloud points;
    for (PrefixRate& prefix : prefixes_) {
      const Status status = FrameDecoder().decode(select_units(layers, Form::Key, prefix), points);
      if (!status) throw std::runtime_error(status.error().message);
      const FrameQuality scene_quality = scene_reference.measure_quality(points);
      const FrameQuality sample_quality = sample_reference.measure_quality(points);
      prefix.point_count += quality_weight_ * points.size();
      prefix.scene_error_mm += quality_weight_ * scene_quality.geometry_error_mm;
      prefix.scene_luma_db += quality_weight_ * scene_quality.luma_psnr_db;
      prefix.sample_error_mm += quality_weight_ * sample_quality.geometry_error_mm;
      prefix.sample_luma_db += quality_weight_ * sample_quality.luma_psnr_db;
    }
    const PointCloud particles = scene_.get_particles(time_s);
    particle_count_ += particles.size();
    recalled_count_ += count_recalled_particles(particles, points);
  }

  RateMeasurement get_result() const {
    return {prefixes_, particle_count_ > 0 ? recalled_count_ / particle_count_ : 1};
  }

 private:
  FrameUnits select_units(const FrameLayers& layers, Form form, const PrefixRate& prefix) const {
    const int omitted_count = static_cast<int>(&prefixes_.back() - &prefix);
    return make_frame_units(layers, form,
                            std::max(static_cast<int>(layers.size()) - omitted_count, 1));
  }

  SceneGenerator scene_, noise_free_scene_;
  double size_weight_, quality_weight_;
  std::vector<PrefixRate> prefixes_;
  double particle_count_ = 0, recalled_count_ = 0;
};

class CalibratedRigs {
 public:
  CalibratedRigs(const SceneGenerator& scene, const CameraSetup& setup)
      : corrections_(scene.get_description().rig_count) {
    for (int rig = 0; rig < std::ssize(corrections_); ++rig)
      cameras_.emplace_back(scene, rig, setup.errors);
    RigCalibrator calibrator;
    for (int frame = 0; frame < setup.calibration_frame_count; ++frame) {
      const std::vector<RigImage> images = capture_images(rehearsal_start_s + 0.2 * frame);
      std::vector<CalibrationView> views;
      for (std::size_t rig = 0; rig < images.size(); ++rig)
        views.push_back({std::to_string(rig), &images[rig], corrections_[rig]});
      for (const auto& [name, calibration] : calibrator.add_frame(views))
        corrections_[std::stoi(name)] = calibration.correction;
    }
  }

  std::vector<RigImage> capture_images(double time_s) const {
    std::vector<RigImage> images;
    for (std::size_t rig = 0; rig < cameras_.size(); ++rig)
      apply_correction(corrections_[rig], images.emplace_back(cameras_[rig].capture_image(time_s)));
    return images;
  }

 private:
  static constexpr double rehearsal_start_s = 100;  // Other poses than those that are measured.

  std::vector<SceneCamera> cameras_;
  std::vector<RigCorrection> corrections_;
};

}  // namespace

RateMeasurement measure_rate(const SceneGenerator& scene, const CameraSetup& setup,
                             int frame_count) {
  const CalibratedRigs rigs(scene, setup);
  CaptureEncoder encoder({.volume_m = scene.get_description().volume_m}, 1);
  RateAccumulator accumulator(scene, frame_count);
  for (int index = -warmup_frame_count; index < frame_count; ++index) {
    const double time_s = (index + warmup_frame_count) / benchmark_frame_rate_hz;
    const auto layers = encoder.encode_images(rigs.capture_images(time_s),
                                              {.capture_time = ClusterTime(from_seconds(time_s))});
    if (!layers) throw std::runtime_error(layers.error().message);
    if (index < 0) continue;
    accumulator.add_sizes(*layers);
    if (index % quality_frame_stride == 0) accumulator.add_qualities(*layers, time_s);
  }
  return accumulator.get_result();
}

}  // namespace voxcast
