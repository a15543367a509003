#include "archive/report_follower.h"

#include <algorithm>

#include "archive/archive_routes.h"
#include "archive/show.h"
#include "protocol/field_serialization.h"

namespace voxcast {
namespace {

constexpr Duration poll_timeout = 2s;
// While a feed fails. Only the node that backfills an interval has it in its feed.
constexpr std::uint64_t polls_per_recovery = 100;
// More than the feeds of all nodes hold, so that no report is returned twice.
constexpr std::size_t max_remembered_report_count = 128 * ReportFeed::capacity;

IntervalRange make_range(const SegmentKey& key) {
  return {key.stage, key.interval_index, key.interval_index};
}

std::set<StageName> list_stage_names(const std::vector<Show>& shows) {
  std::set<StageName> stages;
  for (const Show& show : shows) stages.insert(show.stage);
  return stages;
}

}  // namespace

ReportFollower::ReportFollower(HttpClient& client, const std::vector<Address>& addresses)
    : client_(client), nodes_(client, addresses, Role::Archive) {
  for (const Address& address : addresses) feeds_.push_back({address});
}

void ReportFollower::add_node(const Address& address) {
  if (std::ranges::count(feeds_, address, &Feed::address) > 0) return;
  feeds_.push_back({address});
  nodes_.add_address(address);
  needs_recovery_ = true;
}

void ReportFollower::poll_reports(Callback callback) {
  callback_ = std::move(callback);
  if (++poll_count_ % polls_per_recovery == 0 && std::ranges::any_of(feeds_, &Feed::is_failing))
    needs_recovery_ = true;
  if (needs_recovery_ && !is_recovering_) start_recovery();
  if (needs_gap_listing_) start_gap_listing();
  for (Feed& feed : feeds_) {
    if (!std::exchange(feed.is_polling, true))
      tasks_.start_task(poll_feed(feed), [this](const Status& status) { finish_poll(status); });
  }
  if (feeds_.empty())
    finish_poll(make_error(ErrorCode::Unavailable, "the cluster has no archive node"));
}

Task<Status> ReportFollower::poll_feed(Feed& feed) {
  auto page = parse_fields<ReportPage>(
      co_await call_node(client_, feed.address, Role::Archive,
                         {archive_routes::poll_reports,
                          serialize_fields(feed.cursor.value_or(ReportCursor())), poll_timeout}));
  feed.is_polling = false;
  if (!std::exchange(feed.is_failing, !page) && !page) needs_recovery_ = true;
  VOXCAST_CO_RETURN_IF_ERROR(page);
  if (feed.cursor && !page->starts_at(*feed.cursor)) needs_recovery_ = true;
  feed.cursor = page->next_cursor;
  for (SegmentRecord& record : page->records) add_report(std::move(record));
  if (seen_reports_.empty() && !start_indexes_ && !is_recovering_) start_recovery();
  co_return Status();
}

void ReportFollower::finish_poll(const Status& status) {
  if (!callback_ || (!status && std::ranges::any_of(feeds_, &Feed::is_polling))) return;
  const Callback callback = std::exchange(callback_, nullptr);
  if (!status) return callback(status.error());
  callback(std::exchange(new_reports_, {}));
}

void ReportFollower::start_recovery() {
  needs_recovery_ = false;
  is_recovering_ = true;
  tasks_.start_task(recover_reports(), [this](const Status& status) {
    is_recovering_ = false;
    if (!status) needs_recovery_ = true;
  });
}

Task<Status> ReportFollower::recover_reports() {
  const auto shows = parse_fields<std::vector<Show>>(co_await nodes_.call_any_node(
      {archive_routes::list_shows, "", archive_routes::show_listing_timeout}));
  VOXCAST_CO_RETURN_IF_ERROR(shows);
  if (seen_reports_.empty() && !start_indexes_) {
    start_indexes_.emplace();
    for (const Show& show : *shows) (*start_indexes_)[show.stage] = show.last_interval_index + 1;
    co_return Status();
  }
  const std::set<StageName> stages = list_stage_names(*shows);
  for (const StageName& stage : stages)
    VOXCAST_CO_RETURN_IF_ERROR(co_await recover_stage_reports(stage));
  if (!has_gap_listing_) co_return Status();
  for (const StageName& stage : stages)
    VOXCAST_CO_RETURN_IF_ERROR(co_await recover_gap_reports(stage));
  co_return Status();
}

// Commits complete out of order, so any interval after the oldest remembered one may be missing.
Task<Status> ReportFollower::recover_stage_reports(StageName stage) {
  IntervalIndex first_index = start_indexes_ ? (*start_indexes_)[stage] : max_interval_index;
  if (!seen_reports_.empty()) first_index = std::min(first_index, seen_reports_.begin()->first + 1);
  SegmentKey next_key{std::move(stage), first_index};
  while (true) {
    const auto ids = parse_fields<std::vector<SegmentId>>(
        co_await nodes_.call_any_node({archive_routes::list_segments, serialize_fields(next_key)}));
    VOXCAST_CO_RETURN_IF_ERROR(ids);
    if (ids->empty()) co_return Status();
    for (const SegmentId& id : *ids) VOXCAST_CO_RETURN_IF_ERROR(co_await recover_report(id));
    next_key.interval_index = ids->back().key.interval_index + 1;
  }
}

void ReportFollower::start_gap_listing() {
  needs_gap_listing_ = false;
  tasks_.start_task(load_known_intervals(), [this](const Status& status) {
    has_gap_listing_ = static_cast<bool>(status);
    needs_gap_listing_ = !has_gap_listing_;
  });
}

Task<Status> ReportFollower::load_known_intervals() {
  const auto shows = parse_fields<std::vector<Show>>(co_await nodes_.call_any_node(
      {archive_routes::list_shows, "", archive_routes::show_listing_timeout}));
  VOXCAST_CO_RETURN_IF_ERROR(shows);
  for (const StageName& stage : list_stage_names(*shows)) {
    const IntervalRange range{stage, 0, max_interval_index - 1};
    const auto gaps = parse_fields<std::vector<IntervalRange>>(
        co_await nodes_.call_any_node({archive_routes::list_gaps, serialize_fields(range),
                                       archive_routes::show_listing_timeout}));
    VOXCAST_CO_RETURN_IF_ERROR(gaps);
    CoverageIndex unreported_intervals;
    for (const IntervalRange& gap : *gaps) {
      // The gaps include reported intervals that are lost, whose records no node can return.
      const auto ids = co_await list_range_segments(gap);
      VOXCAST_CO_RETURN_IF_ERROR(ids);
      unreported_intervals.add_range(gap);
      for (const SegmentId& id : *ids) unreported_intervals.remove_range(make_range(id.key));
    }
    for (const IntervalRange& reported_range : unreported_intervals.list_gaps(range))
      known_intervals_.add_range(reported_range);
  }
  co_return Status();
}

Task<Status> ReportFollower::recover_gap_reports(StageName stage) {
  const auto gaps = known_intervals_.list_gaps({std::move(stage), 0, max_interval_index - 1});
  for (const IntervalRange& gap : gaps) {
    const auto ids = co_await list_range_segments(gap);
    VOXCAST_CO_RETURN_IF_ERROR(ids);
    for (const SegmentId& id : *ids) VOXCAST_CO_RETURN_IF_ERROR(co_await recover_report(id));
  }
  co_return Status();
}

Task<Result<std::vector<SegmentId>>> ReportFollower::list_range_segments(IntervalRange range) {
  std::vector<SegmentId> range_ids;
  SegmentKey next_key{range.stage, range.first_interval_index};
  while (range.contains_interval(next_key.interval_index)) {
    const auto ids = parse_fields<std::vector<SegmentId>>(
        co_await nodes_.call_any_node({archive_routes::list_segments, serialize_fields(next_key)}));
    VOXCAST_CO_RETURN_IF_ERROR(ids);
    if (ids->empty()) break;
    for (const SegmentId& id : *ids) {
      if (range.contains_interval(id.key.interval_index)) range_ids.push_back(id);
    }
    next_key.interval_index = ids->back().key.interval_index + 1;
  }
  co_return range_ids;
}

Task<Status> ReportFollower::recover_report(SegmentId id) {
  if (seen_reports_.contains({id.key.interval_index, id.hash})) co_return Status();
  auto record = parse_fields<SegmentRecord>(
      co_await nodes_.call_any_node({archive_routes::read_record, serialize_fields(id)}));
  VOXCAST_CO_RETURN_IF_ERROR(record);
  add_report(std::move(*record));
  co_return Status();
}

void ReportFollower::add_report(SegmentRecord record) {
  known_intervals_.add_range(make_range(record.key));
  if (!seen_reports_.emplace(record.key.interval_index, record.hash).second) return;
  // A recovery would return a forgotten report again.
  while (!is_recovering_ && seen_reports_.size() > max_remembered_report_count) {
    seen_reports_.erase(seen_reports_.begin());
    start_indexes_.reset();
  }
  new_reports_.push_back(std::move(record));
}

}  // namespace voxcast
