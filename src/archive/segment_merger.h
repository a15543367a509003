#pragma once

#include <span>

#include "archive/segment.h"

namespace voxcast {

// Combines recordings of one interval, at least one, into a segment in stored form. Each capture is
// taken whole from the recording in which the most of its layers decode, so the layers and
// references of two streams never mix. A tie keeps the stream, and then prefers that of the
// earliest recording. List the spools last. The result has every tile, in its fullest copy.
Segment merge_segments(std::span<const Segment> recordings, Duration frame_interval);

// Returns segment with what supplement adds to it. The result lacks no frame, layer or audio packet
// of segment.
Segment merge_supplement(const Segment& segment, Segment supplement);

// Returns segment with the frames and audio packets of supplement that it lacks, and with its own
// unchanged. No frame is inserted between a delta form of segment and its reference.
// Tiles are added only to the new frames.
Segment add_missing_media(Segment segment, const Segment& supplement);

}  // namespace voxcast
