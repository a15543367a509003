// Random histories of stage commands, partial exchanges, wrong clocks, and replicas that are lost
// or return with old disks. Every loss leaves one copy of each command.
#include <gtest/gtest.h>

#include "archive/stage_history.h"
#include "control/log/test_stage_log.h"
#include "core/random.h"

namespace voxcast {
namespace {

constexpr std::uint64_t seed_count = 100;
constexpr int step_count = 120;
constexpr Duration step_interval = 10s;

struct HistoryOptions {
  bool loses_store = true;
  Duration max_clock_error = 1h;
  double exact_time_probability = 1;
  bool repeats_commands = true;
  double delivery_probability = 0.9;  // For each command of an exchange.
};

// Steps at which a replica had the operator's last command, and yet another state.
struct StateErrors {
  int wrong_live_count = 0;
  int wrong_off_air_count = 0;
};

StageRecord make_empty_replica() { return {.name = "main", .state = StageState::Rehearsal}; }

class CommandHistory {
 public:
  CommandHistory(std::uint64_t seed, const HistoryOptions& options)
      : random_(seed), options_(options) {
    restart_control_node();
    for (int index = 0; index < step_count; ++index) run_step();
    for (const StageRecord& replica : replicas)
      get_store() = unite_stage_logs(get_store(), replica);
  }

  struct Capture {
    Segment segment;  // With one audio packet, and the encoder's mark and stamp.
    bool was_on_air = false;
    bool has_exact_time = false;  // Of the operator's last command.
  };

  // The store, the encoder and three other nodes.
  std::vector<StageRecord> replicas{5, make_empty_replica()};
  std::vector<Capture> captures;
  StateErrors errors;
  StateErrors wall_clock_errors;  // If the latest wall time decided instead.

 private:
  StageRecord& get_store() { return replicas[0]; }

  void run_step() {
    now_ += step_interval;
    if (random_.draw_bernoulli(0.3)) give_command();
    if (random_.draw_bernoulli(0.03)) restart_control_node();
    if (random_.draw_bernoulli(0.1)) old_disks_ = replicas;
    if (random_.draw_bernoulli(0.2)) lose_replica();
    for (int count = 0; count < 3; ++count) exchange_commands();
    if (options_.repeats_commands) {
      if (auto entry = make_repeated_command(get_stage_log(get_store().log), own_id_))
        last_id_ = own_id_ = add_stage_entry(get_store(), *entry);
    }
    check_states();
    capture_packet(ClusterTime(now_ + 5s));
  }

  void give_command() {
    is_on_air_ = random_.draw_bernoulli(0.5);
    has_exact_time_ = random_.draw_bernoulli(options_.exact_time_probability);
    const CommandTime time{ClusterTime(now_),
                           has_exact_time_ ? TimeSource::Node : TimeSource::Report};
    last_id_ = own_id_ = add_stage_entry(
        get_store(),
        {.parents = get_stage_log(get_store().log).get_heads(),
         .wall_time = now_ + clock_error_,
         .command = {is_on_air_ ? StageState::Live : StageState::Hold, time, get_store().state}});
  }

  void restart_control_node() {
    own_id_ = 0;
    clock_error_ = from_seconds(random_.draw_uniform(-1, 1) * to_seconds(options_.max_clock_error));
  }

  void lose_replica() {
    const std::size_t index = random_.draw_index(replicas.size());
    if (index == 0 && !options_.loses_store) return;
    StageRecord& other =
        replicas[(index + 1 + random_.draw_index(replicas.size() - 1)) % replicas.size()];
    other = unite_stage_logs(other, replicas[index]);
    replicas[index] = random_.draw_bernoulli(0.5) ? make_empty_replica() : old_disks_[index];
    if (index == 0) restart_control_node();
  }

  // Delivers a random subset, so children often arrive before their parents.
  void exchange_commands() {
    const StageLog& source = get_stage_log(replicas[random_.draw_index(replicas.size())].log);
    StageRecord& target = replicas[random_.draw_index(replicas.size())];
    std::vector<StageEntry> entries = get_stage_log(target.log).get_entries();
    for (const StageEntry& entry : source.get_entries()) {
      if (random_.draw_bernoulli(options_.delivery_probability)) entries.push_back(entry);
    }
    apply_stage_commands(target, std::move(entries));
  }

  void check_states() {
    const auto count_error = [&](bool is_replica_live, StateErrors& counts) {
      if (is_replica_live != is_on_air_)
        ++(is_on_air_ ? counts.wrong_off_air_count : counts.wrong_live_count);
    };
    for (const StageRecord& replica : replicas) {
      const StageLog& log = get_stage_log(replica.log);
      if (log.find_entry(last_id_) == nullptr) continue;
      const auto lacks_parent = [&](const StageEntry& entry) {
        return std::ranges::any_of(entry.parents,
                                   [&](StageCommandId id) { return !log.find_entry(id); });
      };
      // A replica stays off air while it lacks the command that supersedes a hold.
      if (is_on_air_ && std::ranges::any_of(log.get_entries(), lacks_parent)) continue;
      count_error(replica.state == StageState::Live, errors);
      const auto get_wall_time = [&](StageCommandId id) { return log.find_entry(id)->wall_time; };
      count_error(log.find_entry(std::ranges::max(log.get_heads(), {}, get_wall_time))->is_live(),
                  wall_clock_errors);
    }
  }

  void capture_packet(ClusterTime time) {
    Segment segment{.key = {"main", get_interval_index(time)},
                    .audio_packets = {{.capture_time = time}}};
    if (replicas[1].state != StageState::Live) segment.off_air_times = {time};
    if (const StageEntry* entry = get_stage_log(replicas[1].log).find_command_in_force())
      segment.stamps = {{entry->id, time}};
    captures.push_back({segment, is_on_air_, has_exact_time_});
  }

  Random random_;
  HistoryOptions options_;
  std::vector<StageRecord> old_disks_ = replicas;
  Duration now_ = 24h, clock_error_{};
  StageCommandId last_id_ = 0, own_id_ = 0;
  bool is_on_air_ = false, has_exact_time_ = true;
};

std::pair<StateErrors, StateErrors> sum_state_errors(const HistoryOptions& options) {
  StateErrors errors, wall_clock_errors;
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    const CommandHistory history(seed, options);
    for (auto [sum, part] : {std::pair(&errors, history.errors),
                             std::pair(&wall_clock_errors, history.wall_clock_errors)}) {
      sum->wrong_live_count += part.wrong_live_count;
      sum->wrong_off_air_count += part.wrong_off_air_count;
    }
  }
  return {errors, wall_clock_errors};
}

struct ExportErrors {
  int leaked_count = 0;
  int lost_count = 0;         // On air, and the encoder knew it.
  int late_mark_count = 0;    // Off air, but marked as on air.
  int missed_live_count = 0;  // On air and exported, but marked as off air.
};

ExportErrors sum_export_errors(const HistoryOptions& options) {
  ExportErrors errors;
  for (std::uint64_t seed = 0; seed < seed_count / 4; ++seed) {
    CommandHistory commands(seed, options);
    std::set<ShowEvent> events;
    for (const CommandHistory::Capture& capture : commands.captures) {
      for (const StageStamp& stamp : capture.segment.stamps)
        events.insert({{"main"}, ShowEvent::Kind::Stamp, {}, serialize_fields(stamp)});
    }
    const StageHistory history(make_stage_timeline("main", events, commands.replicas.data()));
    for (auto& [segment, was_on_air, has_exact_time] : commands.captures) {
      const bool was_marked = !segment.off_air_times.empty();
      history.correct_off_air_times(segment);
      const bool is_exported = segment.off_air_times.empty();
      errors.leaked_count += is_exported && !was_on_air;
      errors.lost_count += !is_exported && was_on_air && !was_marked && has_exact_time;
      errors.late_mark_count += !was_on_air && !was_marked;
      errors.missed_live_count += is_exported && was_marked;
    }
  }
  return errors;
}

TEST(StageCommandHistory, EveryOrderOfDeliveryGivesTheSameFold) {
  for (std::uint64_t seed = 0; seed < seed_count / 4; ++seed) {
    const CommandHistory history(seed, {.exact_time_probability = 0.5});
    std::vector<StageEntry> entries = get_stage_log(history.replicas[0].log).get_entries();
    Random random(seed);
    for (std::size_t count = entries.size(); count > 1; --count)
      std::swap(entries[count - 1], entries[random.draw_index(count)]);
    StageRecord stage = make_empty_replica();
    apply_stage_commands(stage, entries);
    ASSERT_TRUE(stage == history.replicas[0]) << "seed " << seed;
  }
}

TEST(StageCommandHistory, NoReplicaWithTheLastHoldIsLiveWhateverTheClocksSay) {
  const auto [errors, wall_clock_errors] = sum_state_errors({.exact_time_probability = 0.5});
  EXPECT_EQ(errors.wrong_live_count, 0);
  EXPECT_GT(wall_clock_errors.wrong_live_count, 0) << "the histories contain no hard case";
}

TEST(StageCommandHistory, RepetitionsKeepMostLiveCommandsOfARebuiltStoreInForce) {
  const StateErrors with_repetitions =
      sum_state_errors({.max_clock_error = 1s, .delivery_probability = 1}).first;
  const StateErrors without_repetitions =
      sum_state_errors(
          {.max_clock_error = 1s, .repeats_commands = false, .delivery_probability = 1})
          .first;
  EXPECT_LT(2 * with_repetitions.wrong_off_air_count, without_repetitions.wrong_off_air_count);
}

TEST(StageCommandHistory, AnExportHasNoOffAirCaptureAndLosesNoneThatWasOnAir) {
  for (const HistoryOptions& options :
       {HistoryOptions(), HistoryOptions{.loses_store = false, .exact_time_probability = 0.5}}) {
    const ExportErrors errors = sum_export_errors(options);
    EXPECT_EQ(errors.leaked_count, 0);
    EXPECT_EQ(errors.lost_count, 0);
    EXPECT_GT(errors.late_mark_count, 0) << "no encoder missed a hold";
    EXPECT_GT(errors.missed_live_count, 0) << "no encoder missed a live command";
  }
}

}  // namespace
}  // namespace voxcast
