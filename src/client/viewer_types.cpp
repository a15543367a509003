#include "client/viewer_types.h"

namespace voxcast {

std::string_view get_viewer_state_name(ViewerState state) {
  constexpr std::array<std::string_view, 11> names = {
      "connecting", "playing", "full",   "interrupted", "off_air",     "ended",
      "denied",     "too_far", "paused", "buffering",   "no_recording"};
  return names[static_cast<std::size_t>(state)];
}

}  // namespace voxcast
