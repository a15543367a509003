#include "node/roles/marker_tracker.h"

#include <algorithm>
#include <iterator>

namespace voxcast {
namespace {

// Tracking continues this long after a request. That exceeds the operator's timeout for another
// rig, which can delay the next request.
constexpr Duration request_lease = 10s;
constexpr std::size_t max_sighting_count = marker_count * (request_lease / marker_instant_interval);

}  // namespace

void MarkerTracker::add_image(ClusterTime capture_time, const RigImage& image) {
  collect_sightings();
  const auto current_image = std::make_shared<const RigImage>(image);
  if (previous_image_ && !search_.valid() &&
      encloses_marker_instant(previous_time_, capture_time)) {
    if (!detector_) detector_ = std::make_unique<MarkerDetector>();
    search_ = std::async(
        std::launch::async, [&detector = *detector_, first_time = previous_time_,
                             first_image = previous_image_, capture_time, current_image] {
          return find_sightings(detector, first_time, *first_image, capture_time, *current_image);
        });
  }
  previous_time_ = capture_time;
  previous_image_ = current_image;
}

MarkerReport MarkerTracker::answer_request(TimePoint now, const MarkerRequest& request) {
  collect_sightings();
  // A camera may have been moved since an earlier survey.
  if (!is_active(now)) {
    sightings_.clear();
    previous_image_.reset();
  }
  end_time_ = now + request_lease;
  MarkerReport report;
  if (!previous_image_) return report;
  report.focal_length_px = previous_image_->calibration.focal_x;
  std::ranges::copy_if(sightings_, std::back_inserter(report.sightings),
                       [&](const MarkerSighting& sighting) {
                         return sighting.instant_index >= request.first_instant_index;
                       });
  if (request.needs_surface_samples) report.surface_samples = sample_surface(*previous_image_);
  return report;
}

void MarkerTracker::collect_sightings() {
  if (!search_.valid() || search_.wait_for(0s) != std::future_status::ready) return;
  std::ranges::copy(search_.get(), std::back_inserter(sightings_));
  while (sightings_.size() > max_sighting_count) sightings_.pop_front();
}

}  // namespace voxcast
