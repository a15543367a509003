#include "tile_codec.h"

#include <stdexcept>

#include "codec/bitstream/unit_checksum.h"
#include "codec/ladder.h"
#include "codec/octree/point_output.h"

namespace voxcast {

using namespace codec;

namespace {

FrameUnit make_unit(const EncodedSlice& slice, int layer_index, const LayerRole& role, Form form,
                    bool is_sliced) {
  if (slice.get_payload(form).empty()) form = Form::Key;
  return {.layer_index = static_cast<std::uint8_t>(layer_index),
          .slice_count = static_cast<std::uint8_t>(is_sliced ? 2 : 1),
          .form = form,
          .point_count = slice.point_count,
          .payload = slice.get_payload(form),
          .payload_size = static_cast<std::uint32_t>(slice.get_payload(form).size()),
          .role = role};
}

void decode_unit(const FrameUnit& unit, RegionDecoder& region) {
  ByteReader reader(unit.payload.subspan(sizeof(Checksum)));
  if (unit.layer_index == 0) read_frame_header(reader);
  const bool is_valid = unit.layer_index == 0 ? region.decode_base_layer(unit, reader)
                        : unit.role.kind == LayerKind::Geometry
                            ? region.decode_geometry(unit, reader)
                            : region.decode_track(unit, nullptr, reader);
  if (!is_valid)
    throw std::runtime_error("layer " + std::to_string(unit.layer_index) + " does not decode");
}

}  // namespace

std::vector<int> CodedTile::list_rungs() const {
  std::vector<int> rungs = {0};
  for (int index = 1; index < std::ssize(ladder); ++index) {
    if (ladder[index].is_sliced && ladder[index].role.kind == LayerKind::ColorTrack)
      rungs.push_back(index);
  }
  return rungs;
}

int CodedTile::find_track(int depth) const {
  int index = static_cast<int>(ladder.size()) - 1;
  while (ladder[index].exact_level < header.cell_level - depth) --index;
  return index;
}

std::vector<FrameUnit> CodedTile::list_units(const CodedSlice& slice, int layer_index,
                                             Form form) const {
  std::vector<FrameUnit> units;
  const LayerMask rung = get_rung_layers(layer_index, ladder[layer_index].role);
  for (int index = 1; index <= layer_index; ++index) {
    if (ladder[index].is_sliced && (rung >> index & 1) != 0)
      units.push_back(make_unit(slice.units[index], index, ladder[index].role, form, true));
  }
  return units;
}

int CodedTile::get_exact_level(int layer_index) const {
  return std::min(ladder[layer_index].exact_level, trunk_level);
}

int CodedTile::get_max_upsampling_depth(int layer_index) const {
  return std::clamp(std::min<int>(ladder[layer_index].role.node_level, trunk_level) - surface_level,
                    0, 3);
}

TileEncoder::TileEncoder(TileCodecOptions options)
    : options_(options),
      encoder_options_{.max_base_layer_size = options.max_base_layer_size,
                       .base_layer_target_fraction = 0.5,
                       .min_delta_saving = 0.1,
                       .cell_level = options.cell_level},
      base_encoder_(encoder_options_),
      region_encoder_(encoder_options_) {}

CodedTile TileEncoder::encode_frame(std::span<const Voxel> voxels, const VoxelGrid& grid,
                                    std::span<const PlannedBox> slices) {
  // With this cap, no voxel is isolated.
  const SourceTree& source =
      source_builder_.build_tree(voxels, max_frame_point_count, options_.cell_level + 1, {});
  LadderParameters parameters = choose_ladder_parameters(source, encoder_options_, parameters_);
  parameters.is_live = true;
  parameters.is_large_live_frame = options_.has_short_ladder;
  CodedTile tile{.header = {.grid = grid,
                            .has_root = !voxels.empty(),
                            .root_level = source.root_level,
                            .root_position = source.root_position,
                            .cell_level = options_.cell_level},
                 .surface_level = parameters.surface_level,
                 .trunk_level = options_.cell_level - options_.trunk_depth,
                 .ladder = plan_ladder(parameters)};
  for (LayerPlan& plan : std::span(tile.ladder).subspan(1))
    plan.is_sliced = plan.exact_level + (plan.role.kind == LayerKind::Geometry) <= tile.trunk_level;
  encode_trunk(source, tile);
  // The references of another ladder have other levels, so its first frame has only key forms.
  frame_index_ += parameters == parameters_ ? 1 : 2;
  parameters_ = parameters;
  tile.slices.reserve(slices.size());
  for (const PlannedBox& plan : slices) {
    CodedSlice& slice =
        tile.slices.emplace_back(plan, std::vector<EncodedSlice>(tile.ladder.size()));
    RegionTask task{.box = plan.box, .history = &histories_[plan.id], .frame_index = frame_index_};
    for (int index = 1; index < std::ssize(tile.ladder); ++index) {
      const LayerPlan& layer = tile.ladder[index];
      if (!layer.is_sliced) continue;
      slice.units[index].key_payload.resize(sizeof(Checksum));
      const bool may_have_delta =
          layer.role.kind == LayerKind::ColorTrack &&
          (options_.has_top_delta || layer.exact_level > options_.cell_level - 4);
      task.units.push_back({index, &layer, &slice.units[index], may_have_delta});
    }
    region_encoder_.encode_region(trunk_, grid, task);
  }
  return tile;
}

void TileEncoder::encode_trunk(const SourceTree& source, CodedTile& tile) {
  trunk_.start_trunk(source);
  trunk_.load_levels(options_.cell_level);
  tile.header.upsampler_model_index = trunk_.choose_upsampler_model();
  trunk_.get_region().set_upsampler_model(tile.header.upsampler_model_index);
  tile.trunk_payloads.resize(1 + options_.trunk_depth, {.key_payload = Bytes(sizeof(Checksum))});
  EncodedSlice& base = tile.trunk_payloads[0];
  write_frame_header(tile.header, ByteWriter(base.key_payload));
  int level = base_encoder_.encode_layer(trunk_, source.root_level, tile.ladder[0], base);
  if (level != options_.cell_level)
    throw std::runtime_error("the cells exceed max_base_layer_size " +
                             std::to_string(options_.max_base_layer_size));
  base.point_count = trunk_.get_tree()[level].node_count;
  tile.trunk_units.push_back(make_unit(base, 0, tile.ladder[0].role, Form::Key, false));
  trunk_.get_region().store_cell_colors(level, level);
  trunk_.load_levels(tile.trunk_level);
  for (int index = 1; level > tile.trunk_level; ++index) {
    if (tile.ladder[index].role.kind != LayerKind::Geometry) continue;
    EncodedSlice& geometry = tile.trunk_payloads[tile.trunk_units.size()];
    trunk_.write_level(level--, geometry);
    geometry.point_count = trunk_.get_tree()[level].node_count;
    tile.trunk_units.push_back(
        make_unit(geometry, index, tile.ladder[index].role, Form::Key, false));
  }
}

TileDecoder::TileDecoder(const CodedTile& tile) : tile_(tile) {
  trunk_.start_trunk(tile.header, {});
  for (const FrameUnit& unit : tile.trunk_units) decode_unit(unit, trunk_);
  trunk_.complete_colors(0);
}

void TileDecoder::decode_slice(const CodedSlice& slice, int layer_index, int upsampling_depth,
                               PointCloud& output) {
  slice_.start_slice(trunk_, slice.plan.box);
  slice_.inherit_colors(trunk_);
  for (const FrameUnit& unit : tile_.list_units(slice, layer_index, Form::Key))
    decode_unit(unit, slice_);
  int level = slice_.complete_colors(0);
  for (; upsampling_depth > 0 && slice_.upsample_level(level, max_frame_point_count);
       --upsampling_depth)
    --level;
  const TreeLevel& nodes = slice_.get_tree()[level];
  output.resize(output.size() + nodes.node_count);
  write_points(nodes, {tile_.header.grid, level}, output.data() + output.size() - nodes.node_count);
}

}  // namespace voxcast
