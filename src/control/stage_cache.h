#pragma once

#include "control/membership_json.h"

// A node saves its stage records a second time, in a small file. On a full disk, a hold then does
// not depend on space for the revocations and the signed copies of the whole cache.
namespace voxcast {

// Returns the version, the stage records and the peer_states of cache.
MembershipSnapshot extract_stage_cache(const MembershipSnapshot& cache);

// For a cache of an earlier release, which does not update stage_cache, and drops the history and
// the versions that a merge compares. Afterwards, stage_cache differs only in later states.
void replace_stale_records(MembershipSnapshot& stage_cache, const MembershipSnapshot& cache);

// Adds the changes that only stage_cache has to cache. Either may have been saved later.
void merge_stage_cache(const MembershipSnapshot& stage_cache, MembershipSnapshot& cache);

}  // namespace voxcast
