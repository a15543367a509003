#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <variant>

namespace voxcast {

using CsvValue = std::variant<std::nullptr_t, bool, std::uint64_t, double, std::string>;

// Writes RFC 4180, in which exactly the text is quoted. Text that a spreadsheet would evaluate as a
// formula gets a leading apostrophe, as does text that starts with one.
class CsvWriter {
 public:
  void add_value(const CsvValue& value);
  void add_value(const char* text) { add_value(CsvValue(std::string(text))); }
  void end_row();
  std::string take_text() { return std::exchange(text_, {}); }

 private:
  std::string text_;
  bool is_row_empty_ = true;
};

}  // namespace voxcast
