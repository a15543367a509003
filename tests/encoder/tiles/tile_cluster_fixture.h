#pragma once

#include <cmath>

#include "encoder/capture_encoder.h"
#include "relay/relay_cluster_fixture.h"
#include "rig/rig_server.h"

namespace voxcast {

// Rigs, encoder nodes, a relay and a viewer in virtual time. An image has one sample for each of
// its cells, and a frame takes a time that is linear in them.
class TileClusterFixture : public RelayClusterFixture {
 protected:
  static constexpr int rig_count = 3, cell_edge = 32, body_cell_count = 480;
  static constexpr double voxel_size_m = 0.002, cell_size_m = cell_edge * voxel_size_m;
  static constexpr double grid_origin_m = -3.5;

  struct FinishedFrame {
    NodeName encoder;
    FrameParameters parameters;
    std::size_t cell_count = 0;  // Within its box.
  };

  TileClusterFixture() {
    membership.stages = {{.name = "main", .volume_m = {7, 7, 3}, .voxel_size_m = voxel_size_m}};
    make_pipeline = [this](const NodeName& name, const StageRecord& stage) {
      return std::make_unique<ModelPipeline>(*this, name, stage.name);
    };
  }
  ~TileClusterFixture() override { encoders.clear(); }

  void start_show(int encoder_count, int body_count) {
    for (int index = 0; index < encoder_count; ++index)
      encoder_behaviors["encoder-" + std::to_string(index)].has_rigs = false;
    start_cluster(encoder_count, 1);
    for (const StageRecord& stage : membership.stages) {
      body_counts[stage.name] = body_count;
      for (int index = 0; index < rig_count; ++index) {
        const NodeName name = "rig-" + stage.name + std::to_string(index);
        auto& host = network.add_host({.name = name,
                                       .role = Role::Rig,
                                       .region = "near",
                                       .stage = stage.name,
                                       .has_images = true});
        host.max_message_size = SIZE_MAX;
        membership.nodes.push_back(host.record);
        const auto source = std::make_shared<BodySource>(body_counts[stage.name], index);
        host.set_handler(
            &rigs_
                 .try_emplace(name, host,
                              RigServerOptions{.node_name = name, .image_source = source})
                 .first->second);
      }
    }
    broadcast_membership();
    for (auto& [name, rig] : rigs_)
      rig.set_membership(network.get_host(name).get_time(), membership);
    for (const StageRecord& stage : membership.stages) add_viewer("relay-0", stage.name);
    network.run_for(4s);
  }

  // Returns the newest plan that a base encoder has.
  TilePlan get_plan(const StageName& name = "main") const {
    TilePlan plan;
    for (const auto& [node_name, encoder] : encoders) {
      for (const EncoderStageStatus& stage : encoder->get_status().stages) {
        if (stage.name == name && stage.tiles &&
            stage.tiles->plan.first_capture_time > plan.first_capture_time)
          plan = stage.tiles->plan;
      }
    }
    return plan;
  }

  std::size_t count_tiles(const StageName& name = "main") const {
    return std::ranges::count_if(get_plan(name).tiles, [](const auto& tile) { return !!tile.box; });
  }

  std::size_t count_tile_workers() const {
    return std::ranges::count_if(
        encoders, [](const auto& entry) { return entry.second->get_status().tile.has_value(); });
  }

  // Runs the cluster, and returns the frames of that time in which some cell of the stage "main"
  // lacked min_layer_count layers from an encoder other than ignored_encoder.
  int count_incomplete_frames(Duration duration, const NodeName& ignored_encoder = "",
                              int min_layer_count = layer_count) {
    const ClusterTime start_time = get_cluster_time();
    network.run_for(duration + max_frame_age);
    const std::vector<FloorCell> cells = list_body_cells(body_counts["main"]);
    int complete_count = 0;
    for (const auto& [capture_time, frames] : finished_frames) {
      if (capture_time < start_time || capture_time >= start_time + duration) continue;
      complete_count += std::ranges::all_of(cells, [&](FloorCell cell) {
        return std::ranges::any_of(frames, [&](const FinishedFrame& frame) {
          return frame.encoder != ignored_encoder &&
                 frame.parameters.layer_limit >= min_layer_count &&
                 contains_cell(frame.parameters.tile, cell);
        });
      });
    }
    return static_cast<int>(std::lround(30 * to_seconds(duration))) - complete_count;
  }

  std::size_t count_cells(const Tile& tile) const {
    return std::ranges::count_if(list_body_cells(body_counts.at("main"), 20),
                                 std::bind_front(contains_cell, tile));
  }

  static constexpr int layer_count = 11;
  std::map<StageName, int> body_counts;
  std::map<NodeName, double> slowdowns;  // By default, a body takes 19 ms.
  std::map<ClusterTime, std::vector<FinishedFrame>> finished_frames;  // Of the stage "main".

 private:
  // A body has 6 by 4 columns of 20 cells. Each entry of a column is one cell higher.
  static std::vector<FloorCell> list_body_cells(int body_count, int height = 1) {
    std::vector<FloorCell> cells;
    for (int index = 0; index < body_count * 24 * height; ++index) {
      const int body = index / height / 24, column = index / height % 24;
      cells.push_back({static_cast<std::uint16_t>(5 + body % 5 * 20 + column % 6),
                       static_cast<std::uint16_t>(5 + body / 5 * 20 + column / 6)});
    }
    return cells;
  }

  static bool contains_cell(const std::optional<Tile>& tile, FloorCell cell) {
    const int x = cell[0] * cell_edge, z = cell[1] * cell_edge;
    return !tile ||
           (x >= tile->min[0] && x < tile->end[0] && z >= tile->min[1] && z < tile->end[1]);
  }

  // Looks down on the stage, with one pixel for each column.
  class BodySource : public ImageSource {
   public:
    BodySource(const int& body_count, int rig_index)
        : body_count_(body_count), rig_index_(rig_index) {}

    Result<RigImage> read_image(ClusterTime) override {
      constexpr float size = cell_size_m, origin = grid_origin_m + cell_size_m / 2;
      RigImage image{
          .calibration = {.model = CameraModel::Orthographic,
                          .width = 110,
                          .height = 110,
                          .camera_to_stage = {size, 0, 0, origin, 0, 0, 1, 0, 0, size, 0, origin}}};
      const std::vector<FloorCell> cells = list_body_cells(body_count_, 20);
      for (std::size_t index = rig_index_; index < cells.size(); index += rig_count)
        image.append_sample(cells[index][0], cells[index][1], 32 + index % 20 * 64, {});
      return image;
    }

   private:
    const int& body_count_;
    int rig_index_;
  };

  class ModelPipeline : public StagePipeline {
   public:
    ModelPipeline(TileClusterFixture& fixture, NodeName name, StageName stage)
        : fixture_(fixture),
          name_(std::move(name)),
          stage_(std::move(stage)),
          stream_id_(++fixture.stream_count_) {}

    void submit_frame(CapturedFrame frame, const FrameParameters& parameters) override {
      cells_.clear();
      for (const RigImage& image : frame.images) {
        for (const PixelRun run : image.runs) {
          for (int index = 0; index < run.pixel_count; ++index)
            cells_.push_back({static_cast<std::uint16_t>(run.first_column + index), run.row});
        }
      }
      const int count = std::min(parameters.layer_limit, layer_count);
      // Only a tile is fused coarsely.
      const double fused_effort = count == layer_count ? 1 : parameters.tile ? 0.045 * count : 0.7;
      const double effort = count <= max_unfused_layer_count
                                ? 0.02 * count
                                : fused_effort * (parameters.key_only ? 0.9 : 1);
      const double slowdown = fixture_.slowdowns.try_emplace(name_, 1).first->second;
      const Duration now = fixture_.network.get_time();
      // The base layer has priority over the fine layers of earlier frames.
      const Duration duration = from_seconds(slowdown * effort * (cells_.size() + 40) * 36e-6);
      if (count > 1 && busy_end_time_ > now + 200ms) return;
      if (count > 1) busy_end_time_ = std::max(busy_end_time_, now) + duration;
      const FinishedFrame finished{name_, parameters,
                                   static_cast<std::size_t>(std::ranges::count_if(
                                       cells_, std::bind_front(contains_cell, parameters.tile)))};
      fixture_.network.post_action(
          fixture_.network.get_host(name_), count > 1 ? busy_end_time_ - now : duration,
          [=, this, cell_count = cells_.size(), lifetime = std::weak_ptr(lifetime_)] {
            if (lifetime.expired()) return;
            if (stage_ == "main")
              fixture_.finished_frames[parameters.capture_time].push_back(finished);
            for (int index = 0; index < count; ++index)
              publish_layer(parameters, index, count, cell_count);
          });
    }

    std::vector<FloorCell> list_cells() override { return cells_; }

   private:
    void publish_layer(const FrameParameters& parameters, int index, int count,
                       std::uint32_t cell_count) {
      fixture_.encoders.at(name_)->publish_layer(
          fixture_.network.get_host(name_).get_time(), stage_,
          std::make_shared<EncodedLayer>(
              EncodedLayer{.frame_id = {stream_id_, parameters.capture_time},
                           .reference_time = parameters.capture_time,
                           .layer_index = static_cast<std::uint8_t>(index),
                           .layer_count = static_cast<std::uint8_t>(count),
                           .full_layer_count = layer_count,
                           .voxel_size = 0.064F,
                           .slices = {{.key_payload = Bytes(20), .point_count = cell_count}},
                           .role = {.node_level = 5},
                           .tile_id = parameters.tile ? parameters.tile->id : TileId{0}}));
    }

    TileClusterFixture& fixture_;
    NodeName name_;
    StageName stage_;
    StreamId stream_id_;
    std::vector<FloorCell> cells_;
    Duration busy_end_time_{};
    std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  };

  std::map<NodeName, RigServer> rigs_;
  StreamId stream_count_ = 1000;
};

}  // namespace voxcast
