#pragma once

#include "replay/media_loss.h"

namespace voxcast {

struct ArchiveVerification : MediaLoss {
  std::uint64_t segment_count = 0;
  std::uint64_t frame_count = 0;
  std::uint64_t audio_packet_count = 0;
  // With fewer intact, reachable copies than due, before the repair.
  std::uint64_t under_replicated_segment_count = 0;
  std::uint64_t repaired_copy_count = 0;
  std::vector<IntervalRange> gaps;
  std::vector<std::string> failures;  // One for each segment that does not replay.
};

// Reads every copy of every segment in ranges, compares it with its reported hashes, and decodes
// it. Has each reachable node replace the copies that it lacks or that are damaged.
Result<ArchiveVerification> verify_archive(ArchiveReader& reader,
                                           const std::vector<ReplayRange>& ranges);

}  // namespace voxcast
