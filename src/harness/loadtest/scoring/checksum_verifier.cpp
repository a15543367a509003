#include "harness/loadtest/scoring/checksum_verifier.h"

#include <tbb/parallel_for_each.h>

#include "codec/frame_decoder.h"
#include "harness/loadtest/viewers/decoders.h"

namespace voxcast {
namespace {

std::optional<std::uint64_t> compute_expected_checksum(const FrameUnits& frame) {
  thread_local FrameDecoder decoder;
  thread_local PointCloud points;
  if (!decoder.decode(frame, points)) return std::nullopt;
  return compute_point_checksum(points);
}

}  // namespace

ChecksumVerifier::ChecksumVerifier(const StreamRecording& recording,
                                   std::span<const ViewerRecord> viewers) {
  for (const ViewerRecord& viewer : viewers) {
    for (const DisplayRecord& frame : viewer.frames.decode_records()) {
      if (!frame.checksum) continue;
      if (!recording.has_layers_of(frame)) {
        ++unverified_frame_count_;
        continue;
      }
      expected_checksums_.try_emplace(make_key(frame));
      ++verified_frame_count_;
    }
  }
  tbb::parallel_for_each(expected_checksums_, [&](auto& entry) {
    const auto& [frame_id, slices, point_budget, depths, tiles] = entry.first;
    const Result<FrameLayers> layers = recording.read_layers(*recording.find_frame(frame_id));
    if (!layers) return;
    FrameUnits frame = make_frame_units(*layers, Form::Key, slices);
    frame.point_budget = point_budget;
    frame.upsampling_depths = depths;
    std::vector<FrameLayers> tile_layers;
    for (const DecodedTile& tile : tiles) {
      Result<FrameLayers> recorded = recording.read_layers(*recording.find_frame(tile.frame_id));
      if (!recorded) return;
      frame.tiles.push_back(
          make_frame_units(tile_layers.emplace_back(std::move(*recorded)), Form::Key, tile.slices));
      frame.tiles.back().upsampling_depths = tile.upsampling_depths;
    }
    entry.second = compute_expected_checksum(frame);
  });
}

bool ChecksumVerifier::is_checksum_correct(const DisplayRecord& frame) const {
  const auto expected = expected_checksums_.find(make_key(frame));
  return expected == expected_checksums_.end() || expected->second == frame.checksum;
}

}  // namespace voxcast
