#pragma once

#include <nlohmann/json_fwd.hpp>

#include "harness/scenario/metrics/time_table.h"

// The parts of the three reports that show a TimeTable.
namespace voxcast {

nlohmann::ordered_json make_time_table_json(const RunContext& context, const TimeTable& table);

struct TextTable {
  std::string title;
  std::vector<std::vector<std::string>> rows;  // The first one has the column titles.
};

// Has the figures of make_time_table_json(). Omits the tables that would be empty.
std::vector<TextTable> make_text_tables(const RunContext& context, const TimeTable& table);

std::string format_time_table_text(const RunContext& context, const TimeTable& table);
std::string format_time_table_html(const RunContext& context, const TimeTable& table);

}  // namespace voxcast
