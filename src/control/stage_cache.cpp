#include "control/stage_cache.h"

#include <algorithm>

#include "control/stage_record.h"

namespace voxcast {

MembershipSnapshot extract_stage_cache(const MembershipSnapshot& cache) {
  return {.store_id = cache.store_id,
          .revision = cache.revision,
          .membership = {.stages = cache.membership.stages},
          .peer_states = cache.peer_states};
}

void replace_stale_records(MembershipSnapshot& stage_cache, const MembershipSnapshot& cache) {
  for (const StageRecord& cached : cache.membership.stages) {
    const auto is_stale = [&](const StageRecord& stage) {
      return stage.name == cached.name && stage.state_change_time <= cached.state_change_time;
    };
    std::ranges::replace_if(stage_cache.membership.stages, is_stale, cached);
    std::erase_if(stage_cache.peer_states, is_stale);
  }
}

void merge_stage_cache(const MembershipSnapshot& stage_cache, MembershipSnapshot& cache) {
  if (!stage_cache.peer_states.empty()) cache.peer_states = stage_cache.peer_states;
  std::vector<StageRecord> stages = stage_cache.membership.stages;
  if (!cache.store_id.empty() && cache.store_id == stage_cache.store_id) {
    if (cache.revision >= stage_cache.revision) return;
  } else {
    for (const StageRecord& cached : cache.membership.stages) {
      const auto stage = std::ranges::find(stages, cached.name, &StageRecord::name);
      if (stage == stages.end()) {
        stages.push_back(cached);
      } else if (*stage != cached) {
        *stage = merge_stage_records(*stage, cached);
      }
    }
    std::ranges::sort(stages, {}, &StageRecord::name);
  }
  if (stages == cache.membership.stages) return;
  cache.membership.stages = std::move(stages);
  if (cache.revision == 0) return;  // Its nodes are only those of the configuration.
  // A store that was rolled back to cache's revision must not supersede the later records.
  cache.store_id = stage_cache.store_id;
  cache.revision = stage_cache.revision;
}

}  // namespace voxcast
