#pragma once

#include <map>

#include "codec/encoded_frame.h"

namespace voxcast {

// Hashes of the payloads that the harness received live, with which it checks the archive's copies.
class LiveStreamHashes {
 public:
  void add_layer(const EncodedLayer& layer);
  // Returns whether layer was received live, with another payload in a form that both have.
  bool differs_from(const EncodedLayer& layer) const;

 private:
  // The key and the delta payload of each slice in turn; 0 for an absent form.
  std::map<std::pair<FrameId, int>, std::vector<std::size_t>> hashes_;
};

}  // namespace voxcast
