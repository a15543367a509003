#pragma once

#include <span>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "viewing/viewing_record.h"

// Turns the collectors' records into the documents that docs/reports.md describes.
namespace voxcast {

// Keeps the latest version of each record, and sorts them so that those of a viewing are adjacent.
void merge_records(std::vector<ViewingRecord>& records);
// Combines several collectors' entries of each show, and sorts the shows by their start.
std::vector<StoredShow> merge_shows(std::vector<StoredShow> shows);

// The second of the show's boundary_time, or of its first viewing if no command has started it.
std::int64_t get_show_id(const StoredShow& show);
// Returns the show of stage that was the latest in the second show_id, or null. shows are from
// merge_shows(). An empty stage stands for any.
const StoredShow* find_show(const std::vector<StoredShow>& shows, const StageName& stage,
                            std::optional<std::int64_t> show_id);

nlohmann::json describe_show(const StoredShow& show);
// In these three, records are from merge_records().
nlohmann::json describe_viewings(std::span<const ViewingRecord> records,
                                 const std::vector<StoredShow>& shows);
nlohmann::json summarize_show(const StoredShow& show, std::span<const ViewingRecord> records);
// One row for each viewing.
std::string format_viewings_csv(std::span<const ViewingRecord> records,
                                const std::vector<StoredShow>& shows);

}  // namespace voxcast
