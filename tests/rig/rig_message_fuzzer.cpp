#include "calibration/background_model.h"
#include "calibration/rig_calibrator.h"
#include "fusion/frame_fuser.h"
#include "rig/image_subsampling.h"
#include "rig/rig_messages.h"

// Any image that parses must also be safe to fuse and compare, whatever its calibration.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  voxcast::parse_rig_audio_message({data, size});
  if (const auto request = voxcast::parse_rig_subscribe_message({data, size})) {
    std::vector<voxcast::FloorArea> areas;
    for (const voxcast::ImageCrop& crop : request->crops) areas.push_back(crop.area);
    voxcast::RigImage image{.calibration = {.width = 1, .height = 1}};
    image.append_sample(0, 0, 1000, {});
    voxcast::ImageCropper().crop_image(image, areas);
  }
  voxcast::parse_rig_heartbeat_message({data, size});
  const auto message = voxcast::parse_rig_image_message({data, size});
  if (!message) return 0;
  const auto image = voxcast::parse_rig_image(message->serialized_image);
  if (!image) return 0;
  voxcast::subsample_rig_image(*image, image->depths.size() * 2 / 3);
  voxcast::ImageCropper().crop_image(*image, std::array{voxcast::FloorArea{{-1, -1}, {1, 1}}});
  voxcast::crop_to_volume(*image, {4, 4, 3});
  voxcast::RigCalibrator().add_frame(
      std::vector<voxcast::CalibrationView>{{"a", &*image}, {"b", &*image}});
  voxcast::FrameFuser fuser;
  for (int frame_index = 0; frame_index < 2; ++frame_index) fuser.fuse_images({&*image, 1});
  return 0;
}
