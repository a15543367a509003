#pragma once

#include "render/video_writer.h"
#include "replay/archive_export.h"

namespace voxcast {

// Renders what `replay export` would write for range, and fails where that would.
Result<RenderSummary> render_archive(ArchiveReader& reader, const ReplayRange& range,
                                     ExportOptions selection, const RenderOptions& options);

}  // namespace voxcast
