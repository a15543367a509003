#pragma once

#include <limits>
#include <map>

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/random.h"
#include "delivery/media_sender.h"
#include "relay/shard_messages.h"

namespace voxcast {

// The media path of a ViewerShard: stores each stage's frames once, and runs the sender of each
// viewer when there is new media or its pacer is due. Base layers precede all detail, unless
// their senders batch frames.
class FanOut {
 public:
  explicit FanOut(Transport& transport) : transport_(transport) {}

  void add_layer(TimePoint now, ClusterTime cluster_now, const ShardLayer& layer);
  void add_audio(TimePoint now, ClusterTime cluster_now, const ShardAudio& audio);
  void set_clock_error(StageId stage_id, Duration error) {
    stages_[stage_id].store.set_clock_error(error);
  }
  const RingBuffer<StoredAudio>& get_audio(StageId stage_id) {
    return stages_[stage_id].store.get_audio();
  }
  // Returns nothing if the stage has no base layer younger than max_frame_age.
  std::optional<ClusterTime> get_newest_capture_time(TimePoint now, StageId stage_id) const;
  // Returns the capture time of the newest frame that any stage has had.
  ClusterTime get_last_capture_time() const { return last_capture_time_; }
  // Returns the value of SessionStatus::frame_age.
  Duration get_arrival_age(TimePoint now, StageId stage_id) const;
  // Requires that the stage has no stream.
  void remove_stage(StageId stage_id) { stages_.erase(stage_id); }

  // Starts the connection's stream, or switches it to stage_id and options.channel. The result is
  // valid until stop_stream(). The caller configures it, and then calls send_pending().
  MediaSender& start_stream(ConnectionId connection, StageId stage_id,
                            const MediaSenderOptions& options);
  // A full egress queue drops the end of each pass. A new order moves that loss to other streams.
  void shuffle_streams(Random& random);
  // Spreads the streams of each frame over most of its interval, since one burst would overflow a
  // shallow egress queue at a fraction of its rate.
  void set_paced(bool is_paced) { is_paced_ = is_paced; }
  std::size_t get_stream_count() const { return locations_.size(); }
  // These ignore a connection without a stream.
  void stop_stream(ConnectionId connection);
  void send_pending(TimePoint now, ConnectionId connection);
  void handle_feedback(TimePoint now, ConnectionId connection, ByteSpan message);

  // Serves one batch of streams. get_next_timeout() is not in the future while more are due.
  void handle_timeout(TimePoint now);
  TimePoint get_next_timeout() const;

 private:
  // A stage keeps these in one array, so finding the due ones touches no sender.
  struct Stream {
    TimePoint timeout = no_timeout;
    int awaited_layer_count = 0;
    Duration base_layer_wait{};
    ConnectionId connection = 0;
    std::unique_ptr<MediaSender> sender;
  };
  struct Stage {
    void schedule_streams(TimePoint time, int layer_count = std::numeric_limits<int>::max());
    void schedule_base_layer(TimePoint now);
    void schedule_stream(Stream& stream, TimePoint time);
    void reschedule_stream(Stream& stream);
    void prefetch_streams(std::size_t index, Transport& transport, auto is_due);
    void send_base_layers(TimePoint now, Transport& transport);
    void serve_due_streams(TimePoint now, Transport& transport);

    FrameStore store;
    std::vector<Stream> streams;
    // Of the pass that sends base layers. A new frame extends it to every stream again.
    TimePoint base_pass_time;
    std::size_t base_pass_index = 0;
    std::size_t base_pass_remaining_count = 0;
    Duration pacing_duration{};      // From the first stream of a frame to the end of the last.
    TimePoint timeout = no_timeout;  // Has expired if that of any stream has.
    std::size_t next_stream_index = 0;
    std::size_t prefetched_index = 0;  // Follows the stream that was served last.
  };
  struct StreamLocation {
    Stage* stage = nullptr;
    std::size_t index = 0;
  };

  // Returns null for a connection without a stream.
  std::unique_ptr<MediaSender> remove_stream(ConnectionId connection);

  Transport& transport_;
  bool is_paced_ = false;
  ClusterTime last_capture_time_{};
  std::map<StageId, Stage> stages_;
  boost::unordered_flat_map<ConnectionId, StreamLocation> locations_;
};

}  // namespace voxcast
