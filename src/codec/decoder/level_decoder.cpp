#include "codec/decoder/level_decoder.h"

#include "codec/color/fast_values.h"
#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/decoder/level_decoder.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/color/tile_syntax-inl.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::HWY_NAMESPACE {

void decode_tiles(const TrackLevel& level, SymbolReader& reader) {
  TilePredictor predictor(level);
  TileSyntax<SymbolReader> syntax(predictor, level.reference != nullptr);
  for (std::uint32_t tile = 0; tile < level.shape.get_tile_count(); ++tile) {
    predictor.start_tile(tile);
    const int mode = level.reference != nullptr ? syntax.code_mode(reader, 0) : 0;
    if (mode > 0) predictor.predict_from_reference(mode);
    syntax.code_channels(reader);
    for (int channel = 0; channel < channel_count; ++channel) {
      const ChannelSymbols& symbols = syntax.channels[channel];
      if (symbols.tile_class == 0 && mode == 0) continue;
      for (std::uint32_t node = 0; node < tile_node_count; node += lane_count) {
        for (int split = 0; split < split_count; ++split) {
          RowVector step_counts = syntax.apply_hint_signs(load_lanes(symbols.values[split], node),
                                                          channel, split, node);
          if (mode > 0)
            step_counts += round_to_steps(load_lanes(predictor.temporal[channel][split], node));
          predictor.add_steps(step_counts, channel, split, node);
        }
      }
    }
    predictor.reconstruct_children();
  }
}

void decode_fast_tiles(const TrackLevel& level, ByteReader& reader) {
  TilePredictor predictor(level);
  for (std::uint32_t tile = 0; tile < level.shape.get_tile_count(); ++tile) {
    std::array<std::array<Row, split_count + 1>, channel_count> values{};
    for (auto& rows : values) add_fast_values(reader.read_sized_bytes(), rows);
    predictor.start_tile(tile);
    for (std::uint32_t node = 0; node < tile_node_count; node += lane_count) {
      for (int split = 0; split < split_count; ++split) {
        for (int channel = 0; channel < channel_count; ++channel)
          predictor.add_steps(load_lanes(values[channel][split], node), channel, split, node);
      }
    }
    predictor.reconstruct_children();
  }
}

}  // namespace voxcast::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::codec {

HWY_EXPORT(decode_tiles);
HWY_EXPORT(decode_fast_tiles);

void decode_level(const TrackLevel& level, SymbolReader& reader) {
  HWY_DYNAMIC_DISPATCH(decode_tiles)(level, reader);
}

void decode_fast_level(const TrackLevel& level, ByteReader& reader) {
  HWY_DYNAMIC_DISPATCH(decode_fast_tiles)(level, reader);
}

}  // namespace voxcast::codec
#endif
