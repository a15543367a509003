#include "codec/frame_encoder.h"

#include <mutex>
#include <string>
#include <utility>

#include "codec/bitstream/frame_header.h"
#include "codec/bitstream/unit_checksum.h"
#include "codec/encoder/base_layer_encoder.h"
#include "codec/encoder/region_encoder.h"
#include "codec/encoder/slice_planner.h"
#include "codec/ladder.h"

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
      : options_(std::move(options)), base_encoder_(options_) {
    if (options_.parallel_for) return;
    options_.parallel_for = [](int task_count, const std::function<void(int)>& task) {
      for (int index = 0; index < task_count; ++index) task(index);
    };
  }

  Status encode(std::span<const Voxel> voxels, const VoxelGrid& grid,
                const FrameParameters& parameters, const LayerCallback& emit_layer) {
    VOXCAST_RETURN_IF_ERROR(check_arguments(voxels.size(), grid, parameters));
    start_frame(voxels, grid, parameters);
    std::size_t emitted_count = 0;
    const auto emit_layers = [&](std::size_t layer_count) {
      for (; emitted_count < std::min(layer_count, layers_.size()); ++emitted_count) {
        write_checksums(*layers_[emitted_count]);
        emit_layer(std::move(layers_[emitted_count]));
      }
    };
    encode_base_layer();
    emit_layers(1);
    if (layers_.size() > 1) encode_regions(parameters.rung_mask);
    emit_layers(layers_.size());
    return {};
  }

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
    if (is_valid_grid(grid)) return {};
    return make_error(ErrorCode::InvalidInput,
                      "voxel_size " + std::to_string(grid.voxel_size) +
                          " must be positive, and the grid must lie within the range of a float");
  }

  void start_frame(std::span<const Voxel> voxels, const VoxelGrid& grid,
                   const FrameParameters& parameters) {
    source_ = &source_builder_.build(voxels, options_.max_base_layer_size,
                                     std::max(options_.cell_level, min_cell_level) + 1,
                                     options_.parallel_for);
    const LadderParameters ladder = choose_ladder_parameters(*source_, options_, ladder_);
    const int cell_level = ladder.cell_level;
    const bool has_reference = !parameters.key_only && grid == header_.grid && ladder == ladder_ &&
                               parameters.capture_time > capture_time_;
    if (cell_level != ladder_.cell_level) header_.partition = {};
    ladder_ = ladder;
    plans_ = plan_ladder(ladder);
    frame_index_ += has_reference ? 1 : 2;
    chain_ = {.reference = chain_.frame};
    trunk_.start_trunk(*source_);
    trunk_.load_levels(cell_level);
    const double ideal_slice_count =
        static_cast<double>(source_->levels[0].node_count) / options_.voxels_per_slice;
    const std::uint64_t tag =
        options_.stream_id + parameters.capture_time.time_since_epoch().count();
    header_ = {
        .frame_tag = static_cast<std::uint16_t>(tag * 0x9e3779b97f4a7c15 >> 48),
        .grid = grid,
        .has_root = source_->levels[source_->root_level].node_count > 0,
        .root_level = source_->root_level,
        .root_position = source_->root_position,
        .cell_level = cell_level,
        .upsampler_model_index = header_.upsampler_model_index,
        .partition = plan_slices(get_cells(), cell_level, ideal_slice_count, header_.partition),
        .has_isolated_voxels = !source_->isolated_voxels.empty()};
    create_layers(parameters, has_reference ? capture_time_ : parameters.capture_time);
    capture_time_ = parameters.capture_time;
  }

  void create_layers(const FrameParameters& parameters, ClusterTime reference_time) {
    auto layer_count = std::min<std::size_t>(parameters.layer_limit, plans_.size());
    const LayerPlan& top = plans_[layer_count - 1];
    layer_count -= top.is_sliced && top.role.kind == LayerKind::Geometry;  // No rung would use it.
    const EncodedSlice slice{.bounds =
                                 compute_bounds(get_cells(), header_.cell_level, header_.grid)};
    layers_.clear();
    for (const LayerPlan& plan : std::span(plans_).first(layer_count)) {
      layers_.push_back(std::make_shared<EncodedLayer>(
          EncodedLayer{.frame_id = {options_.stream_id, parameters.capture_time},
                       .reference_time = reference_time,
                       .layer_index = static_cast<std::uint8_t>(layers_.size()),
                       .layer_count = static_cast<std::uint8_t>(layer_count),
                       .full_layer_count = static_cast<std::uint8_t>(plans_.size()),
                       .voxel_size = get_node_size(plan.role.node_level),
                       .slices = std::vector(plan.is_sliced ? header_.get_slice_count() : 1, slice),
                       .role = plan.role}));
    }
  }

  // The kind of surface changes rarely, so most frames keep the previous choice.
  void choose_upsampler_model() {
    constexpr int frame_interval = 16;
    if (layers_.size() > 1 && ladder_.surface_level == 0 &&
        frame_index_ >= next_model_frame_index_) {
      header_.upsampler_model_index = trunk_.choose_upsampler_model();
      next_model_frame_index_ = frame_index_ + frame_interval;
    }
    trunk_.get_region().set_upsampler_model(header_.upsampler_model_index);
  }

  void encode_base_layer() {
    EncodedLayer& layer = *layers_[0];
    EncodedSlice& slice = layer.slices[0];
    choose_upsampler_model();
    slice.key_payload.resize(sizeof(Checksum));
    write_frame_header(header_, ByteWriter(slice.key_payload));
    base_level_ = base_encoder_.encode_layer(trunk_, header_.root_level, plans_[0], slice);
    slice.point_count = trunk_.get_tree()[base_level_].node_count;
    layer.voxel_size = get_node_size(base_level_);
    set_node_level(base_level_,
                   ladder_.surface_level < header_.cell_level ? ladder_.surface_level : max_level,
                   layer.role);
    trunk_.get_region().store_cell_colors(base_level_, header_.cell_level);
  }

  void encode_trunk_geometry() {
    int level = base_level_;
    for (std::size_t index = 1; index < layers_.size() && !plans_[index].is_sliced; ++index) {
      if (plans_[index].role.kind != LayerKind::Geometry) continue;
      EncodedSlice& slice = start_unit(index, 0);
      for (; level > plans_[index].exact_level; --level) trunk_.write_level(level, slice);
      slice.point_count = trunk_.get_tree()[level].node_count;
    }
  }

  // One task encodes all layers of a slice: its data stays in the cache, and threads join only
  // once. The tasks read the trunk's tree, and none changes it.
  void encode_regions(LayerMask rung_mask) {
    needed_layers_ = 0;
    for (std::size_t index = 1; index < layers_.size(); ++index) {
      const LayerPlan& plan = plans_[index];
      if (!plan.is_sliced) trunk_.load_levels(plan.exact_level);
      const unsigned higher_rungs = rung_mask >> index;
      if ((index + 1 == layers_.size() ? higher_rungs : higher_rungs & 1) != 0)
        needed_layers_ |= get_rung_layers(static_cast<int>(index), plan.role);
    }
    forms_ = plan_forms(ladder_, plans_, needed_layers_, *source_, options_);
    const int slice_count = header_.partition.slice_count;
    options_.parallel_for(slice_count + 2 + header_.has_isolated_voxels, [&](int index) {
      if (index <= slice_count) return encode_region(index < slice_count, index % slice_count);
      index == slice_count + 1 ? encode_trunk_geometry() : encode_isolated_voxels();
    });
  }

  void encode_region(bool is_sliced, int slice_index) {
    RegionTask task{.box = is_sliced ? header_.partition.get_box(slice_index) : VoxelBox{},
                    .history = is_sliced ? &slice_histories_[slice_index] : &trunk_history_,
                    .frame_index = frame_index_};
    for (int index = 1; index < std::ssize(layers_); ++index) {
      const LayerPlan& plan = plans_[index];
      if (plan.is_sliced != is_sliced || (needed_layers_ >> index & 1) == 0 ||
          (!is_sliced && plan.role.kind == LayerKind::Geometry))
        continue;
      task.units.push_back(
          {index, &plan, &start_unit(index, slice_index), (forms_.delta_layers >> index & 1) != 0});
    }
    if (task.units.empty()) return;
    std::unique_ptr<RegionEncoder> encoder = take_region_encoder();
    encoder->encode_region(trunk_, header_.grid, task);
    const std::scoped_lock lock(idle_encoders_mutex_);
    idle_encoders_.push_back(std::move(encoder));
  }

  EncodedSlice& start_unit(std::size_t layer_index, int slice_index) const {
    EncodedSlice& slice = layers_[layer_index]->slices[slice_index];
    slice.key_payload.resize(sizeof(Checksum));
    if ((forms_.fast_layers >> layer_index & 1) != 0) slice.fast_payload.resize(sizeof(Checksum));
    return slice;
  }

  // The encoder that was used last is the most likely to be in the cache.
  std::unique_ptr<RegionEncoder> take_region_encoder() {
    const std::scoped_lock lock(idle_encoders_mutex_);
    if (idle_encoders_.empty()) return std::make_unique<RegionEncoder>(options_);
    std::unique_ptr<RegionEncoder> encoder = std::move(idle_encoders_.back());
    idle_encoders_.pop_back();
    return encoder;
  }

  // The last geometry layer has every second isolated voxel, and each track after it has the
  // others.
  void encode_isolated_voxels() const {
    const std::vector<MortonVoxel>& all_voxels = source_->isolated_voxels;
    std::vector<Position> positions;
    for (const MortonVoxel& voxel : all_voxels) positions.push_back(from_morton_code(voxel.code));
    EncodedSlice slice{.key_payload = Bytes(sizeof(Checksum)),
                       .bounds = compute_bounds(positions, 0, header_.grid)};
    for (std::size_t index = 1, part = 0; index < layers_.size(); ++index) {
      if (!plans_[index].is_sliced || (needed_layers_ >> index & 1) == 0) continue;
      EncodedSlice& output = layers_[index]->slices.back() = slice;
      if (plans_[index].exact_level > 0) continue;
      std::vector<MortonVoxel> voxels;
      for (std::size_t voxel = part; voxel < all_voxels.size(); voxel += 2)
        voxels.push_back(all_voxels[voxel]);
      write_isolated_voxels(voxels, plans_.back().steps.luma_step_code, output.key_payload);
      output.point_count = std::exchange(part, 1) == 0 ? voxels.size() : all_voxels.size();
    }
  }

  void write_checksums(EncodedLayer& layer) {
    for (int slice_index = 0; slice_index < std::ssize(layer.slices); ++slice_index) {
      EncodedSlice& slice = layer.slices[slice_index];
      if (!slice.delta_payload.empty()) slice.reference_slices = 1U << slice_index;
      for (const Form form : all_forms) {
        Bytes& payload = slice.get_payload(form);
        if (payload.empty()) continue;
        const Checksum checksum =
            compute_unit_checksum(make_frame_unit(layer, slice_index, form), chain_);
        std::memcpy(payload.data(), &checksum, sizeof(checksum));
        if (layer.layer_index == 0) chain_.frame = checksum;
      }
    }
  }

  std::span<const Position> get_cells() const {
    return trunk_.get_tree()[ladder_.cell_level].get_positions();
  }

  float get_node_size(int level) const {
    return static_cast<float>(header_.grid.voxel_size * (1 << level));
  }

  FrameEncoderOptions options_;
  RegionHistory trunk_history_;
  std::array<RegionHistory, max_slice_count> slice_histories_;
  std::int64_t next_model_frame_index_ = 0;

  // The frame being encoded, or encoded last.
  std::int64_t frame_index_ = 0;  // Skips a value at a frame without a reference.
  ClusterTime capture_time_;
  const SourceTree* source_ = nullptr;
  LadderParameters ladder_;
  std::vector<LayerPlan> plans_;
  FrameHeader header_;
  int base_level_ = 0;
  LayerMask needed_layers_ = 0;
  FormPlan forms_;
  std::vector<std::shared_ptr<EncodedLayer>> layers_;  // Null once emitted.
  ChecksumChain chain_;

  SourceTreeBuilder source_builder_;
  SourceRegion trunk_;
  BaseLayerEncoder base_encoder_;
  std::mutex idle_encoders_mutex_;
  std::vector<std::unique_ptr<RegionEncoder>> idle_encoders_;
};

FrameEncoder::FrameEncoder(FrameEncoderOptions options)
    : implementation_(std::make_unique<Implementation>(std::move(options))) {}
FrameEncoder::FrameEncoder(FrameEncoder&&) noexcept = default;
FrameEncoder& FrameEncoder::operator=(FrameEncoder&&) noexcept = default;
FrameEncoder::~FrameEncoder() = default;

Status FrameEncoder::encode(std::span<const Voxel> voxels, const VoxelGrid& grid,
                            const FrameParameters& parameters, const LayerCallback& emit_layer) {
  return implementation_->encode(voxels, grid, parameters, emit_layer);
}

Result<FrameLayers> FrameEncoder::encode(std::span<const Voxel> voxels, const VoxelGrid& grid,
                                         const FrameParameters& parameters) {
  FrameLayers layers;
  VOXCAST_RETURN_IF_ERROR(encode(voxels, grid, parameters,
                                 [&](SharedLayer layer) { layers.push_back(std::move(layer)); }));
  return layers;
}

}  // namespace voxcast
