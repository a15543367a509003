#pragma once

#include <deque>
#include <future>
#include <memory>

#include "node/roles/marker_json.h"

namespace voxcast {

// Looks for the marker board in a camera's images, on another thread, while an operator asks for
// it.
class MarkerTracker {
 public:
  bool is_active(TimePoint now) const { return now < end_time_; }
  // Call it while is_active(). An instant is skipped if the previous one is still being searched.
  void add_image(ClusterTime capture_time, const RigImage& image);
  MarkerReport answer_request(TimePoint now, const MarkerRequest& request);

 private:
  void collect_sightings();

  TimePoint end_time_ = TimePoint::min();
  ClusterTime previous_time_;
  std::shared_ptr<const RigImage> previous_image_;
  std::deque<MarkerSighting> sightings_;
  std::unique_ptr<MarkerDetector> detector_;
  std::future<std::vector<MarkerSighting>> search_;  // After detector_, which it uses.
};

}  // namespace voxcast
