#include "codec/frame_parts.h"

#include <algorithm>
#include <string>

namespace voxcast {

Result<std::vector<PointRun>> select_point_runs(std::span<const PointRun> runs) {
  std::vector<PointRun> candidates(runs.begin(), runs.end()), selected_runs;
  std::ranges::stable_sort(candidates, {}, &PointRun::slice_number);
  std::size_t end_offset = 0;
  bool may_refine = false;
  for (const PointRun& run : candidates) {
    if (run.slice_number == selected_runs.size()) {
      selected_runs.push_back(run);
      end_offset += run.point_count;
      may_refine = true;
      continue;
    }
    if (run.slice_number > selected_runs.size()) break;
    PointRun& selected = selected_runs.back();
    if (run.part_index != selected.part_index)
      return make_error(ErrorCode::NotFound,
                        "two parts have slice " + std::to_string(run.slice_number));
    const std::size_t new_end_offset = end_offset - selected.point_count + run.point_count;
    may_refine &= new_end_offset <= run.max_end_offset;
    if (!may_refine) continue;
    selected = run;
    end_offset = new_end_offset;
  }
  if (selected_runs.empty() || selected_runs.size() != selected_runs.front().slice_count)
    return make_error(ErrorCode::NotFound,
                      "no part has slice " + std::to_string(selected_runs.size()));
  return selected_runs;
}

}  // namespace voxcast
