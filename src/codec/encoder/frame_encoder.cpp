#include "codec/frame_encoder.h"

#include <algorithm>
#include <limits>
#include <string>
#include <utility>

#include "codec/encoder/base_layer_encoder.h"
#include "codec/encoder/fine_layer_encoder.h"

namespace voxcast {

using namespace codec;

namespace {

Status check_range(const char* name, std::int64_t value, std::int64_t min, std::int64_t max,
                   ErrorCode code = ErrorCode::InvalidInput) {
  if (value >= min && value <= max) return {};
  return make_error(code, std::string(name) + " " + std::to_string(value) +
                              " is outside the range " + std::to_string(min) + " to " +
                              std::to_string(max));
}

}  // namespace

class FrameEncoder::Implementation {
 public:
  explicit Implementation(FrameEncoderOptions options)
      : options_(std::move(options)), base_encoder_(options_), fine_encoder_(options_) {}

  Result<FineLayerJob> encode_base_layer(std::span<const Voxel> voxels, const VoxelGrid& grid,
                                         const FrameParameters& parameters,
                                         const LayerCallback& emit_layer) {
    VOXCAST_RETURN_IF_ERROR(check_arguments(voxels.size(), grid, parameters));
    std::shared_ptr<FrameState> frame = frames_.acquire_object();
    start_frame(voxels, grid, parameters, *frame);
    write_base_layer(parameters, *frame);
    frame->write_checksums(*frame->layers[0], 0);
    emit_layer(std::move(frame->layers[0]));
    base_checksum_ = frame->chain.frame;
    if (frame->layers.size() == 1) return FineLayerJob();
    return FineLayerJob([this, frame = std::move(frame)](const ParallelFor& parallel_for,
                                                         const LayerCallback& emit_fine_layer) {
      fine_encoder_.encode_layers(*frame, parallel_for);
      for (std::size_t index = 1; index < frame->layers.size(); ++index)
        emit_fine_layer(std::move(frame->layers[index]));
    });
  }

  const ParallelFor& get_parallel_for() const { return options_.parallel_for; }

 private:
  Status check_arguments(std::size_t voxel_count, const VoxelGrid& grid,
                         const FrameParameters& parameters) const {
    constexpr int max_int = std::numeric_limits<int>::max();
    VOXCAST_RETURN_IF_ERROR(check_range("quality", options_.quality, 1, 100));
    VOXCAST_RETURN_IF_ERROR(check_range("max_base_layer_size", options_.max_base_layer_size,
                                        min_base_layer_cap, max_int));
    VOXCAST_RETURN_IF_ERROR(check_range("voxels_per_slice", options_.voxels_per_slice, 1, max_int));
    if (options_.cell_level != 0) {
      VOXCAST_RETURN_IF_ERROR(
          check_range("cell_level", options_.cell_level, min_cell_level, max_level - 1));
    }
    VOXCAST_RETURN_IF_ERROR(check_range("layer_limit", parameters.layer_limit, 1, max_int));
    VOXCAST_RETURN_IF_ERROR(check_range("point count", voxel_count, 0, max_frame_point_count,
                                        ErrorCode::LimitExceeded));
    VOXCAST_RETURN_IF_ERROR(check_range("priority box count", std::ssize(options_.priority_boxes),
                                        0, max_priority_box_count));
    for (const auto& [bounds, priority] : options_.priority_boxes) {
      VOXCAST_RETURN_IF_ERROR(check_range("priority", priority, 1, max_box_priority));
      if (!std::ranges::equal(bounds.min, bounds.max, std::less_equal()))
        return make_error(ErrorCode::InvalidInput, "a priority box's min must not exceed its max");
    }
    if (parameters.tile &&
        (options_.cell_level == 0 || !is_valid_tile(*parameters.tile, options_.cell_level))) {
      return make_error(
          ErrorCode::InvalidInput,
          "tile " + std::to_string(parameters.tile->id) +
              " needs an id from 1 to 63, and a box on the boundaries of a fixed cell_level");
    }
    if (is_valid_grid(grid)) return {};
    return make_error(ErrorCode::InvalidInput,
                      "voxel_size " + std::to_string(grid.voxel_size) +
                          " must be positive, and the grid must lie within the range of a float");
  }

  void start_frame(std::span<const Voxel> voxels, const VoxelGrid& grid,
                   const FrameParameters& parameters, FrameState& frame) {
    const SourceTree& source = frame.source_builder.build_tree(
        voxels, get_tile_box(parameters.tile), std::max(options_.cell_level, min_cell_level),
        options_.max_base_layer_size, options_.parallel_for);
    LadderParameters ladder =
        choose_ladder_parameters(source, options_, ladder_, parameters.tile.has_value());
    if (ladder.surface_level <= parameters.source_level) ladder.surface_level = 0;
    const int cell_level = ladder.cell_level;
    const bool has_reference = !parameters.key_only && grid == header_.grid && ladder == ladder_ &&
                               parameters.capture_time > capture_time_;
    frame.source = &source;
    frame.ladder = ladder_ = ladder;
    frame.plans = plan_ladder(ladder);
    if (parameters.tile && ladder.is_live) coarsen_tile_cells(frame.plans[0].steps);
    frame.rung_mask = parameters.rung_mask;
    frame.frame_index = frame_index_ += has_reference ? 1 : 2;
    frame.chain = {.reference = base_checksum_};
    frame.trunk.start_trunk(source);
    frame.trunk.load_levels(cell_level);
    const std::uint64_t tag =
        options_.stream_id + parameters.capture_time.time_since_epoch().count();
    header_ = {.frame_tag = static_cast<std::uint16_t>(tag * 0x9e3779b97f4a7c15 >> 48),
               .grid = grid,
               .has_root = source.levels[source.root_level].node_count > 0,
               .root_level = source.root_level,
               .root_position = source.root_position,
               .cell_level = cell_level,
               .upsampler_model_index = header_.upsampler_model_index,
               .has_isolated_voxels = !source.isolated_voxels.empty(),
               .tile = parameters.tile};
    create_layers(parameters, has_reference ? capture_time_ : parameters.capture_time, frame);
    choose_upsampler_model(frame, parameters.source_level == 0);
    frame.header = header_;
    capture_time_ = parameters.capture_time;
  }

  // Doubles the quantizer steps of a tile's layer 0, which has no delta form. An untiled large
  // frame gets coarse colors there from its target size, which a tile never reaches. This saves 5%
  // of the 16 mm rung's bytes in delta form.
  static void coarsen_tile_cells(TrackHeader& steps) {
    constexpr int codes_per_octave = 12;
    for (std::uint8_t* code : {&steps.luma_step_code, &steps.chroma_step_code})
      *code = std::min(*code + codes_per_octave, max_step_code);
  }

  void create_layers(const FrameParameters& parameters, ClusterTime reference_time,
                     FrameState& frame) const {
    auto layer_count = std::min<std::size_t>(parameters.layer_limit, frame.plans.size());
    const LayerPlan& top = frame.plans[layer_count - 1];
    layer_count -= top.is_sliced && top.role.kind == LayerKind::Geometry;  // No rung would use it.
    const EncodedSlice slice{
        .bounds = compute_bounds(frame.get_cells(), header_.cell_level, header_.grid)};
    frame.layers.clear();
    for (const LayerPlan& plan : std::span(frame.plans).first(layer_count)) {
      frame.layers.push_back(std::make_shared<EncodedLayer>(
          EncodedLayer{.frame_id = {options_.stream_id, parameters.capture_time},
                       .reference_time = reference_time,
                       .layer_index = static_cast<std::uint8_t>(frame.layers.size()),
                       .layer_count = static_cast<std::uint8_t>(layer_count),
                       .full_layer_count = static_cast<std::uint8_t>(frame.plans.size()),
                       .voxel_size = get_node_size(plan.role.node_level),
                       .slices = {slice},
                       .role = plan.role,
                       .tile_id = parameters.tile ? parameters.tile->id : TileId{0}}));
    }
  }

  // The kind of surface changes rarely, so most frames keep the previous choice.
  void choose_upsampler_model(FrameState& frame, bool has_voxels) {
    constexpr int frame_interval = 16;
    if (has_voxels && frame.layers.size() > 1 && ladder_.surface_level == 0 &&
        frame_index_ >= next_model_frame_index_) {
      header_.upsampler_model_index = frame.trunk.choose_upsampler_model();
      next_model_frame_index_ = frame_index_ + frame_interval;
    }
    frame.trunk.get_region().set_upsampler_model(header_.upsampler_model_index);
  }

  void write_base_layer(const FrameParameters& parameters, FrameState& frame) {
    EncodedLayer& layer = *frame.layers[0];
    EncodedSlice& slice = layer.slices[0];
    slice.key_payload.resize(sizeof(Checksum));
    write_frame_header(header_, ByteWriter(slice.key_payload));
    base_encoder_.set_reserved_size(parameters.reserved_base_layer_size);
    const int level = frame.base_level =
        base_encoder_.encode_layer(frame.trunk, header_.root_level, frame.plans[0], slice);
    frame.base_step_code = frame.plans[0].steps.luma_step_code + base_encoder_.get_coarseness();
    slice.point_count = frame.trunk.get_tree()[level].node_count;
    layer.voxel_size = get_node_size(level);
    // A subsample is dense enough for the upsampler down to this many levels below the cells.
    constexpr int subsample_depth = 2;
    const int surface_level =
        std::min(ladder_.surface_level,
                 header_.cell_level - (parameters.is_subsample ? subsample_depth : 0));
    set_node_level(level, surface_level < header_.cell_level ? surface_level : max_level,
                   layer.role);
    frame.trunk.get_region().store_cell_colors(level, header_.cell_level);
  }

  float get_node_size(int level) const {
    return static_cast<float>(header_.grid.voxel_size * (1 << level));
  }

  FrameEncoderOptions options_;
  std::int64_t next_model_frame_index_ = 0;

  // Of the frame whose base layer is being encoded, or was encoded last.
  std::int64_t frame_index_ = 0;
  ClusterTime capture_time_;
  LadderParameters ladder_;
  FrameHeader header_;
  Checksum base_checksum_ = 0;

  ObjectPool<FrameState> frames_;
  BaseLayerEncoder base_encoder_;
  FineLayerEncoder fine_encoder_;
};

FrameEncoder::FrameEncoder(FrameEncoderOptions options)
    : implementation_(std::make_unique<Implementation>(std::move(options))) {}
FrameEncoder::FrameEncoder(FrameEncoder&&) noexcept = default;
FrameEncoder& FrameEncoder::operator=(FrameEncoder&&) noexcept = default;
FrameEncoder::~FrameEncoder() = default;

Status FrameEncoder::encode(std::span<const Voxel> voxels, const VoxelGrid& grid,
                            const FrameParameters& parameters, const LayerCallback& emit_layer) {
  const Result<FineLayerJob> job = encode_base_layer(voxels, grid, parameters, emit_layer);
  VOXCAST_RETURN_IF_ERROR(job);
  if (*job) (*job)(implementation_->get_parallel_for(), emit_layer);
  return {};
}

Result<FineLayerJob> FrameEncoder::encode_base_layer(std::span<const Voxel> voxels,
                                                     const VoxelGrid& grid,
                                                     const FrameParameters& parameters,
                                                     const LayerCallback& emit_layer) {
  return implementation_->encode_base_layer(voxels, grid, parameters, emit_layer);
}

Result<FrameLayers> FrameEncoder::encode(std::span<const Voxel> voxels, const VoxelGrid& grid,
                                         const FrameParameters& parameters) {
  FrameLayers layers;
  VOXCAST_RETURN_IF_ERROR(encode(voxels, grid, parameters,
                                 [&](SharedLayer layer) { layers.push_back(std::move(layer)); }));
  return layers;
}

}  // namespace voxcast
