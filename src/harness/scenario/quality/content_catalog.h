#pragma once

#include <vector>

#include "harness/scenario/metrics/quality_model.h"
#include "harness/scenario/plan/plan.h"
#include "harness/scenario/quality/content_sample.h"
#include "harness/scenario/quality/view/view_reference.h"

namespace voxcast {

// Returns the index within a cycle of the scene frame that capture frame_index of a run shows.
int get_scene_frame_index(const Plan& plan, std::int64_t frame_index);
int count_scene_frames(const Plan& plan);

enum class CatalogSampling : std::uint8_t {
  // The plan's own scenes, every few seconds.
  Timeline,
  // One sample for each kind of segment, from a scene with a fixed seed. Runs that share a
  // ContentSampleCache then share their samples whatever their seeds and timelines are.
  SegmentKind,
};

// Measured decode time divided by estimate_decode_time(), by the index of the highest layer.
using DecodeTimeScales = std::array<double, max_layer_count>;

// The size and quality of every frame of a run. Similar consecutive frames form a group, and one
// frame of each group goes through the real scene, fusion and codec. As a QualityModel, it scores
// a displayed frame as the sample of its group. The const methods are thread-safe.
class ContentCatalog : public QualityModel {
 public:
  // Computes the samples in parallel. plan must outlive the catalog; cache need not.
  static Result<ContentCatalog> create(const Plan& plan, ContentSampleCache& cache,
                                       CatalogSampling sampling = CatalogSampling::Timeline);

  struct PrefixCost {
    double rate_mbps = 0;
    Duration decode_time{};  // Without upsampling.
    Duration upsampling_time{};
    std::size_t coded_point_count = 0, upsampled_point_count = 0;
    Duration serial_decode_time{};  // The part of decode_time that threads cannot share.
    int slice_count = 1;
  };

  struct FrameGroup {
    int span_index = 0;  // The groups of one span of time differ in strobe phase or at a cut.
    int frame_count = 0;
    ContentSampleKey key;
    SharedContentSample sample;
    std::vector<std::array<PrefixCost, all_forms.size()>>
        prefix_costs;                             // By highest layer, then by Form.
    std::optional<ViewReference> view_reference;  // If the plan has viewers with a view.
  };

  const FrameGroup& get_group(int stage_index, std::int64_t frame_index) const;
  const ContentSample& get_frame(int stage_index, std::int64_t frame_index) const {
    return *get_group(stage_index, frame_index).sample;
  }

  void set_decode_time_scales(const DecodeTimeScales& scales);

  FrameQuality score_frame(const CaptureRecord& capture, const DisplayRecord& frame) const override;
  FrameQuality get_best_quality(int stage_index, const CaptureRecord& capture,
                                const ViewerBudget& budget) const override;
  DisplayedErrors get_displayed_errors(const CaptureRecord& capture,
                                       const DisplayRecord& frame) const override;
  const ViewReference& get_view_reference(int stage_index,
                                          const CaptureRecord& capture) const override {
    return get_group(stage_index, capture.frame_index).view_reference.value();
  }
  // Always false: the catalog has no loss-free decode of a real stream to compare with.
  bool is_checksum_correct(const DisplayRecord&) const override { return false; }
  std::optional<double> get_particle_recall(std::span<const Interval> intervals) const override;

 private:
  explicit ContentCatalog(const Plan& plan);
  void add_stage_groups(const SceneDescription& scene, CatalogSampling sampling);
  void compute_prefix_costs();
  void build_view_references();

  const Plan* plan_;
  std::vector<FrameGroup> groups_;
  std::vector<std::vector<int>> group_indices_;  // By stage, then by scene frame.
  DecodeTimeScales decode_time_scales_;
};

}  // namespace voxcast
