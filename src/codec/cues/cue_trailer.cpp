#include "codec/cues/cue_trailer.h"

#include <memory>

#ifndef XXH_INLINE_ALL
#define XXH_INLINE_ALL
#endif
#include <xxhash.h>

namespace voxcast {
namespace {

// The cues are followed by their size and their hash, which also tells a trailer from coded bytes.
constexpr std::size_t footer_size = sizeof(std::uint16_t) + sizeof(std::uint64_t);

std::uint64_t compute_hash(ByteSpan cues) { return XXH64(cues.data(), cues.size(), 0); }

Bytes serialize_trailer(std::span<const Cue> cues) {
  Bytes trailer;
  if (cues.empty()) return trailer;
  ByteWriter writer(trailer);
  for (const Cue& cue : cues) write_cue(writer, cue);
  const std::uint64_t hash = compute_hash(trailer);
  writer.write<std::uint16_t>(static_cast<std::uint16_t>(trailer.size()));
  writer.write<std::uint64_t>(hash);
  return trailer;
}

// Returns the serialized cues, which are empty without a trailer.
ByteSpan find_cue_bytes(ByteSpan payload) {
  if (payload.size() < footer_size) return {};
  ByteReader footer(payload.last(footer_size));
  const std::size_t size = footer.read<std::uint16_t>() + footer_size;
  if (size > max_cue_trailer_size || size >= payload.size()) return {};
  const ByteSpan cues = payload.last(size).first(size - footer_size);
  return compute_hash(cues) == footer.read<std::uint64_t>() ? cues : ByteSpan();
}

}  // namespace

std::size_t compute_trailer_size(std::span<const Cue> cues) {
  return serialize_trailer(cues).size();
}

ByteSpan remove_cue_trailer(ByteSpan payload) {
  const ByteSpan cues = find_cue_bytes(payload);
  return cues.empty() ? payload : payload.first(payload.size() - cues.size() - footer_size);
}

std::vector<Cue> read_cues(ByteSpan payload) {
  std::vector<Cue> cues;
  for (ByteReader reader(find_cue_bytes(payload)); reader.get_remaining_size() > 0;) {
    cues.push_back(read_cue(reader));
    if (reader.has_failed()) return {};
  }
  return cues;
}

std::vector<Cue> read_cues(const EncodedLayer& layer) {
  if (layer.layer_index != 0 || layer.slices.empty()) return {};
  return read_cues(layer.slices[0].key_payload);
}

SharedLayer replace_cues(const EncodedLayer& base_layer, std::span<const Cue> cues) {
  auto layer = std::make_shared<EncodedLayer>(base_layer);
  Bytes& payload = layer->slices.at(0).key_payload;
  payload.resize(remove_cue_trailer(payload).size());
  ByteWriter(payload).write_bytes(serialize_trailer(cues));
  return layer;
}

}  // namespace voxcast
