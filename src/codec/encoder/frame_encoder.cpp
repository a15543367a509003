#include "codec/frame_encoder.h"

#include <cmath>
#include <string>

#include "codec/encoder/subtree_encoder.h"
#include "codec/frame_units.h"

namespace voxcast {

using namespace codec;

namespace {

// Only the cap justifies coarser base colors: the next step nearly doubles their squared error.
constexpr int max_target_base_coarseness = 7;

Status check_range(const char* name, std::int64_t value, std::int64_t min, std::int64_t max,
                   ErrorCode code = ErrorCode::InvalidInput) {
  if (value >= min && value <= max) return {};
  return make_error(code, std::string(name) + " " + std::to_string(value) +
                              " is outside the range " + std::to_string(min) + " to " +
                              std::to_string(max));
}

ColorSteps compute_voxel_steps(int quality) {
  // With a luma step of 8.5 levels, even white noise keeps 38 dB. Chroma errors are less visible.
  constexpr double default_luma_step = 8.5 * 16, qualities_per_octave = 12, chroma_factor = 1.25;
  const double step =
      default_luma_step * std::exp2((default_quality - quality) / qualities_per_octave);
  return {std::min(static_cast<int>(step), max_color_step),
          std::min(static_cast<int>(step * chroma_factor), max_color_step)};
}

// Keeps previous_count while it is nearly right, since other slices would lose their references.
int choose_slice_count(std::size_t voxel_count, std::size_t voxels_per_slice, int previous_count) {
  const double ideal_count = static_cast<double>(voxel_count) / voxels_per_slice;
  const double count =
      std::abs(ideal_count - previous_count) < 0.8 ? previous_count : std::round(ideal_count);
  return static_cast<int>(std::clamp<double>(count, 1, max_slice_count - 1));
}

// Accumulates the box around nodes of one level.
class BoundsBuilder {
 public:
  void add_node(Position position) {
    for (int axis = 0; axis < 3; ++axis) {
      min_[axis] = std::min(min_[axis], get_coordinate(position, axis));
      max_[axis] = std::max(max_[axis], get_coordinate(position, axis));
    }
  }

  Bounds get_bounds(int level, const VoxelGrid& grid) const {
    Bounds bounds;
    for (int axis = 0; axis < 3 && min_[axis] <= max_[axis]; ++axis) {
      bounds.min[axis] = grid.origin[axis] + grid.voxel_size * ((min_[axis] << level) - 0.5);
      bounds.max[axis] = grid.origin[axis] + grid.voxel_size * (((max_[axis] + 1) << level) - 0.5);
    }
    return bounds;
  }

 private:
  std::array<int, 3> min_{max_grid_extent, max_grid_extent, max_grid_extent}, max_{};
};

Bounds compute_bounds(const Subtree& subtree, const VoxelGrid& grid) {
  const Level& level = subtree.get_level();
  BoundsBuilder builder;
  for (std::uint32_t node = 0; node < level.node_count; ++node)
    builder.add_node(level.positions[node]);
  return builder.get_bounds(subtree.cursor.level, grid);
}

EncodedSlice make_empty_slice(const Bounds& bounds) {
  return {.key_payload = Bytes(sizeof(Checksum)),
          .delta_payload = Bytes(sizeof(Checksum)),
          .bounds = bounds};
}

}  // namespace

class FrameEncoder::Implementation {
 public:
  explicit Implementation(FrameEncoderOptions options) : options_(std::move(options)) {
    if (options_.parallel_for) return;
    options_.parallel_for = [](int task_count, const std::function<void(int)>& task) {
      for (int index = 0; index < task_count; ++index) task(index);
    };
  }

  Status encode(std::span<const Voxel> voxels, const VoxelGrid& grid,
                const FrameParameters& parameters, const LayerCallback& emit_layer) {
    VOXCAST_RETURN_IF_ERROR(check_arguments(voxels.size(), grid, parameters));
    start_frame(voxels, grid, parameters);
    std::vector<std::shared_ptr<EncodedLayer>> layers;
    for (int index = 0; index < layer_template_.layer_count; ++index) {
      layers.emplace_back(std::make_shared<EncodedLayer>(layer_template_))->layer_index = index;
    }
    for (std::shared_ptr<EncodedLayer>& layer : layers) {
      const int layer_index = layer->layer_index;
      if (layer_index == 0) {
        encode_base_layer(*layer);
      } else if (layer_index < first_sliced_layer) {
        encode_trunk_layer(*layer);
      } else if (layer_index == first_sliced_layer) {
        encode_sliced_layers(std::span(layers).subspan(first_sliced_layer));
      }
      layer->voxel_size =
          static_cast<float>(grid.voxel_size * (1 << (layer_ends_[layer_index].level - 1)));
      write_checksums(*layer);
      emit_layer(std::move(layer));
    }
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
    const ClusterTime previous_time = layer_template_.frame_id.capture_time;
    const bool has_reference = !parameters.key_only && grid == frame_.header.grid &&
                               parameters.capture_time > previous_time;
    reference_layer_count_ = has_reference ? layer_template_.layer_count : 0;
    chain_ = {.reference = chain_.frame};
    tree_index_ = 1 - tree_index_;
    get_tree().slice_count = 0;
    layer_template_ = {
        .frame_id = {options_.stream_id, parameters.capture_time},
        .reference_time = reference_layer_count_ > 0 ? previous_time : parameters.capture_time,
        .layer_count =
            static_cast<std::uint8_t>(std::min(parameters.layer_limit, full_layer_count)),
        .full_layer_count = full_layer_count};

    const SourceTree& source =
        source_builder_.build(voxels, options_.max_base_layer_size, options_.parallel_for);
    const SourceLevel& root = source.levels[source.root_level];
    frame_.source = &source;
    frame_.min_delta_saving = options_.min_delta_saving;
    frame_.header = {
        .frame_tag = static_cast<std::uint32_t>(options_.stream_id + (options_.stream_id >> 32) +
                                                parameters.capture_time.time_since_epoch().count()),
        .grid = grid,
        .voxel_steps = compute_voxel_steps(options_.quality),
        // The search for a base layer that fits starts just below the previous frame's result.
        .base_coarseness = std::max(frame_.header.base_coarseness - 1, 0),
        .root_level = source.root_level,
        .root_position = source.root_position,
        .root_color = root.node_count > 0 ? root.colors[0] : 0,
        .tree_slice_count = choose_slice_count(
            source.levels[0].node_count, options_.voxels_per_slice, frame_.header.tree_slice_count),
        .has_isolated_voxels = !source.isolated_voxels.empty()};
  }

  // Geometry decides base quality, so colors yield their bytes first. If even the cells' geometry
  // exceeds the cap, the layer keeps usable colors and refines fewer nodes.
  void encode_base_layer(EncodedLayer& layer) {
    EncodedSlice& slice = layer.slices.emplace_back();
    double node_count = std::max(count_nodes_down_to(*frame_.source, cell_level + 1), 1.0);
    if (!fit_base_colors(node_count, slice)) node_count = fit_base_node_count(node_count, slice);
    slice.bounds = trunk_bounds_ = compute_bounds(get_tree().trunk, frame_.header.grid);
    layer_ends_ = plan_layers(*frame_.source, node_count);
  }

  // Raises base_coarseness until node_count nodes fit the cap. Returns false if they never do.
  bool fit_base_colors(double node_count, EncodedSlice& slice) {
    constexpr double min_occupancy_size = 0.5;  // Bytes per node.
    if (node_count * min_occupancy_size > options_.max_base_layer_size) return false;
    for (int& coarseness = frame_.header.base_coarseness;;) {
      const double cap_ratio = write_base_unit(node_count, slice);
      const bool has_target = coarseness < max_target_base_coarseness;
      const double ratio =
          cap_ratio / (has_target ? std::min(options_.base_layer_target_fraction, 1.0) : 1);
      if (ratio <= 1 || coarseness == max_base_coarseness) return cap_ratio <= 1;
      coarseness = std::min(coarseness + (ratio > 1.25 ? 2 : 1),
                            has_target ? max_target_base_coarseness : max_base_coarseness);
    }
  }

  // Returns the number of nodes that fit the cap, at most max_node_count.
  double fit_base_node_count(double max_node_count, EncodedSlice& slice) {
    constexpr int truncated_base_coarseness = 8;  // A node then takes over one byte.
    frame_.header.base_coarseness = truncated_base_coarseness;
    for (double node_count = std::min<double>(max_node_count, options_.max_base_layer_size);;) {
      const double cap_ratio = write_base_unit(node_count, slice);
      if (cap_ratio <= 1) return node_count;
      node_count = std::max(std::floor(0.95 * node_count / cap_ratio), 1.0);
    }
  }

  // Refines the first node_count nodes. Returns the size of the payload divided by the cap.
  double write_base_unit(double node_count, EncodedSlice& slice) {
    slice = make_empty_slice({});
    write_frame_header(frame_.header, ByteWriter(slice.key_payload));
    trunk_encoder_.start_trunk(frame_, get_tree().trunk);
    trunk_encoder_.encode_unit(0, find_trunk_end(*frame_.source, node_count), {}, slice);
    return static_cast<double>(slice.key_payload.size()) / options_.max_base_layer_size;
  }

  void encode_trunk_layer(EncodedLayer& layer) {
    const int index = layer.layer_index;
    if (index == 1 && reference_layer_count_ > 1) reference_index_.build(trees_[1 - tree_index_]);
    layer.slices.push_back(make_empty_slice(trunk_bounds_));
    trunk_encoder_.encode_unit(index, layer_ends_[index], get_reference_view(index),
                               layer.slices[0]);
  }

  // One task encodes all layers of a slice: its data stays in the cache, and threads join only
  // once.
  void encode_sliced_layers(std::span<const std::shared_ptr<EncodedLayer>> layers) {
    FrameTree& tree = get_tree();
    tree.slice_count = frame_.header.tree_slice_count;
    trunk_encoder_.partition_trunk(partition_);
    for (const auto& layer : layers) layer->slices.resize(frame_.header.get_slice_count());
    options_.parallel_for(frame_.header.get_slice_count(), [&](int slice_index) {
      for (const auto& layer : layers) {
        EncodedSlice& slice = layer->slices[slice_index];
        if (slice_index < tree.slice_count) {
          encode_tree_slice(layer->layer_index, slice_index, slice);
        } else {
          encode_isolated_voxels(layer->layer_index, slice);
        }
      }
    });
  }

  void encode_tree_slice(int layer_index, int slice_index, EncodedSlice& slice) {
    std::unique_ptr<SubtreeEncoder>& encoder = slice_encoders_[slice_index];
    if (layer_index == first_sliced_layer) {
      Subtree& subtree = get_tree().slices[slice_index];
      if (!encoder) encoder = std::make_unique<SubtreeEncoder>();
      encoder->start_slice(trunk_encoder_, partition_, slice_index, subtree);
      slice_bounds_[slice_index] = compute_bounds(subtree, frame_.header.grid);
    }
    slice = make_empty_slice(slice_bounds_[slice_index]);
    encoder->encode_unit(layer_index, layer_ends_[layer_index], get_reference_view(layer_index),
                         slice);
  }

  void encode_isolated_voxels(int layer_index, EncodedSlice& slice) const {
    const std::vector<MortonVoxel>& all_voxels = frame_.source->isolated_voxels;
    std::vector<MortonVoxel> voxels;
    BoundsBuilder bounds;
    for (std::size_t index = 0; index < all_voxels.size(); ++index) {
      bounds.add_node(from_morton_code(all_voxels[index].code));
      slice.point_count += get_isolated_voxel_layer(index) <= layer_index;
      if (get_isolated_voxel_layer(index) == layer_index) voxels.push_back(all_voxels[index]);
    }
    slice.bounds = bounds.get_bounds(0, frame_.header.grid);
    slice.key_payload.resize(sizeof(Checksum));
    write_isolated_voxels(voxels, frame_.header.voxel_steps, ByteWriter(slice.key_payload));
  }

  void write_checksums(EncodedLayer& layer) {
    for (int slice_index = 0; slice_index < std::ssize(layer.slices); ++slice_index) {
      EncodedSlice& slice = layer.slices[slice_index];
      for (const Form form : {Form::Key, Form::Delta}) {
        Bytes& payload = form == Form::Key ? slice.key_payload : slice.delta_payload;
        if (payload.empty()) continue;
        const Checksum checksum =
            compute_unit_checksum(make_frame_unit(layer, slice_index, form), chain_);
        std::memcpy(payload.data(), &checksum, sizeof(checksum));
        if (layer.layer_index == 0) chain_.frame = checksum;
      }
    }
  }

  ReferenceView get_reference_view(int layer_index) const {
    if (layer_index >= reference_layer_count_) return {};
    return {&reference_index_, layer_index, std::numeric_limits<SliceMask>::max()};
  }

  FrameTree& get_tree() { return trees_[tree_index_]; }

  FrameEncoderOptions options_;
  std::array<FrameTree, 2> trees_;  // The current frame and its reference.
  int tree_index_ = 0;
  ReferenceIndex reference_index_;
  int reference_layer_count_ = 0;

  // The frame being encoded, or encoded last.
  FrameContext frame_;
  EncodedLayer layer_template_;
  ChecksumChain chain_;
  std::array<LayerEnd, full_layer_count> layer_ends_{};
  Bounds trunk_bounds_;
  std::array<Bounds, max_slice_count> slice_bounds_;

  SourceTreeBuilder source_builder_;
  SlicePartition partition_;
  SubtreeEncoder trunk_encoder_;
  std::array<std::unique_ptr<SubtreeEncoder>, max_slice_count> slice_encoders_;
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
