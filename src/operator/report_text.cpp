#include "operator/report_text.h"

#include <algorithm>

#include <fmt/format.h>

namespace voxcast {
namespace {

using Json = nlohmann::json;

constexpr std::size_t max_audience_row_count = 24;
constexpr int max_bar_length = 40;

std::string get_text(const Json& object, const char* key) { return object.value(key, ""); }

// Turns 2027-01-10T18:36:14Z into 2027-01-10 18:36:14.
std::string format_time(const Json& object, const char* key) {
  std::string text = get_text(object, key);
  std::ranges::replace(text, 'T', ' ');
  std::erase(text, 'Z');
  return text;
}

std::string format_number(const Json& number, const char* format, double factor = 1) {
  return number.is_null() ? "-" : fmt::format(fmt::runtime(format), factor * number.get<double>());
}

constexpr std::string_view usage_row_format = "{:>10} {:>7} {:>8} {:>9} {:>10} {:>7} {:>7} {:>10}";

std::string format_usage_heading() {
  return fmt::format(usage_row_format, "WATCHED", "GOOD", "FREEZES", "FROZEN", "LAYERS", "AGE",
                     "MBIT/S", "GB");
}

std::string format_usage(const Json& usage) {
  return fmt::format(usage_row_format, format_number(usage["watched_seconds"], "{:.0f} s"),
                     format_number(usage["good_second_fraction"], "{:.1f}%", 100),
                     format_number(usage["freeze_count"], "{:.0f}"),
                     format_number(usage["frozen_seconds"], "{:.1f} s"),
                     format_number(usage["mean_layer_count"], "{:.1f}") +
                         format_number(usage["mean_full_layer_count"], "/{:.1f}"),
                     format_number(usage["mean_age_ms"], "{:.0f} ms"),
                     format_number(usage["mean_mbps"], "{:.1f}"),
                     format_number(usage["sent_bytes"], "{:.3f}", 1e-9));
}

std::string format_shows(const Json& document) {
  static constexpr std::string_view row_format = "{:<11} {:<20} {:<20} {}\n";
  if (document["shows"].empty()) return "No viewing is recorded.\n";
  std::string text = fmt::format(row_format, "SHOW", "FIRST VIEWER (UTC)", "LAST VIEWER", "STAGE");
  for (const Json& show : document["shows"]) {
    text += fmt::format(row_format, show["show_id"].dump(), format_time(show, "start_time"),
                        format_time(show, "end_time"), get_text(show, "stage"));
  }
  return text;
}

std::string format_audience(const Json& show) {
  const Json& samples = show["audience"];
  const std::size_t stride = (samples.size() + max_audience_row_count - 1) / max_audience_row_count;
  std::string text = fmt::format("{:<20} {:>8}\n", "TIME (UTC)", "VIEWERS");
  for (std::size_t first = 0; first < samples.size(); first += stride) {
    int count = 0;
    for (std::size_t index = first; index < std::min(first + stride, samples.size()); ++index)
      count = std::max(count, samples[index].value("viewer_count", 0));
    const int length = max_bar_length * count / std::max(show.value("peak_viewer_count", 0), 1);
    text += fmt::format("{:<20} {:>8} {}\n", format_time(samples[first], "time"), count,
                        std::string(static_cast<std::size_t>(length), '#'));
  }
  return text;
}

std::string format_show(const Json& show) {
  static constexpr std::string_view row_format = "{:<16} {:>9} {}\n";
  std::string text = fmt::format(
      "Show {} on stage {}, {} to {} UTC\n{} tickets, up to {} viewers at once, {:.3f} GB; {} "
      "viewers were never admitted\n\n",
      show["show_id"].dump(), get_text(show, "stage"), format_time(show, "start_time"),
      format_time(show, "end_time"), show["ticket_count"].dump(), show["peak_viewer_count"].dump(),
      show.value("sent_gigabytes", 0.0), show["refused_viewer_count"].dump());
  text += fmt::format(row_format, "REGION", "VIEWINGS", format_usage_heading());
  for (const Json& region : show["regions"]) {
    text += fmt::format(row_format, get_text(region, "region"), region["viewing_count"].dump(),
                        format_usage(region));
  }
  text += fmt::format(row_format, "(all)", show["viewing_count"].dump(), format_usage(show));
  return text + '\n' + format_audience(show);
}

std::string format_ticket(const Json& document) {
  static constexpr std::string_view row_format = "  {:<20} {:<20} {:<16} {} {}\n";
  const std::string ticket = quote_text(get_text(document, "ticket_id"));
  if (document["viewings"].empty()) return fmt::format("No viewing of {} is recorded.\n", ticket);
  std::string text = fmt::format("Ticket {}\n", ticket);
  for (const Json& viewing : document["viewings"]) {
    text +=
        fmt::format("\nShow {} on stage {}, viewer {}; longest freeze {:.1f} s\n",
                    viewing["show_id"].dump(), get_text(viewing, "stage"),
                    get_text(viewing, "viewer_id"), viewing.value("longest_freeze_seconds", 0.0));
    text += fmt::format(row_format, "FROM (UTC)", "TO", "RELAY", format_usage_heading(), "END");
    const auto add_row = [&](const Json& row, const std::string& relay) {
      text += fmt::format(row_format, format_time(row, "start_time"), format_time(row, "end_time"),
                          relay, format_usage(row), get_text(row, "end_cause"));
    };
    for (const Json& session : viewing["sessions"])
      add_row(session,
              get_text(session, "relay") + (session["is_time_shifted"] ? " (rewind)" : ""));
    if (viewing["sessions"].size() > 1) add_row(viewing, "(all)");
  }
  return text;
}

}  // namespace

std::string format_report_text(ReportKind kind, const Json& document) {
  if (kind == ReportKind::Shows) return format_shows(document);
  return kind == ReportKind::Show ? format_show(document) : format_ticket(document);
}

}  // namespace voxcast
