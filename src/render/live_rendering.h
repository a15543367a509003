#pragma once

#include <atomic>

#include "client/native/viewer.h"
#include "render/video_writer.h"

namespace voxcast {

// Renders what viewer plays, from its first frame until duration has passed, the show has ended or
// is_stop_requested is set. While the stage is off air, the video shows it empty.
Result<RenderSummary> render_live_stage(Viewer& viewer, const RenderOptions& options,
                                        Duration duration,
                                        const std::atomic<bool>& is_stop_requested);

}  // namespace voxcast
