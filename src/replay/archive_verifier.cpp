#include "replay/archive_verifier.h"

#include <algorithm>

#include <fmt/format.h>
#include <tbb/parallel_for.h>

#include "archive/archive_routes.h"
#include "archive/replication/archive_peers.h"
#include "archive/storage/sealed_file.h"
#include "archive/supplement.h"
#include "archive/tiled_frame.h"
#include "codec/frame_decoder.h"
#include "control/membership_json.h"
#include "protocol/field_serialization.h"
#include "replay/gap_report.h"
#include "replay/supplement_index.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

constexpr std::size_t batch_segment_count = 16;
constexpr Duration node_exclusion_duration = 20s;

// Excludes the nodes that are silent, or whose disk is, which would cost timeouts for each segment.
class ResponsiveNodes {
 public:
  explicit ResponsiveNodes(ArchiveReader& reader) : reader_(reader) {}

  std::vector<NodeRecord> list_nodes(const SegmentKey& key) {
    if (nodes_.empty() || get_monotonic_time() >= next_probe_time_) {
      nodes_ = reader_.get_nodes();
      probe_nodes(reader_.get_nodes(), key);
      next_probe_time_ = get_monotonic_time() + node_exclusion_duration;
    }
    return nodes_;
  }

  // Returns those of candidates that answer, and excludes the others.
  std::vector<NodeRecord> probe_nodes(const std::vector<NodeRecord>& candidates,
                                      const SegmentKey& key) {
    const auto answers =
        reader_.call_nodes(candidates, {archive_routes::list_copies, serialize_fields(key)});
    std::vector<NodeRecord> responsive_nodes;
    for (std::size_t index = 0; index < answers.size(); ++index) {
      if (answers[index] || answers[index].error().code != ErrorCode::Unavailable) {
        responsive_nodes.push_back(candidates[index]);
      } else {
        std::erase(nodes_, candidates[index]);
      }
    }
    return responsive_nodes;
  }

 private:
  ArchiveReader& reader_;
  std::vector<NodeRecord> nodes_;
  TimePoint next_probe_time_;
};

// Returns the intact copies. If a holder lacks one or has a damaged commit record, asks the
// affected nodes for a repair.
std::vector<std::string> read_and_repair_copies(ArchiveReader& reader,
                                                ResponsiveNodes& responsive_nodes,
                                                const SegmentId& id,
                                                ArchiveVerification& verification) {
  const std::vector<NodeRecord> nodes = responsive_nodes.list_nodes(id.key);
  auto answers = reader.call_nodes(nodes, {archive_routes::read_segment, serialize_fields(id),
                                           archive_routes::transfer_timeout});
  std::vector<std::string> copies;
  std::vector<NodeRecord> nodes_with_copy;
  std::vector<NodeRecord> failed_nodes;
  std::set<NodeName> holders_without_copy = reader.list_holder_names(get_base_stage(id.key.stage));
  for (std::size_t index = 0; index < answers.size(); ++index) {
    if (answers[index] && compute_archive_hash(*answers[index]) == id.hash) {
      copies.push_back(std::move(*answers[index]));
      nodes_with_copy.push_back(nodes[index]);
    } else {
      failed_nodes.push_back(nodes[index]);
    }
  }
  answers = reader.call_nodes(
      nodes_with_copy,
      {archive_routes::is_commit_damaged, serialize_fields(id), archive_routes::transfer_timeout});
  for (std::size_t index = 0; index < answers.size(); ++index) {
    if (const auto is_damaged = parse_fields<bool>(answers[index]); is_damaged && *is_damaged) {
      failed_nodes.push_back(nodes_with_copy[index]);
    } else {
      holders_without_copy.erase(nodes_with_copy[index].name);
    }
  }
  if (!failed_nodes.empty()) failed_nodes = responsive_nodes.probe_nodes(failed_nodes, id.key);
  if (holders_without_copy.empty()) return copies;
  ++verification.under_replicated_segment_count;
  const HttpCall repair{archive_routes::repair_segment, serialize_fields(id.key),
                        archive_routes::transfer_timeout};
  verification.repaired_copy_count += std::ranges::count_if(reader.call_nodes(failed_nodes, repair),
                                                            &Result<std::string>::has_value);
  return copies;
}

void verify_supplements(ArchiveReader& reader, ResponsiveNodes& nodes,
                        const SupplementIndex& supplements, ArchiveVerification& verification) {
  for (const auto& [index, ids] : supplements.get_ids()) {
    for (const SegmentId& id : ids) {
      if (!read_and_repair_copies(reader, nodes, id, verification).empty()) continue;
      verification.failures.push_back(fmt::format(
          "stage {}, interval {}: no reachable archive node has a copy of its supplement",
          quote_text(get_base_stage(id.key.stage)), index));
    }
  }
}

struct FetchedSegment {
  SegmentKey key;
  Result<SegmentRecord> record;
  Result<Segment> segment;
  Segment completed_segment{};  // With what the supplements add.
};

Status verify_frames(const FetchedSegment& fetched) {
  const auto& [key, record, segment, completed_segment] = fetched;
  VOXCAST_RETURN_IF_ERROR(record);
  VOXCAST_RETURN_IF_ERROR(segment);
  if (!std::ranges::equal(make_frame_records(*segment), record->frames, {}, &FrameRecord::hash,
                          &FrameRecord::hash)) {
    return make_error(ErrorCode::Corrupt, "the frames do not have their reported hashes");
  }
  FrameDecoder decoder;
  PointCloud points;
  for (const TiledFrame& frame : join_tiles(completed_segment))
    VOXCAST_RETURN_IF_ERROR(decoder.decode(make_frame_units(frame, Form::Delta), points));
  return {};
}

// Verifies the segments on all cores, and empties batch.
void verify_batch(std::vector<FetchedSegment>& batch, std::vector<std::string>& failures) {
  std::vector<Status> statuses(batch.size());
  tbb::parallel_for(std::size_t{0}, batch.size(),
                    [&](std::size_t index) { statuses[index] = verify_frames(batch[index]); });
  for (std::size_t index = 0; index < batch.size(); ++index) {
    if (statuses[index]) continue;
    failures.push_back(fmt::format("stage {}, interval {}: {}", quote_text(batch[index].key.stage),
                                   batch[index].key.interval_index,
                                   statuses[index].error().message));
  }
  batch.clear();
}

}  // namespace

Result<ArchiveVerification> verify_archive(ArchiveReader& reader,
                                           const std::vector<ReplayRange>& ranges) {
  ResponsiveNodes nodes(reader);
  ArchiveVerification verification;
  std::vector<FetchedSegment> batch;
  const auto verify_segment = [&](const SupplementIndex& supplements,
                                  MediaLossCounter& loss_counter, const SegmentId& id) -> Status {
    const auto copies = read_and_repair_copies(reader, nodes, id, verification);
    if (copies.empty() && reader.is_segment_lost(id.key)) {
      const Error error = make_error(ErrorCode::NotFound, "no archive node has a copy");
      batch.push_back({id.key, error, error});
    } else {
      batch.push_back({id.key, reader.read_record(id),
                       copies.empty() ? reader.read_segment(id) : parse_segment(copies[0])});
    }
    auto& [key, record, segment, completed_segment] = batch.back();
    ++verification.segment_count;
    verification.frame_count += record ? record->frames.size() : 0;
    if (segment) {
      completed_segment = *segment;
      // The error is ignored here, since verify_supplements() reports an unreadable supplement.
      std::ignore = supplements.complete_segment(reader, completed_segment);
      verification.frame_count += completed_segment.frames.size() - segment->frames.size();
      verification.audio_packet_count += completed_segment.audio_packets.size();
      loss_counter.add_segment(completed_segment);
    }
    if (batch.size() == batch_segment_count) verify_batch(batch, verification.failures);
    return {};
  };
  for (const ReplayRange& range : ranges) {
    // The show is shorter than the selected offset.
    if (range.start_time >= range.end_time) continue;
    const auto gaps = reader.list_inner_gaps(range.get_intervals());
    VOXCAST_RETURN_IF_ERROR(gaps);
    const Result<StageHistory> history = reader.fetch_history(range.stage);
    VOXCAST_RETURN_IF_ERROR(history);
    std::ranges::move(history->remove_ended_intervals(*gaps),
                      std::back_inserter(verification.gaps));
    const Result<SupplementIndex> supplements = SupplementIndex::fetch(reader, range);
    VOXCAST_RETURN_IF_ERROR(supplements);
    MediaLossCounter loss_counter(reader, range, *history, true);
    const Status status = reader.visit_segments(
        range, std::bind_front(verify_segment, std::cref(*supplements), std::ref(loss_counter)));
    if (!status && status.error().code != ErrorCode::NotFound) return status.error();
    verify_supplements(reader, nodes, *supplements, verification);
    verification.add_loss(loss_counter.compute_loss());
  }
  if (verification.segment_count == 0) {
    return make_error(
        ErrorCode::NotFound,
        "the selected range has no recording" +
            (verification.gaps.empty() ? "" : ": " + describe_gaps(verification.gaps)));
  }
  verify_batch(batch, verification.failures);
  return verification;
}

}  // namespace voxcast
