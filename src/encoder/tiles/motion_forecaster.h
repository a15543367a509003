#pragma once

#include <array>
#include <vector>

#include "core/time.h"
#include "encoder/tiles/floor_cells.h"

namespace voxcast {

// Tracks the bodies on a stage, as connected sets of columns. A walker crosses a tile's margin in
// the time that a plan takes to apply.
class MotionForecaster {
 public:
  void add_frame(ClusterTime capture_time, std::vector<FloorCell> cells);
  // Returns the last frame's cells, moved at the velocities of their bodies.
  std::vector<FloorCell> predict_cells(Duration lead) const;

 private:
  struct Body {
    double cell_count = 0;
    std::array<double, 2> center{}, velocity{};  // In cells, and in cells a second.
  };

  void find_bodies();
  void track_body(Body& body, const std::vector<Body>& previous_bodies, double elapsed_s) const;

  ClusterTime capture_time_;
  std::vector<FloorCell> cells_;
  std::vector<std::size_t> body_indices_;  // By cell.
  std::vector<Body> bodies_;
};

}  // namespace voxcast
