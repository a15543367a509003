#include "harness/scenario/check/live_stream_hashes.h"

#include <algorithm>

namespace voxcast {
namespace {

std::vector<std::size_t> compute_payload_hashes(const EncodedLayer& layer) {
  std::vector<std::size_t> hashes;
  for (const EncodedSlice& slice : layer.slices) {
    for (const Bytes* payload : {&slice.key_payload, &slice.delta_payload}) {
      hashes.push_back(payload->empty() ? 0
                                        : std::hash<std::string_view>()(as_string_view(*payload)));
    }
  }
  return hashes;
}

}  // namespace

void LiveStreamHashes::add_layer(const EncodedLayer& layer) {
  std::vector<std::size_t>& hashes = hashes_[{layer.frame_id, layer.layer_index}];
  if (hashes.empty()) hashes = compute_payload_hashes(layer);
}

bool LiveStreamHashes::differs_from(const EncodedLayer& layer) const {
  const auto live = hashes_.find({layer.frame_id, layer.layer_index});
  return live != hashes_.end() && !std::ranges::equal(live->second, compute_payload_hashes(layer),
                                                      [](std::size_t left, std::size_t right) {
                                                        return left == right || left == 0 ||
                                                               right == 0;
                                                      });
}

}  // namespace voxcast
