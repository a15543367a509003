#include "archive/form_selector.h"

#include <utility>

namespace voxcast {

ArchivedFrame FormSelector::select_forms(const ArchivedFrame& layers, Form preferred_form) {
  const DecodedUnits reference = std::exchange(previous_, {.frame_id = layers[0]->frame_id});
  ArchivedFrame frame;
  for (const SharedLayer& layer : layers) {
    DecodedUnits current = previous_;
    auto stored_layer = std::make_shared<EncodedLayer>(*layer);
    for (std::size_t index = 0; index < layer->slices.size(); ++index) {
      EncodedSlice& slice = stored_layer->slices[index];
      const FrameUnit unit = make_frame_unit(*layer, static_cast<int>(index), Form::Delta);
      const bool uses_delta = unit.form == Form::Delta &&
                              (preferred_form == Form::Delta || slice.key_payload.empty()) &&
                              is_unit_decodable(unit, layer->reference_time, current, reference);
      if (!uses_delta && slice.key_payload.empty()) return frame;
      (uses_delta ? slice.key_payload : slice.delta_payload).clear();
      slice.fast_payload = {};
      if (!uses_delta) slice.reference_slices = 0;
      current.add_unit(unit);
    }
    previous_ = current;
    frame.push_back(std::move(stored_layer));
  }
  return frame;
}

Segment select_stored_forms(Segment segment) {
  FormSelector selector;
  bool was_off_air = false;
  for (ArchivedFrame& frame : segment.frames) {
    const bool is_off_air = segment.is_off_air(get_capture_time(frame));
    frame = selector.select_forms(frame, was_off_air && !is_off_air ? Form::Key : Form::Delta);
    was_off_air = is_off_air;
  }
  std::erase(segment.frames, ArchivedFrame());
  return segment;
}

}  // namespace voxcast
