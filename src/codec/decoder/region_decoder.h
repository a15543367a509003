#pragma once

#include "codec/bitstream/frame_header.h"
#include "codec/bitstream/geometry_stream.h"
#include "codec/color/track_blocks.h"
#include "codec/color/track_predictor.h"
#include "codec/decoder/frame_references.h"

namespace voxcast::codec {

// Decodes the units of the trunk or of one slice. Each decode function consumes the rest of reader,
// and returns false if the unit is invalid.
class RegionDecoder {
 public:
  // Reads the tables that it used since the last call into the calling thread's cache, which other
  // work has filled between two frames.
  void load_recent_tables();

  // The trunk's levels are predicted on the threads of executor.
  void start_trunk(const FrameHeader& header, const Executor& executor);
  // Requires trunk.has_cells().
  void start_slice(const RegionDecoder& trunk, const VoxelBox& box);
  // Gives a slice without a color track the trunk's colors. Call before decoding its units.
  void inherit_colors(const RegionDecoder& trunk);

  bool decode_base_layer(const FrameUnit& unit, ByteReader& reader);
  // reference is null for the key form. next_reference, which is empty, receives the unit.
  bool decode_unit(const FrameUnit& unit, UnitReference* reference, ByteReader& reader,
                   UnitReference& next_reference);

  bool has_cells() const { return has_cells_; }
  int get_exact_level() const { return region_.get_exact_level(); }
  NodeTree& get_tree() { return region_.get_tree(); }
  const NodeTree& get_tree() const { return region_.get_tree(); }

  // Returns the lowest decoded level from min_node_level up, after giving it colors.
  int complete_colors(int min_node_level);
  // Predicts level - 1 with its colors, unless it would have more than max_node_count nodes.
  bool upsample_level(int level, std::size_t max_node_count);

 private:
  bool decode_geometry(const FrameUnit& unit, const GeometryReference* reference,
                       ByteReader& reader);
  bool decode_track(const FrameUnit& unit, const UnitReference* reference, ByteReader& reader);
  bool decode_levels(const FrameUnit& unit, const GeometryReference* reference, ByteReader& reader);
  bool decode_colors(const FrameUnit& unit, const UnitReference* reference, ByteReader& reader);
  bool decode_blocks(Form form, TrackHeader header, const UnitReference* reference,
                     ByteReader& reader);
  // Decodes the track that predictor_ has started.
  bool decode_values(Form form, ByteSpan payload);
  bool decode_motion(const TrackReference& reference, ByteReader& reader);
  void store_cells();

  Region region_;
  Executor executor_;
  int cell_level_ = 0;
  bool has_cells_ = false;
  int color_level_ = 0;  // The lowest level with colors.
  bool is_track_independent_ = false;

  GeometryStream geometry_;
  GeometryDeltaStream geometry_delta_;
  TrackPredictor predictor_;
  TrackBlock block_;
  AlignedBuffer<std::uint8_t> symbol_bytes_;
  MotionGrid motion_grid_;
  MotionField motion_;
  Refinement predicted_children_;
  AlignedBuffer<ColorVector> predicted_colors_;
};

}  // namespace voxcast::codec
