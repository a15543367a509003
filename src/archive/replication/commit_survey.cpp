#include "archive/replication/commit_survey.h"

#include <algorithm>

#include <fmt/core.h>

#include "archive/archive_routes.h"
#include "protocol/field_serialization.h"

namespace voxcast {

Task<CommitSurvey> CommitSurvey::ask_nodes(ArchivePeers& peers, SegmentKey bucket_key,
                                           std::set<IntervalIndex> indexes) {
  const HttpCall call{archive_routes::list_commits, serialize_fields(bucket_key),
                      archive_routes::transfer_timeout};
  CommitSurvey survey;
  for (const bool waits_for_all_nodes : {false, true}) {
    const Quorum quorum = waits_for_all_nodes ? Quorum{archive_quorum_size, 1s} : holder_quorum;
    const auto answers =
        co_await peers.call_peers(peers.rank_peers(bucket_key.stage), call, quorum);
    survey = {};
    for (const Result<std::string>& answer : answers) {
      const auto ids = parse_fields<std::vector<SegmentId>>(answer);
      if (!ids) {
        ++survey.unresponsive_count_;
        continue;
      }
      for (const SegmentId& id : *ids) survey.hashes_[id.key.interval_index].insert(id.hash);
    }
    if (std::ranges::all_of(indexes, [&](IntervalIndex index) {
          return survey.find_quorum_hash(index).has_value();
        }))
      break;
  }
  co_return survey;
}

Result<std::optional<std::uint64_t>> CommitSurvey::select_hash(IntervalIndex index) const {
  const std::optional<std::uint64_t> quorum_hash = find_quorum_hash(index);
  if (quorum_hash || (!hashes_.contains(index) && unresponsive_count_ == 0)) return quorum_hash;
  if (hashes_.contains(index)) {
    // The second record of a reported segment may have been on a lost disk.
    const std::multiset<std::uint64_t>& hashes = hashes_.at(index);
    const std::size_t other_record_count = hashes.size() > 1 ? 1 : 0;
    if (other_record_count + unresponsive_count_ < archive_quorum_size)
      return std::optional(*hashes.begin());
  }
  return make_error(
      ErrorCode::Unavailable,
      fmt::format("waiting for the commit records of interval {} from {} archive nodes", index,
                  unresponsive_count_));
}

std::optional<std::uint64_t> CommitSurvey::find_quorum_hash(IntervalIndex index) const {
  if (!hashes_.contains(index)) return std::nullopt;
  const std::multiset<std::uint64_t>& hashes = hashes_.at(index);
  const std::uint64_t best_hash =
      std::ranges::max(hashes, {}, [&](std::uint64_t hash) { return hashes.count(hash); });
  return hashes.count(best_hash) >= archive_quorum_size ? std::optional(best_hash) : std::nullopt;
}

}  // namespace voxcast
