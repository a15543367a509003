#include "viewing/viewing_report.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <iterator>
#include <map>
#include <variant>

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "viewing/csv_writer.h"

namespace voxcast {
namespace {

using Json = nlohmann::json;
using Records = std::span<const ViewingRecord>;

// The longest time between the last record on a failed relay and the first on the next relay.
constexpr Duration max_failover_gap = 5s;
constexpr std::int64_t max_audience_sample_count = 360;
constexpr std::array<std::string_view, 10> end_names = {
    "none",           "left",           "silent",        "moved",        "show_ended",
    "ticket_expired", "ticket_revoked", "ticket_in_use", "refused_full", "refused_too_far"};

struct Usage {
  std::uint64_t sent_size = 0;
  PlaybackTotals playback;
  std::uint64_t live_frame_count = 0;  // Only these have an age.

  void add_record(const ViewingRecord& record) {
    sent_size += record.sent_size;
    playback.add_totals(record.playback);
    if (!record.is_time_shifted) live_frame_count += record.playback.frame_count;
  }
};

auto get_viewing_key(const ViewingRecord& record) {
  return std::tie(record.ticket_id, record.show, record.viewer_id);
}

std::int64_t count_seconds(ClusterTime time) {
  return std::chrono::floor<std::chrono::seconds>(time.time_since_epoch()).count();
}

std::string format_time(ClusterTime time) {
  return fmt::format("{:%FT%T}Z", fmt::gmtime(static_cast<std::time_t>(count_seconds(time))));
}

// Returns null if divisor is 0.
CsvValue divide_counts(std::uint64_t dividend, std::uint64_t divisor, double resolution) {
  if (divisor == 0) return nullptr;
  const double quotient = static_cast<double>(dividend) / static_cast<double>(divisor);
  return std::round(quotient * resolution) / resolution;
}

// The members of a JSON object, or the columns of a CSV row.
using Fields = std::vector<std::pair<const char*, CsvValue>>;

void add_usage_fields(Fields& fields, const Usage& usage) {
  const PlaybackTotals& playback = usage.playback;
  fields.insert(
      fields.end(),
      {{"sent_bytes", usage.sent_size},
       {"watched_seconds", playback.watched_second_count},
       {"good_seconds", playback.good_second_count},
       {"good_second_fraction",
        divide_counts(playback.good_second_count, playback.watched_second_count, 1e6)},
       {"freeze_count", playback.freeze_count},
       {"frozen_seconds", divide_counts(playback.frozen_ms, 1000, 1e3)},
       {"longest_freeze_seconds", divide_counts(playback.longest_freeze_ms, 1000, 1e3)},
       {"mean_layer_count", divide_counts(playback.layer_sum, playback.frame_count, 1e2)},
       {"mean_full_layer_count", divide_counts(playback.full_layer_sum, playback.frame_count, 1e2)},
       {"mean_age_ms", divide_counts(playback.age_sum_ms, usage.live_frame_count, 1e1)},
       {"mean_mbps",
        divide_counts(8 * usage.sent_size, 1'000'000 * playback.watched_second_count, 1e3)}});
}

Json convert_fields(const Fields& fields) {
  Json object = Json::object();
  for (const auto& [name, value] : fields)
    std::visit([&, name = name](const auto& member) { object[name] = member; }, value);
  return object;
}

Json describe_usage(Fields fields, const Usage& usage) {
  add_usage_fields(fields, usage);
  return convert_fields(fields);
}

Usage sum_usage(Records records) {
  Usage usage;
  for (const ViewingRecord& record : records) usage.add_record(record);
  return usage;
}

// Returns the records of each viewing, in the order of the viewings' start times.
std::vector<Records> split_viewings(Records records) {
  std::vector<Records> viewings;
  while (!records.empty()) {
    const auto end = std::ranges::find_if(records, [&](const ViewingRecord& record) {
      return get_viewing_key(record) != get_viewing_key(records.front());
    });
    viewings.emplace_back(records.begin(), end);
    records = {end, records.end()};
  }
  std::ranges::stable_sort(viewings, {}, [](Records viewing) { return viewing[0].start_time; });
  return viewings;
}

// Returns the end of the record that best explains the viewing's end. The latest record may not: a
// viewer closes its other sessions after a denial, and a trial of another relay can end last.
ViewingEnd find_viewing_end(Records viewing) {
  return std::ranges::max(viewing, {},
                          [](const ViewingRecord& record) {
                            const bool is_denial =
                                record.end >= ViewingEnd::TicketExpired && !is_refusal(record.end);
                            return std::tuple(
                                !is_refusal(record.end), record.end != ViewingEnd::Moved,
                                record.end_time + (is_denial ? max_failover_gap : 0us));
                          })
      .end;
}

Fields list_viewing_fields(Records viewing, const std::vector<StoredShow>& shows) {
  const ViewingRecord& first = viewing.front();
  const auto show = std::ranges::find(shows, first.show, &StoredShow::key);
  const std::int64_t show_id =
      get_show_id(show != shows.end() ? *show : StoredShow{first.show, first.start_time, {}});
  Fields fields = {
      {"ticket_id", first.ticket_id},
      {"viewer_id", fmt::format("v{:016x}", first.viewer_id)},
      {"is_crew", first.is_crew},
      {"stage", first.show.stage},
      {"show_id", static_cast<std::uint64_t>(show_id)},
      {"start_time", format_time(first.start_time)},
      {"end_time", format_time(std::ranges::max(viewing, {}, &ViewingRecord::end_time).end_time)},
      {"end_cause", std::string(end_names[static_cast<std::size_t>(find_viewing_end(viewing))])}};
  add_usage_fields(fields, sum_usage(viewing));
  return fields;
}

std::string join_distinct(Records viewing, std::string ViewingRecord::* member) {
  std::vector<std::string_view> names;
  for (const ViewingRecord& record : viewing) {
    if (std::ranges::count(names, record.*member) == 0) names.emplace_back(record.*member);
  }
  return fmt::format("{}", fmt::join(names, " "));
}

// Returns each arrival as 1 and each departure as -1, sorted by time. The list ends with the last
// live viewer, if there was one, so that later time-shifted viewers do not stretch the time axis.
std::vector<std::pair<ClusterTime, int>> list_audience_changes(
    const std::vector<Records>& viewings) {
  std::vector<std::pair<ClusterTime, int>> changes;
  std::optional<ClusterTime> last_live_time;
  for (const Records viewing : viewings) {
    for (const ViewingRecord& record : viewing) {
      const ClusterTime end_time = record.end_time + 1us;
      if (!record.is_time_shifted)
        last_live_time = std::max(last_live_time.value_or(end_time), end_time);
      if (&record != viewing.data() &&
          record.start_time <= changes.back().first + max_failover_gap) {
        changes.back().first = std::max(changes.back().first, end_time);
      } else {
        changes.insert(changes.end(), {{record.start_time, 1}, {end_time, -1}});
      }
    }
  }
  std::ranges::sort(changes);
  if (last_live_time)
    std::erase_if(changes, [&](const auto& change) { return change.first > *last_live_time; });
  return changes;
}

void add_audience(Json& summary, const std::vector<Records>& viewings) {
  const auto changes = list_audience_changes(viewings);
  Json samples = Json::array();
  int peak_count = 0;
  std::chrono::seconds interval = 1s;
  if (!changes.empty()) {
    const Duration duration = changes.back().first - changes.front().first;
    for (const std::chrono::seconds next : {5s, 10s, 30s, 60s, 300s, 600s, 3600s}) {
      if (duration / interval >= max_audience_sample_count) interval = next;
    }
    interval *= 1 + duration / (interval * max_audience_sample_count);
    ClusterTime time = changes.front().first - changes.front().first.time_since_epoch() % interval;
    int count = 0;
    for (auto change = changes.begin(); change != changes.end(); time += interval) {
      int max_count = count;
      for (; change != changes.end() && change->first < time + interval; ++change)
        max_count = std::max(max_count, count += change->second);
      samples.push_back({{"time", format_time(time)}, {"viewer_count", max_count}});
      peak_count = std::max(peak_count, max_count);
    }
  }
  summary.update({{"peak_viewer_count", peak_count},
                  {"audience_interval_seconds", interval.count()},
                  {"audience", std::move(samples)}});
}

Json describe_regions(const std::vector<Records>& viewings) {
  struct Region {
    Usage usage;
    std::uint64_t viewing_count = 0;
    const ViewingRecord* last_viewing = nullptr;
  };
  std::map<std::string_view, Region> regions;
  for (const Records viewing : viewings) {
    for (const ViewingRecord& record : viewing) {
      Region& region = regions[record.region];
      region.usage.add_record(record);
      if (std::exchange(region.last_viewing, viewing.data()) != viewing.data())
        ++region.viewing_count;
    }
  }
  Json descriptions = Json::array();
  for (const auto& [name, region] : regions) {
    descriptions.push_back(describe_usage(
        {{"region", std::string(name)}, {"viewing_count", region.viewing_count}}, region.usage));
  }
  return descriptions;
}

}  // namespace

void merge_records(std::vector<ViewingRecord>& records) {
  // Sorting pointers spares most moves of the records.
  std::vector<ViewingRecord*> order;
  order.reserve(records.size());
  for (ViewingRecord& record : records) order.push_back(&record);
  const auto get_record_key = [](const ViewingRecord* record) {
    return std::tuple_cat(
        get_viewing_key(*record),
        std::tie(record->start_time, record->source_id, record->sequence_number, record->relay));
  };
  std::ranges::stable_sort(order, {}, get_record_key);
  std::vector<ViewingRecord> merged;
  for (ViewingRecord* record : order) {
    // Drops a refusal if another relay admitted the same viewer within max_failover_gap.
    while (!merged.empty() && is_refusal(merged.back().end) && !is_refusal(record->end) &&
           get_viewing_key(merged.back()) == get_viewing_key(*record) &&
           record->start_time < merged.back().end_time + max_failover_gap) {
      merged.pop_back();
    }
    if (merged.empty() || get_record_key(&merged.back()) != get_record_key(record)) {
      merged.push_back(std::move(*record));
    } else if (record->version > merged.back().version) {
      merged.back() = std::move(*record);
    }
  }
  records = std::move(merged);
}

std::vector<StoredShow> merge_shows(std::vector<StoredShow> shows) {
  std::ranges::sort(shows, {}, &StoredShow::key);
  std::vector<StoredShow> merged;
  for (const StoredShow& show : shows) {
    if (merged.empty() || merged.back().key != show.key) merged.push_back(show);
    merged.back().start_time = std::min(merged.back().start_time, show.start_time);
    merged.back().end_time = std::max(merged.back().end_time, show.end_time);
  }
  std::ranges::stable_sort(merged, {}, get_show_id);
  return merged;
}

std::int64_t get_show_id(const StoredShow& show) {
  return count_seconds(show.key.boundary_time > ClusterTime() ? show.key.boundary_time
                                                              : show.start_time);
}

const StoredShow* find_show(const std::vector<StoredShow>& shows, const StageName& stage,
                            std::optional<std::int64_t> show_id) {
  const StoredShow* match = nullptr;
  for (const StoredShow& show : shows) {
    if (!stage.empty() && show.key.stage != stage) continue;
    if (show_id == get_show_id(show)) match = &show;
  }
  if (match != nullptr) return match;
  for (const StoredShow& show : shows) {
    if (!stage.empty() && show.key.stage != stage) continue;
    if (!show_id || (count_seconds(show.key.boundary_time) <= *show_id &&
                     *show_id <= count_seconds(show.end_time))) {
      match = &show;
    }
  }
  return match;
}

Json describe_show(const StoredShow& show) {
  return {{"stage", show.key.stage},
          {"show_id", get_show_id(show)},
          {"start_time", format_time(show.start_time)},
          {"end_time", format_time(show.end_time)}};
}

Json describe_viewings(Records records, const std::vector<StoredShow>& shows) {
  Json descriptions = Json::array();
  for (const Records viewing : split_viewings(records)) {
    Json description = convert_fields(list_viewing_fields(viewing, shows));
    for (const ViewingRecord& record : viewing) {
      description["sessions"].push_back(describe_usage(
          {{"relay", record.relay},
           {"region", record.region},
           {"is_time_shifted", record.is_time_shifted},
           {"start_time", format_time(record.start_time)},
           {"end_time", format_time(record.end_time)},
           {"end_cause", std::string(end_names[static_cast<std::size_t>(record.end)])}},
          sum_usage({&record, 1})));
    }
    descriptions.push_back(std::move(description));
  }
  return descriptions;
}

Json summarize_show(const StoredShow& show, Records all_records) {
  std::vector<ViewingRecord> records;
  std::ranges::remove_copy_if(all_records, std::back_inserter(records),
                              [](const ViewingRecord& record) { return is_refusal(record.end); });
  const std::vector<Records> viewings = split_viewings(records);
  std::uint64_t ticket_count = 0;
  for (const ViewingRecord& record : records) {
    if (&record == records.data() || record.ticket_id != (&record - 1)->ticket_id) ++ticket_count;
  }
  const Usage usage = sum_usage(records);
  Json summary =
      describe_usage({{"ticket_count", ticket_count},
                      {"viewing_count", std::uint64_t{viewings.size()}},
                      {"sent_gigabytes", divide_counts(usage.sent_size, 1'000'000'000, 1e6)}},
                     usage);
  summary["refused_viewer_count"] = split_viewings(all_records).size() - viewings.size();
  summary.update(describe_show(show));
  summary["regions"] = describe_regions(viewings);
  add_audience(summary, viewings);
  return summary;
}

std::string format_viewings_csv(Records records, const std::vector<StoredShow>& shows) {
  const auto list_columns = [&](Records viewing) {
    Fields fields = list_viewing_fields(viewing, shows);
    fields.emplace_back("relays", join_distinct(viewing, &ViewingRecord::relay));
    fields.emplace_back("regions", join_distinct(viewing, &ViewingRecord::region));
    return fields;
  };
  CsvWriter writer;
  const ViewingRecord empty_record;
  for (const auto& [name, value] : list_columns({&empty_record, 1})) writer.add_value(name);
  writer.end_row();
  for (const Records viewing : split_viewings(records)) {
    for (const auto& [name, value] : list_columns(viewing)) writer.add_value(value);
    writer.end_row();
  }
  return writer.take_text();
}

}  // namespace voxcast
