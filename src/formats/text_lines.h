#pragma once

#include <algorithm>
#include <charconv>
#include <optional>
#include <string_view>

// Tokenizing of the line-oriented parts of PLY files and RGB-D frame lists.
namespace voxcast {

constexpr bool is_ascii_space(char character) {
  return character == ' ' || (character >= '\t' && character <= '\r');
}

inline std::string_view remove_byte_order_mark(std::string_view text) {
  constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";
  return text.substr(text.starts_with(byte_order_mark) ? byte_order_mark.size() : 0);
}

// Returns a carriage return if the first line of text ends without a line feed.
inline char find_line_terminator(std::string_view text) {
  const std::size_t index = text.find_first_not_of('\r', text.find_first_of("\r\n"));
  return index != std::string_view::npos && text[index] != '\n' ? '\r' : '\n';
}

// Removes the first line and its terminator from text, and returns the line.
inline std::string_view take_line(std::string_view& text, char terminator) {
  const std::string_view line = text.substr(0, text.find(terminator));
  text.remove_prefix(std::min(line.size() + 1, text.size()));
  return line;
}

// Removes and returns the first whitespace-delimited token; empty if none is left.
inline std::string_view take_token(std::string_view& text) {
  const auto* begin = std::find_if_not(text.begin(), text.end(), is_ascii_space);
  const auto* end = std::find_if(begin, text.end(), is_ascii_space);
  text = {end, text.end()};
  return {begin, end};
}

template <typename Number>
std::optional<Number> parse_number_token(std::string_view token) {
  if (token.starts_with('+')) token.remove_prefix(1);
  Number value{};
  const auto [end, error] = std::from_chars(token.begin(), token.end(), value);
  if (error != std::errc{} || end != token.end()) return std::nullopt;
  return value;
}

}  // namespace voxcast
