// Random histories of commands, partial exchanges, checkpoints, wrong clocks, and replicas that are
// lost or return with old disks. Every loss leaves one copy of each command.
#include <algorithm>

#include "control/log/test_log.h"
#include "core/random.h"

namespace voxcast {
namespace {

constexpr std::uint64_t seed_count = 100;
constexpr int step_count = 120;
constexpr Duration step_interval = 10s;

struct HistoryOptions {
  bool loses_store = true;
  Duration max_clock_error = 1h;
  double exact_cutoff_probability = 1;
  bool repeats_commands = true;
};

// Steps at which a replica had the operator's last command, and yet another state.
struct StateErrors {
  int wrong_live_count = 0;
  int wrong_off_air_count = 0;
};

bool is_live(const LogEntry* entry) {
  return entry != nullptr && parse_stage_command(entry->command).state == StageState::Live;
}

class LogHistory {
 public:
  LogHistory(std::uint64_t seed, const HistoryOptions& options) : random_(seed), options_(options) {
    restart_control_node();
    for (int index = 0; index < step_count; ++index) run_step();
    for (CommandLog& replica : replicas) copy_missing_commands(replica, get_store());
    for (CommandLog& replica : replicas) copy_missing_commands(get_store(), replica);
  }

  struct Frame {
    ClusterTime capture_time;
    CommandId stamp;
    bool was_on_air = false;
  };

  // The store, the encoder and three other nodes.
  std::vector<CommandLog> replicas{5, make_test_log()};
  std::vector<LogEntry> entries;  // All but the checkpoints.
  std::vector<Frame> frames;
  StateErrors errors;
  StateErrors wall_clock_errors;  // If the latest wall time decided instead.

 private:
  CommandLog& get_store() { return replicas[0]; }
  Duration get_wall_time() const { return now_ + clock_error_; }

  void run_step() {
    now_ += step_interval;
    if (random_.draw_bernoulli(0.3)) give_stage_command();
    if (random_.draw_bernoulli(0.2)) give_revocation();
    if (random_.draw_bernoulli(0.05)) write_checkpoint();
    if (random_.draw_bernoulli(0.03)) restart_control_node();
    if (random_.draw_bernoulli(0.1)) old_disks_ = replicas;
    if (random_.draw_bernoulli(0.2)) lose_replica();
    for (int count = 0; count < 3; ++count) exchange_commands();
    if (options_.repeats_commands) {
      if (auto command =
              make_repeated_command(get_store().get_heads(test_stage_key), author_->get_run()))
        last_command_id_ = append_entry(*command);
    }
    check_states();
    if (const LogEntry* stamp = find_command_in_force(replicas[1].get_heads(test_stage_key)))
      frames.push_back({ClusterTime(now_ + 1s), stamp->id, is_on_air_});
  }

  CommandId append_entry(const Command& command) {
    entries.push_back({append_command(*author_, get_store(), command), command});
    return entries.back().id;
  }

  void give_stage_command() {
    is_on_air_ = random_.draw_bernoulli(0.5);
    const bool is_exact = random_.draw_bernoulli(options_.exact_cutoff_probability);
    const StageCommand payload =
        is_on_air_
            ? StageCommand{StageState::Live}
            : StageCommand{StageState::Hold, ClusterTime(is_exact ? now_ : report_time_), is_exact};
    Command command{test_stage_key, {}, get_wall_time(), serialize_fields(payload)};
    for (const LogEntry& head : get_store().get_heads(test_stage_key))
      command.parents.push_back(head.id);
    last_command_id_ = append_entry(command);
  }

  void give_revocation() {
    append_entry(make_revocation(
        std::to_string(random_.draw_index(20)),
        random_.draw_bernoulli(0.5) ? std::optional<Duration>(now_ + 100s) : std::nullopt));
  }

  void write_checkpoint() {
    CommandAuthor author = make_test_author(random_.draw_bits());
    append_command(author, get_store(), make_checkpoint_command(get_store(), get_wall_time()));
  }

  void restart_control_node() {
    author_ = make_test_author(random_.draw_bits());
    clock_error_ = from_seconds(random_.draw_uniform(-1, 1) * to_seconds(options_.max_clock_error));
  }

  void lose_replica() {
    const std::size_t index = random_.draw_index(replicas.size());
    if (index == 0 && !options_.loses_store) return;
    const std::size_t other_index =
        (index + 1 + random_.draw_index(replicas.size() - 1)) % replicas.size();
    copy_missing_commands(replicas[index], replicas[other_index]);
    replicas[index] = random_.draw_bernoulli(0.5) ? make_test_log() : old_disks_[index];
    if (index == 0) restart_control_node();
  }

  void exchange_commands() {
    const std::size_t source = random_.draw_index(replicas.size());
    const std::size_t target = random_.draw_index(replicas.size());
    copy_missing_commands(replicas[source], replicas[target], 1 + random_.draw_index(4));
    if (source == 1 && target == 0) report_time_ = now_;
  }

  void check_states() {
    const auto count_error = [&](bool is_replica_live, StateErrors& counts) {
      if (is_replica_live != is_on_air_)
        ++(is_on_air_ ? counts.wrong_off_air_count : counts.wrong_live_count);
    };
    for (const CommandLog& replica : replicas) {
      if (!last_command_id_ || !replica.contains_command(*last_command_id_)) continue;
      const std::span<const LogEntry> heads = replica.get_heads(test_stage_key);
      ASSERT_FALSE(heads.empty());
      count_error(is_live(find_command_in_force(heads)), errors);
      count_error(is_live(&*std::ranges::max_element(
                      heads, {}, [](const LogEntry& head) { return head.command.wall_time; })),
                  wall_clock_errors);
    }
  }

  Random random_;
  HistoryOptions options_;
  std::vector<CommandLog> old_disks_ = replicas;
  std::optional<CommandAuthor> author_;
  Duration now_ = 24h, clock_error_{}, report_time_{};
  std::optional<CommandId> last_command_id_;
  bool is_on_air_ = false;
};

// The definition of the heads, without checkpoints or an order of arrival.
std::map<CommandKey, std::vector<LogEntry>> compute_expected_heads(std::vector<LogEntry> entries) {
  std::set<CommandId> parents;
  for (const LogEntry& entry : entries)
    parents.insert(entry.command.parents.begin(), entry.command.parents.end());
  std::ranges::sort(entries, {}, &LogEntry::id);
  std::map<CommandKey, std::vector<LogEntry>> heads;
  for (const LogEntry& entry : entries) {
    if (!parents.contains(entry.id)) heads[entry.command.key].push_back(entry);
  }
  return heads;
}

std::pair<StateErrors, StateErrors> sum_state_errors(const HistoryOptions& options) {
  StateErrors errors, wall_clock_errors;
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    const LogHistory history(seed, options);
    for (auto [sum, part] : {std::pair(&errors, history.errors),
                             std::pair(&wall_clock_errors, history.wall_clock_errors)}) {
      sum->wrong_live_count += part.wrong_live_count;
      sum->wrong_off_air_count += part.wrong_off_air_count;
    }
  }
  return {errors, wall_clock_errors};
}

TEST(LogHistory, EveryReplicaEndsWithTheHeadsOfAllCommands) {
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    const LogHistory history(seed, {});
    const CommandLog& store = history.replicas[0];
    for (const CommandLog& replica : history.replicas) {
      ASSERT_EQ(replica.get_all_heads(), store.get_all_heads()) << "seed " << seed;
      ASSERT_EQ(replica.get_expiry_horizon(), store.get_expiry_horizon()) << "seed " << seed;
    }
    for (const auto& [key, expected_heads] : compute_expected_heads(history.entries)) {
      const std::span<const LogEntry> heads = store.get_heads(key);
      if (key.kind == CommandKind::StageState) {
        ASSERT_TRUE(std::ranges::equal(heads, expected_heads)) << "seed " << seed;
        continue;
      }
      for (const LogEntry& revocation : expected_heads) {
        const auto expiry_time = parse_fields<Revocation>(revocation.command.payload)->expiry_time;
        ASSERT_TRUE(std::ranges::count(heads, revocation) == 1 ||
                    (expiry_time && expiry_time <= store.get_expiry_horizon()))
            << "seed " << seed;
      }
    }
  }
}

TEST(LogHistory, NoReplicaWithTheLastHoldIsLiveWhateverTheClocksSay) {
  const auto [errors, wall_clock_errors] = sum_state_errors({});
  EXPECT_EQ(errors.wrong_live_count, 0);
  EXPECT_GT(wall_clock_errors.wrong_live_count, 0) << "the histories contain no hard case";
}

TEST(LogHistory, RepetitionsKeepMostLiveCommandsOfARebuiltStoreInForce) {
  const StateErrors with_repetitions = sum_state_errors({.max_clock_error = 1s}).first;
  const StateErrors without_repetitions =
      sum_state_errors({.max_clock_error = 1s, .repeats_commands = false}).first;
  EXPECT_LT(2 * with_repetitions.wrong_off_air_count, without_repetitions.wrong_off_air_count);
}

TEST(LogHistory, NoOffAirFrameCountsAsOnAir) {
  for (const HistoryOptions& options :
       {HistoryOptions(), HistoryOptions{.loses_store = false, .exact_cutoff_probability = 0.5}}) {
    int late_stamp_count = 0, on_air_count = 0;
    for (std::uint64_t seed = 0; seed < seed_count / 4; ++seed) {
      LogHistory history(seed, options);
      std::erase_if(history.entries,
                    [](const LogEntry& entry) { return entry.command.key != test_stage_key; });
      for (const LogHistory::Frame& frame : history.frames) {
        const ClusterTime off_air_time = compute_off_air_time(history.entries, frame.stamp);
        ASSERT_TRUE(frame.was_on_air || frame.capture_time >= off_air_time) << "seed " << seed;
        late_stamp_count += !frame.was_on_air && off_air_time != ClusterTime::min();
        on_air_count += frame.capture_time < off_air_time;
      }
    }
    EXPECT_GT(late_stamp_count, 0);
    EXPECT_GT(on_air_count, 0);
  }
}

}  // namespace
}  // namespace voxcast
