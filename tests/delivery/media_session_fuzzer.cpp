// Runs a sender, a receiver and a playout buffer under a script of operations: publish, deliver,
// drop, reorder, corrupt or inject messages, and advance time. This reaches all three parsers, and
// the recovery from parity. Until a message is corrupted, every payload must arrive unchanged.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstdlib>
#include <deque>

#include "delivery/media_receiver.h"
#include "delivery/media_sender.h"
#include "delivery/playout_buffer.h"
#include "delivery/test_media.h"

namespace voxcast {
namespace {

void check_invariant(bool is_satisfied) {
  if (!is_satisfied) std::abort();
}

class FuzzedSession {
 public:
  explicit FuzzedSession(FuzzedDataProvider& input)
      : input_(input),
        sender_(make_media_sender(
            sender_transport_, 1, store_,
            {.mode = input.PickValueInArray({SenderMode::Viewer, SenderMode::Backbone}),
             .transport_kind =
                 input.PickValueInArray({TransportKind::Datagram, TransportKind::WebSocket})})),
        receiver_(receiver_transport_, 1, 0,
                  input.PickValueInArray({PayloadMode::Keep, PayloadMode::Discard})) {
    playout_.set_timing(test_start_time.time_since_epoch(), 5ms, 30ms);
  }

  void run_operation() {
    switch (input_.ConsumeIntegralInRange(0, 8)) {
      case 0:
        publish_frame(input_.ConsumeIntegral<std::uint8_t>());
        break;
      case 1:
        now_ += Duration(input_.ConsumeIntegral<std::uint8_t>()
                         << input_.ConsumeIntegralInRange(0, 16));
        break;
      case 2:
        deliver_messages(input_.ConsumeIntegral<std::uint8_t>());
        break;
      case 3:
        damage_queue(input_.ConsumeBool() ? downlink_ : uplink_);
        break;
      case 4:
        reconfigure_sender();
        break;
      case 5:  // Loss that makes the sender add parity to the next frames.
        now_ += test_frame_interval;
        publish_frame(0xff);
        sender_->send_pending(now_);
        drop_burst();
        deliver_messages(255);
        break;
      default:  // An undisturbed frame, so that short scripts reach high levels.
        now_ += test_frame_interval;
        publish_frame(0xff);
        deliver_messages(255);
    }
    sender_->send_pending(now_);
    receiver_.handle_timeout(now_);
    check_invariant(sender_->get_next_timeout() > now_ && receiver_.get_next_timeout() > now_);
    check_invariant(std::isfinite(sender_->get_status().demand_mbps));
    run_decoder();
  }

 private:
  static void enqueue_message(std::deque<Bytes>& queue, Bytes message) {
    check_invariant(message.size() <= max_datagram_message_size);
    if (queue.size() < 1000) queue.push_back(std::move(message));
  }

  void publish_frame(std::uint8_t layer_mask) {
    const auto frame_index = static_cast<int>(now_.time_since_epoch() / test_frame_interval);
    const ClusterTime cluster_now = test_start_time + now_.time_since_epoch();
    store_.add_audio(now_, cluster_now, {1, cluster_now, Bytes(max_audio_payload_size)});
    for (int index = 0; index < test_layer_count; ++index) {
      if ((layer_mask >> index & 1) != 0)
        store_.add_layer(now_, cluster_now,
                         make_test_layer(stream_id_, frame_index, index, stream_id_ % 2 == 1));
    }
  }

  static void check_payloads(const ReceivedLayer& layer) {
    for (const FrameUnit& unit : layer.units) {
      const ByteSpan expected =
          get_test_payload(layer.frame_id, unit.layer_index, unit.slice_index, unit.form);
      check_invariant(!layer.storage || as_string_view(unit.payload) == as_string_view(expected));
    }
  }

  void drop_burst() {
    const auto first =
        downlink_.begin() + input_.ConsumeIntegralInRange<std::ptrdiff_t>(0, std::ssize(downlink_));
    const auto count = input_.ConsumeIntegralInRange<std::ptrdiff_t>(1, 8);
    downlink_.erase(first, first + std::min(count, downlink_.end() - first));
  }

  void deliver_messages(int count) {
    for (int index = 0; index < count && !downlink_.empty(); ++index, downlink_.pop_front()) {
      for (const ReceivedLayer& layer : receiver_.handle_message(now_, downlink_.front()).layers) {
        playout_.add_layer(now_, layer);
        make_shared_layer(layer);
        if (!has_corruption_) check_payloads(layer);
      }
    }
    for (int index = 0; index < count && !uplink_.empty(); ++index, uplink_.pop_front()) {
      sender_->handle_feedback(now_, uplink_.front());
    }
  }

  void damage_queue(std::deque<Bytes>& queue) {
    switch (queue.empty() || queue.front().empty() ? 0 : input_.ConsumeIntegralInRange(0, 4)) {
      case 0:
        has_corruption_ |= &queue == &downlink_;
        return queue.push_front(
            input_.ConsumeBytes<std::uint8_t>(input_.ConsumeIntegral<std::uint8_t>()));
      case 1:
        return queue.pop_front();
      case 2:
        return queue.push_back(Bytes(queue.front()));
      case 3:
        return queue.front().swap(queue[input_.ConsumeIntegral<std::uint8_t>() % queue.size()]);
      default:
        has_corruption_ |= &queue == &downlink_;
        queue.front()[input_.ConsumeIntegral<std::uint8_t>() % queue.front().size()] =
            input_.ConsumeIntegral<std::uint8_t>();
    }
  }

  void reconfigure_sender() {
    switch (input_.ConsumeIntegralInRange(0, 5)) {
      case 0:
        return sender_->set_layer_limit(input_.ConsumeIntegralInRange(1, max_layer_count));
      case 1:
        return sender_->set_rate_limit(input_.ConsumeIntegral<std::uint8_t>());
      case 2:
        return sender_->set_earliest_capture_time(
            input_.ConsumeBool() ? ClusterTime::max() : test_start_time + now_.time_since_epoch());
      case 3:
        ++stream_id_;
        return;
      case 4:
        head_pose_ = {.position = {input_.ConsumeFloatingPoint<float>(), 0, 1},
                      .forward = {input_.ConsumeFloatingPoint<float>(), 0, 0}};
        if (input_.ConsumeBool()) {
          head_pose_->field_of_view_rad = input_.ConsumeFloatingPoint<float>();
          head_pose_->pixels_per_radian = input_.ConsumeFloatingPoint<float>();
        }
        playout_.set_max_point_count(input_.ConsumeIntegral<std::uint16_t>());
        return;
      default:
        sender_->switch_stage(store_, ++channel_);
        has_corruption_ |= channel_ == 0;  // Queued packets may now match a later channel.
        receiver_ = MediaReceiver(receiver_transport_, 1, channel_);
    }
  }

  void run_decoder() {
    while (const DecodeJob* job = playout_.start_decode(now_)) {
      check_invariant(!job->frame.units.empty() &&
                      job->frame.frame_id.capture_time > reference_.frame_id.capture_time);
      DecodedUnits units{.frame_id = job->frame.frame_id};
      for (const FrameUnit& unit : job->frame.units) {
        check_invariant(is_unit_decodable(unit, job->frame.reference_time, units, reference_));
        units.add_unit(unit);
        payload_copy_.assign(unit.payload.begin(),
                             unit.payload.end());  // Checked by AddressSanitizer.
      }
      reference_ = units;
      playout_.finish_decode(now_, true, 100us * job->frame.units.size());
      ViewerReport report = playout_.get_report();
      report.head_pose = head_pose_;
      receiver_.set_viewer_report(now_, report);
    }
  }

  FuzzedDataProvider& input_;
  TimePoint now_;
  StreamId stream_id_ = 1;
  MediaChannel channel_ = 0;
  bool has_corruption_ = false;
  std::optional<HeadPose> head_pose_;
  std::deque<Bytes> downlink_;
  std::deque<Bytes> uplink_;
  CallbackTransport sender_transport_{
      [this](Bytes message) { enqueue_message(downlink_, std::move(message)); }};
  CallbackTransport receiver_transport_{
      [this](Bytes message) { enqueue_message(uplink_, std::move(message)); }};
  FrameStore store_;
  std::unique_ptr<MediaSender> sender_;
  MediaReceiver receiver_;
  PlayoutBuffer playout_;
  DecodedUnits reference_;
  Bytes payload_copy_;
};

}  // namespace
}  // namespace voxcast

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  voxcast::FuzzedSession session(input);
  while (input.remaining_bytes() > 0) session.run_operation();
  return 0;
}
