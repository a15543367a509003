#include "viewing/viewing_store.h"

#include <algorithm>
#include <map>
#include <tuple>

#include <fmt/format.h>

#include "runtime/state_file.h"

namespace voxcast {
namespace {

constexpr int schema_version = 1;
constexpr std::size_t max_removed_record_count = 20'000;

// The primary key keeps a relay's open records on few pages, and their updates touch no index. The
// index starts with the show, so that a join storm changes only that show's pages. Times are in
// microseconds.
constexpr const char* schema = R"(
  BEGIN IMMEDIATE;
  CREATE TABLE IF NOT EXISTS shows (
    stage TEXT, boundary_time INTEGER, first_time INTEGER, last_time INTEGER,
    min_retention_time INTEGER, PRIMARY KEY (stage, boundary_time)) WITHOUT ROWID;
  CREATE TABLE IF NOT EXISTS records (
    source_id INTEGER, sequence_number INTEGER, version INTEGER, stage TEXT, boundary_time INTEGER,
    ticket_id TEXT, viewer_id INTEGER, is_crew INTEGER, is_time_shifted INTEGER, relay TEXT,
    region TEXT, start_time INTEGER, end_time INTEGER, end_cause INTEGER, sent_bytes INTEGER,
    watched_seconds INTEGER, good_seconds INTEGER, freeze_count INTEGER, frozen_ms INTEGER,
    longest_freeze_ms INTEGER, frame_count INTEGER, layer_sum INTEGER, full_layer_sum INTEGER,
    age_sum_ms INTEGER, retention_time INTEGER,
    PRIMARY KEY (source_id, sequence_number)) WITHOUT ROWID;
  CREATE INDEX IF NOT EXISTS records_by_show ON records (stage, boundary_time, ticket_id);
  PRAGMA user_version = 1;
  COMMIT;)";

constexpr const char* changing_columns =
    "version, end_time, end_cause, sent_bytes, watched_seconds, good_seconds, freeze_count, "
    "frozen_ms, longest_freeze_ms, frame_count, layer_sum, full_layer_sum, age_sum_ms";
constexpr const char* constant_columns =
    "source_id, sequence_number, relay, stage, boundary_time, ticket_id, viewer_id, is_crew, "
    "is_time_shifted, region, start_time";

// In the order of changing_columns, then constant_columns.
auto get_columns(auto& record) {
  return std::tuple_cat(
      std::tie(record.version, record.end_time, record.end, record.sent_size),
      PlaybackTotals::get_fields(record.playback),
      std::tie(record.source_id, record.sequence_number, record.relay, record.show.stage,
               record.show.boundary_time, record.ticket_id, record.viewer_id, record.is_crew,
               record.is_time_shifted, record.region, record.start_time));
}

SqliteDatabase open_database(const std::filesystem::path& path) {
  SqliteDatabase database(path);
  int version = 0;
  database.prepare_statement("PRAGMA user_version").read_row(version);
  if (version > schema_version) {
    throw SqliteError(fmt::format("its schema version {} is from a later release", version), false);
  }
  database.execute_script(
      "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA cache_size = -65536;"
      "PRAGMA wal_autocheckpoint = 16384; PRAGMA journal_size_limit = 134217728;"
      "PRAGMA secure_delete = FAST;");
  if (version == 0) database.execute_script(schema);
  return database;
}

}  // namespace

template <typename Outcome, typename Operation>
Outcome ViewingStore::run_operation(const Operation& operation) {
  try {
    if (!database_) database_ = open_database(path_);
    return operation(*database_);
  } catch (const SqliteError& error) {
    database_.reset();
    return make_error(error.is_damage ? ErrorCode::Corrupt : ErrorCode::Io,
                      fmt::format("{}: {}", path_.string(), error.what()));
  }
}

Status ViewingStore::add_records(std::span<const ViewingRecord> records, Duration unix_time) {
  return run_operation<Status>([&](SqliteDatabase& database) {
    database.execute_script("BEGIN IMMEDIATE");
    SqliteStatement insert_record = database.prepare_statement(
        fmt::format("INSERT INTO records (retention_time, {0}, {1}) "
                    "VALUES (?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?) "
                    "ON CONFLICT DO UPDATE SET (retention_time, {0}) = "
                    "(?1,?2,?3,?4,?5,?6,?7,?8,?9,?10,?11,?12,?13,?14) "
                    "WHERE excluded.version > version AND excluded.relay = relay",
                    changing_columns, constant_columns));
    std::map<ShowKey, std::pair<ClusterTime, ClusterTime>> show_ranges;
    for (const ViewingRecord& record : records) {
      const ClusterTime retention_time = std::max(record.end_time, ClusterTime(unix_time));
      std::apply(
          [&](const auto&... values) { insert_record.bind_values(retention_time, values...); },
          get_columns(record));
      insert_record.read_row();
      auto& [first_time, last_time] =
          show_ranges.try_emplace(record.show, record.start_time, record.end_time).first->second;
      first_time = std::min(first_time, record.start_time);
      last_time = std::max(last_time, record.end_time);
    }
    SqliteStatement insert_show = database.prepare_statement(
        "INSERT INTO shows VALUES (?,?,?,?,?) ON CONFLICT DO UPDATE SET "
        "first_time = min(first_time, ?3), last_time = max(last_time, ?4), "
        "min_retention_time = min(min_retention_time, ?5)");
    for (const auto& [show, range] : show_ranges) {
      insert_show
          .bind_values(show.stage, show.boundary_time, range.first, range.second,
                       ClusterTime(unix_time))
          .read_row();
    }
    database.execute_script("COMMIT");
    return Status();
  });
}

Result<bool> ViewingStore::remove_expired_records(Duration unix_time) {
  return run_operation<Result<bool>>([&](SqliteDatabase& database) {
    const ClusterTime expiry_time(unix_time);
    ShowKey show;
    if (!database
             .prepare_statement(
                 "SELECT stage, boundary_time FROM shows WHERE min_retention_time < ?")
             .bind_values(expiry_time)
             .read_row(show.stage, show.boundary_time)) {
      return false;
    }
    const auto execute_for_show = [&](const std::string& sql, const auto&... values) {
      database
          .prepare_statement(fmt::format(fmt::runtime(sql), "stage = ?1 AND boundary_time = ?2"))
          .bind_values(show.stage, show.boundary_time, values...)
          .read_row();
    };
    database.execute_script("BEGIN IMMEDIATE");
    execute_for_show(
        "DELETE FROM records WHERE (source_id, sequence_number) IN (SELECT source_id, "
        "sequence_number FROM records WHERE {0} AND retention_time < ?3 LIMIT ?4)",
        expiry_time, max_removed_record_count);
    if (database.count_changes() < max_removed_record_count) {
      execute_for_show(
          "UPDATE shows SET (first_time, min_retention_time) = "
          "(SELECT min(start_time), min(retention_time) FROM records WHERE {0}) WHERE {0}");
      execute_for_show("DELETE FROM shows WHERE {0} AND first_time IS NULL");
    }
    database.execute_script("COMMIT");
    return true;
  });
}

Result<std::vector<StoredShow>> ViewingStore::list_shows() {
  return run_operation<Result<std::vector<StoredShow>>>([](SqliteDatabase& database) {
    SqliteStatement select = database.prepare_statement(
        "SELECT stage, boundary_time, first_time, last_time FROM shows ORDER BY 1, 2");
    std::vector<StoredShow> shows;
    StoredShow show;
    while (select.read_row(show.key.stage, show.key.boundary_time, show.start_time, show.end_time))
      shows.push_back(show);
    return shows;
  });
}

Result<std::vector<ViewingRecord>> ViewingStore::find_records(const ViewingQuery& query) {
  return run_operation<Result<std::vector<ViewingRecord>>>([&](SqliteDatabase& database) {
    // No ticket_id or stage is empty, so an empty record precedes all others.
    const ViewingRecord last = query.last_record.value_or(ViewingRecord());
    const bool is_for_ticket = !query.ticket_id.empty();
    SqliteStatement select = database.prepare_statement(fmt::format(
        "SELECT {}, {} FROM {} LIMIT {}", changing_columns, constant_columns,
        is_for_ticket
            ? "shows CROSS JOIN records USING (stage, boundary_time) WHERE ticket_id = ?3 "
              "AND (stage, boundary_time, source_id, sequence_number) > (?1, ?2, ?4, ?5) "
              "ORDER BY stage, boundary_time, source_id, sequence_number"
            : "records WHERE stage = ?1 AND boundary_time = ?2 "
              "AND (ticket_id, source_id, sequence_number) > (?3, ?4, ?5) "
              "ORDER BY ticket_id, source_id, sequence_number",
        ViewingQuery::page_record_count));
    const ShowKey& show = is_for_ticket ? last.show : query.show;
    select.bind_values(show.stage, show.boundary_time,
                       is_for_ticket ? query.ticket_id : last.ticket_id, last.source_id,
                       last.sequence_number);
    std::vector<ViewingRecord> records;
    ViewingRecord record;
    while (std::apply([&](auto&... values) { return select.read_row(values...); },
                      get_columns(record))) {
      records.push_back(record);
    }
    return records;
  });
}

void ViewingStore::set_file_aside() {
  database_.reset();
  const Result<std::filesystem::path> new_path = quarantine_path(path_);
  if (!new_path) return;
  std::error_code error;
  for (const char* suffix : {"-wal", "-shm"})
    std::filesystem::rename(path_.string() + suffix, new_path->string() + suffix, error);
}

}  // namespace voxcast
