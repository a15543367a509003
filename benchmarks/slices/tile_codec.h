#pragma once

#include <map>

#include "codec/decoder/region_decoder.h"
#include "codec/encoder/base_layer_encoder.h"
#include "codec/encoder/region_encoder.h"
#include "cut_planner.h"

// Runs the production coders on any boxes, and with slices from any layer. It omits what does not
// affect the measurements: checksums, whose bytes it reserves, fast forms and isolated voxels.
namespace voxcast {

struct TileCodecOptions {
  int cell_level = 4;
  // The levels below the cells whose geometry all slices share. Bitstream version 2 has two.
  int trunk_depth = 1;
  bool has_short_ladder = true;  // That of large live frames.
  std::size_t max_base_layer_size = default_base_layer_cap;
  bool has_top_delta = false;  // Large live frames have no delta form on the finest geometry.
};

struct CodedSlice {
  PlannedBox plan;
  std::vector<EncodedSlice> units;  // By layer; without payloads for the trunk's layers.
};

struct CodedTile {
  // Returns layer 0 and the sliced color tracks.
  std::vector<int> list_rungs() const;
  // Returns the highest track on geometry that is exact depth levels below the cells.
  int find_track(int depth) const;
  // Returns the units of a slice's rung, without the trunk's.
  std::vector<FrameUnit> list_units(const CodedSlice& slice, int layer_index, Form form) const;
  // The lowest exact level of a rung.
  int get_exact_level(int layer_index) const;
  int get_max_upsampling_depth(int layer_index) const;

  codec::FrameHeader header;
  int surface_level = 0, trunk_level = 0;
  std::vector<codec::LayerPlan> ladder;
  std::vector<FrameUnit> trunk_units;  // The base layer, and geometry.
  std::vector<EncodedSlice> trunk_payloads;
  std::vector<CodedSlice> slices;
};

class TileEncoder {
 public:
  explicit TileEncoder(TileCodecOptions options);

  // Voxels outside all of slices enter only the trunk, where they are the slices' surroundings.
  CodedTile encode_frame(std::span<const Voxel> voxels, const VoxelGrid& grid,
                         std::span<const PlannedBox> slices);

 private:
  void encode_trunk(const codec::SourceTree& source, CodedTile& tile);

  TileCodecOptions options_;
  FrameEncoderOptions encoder_options_;
  codec::SourceTreeBuilder source_builder_;
  codec::SourceRegion trunk_;
  codec::BaseLayerEncoder base_encoder_;
  codec::RegionEncoder region_encoder_;
  std::map<int, codec::RegionHistory> histories_;  // By slice id.
  codec::LadderParameters parameters_;
  std::int64_t frame_index_ = 0;
};

class TileDecoder {
 public:
  // tile must outlive the decoder.
  explicit TileDecoder(const CodedTile& tile);

  // Appends the points of a slice in key form.
  void decode_slice(const CodedSlice& slice, int layer_index, int upsampling_depth,
                    PointCloud& output);

 private:
  const CodedTile& tile_;
  codec::RegionDecoder trunk_, slice_;
};

}  // namespace voxcast
