// The oracle tries each choice on a copy of the link. It sends the smallest prefix that scores as
// good, unless that delays this or a later frame; repeats at once each packet that will be lost;
// skips a frame that cannot be displayed; and plays at the longest delay that the metric allows. It
// sends no audio, and is greedy, so it estimates the optimum and does not strictly bound it.
#include <deque>

#include "codec/frame_units.h"
#include "delivery/wire/media_packet.h"
#include "harness/scenario/link/emulated_link.h"
#include "harness/scenario/metrics/viewer_timeline.h"
#include "senders.h"

namespace voxcast {
namespace {

// A frame displayed at this age is replaced before it is older than max_frame_age.
constexpr Duration playout_delay = 355ms;
constexpr int lookahead_frame_count = 12;
constexpr int max_loss_count = 200;  // Per frame; ends the attempts during an outage.

class OracleViewer {
 public:
  OracleViewer(const Broadcast& broadcast, ViewerRecord& record)
      : broadcast_(broadcast),
        viewer_(broadcast.plan.viewers[record.viewer_index]),
        record_(record) {}

  void send_frame(std::deque<EmulatedLink>& links, int frame_index) {
    const RunTime capture_time = broadcast_.get_capture(frame_index).time;
    const bool is_watching = std::ranges::any_of(viewer_.sessions, [&](const SessionPlan& session) {
      return session.interval.contains(capture_time);
    });
    EmulatedLink& link = links[viewer_.link_index];
    const int layer_count = is_watching ? choose_layer_count(link, frame_index) : 0;
    if (layer_count > 0) {
      const RunTime decode_end_time = deliver_prefix(link, frame_index, layer_count);
      add_received_size(record_, capture_time,
                        count_payload_bytes(make_units(frame_index, layer_count)));
      record_.frames.append_record(broadcast_.make_prefix_record(
          viewer_.get_next_display_tick(capture_time + playout_delay), frame_index, layer_count));
      decoder_idle_time_ = decode_end_time;
    }
    reference_layer_count_ = layer_count;
  }

 private:
  FrameUnits make_units(int frame_index, int layer_count) const {
    const FrameLayers& layers = broadcast_.get_layers(frame_index);
    FrameUnits frame = make_frame_units(layers, Form::Delta, layer_count);
    for (FrameUnit& unit : frame.units) {
      if (unit.layer_index >= reference_layer_count_)
        unit = make_frame_unit(*layers[unit.layer_index], unit.slice_index, Form::Key);
    }
    return frame;
  }

  // Returns when the decode ends.
  RunTime deliver_prefix(EmulatedLink& link, int frame_index, int layer_count) const {
    const FrameUnits units = make_units(frame_index, layer_count);
    const RunTime send_time =
        broadcast_.get_relay_arrival_time(frame_index, layer_count - 1, viewer_.region_index);
    RunTime arrival_time = send_time;
    int loss_count = 0;
    for (std::size_t remaining_size = count_payload_bytes(units); remaining_size > 0;) {
      const std::size_t size = std::min(remaining_size, fragment_size);
      const LinkDelivery delivery =
          link.send_downlink(send_time, size + datagram_overhead_size + media_header_size);
      if (delivery.copy_count > 0) {
        remaining_size -= size;
        arrival_time = std::max(arrival_time, delivery.arrival_time);
      } else if (++loss_count > max_loss_count) {
        return infinite_run_time;
      }
    }
    return std::max(arrival_time, decoder_idle_time_) +
           broadcast_.get_decode_duration(viewer_, arrival_time, units);
  }

  bool try_prefix(EmulatedLink& link, int frame_index, int layer_count) const {
    return deliver_prefix(link, frame_index, layer_count) <=
           broadcast_.get_capture(frame_index).time + playout_delay;
  }

  // Returns how many consecutive frames are in time if the following ones have the base layer only.
  int count_timely_frames(EmulatedLink link, int frame_index, int layer_count) const {
    int count = 0;
    while (count < lookahead_frame_count &&
           try_prefix(link, frame_index + count, count == 0 ? layer_count : 1))
      ++count;
    return count;
  }

  int find_sufficient_layer_count(int frame_index) const {
    const CaptureRecord capture = broadcast_.get_capture(frame_index);
    const RunTime time = capture.time + playout_delay;
    const LinkPlan& link = broadcast_.plan.links[viewer_.link_index];
    const FrameQuality best = broadcast_.catalog.get_best_quality(
        0, capture,
        {0.6 * get_min_fair_share_mbps(link, {time - 2s, time - 100ms}, link.viewer_count),
         from_milliseconds(25 / viewer_.get_decoder_slowdown(time))});
    const auto& qualities =
        broadcast_.catalog.get_frame(0, frame_index).measurement.prefix_qualities;
    const auto sufficient = std::ranges::find_if(qualities, [&](const FrameQuality& quality) {
      return best.luma_psnr_db - quality.luma_psnr_db <= 3 &&
             get_geometry_loss_db(quality.geometry_error_mm, best.geometry_error_mm) <= 3;
    });
    return static_cast<int>(sufficient - qualities.begin()) + 1;
  }

  int choose_layer_count(const EmulatedLink& link, int frame_index) const {
    const int timely_frame_count = count_timely_frames(link, frame_index, 1);
    if (timely_frame_count == 0) return 0;
    const int layer_count = find_sufficient_layer_count(frame_index);
    return count_timely_frames(link, frame_index, layer_count) >= timely_frame_count ? layer_count
                                                                                     : 1;
  }

  const Broadcast& broadcast_;
  const ViewerPlan& viewer_;
  ViewerRecord& record_;
  int reference_layer_count_ = 0;
  RunTime decoder_idle_time_{};
};

}  // namespace

RunRecord run_oracle(const Broadcast& broadcast) {
  RunRecord record = broadcast.make_empty_record();
  std::deque<EmulatedLink> links(broadcast.plan.links.begin(), broadcast.plan.links.end());
  std::vector<OracleViewer> viewers;
  for (ViewerRecord& viewer : record.viewers) viewers.emplace_back(broadcast, viewer);
  for (int frame_index = 0; frame_index < broadcast.get_frame_count(); ++frame_index) {
    for (OracleViewer& viewer : viewers) viewer.send_frame(links, frame_index);
  }
  return record;
}

}  // namespace voxcast
