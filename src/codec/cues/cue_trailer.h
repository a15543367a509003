#pragma once

#include <functional>
#include <span>
#include <vector>

#include "codec/cues/cue.h"
#include "codec/encoded_frame.h"

// Cues travel in a trailer of the base layer's payload, so whatever carries or stores a frame
// carries its cues. The unit's checksum does not cover the trailer, so a node can remove cues
// without decoding.
namespace voxcast {

// Of a whole trailer. It holds any one cue.
inline constexpr std::size_t max_cue_trailer_size = 600;

// Returns the bytes that a trailer with cues takes.
std::size_t compute_trailer_size(std::span<const Cue> cues);
// Returns payload itself if it has no trailer.
ByteSpan remove_cue_trailer(ByteSpan base_layer_payload);
std::vector<Cue> read_cues(ByteSpan base_layer_payload);
std::vector<Cue> read_cues(const EncodedLayer& base_layer);

// Returns a copy of base_layer with cues in place of its own. They must fit max_cue_trailer_size.
SharedLayer replace_cues(const EncodedLayer& base_layer, std::span<const Cue> cues);
// Returns layer itself unless it is a base layer with a cue that is_allowed rejects.
SharedLayer filter_cues(SharedLayer layer, const auto& is_allowed) {
  std::vector<Cue> cues = read_cues(*layer);
  return std::erase_if(cues, std::not_fn(is_allowed)) == 0 ? layer : replace_cues(*layer, cues);
}

}  // namespace voxcast
