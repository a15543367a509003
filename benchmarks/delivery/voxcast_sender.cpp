#include <deque>

#include "callback_queue.h"
#include "client/display_gate.h"
#include "delivery/media_receiver.h"
#include "delivery/media_sender.h"
#include "delivery/playout_buffer.h"
#include "link_transport.h"
#include "senders.h"

namespace voxcast {
namespace {

constexpr std::size_t audio_payload_size = 240;  // 96 kbit/s.
// A backlog starts when a packet takes longer than max_frame_age, and ends below this delay.
constexpr Duration drained_delay = 150ms;

struct SharedState {
  const Broadcast& broadcast;
  const HeadMotion& get_head_pose;
  RunRecord record;
  CallbackQueue callbacks;
  std::deque<EmulatedLink> links;
  std::vector<FrameStore> stores;  // By region.
};

// A relay keeps the session of a viewer that left silently until the session expires.
Interval get_sender_interval(const SessionPlan& plan) {
  constexpr Duration session_timeout = 15s;
  return {plan.interval.begin, plan.interval.end + (plan.is_leave_silent ? session_timeout : 0s)};
}

// Both ends of one viewer's session.
class Session {
 public:
  Session(SharedState& shared, int viewer_index, const SessionPlan& plan)
      : shared_(shared),
        viewer_(shared.broadcast.plan.viewers[viewer_index]),
        record_(shared.record.viewers[viewer_index]),
        interval_(plan.interval),
        sender_interval_(get_sender_interval(plan)),
        sender_(make_media_sender(downlink_, 1, shared.stores[viewer_.region_index], {})) {
    const Duration round_trip_time =
        from_milliseconds(shared.broadcast.plan.links[viewer_.link_index].parameters.rtt_ms);
    clock_error_ = round_trip_time / 2;
    playout_.set_timing({}, clock_error_, round_trip_time);
  }

  void handle_store_update(int region_index) {
    if (region_index != viewer_.region_index || !is_active()) return;
    sender_->send_pending(get_time());
    if (is_watching()) schedule_timeout();
  }

 private:
  TimePoint get_time() const { return TimePoint(shared_.callbacks.get_time()); }
  bool is_active() const { return sender_interval_.contains(shared_.callbacks.get_time()); }
  bool is_watching() const { return interval_.contains(shared_.callbacks.get_time()); }

  void receive_media(RunTime send_time, ByteSpan message) {
    const RunTime now = shared_.callbacks.get_time();
    add_received_size(record_, now, message.size() + wire_overhead_size);
    if (now - send_time > max_frame_age) drain_time_ = infinite_run_time;
    if (now - send_time < drained_delay && drain_time_ == infinite_run_time) drain_time_ = now;
    for (const ReceivedLayer& layer : receiver_.handle_message(get_time(), message).layers) {
      playout_.add_layer(get_time(), layer);
    }
  }

  TimePoint get_next_display_tick() const {
    const TimePoint time =
        std::max({gate_.get_next_playout_time(), last_display_tick_ + 1us, get_time()});
    return time == no_timeout ? time
                              : TimePoint(viewer_.get_next_display_tick(time.time_since_epoch()));
  }

  void schedule_timeout() {
    const TimePoint time = std::max(
        get_time(), std::min({sender_->get_next_timeout(), receiver_.get_next_timeout(),
                              playout_.get_next_decode_time(), decode_end_time_, display_tick_,
                              downlink_.get_next_arrival_time(), uplink_.get_next_arrival_time()}));
    if (time >= timeout_) return;
    timeout_ = time;
    shared_.callbacks.schedule_callback(time.time_since_epoch(), [this] {
      if (get_time() == timeout_ && is_watching()) handle_timeout(get_time());
    });
  }

  void handle_timeout(TimePoint now) {
    downlink_.deliver_messages(
        [&](RunTime send_time, ByteSpan message) { receive_media(send_time, message); });
    uplink_.deliver_messages(
        [&](RunTime, ByteSpan message) { sender_->handle_feedback(now, message); });
    if (now >= sender_->get_next_timeout()) sender_->send_pending(now);
    receiver_.handle_timeout(now);
    if (now >= decode_end_time_) finish_decode(now);
    if (const DecodeJob* job = playout_.start_decode(now)) start_decode(now, *job);
    if (now >= display_tick_) display_frame(now);
    display_tick_ = get_next_display_tick();
    timeout_ = no_timeout;
    schedule_timeout();
  }

  void start_decode(TimePoint now, const DecodeJob& job) {
    decode_duration_ =
        shared_.broadcast.get_decode_duration(viewer_, now.time_since_epoch(), job.frame);
    decode_end_time_ = now + decode_duration_;
    decoding_frame_ = {
        .frame_id = job.frame.frame_id,
        .local_capture_time = TimePoint(job.frame.frame_id.capture_time.time_since_epoch()),
        .clock_error = clock_error_,
        .playout_time = job.playout_time};
    for (const FrameUnit& unit : job.frame.units)
      decoding_frame_.decoded_slices[unit.layer_index] |= 1U << unit.slice_index;
  }

  void finish_decode(TimePoint now) {
    decode_end_time_ = no_timeout;
    playout_.finish_decode(now, true, decode_duration_);
    ViewerReport report = playout_.get_report();
    report.head_pose = shared_.get_head_pose(now.time_since_epoch());
    receiver_.set_viewer_report(now, report);
    gate_.add_frame(now, decoding_frame_);
  }

  void display_frame(TimePoint now) {
    last_display_tick_ = now;
    const std::optional<ScheduledFrame> frame = gate_.select_frame(now);
    if (!frame) return;
    record_.frames.append_record({now.time_since_epoch(), frame->frame_id, frame->decoded_slices});
    if (const std::optional<RunTime> drain_time = std::exchange(drain_time_, std::nullopt)) {
      double& max_delay_ms = shared_.record.diagnostics["first_frame_after_backlog_max_ms"];
      max_delay_ms = std::max(max_delay_ms, to_milliseconds(now.time_since_epoch() - *drain_time));
    }
  }

  SharedState& shared_;
  const ViewerPlan& viewer_;
  ViewerRecord& record_;
  Interval interval_;
  Interval sender_interval_;
  Duration clock_error_{};
  LinkTransport downlink_{shared_.callbacks, shared_.links[viewer_.link_index],
                          &EmulatedLink::send_downlink};
  LinkTransport uplink_{shared_.callbacks, shared_.links[viewer_.link_index],
                        &EmulatedLink::send_uplink};
  std::unique_ptr<MediaSender> sender_;
  MediaReceiver receiver_{uplink_, 1, 0, PayloadMode::Discard};
  PlayoutBuffer playout_;
  DisplayGate gate_;
  ScheduledFrame decoding_frame_;
  Duration decode_duration_{};
  TimePoint timeout_ = no_timeout;
  TimePoint decode_end_time_ = no_timeout;
  TimePoint display_tick_ = no_timeout;
  TimePoint last_display_tick_;
  std::optional<RunTime> drain_time_;  // Of a backlog that no displayed frame has followed yet.
};

// Adds every layer and audio packet to a region's store when it is due, then calls notify.
void schedule_media(SharedState& shared, int region_index, const std::function<void(int)>& notify) {
  const Broadcast& broadcast = shared.broadcast;
  FrameStore& store = shared.stores[region_index];
  for (int frame_index = 0; frame_index < broadcast.get_frame_count(); ++frame_index) {
    for (const SharedLayer& sample : broadcast.get_layers(frame_index)) {
      const RunTime time =
          broadcast.get_relay_arrival_time(frame_index, sample->layer_index, region_index);
      shared.callbacks.schedule_callback(time, [&, time, frame_index, region_index] {
        auto layer = std::make_shared<EncodedLayer>(*sample);
        layer->frame_id = broadcast.get_frame_id(frame_index);
        layer->reference_time = broadcast.get_frame_id(frame_index - 1).capture_time;
        store.add_layer(TimePoint(time), ClusterTime(time), std::move(layer));
        notify(region_index);
      });
    }
  }
  const Duration audio_delay =
      audio_packet_duration +
      from_milliseconds(broadcast.plan.scenario.regions[region_index].backbone_delay_ms);
  for (RunTime time = audio_delay; time < broadcast.plan.duration; time += audio_packet_duration) {
    shared.callbacks.schedule_callback(time, [&, time, audio_delay, region_index] {
      store.add_audio(TimePoint(time), ClusterTime(time),
                      {1, ClusterTime(time - audio_delay), Bytes(audio_payload_size)});
      notify(region_index);
    });
  }
}

// Records, for each cohort, the largest ratio between the rates of two viewers on one link, over
// the seconds in which all its viewers receive media.
void measure_link_sharing(const Plan& plan, RunRecord& record) {
  for (std::size_t first = 0; first < plan.viewers.size();) {
    const ViewerPlan& viewer = plan.viewers[first];
    const auto users =
        std::span(record.viewers).subspan(first, plan.links[viewer.link_index].viewer_count);
    first += users.size();
    std::vector<double> sizes(users.size());
    for (std::size_t second = 0; second < users.front().received_sizes.size(); ++second) {
      const auto get_size = [&](const ViewerRecord& user) { return user.received_sizes[second]; };
      if (std::ranges::count(users, 0, get_size) > 0) continue;
      for (std::size_t index = 0; index < users.size(); ++index)
        sizes[index] += get_size(users[index]);
    }
    const auto [min_size, max_size] = std::ranges::minmax(sizes);
    if (users.size() < 2 || min_size == 0) continue;
    double& max_ratio =
        record.diagnostics["rate_ratio_max." + plan.scenario.cohorts[viewer.cohort_index].name];
    max_ratio = std::max(max_ratio, max_size / min_size);
  }
}

}  // namespace

RunRecord run_voxcast(const Broadcast& broadcast, const HeadMotion& get_head_pose) {
  const Plan& plan = broadcast.plan;
  SharedState shared{.broadcast = broadcast,
                     .get_head_pose = get_head_pose,
                     .record = broadcast.make_empty_record()};
  shared.stores.resize(plan.scenario.regions.size());
  for (const LinkPlan& link : plan.links) shared.links.emplace_back(link);
  std::deque<Session> sessions;
  for (int index = 0; index < std::ssize(plan.viewers); ++index) {
    for (const SessionPlan& session : plan.viewers[index].sessions)
      sessions.emplace_back(shared, index, session);
  }
  const std::function<void(int)> notify_sessions = [&](int region_index) {
    for (Session& session : sessions) session.handle_store_update(region_index);
  };
  for (int index = 0; index < std::ssize(shared.stores); ++index)
    schedule_media(shared, index, notify_sessions);
  shared.callbacks.run_until(plan.duration);
  measure_link_sharing(plan, shared.record);
  return std::move(shared.record);
}

}  // namespace voxcast
