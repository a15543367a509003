#pragma once

#include <array>
#include <functional>
#include <memory>
#include <span>

#include "client/display_gate.h"
#include "client/recorded/part_reader.h"
#include "client/viewer_types.h"
#include "codec/cues/cue.h"
#include "core/points.h"
#include "delivery/viewer_report.h"
#include "protocol/viewer_messages.h"

namespace voxcast {

struct DisplayedFrame {
  std::span<const Point> points;
  float voxel_size = 0;  // Edge of a point whose size_log2 is 0.
  bool is_new = false;   // False if the previous call returned the same frame.
  ScheduledFrame description;
};

// As ReceivedCue, with null-terminated arrays.
struct DisplayedCue {
  ClusterTime capture_time, end_time;
  bool is_replaced = false;
  std::array<char, max_cue_channel_size + 1> channel{};
  std::array<char, max_cue_text_size + 1> text{};
};

// Its strings are null-terminated arrays, so that a copy does not allocate.
struct ViewerStatus {
  ViewerStatistics statistics;
  std::uint64_t played_audio_packet_count = 0;
  std::uint64_t concealed_audio_packet_count = 0;
  std::array<char, max_name_size + 1> stage{};
  std::array<char, max_name_size + 1> relay{};
  std::array<char, 256> last_error{};
  const char* refusal_cause = "";  // A string literal.
};

// Runs a ViewerClient on real sockets, with a network thread and decode threads. Only connect(),
// get_stages() and the destructor block or allocate. Different methods may run concurrently, but
// only get_status() and get_stages() may run on several threads at once.
class Viewer {
 public:
  // Returns before the viewer is admitted. Relays must have a certificate from ca_certificate_pem.
  static Result<std::unique_ptr<Viewer>> connect(ViewerOptions options,
                                                 const std::string& ca_certificate_pem);
  // Plays a recording instead. The reader may call the handler that it is given on any thread.
  using ReaderFactory =
      std::function<Result<std::unique_ptr<PartReader>>(PartReader::ResultHandler)>;
  static Result<std::unique_ptr<Viewer>> open(const ReaderFactory& create_reader,
                                              const SeekTarget& start_position = {});
  // Leaves the show.
  virtual ~Viewer() = default;

  // Returns the frame to show at display_time, or null before the first. The result is valid until
  // the next call.
  virtual const DisplayedFrame* select_frame(TimePoint display_time) = 0;
  // Returns the next cue of the frames up to the selected one.
  virtual std::optional<DisplayedCue> poll_cue() = 0;
  // Fills output with interleaved 48 kHz stereo samples, the first of which is heard at
  // output_time. Returns its capture time, or nothing if output is silence for lack of audio.
  virtual std::optional<ClusterTime> pull_audio(TimePoint output_time, std::span<float> output) = 0;

  // stage has at most max_name_size bytes.
  virtual void switch_stage(std::string_view stage) = 0;
  // These three are as in ViewerClient. The offset is from 0 to SeekTarget::max_offset_s.
  virtual void seek_to(const SeekTarget& target) = 0;
  virtual void set_paused(bool is_paused) = 0;
  virtual void return_to_live() = 0;
  virtual void set_head_pose(const std::optional<HeadPose>& head_pose) = 0;
  virtual void set_bandwidth_limit(double megabits_per_second) = 0;
  virtual void set_max_point_count(std::uint32_t point_count) = 0;
  // Applies from the next frame. 0 selects the default; at most max_decode_thread_count are used.
  virtual void set_decode_thread_count(std::uint32_t thread_count) = 0;

  virtual ViewerStatus get_status() const = 0;
  virtual std::vector<StageListEntry> get_stages() const = 0;
};

// Copies as much of text as fits, and a terminating null character.
void copy_text(std::string_view text, std::span<char> output);

}  // namespace voxcast
