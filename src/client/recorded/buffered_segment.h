#pragma once

#include <deque>
#include <vector>

#include "delivery/receiver/pending_frame.h"
#include "timeshift/packed_segment.h"

namespace voxcast {

// The sequences of one run that a viewer downloads.
struct RunChoice {
  DecodedSlices sequences{};
  std::vector<SliceHint> hints;  // Empty for a whole stage without a head pose.
  TileShares shares;
};

// Returns a frame with the mean sizes of run, whose payloads are zeros in key form. It lets the
// code that chooses among the units of live frames choose among sequences. Sequences that are not
// in available have no payload.
std::vector<SharedLayer> make_mean_frame(const PackedRun& run, const DecodedSlices& available);

// The head of one segment, and the sequences that have arrived.
class BufferedSegment {
 public:
  static Result<BufferedSegment> parse(ByteSpan head_bytes, SegmentIndex index);

  const SegmentHead& get_head() const { return head_; }
  ClusterTime get_capture_time(std::size_t frame_index) const {
    return capture_times_[frame_index];
  }
  // The mean distance of the frames.
  Duration get_frame_interval() const;
  const DecodedSlices& get_loaded_sequences(std::size_t run_index) const {
    return runs_[run_index].loaded;
  }

  // bytes spans the layer's sequences from the first to the last of slices. It adds only those.
  Status add_sequences(std::size_t run_index, int layer_index, SliceMask slices, Bytes bytes);
  void set_choice(std::size_t run_index, RunChoice choice) {
    runs_[run_index].choice = std::move(choice);
  }
  // Gives each slice the highest rung whose sequences have all arrived. Until then, and for what
  // arrives later, a frame has only its base layer.
  void select_loaded_rungs();
  // The payloads point into this object.
  PendingFrame make_frame(std::size_t frame_index) const;

 private:
  struct LoadedUnit {
    FrameUnit unit;
    std::uint8_t layer_index = 0, slice_index = 0;  // Of its sequence.
  };
  struct Run {
    DecodedSlices loaded{}, selected{};
    RunChoice choice;
    std::vector<std::vector<LoadedUnit>> units;  // By frame of the run.
  };

  FrameUnits make_stream_frame(std::size_t run_index, std::size_t run_frame_index) const;

  SegmentHead head_;
  std::vector<ClusterTime> capture_times_;
  std::vector<Run> runs_;
  std::deque<Bytes> storage_;
};

}  // namespace voxcast
