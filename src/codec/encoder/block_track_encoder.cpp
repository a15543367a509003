#include "codec/encoder/block_track_encoder.h"

#include <algorithm>
#include <array>
#include <utility>

#ifndef XXH_INLINE_ALL
#define XXH_INLINE_ALL
#endif
#include <xxhash.h>

#include "core/byte_writer.h"

namespace voxcast::codec {
namespace {

template <typename Element>
std::uint64_t hash_elements(std::span<const Element> elements, std::uint64_t seed) {
  return XXH3_64bits_withSeed(elements.data(), elements.size_bytes(), seed);
}

}  // namespace

void BlockTrackEncoder::encode_track(const Region& region, int leaf_level,
                                     const ColorVector* colors, TrackEncoder& track_encoder,
                                     const BlockTrackTask& task) {
  const NodeTree& tree = region.get_tree();
  const int cell_level = region.get_cell_colors().level;
  const int block_level = get_track_block_level(leaf_level, cell_level);
  EncodedSlice& output = task.output;
  const bool has_fast_form = !output.fast_payload.empty();
  const std::array<int, 6> settings{leaf_level,
                                    cell_level,
                                    task.header.luma_step_code,
                                    task.header.chroma_step_code,
                                    has_fast_form,
                                    track_encoder.is_error_bounded()};
  const std::uint64_t settings_hash = hash_elements<int>(settings, 0);
  write_track_header(task.header, output);

  std::vector<EncodedBlock> previous_blocks = std::exchange(task.blocks, {});
  auto previous = previous_blocks.begin();
  for (std::uint32_t index = 0; index < tree[block_level].node_count; ++index) {
    const Position position = tree[block_level].positions[index];
    const NodeRange leaves = tree.get_descendants(block_level, {index, index + 1}, leaf_level);
    const std::span leaf_colors(colors + leaves.begin, leaves.size());
    const std::uint64_t hash =
        hash_elements(tree[leaf_level].get_positions().subspan(leaves.begin, leaves.size()),
                      hash_elements(leaf_colors, settings_hash));
    previous = std::find_if(previous, previous_blocks.end(), [&](const EncodedBlock& block) {
      return to_morton_code(block.position) >= to_morton_code(position);
    });
    EncodedBlock& block = task.blocks.emplace_back(position, hash);
    Bytes delta_payload;
    if (previous != previous_blocks.end() && previous->hash == hash) {
      block = std::move(*previous++);
    } else {
      block_.assign_subtree(tree, block_level, index, leaf_level);
      delta_payload = encode_block(leaf_level, leaf_colors, track_encoder, task, block);
    }
    ByteWriter(output.key_payload).write_sized_bytes(block.key_payload);
    if (has_fast_form) ByteWriter(output.fast_payload).write_sized_bytes(block.fast_payload);
    if (task.reference != nullptr)
      ByteWriter(output.delta_payload).write_sized_bytes(delta_payload);
  }
}

Bytes BlockTrackEncoder::encode_block(int leaf_level, std::span<const ColorVector> colors,
                                      TrackEncoder& track_encoder, const BlockTrackTask& task,
                                      EncodedBlock& block) {
  colors_.reserve(colors.size());
  std::ranges::copy(colors, colors_.data());
  track_encoder.assign_colors(block_.get_tree(), leaf_level, colors_.data(), no_cell_colors);
  track_encoder.set_leaves_needed(true);
  // TrackEncoder writes a fast form only to a payload that is not empty.
  const std::size_t prefix_size = task.output.fast_payload.empty() ? 0 : 1;
  EncodedSlice forms{.fast_payload = Bytes(prefix_size)};
  if (task.reference != nullptr) block_.select_reference(*task.reference);
  track_encoder.encode_values(task.header, task.reference, block_.get_motion(), forms);
  block.key_payload = std::move(forms.key_payload);
  block.fast_payload.assign(forms.fast_payload.begin() + prefix_size, forms.fast_payload.end());
  const ColorVector* decoded_colors = block_.get_tree()[leaf_level].colors.data();
  block.decoded_colors.assign(decoded_colors, decoded_colors + colors.size());
  return std::move(forms.delta_payload);
}

void copy_decoded_colors(std::span<const EncodedBlock> blocks, TreeLevel& leaves) {
  ColorVector* output = leaves.colors.data();
  for (const EncodedBlock& block : blocks)
    output = std::ranges::copy(block.decoded_colors, output).out;
}

}  // namespace voxcast::codec
