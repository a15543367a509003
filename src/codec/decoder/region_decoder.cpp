#include "codec/decoder/region_decoder.h"

#include "codec/cache_warming.h"
#include "codec/color/color_prediction.h"
#include "codec/decoder/level_decoder.h"
#include "codec/geometry/networks.h"

namespace voxcast::codec {

void RegionDecoder::load_recent_tables() {
  if (!geometry_.load_recent_networks()) return;
  const SymbolTables& tables = get_coefficient_tables();
  load_into_cache(tables.decoder_entries.data(), std::span(tables.decoder_entries).size_bytes());
  load_into_cache(tables.distribution_indices, coefficient_context_count);
  for (const int level : {2, 3})
    load_into_cache(&get_coarse_upsampler_network(level), sizeof(CoarseUpsamplerNetwork));
}

void RegionDecoder::start_trunk(const FrameHeader& header, const Executor& executor) {
  executor_ = executor;
  region_.start_trunk(header.root_level, header.get_roots());
  region_.set_upsampler_model(header.upsampler_model_index);
  cell_level_ = header.cell_level;
  has_cells_ = false;
  color_level_ = max_level;
}

void RegionDecoder::start_slice(const RegionDecoder& trunk, const VoxelBox& box) {
  region_.start_slice(trunk.region_, box);
  cell_level_ = trunk.cell_level_;
  has_cells_ = true;
  color_level_ = std::max(trunk.color_level_, region_.get_exact_level());
}

void RegionDecoder::inherit_colors(const RegionDecoder& trunk) {
  for (int level = color_level_; level <= cell_level_; ++level) {
    ColorVector* colors = region_.get_tree()[level].colors.data();
    for (const NodeRange cells : region_.get_cell_ranges()) {
      const NodeRange nodes = trunk.get_tree().get_descendants(cell_level_, cells, level);
      colors = std::copy_n(&trunk.get_tree()[level].colors[nodes.begin], nodes.size(), colors);
    }
  }
}

bool RegionDecoder::decode_base_layer(const FrameUnit& unit, ByteReader& reader) {
  if (unit.role.node_level < cell_level_ || !decode_levels(unit, nullptr, reader) ||
      !decode_colors(unit, nullptr, reader))
    return false;
  store_cells();
  return true;
}

bool RegionDecoder::decode_unit(const FrameUnit& unit, UnitReference* reference, ByteReader& reader,
                                UnitReference& next_reference) {
  const int level = unit.role.node_level;
  if (unit.role.kind == LayerKind::Geometry) {
    const bool may_have_delta = has_cells_ && level + 1 == region_.get_exact_level();
    if (reference != nullptr && (!may_have_delta || reference->geometry.level != level + 1))
      return false;
    if (!decode_geometry(unit, reference != nullptr ? &reference->geometry : nullptr, reader))
      return false;
    if (may_have_delta) next_reference.geometry.assign_level(region_, level + 1);
    return true;
  }
  if (unit.role.kind != LayerKind::ColorTrack || !has_cells_ || level > get_exact_level() ||
      level < get_exact_level() - max_predicted_depth)
    return false;
  if (reference != nullptr && reader.get_remaining_size() == 0) {
    color_level_ = level;
    next_reference.repeated_unit = reference;
    return reference->copy.restore_levels(region_, level) &&
           get_tree()[level].node_count == unit.point_count;
  }
  if (!decode_track(unit, reference, reader)) return false;
  next_reference.leaves.assign_leaves(get_tree(), level);
  if (is_track_independent_) next_reference.copy.assign_levels(region_, level);
  return true;
}

bool RegionDecoder::decode_geometry(const FrameUnit& unit, const GeometryReference* reference,
                                    ByteReader& reader) {
  NodeTree& tree = region_.get_tree();
  const int level = region_.get_exact_level();
  const std::uint32_t node_count = tree[level].node_count;
  const bool has_predicted_colors = color_level_ < level;
  if (unit.role.node_level >= level) return false;
  if (has_predicted_colors) {
    const TreeLevel& children = tree[level - 1];
    predicted_children_.occupancy.reserve(node_count);
    predicted_colors_.reserve(children.node_count);
    std::copy_n(tree[level].children.occupancy.data(), node_count,
                predicted_children_.occupancy.data());
    std::copy_n(children.colors.data(), children.node_count, predicted_colors_.data());
  }
  if (!decode_levels(unit, reference, reader) || !reader.is_complete()) return false;
  if (has_predicted_colors) {
    transfer_child_colors(node_count, predicted_children_, predicted_colors_.data(),
                          tree[level].children, tree[level - 1].colors.data());
    color_level_ = level - 1;
  }
  store_cells();
  return true;
}

bool RegionDecoder::decode_track(const FrameUnit& unit, const UnitReference* reference,
                                 ByteReader& reader) {
  const int leaf_level = unit.role.node_level, exact_level = region_.get_exact_level();
  is_track_independent_ = false;
  for (int level = exact_level; level > leaf_level; --level) {
    if (region_.predict_children(level, executor_) > unit.point_count) return false;
    region_.get_tree().add_children(level, executor_);
  }
  return get_tree()[leaf_level].node_count == unit.point_count &&
         decode_colors(unit, reference, reader);
}

bool RegionDecoder::decode_levels(const FrameUnit& unit, const GeometryReference* reference,
                                  ByteReader& reader) {
  NodeTree& tree = region_.get_tree();
  for (int level = region_.get_exact_level(); level > unit.role.node_level; --level) {
    const bool is_valid = reference != nullptr
                              ? geometry_delta_.read_level(region_, *reference, geometry_, reader)
                              : geometry_.read_level(region_, level, unit.form, reader);
    if (!is_valid || tree.count_children(level) > unit.point_count) return false;
    region_.add_exact_level();
  }
  return region_.get_exact_level() == unit.role.node_level &&
         tree[unit.role.node_level].node_count == unit.point_count;
}

bool RegionDecoder::decode_colors(const FrameUnit& unit, const UnitReference* reference,
                                  ByteReader& reader) {
  const int leaf_level = color_level_ = unit.role.node_level;
  if (get_tree()[leaf_level].node_count == 0) return reader.is_complete();
  const auto first_byte = reader.read<std::uint8_t>();
  is_track_independent_ =
      has_cells_ && (first_byte == independent_track_marker || first_byte == block_track_marker);
  const TrackHeader header{is_track_independent_ ? reader.read<std::uint8_t>() : first_byte,
                           reader.read<std::uint8_t>()};
  if (std::max(header.luma_step_code, header.chroma_step_code) > max_step_code) return false;
  if (reference != nullptr &&
      (reference->leaves.level != leaf_level || reference->leaves.positions.empty()))
    return false;
  if (first_byte == block_track_marker) return decode_blocks(unit.form, header, reference, reader);
  predictor_.assign_geometry(get_tree(), leaf_level,
                             is_track_independent_ ? no_cell_colors : region_.get_cell_colors());
  predictor_.start_track(header);
  return (reference == nullptr || decode_motion(reference->leaves, reader)) &&
         decode_values(unit.form, reader.read_bytes(reader.get_remaining_size())) &&
         reader.is_complete();
}

bool RegionDecoder::decode_blocks(Form form, TrackHeader header, const UnitReference* reference,
                                  ByteReader& reader) {
  NodeTree& tree = get_tree();
  const int leaf_level = color_level_, block_level = get_track_block_level(leaf_level, cell_level_);
  if (reference != nullptr && !is_valid_block_level(block_level, leaf_level)) return false;
  for (std::uint32_t index = 0; index < tree[block_level].node_count; ++index) {
    const ByteSpan payload = reader.read_sized_bytes();
    if (reader.has_failed()) return false;
    if (reference != nullptr && payload.empty()) {
      if (!reference->copy.restore_block(region_, leaf_level, index)) return false;
      continue;
    }
    block_.assign_subtree(tree, block_level, index, leaf_level);
    predictor_.assign_geometry(block_.get_tree(), leaf_level, no_cell_colors);
    predictor_.start_track(header);
    if (reference != nullptr) {
      block_.select_reference(reference->leaves);
      predictor_.assign_reference(reference->leaves, block_.get_motion());
    }
    if (!decode_values(form, payload)) return false;
    for (int level = cell_level_; level >= leaf_level; --level) {
      const NodeRange nodes = tree.get_descendants(block_level, {index, index + 1}, level);
      std::copy_n(block_.get_tree()[level].colors.data(), nodes.size(),
                  &tree[level].colors[nodes.begin]);
    }
  }
  return reader.is_complete();
}

bool RegionDecoder::decode_values(Form form, ByteSpan payload) {
  const int top_level = predictor_.get_transform().get_top_level();
  if (form == Form::Fast) {
    ByteReader reader(payload);
    predictor_.reconstruct_mean(Int16x4{reader.read<std::int16_t>(), reader.read<std::int16_t>(),
                                        reader.read<std::int16_t>(), 0});
    for (int level = top_level; level > color_level_; --level)
      decode_fast_level(predictor_.start_level(level), reader);
    return reader.is_complete();
  }
  SymbolReader symbols(get_coefficient_tables(), payload, symbol_bytes_);
  predictor_.reconstruct_mean(code_mean(symbols, Int16x4{}));
  for (int level = top_level; level > color_level_; --level)
    decode_level(predictor_.start_level(level), symbols);
  return symbols.is_complete();
}

bool RegionDecoder::decode_motion(const TrackReference& reference, ByteReader& reader) {
  const int block_level = reader.read_varint<int>(max_level);
  if (!is_valid_block_level(block_level, color_level_)) return false;
  BitReader bits(reader.read_sized_bytes());
  motion_grid_.assign_blocks(get_tree(), block_level);
  motion_.grid = &motion_grid_;
  code_motion_field(bits, motion_);
  predictor_.assign_reference(reference, motion_);
  return bits.is_complete();
}

void RegionDecoder::store_cells() {
  if (has_cells_ || region_.get_exact_level() > cell_level_) return;
  region_.store_cell_colors(color_level_, cell_level_);
  color_level_ = cell_level_;
  has_cells_ = true;
}

int RegionDecoder::complete_colors(int min_node_level) {
  const int level = std::max(std::min(color_level_, region_.get_exact_level()),
                             std::min(min_node_level, cell_level_));
  region_.interpolate_colors(color_level_, level, executor_);
  return level;
}

bool RegionDecoder::upsample_level(int level, std::size_t max_node_count) {
  if (region_.predict_children(level, executor_) > max_node_count) return false;
  region_.get_tree().add_children(level, executor_);
  region_.interpolate_colors(level, level - 1, executor_);
  return true;
}

}  // namespace voxcast::codec
