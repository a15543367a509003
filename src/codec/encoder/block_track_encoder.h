#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "codec/color/track_blocks.h"
#include "codec/encoder/track_encoder.h"

namespace voxcast::codec {

// One block of a block track. The next frame reuses it if its hash is the same.
struct EncodedBlock {
  Position position = 0;
  std::uint64_t hash = 0;  // Of its leaves, their source colors and the track's settings.
  Bytes key_payload, fast_payload;
  std::vector<ColorVector> decoded_colors;  // By leaf.
};

struct BlockTrackTask {
  TrackHeader header;
  // Null if the track gets no delta form. Otherwise blocks is empty, or is that of this reference.
  const TrackReference* reference = nullptr;
  std::vector<EncodedBlock>& blocks;  // Those of an earlier frame, which are replaced.
  EncodedSlice& output;
};

// Encodes block tracks; see codec/color/track_blocks.h. Holds one thread's working memory.
class BlockTrackEncoder {
 public:
  // Appends to the key form and any fast form of task.output, and with a reference to its delta
  // form. colors has the source colors of the nodes of leaf_level, of which there is at least one.
  void encode_track(const Region& region, int leaf_level, const ColorVector* colors,
                    TrackEncoder& track_encoder, const BlockTrackTask& task);

 private:
  // Sets the payloads and the colors of block, which is loaded in block_, and returns its delta
  // form.
  Bytes encode_block(int leaf_level, std::span<const ColorVector> colors,
                     TrackEncoder& track_encoder, const BlockTrackTask& task, EncodedBlock& block);

  TrackBlock block_;
  AlignedBuffer<ColorVector> colors_;
};

// Writes the decoded colors of a track's blocks to the leaves of its tree.
void copy_decoded_colors(std::span<const EncodedBlock> blocks, TreeLevel& leaves);

}  // namespace voxcast::codec
