#include "viewing/csv_writer.h"

#include <iterator>
#include <string_view>

#include <fmt/format.h>

namespace voxcast {
namespace {

bool needs_apostrophe(std::string_view text) {
  // A spreadsheet may trim the spaces before a formula.
  const std::size_t index = text.find_first_not_of(' ');
  return index != std::string_view::npos &&
         std::string_view("=+-@'\t\r\n").find(text[index]) != std::string_view::npos;
}

}  // namespace

void CsvWriter::add_value(const CsvValue& value) {
  if (!std::exchange(is_row_empty_, false)) text_ += ',';
  if (const auto* text = std::get_if<std::string>(&value)) {
    text_ += needs_apostrophe(*text) ? "\"'" : "\"";
    for (const char character : *text) text_.append(character == '"' ? 2 : 1, character);
    text_ += '"';
  } else if (const auto* flag = std::get_if<bool>(&value)) {
    text_ += *flag ? '1' : '0';
  } else if (const auto* count = std::get_if<std::uint64_t>(&value)) {
    fmt::format_to(std::back_inserter(text_), "{}", *count);
  } else if (const auto* number = std::get_if<double>(&value)) {
    fmt::format_to(std::back_inserter(text_), "{}", *number);
  }
}

void CsvWriter::end_row() {
  text_ += "\r\n";
  is_row_empty_ = true;
}

}  // namespace voxcast
