#include "archive/form_selector.h"

#include <utility>

#include "codec/ladder.h"

namespace voxcast {

ArchivedFrame FormSelector::select_forms(const ArchivedFrame& layers, Form preferred_form) {
  const DecodedUnits reference = std::exchange(previous_, {.frame_id = layers[0]->frame_id});
  const DecodedUnits rung_reference{reference.frame_id,
                                    std::exchange(top_rung_, select_rung(layers, max_layer_count)),
                                    reference.slice_counts};
  ArchivedFrame frame;
  for (const SharedLayer& layer : layers) {
    DecodedUnits current = previous_;
    auto stored_layer = std::make_shared<EncodedLayer>(*layer);
    for (std::size_t index = 0; index < layer->slices.size(); ++index) {
      EncodedSlice& slice = stored_layer->slices[index];
      const FrameUnit unit = make_frame_unit(*layer, static_cast<int>(index), Form::Delta);
      // A player decodes only each frame's top rung, which omits the superseded color tracks.
      const bool is_played = (top_rung_[unit.layer_index] >> index & 1) != 0;
      const bool uses_delta = unit.form == Form::Delta &&
                              (preferred_form == Form::Delta || slice.key_payload.empty()) &&
                              is_unit_decodable(unit, layer->reference_time, current,
                                                is_played ? rung_reference : reference);
      if (!uses_delta && slice.key_payload.empty()) {
        if (frame.empty()) {
          top_rung_ = {};
          return frame;
        }
        // The layers below this one have another top rung.
        previous_ = reference;
        top_rung_ = rung_reference.slices;
        return select_forms({layers.begin(), layers.begin() + std::ssize(frame)}, preferred_form);
      }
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

Duration find_min_frame_distance(const Segment& segment) {
  Duration distance = segment_duration;
  for (std::size_t index = 1; index < segment.frames.size(); ++index) {
    const FrameId& previous = segment.frames[index - 1][0]->frame_id;
    const FrameId& current = segment.frames[index][0]->frame_id;
    if (previous.stream_id == current.stream_id)
      distance = std::min(distance, current.capture_time - previous.capture_time);
  }
  return distance;
}

Segment select_stored_forms(Segment segment) {
  FormSelector selector;
  const Duration max_distance = find_min_frame_distance(segment) * 3 / 2;
  bool was_off_air = false;
  ClusterTime previous_time;
  for (ArchivedFrame& frame : segment.frames) {
    const ClusterTime time = get_capture_time(frame);
    const bool is_off_air = segment.is_off_air(time);
    const bool follows_missing_frame = time - std::exchange(previous_time, time) > max_distance;
    frame = selector.select_forms(
        frame, follows_missing_frame || (was_off_air && !is_off_air) ? Form::Key : Form::Delta);
    was_off_air = is_off_air;
  }
  std::erase(segment.frames, ArchivedFrame());
  return segment;
}

}  // namespace voxcast
