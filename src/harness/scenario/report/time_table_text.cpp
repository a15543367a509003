#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "harness/scenario/report/time_table_report.h"

namespace voxcast {
namespace {

using Json = nlohmann::ordered_json;
using Row = std::vector<std::string>;

std::string format_tenths(double value) { return fmt::format("{:.1f}", value); }
std::string format_percent(double fraction) { return fmt::format("{:.1f}%", 100 * fraction); }

TextTable make_phase_table(const Json& json) {
  TextTable table{fmt::format("A frame's phases, in ms ({} samples); each cohort's mean",
                              json["sample_count"].get<std::size_t>()),
                  {{"Phase", "Mean", "p50", "p99"}}};
  for (const auto& [name, phases] : json["cohort_phases"].items()) table.rows[0].push_back(name);
  if (json["phases"].empty()) return table;
  for (const PhaseDescription& phase : phase_descriptions) {
    const std::string name(phase.name);
    Row& row = table.rows.emplace_back(Row{std::string(phase.title)});
    for (const Json& value : json["phases"][name]) row.push_back(format_tenths(value));
    for (const Json& phases : json["cohort_phases"])
      row.push_back(format_tenths(phases[name]["mean_ms"]));
  }
  return table;
}

TextTable make_arrival_table(const Json& arrivals) {
  if (arrivals.empty()) return {};
  TextTable table{
      fmt::format("From publication to the relays, in ms ({} frames; {} arrived with every layer)",
                  arrivals["frame_count"].get<std::size_t>(),
                  format_percent(arrivals["complete_fraction"])),
      {{"", "Half of the relays", "90%", "All"}}};
  for (const auto& [title, key] : {std::pair{"Median frame", "p50_ms"}, {"Slowest 1%", "p99_ms"}}) {
    table.rows.push_back({title, format_tenths(arrivals["half"][key]),
                          format_tenths(arrivals["ninety_percent"][key]),
                          format_tenths(arrivals["all"][key])});
  }
  return table;
}

TextTable make_last_relay_table(const Json& groups, const char* title, bool shows_cause) {
  TextTable table{title, {{"", "Frames", "Mean depth", "Mean ms", "p99 ms"}}};
  if (shows_cause) table.rows[0].emplace_back("Main cause");
  for (const Json& group : groups) {
    table.rows.push_back(
        {group["name"], format_percent(group["frame_fraction"]), format_tenths(group["mean_depth"]),
         format_tenths(group["lag"]["mean_ms"]), format_tenths(group["lag"]["p99_ms"])});
    if (shows_cause) table.rows.back().push_back(group["main_cause"]);
  }
  return table;
}

TextTable make_role_table(const Json& roles) {
  TextTable table{"Each role's threads, in cores; and the CPUs of its machines, in %",
                  {{"Role", "Processes", "Computing", "Kernel", "Disk wait", "CPU wait",
                    "Machine: computing", "kernel", "disk wait", "stolen", "idle"}}};
  for (const auto& [name, role] : roles.items()) {
    Row& row = table.rows.emplace_back(Row{name, role["process_count"].dump()});
    for (const Json& cores : role["cores"]) row.push_back(fmt::format("{:.2f}", double{cores}));
    for (const Json& fraction : role["machine_fractions"]) row.push_back(format_percent(fraction));
  }
  return table;
}

std::string format_text_table(const TextTable& table) {
  std::vector<std::size_t> widths(table.rows.front().size());
  for (const Row& row : table.rows) {
    for (std::size_t index = 0; index < row.size(); ++index)
      widths[index] = std::max(widths[index], row[index].size());
  }
  std::string text = table.title + "\n";
  for (const Row& row : table.rows) {
    text += fmt::format("  {:<{}}", row[0], widths[0]);
    for (std::size_t index = 1; index < row.size(); ++index)
      text += fmt::format("  {:>{}}", row[index], widths[index]);
    text += "\n";
  }
  return text + "\n";
}

}  // namespace

std::vector<TextTable> make_text_tables(const RunContext& context, const TimeTable& table) {
  const Json json = make_time_table_json(context, table);
  std::vector<TextTable> tables = {
      make_phase_table(json), make_arrival_table(json["relay_arrivals"]),
      make_last_relay_table(json["last_relay_causes"], "Why the last relay was last", false),
      make_last_relay_table(json["last_relays"], "The relays that were most often last", true),
      make_role_table(json["roles"])};
  std::erase_if(tables, [](const TextTable& text_table) { return text_table.rows.size() < 2; });
  return tables;
}

std::string format_time_table_text(const RunContext& context, const TimeTable& table) {
  std::string text;
  for (const TextTable& text_table : make_text_tables(context, table))
    text += format_text_table(text_table);
  return text;
}

}  // namespace voxcast
