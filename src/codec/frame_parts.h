#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/points.h"
#include "core/result.h"

// Threads that share no memory, such as a browser's workers, each decode a part of every frame with
// a FrameDecoder of their own. A part is some of the frame's slices.
namespace voxcast {

struct FramePart {
  int index = 0, count = 1;
};

// The points of one slice at one level. Which level fits the point budget depends on the slices of
// other parts, so a part has a run for each candidate, coarsest first.
struct PointRun {
  std::uint32_t slice_number = 0, slice_count = 1;  // Of the frame's output, tiles included.
  std::uint32_t part_index = 0;
  std::uint32_t offset = 0, point_count = 0;  // In DecodedPart::points.
  std::uint32_t max_end_offset = 0;           // In the frame's output, unless it is the coarsest.
};

struct DecodedPart {
  PointCloud points;  // Only grows, so that no frame clears it.
  std::vector<PointRun> runs;

  std::size_t count_points() const {
    return runs.empty() ? 0 : runs.back().offset + runs.back().point_count;
  }
};

// Takes the runs of all parts, and returns those whose concatenation is the output of
// FrameDecoder::decode. Fails if the parts disagree on who decodes a slice, which can happen
// between an error of one part and the next frame without delta forms.
Result<std::vector<PointRun>> select_point_runs(std::span<const PointRun> runs);

}  // namespace voxcast
