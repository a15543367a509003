#include "node/roles/camera_rig.h"

#include <future>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "calibration/camera_validation.h"
#include "control/json_types.h"
#include "node/roles/rig_hosting.h"
#include "runtime/state_file.h"

namespace voxcast {
namespace {

constexpr const char* pose_file_name = "pose.json";
// A new pose raises the correction's version by this, beyond any version that an encoder may still
// propose for the previous pose.
constexpr std::uint32_t pose_change_version_step = 16;

// Returns false, and makes pose valid, if it is unknown.
bool replace_unknown_pose(std::array<float, 12>& pose) {
  if (pose != std::array<float, 12>{}) return true;
  pose = CameraCalibration().camera_to_stage;
  return false;
}

Result<std::optional<MarkerPose>> parse_pose(std::string_view text) {
  auto pose = convert_json(text, [](const nlohmann::json& json) {
    return json.is_null() ? std::nullopt : std::optional(json.get<MarkerPose>());
  });
  if (!pose || !*pose) return pose;
  VOXCAST_RETURN_IF_ERROR(validate_stage_pose((*pose)->camera_to_stage, "camera_to_stage"));
  constexpr float max_depth_error = 0.1F;
  if (std::abs((*pose)->depth_offset_m) <= max_depth_error &&
      std::abs((*pose)->depth_scale_error) <= max_depth_error)
    return pose;
  return make_error(
      ErrorCode::InvalidInput,
      fmt::format("depth_offset_m {:g} and depth_scale_error {:g} must be within {:g}",
                  (*pose)->depth_offset_m, (*pose)->depth_scale_error, max_depth_error));
}

}  // namespace

CameraRig::CameraRig(RoleHost& host, std::shared_ptr<AudioSource> audio_source)
    : host_(host), server_(make_rig_server(host, {.audio_source = std::move(audio_source)})) {
  restore_pose();
  Network& network = host.get_process().get_network();
  network.add_route(
      markers_route, {Role::Operator},
      [this](TimePoint now, const HttpRequest& request, const HttpResponder& respond) {
        const auto query = parse_json_value<MarkerRequest>(request.body);
        if (!query) return respond(make_http_response(query.error()));
        respond({.body = dump_json(marker_tracker_.answer_request(now, *query))});
      });
  network.add_route(marker_pose_route, {Role::Operator},
                    [this](TimePoint, const HttpRequest& request, const HttpResponder& respond) {
                      const Status status = store_pose(request.body);
                      respond(status ? HttpResponse() : make_http_response(status.error()));
                    });
}

void CameraRig::run_server() {
  host_.run_role(*server_, [this](TimePoint) { return describe_status(); });
  const std::scoped_lock lock(mutex_);
  exit_status_ = host_.get_process().get_exit_status();
}

Status CameraRig::publish_image(TimePoint capture_time, CameraCalibration calibration,
                                const std::uint16_t* depths, const Color* colors) {
  const bool has_pose = replace_unknown_pose(calibration.camera_to_stage);
  VOXCAST_RETURN_IF_ERROR(validate_camera(calibration));
  const std::size_t pixel_count = std::size_t{calibration.width} * calibration.height;
  return queue_image(capture_time,
                     make_rig_image(calibration, {depths, pixel_count}, {colors, pixel_count}),
                     has_pose);
}

Status CameraRig::publish_raw_images(TimePoint capture_time, RawCalibration calibration,
                                     const std::uint16_t* depths, const Color* colors) {
  const bool has_pose = replace_unknown_pose(calibration.depth_to_stage);
  const std::scoped_lock lock(rectifier_mutex_);
  if (!rectifier_ || rectifier_->get_calibration() != calibration) {
    Result<ImageRectifier> rectifier = ImageRectifier::create(calibration);
    VOXCAST_RETURN_IF_ERROR(rectifier);
    rectifier_ = *std::move(rectifier);
  }
  const auto count_pixels = [](const LensCalibration& lens) {
    return std::size_t{lens.width} * lens.height;
  };
  return queue_image(capture_time,
                     rectifier_->rectify_images({depths, count_pixels(calibration.depth)},
                                                {colors, count_pixels(calibration.color)}),
                     has_pose);
}

Status CameraRig::publish_cue(TimePoint capture_time, Cue cue) {
  constexpr Duration timeout = 1s;
  constexpr Duration max_distance = 1000h;  // Prevents an overflow; the server has the real limits.
  const ClockReading clocks = read_clocks();
  const TimePoint local_time = std::clamp(capture_time, clocks.system_time - max_distance,
                                          clocks.system_time + max_distance) +
                               clocks.get_offset();
  const auto outcome = std::make_shared<std::promise<Status>>();
  std::future<Status> future = outcome->get_future();
  host_.get_process().get_loop().post([this, local_time, outcome,
                                       cue = std::move(cue)](TimePoint now) mutable {
    cue.capture_time =
        server_->get_timebase().find_cluster_time(now).value_or(ClusterTime()) + (local_time - now);
    outcome->set_value(server_->publish_cue(now, cue));
  });
  if (future.wait_for(timeout) == std::future_status::ready) return future.get();
  const std::scoped_lock lock(mutex_);
  VOXCAST_RETURN_IF_ERROR(exit_status_);
  return make_error(ErrorCode::Timeout, "the rig's thread has not taken the cue within 1 s");
}

void CameraRig::set_driver_error(std::string message) {
  const std::scoped_lock lock(mutex_);
  if (message != driver_error_ && !message.empty()) spdlog::warn("{}", message);
  driver_error_ = std::move(message);
}

Status CameraRig::queue_image(TimePoint capture_time, Result<RigImage> image, bool has_pose) {
  VOXCAST_RETURN_IF_ERROR(image);
  const std::scoped_lock lock(mutex_);
  const ClockReading clocks = read_clocks();
  VOXCAST_RETURN_IF_ERROR(exit_status_);
  if (capture_time <= newest_capture_time_ || capture_time > clocks.system_time) {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("capture_time_us {} must exceed the previous one and be at "
                                  "most voxcast_get_time_us(), {}",
                                  capture_time.time_since_epoch().count(),
                                  clocks.system_time.time_since_epoch().count()));
  }
  if (!pending_image_)
    host_.get_process().get_loop().post([this](TimePoint) { send_pending_image(); });
  newest_capture_time_ = capture_time;
  pending_image_ = {time_converter_.convert_time(clocks, capture_time), *std::move(image),
                    has_pose};
  return {};
}

void CameraRig::send_pending_image() {
  std::unique_lock lock(mutex_);
  auto [capture_time, image, has_pose] = *std::exchange(pending_image_, std::nullopt);
  lock.unlock();
  const TimePoint now = get_monotonic_time();
  const Timebase& timebase = server_->get_timebase();
  if (marker_tracker_.is_active(now) && timebase.is_synchronized())
    marker_tracker_.add_image(timebase.get_cluster_time(now) - (now - capture_time), image);
  has_driver_pose_ = has_pose;
  if (marker_pose_) image.calibration.camera_to_stage = marker_pose_->camera_to_stage;
  if (marker_pose_ || has_pose) server_->publish_camera_image(now, capture_time, image);
}

void CameraRig::restore_pose() {
  const Result<StateFile> file =
      read_state_file(host_.get_process().get_data_directory() / pose_file_name);
  const Result<std::optional<MarkerPose>> pose = file ? parse_pose(file->contents) : file.error();
  if (pose) marker_pose_ = *pose;
  if (!pose && pose.error().code != ErrorCode::NotFound)
    spdlog::warn("{}: {}", pose_file_name, pose.error().message);
}

// Blocks until the pose is on disk, so that the operator sees a failure. The stage is not live
// then.
Status CameraRig::store_pose(const std::string& text) {
  const Result<std::optional<MarkerPose>> pose = parse_pose(text);
  VOXCAST_RETURN_IF_ERROR(pose);
  VOXCAST_RETURN_IF_ERROR(
      write_state_file(host_.get_process().get_data_directory() / pose_file_name, text));
  marker_pose_ = *pose;
  ImageCorrector& corrector = server_->get_corrector();
  const MarkerPose depth_errors = marker_pose_.value_or(MarkerPose());
  RigCorrection correction =
      make_depth_correction(depth_errors.depth_offset_m, depth_errors.depth_scale_error);
  correction.log_color_gains = corrector.get_correction().log_color_gains;
  correction.version = corrector.get_correction().version + pose_change_version_step;
  corrector.adopt_correction(correction);
  return {};
}

nlohmann::json CameraRig::describe_status() {
  nlohmann::json status = describe_rig(*server_);
  const bool has_pose = marker_pose_ || has_driver_pose_;
  status["pose"] = marker_pose_ ? "markers" : has_pose ? "driver" : "none";
  if (!has_pose)
    status["error"] = "the camera has no pose; run `voxcast stage calibrate STAGE --markers`";
  const std::scoped_lock lock(mutex_);
  if (!driver_error_.empty()) status["error"] = driver_error_;
  return status;
}

}  // namespace voxcast
