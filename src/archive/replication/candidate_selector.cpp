#include "archive/replication/candidate_selector.h"

#include <algorithm>

#include <fmt/core.h>

#include "archive/archive_routes.h"
#include "archive/segment_cutter.h"
#include "archive/segment_merger.h"
#include "archive/supplement.h"
#include "protocol/field_serialization.h"

namespace voxcast {
namespace {

// Longer than a commit normally takes, so that only one holder does the writes.
constexpr Duration turn_duration = 300ms;
// For the survey of an incomplete interval. It spans two TCP retransmissions.
constexpr Duration survey_timeout = 800ms;
// A spool's segment has both forms, and shares the venue's uplink with the show. The timeout
// doubles after each failure, so that a slow uplink completes the read in the end.
constexpr Duration initial_spool_read_timeout = 20s;
constexpr Duration max_spool_read_timeout = 160s;
// A selection remains if this node never sees its report. Without it, a release is only later.
constexpr std::size_t max_selection_count = 4096;
// Bounds the memory of a backfill: the spools of 20 tiles hold about 70 MB for each interval.
constexpr int max_tile_fetch_count = 4;

}  // namespace

void CandidateSelector::set_membership(const Membership& membership) {
  for (const StageRecord& stage : membership.stages)
    frame_rates_hz_[stage.name] = stage.frame_rate_hz;
}

Task<Duration> CandidateSelector::compute_commit_delay(SegmentKey key) {
  const Survey survey = co_await survey_nodes(key, {}, holder_quorum);
  const auto complete_offer = std::ranges::find_if(survey.offers, [&](const Offer& offer) {
    return offer.summary.is_complete(get_frame_interval(key.stage));
  });
  const bool is_complete = complete_offer != survey.offers.end();
  if (is_complete) record_selection(complete_offer->summary, survey.offers);
  const auto own_offer = std::ranges::find(survey.offers, peers_.get_own_name(),
                                           [](const Offer& offer) { return offer.node.name; });
  co_return (own_offer - survey.offers.begin()) *
      (is_complete ? turn_duration : turn_duration + survey_timeout);
}

Task<Result<SegmentId>> CandidateSelector::select_segment(SegmentKey key) {
  const Duration frame_interval = get_frame_interval(key.stage);
  Survey survey;
  for (const bool asks_all_nodes : {false, true}) {
    if (asks_all_nodes) {
      survey = co_await survey_nodes(key, spools_.get_encoders(), {1, survey_timeout});
    } else {
      survey = co_await survey_nodes(key, {}, holder_quorum);
    }
    if (survey.holder_answer_count < archive_quorum_size)
      co_return make_error(ErrorCode::Unavailable, "fewer than two archive nodes answer");
    std::ranges::stable_sort(survey.offers, std::greater(), [&](const Offer& offer) {
      return std::tuple(offer.node.role == Role::Archive, offer.summary.is_committed,
                        get_completeness(offer.summary.record));
    });
    if (survey.offers.empty() || survey.offers[0].node.role != Role::Archive) continue;
    const SegmentSummary& best = survey.offers[0].summary;
    if (is_supplement_stage(key.stage)) co_return best.record.get_id();
    if (best.is_committed || best.is_complete(frame_interval))
      co_return record_selection(best, survey.offers);
  }
  if (survey.unresponsive_source_name && should_wait_for_source(key, survey.offers)) {
    co_return make_error(
        ErrorCode::Unavailable,
        fmt::format("waiting for {0}, which may hold more of interval {1}; if it is "
                    "lost, run `voxcast node remove {0}`",
                    *survey.unresponsive_source_name, key.interval_index));
  }
  const auto has_base_media = [](const Offer& offer) { return offer.summary.has_base_media(); };
  if (!survey.offers.empty() && !is_supplement_stage(key.stage) &&
      std::ranges::none_of(survey.offers, has_base_media))
    co_return discard_frameless_tiles(key, survey);
  std::vector<Offer> needed_offers;
  for (const Offer& offer : survey.offers) {
    const auto contains_offer = [&](const Offer& other) {
      return other.summary.contains_recording(offer.summary, frame_interval);
    };
    if (std::ranges::none_of(needed_offers, contains_offer)) needed_offers.push_back(offer);
  }
  if (needed_offers.size() == 1 && needed_offers[0].node.role == Role::Archive)
    co_return record_selection(needed_offers[0].summary, survey.offers);
  // A spool without further frames still has the key forms that follow another stream's frame.
  const auto is_base_spool = [&](const Offer& offer) {
    return offer.node.role == Role::Encoder && has_base_media(offer);
  };
  std::erase_if(needed_offers, is_base_spool);
  std::ranges::copy_if(survey.offers, std::back_inserter(needed_offers), is_base_spool);
  co_return co_await merge_offers(key, std::move(needed_offers), std::move(survey.offers));
}

// Tiles cannot be displayed without the base stream, and reporting them would hide a gap.
Error CandidateSelector::discard_frameless_tiles(const SegmentKey& key, const Survey& survey) {
  const bool has_every_answer = survey.spool_answer_count == spools_.get_encoders().size();
  for (const Offer& offer : survey.offers) {
    if (has_every_answer && offer.node.role == Role::Encoder)
      spools_.release_segment(offer.node, key);
  }
  return make_error(
      has_every_answer ? ErrorCode::NotFound : ErrorCode::Unavailable,
      fmt::format("the spools that answer hold only tiles of interval {}", key.interval_index));
}

SegmentId CandidateSelector::record_selection(const SegmentSummary& selected,
                                              const std::vector<Offer>& offers) {
  // The summary of a committed segment does not describe its audio.
  if (selected.is_committed) return selected.record.get_id();
  const SegmentKey& key = selected.record.key;
  const Duration frame_interval = get_frame_interval(key.stage);
  Selection selection{selected.record.hash};
  if (selected.is_complete(frame_interval)) {
    for (const NodeRecord& encoder : spools_.get_encoders()) {
      if (spools_.is_source(encoder.name, key.stage)) selection.encoder_names.insert(encoder.name);
    }
  }
  for (const auto& [node, summary] : offers) {
    if (node.role == Role::Encoder && selected.contains_recording(summary, frame_interval))
      selection.encoder_names.insert(node.name);
  }
  if (selections_.size() >= max_selection_count) selections_.clear();
  selections_[key] = std::move(selection);
  return selected.record.get_id();
}

void CandidateSelector::handle_commit(const SegmentId& id) {
  if (committed_hashes_.size() >= max_selection_count) committed_hashes_.clear();
  committed_hashes_[id.key] = id.hash;
}

void CandidateSelector::handle_report(const SegmentId& id) {
  spool_read_timeouts_.erase(id.key);
  const auto selection = selections_.extract(id.key);
  const auto committed = committed_hashes_.extract(id.key);
  if (selection.empty() || selection.mapped().hash != id.hash) return;
  // Otherwise only the manifest, which a control node serves, says that the segment is stored.
  if (committed.empty() || committed.mapped() != id.hash) return;
  for (const NodeRecord& encoder : spools_.get_encoders()) {
    if (selection.mapped().encoder_names.contains(encoder.name))
      spools_.release_segment(encoder, id.key);
  }
}

Duration CandidateSelector::get_frame_interval(const StageName& stage) const {
  const auto rate = frame_rates_hz_.find(stage);
  return from_seconds(1 /
                      (rate == frame_rates_hz_.end() ? StageRecord().frame_rate_hz : rate->second));
}

Task<CandidateSelector::Survey> CandidateSelector::survey_nodes(SegmentKey key,
                                                                std::vector<NodeRecord> encoders,
                                                                Quorum quorum) {
  std::vector<NodeRecord> nodes = peers_.get_holders(key.stage);
  std::vector<Task<Result<std::string>>> calls;
  for (const NodeRecord& holder : nodes)
    calls.push_back(
        peers_.call_peer(holder, {archive_routes::find_candidate, serialize_fields(key)}));
  for (const NodeRecord& encoder : encoders) {
    nodes.push_back(encoder);
    calls.push_back(
        spools_.call_spool(encoder, {spool_routes::find_segment, serialize_fields(key)}));
  }
  const auto answers = co_await gather_results(timer_, std::move(calls), quorum);
  Survey survey;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const NodeRecord& node = nodes[index];
    const auto summary = parse_fields<std::optional<SegmentSummary>>(answers[index]);
    if (summary && summary->has_value()) survey.offers.push_back({node, **summary});
    if (summary && node.role == Role::Archive) ++survey.holder_answer_count;
    if (summary && node.role == Role::Encoder) ++survey.spool_answer_count;
    if (!summary && node.role == Role::Encoder && spools_.may_hold_stage(node.name, key.stage))
      survey.unresponsive_source_name = node.name;
  }
  co_return survey;
}

// Returns false if offers show that an unresponsive encoder was not the only source of any media,
// or that the stage had tiles. A report lists the frames that lack a tile.
bool CandidateSelector::should_wait_for_source(const SegmentKey& key,
                                               const std::vector<Offer>& offers) const {
  const Duration frame_interval = get_frame_interval(key.stage);
  SegmentSummary recorded{{key}}, spooled{{key}};
  for (const auto& [node, summary] : offers)
    (node.role == Role::Archive ? recorded : spooled).add_recording(summary, frame_interval);
  const bool has_tiles =
      std::ranges::any_of(offers, [](const Offer& offer) { return !offer.summary.tiles.empty(); });
  const bool was_subscribed =
      recorded.is_continuous(frame_interval) ||
      (spooled.has_base_media() && recorded.contains_recording(spooled, frame_interval, 1));
  const bool has_primary_spool =
      spooled.is_continuous(frame_interval) &&
      (has_tiles || std::ranges::any_of(spooled.record.frames, [](const FrameRecord& frame) {
         return frame.layer_count > 1;
       }));
  return !was_subscribed && !has_primary_spool;
}

Task<Result<SegmentId>> CandidateSelector::merge_offers(SegmentKey key, std::vector<Offer> offers,
                                                        std::vector<Offer> all_offers) {
  Result<std::vector<Segment>> recordings = co_await fetch_offers(key, offers);
  VOXCAST_CO_RETURN_IF_ERROR(recordings);
  if (recordings->empty()) {
    co_return make_error(ErrorCode::NotFound,
                         fmt::format("no node has a recording of interval {}", key.interval_index));
  }
  auto merge = [recordings = std::move(*recordings), interval = get_frame_interval(key.stage)] {
    return serialize_segment(merge_segments(recordings, interval));
  };
  SerializedSegment merged = co_await jobs_.run_job(std::move(merge));
  // Without a spool's key forms, an inserted frame cuts the delta forms after it off their
  // reference.
  const auto& [best_node, best] = offers[0];
  if (best_node.role == Role::Archive && merged.record.count_layers() < best.record.count_layers())
    co_return record_selection(best, all_offers);
  const SegmentId id = record_selection(summarize_segment(merged), all_offers);
  replica_.add_candidate(std::move(merged));
  co_return id;
}

Task<Result<Segment>> CandidateSelector::read_supplement(NodeRecord encoder, SegmentKey key,
                                                         SegmentSummary reported) {
  Result<Segment> segment = co_await fetch_offer({encoder, {{key}}});
  if (!segment || segment->tiles.empty()) co_return segment;
  Survey survey = co_await survey_nodes(key, spools_.get_encoders(), {1, survey_timeout});
  std::erase_if(survey.offers, [&](const Offer& offer) {
    return offer.node.role != Role::Encoder || offer.node.name == encoder.name ||
           offer.summary.tiles.empty() ||
           reported.contains_recording(offer.summary, get_frame_interval(key.stage));
  });
  const Result<std::vector<Segment>> others = co_await fetch_offers(key, survey.offers);
  VOXCAST_CO_RETURN_IF_ERROR(others);
  SegmentCutter cutter(key.stage);
  cutter.add_segment(*segment);
  for (const Segment& other : *others) cutter.add_segment({.tiles = other.tiles});
  std::vector<Segment> segments = cutter.cut_segments_with_both_forms(key.interval_index);
  co_return segments.empty() ? std::move(*segment) : std::move(segments.back());
}

// Fetches the segments of offers concurrently, and returns them in the order of offers.
Task<Result<std::vector<Segment>>> CandidateSelector::fetch_offers(SegmentKey key,
                                                                   std::vector<Offer> offers) {
  const bool has_tiles =
      std::ranges::any_of(offers, [](const Offer& offer) { return !offer.summary.tiles.empty(); });
  if (has_tiles && tile_fetch_count_ == max_tile_fetch_count) {
    co_return make_error(
        ErrorCode::Unavailable,
        fmt::format("the tiles of {} other intervals are being fetched", max_tile_fetch_count));
  }
  std::vector<Task<Result<Segment>>> fetches;
  fetches.reserve(offers.size());
  for (const Offer& offer : offers) fetches.push_back(fetch_offer(offer));
  tile_fetch_count_ += has_tiles;
  std::vector<Result<Segment>> segments = co_await gather_results(timer_, std::move(fetches));
  tile_fetch_count_ -= has_tiles;
  std::vector<Segment> recordings;
  for (Result<Segment>& segment : segments) {
    if (!segment) co_return make_error(ErrorCode::Unavailable, segment.error().message);
    if (segment->key == key) recordings.push_back(std::move(*segment));
  }
  co_return recordings;
}

Task<Result<Segment>> CandidateSelector::fetch_offer(Offer offer) {
  const SegmentId id = offer.summary.record.get_id();
  Result<std::string> contents = std::string();
  if (offer.node.role == Role::Archive) {
    contents = co_await peers_.call_peer(
        offer.node,
        {archive_routes::read_segment, serialize_fields(id), archive_routes::transfer_timeout});
  } else {
    contents = co_await read_spooled_segment(offer.node, id.key);
  }
  VOXCAST_CO_RETURN_IF_ERROR(contents);
  auto parse = [contents = std::move(*contents)] { return parse_segment(contents); };
  co_return co_await jobs_.run_job(std::move(parse));
}

Task<Result<std::string>> CandidateSelector::read_spooled_segment(NodeRecord encoder,
                                                                  SegmentKey key) {
  const Duration timeout = spool_read_timeouts_.contains(key) ? spool_read_timeouts_.at(key)
                                                              : initial_spool_read_timeout;
  Result<std::string> contents = co_await spools_.call_spool(
      encoder, {spool_routes::read_segment, serialize_fields(key), timeout});
  if (!contents) spool_read_timeouts_[key] = std::min(2 * timeout, max_spool_read_timeout);
  co_return contents;
}

}  // namespace voxcast
