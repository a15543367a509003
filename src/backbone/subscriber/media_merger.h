#pragma once

#include <bitset>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "codec/encoded_frame.h"
#include "core/audio_packet.h"

namespace voxcast {

struct MediaCallbacks {
  std::function<void(TimePoint now, const SharedLayer& layer)> handle_layer;
  std::function<void(TimePoint now, const AudioPacket& packet)> handle_audio;
};

// Merges the media of several paths, removing duplicates. The active path decides the stream of
// each frame; another path's copy is held, and released only if the active path's is overdue.
class MediaMerger {
 public:
  // Exceeds a frame interval, so that one lost or skipped frame does not change the path.
  static constexpr Duration overdue_delay = 40ms;

  explicit MediaMerger(MediaCallbacks callbacks) : callbacks_(std::move(callbacks)) {}

  // Two encoders stamp one capture up to half an interval apart if they received different rigs.
  void set_frame_interval(Duration interval) { capture_time_tolerance_ = interval / 2; }

  // Returns the time since any path first delivered a layer of this capture time.
  Duration add_layer(TimePoint now, const SharedLayer& layer, bool is_active_path);
  void add_audio(TimePoint now, const AudioPacket& packet);

  // Returns how many of the frame's first layers have arrived, or nothing if a copy from that
  // stream would not be released, at least for now.
  std::optional<int> count_prefix_layers(const FrameId& frame_id) const;

  // True if the active path has nothing as new as a frame that arrived overdue_delay ago.
  bool is_active_path_overdue(TimePoint now) const;
  // Until end_time, the active path is known to work, so a frame is overdue only if it also lags
  // more than that path's recent ones. Call for each audio packet: after a silence that has ended,
  // as on a crowded host, a longer one is tolerated too.
  void tolerate_lag_until(TimePoint end_time);
  // Releases the held frames that are overdue.
  void release_overdue_frames(TimePoint now);
  // Releases the held frames that are newer than all that the previous active path delivered.
  void handle_path_change(TimePoint now);

  // Afterwards get_next_timeout() exceeds now, unless is_active_path_overdue(now).
  void handle_timeout(TimePoint now);
  TimePoint get_next_timeout() const { return next_timeout_; }

 private:
  struct Frame {
    TimePoint arrival_time;
    std::optional<FrameId> chosen_id;
    std::bitset<max_layer_count> is_released;
    std::vector<SharedLayer> held_layers;  // Empty once chosen_id is set.
  };
  using FrameMap = std::map<ClusterTime, Frame>;

  FrameMap::iterator find_or_add_frame(TimePoint now, ClusterTime capture_time);
  std::optional<FrameId> find_held_base(const Frame& frame) const;
  TimePoint get_release_time(const Frame& frame) const;
  TimePoint get_overdue_time() const;
  void release_first_missing_frame(TimePoint now);
  void choose_stream(TimePoint now, Frame& frame, FrameId frame_id);
  void release_layer(TimePoint now, Frame& frame, const SharedLayer& layer);
  void update_timeout();

  MediaCallbacks callbacks_;
  Duration capture_time_tolerance_{};
  FrameMap frames_;
  FrameId newest_active_id_{.capture_time = ClusterTime::min()};
  std::set<std::pair<ClusterTime, std::uint32_t>> released_audio_;
  Duration tolerated_lag_ = overdue_delay;
  Duration tolerated_silence_{};
  TimePoint tolerance_end_time_ = TimePoint::min();
  TimePoint next_timeout_ = no_timeout;
};

}  // namespace voxcast
