#include "client/native/frame_exchange.h"

#include <thread>

#include <gtest/gtest.h>

#include "client/test_frames.h"

namespace voxcast {
namespace {

// Every point's x is the capture time in microseconds.
void publish_frame(FrameExchange& exchange, const ScheduledFrame& frame) {
  VertexBuffer& buffer = exchange.acquire_buffer();
  buffer.point_count = 64;
  buffer.storage.assign(
      64, {.x = static_cast<float>(frame.frame_id.capture_time.time_since_epoch().count())});
  exchange.publish_frame(frame);
}

TEST(FrameExchangeTest, SlowRendererGetsTheNewestFrameOfAnUnbrokenChain) {
  FrameExchange exchange;
  EXPECT_EQ(exchange.select_frame({}, {}), nullptr);
  publish_frame(exchange, make_key_frame(0ms));
  const DisplayedFrame* frame = exchange.select_frame(TimePoint(100ms), TimePoint(100ms));
  for (Duration time = 30ms; time <= 3s; time += 30ms)
    publish_frame(exchange, make_delta_frame(time, time - 30ms));
  EXPECT_EQ(frame->points[0].x, 0);
  frame = exchange.select_frame(TimePoint(3100ms), TimePoint(3100ms));
  EXPECT_TRUE(frame->is_new);
  EXPECT_EQ(frame->points[0].x, 3e6);
  EXPECT_FALSE(exchange.select_frame(TimePoint(3101ms), TimePoint(3101ms))->is_new);
}

TEST(FrameExchangeTest, FramesDecodedEarlyAt120FpsKeepTheirBuffersUntilPlayout) {
  constexpr Duration frame_interval = 8333us;
  constexpr Duration decode_lead = 78ms;
  FrameExchange exchange;
  int displayed_count = 0;
  for (int index = 0; index < 120; ++index) {
    ScheduledFrame frame = make_key_frame(index * frame_interval);
    const TimePoint now = frame.local_capture_time + 50ms;
    frame.playout_time = now + decode_lead;
    publish_frame(exchange, frame);
    if (index % 2 != 0) continue;  // The display runs at 60 Hz.
    const DisplayedFrame* displayed = exchange.select_frame(now, now);
    if (displayed != nullptr && displayed->is_new) ++displayed_count;
  }
  EXPECT_EQ(displayed_count, 55);  // Every refresh after the first decode_lead.
}

TEST(FrameExchangeTest, PredictedDisplayTimeMayReachTheDeadline) {
  for (const Duration display_time : {398ms, 399ms}) {
    FrameExchange exchange;
    publish_frame(exchange, make_key_frame(0ms));
    EXPECT_EQ(exchange.select_frame(TimePoint(360ms), TimePoint(display_time)) != nullptr,
              display_time <= max_frame_age - rig_clock_margin);
  }
}

TEST(FrameExchangeTest, RenderThreadNeverSeesABufferThatIsBeingWritten) {
  constexpr Duration last_time = 5000us;
  FrameExchange exchange;
  const std::jthread producer([&] {
    for (Duration time = 1us; time <= last_time; ++time) {
      while (!exchange.can_publish()) std::this_thread::yield();
      publish_frame(exchange, make_key_frame(time));
    }
  });
  for (Duration displayed_time{}; displayed_time < last_time;) {
    const DisplayedFrame* frame = exchange.select_frame(TimePoint(200ms), TimePoint(200ms));
    if (!frame) continue;
    displayed_time = frame->description.frame_id.capture_time.time_since_epoch();
    EXPECT_EQ(
        std::ranges::count(frame->points, static_cast<float>(displayed_time.count()), &Point::x),
        64);
  }
}

}  // namespace
}  // namespace voxcast
