#include "control/log/stage_log.h"

#include <algorithm>
#include <ranges>

#include <fmt/core.h>

#include "control/migration/stage_migration.h"

namespace voxcast {
namespace {

bool is_migration(const StageEntry& entry) {
  return entry.command.kind == StageCommandKind::Migration;
}

// For two commands that did not know of each other.
bool is_earlier(const StageEntry& entry, const StageEntry& other) {
  if (is_migration(entry) != is_migration(other)) return is_migration(entry);
  if (entry.has_exact_time() && other.has_exact_time())
    return entry.command.time.time < other.command.time.time;
  return entry.wall_time < other.wall_time;
}

}  // namespace

StageLog::StageLog(std::vector<StageEntry> entries) {
  std::map<StageCommandId, StageEntry> entries_by_id;
  std::set<StageCommandId> parents;
  for (StageEntry& entry : entries) {
    parents.insert(entry.parents.begin(), entry.parents.end());
    entries_by_id.try_emplace(entry.id, std::move(entry));
  }
  std::ranges::set_difference(entries_by_id | std::views::keys, parents,
                              std::back_inserter(heads_));
  sort_entries(std::move(entries_by_id));
  find_yielded_commands();
}

// Kahn's algorithm. It omits a cycle, which no author creates.
void StageLog::sort_entries(std::map<StageCommandId, StageEntry> entries) {
  std::multimap<StageCommandId, StageCommandId> children;
  std::map<StageCommandId, std::size_t> pending_parent_counts;
  std::set<StageCommandId> ready_ids;
  for (const auto& [id, entry] : entries) {
    for (const StageCommandId parent : entry.parents) {
      if (!entries.contains(parent)) continue;
      children.emplace(parent, id);
      ++pending_parent_counts[id];
    }
    if (!pending_parent_counts.contains(id)) ready_ids.insert(id);
  }
  const auto get_entry = [&](StageCommandId id) -> StageEntry& { return entries.at(id); };
  while (!ready_ids.empty()) {
    const StageCommandId id = *std::ranges::min_element(ready_ids, is_earlier, get_entry);
    ready_ids.erase(id);
    indexes_[id] = entries_.size();
    entries_.push_back(std::move(get_entry(id)));
    for (auto [link, end] = children.equal_range(id); link != end; ++link) {
      if (--pending_parent_counts[link->second] == 0) ready_ids.insert(link->second);
    }
  }
  std::erase_if(heads_, [this](StageCommandId id) { return !indexes_.contains(id); });
}

void StageLog::find_yielded_commands() {
  const StageEntry* previous = nullptr;
  for (const StageEntry& entry : entries_) {
    const bool stage_exists =
        previous != nullptr && previous->command.kind != StageCommandKind::Removal &&
        !(is_migration(*previous) && parse_legacy_record(previous->command).is_removed);
    if (stage_exists && entry.command.kind == StageCommandKind::Addition && entry.parents.empty()) {
      yielded_ids_.insert(entry.id);
    } else {
      previous = &entry;
    }
  }
}

std::vector<StageEntry> StageLog::list_unsigned_entries() const {
  std::vector<StageEntry> entries = entries_;
  for (StageEntry& entry : entries) entry.signature.clear();
  return entries;
}

const StageEntry* StageLog::find_entry(StageCommandId id) const {
  const auto index = indexes_.find(id);
  return index == indexes_.end() ? nullptr : &entries_[index->second];
}

// Considers the heads of the highest rank. A Removal counts as long as it is the last command.
const StageEntry* StageLog::find_last_head(bool is_live) const {
  const auto get_rank = [this](StageCommandId id) {
    const StageEntry& entry = *find_entry(id);
    const bool is_overridden_removal =
        entry.command.kind == StageCommandKind::Removal && &entry != &entries_.back();
    if (!is_effective(entry) || is_overridden_removal) return 0;
    return is_migration(entry) ? 1 : 2;
  };
  if (heads_.empty()) return nullptr;
  const int max_rank = std::ranges::max(heads_ | std::views::transform(get_rank));
  const StageEntry* last_head = nullptr;
  for (const StageCommandId id : heads_) {
    const StageEntry* head = find_entry(id);
    if (get_rank(id) == max_rank && head->is_live() == is_live &&
        (last_head == nullptr || head > last_head))
      last_head = head;
  }
  return last_head;
}

const StageEntry* StageLog::find_command_in_force() const {
  const StageEntry* off_air_head = find_last_head(/*is_live=*/false);
  return off_air_head != nullptr ? off_air_head : find_last_head(/*is_live=*/true);
}

const StageEntry* StageLog::find_blocked_live_command() const {
  const StageEntry* live_head = find_last_head(/*is_live=*/true);
  return live_head != find_command_in_force() ? live_head : nullptr;
}

void StageLog::visit_changes(
    const std::function<void(const StageEntry&, StageState)>& visit) const {
  std::optional<StageState> state;
  for (const StageEntry& entry : entries_) {
    if (!is_effective(entry)) continue;
    const bool lacks_parent = std::ranges::any_of(
        entry.parents, [this](StageCommandId id) { return !indexes_.contains(id); });
    visit(entry, state && !lacks_parent ? *state : entry.command.previous_state);
    state = entry.command.state;
  }
}

ShowBoundary StageLog::compute_show_boundary() const {
  ShowBoundary show;
  visit_changes([&](const StageEntry& entry, StageState previous_state) {
    if (is_migration(entry)) {
      show = parse_legacy_record(entry.command).show;
      return;
    }
    const ClusterTime time = entry.command.time.time;
    if (is_show_break(previous_state, entry.command.state))
      show = {time, time - 1us, entry.has_exact_time() ? 0 : entry.id};
    if (!entry.is_live() || show.has_started()) return;
    show.start_time = time;
    show.end_time = std::min(show.end_time, time);  // An estimate may be too late.
    if (!entry.has_exact_time()) show.start_wall_time = entry.wall_time;
  });
  return show;
}

StageLog read_stage_log(const CommandLog& log, const StageName& stage) {
  std::map<StageCommandId, StageEntry> other_entries;
  for (const CommandBatch& batch : log.list_stage_batches(stage))
    other_entries[batch.first_id.run] = parse_stage_entry(batch);
  // A checkpoint may have dropped the child of a command that it has kept, so this takes only the
  // ancestors of the heads.
  std::vector<StageCommandId> pending_ids;
  for (const LogEntry& head : log.get_heads({CommandKind::StageState, stage}))
    pending_ids.push_back(head.id.run);
  std::vector<StageEntry> entries;
  while (!pending_ids.empty()) {
    auto entry = other_entries.extract(pending_ids.back());
    pending_ids.pop_back();
    if (entry.empty()) continue;
    std::ranges::copy(entry.mapped().parents, std::back_inserter(pending_ids));
    entries.push_back(std::move(entry.mapped()));
  }
  return StageLog(std::move(entries));
}

SharedStageLog make_stage_log(std::vector<StageEntry> entries) {
  if (entries.empty()) return {};
  SharedStageLog log{std::make_shared<const StageLog>(std::move(entries))};
  for (const StageEntry& entry : log.pointer->get_entries()) log.digest += entry.id;
  return log;
}

const StageLog& get_stage_log(const SharedStageLog& log) {
  static const StageLog empty_log({});
  return log.pointer ? *log.pointer : empty_log;
}

void apply_stage_commands(StageRecord& stage, std::vector<StageEntry> entries) {
  stage.log = make_stage_log(std::move(entries));
  const StageLog& log = get_stage_log(stage.log);
  const StageEntry* entry = log.find_command_in_force();
  if (entry == nullptr) return;
  stage.state = entry->command.state;
  stage.state_change_time = entry->command.time.lower_bound;
  stage.show = log.compute_show_boundary();
}

void apply_stage_commands(StageRecord& stage, const CommandLog& log) {
  apply_stage_commands(stage, read_stage_log(log, stage.name).get_entries());
}

StageStateVersion get_state_version(const StageRecord& stage) {
  const StageEntry* entry = get_stage_log(stage.log).find_command_in_force();
  return {stage.state, entry != nullptr ? entry->id : 0, stage.state_change_time, stage.show,
          stage.log};
}

Status validate_stage_command(const StageLog& log, const StageEntry& entry) {
  for (const StageCommandId head : log.get_heads()) {
    if (std::ranges::count(entry.parents, head) > 0) continue;
    return make_error(ErrorCode::Conflict,
                      fmt::format("the request does not supersede stage command {:016x}", head));
  }
  return {};
}

std::optional<StageEntry> make_repeated_command(const StageLog& log, StageCommandId own_id) {
  const StageEntry* live = log.find_blocked_live_command();
  if (live == nullptr || live->id != own_id || live->command.kind != StageCommandKind::Change)
    return std::nullopt;
  // The unbroken quorum implies this order unless two stores ran at once, so that a wrong order
  // takes both a second store and a wrong clock.
  for (const StageCommandId id : log.get_heads()) {
    const StageEntry& head = *log.find_entry(id);
    if (!head.is_live() && !is_earlier(head, *live)) return std::nullopt;
  }
  StageEntry entry{
      .parents = log.get_heads(), .wall_time = live->wall_time, .command = live->command};
  entry.command.previous_state = StageState::Live;
  return entry;
}

std::set<StageCommandId> list_trailing_live_commands(const StageLog& log) {
  std::set<StageCommandId> superseded_ids, trailing_ids;
  for (const StageEntry& entry : log.get_entries() | std::views::reverse) {
    if (entry.is_live() && !superseded_ids.contains(entry.id)) {
      trailing_ids.insert(entry.id);
    } else {
      superseded_ids.insert(entry.parents.begin(), entry.parents.end());
    }
  }
  return trailing_ids;
}

}  // namespace voxcast
