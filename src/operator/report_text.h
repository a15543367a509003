#pragma once

#include <string>

#include <nlohmann/json.hpp>

#include "operator/report_reader.h"

namespace voxcast {

// Formats the JSON document of a Report for a terminal.
std::string format_report_text(ReportKind kind, const nlohmann::json& document);

}  // namespace voxcast
