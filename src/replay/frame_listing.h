#pragma once

#include "replay/archive_reader.h"

namespace voxcast {

struct ListedFrame : FrameRecord {
  bool is_from_supplement = false;  // Its second was reported without it.
};

// Gets frames of one interval, in order.
using FrameVisitor =
    std::function<Status(const StageName& stage, const std::vector<ListedFrame>& frames)>;

// Visits the reported frames of range, and those that supplements add. Fails like visit_records().
Status visit_frames(ArchiveReader& reader, const ReplayRange& range, const FrameVisitor& visit);

// The same for each new report and supplement of stage, or of all stages, until duration is over.
Status follow_frames(ArchiveReader& reader, const std::optional<StageName>& stage,
                     Duration duration, const FrameVisitor& visit);

}  // namespace voxcast
