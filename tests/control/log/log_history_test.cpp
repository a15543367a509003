// Random histories of commands, partial exchanges, checkpoints, wrong clocks, and replicas that are
// lost or return with old disks. Every loss leaves one copy of each command.
#include <algorithm>

#include "control/log/record_commands.h"
#include "control/log/test_log.h"
#include "core/random.h"

namespace voxcast {
namespace {

constexpr std::uint64_t seed_count = 100;
constexpr int step_count = 120;
constexpr Duration step_interval = 10s;

constexpr Duration max_clock_error = 1h;

class LogHistory {
 public:
  explicit LogHistory(std::uint64_t seed) : random_(seed) {
    restart_control_node();
    for (int index = 0; index < step_count; ++index) run_step();
    for (CommandLog& replica : replicas) copy_missing_commands(replica, get_store());
    for (CommandLog& replica : replicas) copy_missing_commands(get_store(), replica);
  }

  // The store, the encoder and three other nodes.
  std::vector<CommandLog> replicas{5, make_test_log()};
  std::vector<LogEntry> entries;  // All but the checkpoints.

 private:
  CommandLog& get_store() { return replicas[0]; }
  Duration get_wall_time() const { return now_ + clock_error_; }

  void run_step() {
    now_ += step_interval;
    if (random_.draw_bernoulli(0.3)) give_stage_command();
    if (random_.draw_bernoulli(0.3)) register_node();
    if (random_.draw_bernoulli(0.2)) give_revocation();
    if (random_.draw_bernoulli(0.05)) write_checkpoint();
    if (random_.draw_bernoulli(0.03)) restart_control_node();
    if (random_.draw_bernoulli(0.1)) old_disks_ = replicas;
    if (random_.draw_bernoulli(0.2)) lose_replica();
    for (int count = 0; count < 3; ++count) exchange_commands();
  }

  void append_entry(CommandAuthor& author, const Command& command) {
    entries.push_back({append_command(author, get_store(), command), command});
  }

  void register_node() {
    const NodeRecord node{.name = std::to_string(random_.draw_index(3))};
    append_entry(*author_, make_node_command(get_store(), node, get_wall_time()));
  }

  void give_stage_command() {
    Command command{test_stage_key, {}, get_wall_time(), serialize_fields(StageCommand())};
    for (const LogEntry& head : get_store().get_heads(test_stage_key))
      command.parents.push_back(head.id);
    CommandAuthor author = make_test_author(random_.draw_bits());
    append_entry(author, command);
  }

  void give_revocation() {
    append_entry(*revocation_author_,
                 make_revocation(std::to_string(random_.draw_index(20)),
                                 random_.draw_bernoulli(0.5) ? std::optional<Duration>(now_ + 100s)
                                                             : std::nullopt));
  }

  void write_checkpoint() { append_checkpoints(get_store(), random_.draw_bits(), get_wall_time()); }

  void restart_control_node() {
    author_ = make_test_author(random_.draw_bits());
    revocation_author_ = make_test_author(random_.draw_bits());
    clock_error_ = from_seconds(random_.draw_uniform(-1, 1) * to_seconds(max_clock_error));
  }

  void lose_replica() {
    const std::size_t index = random_.draw_index(replicas.size());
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
  }

  Random random_;
  std::vector<CommandLog> old_disks_ = replicas;
  std::optional<CommandAuthor> author_, revocation_author_;
  Duration now_ = 24h, clock_error_{};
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

TEST(LogHistory, EveryReplicaEndsWithTheHeadsOfAllCommands) {
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    const LogHistory history(seed);
    const CommandLog& store = history.replicas[0];
    for (const CommandLog& replica : history.replicas) {
      ASSERT_EQ(replica.get_all_heads(), store.get_all_heads()) << "seed " << seed;
      ASSERT_EQ(replica.get_digest(), store.get_digest()) << "seed " << seed;
      ASSERT_EQ(replica.get_revocations().list_revocations(),
                store.get_revocations().list_revocations())
          << "seed " << seed;
      ASSERT_EQ(replica.get_revocations().get_expiry_horizon(),
                store.get_revocations().get_expiry_horizon())
          << "seed " << seed;
    }
    for (const auto& [key, expected_heads] : compute_expected_heads(history.entries)) {
      const std::span<const LogEntry> heads = store.get_heads(key);
      if (key.kind != CommandKind::Revocation) {
        ASSERT_TRUE(std::ranges::equal(heads, expected_heads)) << "seed " << seed;
        continue;
      }
      for (const LogEntry& entry : expected_heads) {
        const Revocation revocation =
            parse_fields<std::vector<Revocation>>(entry.command.payload)->at(0);
        const RevocationSet& revocations = store.get_revocations();
        ASSERT_TRUE(
            revocations.contains_ticket(revocation.ticket_id) ||
            (revocation.expiry_time && revocation.expiry_time <= revocations.get_expiry_horizon()))
            << "seed " << seed;
      }
    }
  }
}

}  // namespace
}  // namespace voxcast
