#pragma once

#include <CLI/App.hpp>

#include "replay/archive_export.h"
#include "replay/rebroadcast.h"

// The actions of `voxcast replay`. Each prints its result.
namespace voxcast {

struct ReplayOptions {
  ReplaySelection selection;
  RebroadcastOptions rebroadcast;
  ExportOptions export_options;
  bool exports_for_web = false;
  bool prints_json = false;
};

void add_selection_options(CLI::App& action, ReplaySelection& selection);
void add_export_flags(CLI::App& action, ExportOptions& options);
// Returns the latest selected show.
Result<ReplayRange> select_one_range(ArchiveReader& reader, const ReplayOptions& options);

Status run_replay_list(ArchiveReader& reader, const ReplayOptions& options);
Status run_replay_frames(ArchiveReader& reader, const ReplayOptions& options);
Status run_replay_follow(ArchiveReader& reader, const ReplayOptions& options);
Status run_replay_verify(ArchiveReader& reader, const ReplayOptions& options);
Status run_replay_export(ArchiveReader& reader, const ReplayOptions& options);
Status run_replay_broadcast(ArchiveReader& reader, const ReplayOptions& options);
Status run_replay_delete(ArchiveReader& reader, const ReplayOptions& options);

}  // namespace voxcast
