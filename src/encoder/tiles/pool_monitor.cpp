#include "encoder/tiles/pool_monitor.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "encoder/tiles/tiling_trigger.h"

namespace voxcast {
namespace {

// An encoder reports each frame, and answers each repetition of the plan.
constexpr Duration max_tile_silence = 110ms, max_spare_silence = 700ms;
// A longer interval between two updates is a pause of this node, which says nothing about others.
constexpr Duration max_update_interval = 70ms;

// An encoder that still reports has failed once it has had one of these faults for this long.
constexpr Duration max_fault_duration = 200ms;
constexpr Duration max_frame_lag = max_frame_age;
// A few late rigs miss different frames of each encoder.
constexpr double min_image_fraction = 0.8;
// A relay acknowledges each frame, and repeats its request to a spare each second.
constexpr Duration max_tile_relay_silence = 300ms, max_spare_relay_silence = 1200ms;
// The time to answer a listing, to encode a first frame, and to connect to the rigs and relays.
constexpr Duration listing_grace = 400ms, box_grace = 300ms, connection_grace = 1500ms;

constexpr Duration max_useful_frame_lag = 150ms;

constexpr int recent_frame_count = 4;
constexpr Duration max_counted_duration = 80ms;

constexpr Duration min_exclusion = 500ms, max_exclusion = 8s;
// The first frames of a box have no references. Those of a new listing also allocate memory, which
// can stall the whole process.
constexpr int unmeasured_frame_count = 2, cold_frame_count = 15;
constexpr Duration max_cold_tile_silence = 250ms;
constexpr int min_cost_sample_count = 5;
constexpr double cost_smoothing = 0.07;
// One frame raises the cost by at most cost_smoothing times this ratio.
constexpr double max_cost_ratio = 2.5;
// Frames without fusion are not measured, so a cost that has ended fusion must soon be tried again.
constexpr Duration cost_lifetime = 10s, unfused_cost_lifetime = 1500ms;

template <typename Value>
Value select_median(std::vector<Value> values) {
  std::ranges::sort(values);
  return values.empty() ? Value() : values[values.size() / 2];
}

}  // namespace

void PoolMonitor::record_report(TimePoint now, const NodeName& name, const TileReport& report) {
  Encoder& encoder = encoders_[name];
  const std::optional<TileFrameReport> previous = std::exchange(encoder.report, report).frame;
  encoder.report_time = now;
  if (!report.frame || (previous && previous->capture_time == report.frame->capture_time)) return;
  encoder.recent_duration +=
      (std::min(report.frame->duration, max_counted_duration) - encoder.recent_duration) /
      recent_frame_count;
  if (report.frame->full_work_duration <= 0us)
    encoder.cost_expiry_time = std::min(encoder.cost_expiry_time, now + unfused_cost_lifetime);
  encoder.cold_frame_count = std::max(encoder.cold_frame_count - 1, 0);
  if (++encoder.frame_count <= unmeasured_frame_count || encoder.cold_frame_count > 0 ||
      report.frame->full_work_duration <= 0us)
    return;
  if (report.frame->cell_count < 2 * overhead_cell_count_) return;  // It would measure mainly that.
  double cost_s = to_seconds(report.frame->full_work_duration) /
                  (report.frame->cell_count + overhead_cell_count_);
  if (now >= encoder.cost_expiry_time) encoder.cost_sample_count = 0;
  encoder.cost_expiry_time = now + cost_lifetime;
  if (++encoder.cost_sample_count > min_cost_sample_count)
    cost_s = std::min(cost_s, max_cost_ratio * encoder.cell_cost_s);
  encoder.cell_cost_s = std::lerp(encoder.cell_cost_s, cost_s,
                                  std::max(cost_smoothing, 1.0 / encoder.cost_sample_count));
}

// Rigs and relays that most tiles lack are no fault of one encoder.
void PoolMonitor::update_health(TimePoint now, const TilePlan& plan, ClusterTime frame_time) {
  const bool has_paused = now > std::exchange(update_time_, now) + max_update_interval;
  if (has_paused) responsive_time_ = now;
  std::vector<std::uint32_t> image_counts;
  std::vector<Duration> relay_silences;
  for (const TileAssignment& tile : plan.tiles) {
    const Encoder& encoder = encoders_[tile.encoder];
    if (now > encoder.report_time + max_spare_silence || (plan.has_boxes() && !tile.box)) continue;
    image_counts.push_back(encoder.report.image_count);
    relay_silences.push_back(-encoder.report.relay_silence);
  }
  const double min_image_count = std::max(min_image_fraction * select_median(image_counts), 1.0);
  const bool has_relays = -select_median(relay_silences) <= max_tile_relay_silence / 2;

  for (auto& [name, encoder] : encoders_) {
    const TileAssignment* tile = plan.find_tile(name);
    if (tile == nullptr) {
      encoder.listed_id = 0;
      encoder.has_box = false;
      continue;
    }
    if (std::exchange(encoder.listed_id, tile->tile_id) != tile->tile_id) {
      encoder.listing_time = now;
      encoder.cold_frame_count = cold_frame_count;
      encoder.healthy_time = now + connection_grace;
    }
    if (std::exchange(encoder.has_box, tile->box.has_value()) != tile->box.has_value()) {
      encoder.frame_count = 0;
      encoder.healthy_time = now + (tile->box ? box_grace : connection_grace);
    }
    const TileReport& report = encoder.report;
    const Duration max_relay_silence = tile->box ? max_tile_relay_silence : max_spare_relay_silence;
    encoder.is_ready = report.tile_id == tile->tile_id && report.image_count >= min_image_count &&
                       (!has_relays || report.relay_silence <= max_relay_silence);
    const bool is_current =
        !tile->box || (report.frame && frame_time <= report.frame->capture_time + max_frame_lag);
    if (has_paused) encoder.healthy_time = std::max(encoder.healthy_time, now + box_grace);
    if (encoder.is_ready && is_current) encoder.healthy_time = std::max(encoder.healthy_time, now);
  }
}

void PoolMonitor::exclude_encoder(TimePoint now, const NodeName& name) {
  if (is_excluded(now, name)) return;
  Encoder& encoder = encoders_[name];
  encoder.exclusion_duration = now < encoder.exclusion_end_time + max_exclusion
                                   ? std::min(2 * encoder.exclusion_duration, max_exclusion)
                                   : min_exclusion;
  encoder.exclusion_end_time = now + encoder.exclusion_duration;
}

bool PoolMonitor::has_failed(TimePoint now, const TileAssignment& tile) const {
  const Encoder& encoder = encoders_.at(tile.encoder);
  // A node that has just started to monitor the pool needs a handshake first.
  const bool is_due_soon = tile.box && encoder.report_time != TimePoint::min();
  const Duration max_silence = !is_due_soon                   ? max_spare_silence
                               : encoder.cold_frame_count > 0 ? max_cold_tile_silence
                                                              : max_tile_silence;
  const Duration silence = now - std::max(encoder.report_time, responsive_time_);
  return silence > max_silence || now > encoder.healthy_time + max_fault_duration ||
         (!encoder.report.is_available &&
          encoder.report_time > encoder.listing_time + listing_grace);
}

bool PoolMonitor::is_ready(const TileAssignment& tile) const {
  const auto entry = encoders_.find(tile.encoder);
  return entry != encoders_.end() && entry->second.listed_id == tile.tile_id &&
         entry->second.is_ready && entry->second.report.is_available &&
         !is_excluded(update_time_, tile.encoder) &&
         update_time_ <= entry->second.report_time + max_tile_silence;
}

Duration PoolMonitor::get_listed_duration(TimePoint now, const TileAssignment& tile) const {
  const Encoder& encoder = encoders_.at(tile.encoder);
  return encoder.listed_id == tile.tile_id ? now - encoder.listing_time : 0us;
}

bool PoolMonitor::is_cold(const TileAssignment& tile) const {
  return encoders_.at(tile.encoder).cold_frame_count > 0;
}

bool PoolMonitor::is_excluded(TimePoint now, const NodeName& name) const {
  const auto entry = encoders_.find(name);
  return entry != encoders_.end() && now < entry->second.exclusion_end_time;
}

int PoolMonitor::get_stall_grade(const NodeName& name) const {
  const auto entry = encoders_.find(name);
  if (entry == encoders_.end()) return 0;
  return std::bit_width(static_cast<std::uint64_t>(entry->second.report.timer_delay / 1ms));
}

const TileReport* PoolMonitor::find_candidate(TimePoint now, const NodeName& name) const {
  const auto entry = encoders_.find(name);
  if (entry == encoders_.end() || is_excluded(now, name) ||
      now > entry->second.report_time + max_tile_silence)
    return nullptr;
  return &entry->second.report;
}

std::optional<double> PoolMonitor::find_cell_cost(TimePoint now, const NodeName& name) const {
  const auto entry = encoders_.find(name);
  if (entry == encoders_.end() || now >= entry->second.cost_expiry_time ||
      entry->second.cost_sample_count < min_cost_sample_count)
    return std::nullopt;
  return entry->second.cell_cost_s;
}

Duration PoolMonitor::get_recent_duration(const NodeName& name) const {
  const auto entry = encoders_.find(name);
  return entry == encoders_.end() ? 0us : entry->second.recent_duration;
}

double PoolMonitor::compute_mean_level(const TilePlan& plan, ClusterTime frame_time) const {
  double level_sum = 0, count = 0;
  for (const TileAssignment& tile : plan.tiles) {
    if (!tile.box) continue;
    const std::optional<TileFrameReport>& frame = encoders_.at(tile.encoder).report.frame;
    const bool is_timely = frame && frame_time <= frame->capture_time + max_useful_frame_lag;
    level_sum += is_timely ? std::min<int>(frame->effort_level, no_detail_level) : no_detail_level;
    ++count;
  }
  return count > 0 ? level_sum / count : no_detail_level;
}

std::optional<std::uint32_t> PoolMonitor::find_cell_count(const NodeName& name) const {
  const auto entry = encoders_.find(name);
  if (entry == encoders_.end() || !entry->second.report.frame || entry->second.frame_count == 0)
    return std::nullopt;
  return entry->second.report.frame->cell_count;
}

}  // namespace voxcast
