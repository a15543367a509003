#include "codec/encoder/frame_state.h"

#include <cstring>

#include "codec/frame_units.h"

namespace voxcast::codec {

void FrameState::write_checksums(EncodedLayer& layer, int slice_index) {
  EncodedSlice& slice = layer.slices[slice_index];
  if (!slice.delta_payload.empty()) slice.reference_slices = get_slice_bit(slice_index);
  for (const Form form : all_forms) {
    Bytes& payload = slice.get_payload(form);
    if (payload.empty()) continue;
    const Checksum checksum =
        compute_unit_checksum(make_frame_unit(layer, slice_index, form), chain);
    std::memcpy(payload.data(), &checksum, sizeof(checksum));
    if (layer.layer_index == 0) chain.frame = checksum;
  }
}

}  // namespace voxcast::codec
