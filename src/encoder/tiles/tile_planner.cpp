#include "encoder/tiles/tile_planner.h"

#include <algorithm>
#include <utility>

#include "cluster/topology.h"

namespace voxcast {
namespace {

constexpr Duration update_interval = 100ms;
// A plan gets a new number this often, so that it outranks any that a cut-off planner has left.
constexpr Duration renewal_interval = 1s;
constexpr Duration max_frame_gap = 300ms;

// Leaves ids for the replacements of failed encoders.
constexpr std::size_t max_listed_count = 48;
// The first tiles wait this long for the slower encoders to connect, or they would be overloaded.
constexpr Duration max_start_delay = 700ms;
// Tiles may end with a demand of this many encoders. One copes with about 2.1, but a base encoder
// may be slower, and a wrong end costs every viewer 2 to 3 s of detail.
constexpr double max_untiled_encoder_count = 1.35;

// A spare takes the tile of an encoder that has this multiple of the median cost. If a tile that
// cannot be divided takes that multiple of the target, so does any spare that may be faster.
constexpr double slow_cost_ratio = 1.8, slow_tile_lateness = 1.6, min_speedup = 1.3;
// It must have been so for this long, since the spare starts cold.
constexpr Duration swap_delay = 700ms;

// A layout's score rises by this fraction for each multiple of the estimated encoders that it uses.
constexpr double encoder_price = 0.25;
// Moving a cut costs delta forms, so it must lower the score to this fraction: soon after another
// move, later, and to give encoders back.
constexpr double max_repeated_score_ratio = 0.75, max_moved_score_ratio = 0.9,
                 max_shrunk_score_ratio = 0.975;
constexpr Duration min_move_interval = 400ms;
// Encoders are given back after this long, or sooner if half of them would do.
constexpr Duration shrink_delay = 2s, halving_delay = 500ms;

}  // namespace

TilePlanner::TilePlanner(NodeName name, const StageRecord& stage, CellSource list_cells)
    : name_(std::move(name)),
      frame_interval_(from_seconds(1 / stage.frame_rate_hz)),
      list_cells_(std::move(list_cells)),
      model_(stage),
      monitor_(model_.get_overhead_cell_count()) {}

void TilePlanner::record_frame(TimePoint now, ClusterTime capture_time, int effort_level) {
  trigger_.record_frame(now, has_frames(now) ? now - frame_arrival_time_ : frame_interval_,
                        effort_level);
  frame_time_ = capture_time;
  frame_arrival_time_ = now;
}

bool TilePlanner::has_frames(TimePoint now) const {
  return now < frame_arrival_time_ + std::max(max_frame_gap, 3 * frame_interval_);
}

std::optional<TilePlan> TilePlanner::update_plan(TimePoint now, const TilePlan& published) {
  const TilePlan previous = RepeatPlanner::remove_repeats(published);
  const bool has_failure = std::ranges::any_of(
      previous.tiles, [&](const TileAssignment& tile) { return monitor_.has_failed(now, tile); });
  if (!has_failure && now < next_update_time_) return std::nullopt;
  next_update_time_ = now + update_interval;
  model_.update_model(now, frame_time_, list_cells_(), previous.tiles, monitor_);
  const LoadModel::Demand demand = model_.compute_demand(previous.tiles);
  TilePlan plan = previous;
  plan.planner = name_;

  const TilingTrigger::TileLoad load{
      .cell_count = model_.get_cell_count(),
      .mean_level = monitor_.compute_mean_level(previous, frame_time_),
      .may_fit = demand.encoder_count <= max_untiled_encoder_count};
  const bool is_on_trial = !previous.has_published_tiles();
  plan.is_trial = is_on_trial && !(trigger_.needs_tiles() && trigger_.check_trial(now, load));
  if (is_on_trial ? !trigger_.needs_tiles() : trigger_.check_end(now, load)) {
    if (previous.tiles.empty()) return std::nullopt;
    return number_plan(now, previous, {.stage = plan.stage, .planner = name_}, 2.5);
  }

  const bool has_vacant_box = replace_failed_encoders(now, plan.tiles);
  const bool only_replaces = !has_vacant_box && plan.has_boxes() &&
                             (has_failure || replace_slow_encoder(now, demand, plan.tiles));
  if (!only_replaces) update_layout(now, demand, has_vacant_box, plan.tiles);
  model_.choose_effort_levels(now, plan.tiles);
  plan.needed_encoder_count = std::max(demand.tile_count, count_boxes(plan.tiles));
  recruit_encoders(now, previous, plan);
  if (!plan.is_trial) repeats_.assign_repeats(monitor_, list_ready_spares(plan.tiles), plan.tiles);

  const bool is_current =
      plan.is_trial == previous.is_trial && plan.planner == previous.planner && now < renewal_time_;
  if (plan.tiles == published.tiles && (plan.tiles.empty() || is_current)) return std::nullopt;
  // The rigs may already be sending the next frame, and any moved box would lose a part of it.
  return number_plan(now, previous, std::move(plan),
                     !has_failure    ? 2.5
                     : only_replaces ? 0.5
                                     : 1.5);
}

// The best comes first.
std::vector<TileAssignment*> TilePlanner::list_ready_spares(TileList& tiles) const {
  std::vector<TileAssignment*> spares;
  for (TileAssignment& tile : tiles) {
    if (!tile.box && monitor_.is_ready(tile)) spares.push_back(&tile);
  }
  std::ranges::stable_sort(spares, {}, [&](const TileAssignment* tile) {
    return std::tuple(model_.get_cell_cost(tile->encoder), monitor_.is_cold(*tile),
                      monitor_.get_stall_grade(tile->encoder));
  });
  return spares;
}

// An encoder that loses its box stays connected as a spare, in case it has only stalled. Returns
// true if no spare could take a box.
bool TilePlanner::replace_failed_encoders(TimePoint now, TileList& tiles) {
  for (TileAssignment* spare : list_ready_spares(tiles)) {
    for (TileAssignment& tile : tiles) {
      if (tile.box && repeats_.is_repeating(spare->encoder, tile.encoder) &&
          monitor_.has_failed(now, tile)) {
        monitor_.exclude_encoder(now, tile.encoder);
        std::swap(spare->box, tile.box);
      }
    }
  }
  std::vector<TileBox> vacant_boxes;
  for (auto tile = tiles.begin(); tile != tiles.end();) {
    const bool has_failed = monitor_.has_failed(now, *tile), is_spare = !tile->box;
    if (has_failed) monitor_.exclude_encoder(now, tile->encoder);
    if (has_failed && !is_spare) vacant_boxes.push_back(*std::exchange(tile->box, std::nullopt));
    tile = has_failed && is_spare ? tiles.erase(tile) : tile + 1;
  }
  for (TileAssignment* spare : list_ready_spares(tiles)) {
    if (vacant_boxes.empty()) break;
    spare->box = vacant_boxes.back();
    vacant_boxes.pop_back();
  }
  return !vacant_boxes.empty();
}

// Returns true if a spare has taken the box of the slowest encoder.
bool TilePlanner::replace_slow_encoder(TimePoint now, const LoadModel::Demand& demand,
                                       TileList& tiles) {
  const std::vector<TileAssignment*> spares = list_ready_spares(tiles);
  TileAssignment& slowest = *std::ranges::max_element(tiles, {}, [&](const TileAssignment& tile) {
    return tile.box ? model_.get_cell_cost(tile.encoder) : 0;
  });
  const double cost = model_.get_cell_cost(slowest.encoder);
  const bool is_indivisible_and_late = model_.is_measured(slowest.encoder) &&
                                       count_boxes(tiles) >= demand.max_tile_count &&
                                       model_.predict_lateness({slowest}) > slow_tile_lateness;
  if (cost <= slow_cost_ratio * model_.get_median_cell_cost() && !is_indivisible_and_late)
    even_speed_time_ = now;
  if (now < even_speed_time_ + swap_delay) return false;
  const auto spare = std::ranges::find_if(spares, [&](const TileAssignment* tile) {
    return !model_.is_measured(tile->encoder) ||
           min_speedup * model_.get_cell_cost(tile->encoder) < cost;
  });
  if (spare == spares.end()) return false;
  std::swap((*spare)->box, slowest.box);
  monitor_.exclude_encoder(now, slowest.encoder);
  even_speed_time_ = now;
  return true;
}

// Compares the current layout with a new one of as many tiles, and with one of another count.
void TilePlanner::update_layout(TimePoint now, const LoadModel::Demand& demand, bool has_vacant_box,
                                TileList& tiles) {
  const std::size_t box_count = count_boxes(tiles);
  const std::size_t usable_count = box_count + list_ready_spares(tiles).size();
  const std::size_t estimated_count = std::min(demand.tile_count, usable_count);
  if (estimated_count >= box_count) busy_time_ = now;
  if (has_vacant_box) {
    tiles = assign_boxes(tiles, usable_count);
    move_time_ = now;
    return;
  }
  if (box_count == 0) {
    if (usable_count > 0 && (usable_count >= std::min(demand.tile_count, tiles.size()) ||
                             monitor_.get_listed_duration(now, tiles.front()) >= max_start_delay))
      tiles = assign_boxes(tiles, estimated_count);
    return;
  }

  const auto get_score = [&](const TileList& layout) {
    return std::max(model_.predict_lateness(layout), 1.0) *
           (1 + encoder_price * count_boxes(layout) / demand.tile_count);
  };
  const auto try_layout = [&](std::size_t count, double max_score_ratio) {
    TileList layout = assign_boxes(tiles, count);
    if (get_score(layout) >= max_score_ratio * get_score(tiles)) return;
    tiles = std::move(layout);
    move_time_ = now;
  };
  const double max_score_ratio =
      now < move_time_ + min_move_interval ? max_repeated_score_ratio : max_moved_score_ratio;
  const bool is_late = model_.predict_lateness(tiles) > 1;
  if (is_late) try_layout(box_count, max_score_ratio);

  // Bodies are lumps of load, so the nearest count may gain nothing. Successive calls try several.
  const auto interpolate = [step = ++layout_attempt_count_ % 4](std::size_t far, std::size_t near) {
    return (far * (3 - step) + near * step) / 3;
  };
  const std::size_t max_count = std::min(usable_count, demand.max_tile_count);
  if (is_late && box_count < estimated_count) {
    try_layout(estimated_count, 1);
  } else if (is_late && box_count < max_count && layout_attempt_count_ % 8 < 4) {
    try_layout(interpolate(max_count, box_count + 1), max_score_ratio);
  } else if (now >=
             busy_time_ + (2 * estimated_count <= box_count ? halving_delay : shrink_delay)) {
    try_layout(interpolate(estimated_count, box_count - 1), max_shrunk_score_ratio);
  }
}

// Gives boxes to tile_count encoders: the fastest of those that have one, then ready spares.
TileList TilePlanner::assign_boxes(TileList tiles, std::size_t tile_count) const {
  std::vector<TileAssignment*> owners;
  for (TileAssignment& tile : tiles) {
    if (tile.box) owners.push_back(&tile);
  }
  std::ranges::stable_sort(
      owners, {}, [&](const TileAssignment* tile) { return model_.get_cell_cost(tile->encoder); });
  for (TileAssignment* spare : list_ready_spares(tiles)) owners.push_back(spare);
  for (; owners.size() > tile_count; owners.pop_back()) owners.back()->box.reset();
  model_.divide_stage(owners);
  return tiles;
}

// Adds or removes spares. A stage that is short takes one encoder at a time from a stage that would
// still have a higher fraction of what it needs.
void TilePlanner::recruit_encoders(TimePoint now, const TilePlan& previous, TilePlan& plan) {
  const std::size_t needed_count = plan.needed_encoder_count;
  const std::size_t count = needed_count + RepeatPlanner::count_spares(needed_count);
  // An encoder that is slow to connect may be outside the venue's network.
  const auto is_usable = [&](const TileAssignment& tile) {
    return tile.box || monitor_.is_ready(tile) ||
           (!monitor_.is_excluded(now, tile.encoder) &&
            monitor_.get_listed_duration(now, tile) < max_start_delay);
  };
  const auto count_usable = [&]() -> std::size_t {
    return std::ranges::count_if(plan.tiles, is_usable);
  };
  // One more is tolerated, so that a noisy demand does not cost handshakes.
  while (count_usable() > count + 1) {
    plan.tiles.erase(std::ranges::max_element(plan.tiles, {}, [&](const TileAssignment& tile) {
      return std::tuple(!tile.box, is_usable(tile), !monitor_.is_ready(tile),
                        model_.get_cell_cost(tile.encoder), monitor_.get_stall_grade(tile.encoder));
    }));
  }
  // Leaves room for the boxes, and for a later planner's name.
  constexpr std::size_t max_box_size = 12, reserved_size = 80;
  std::size_t size = reserved_size + plan.stage.size();
  const auto get_size = [](const NodeName& encoder) { return encoder.size() + 5 + max_box_size; };
  for (const TileAssignment& tile : plan.tiles) size += get_size(tile.encoder);

  std::vector<NodeName> pool = pool_;
  std::ranges::stable_sort(pool, {}, std::bind_front(&PoolMonitor::get_stall_grade, &monitor_));
  for (const bool takes_from_stage : {false, true}) {
    for (const NodeName& encoder : pool) {
      const TileReport* report = monitor_.find_candidate(now, encoder);
      if (report == nullptr || plan.find_tile(encoder) != nullptr ||
          (takes_from_stage ? report->max_supply_percent < plan.get_supply_percent(1)
                            : !report->is_available))
        continue;
      if (count_usable() >= (takes_from_stage ? needed_count : count) ||
          plan.tiles.size() >= max_listed_count ||
          size + get_size(encoder) > max_datagram_message_size)
        return;
      plan.tiles.push_back({allocate_tile_id(previous, plan), encoder});
      size += get_size(encoder);
      if (takes_from_stage) return;
    }
  }
}

// Ids are used in turn, so that subscribers have dropped one before it is used again.
std::uint8_t TilePlanner::allocate_tile_id(const TilePlan& previous, const TilePlan& plan) {
  const auto is_used = [&](const TilePlan& other) {
    return std::ranges::count(other.tiles, last_tile_id_, &TileAssignment::tile_id) > 0;
  };
  for (int attempt = 0;; ++attempt) {
    last_tile_id_ = last_tile_id_ % max_tile_id + 1;
    if (!is_used(plan) && (!is_used(previous) || attempt >= max_tile_id)) return last_tile_id_;
  }
}

// The time lies between two frames. Its last digits differ between planners, so that two plans do
// not tie.
TilePlan TilePlanner::number_plan(TimePoint now, const TilePlan& previous, TilePlan plan,
                                  double lead_frames) {
  const Duration offset(1 + compute_rank(plan.stage, name_) % 1000);
  plan.first_capture_time =
      std::max(frame_time_ + from_seconds(lead_frames * to_seconds(frame_interval_)),
               previous.first_capture_time) +
      offset;
  renewal_time_ = now + renewal_interval;
  return plan;
}

}  // namespace voxcast
