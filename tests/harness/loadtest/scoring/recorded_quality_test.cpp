#include "harness/loadtest/scoring/recorded_quality.h"

#include <gtest/gtest.h>

#include "codec/frame_decoder.h"
#include "encoder/capture_encoder.h"
#include "harness/loadtest/test_plan.h"
#include "harness/loadtest/viewers/decoders.h"
#include "harness/scenario/quality/capture_reference.h"
#include "harness/scenario/quality/view/view_samples.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

class RecordedQualityTest : public testing::Test {
 protected:
  // Encodes and records the next frame, and returns it as a viewer of the delta chain displays it.
  DisplayRecord stream_frame(const SceneDescription& scene,
                             int recorded_layer_count = max_layer_count) {
    const auto frame_index = std::ssize(record_.captures[0]);
    const double time_s = frame_index / 30.0;
    const ClusterTime timestamp(1h + from_seconds(time_s));
    record_.captures[0].push_back({timestamp, from_seconds(time_s), frame_index});
    const FrameLayers layers = *encoder_.encode_images(
        SceneGenerator(scene).render_all_images(time_s + scene_time_error_s_),
        {.capture_time = timestamp});
    for (const SharedLayer& layer : layers) {
      if (layer->layer_index < recorded_layer_count)
        recorder_.add_layer({}, plan_.stages[0].name, *layer);
    }

    PointCloud points;
    EXPECT_TRUE(decoder_.decode(make_frame_units(layers, Form::Delta), points));
    return {.frame_id = layers[0]->frame_id,
            .slices = decoder_.get_reference().slices,
            .checksum = compute_point_checksum(points)};
  }

  RecordedQuality score_frames(const std::vector<DisplayRecord>& frames) {
    for (const DisplayRecord& frame : frames)
      record_.viewers.emplace_back().frames.append_record(frame);
    EXPECT_TRUE(recorder_.finish_file());
    recording_ = *StreamRecording::open(directory_ / "streams");
    return *RecordedQuality::create(plan_, record_, catalog_, recording_, deliveries_);
  }

  static Plan make_plan_with_views() {
    Plan plan = make_load_test_plan();
    plan.scenario.cohorts[0].view.emplace();
    return plan;
  }

  const Plan plan_ = make_plan_with_views();
  const SceneDescription& scene_ = plan_.stages[0].scene;
  double scene_time_error_s_ = 0;
  TemporaryDirectory directory_;
  ContentSampleCache cache_;
  const ContentCatalog catalog_ = *ContentCatalog::create(plan_, cache_);
  const RigDeliveries deliveries_{Bytes(100, 1)};
  CaptureEncoder encoder_{{}, 9};
  FrameDecoder decoder_;
  StreamRecorder recorder_ = *StreamRecorder::create(directory_ / "streams");
  StreamRecording recording_;
  RunRecord record_{.captures = {{}}};
};

// The frame's fused voxels are cut at their median x into two tiles.
class TiledQualityTest : public RecordedQualityTest {
 protected:
  struct Stage {
    FrameLayers base;
    std::array<FrameLayers, 2> tiles;
  };

  // The second tile keeps one voxel in stride. cut_offset moves the cut, in voxels.
  Stage record_frame(std::size_t stride = 1, int cut_offset = 0) {
    const auto frame_index = std::ssize(record_.captures[0]);
    const ClusterTime timestamp(1h + from_seconds(frame_index / 30.0));
    record_.captures[0].push_back({timestamp, from_seconds(frame_index / 30.0), frame_index});
    FusedFrame fused = encoder_.fuse_images(
        SceneGenerator(scene_).render_all_images(frame_index / 30.0), {.capture_time = timestamp});
    std::ranges::sort(fused.voxels, {}, &Voxel::x);
    const int cut = (fused.voxels[fused.voxels.size() / 2].x + 8) / 16 * 16 + cut_offset;
    const auto encode = [&](StreamId stream_id, const FrameParameters& parameters) {
      return *FrameEncoder({.stream_id = stream_id,
                            .voxels_per_slice = 4000,
                            .cell_level = 4,
                            .has_fast_forms = true})
                  .encode(fused.voxels, fused.grid, parameters);
    };
    Stage stage{encode(1, {.capture_time = timestamp, .layer_limit = 1})};
    auto base = std::make_shared<EncodedLayer>(*stage.base[0]);
    base->full_layer_count = 1;
    stage.base[0] = base;
    stage.tiles[0] =
        encode(2, {.capture_time = timestamp, .tile = Tile{1, 1, {0, 0}, {cut, max_grid_extent}}});
    std::erase_if(fused.voxels, [&, index = std::size_t{0}](const Voxel&) mutable {
      return index++ % stride != 0;
    });
    stage.tiles[1] = encode(3, {.capture_time = timestamp + 1ms, .tile = Tile{2, 1, {cut, 0}}});
    for (const FrameLayers& layers : {stage.base, stage.tiles[0], stage.tiles[1]}) {
      for (const SharedLayer& layer : layers) recorder_.add_layer({}, plan_.stages[0].name, *layer);
    }
    return stage;
  }

  // A layer limit of 0 omits the tile.
  DisplayRecord display_frame(const Stage& stage, std::array<int, 2> layer_limits,
                              std::uint8_t depth) {
    FrameUnits frame = make_frame_units(stage.base, Form::Key);
    frame.upsampling_depths.emplace().fill(1);
    for (const int index : {0, 1}) {
      if (layer_limits[index] == 0) continue;
      frame.tiles.push_back(make_frame_units(stage.tiles[index], Form::Key, layer_limits[index]));
      frame.tiles.back().upsampling_depths.emplace().fill(depth);
    }
    EXPECT_TRUE(decoder_.decode(frame, points_.emplace_back()));
    return {.frame_id = frame.frame_id,
            .slices = {1},
            .checksum = compute_point_checksum(points_.back()),
            .requested_depths = frame.upsampling_depths,
            .upsampling_depths = *frame.upsampling_depths,
            .tiles = describe_tiles(frame)};
  }

  static double compute_error_px(const DisplayedErrors& errors) {
    std::vector<PatchWeight> weights;
    errors.get_measurement().compute_weights({.position = {1, 1.5F, 2}}, weights);
    return errors.get_quality(weights).error_px;
  }

  std::vector<PointCloud> points_;  // Of each displayed frame.
};

TEST_F(TiledQualityTest, ScoresAgreeWithAMeasurementOfTheDisplayedPoints) {
  const Stage stage = record_frame();
  const std::vector<DisplayRecord> frames = {
      display_frame(stage, {16, 16}, 0), display_frame(stage, {16, 0}, 0),
      display_frame(stage, {0, 4}, 1), display_frame(stage, {2, 4}, 0),
      display_frame(stage, {0, 0}, 0)};
  const RecordedQuality quality = score_frames(frames);

  const SceneGenerator scene(scene_);
  const std::vector<int> rig_indices = {0, 1, 2, 3};
  LabeledSamples samples;
  for (const int rig_index : rig_indices)
    samples.add_image(scene.render_labeled_image(rig_index, 0), scene_.volume_m);
  const CaptureReference reference(samples);
  ViewMeasurement view{.rungs = {{.layers = 1}}};
  const std::vector<PointCloud> patch_samples =
      make_patches(scene, 0, rig_indices, [](const auto&) { return 0; }, view);
  for (std::size_t index = 0; index < frames.size(); ++index) {
    SCOPED_TRACE(index);
    EXPECT_TRUE(quality.is_checksum_correct(frames[index]));
    const FrameQuality expected = reference.measure_quality(points_[index]);
    const FrameQuality actual = quality.score_frame(record_.captures[0][0], frames[index]);
    EXPECT_NEAR(actual.geometry_error_mm / expected.geometry_error_mm, 1, 0.15);
    view.rungs[0].errors = {compare_points(patch_samples, points_[index])};
    DisplayedErrors errors(view);
    errors.set_slice(0, 1, 0);
    EXPECT_NEAR(
        compute_error_px(quality.get_displayed_errors(record_.captures[0][0], frames[index])) /
            compute_error_px(errors),
        1, 0.1);
  }
  EXPECT_EQ(quality.get_checksum_verifier().get_verified_frame_count(), frames.size());
}

TEST_F(TiledQualityTest, DetectsAWrongChecksumAnUnrecordedTileAndASparseOne) {
  const DisplayRecord sparse = display_frame(record_frame(8), {16, 16}, 0);
  const DisplayRecord correct = display_frame(record_frame(), {16, 16}, 0);
  DisplayRecord wrong = correct, unrecorded = correct;
  wrong.tiles.pop_back();
  unrecorded.tiles[0].frame_id.capture_time += 1us;
  const RecordedQuality quality = score_frames({sparse, correct, wrong, unrecorded});
  EXPECT_TRUE(quality.is_checksum_correct(correct));
  EXPECT_FALSE(quality.is_checksum_correct(wrong));
  EXPECT_EQ(quality.get_unrecorded_fraction(), 0.25);
  EXPECT_GT(compute_error_px(quality.get_displayed_errors(record_.captures[0][0], sparse)),
            1.5 * compute_error_px(quality.get_displayed_errors(record_.captures[0][1], correct)));
}

TEST_F(TiledQualityTest, AnEmptyTileIsAHoleOnlyIfItsBoxHasASurface) {
  const DisplayRecord hole = display_frame(record_frame(1'000'000), {16, 16}, 0);
  const DisplayRecord vacant = display_frame(record_frame(1, 480), {16, 16}, 0);
  const DisplayRecord correct = display_frame(record_frame(), {16, 16}, 0);
  const RecordedQuality quality = score_frames({hole, vacant, correct});
  const auto get_error_mm = [&](int frame_index, const DisplayRecord& frame) {
    return quality.score_frame(record_.captures[0][frame_index], frame).geometry_error_mm;
  };
  EXPECT_GT(get_error_mm(0, hole), 35);
  EXPECT_NEAR(get_error_mm(1, vacant) / get_error_mm(2, correct), 1, 0.1);
}

TEST_F(RecordedQualityTest, DetectsChecksumThatDiffersFromTheKeyForms) {
  stream_frame(scene_);
  const DisplayRecord correct = stream_frame(scene_);
  DisplayRecord wrong = correct;
  wrong.slices = {1};
  DisplayRecord unrecorded = correct;
  ++unrecorded.frame_id.stream_id;

  const RecordedQuality quality = score_frames({correct, wrong, unrecorded});
  EXPECT_TRUE(quality.is_checksum_correct(correct));
  EXPECT_FALSE(quality.is_checksum_correct(wrong));
  EXPECT_EQ(quality.get_checksum_verifier().get_verified_frame_count(), 2U);
  EXPECT_EQ(quality.get_checksum_verifier().get_unverified_frame_count(), 1U);
}

TEST_F(RecordedQualityTest, OneWrongFrameDoesNotStandForItsNeighbors) {
  SceneDescription misaligned_scene = scene_;
  misaligned_scene.rig_sensors.assign(scene_.rig_count, {.calibration_error_mm = 25});
  const DisplayRecord correct = stream_frame(scene_);
  const DisplayRecord misaligned =
      stream_frame(misaligned_scene);  // Nearest to the catalog's sample.

  const RecordedQuality quality = score_frames({correct, misaligned});
  EXPECT_GT(quality.score_frame(record_.captures[0][1], misaligned).geometry_error_mm,
            2 * quality.score_frame(record_.captures[0][0], correct).geometry_error_mm);
}

TEST_F(RecordedQualityTest, OneCorrectFrameDoesNotStandForItsNeighbors) {
  scene_time_error_s_ = 1.3;
  const DisplayRecord stale = stream_frame(scene_);
  scene_time_error_s_ = 0;
  const DisplayRecord correct = stream_frame(scene_);  // Nearest to the catalog's sample.

  const RecordedQuality quality = score_frames({stale, correct});
  EXPECT_GT(quality.score_frame(record_.captures[0][0], stale).geometry_error_mm,
            2 * quality.score_frame(record_.captures[0][1], correct).geometry_error_mm);
}

TEST_F(RecordedQualityTest, UnrecordedLayersEarnNoQuality) {
  const DisplayRecord unrecorded = stream_frame(scene_, 0);
  const DisplayRecord unverified = stream_frame(scene_, 1);
  DisplayRecord undecoded = unverified;
  undecoded.checksum.reset();
  DisplayRecord base_only = undecoded;
  base_only.slices = {1};

  const RecordedQuality quality = score_frames({unrecorded, unverified, undecoded, base_only});
  const auto get_error_mm = [&](const DisplayRecord& frame) {
    return quality.score_frame(record_.captures[0][1], frame).geometry_error_mm;
  };
  EXPECT_EQ(get_error_mm(unrecorded), unmatched_frame_quality.geometry_error_mm);
  EXPECT_EQ(get_error_mm(unverified), unmatched_frame_quality.geometry_error_mm);
  EXPECT_EQ(get_error_mm(undecoded), get_error_mm(base_only));
  EXPECT_EQ(quality.get_unrecorded_fraction(), 0.75);
}

TEST_F(RecordedQualityTest, ViewErrorIsThatOfWhatTheEncoderSent) {
  SceneDescription misaligned_scene = scene_;
  misaligned_scene.rig_sensors.assign(scene_.rig_count, {.calibration_error_mm = 25});
  const DisplayRecord correct = stream_frame(scene_);
  const DisplayRecord misaligned = stream_frame(misaligned_scene);
  const DisplayRecord unrecorded = stream_frame(scene_, 0);

  const RecordedQuality quality = score_frames({correct, misaligned, unrecorded});
  const auto get_error_px = [&](int frame_index, const DisplayRecord& frame) {
    const DisplayedErrors errors =
        quality.get_displayed_errors(record_.captures[0][frame_index], frame);
    std::vector<PatchWeight> weights;
    errors.get_measurement().compute_weights({.position = {0, 1, 10}, .pixels_per_radian = 1000},
                                             weights);
    return errors.get_quality(weights).error_px;
  };
  EXPECT_GT(get_error_px(1, misaligned), 2 * get_error_px(0, correct));
  EXPECT_NEAR(get_error_px(2, unrecorded), 6.4, 0.1);
}

TEST_F(RecordedQualityTest, ScoresWhatTheEncoderSentAndNotTheCatalog) {
  SceneDescription empty_scene = scene_;
  empty_scene.segments[0].point_multiplier = 0;
  const DisplayRecord complete = stream_frame(scene_);
  const DisplayRecord empty = stream_frame(empty_scene);

  const RecordedQuality quality = score_frames({complete, empty});
  EXPECT_LT(quality.score_frame(record_.captures[0][0], complete).geometry_error_mm, 35);
  EXPECT_GT(quality.score_frame(record_.captures[0][1], empty).geometry_error_mm, 35);
}

}  // namespace
}  // namespace voxcast
