#include "harness/scenario/quality/content_catalog.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <map>

#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include "codec/frame_units.h"
#include "delivery/wire/media_packet.h"
#include "harness/scenario/link/emulated_link.h"
#include "harness/scenario/quality/codec_cost_model.h"

namespace voxcast {
namespace {

// A sample takes about half a CPU-second at 300,000 points, so spans grow with the timeline.
constexpr double min_span_duration_s = 2;
constexpr double max_span_count = 48;
// A view error depends on where the performers are. In this part of a span of the least duration,
// walkers move by one cube in either direction.
constexpr double walking_span_fraction = 0.25;
// Computing a sample takes about 370 bytes for each point, so this limits the memory to 30 GB.
constexpr int max_concurrent_point_count = 80'000'000;
// A strobe has four groups in each span: lit or dark, after a lit or a dark frame.
constexpr double strobe_group_count = 4;
// With CatalogSampling::SegmentKind, the scene time at which the sampled segment starts.
constexpr double shared_segment_start_s = 1;

struct GroupKey {
  int segment_index;
  int span_index;  // Within the segment.
  bool is_cut;
  std::pair<bool, bool> strobe_phase;
  auto operator<=>(const GroupKey&) const = default;
};

// Returns whether the frame before frame_index is lit, and whether that frame is.
std::pair<bool, bool> get_strobe_phase(const SceneGenerator& scene, int frame_index,
                                       double frame_rate_hz) {
  return {scene.is_strobe_lit(std::max(frame_index - 1, 0) / frame_rate_hz),
          scene.is_strobe_lit(frame_index / frame_rate_hz)};
}

// Returns the scene frames of each group.
std::map<GroupKey, std::vector<int>> group_frames(const Plan& plan, const SceneGenerator& scene,
                                                  double span_duration_s) {
  const std::vector<SceneSegment>& segments = scene.get_description().segments;
  const double frame_rate_hz = plan.scenario.capture.frame_rate_hz;
  const auto get_end_s = [&](int index) {
    return index + 1 < std::ssize(segments) ? segments[index + 1].at_s : plan.scenario.duration_s;
  };
  const bool has_views = plan.scenario.has_views();
  std::map<GroupKey, std::vector<int>> groups;
  int segment_index = 0;
  for (int frame_index = 0; frame_index < count_scene_frames(plan); ++frame_index) {
    const double time_s = frame_index / frame_rate_hz;
    bool is_cut = false;
    while (segment_index + 1 < std::ssize(segments) && get_end_s(segment_index) <= time_s) {
      is_cut |= segments[++segment_index].scene_cut;
    }
    const SceneSegment& segment = segments[segment_index];
    const double length_s = std::max(get_end_s(segment_index) - segment.at_s, 1 / frame_rate_hz);
    const double phase_count = segment.lighting == Lighting::Strobe ? strobe_group_count : 1;
    const double span_fraction =
        has_views && segment.motion == Motion::Walk ? walking_span_fraction : 1;
    const double span_count =
        std::max(1.0, std::round(length_s / span_duration_s / span_fraction / phase_count));
    const auto span_index = static_cast<int>((time_s - segment.at_s) / length_s * span_count);
    groups[{segment_index, span_index, is_cut, get_strobe_phase(scene, frame_index, frame_rate_hz)}]
        .push_back(frame_index);
  }
  return groups;
}

// Returns a key that depends on the segment's content but not on its time or the stage's seed.
ContentSampleKey make_shared_key(ContentSampleKey key, const GroupKey& group) {
  SceneSegment segment = key.scene.segments[group.segment_index];
  segment.at_s = 0;
  segment.scene_cut = true;
  key.scene.segments = {segment, segment};
  key.scene.segments[1].at_s = shared_segment_start_s;
  key.scene.seed = 1;
  key.scene.loop_duration_s = 0;

  const auto cut_index = static_cast<int>(std::ceil(shared_segment_start_s * key.frame_rate_hz));
  key.frame_index = group.is_cut ? cut_index : 2 * cut_index;
  if (group.is_cut || segment.lighting != Lighting::Strobe) return key;
  const SceneGenerator scene(key.scene);
  while (key.frame_index < 10 * cut_index &&
         get_strobe_phase(scene, key.frame_index, key.frame_rate_hz) != group.strobe_phase) {
    ++key.frame_index;
  }
  return key;
}

ContentCatalog::PrefixCost compute_prefix_cost(const FrameLayers& layers, int layer_count,
                                               Form form, double frame_rate_hz) {
  constexpr double packet_overhead_size =
      datagram_overhead_size + media_header_size + udp_ipv4_header_size;
  FrameUnits units = make_frame_units(layers, form, layer_count);
  const Duration upsampled_time = estimate_decode_time(units);
  const std::size_t upsampled_point_count = estimate_point_count(units);
  units.point_budget = 0;
  const double payload_size = count_payload_bytes(units);
  const double wire_size =
      payload_size + std::ceil(payload_size / fragment_size) * packet_overhead_size;
  FrameUnits trunk = units;
  std::erase_if(trunk.units, [](const FrameUnit& unit) { return unit.slice_count > 1; });
  return {.rate_mbps = wire_size * 8 * frame_rate_hz / 1e6,
          .decode_time = estimate_decode_time(units),
          .upsampling_time = upsampled_time - estimate_decode_time(units),
          .coded_point_count = estimate_point_count(units),
          .upsampled_point_count = upsampled_point_count,
          .serial_decode_time = estimate_decode_time(trunk),
          .slice_count = units.units.back().slice_count};
}

// Returns the share of the upsampling that fits max_point_count; negative if even none does.
double compute_drawable_fraction(const ContentCatalog::PrefixCost& cost, double max_point_count) {
  if (max_point_count == 0 || cost.upsampled_point_count <= max_point_count) return 1;
  return (max_point_count - cost.coded_point_count) /
         (cost.upsampled_point_count - cost.coded_point_count + 1);
}

// Calls visit(slice index, layers, upsampling depth) for each slice of sample in a frame with
// tiles.
void visit_tiled_slices(const ContentSample& sample, const CaptureRecord& capture,
                        const DisplayRecord& frame, const auto& visit) {
  const SliceLayout& layout = sample.slice_layout;
  SliceMask remaining_slices = get_first_slices(layout.slice_count);
  for (const DecodedTile& tile : frame.tiles) {
    const auto published =
        std::ranges::find(capture.tiles, tile.frame_id, &SimulatedTile::frame_id);
    if (published == capture.tiles.end()) continue;
    const bool has_sliced_units = count_decoded_layers(tile.slices) > layout.first_sliced_layer;
    for (SliceMask mask = remaining_slices & published->slices; mask != 0; mask &= mask - 1) {
      const int slice = std::countr_zero(mask);
      visit(slice, layout.get_slice_layers(tile.slices, slice, sample.layers.size()),
            tile.upsampling_depths[has_sliced_units ? slice : 0]);
    }
    remaining_slices &= ~published->slices;
  }
  for (; remaining_slices != 0; remaining_slices &= remaining_slices - 1)
    visit(std::countr_zero(remaining_slices), LayerMask{1}, frame.upsampling_depths[0]);
}

// A sample's quality is measured without upsampling and with all of it. Each level removes about
// three quarters of the squared error that upsampling can still remove.
FrameQuality interpolate_quality(const ContentSample& sample, int layer_index,
                                 int upsampling_depth) {
  const int max_depth = sample.layers[layer_index]->role.upsampling_depth;
  const double fraction = upsampling_depth >= max_depth ? 1
                                                        : (1 - std::exp2(-2 * upsampling_depth)) /
                                                              (1 - std::exp2(-2 * max_depth));
  return sample.measurement.get_rung_quality(layer_index, fraction);
}

}  // namespace

int count_scene_frames(const Plan& plan) {
  const double frame_count = plan.scenario.duration_s * plan.scenario.capture.frame_rate_hz;
  return std::max(1, static_cast<int>(std::lround(frame_count)));
}

int get_scene_frame_index(const Plan& plan, std::int64_t frame_index) {
  const double frame_count = plan.scenario.duration_s * plan.scenario.capture.frame_rate_hz;
  const auto index = static_cast<int>(std::lround(std::fmod(frame_index, frame_count)));
  return index % count_scene_frames(plan);
}

ContentCatalog::ContentCatalog(const Plan& plan) : plan_(&plan) { decode_time_scales_.fill(1); }

Result<ContentCatalog> ContentCatalog::create(const Plan& plan, ContentSampleCache& cache,
                                              CatalogSampling sampling) {
  ContentCatalog catalog(plan);
  for (const StagePlan& stage : plan.stages) catalog.add_stage_groups(stage.scene, sampling);
  // Fills the cache in parallel; the next loop reads the results.
  tbb::task_arena arena(
      std::min(tbb::this_task_arena::max_concurrency(),
               max_concurrent_point_count / std::max(plan.scale.points_per_frame, 1)));
  arena.execute([&] {
    tbb::parallel_for(
        std::size_t{0}, catalog.groups_.size(),
        [&](std::size_t index) { std::ignore = cache.get_sample(catalog.groups_[index].key); },
        tbb::simple_partitioner());
  });
  for (FrameGroup& group : catalog.groups_) {
    const Result<SharedContentSample> sample = cache.get_sample(group.key);
    VOXCAST_RETURN_IF_ERROR(sample);
    group.sample = *sample;
  }
  catalog.compute_prefix_costs();
  catalog.build_view_references();
  return catalog;
}

void ContentCatalog::add_stage_groups(const SceneDescription& scene, CatalogSampling sampling) {
  const double duration_s = plan_->scenario.duration_s;
  const double span_duration_s =
      sampling == CatalogSampling::SegmentKind
          ? duration_s
          : std::max(min_span_duration_s, duration_s * plan_->stages.size() / max_span_count);
  std::vector<int>& group_indices = group_indices_.emplace_back(count_scene_frames(*plan_));
  std::map<std::pair<int, int>, int> span_indices;
  for (const auto& [group, frames] : group_frames(*plan_, SceneGenerator(scene), span_duration_s)) {
    const auto group_index = static_cast<int>(groups_.size());
    for (const int frame_index : frames) group_indices[frame_index] = group_index;
    ContentSampleKey key{scene, plan_->scenario.capture.frame_rate_hz, frames[frames.size() / 2],
                         plan_->scenario.capture.voxel_size_mm / 1000, plan_->scenario.has_views()};
    if (sampling == CatalogSampling::SegmentKind) key = make_shared_key(std::move(key), group);
    const auto span =
        span_indices.try_emplace({group.segment_index, group.span_index}, group_index);
    groups_.push_back({.span_index = span.first->second,
                       .frame_count = static_cast<int>(frames.size()),
                       .key = std::move(key)});
  }
}

// An operating point's rate is its mean over a span, so one flash or cut does not set it.
void ContentCatalog::compute_prefix_costs() {
  const double frame_rate_hz = plan_->scenario.capture.frame_rate_hz;
  const auto compute_cost = [&](const FrameGroup& group, int layer_count, Form form) {
    PrefixCost mean_cost;
    double rate_sum_mbps = 0;
    int frame_count = 0;
    for (const FrameGroup& other : groups_) {
      if (other.span_index != group.span_index) continue;
      const PrefixCost cost =
          compute_prefix_cost(other.sample->layers, layer_count, form, frame_rate_hz);
      if (&other == &group) mean_cost = cost;
      rate_sum_mbps += cost.rate_mbps * other.frame_count;
      frame_count += other.frame_count;
    }
    mean_cost.rate_mbps = rate_sum_mbps / frame_count;
    return mean_cost;
  };
  for (FrameGroup& group : groups_) {
    for (int layer_count = 1; layer_count <= std::ssize(group.sample->layers); ++layer_count) {
      group.prefix_costs.push_back({compute_cost(group, layer_count, Form::Key),
                                    compute_cost(group, layer_count, Form::Delta),
                                    compute_cost(group, layer_count, Form::Fast)});
    }
  }
}

// A rung's price per byte covers the packet headers, and the other frames of its span.
void ContentCatalog::build_view_references() {
  for (FrameGroup& group : groups_) {
    if (!group.key.has_view_measurement) continue;
    const FrameLayers& layers = group.sample->layers;
    std::vector<RungPrices> prices(layers.size());
    for (int layer = 0; layer < std::ssize(layers); ++layer) {
      prices[layer].decode_time_scale = decode_time_scales_[layer];
      for (const Form form : all_forms) {
        const auto index = static_cast<int>(form);
        prices[layer].mbps_per_byte[index] =
            group.prefix_costs[layer][index].rate_mbps /
            count_payload_bytes(make_frame_units(layers, form, layer + 1));
      }
    }
    group.view_reference.emplace(layers, group.sample->view_measurement, prices);
  }
}

void ContentCatalog::set_decode_time_scales(const DecodeTimeScales& scales) {
  decode_time_scales_ = scales;
  build_view_references();
}

const ContentCatalog::FrameGroup& ContentCatalog::get_group(int stage_index,
                                                            std::int64_t frame_index) const {
  const std::vector<int>& indices = group_indices_[stage_index];
  const bool is_first_cycle = frame_index < std::ssize(indices);
  return groups_[indices[is_first_cycle ? frame_index
                                        : get_scene_frame_index(*plan_, frame_index)]];
}

FrameQuality ContentCatalog::score_frame(const CaptureRecord& capture,
                                         const DisplayRecord& frame) const {
  const ContentSample& sample = get_frame(frame.stage_index, capture.frame_index);
  if (frame.tiles.empty())
    return sample.measurement.get_quality(frame.slices, sample.slice_layout,
                                          frame.upsampled_percent);
  QualityMean mean;
  visit_tiled_slices(sample, capture, frame, [&](int slice, LayerMask layers, int depth) {
    const int top_layer = std::bit_width(layers) - 1;
    const int color_layer =
        std::bit_width(layers & ~unsigned{sample.measurement.geometry_layers}) - 1;
    FrameQuality quality = interpolate_quality(sample, top_layer, depth);
    // As in FrameMeasurement::get_quality().
    if (color_layer < top_layer - 1)
      quality.luma_psnr_db = interpolate_quality(sample, color_layer, depth).luma_psnr_db;
    mean.add_quality(quality, sample.slice_layout.point_fractions[slice]);
  });
  return mean.get_mean();
}

DisplayedErrors ContentCatalog::get_displayed_errors(const CaptureRecord& capture,
                                                     const DisplayRecord& frame) const {
  const ContentSample& sample = get_frame(frame.stage_index, capture.frame_index);
  DisplayedErrors errors(sample.view_measurement, sample.patch_slices);
  if (frame.tiles.empty()) {
    errors.set_slices(frame, sample.slice_layout);
  } else {
    visit_tiled_slices(sample, capture, frame,
                       std::bind_front(&DisplayedErrors::set_slice, &errors));
  }
  return errors;
}

FrameQuality ContentCatalog::get_best_quality(int stage_index, const CaptureRecord& capture,
                                              const ViewerBudget& budget) const {
  const FrameGroup& group = get_group(stage_index, capture.frame_index);
  for (int layer = static_cast<int>(group.prefix_costs.size()) - 1;; --layer) {
    double upsampled_fraction = -1;
    for (const PrefixCost& cost : group.prefix_costs[layer]) {
      // The time that is left, as the time of one thread.
      const double speedup = get_slice_speedup(cost.slice_count, budget.decode_thread_count);
      const double spare_time_s =
          speedup * to_seconds(budget.decode_duration) / decode_time_scales_[layer] -
          to_seconds(cost.decode_time) - (speedup - 1) * to_seconds(cost.serial_decode_time);
      if ((layer > 0 && cost.rate_mbps > budget.rate_mbps) || spare_time_s < 0) continue;
      upsampled_fraction = std::clamp(spare_time_s / to_seconds(cost.upsampling_time + 1us),
                                      upsampled_fraction, 1.0);
    }
    upsampled_fraction =
        std::min(upsampled_fraction,
                 compute_drawable_fraction(group.prefix_costs[layer][0], budget.max_point_count));
    if (upsampled_fraction >= 0 || layer == 0)
      return group.sample->measurement.get_rung_quality(layer, std::max(upsampled_fraction, 0.0));
  }
}

std::optional<double> ContentCatalog::get_particle_recall(
    std::span<const Interval> intervals) const {
  const auto count_frames_before = [&](RunTime time) {
    const double time_s = to_seconds(std::clamp<RunTime>(time, 0us, plan_->duration));
    return static_cast<std::int64_t>(std::ceil(time_s * plan_->scenario.capture.frame_rate_hz));
  };
  ParticleRecall recall;
  for (const Interval& interval : intervals) {
    const std::int64_t end_index = count_frames_before(interval.end);
    for (std::int64_t index = count_frames_before(interval.begin); index < end_index; ++index) {
      for (int stage = 0; stage < std::ssize(group_indices_); ++stage) {
        recall.add_frame(get_frame(stage, index).measurement);
      }
    }
  }
  return recall.get_fraction();
}

}  // namespace voxcast
