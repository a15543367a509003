#pragma once

#include <concepts>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <stdexcept>
#include <string>
#include <type_traits>

#include "core/time.h"

struct sqlite3;
struct sqlite3_stmt;

// Owners of SQLite's handles. Every failure throws an SqliteError.
namespace voxcast {

struct SqliteError : std::runtime_error {
  SqliteError(const std::string& message, bool is_damage)
      : std::runtime_error(message), is_damage(is_damage) {}
  bool is_damage;  // The file is not an intact database.
};

class SqliteStatement {
 public:
  SqliteStatement(sqlite3& database, const std::string& sql);

  // Restarts the statement with these parameters. Strings must outlive the last read_row().
  template <typename... Value>
  SqliteStatement& bind_values(const Value&... values) {
    reset_statement();
    int index = 0;
    (bind_value(++index, values), ...);
    return *this;
  }
  // Returns false after the last row.
  template <typename... Value>
  bool read_row(Value&... values) {
    if (!run_step()) return false;
    [[maybe_unused]] int index = 0;
    (read_column(index++, values), ...);
    return true;
  }

 private:
  template <typename Value>
  static constexpr bool is_integer = std::integral<Value> || std::is_enum_v<Value>;

  void reset_statement();
  bool run_step();
  void bind_integer(int index, std::int64_t value);
  std::int64_t read_integer(int index);
  void bind_value(int index, const std::string& value);
  void bind_value(int index, ClusterTime time) {
    bind_integer(index, time.time_since_epoch().count());
  }
  template <typename Value>
    requires is_integer<Value>
  void bind_value(int index, Value value) {
    bind_integer(index, static_cast<std::int64_t>(value));
  }
  void read_column(int index, std::string& value);
  void read_column(int index, ClusterTime& time) {
    time = ClusterTime(Duration(read_integer(index)));
  }
  template <typename Value>
    requires is_integer<Value>
  void read_column(int index, Value& value) {
    value = static_cast<Value>(read_integer(index));
  }

  std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement_;
};

// For one thread at a time. Closing it rolls back an open transaction.
class SqliteDatabase {
 public:
  explicit SqliteDatabase(const std::filesystem::path& path);

  void execute_script(const std::string& sql);
  SqliteStatement prepare_statement(const std::string& sql) { return {*database_, sql}; }
  // Returns the rows that the last statement changed.
  std::size_t count_changes() const;

 private:
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_;
};

}  // namespace voxcast
