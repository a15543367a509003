#pragma once

#include <unordered_map>
#include <vector>

#include "codec/encoded_frame.h"

namespace voxcast {

// The payloads of layers that were parsed without copying them, which saves an allocation for each
// slice. The slices of those layers have empty payloads. The parsed bytes must outlive this object.
class BorrowedPayloads {
 public:
  struct Slice {
    ByteSpan key_payload, delta_payload;
  };

  std::vector<Slice>& add_layer(const EncodedLayer& layer) { return layers_[&layer]; }

  // For a layer that was not added, returns its own payloads.
  Slice get_slice(const EncodedLayer& layer, std::size_t slice_index) const {
    if (const auto entry = layers_.find(&layer); entry != layers_.end())
      return entry->second[slice_index];
    return {layer.slices[slice_index].key_payload, layer.slices[slice_index].delta_payload};
  }

 private:
  std::unordered_map<const EncodedLayer*, std::vector<Slice>> layers_;
};

}  // namespace voxcast
