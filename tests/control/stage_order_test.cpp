#include "control/stage_fixture.h"
#include "control/store_keys.h"

// Random histories of one stage: commands, nodes that return with old disks, losses and rollbacks
// of the store, a cluster time that leads the wall clock, and control nodes whose clocks differ.
namespace voxcast::testing_services {
namespace {

using enum StageState;

constexpr std::uint64_t seed_count = 150;
constexpr Duration command_interval = 10s;  // Exceeds the difference between two wall clocks.

class StageModel : private StageFixture {
 public:
  explicit StageModel(std::uint64_t seed) : random(seed) {
    configured_stage_.state = random.draw_bernoulli(0.5) ? Live : Rehearsal;
    configuration.stages.clear();
    if (random.draw_bernoulli(0.5)) configuration.stages = {configured_stage_};
    replace_store({});
  }

  void run_random_steps(int step_count) {
    for (int index = 0; index < step_count; ++index) {
      if (random.draw_bernoulli(0.5)) run_command(random.draw_bernoulli(0.5));
      if (random.draw_bernoulli(0.5)) synchronize_node(random.draw_index(disks_.size()));
      if (random.draw_bernoulli(0.2)) fail_store();
      if (random.draw_bernoulli(0.2)) old_entries_ = stores.back().entries;
      if (random.draw_bernoulli(0.1)) cluster_time_lead_ += 1h;
    }
  }

  void fail_store() { replace_store(random.draw_bernoulli(0.5) ? old_entries_ : Entries()); }

  void run_command(bool has_cluster_time) {
    true_offset_ += command_interval;
    wall_clock_offset = true_offset_ + from_seconds(random.draw_uniform(-4, 4));
    if (has_cluster_time) synchronize_node(random.draw_index(disks_.size()));
    const Time time = has_cluster_time
                          ? Time(clock.now.time_since_epoch() + true_offset_ + cluster_time_lead_)
                          : Time();
    expects_removal = false;
    if (const bool is_removed = read_stage().is_removed;
        is_removed || random.draw_bernoulli(0.25)) {
      StageRecord stage = configured_stage_;
      expected_frame_rate_hz = stage.frame_rate_hz = ++last_frame_rate_hz_;
      if (is_removed) expected_state.reset();
      return put_stage(stage, time);
    }
    expected_state = static_cast<StageState>(random.draw_index(4));
    set_state("main", *expected_state, time);
    expects_removal = expected_state == Ended && random.draw_bernoulli(0.5);
    if (!expects_removal) return;
    remove_stage("main");
    expected_frame_rate_hz.reset();
  }

  void synchronize_node(std::size_t index) {
    constexpr std::array roles = {Role::Encoder, Role::Encoder, Role::Relay, Role::Archive};
    start_node(roles[index], "node-" + std::to_string(index), disks_[index], 1s);
    // A node that kept returning its commands would append to the log again.
    const std::string log_end = stores.back().entries.at(store_keys::log_end_key).value;
    clock.advance_by(1s);
    EXPECT_EQ(stores.back().entries.at(store_keys::log_end_key).value, log_end);
    disks_[index] = stop_last_node();
  }

  void synchronize_all_nodes() {
    const std::size_t first_index = random.draw_index(disks_.size());
    for (std::size_t index = 0; index < disks_.size(); ++index)
      synchronize_node((first_index + index) % disks_.size());
  }

  StageRecord read_stage() const { return get_stage(); }

  Random random;
  std::optional<StageState> expected_state;
  std::optional<double> expected_frame_rate_hz;
  bool expects_removal = false;

 private:
  using Entries = std::map<std::string, KeyValue>;

  void TestBody() override {}

  void replace_store(const Entries& entries) {
    std::erase(clock.machines, &services.back());
    rebuild_store(entries);
  }

  Entries old_entries_;
  StageRecord configured_stage_{"main"};
  std::array<NodeDisk, 4> disks_;
  Duration true_offset_ = wall_clock_offset;
  Duration cluster_time_lead_{};
  double last_frame_rate_hz_ = 30;
};

TEST(StageOrder, NoOldDiskUndoesACommandWithoutAClusterTime) {
  for (std::uint64_t seed = 0; seed < seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    StageModel model(seed);
    model.run_random_steps(12);
    model.fail_store();
    model.expected_state.reset();
    model.expected_frame_rate_hz.reset();
    for (std::uint64_t count = 1 + model.random.draw_index(3); count > 0; --count)
      model.run_command(false);
    model.synchronize_all_nodes();
    const StageRecord stage = model.read_stage();
    EXPECT_EQ(stage.is_removed, model.expects_removal);
    EXPECT_EQ(stage.state, model.expected_state.value_or(stage.state));
    EXPECT_EQ(stage.frame_rate_hz, model.expected_frame_rate_hz.value_or(stage.frame_rate_hz));
  }
}

TEST(StageOrder, AnOffAirCommandThatOneDiskHasKeepsTheStageOffAir) {
  for (std::uint64_t seed = 0; seed < seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    StageModel model(seed);
    model.run_random_steps(12);
    model.expected_state.reset();
    while (model.expected_state.value_or(Live) == Live)
      model.run_command(model.random.draw_bernoulli(0.3));
    model.synchronize_node(model.random.draw_index(4));
    model.fail_store();
    model.synchronize_all_nodes();
    EXPECT_NE(model.read_stage().state, Live);
  }
}

}  // namespace
}  // namespace voxcast::testing_services
