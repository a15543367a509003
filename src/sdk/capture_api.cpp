#include <voxcast/voxcast.h>

#include <fcntl.h>
#include <unistd.h>

#include <climits>
#include <thread>

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "client/native/atomic_snapshot.h"
#include "config/config_file.h"
#include "node/roles/camera_rig.h"
#include "node/roles/rig_hosting.h"
#include "runtime/file.h"
#include "sdk/api_errors.h"

using namespace voxcast;

namespace {

struct AudioInput {
  std::shared_ptr<AudioSource> source;
  FileDescriptor read_end{-1},
      write_end{-1};  // Of the pipe from the application, for audio = "driver".
};

Result<AudioInput> open_audio_input(const RigConfig& rig) {
  if (rig.audio != "driver") {
    auto source = open_audio_source(rig);
    VOXCAST_RETURN_IF_ERROR(source);
    return AudioInput{*std::move(source)};
  }
  int ends[2];
  if (pipe2(ends, O_CLOEXEC | O_NONBLOCK) != 0) return make_errno_error("create the audio pipe");
  return AudioInput{make_pcm_stream_source(ends[0], PcmWriterKind::Live), FileDescriptor(ends[0]),
                    FileDescriptor(ends[1])};
}

LensCalibration convert_lens(const voxcast_lens& lens) {
  return {lens.width,
          lens.height,
          lens.focal_x,
          lens.focal_y,
          lens.center_x,
          lens.center_y,
          std::to_array(lens.distortion)};
}

}  // namespace

// A rig node whose images come from the application's thread.
struct voxcast_rig {
 public:
  voxcast_rig(std::unique_ptr<NodeProcess> process, AudioInput audio)
      : audio_(std::move(audio)),
        process_(std::move(process)),
        host_(*process_),
        camera_(host_, audio_.source) {
    process_->get_loop().start_periodic_timer(status_interval, [this](TimePoint) {
      const RigServerStatus status = camera_.get_server().get_status();
      status_.store({status.is_synchronized, static_cast<uint32_t>(status.subscriber_count),
                     status.image_count});
    });
    thread_ = std::thread([this] {
      camera_.run_server();
      status_.store({});
    });
  }

  ~voxcast_rig() {
    process_->get_loop().stop();
    thread_.join();
  }

  CameraRig& get_camera() { return camera_; }

  Status publish_audio(ByteSpan samples) const {
    if (!audio_.write_end.is_open()) {
      return make_error(ErrorCode::InvalidInput,
                        "the rig's configuration must have audio = \"driver\"");
    }
    // A write of up to PIPE_BUF bytes is atomic, so a full pipe drops only whole frames.
    for (std::size_t offset = 0; offset < samples.size(); offset += PIPE_BUF) {
      if (write(audio_.write_end.get(), &samples[offset],
                std::min<std::size_t>(PIPE_BUF, samples.size() - offset)) < 0)
        break;
    }
    return {};
  }

  voxcast_rig_status get_status() const { return status_.load(); }

 private:
  static constexpr Duration status_interval = 50ms;

  AudioInput audio_;
  std::unique_ptr<NodeProcess> process_;
  RoleHost host_;
  CameraRig camera_;
  AtomicSnapshot<voxcast_rig_status> status_;
  std::thread thread_;
};

// spdlog's initial logger, which has no name, writes to the application's stdout.
static void redirect_default_log_to_stderr() {
  if (!spdlog::default_logger()->name().empty()) return;
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      "voxcast", std::make_shared<spdlog::sinks::stderr_sink_mt>()));
}

voxcast_result voxcast_rig_open(const char* config_path, const char* node_name, voxcast_rig** rig) {
  *rig = nullptr;
  return run_api_call([&]() -> Status {
    redirect_default_log_to_stderr();
    if (!config_path || !node_name)
      return make_error(ErrorCode::InvalidInput, "config_path and node_name must not be null");
    const Result<ClusterConfig> config = load_config(config_path);
    VOXCAST_RETURN_IF_ERROR(config);
    auto process = NodeProcess::create(*config, node_name, Role::Rig);
    VOXCAST_RETURN_IF_ERROR(process);
    Result<AudioInput> audio = open_audio_input((*process)->get_node().rig);
    VOXCAST_RETURN_IF_ERROR(audio);
    *rig = new voxcast_rig(*std::move(process), *std::move(audio));
    return {};
  });
}

void voxcast_rig_close(voxcast_rig* rig) { delete rig; }

voxcast_result voxcast_rig_publish_image(voxcast_rig* rig, int64_t capture_time_us,
                                         const voxcast_calibration* calibration,
                                         const uint16_t* depths, const uint8_t* colors) {
  return run_api_call([&]() -> Status {
    if (!calibration || !depths || !colors)
      return make_error(ErrorCode::InvalidInput, "calibration, depths and colors must not be null");
    const CameraCalibration camera{.width = calibration->width,
                                   .height = calibration->height,
                                   .focal_x = calibration->focal_x,
                                   .focal_y = calibration->focal_y,
                                   .center_x = calibration->center_x,
                                   .center_y = calibration->center_y,
                                   .depth_unit_m = calibration->depth_unit_m,
                                   .camera_to_stage = std::to_array(calibration->camera_to_stage)};
    return rig->get_camera().publish_image(TimePoint(Duration(capture_time_us)), camera, depths,
                                           reinterpret_cast<const Color*>(colors));
  });
}

voxcast_result voxcast_rig_publish_raw_images(voxcast_rig* rig, int64_t capture_time_us,
                                              const voxcast_raw_calibration* calibration,
                                              const uint16_t* depths, const uint8_t* colors) {
  return run_api_call([&]() -> Status {
    if (!calibration || !depths || !colors)
      return make_error(ErrorCode::InvalidInput, "calibration, depths and colors must not be null");
    return rig->get_camera().publish_raw_images(
        TimePoint(Duration(capture_time_us)),
        {convert_lens(calibration->depth), convert_lens(calibration->color),
         calibration->depth_unit_m, std::to_array(calibration->depth_to_stage),
         std::to_array(calibration->depth_to_color)},
        depths, reinterpret_cast<const Color*>(colors));
  });
}

voxcast_result voxcast_rig_publish_audio(voxcast_rig* rig, const int16_t* samples,
                                         uint32_t frame_count) {
  return run_api_call([&]() -> Status {
    if (!samples) return make_error(ErrorCode::InvalidInput, "samples must not be null");
    return rig->publish_audio({reinterpret_cast<const uint8_t*>(samples),
                               sizeof(int16_t) * audio_channel_count * frame_count});
  });
}

voxcast_result voxcast_rig_publish_cue(voxcast_rig* rig, int64_t capture_time_us,
                                       int64_t duration_us, const char* channel, const char* text) {
  return run_api_call([&]() -> Status {
    if (!channel || !text)
      return make_error(ErrorCode::InvalidInput, "channel and text must not be null");
    return rig->get_camera().publish_cue(
        TimePoint(Duration(capture_time_us)),
        {generate_run_seed(), {}, Duration(duration_us), channel, text});
  });
}

void voxcast_rig_get_status(const voxcast_rig* rig, voxcast_rig_status* status) {
  *status = rig->get_status();
}
