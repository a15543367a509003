#pragma once

#include "harness/loadtest/scoring/stream_recording.h"
#include "harness/scenario/record/run_record.h"

namespace voxcast {

// Compares what decoding viewers displayed with a decode of the same slices from the recorded key
// forms, which depend on no earlier frame.
class ChecksumVerifier {
 public:
  // Decodes each distinct displayed frame once, in parallel.
  ChecksumVerifier(const StreamRecording& recording, std::span<const ViewerRecord> viewers);

  // frame is one of the viewers' frames with a checksum. If the recording lacks its layers, the
  // result is true, and RecordedQuality denies the frame base quality.
  bool is_checksum_correct(const DisplayRecord& frame) const;

  std::size_t get_verified_frame_count() const { return verified_frame_count_; }
  std::size_t get_unverified_frame_count() const { return unverified_frame_count_; }

 private:
  // A decoder's input: the frame, its slices, the point budget, the upsampling depths and the
  // tiles.
  using Key = std::tuple<FrameId, DecodedSlices, std::uint32_t, std::optional<UpsamplingDepths>,
                         std::vector<DecodedTile>>;

  static Key make_key(const DisplayRecord& frame) {
    return {frame.frame_id, frame.slices, frame.point_budget, frame.requested_depths, frame.tiles};
  }

  // A value is absent if the recorded layers do not decode.
  std::map<Key, std::optional<std::uint64_t>> expected_checksums_;
  std::size_t verified_frame_count_ = 0;
  std::size_t unverified_frame_count_ = 0;
};

}  // namespace voxcast
