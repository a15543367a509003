#include <gtest/gtest.h>

#include "cluster/virtual_services.h"
#include "control/membership_store.h"
#include "control/signed_snapshot.h"
#include "control/stage_record.h"

// Random histories of one stage: commands, nodes that return with old disks, losses and rollbacks
// of the store, a cluster time that leads the wall clock, and control nodes whose clocks differ.
namespace voxcast::testing_services {
namespace {

using enum StageState;

constexpr std::uint64_t seed_count = 150;
constexpr Duration command_interval = 10s;  // Exceeds the difference between two wall clocks.

class StageModel {
 public:
  explicit StageModel(std::uint64_t seed) : random(seed) {
    configured_stage_.state = random.draw_bernoulli(0.5) ? Live : Rehearsal;
    is_configured_ = random.draw_bernoulli(0.5);
    lose_store();
  }

  void run_random_steps(int step_count) {
    for (int index = 0; index < step_count; ++index) {
      if (random.draw_bernoulli(0.5)) run_command(random.draw_bernoulli(0.5));
      if (random.draw_bernoulli(0.5)) synchronize_node(random.draw_index(disks_.size()));
      if (random.draw_bernoulli(0.2)) fail_store();
      if (random.draw_bernoulli(0.2)) old_entries_ = store_.entries;
      if (random.draw_bernoulli(0.1)) cluster_time_lead_ += 1h;
    }
  }

  void fail_store() {
    if (old_entries_.empty() || random.draw_bernoulli(0.5)) {
      lose_store();
    } else {
      store_.entries = old_entries_;
    }
  }

  void run_command(bool has_cluster_time) {
    clock_.now += command_interval;
    wall_clock_offset_ = from_seconds(random.draw_uniform(-4, 4));
    if (has_cluster_time) synchronize_node(random.draw_index(disks_.size()));
    const StageRecord stored = read_stage();
    StageRecord request = configured_stage_;
    request.has_estimated_time = !has_cluster_time;
    request.settings_change_time = ClusterTime(
        has_cluster_time ? clock_.now.time_since_epoch() + cluster_time_lead_ : get_wall_time());
    request.state_change_time =
        has_cluster_time ? request.settings_change_time : stored.state_change_time + 1us;
    const auto put_stage = [&] {
      return membership_store_->put_stage(request, stored.state_change_time,
                                          request.settings_change_time);
    };
    expects_removal = false;
    if (stored.is_removed || random.draw_bernoulli(0.25)) {
      expected_frame_rate_hz = request.frame_rate_hz = ++last_frame_rate_hz_;
      if (stored.is_removed) expected_state.reset();
      ASSERT_TRUE(run_task(stored.is_removed ? put_stage()
                                             : membership_store_->put_stage_settings(request)));
      return;
    }
    expected_state = request.state = static_cast<StageState>(random.draw_index(4));
    ASSERT_TRUE(run_task(put_stage()));
    expects_removal = request.state == Ended && random.draw_bernoulli(0.5);
    if (expects_removal) {
      ASSERT_TRUE(run_task(membership_store_->remove_stage(request.name)));
    }
  }

  // The first two nodes are encoders.
  void synchronize_node(std::size_t node_index) {
    const MembershipSnapshot stored = read_snapshot();
    MembershipSnapshot lost = disks_[node_index];
    std::erase_if(lost.membership.stages, is_from_configuration);
    if (node_index >= 2) lost = find_lost_records(lost, stored, "node");
    ASSERT_TRUE(run_task(membership_store_->restore_records(lost)));
    disks_[node_index] = read_snapshot();
    // Otherwise the node would repeat its request forever.
    ASSERT_TRUE(run_task(membership_store_->restore_records(lost)));
    ASSERT_EQ(format_membership_json(read_snapshot()), format_membership_json(disks_[node_index]))
        << format_membership_json(lost);
  }

  void synchronize_all_nodes() {
    const std::size_t first_index = random.draw_index(disks_.size());
    for (std::size_t index = 0; index < disks_.size(); ++index)
      synchronize_node((first_index + index) % disks_.size());
  }

  StageRecord read_stage() {
    const std::vector<StageRecord> stages = read_snapshot().membership.stages;
    return stages.empty() ? StageRecord{.state = Ended, .is_removed = true} : stages[0];
  }

  Random random;
  std::optional<StageState> expected_state;
  std::optional<double> expected_frame_rate_hz;
  bool expects_removal = false;

 private:
  Duration get_wall_time() const { return clock_.now.time_since_epoch() + wall_clock_offset_; }

  void lose_store() {
    store_.entries.clear();
    MembershipSnapshot configured{.store_id = std::to_string(random.draw_bits())};
    if (is_configured_) configured.membership.stages = {configured_stage_};
    membership_store_ =
        std::make_unique<MembershipStore>(store_, configured, [this] { return get_wall_time(); });
  }

  MembershipSnapshot read_snapshot() {
    return run_task(membership_store_->read_snapshot(""))->value();
  }

  template <typename Outcome>
  Outcome run_task(Task<Outcome> task) {
    TaskGroup tasks;
    return clock_.wait_for_callback<Outcome>([&](auto callback) {
      tasks.start_task(std::move(task), std::bind_front(callback, TimePoint()));
    });
  }

  VirtualClock clock_;
  MemoryStore store_{clock_};
  std::map<std::string, KeyValue> old_entries_;
  std::unique_ptr<MembershipStore> membership_store_;
  StageRecord configured_stage_{"main"};
  bool is_configured_ = false;  // In the control nodes' configuration file.
  std::array<MembershipSnapshot, 4> disks_;
  Duration cluster_time_lead_{};
  Duration wall_clock_offset_{};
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
