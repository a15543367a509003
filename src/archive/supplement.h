#pragma once

#include "archive/segment_record.h"

// A report never changes. If a spool turns out to hold more of a reported interval, its recording
// is committed as a supplement: an ordinary segment, with both forms, of a derived stage. That
// stage shares the holders and the deletions of its base stage, and has no shows or reports of its
// own.
namespace voxcast {

// The supplements of an interval have consecutive numbers from 1. A stage with tiles has many
// spools, which may return one by one.
inline constexpr int max_supplement_count = 31;

// The suffix is a control character, which no stage's name can contain. Number 0 gives base_stage.
inline StageName get_supplement_stage(const StageName& base_stage, int number) {
  return number == 0 ? base_stage : base_stage + static_cast<char>(number);
}

inline bool is_supplement_stage(const StageName& stage) {
  return !stage.empty() && stage.back() >= 1 && stage.back() <= max_supplement_count;
}

inline StageName get_base_stage(const StageName& stage) {
  return is_supplement_stage(stage) ? stage.substr(0, stage.size() - 1) : stage;
}

}  // namespace voxcast
