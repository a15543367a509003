#pragma once

#include <map>
#include <queue>
#include <unordered_map>

#include "delivery/media_sender.h"
#include "relay/shard_messages.h"

namespace voxcast {

// The media path of a ViewerShard: stores each stage's frames once, and runs the sender of each
// viewer when there is new media or its pacer is due. Every base layer precedes all detail.
class FanOut {
 public:
  explicit FanOut(Transport& transport) : transport_(transport) {}

  void add_layer(TimePoint now, ClusterTime cluster_now, const ShardLayer& layer);
  void add_audio(TimePoint now, ClusterTime cluster_now, const ShardAudio& audio);
  // Returns nothing if the stage has no base layer younger than max_frame_age.
  std::optional<ClusterTime> get_newest_capture_time(TimePoint now, StageId stage_id) const;
  // Requires that the stage has no stream.
  void remove_stage(StageId stage_id) { stages_.erase(stage_id); }

  // Starts the connection's stream, or switches it to stage_id and options.channel. The result is
  // valid until stop_stream(). The caller configures it, and then calls send_pending().
  MediaSender& start_stream(ConnectionId connection, StageId stage_id,
                            const MediaSenderOptions& options);
  // These ignore a connection without a stream.
  void stop_stream(ConnectionId connection);
  void send_pending(TimePoint now, ConnectionId connection);
  void handle_feedback(TimePoint now, ConnectionId connection, ByteSpan message);

  // Serves one batch of streams. get_next_timeout() is not in the future while more are due.
  void handle_timeout(TimePoint now);
  TimePoint get_next_timeout() const;

 private:
  struct Stream {
    ConnectionId connection = 0;
    StageId stage_id = 0;
    std::unique_ptr<MediaSender> sender;
    TimePoint timer_time = no_timeout;
  };
  struct Stage {
    FrameStore store;
    bool has_new_base_layer = false;
    // New media is offered to the streams round-robin, a batch at a time.
    std::size_t unserved_stream_count = 0;
    std::size_t next_stream_index = 0;
    std::vector<Stream*> streams;
  };
  using Timer = std::pair<TimePoint, ConnectionId>;

  // Schedules a pass over the stage's streams.
  Stage& schedule_pass(TimePoint now, StageId stage_id);
  void detach_stream(Stream& stream);
  Stream* find_stream(ConnectionId connection);
  void send_new_media(TimePoint now);
  void send_paced_media(TimePoint now);
  void send_media(TimePoint now, Stream& stream);
  void schedule_sender(Stream& stream);

  Transport& transport_;
  std::map<StageId, Stage> stages_;
  std::unordered_map<ConnectionId, Stream> streams_;
  // An entry is obsolete unless its time equals the stream's timer_time.
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  TimePoint new_media_time_ = no_timeout;
};

}  // namespace voxcast
