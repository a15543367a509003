#include "viewing/sqlite_database.h"

#include <sqlite3.h>

namespace voxcast {
namespace {

constexpr int busy_timeout_ms = 5000;

void check_result(sqlite3* database, int code) {
  if (code == SQLITE_OK || code == SQLITE_ROW || code == SQLITE_DONE) return;
  throw SqliteError(sqlite3_errmsg(database), code == SQLITE_CORRUPT || code == SQLITE_NOTADB);
}

}  // namespace

SqliteStatement::SqliteStatement(sqlite3& database, const std::string& sql)
    : statement_(nullptr, sqlite3_finalize) {
  sqlite3_stmt* statement = nullptr;
  check_result(&database, sqlite3_prepare_v2(&database, sql.c_str(), -1, &statement, nullptr));
  statement_.reset(statement);
}

void SqliteStatement::reset_statement() { sqlite3_reset(statement_.get()); }

bool SqliteStatement::run_step() {
  const int code = sqlite3_step(statement_.get());
  check_result(sqlite3_db_handle(statement_.get()), code);
  return code == SQLITE_ROW;
}

void SqliteStatement::bind_integer(int index, std::int64_t value) {
  check_result(sqlite3_db_handle(statement_.get()),
               sqlite3_bind_int64(statement_.get(), index, value));
}

void SqliteStatement::bind_value(int index, const std::string& value) {
  check_result(sqlite3_db_handle(statement_.get()),
               sqlite3_bind_text64(statement_.get(), index, value.data(), value.size(),
                                   SQLITE_STATIC, SQLITE_UTF8));
}

std::int64_t SqliteStatement::read_integer(int index) {
  return sqlite3_column_int64(statement_.get(), index);
}

void SqliteStatement::read_column(int index, std::string& value) {
  const auto* text = reinterpret_cast<const char*>(sqlite3_column_text(statement_.get(), index));
  value.assign(text != nullptr ? text : "",
               static_cast<std::size_t>(sqlite3_column_bytes(statement_.get(), index)));
}

SqliteDatabase::SqliteDatabase(const std::filesystem::path& path)
    : database_(nullptr, sqlite3_close_v2) {
  sqlite3* database = nullptr;
  const int code =
      sqlite3_open_v2(path.c_str(), &database,
                      SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX, nullptr);
  database_.reset(database);
  check_result(database, code);
  sqlite3_busy_timeout(database, busy_timeout_ms);
}

void SqliteDatabase::execute_script(const std::string& sql) {
  check_result(database_.get(),
               sqlite3_exec(database_.get(), sql.c_str(), nullptr, nullptr, nullptr));
}

std::size_t SqliteDatabase::count_changes() const {
  return static_cast<std::size_t>(sqlite3_changes(database_.get()));
}

}  // namespace voxcast
