#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "core/result.h"
#include "viewing/sqlite_database.h"
#include "viewing/viewing_record.h"

namespace voxcast {

// One connection to a collector's SQLite file of ViewingRecords. Every call blocks. Readers on
// other connections do not delay the one writer. A damaged file gives Corrupt.
class ViewingStore {
 public:
  // The file is opened or created by the first call, and again after a failed one.
  explicit ViewingStore(std::filesystem::path path) : path_(std::move(path)) {}

  // The records are on the disk when it returns. A record replaces a lower version from its relay.
  // Its retention counts from its end_time, or from unix_time if that is later.
  Status add_records(std::span<const ViewingRecord> records, Duration unix_time);
  // Removes a bounded number of the records retained since before unix_time, and returns whether
  // more may remain.
  Result<bool> remove_expired_records(Duration unix_time);
  // Sorted by key.
  Result<std::vector<StoredShow>> list_shows();
  // Returns one page.
  Result<std::vector<ViewingRecord>> find_records(const ViewingQuery& query);
  // Passes the file to quarantine_path(), so that the next call starts an empty one. No other
  // connection may be open.
  void set_file_aside();
  void close_file() { database_.reset(); }

 private:
  template <typename Outcome, typename Operation>
  Outcome run_operation(const Operation& operation);

  std::filesystem::path path_;
  std::optional<SqliteDatabase> database_;
};

}  // namespace voxcast
