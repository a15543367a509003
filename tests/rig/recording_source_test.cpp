#include <future>
#include <thread>

#include <gmock/gmock.h>

#include "rig/sources/recording.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

// Has 1,000 frames a second. An image's width is the index of its frame.
class DelayedRecording : public Recording {
 public:
  explicit DelayedRecording(std::function<void()> delay_load)
      : delay_load_(std::move(delay_load)) {}

  std::vector<double> get_frame_times_s() const override {
    std::vector<double> times_s;
    for (int index = 0; index <= 60'000; ++index) times_s.push_back(index / 1000.0);
    return times_s;
  }

  Result<RigImage> load_frame(std::size_t frame_index) const override {
    delay_load_();
    RigImage image;
    image.calibration.width = frame_index;
    return image;
  }

  std::vector<std::string> get_notes() const override { return {}; }

 private:
  std::function<void()> delay_load_;
};

TEST(RecordingSourceTest, PrefetchDoesNotWaitForAStalledLoad) {
  std::promise<void> stall_end;
  const std::shared_future<void> stall = stall_end.get_future();
  const auto source =
      make_recording_source(std::make_unique<DelayedRecording>([stall] { stall.wait_for(10s); }));
  const TimePoint start_time = get_monotonic_time();
  for (int index = 0; index < 20; ++index)
    EXPECT_FALSE(*source->prefetch_images(ClusterTime(index * 1s), 1s));
  EXPECT_LT(get_monotonic_time() - start_time, 10s);
  stall_end.set_value();
}

TEST(RecordingSourceTest, SlowLoadsSkipFramesAndReportTheCause) {
  constexpr Duration frame_interval = 10ms;
  const auto source = make_recording_source(
      std::make_unique<DelayedRecording>([] { std::this_thread::sleep_for(80ms); }));
  int image_count = 0;
  std::string error_message;
  for (int index = 0; index < 1000 && (image_count < 12 || error_message.empty()); ++index) {
    const ClusterTime capture_time(index * frame_interval);
    const Result<bool> is_ready = source->prefetch_images(capture_time, frame_interval);
    if (!is_ready) error_message = is_ready.error().message;
    if (is_ready && *is_ready) {
      EXPECT_EQ(source->read_image(capture_time)->calibration.width, 10 * index);
      ++image_count;
    }
    std::this_thread::sleep_for(frame_interval);
  }
  EXPECT_GE(image_count, 12);
  EXPECT_THAT(error_message, testing::HasSubstr("ms to load"));
}

}  // namespace
}  // namespace voxcast
