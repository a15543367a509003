#include "core/stage_state.h"

#include <algorithm>
#include <array>

#include "core/enum_names.h"

namespace voxcast {
namespace {

constexpr std::array<std::string_view, 4> state_names = {"rehearsal", "live", "hold", "ended"};

}  // namespace

bool is_show_break(StageState previous_state, StageState state) {
  return state != previous_state && (state == StageState::Rehearsal || state == StageState::Ended ||
                                     previous_state == StageState::Ended);
}

void ShowBoundary::record_change(StageState previous_state, StageState state,
                                 ClusterTime change_time) {
  if (is_show_break(previous_state, state)) {
    end_time = change_time;
    start_time = std::min(start_time, change_time - 1us);  // An estimate may be in the future.
  }
  if (state == StageState::Live && previous_state != state && !has_started())
    start_time = std::max(change_time, end_time);
}

std::string_view get_stage_state_name(StageState state) {
  return state_names[static_cast<std::size_t>(state)];
}

std::optional<StageState> parse_stage_state(std::string_view name) {
  return parse_enum<StageState>(state_names, name);
}

}  // namespace voxcast
