#include "encoder/tiles/tile_coordinator.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "cluster/topology.h"
#include "control/stage_record.h"

namespace voxcast {
namespace {

constexpr Duration base_update_interval = 15ms, worker_update_interval = 50ms;
constexpr Duration poll_interval = 50ms;
// A base encoder continues the plans of one that nobody has heard for this long.
constexpr Duration planner_timeout = 200ms;
// Tiles outlast the failure of both base encoders, until another has started.
constexpr Duration plan_lifetime = 3s;
// A plan without tiles is repeated for this long.
constexpr Duration end_repetition_duration = 1s;
// An encoder that a plan has dropped still finishes the earlier frames.
constexpr Duration worker_stop_delay = 300ms;
// A plan from further ahead has a wrong clock, and would outrank all others.
constexpr Duration max_plan_lead = 1s;
// A stage uses only its best-ranked encoders, so that its messages do not grow with the cluster.
constexpr std::size_t max_pool_size = 96;

}  // namespace

TileCoordinator::TileCoordinator(Transport& transport, const Timebase& timebase, NodeName name,
                                 StagePipelineFactory make_pipeline, PlanHandler handle_plan)
    : transport_(transport),
      timebase_(timebase),
      name_(std::move(name)),
      make_pipeline_(std::move(make_pipeline)),
      handle_plan_(std::move(handle_plan)) {}

void TileCoordinator::set_membership(TimePoint now, const Membership& membership) {
  membership_ = membership;
  std::erase_if(plans_,
                [&](const auto& entry) { return find_stage(membership, entry.first) == nullptr; });
  for (auto& [name, base] : bases_) update_pool(name, base);
  if (!worker_) return;
  const StageRecord* stage = find_stage(membership, worker_->get_stage().name);
  if (stage == nullptr || !has_same_settings(*stage, worker_->get_stage())) worker_.reset();
  if (worker_) worker_->get_rigs().set_membership(now, membership);
  update_worker(now);
}

void TileCoordinator::start_base(TimePoint now, const StageRecord& stage,
                                 TilePlanner::CellSource list_cells) {
  worker_.reset();
  Base& base =
      bases_.try_emplace(stage.name, transport_, name_, stage, std::move(list_cells)).first->second;
  update_pool(stage.name, base);
  if (const auto known = plans_.find(stage.name); known != plans_.end()) {
    known->second.expiry_time = now + plan_lifetime;
    handle_plan_(now, known->second.plan);
  }
}

// Subscribers replace a failed base encoder with the next in rank, so tiles start at the other end.
void TileCoordinator::update_pool(const StageName& name, Base& base) {
  std::vector<const NodeRecord*> encoders = rank_nodes(membership_, Role::Encoder, name);
  encoders.resize(std::min(encoders.size(), max_pool_size));
  base.has_pool = encoders.size() > encoders_per_stage;
  std::erase_if(encoders, [&](const NodeRecord* node) { return node->name == name_; });
  base.links.set_encoders(encoders);
  std::vector<NodeName> pool;
  for (const NodeRecord* node : std::views::reverse(encoders)) pool.push_back(node->name);
  base.planner.set_pool(std::move(pool));
}

void TileCoordinator::record_base_frame(TimePoint now, const StageName& name,
                                        ClusterTime capture_time, int effort_level) {
  Base& base = bases_.at(name);
  base.planner.record_frame(now, capture_time, base.has_pool ? effort_level : 0);
  if (is_active(now, name, base))
    next_update_time_ = std::min(next_update_time_, now + base_update_interval);
}

void TileCoordinator::record_timer_delay(Duration delay) {
  constexpr int sample_count = 64;
  timer_delay_ += (std::min<Duration>(delay, max_frame_age) - timer_delay_) / sample_count;
}

bool TileCoordinator::record_tile_layer(TimePoint now, const StageName& name,
                                        const EncodedLayer& layer) {
  if (!worker_ || worker_->get_stage().name != name || worker_->get_tile_id() != layer.tile_id)
    return false;
  const bool is_published = worker_->should_publish(layer);
  if (!worker_->record_layer(now, layer)) return is_published;
  const KnownPlan& known = plans_.at(name);
  const Bytes report = serialize_message(make_report(now, known));
  for (const auto& [connection, poll_time] : known.poll_times)
    transport_.send_bytes(connection, report);
  return is_published;
}

std::optional<TiledStageStatus> TileCoordinator::find_stage_status(const StageName& name) const {
  const auto known = plans_.find(name);
  const auto base = bases_.find(name);
  if (known == plans_.end() || base == bases_.end() || !base->second.time_table)
    return std::nullopt;
  const TilePlan plan = RepeatPlanner::remove_repeats(known->second.plan);
  return TiledStageStatus{plan, base->second.time_table->get_times(plan)};
}

std::optional<TileWorkerStatus> TileCoordinator::find_worker_status() const {
  if (!worker_) return std::nullopt;
  return TileWorkerStatus{
      make_report(update_time_, plans_.at(worker_->get_stage().name)),
      worker_->get_max_sample_count(),
      worker_->is_calibrating() ? worker_->get_rigs().get_status() : std::vector<RigStatus>()};
}

void TileCoordinator::handle_connected(TimePoint now, ConnectionId connection,
                                       const PeerInfo& peer) {
  if (worker_) worker_->get_rigs().handle_connected(now, connection, peer);
  for (auto& [name, base] : bases_) {
    if (base.links.handle_connected(now, connection, peer)) base.next_poll_time = now;
  }
  if (peer.is_outgoing) return;
  if (peer.role == Role::Encoder) encoder_connections_[connection] = peer.name;
  if (peer.role == Role::Relay) relay_connections_.insert(connection);
}

bool TileCoordinator::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  if (worker_ && worker_->get_rigs().handle_message(now, connection, message)) return true;
  const MessageType type = get_message_type(message);
  if ((type == MessageType::MediaFeedback || type == MessageType::SubscribeRequest) &&
      relay_connections_.contains(connection))
    relay_message_time_ = now;
  if (type != MessageType::TilePlan && type != MessageType::TileReport) return false;
  if (handle_pool_message(now, connection, message)) return true;
  const auto sender = encoder_connections_.find(connection);
  if (sender == encoder_connections_.end()) return false;
  if (const auto plan = parse_message<TilePlan>(message))
    handle_poll(now, connection, sender->second, *plan);
  return true;
}

void TileCoordinator::handle_closed(TimePoint now, ConnectionId connection) {
  if (worker_) worker_->get_rigs().handle_closed(now, connection);
  for (auto& [name, base] : bases_) base.links.handle_closed(connection);
  encoder_connections_.erase(connection);
  relay_connections_.erase(connection);
}

void TileCoordinator::handle_timeout(TimePoint now) {
  if (worker_ && now >= worker_->get_rigs().get_next_timeout())
    worker_->get_rigs().handle_timeout(now);
  if (now < next_update_time_) return;
  // After a pause of this node, the messages that it has yet to read decide.
  const bool has_paused = now > next_update_time_ + poll_interval;
  update_time_ = now;
  next_update_time_ = no_timeout;
  for (auto& [name, known] : plans_) {
    if (has_paused) known.planner_time = now;
    std::erase_if(known.poll_times, [&](const auto& entry) { return now > entry.second + 1s; });
  }
  for (auto& [name, base] : bases_) update_base(now, name, base);
  std::erase_if(plans_, [&](const auto& entry) {
    return now >= entry.second.expiry_time && !bases_.contains(entry.first);
  });
  update_worker(now);
  if (worker_) worker_->update_rigs(now);
  if (!plans_.empty())
    next_update_time_ = std::min(next_update_time_, now + worker_update_interval);
}

TimePoint TileCoordinator::get_next_timeout() const {
  return std::min(next_update_time_, worker_ ? worker_->get_rigs().get_next_timeout() : no_timeout);
}

bool TileCoordinator::is_active(TimePoint now, const StageName& name, const Base& base) const {
  const auto known = plans_.find(name);
  return base.planner.needs_tiles() ||
         (known != plans_.end() && (!known->second.plan.tiles.empty() ||
                                    now < known->second.adoption_time + end_repetition_duration));
}

// A node without frames is silent, so that another base encoder takes over.
void TileCoordinator::update_base(TimePoint now, const StageName& name, Base& base) {
  if (!is_active(now, name, base)) return base.links.close_connections();
  if (!base.planner.has_frames(now)) return;
  next_update_time_ = now + base_update_interval;
  KnownPlan& known = plans_.try_emplace(name, KnownPlan{.plan = {.stage = name}}).first->second;
  known.expiry_time = now + plan_lifetime;
  base.planner.get_monitor().update_health(now, known.plan, base.planner.get_frame_time());
  if (known.plan.planner == name_ || known.plan.tiles.empty() ||
      now > known.planner_time + planner_timeout) {
    if (const std::optional<TilePlan> plan = base.planner.update_plan(now, known.plan)) {
      adopt_plan(now, *plan);
      base.next_poll_time = now;
    }
  }
  if (now < base.next_poll_time) return;
  base.next_poll_time = now + poll_interval;
  base.links.send_to_all(now, serialize_message(known.plan));
}

// The answer to a poll is a report, which a newer plan may precede.
bool TileCoordinator::handle_pool_message(TimePoint now, ConnectionId connection,
                                          ByteSpan message) {
  for (auto& [name, base] : bases_) {
    const NodeName* sender = base.links.record_message(now, connection);
    if (sender == nullptr) continue;
    if (const auto plan = parse_message<TilePlan>(message); plan && plan->stage == name)
      adopt_plan(now, *plan);
    const auto report = parse_message<TileReport>(message);
    const auto known = plans_.find(name);
    if (!report || report->stage != name || known == plans_.end()) return true;
    base.planner.get_monitor().record_report(now, *sender, *report);
    if (report->plan_time == known->second.plan.first_capture_time) {
      known->second.planner_time = std::max(
          known->second.planner_time, now - std::clamp<Duration>(report->planner_silence, 0s, 1h));
    }
    if (!report->frame || !known->second.plan.has_published_tiles()) return true;
    if (!base.time_table) base.time_table = std::make_unique<TileTimeTable>();
    base.time_table->record_frame(*sender, *report->frame, base.frame_interval);
    return true;
  }
  return false;
}

void TileCoordinator::handle_poll(TimePoint now, ConnectionId connection, const NodeName& sender,
                                  const TilePlan& plan) {
  KnownPlan* known = adopt_plan(now, plan);
  if (known == nullptr) return;
  known->expiry_time = now + plan_lifetime;
  known->poll_times[connection] = now;
  if (sender == known->plan.planner) known->planner_time = known->direct_planner_time = now;
  if (plan.first_capture_time < known->plan.first_capture_time)
    send_control_message(transport_, connection, known->plan);
  send_control_message(transport_, connection, make_report(now, *known));
}

TileCoordinator::KnownPlan* TileCoordinator::adopt_plan(TimePoint now, const TilePlan& plan) {
  if (!is_valid_plan(plan) || find_stage(membership_, plan.stage) == nullptr ||
      !timebase_.is_synchronized() ||
      plan.first_capture_time > timebase_.get_cluster_time(now) + max_plan_lead)
    return nullptr;
  const auto [entry, is_first] = plans_.try_emplace(plan.stage);
  KnownPlan& known = entry->second;
  if (!is_first && plan.first_capture_time <= known.plan.first_capture_time) return &known;
  if (plan.planner != known.plan.planner) known.planner_time = now;
  known.plan = plan;
  known.adoption_time = now;
  known.expiry_time = now + plan_lifetime;
  next_update_time_ = std::min(next_update_time_, now + base_update_interval);
  if (bases_.contains(plan.stage)) handle_plan_(now, plan);
  if (worker_ && worker_->get_stage().name == plan.stage) worker_->apply_plan(now, plan);
  update_worker(now);
  return &known;
}

void TileCoordinator::update_worker(TimePoint now) {
  if (worker_) {
    const auto known = plans_.find(worker_->get_stage().name);
    const TileAssignment* tile =
        known == plans_.end() ? nullptr : known->second.plan.find_tile(name_);
    if (tile != nullptr) worker_stop_time_ = now + worker_stop_delay;
    if (known == plans_.end() || now >= worker_stop_time_ || !may_run_tile(known->second.plan) ||
        (tile != nullptr && tile->tile_id != worker_->get_tile_id()))
      worker_.reset();
  }
  for (const auto& [name, known] : plans_) {
    if (known.plan.find_tile(name_) == nullptr || !may_run_tile(known.plan) || is_draining_ ||
        (worker_ && (worker_->get_stage().name == name ||
                     known.plan.get_supply_percent(0) > get_max_supply_percent())))
      continue;
    worker_.reset();
    worker_ = std::make_unique<TileWorker>(now, transport_, timebase_, membership_, name_,
                                           known.plan, make_pipeline_);
    worker_stop_time_ = now + worker_stop_delay;
  }
}

bool TileCoordinator::may_run_tile(const TilePlan& plan) const {
  return bases_.empty() && find_stage(membership_, plan.stage)->state != StageState::Ended;
}

// Requires a worker.
std::uint32_t TileCoordinator::get_max_supply_percent() const {
  const TilePlan& plan = plans_.at(worker_->get_stage().name).plan;
  return plan.find_tile(name_) == nullptr ? UINT32_MAX : plan.get_supply_percent(-1);
}

TileReport TileCoordinator::make_report(TimePoint now, const KnownPlan& known) const {
  TileReport report{.stage = known.plan.stage,
                    .plan_time = known.plan.first_capture_time,
                    .planner_silence = now - known.direct_planner_time,
                    .is_available = may_run_tile(known.plan) && !is_draining_,
                    .timer_delay = timer_delay_};
  if (!worker_) return report;
  if (worker_->get_stage().name != known.plan.stage) {
    if (std::exchange(report.is_available, false))
      report.max_supply_percent = get_max_supply_percent();
    return report;
  }
  worker_->describe_tile(now, report);
  report.relay_silence =
      now -
      std::max(relay_message_time_, worker_->get_publishing_start_time(now).value_or(TimePoint()));
  return report;
}

}  // namespace voxcast
