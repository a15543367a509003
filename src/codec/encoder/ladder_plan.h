#pragma once

#include "codec/color/track_predictor.h"
#include "codec/encoder/source_tree.h"

namespace voxcast::codec {

struct LadderParameters {
  int quality = 0;
  int cell_level = 0;
  // The frame is too sparse below this level for its children to be predicted.
  int surface_level = 0;
  bool is_live = false;
  // The encoder has time for only a few tracks, and most decoders only for coarse ones. A tile is
  // always a part of such a frame.
  bool is_large_live_frame = false;
  int step_code_offset = 0;
  bool operator==(const LadderParameters&) const = default;
};

// A change ends every delta chain, so the result keeps the values of previous while they nearly
// fit.
LadderParameters choose_ladder_parameters(const SourceTree& source,
                                          const FrameEncoderOptions& options,
                                          const LadderParameters& previous, bool is_tile);

struct LayerPlan {
  LayerRole role;
  int exact_level = 0;  // The lowest level of exact geometry on this layer's rung.
  bool is_sliced = false;
  TrackHeader steps;  // Of its colors, if it has any.
};

// Chooses the layers. The bitstream allows any other ladder too.
std::vector<LayerPlan> plan_ladder(const LadderParameters& parameters);

// The layers that may get a form besides the key form.
struct FormPlan {
  LayerMask delta_layers = 0, fast_layers = 0;
};

FormPlan plan_forms(const LadderParameters& parameters, std::span<const LayerPlan> ladder,
                    LayerMask needed_layers, const SourceTree& source,
                    const FrameEncoderOptions& options);

// Sets the level of role's nodes, and the upsampling that suits it.
void set_node_level(int node_level, int surface_level, LayerRole& role);

}  // namespace voxcast::codec
