#include "client/recorded/sequence_selector.h"
#include "delivery/receiver/job_planner.h"

// The input is a timeline, or a head whose bytes also stand in for every other part.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace voxcast;
  const ByteSpan input(data, size);
  std::ignore = parse_timeline(input);
  Result<BufferedSegment> segment = BufferedSegment::parse(input, 0);
  if (!segment) return 0;
  for (const std::optional<HeadPose>& pose : {std::optional<HeadPose>(), {HeadPose{}}}) {
    const std::vector<RunChoice> choices =
        SequenceSelector().choose_sequences(segment->get_head(), {20e3, 1e6, 100'000, pose});
    for (std::size_t run_index = 0; run_index < choices.size(); ++run_index) {
      segment->set_choice(run_index, choices[run_index]);
      for (int layer_index = 0; layer_index < max_layer_count; ++layer_index) {
        if (const SliceMask slices = choices[run_index].sequences[layer_index]; slices != 0)
          std::ignore = segment->add_sequences(run_index, layer_index, slices, {data, data + size});
      }
    }
  }
  segment->select_loaded_rungs();
  JobPlanner planner;
  FrameUnits job;
  for (std::size_t index = 0; index < segment->get_head().frame_count; ++index) {
    const PendingFrame frame = segment->make_frame(index);
    if (frame.has_base_layer()) planner.plan_job(frame, {}, {1e6, 1e6}, job);
  }
  return 0;
}
