#pragma once

#include <optional>

#include "archive/stage_history.h"
#include "timeshift/segment_packer.h"

// Decides which recorded captures the audience may play, for relays and for static exports.
namespace voxcast {

// Returns the first interval that can belong to the stage's latest show. Returns nothing if the
// stage has not been live, or its next show has not been live yet.
std::optional<IntervalIndex> find_latest_show_boundary(const StageTimeline& timeline);

// Returns the timeline of the stage's latest show. It is empty, and never that of an earlier show,
// if the latest is deleted or has no recording.
ShowTimeline make_latest_timeline(const StageHistory& history,
                                  const std::vector<IntervalRange>& recorded_ranges,
                                  const std::vector<IntervalRange>& deleted_ranges);

// Packs the captures that are within on_air_ranges and not marked as off air.
PackedSegment pack_on_air_media(Segment segment, const std::vector<TimeRange>& on_air_ranges);

}  // namespace voxcast
