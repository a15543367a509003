#include <cmath>
#include <deque>
#include <numeric>

#include <fmt/format.h>
#include <tbb/parallel_for.h>

#include "../codec/measurement.h"
#include "core/random.h"
#include "harness/scenario/quality/point_index.h"
#include "studies.h"

namespace voxcast {
namespace {

constexpr float head_priority = 4;

class HeadMeter {
 public:
  explicit HeadMeter(const Show& show) : finder_(show.get_head_level()) {}

  void add_frame(const Show& show) {
    constexpr float max_offset_m = 0.1F;
    const std::vector<codec::Position> nodes = list_nodes(show.get_voxels(), show.get_head_level());
    std::vector<VoxelCoordinates> found;
    time_ms_ += measure_milliseconds([&] { found = finder_.find_heads(nodes); });
    ++frame_count_;
    found_count_ += found.size();
    for (const StagePosition& head : show.locate_heads()) {
      ++true_count_;
      match_count_ += std::ranges::any_of(found, [&](const VoxelCoordinates& center) {
        return get_squared_distance({head, head}, show.to_stage(center)) <
               max_offset_m * max_offset_m;
      });
    }
  }

  void print_result() const {
    fmt::print("Heads: {:.1f} found a frame, recall {:.3f}, precision {:.3f}, {:.2f} ms a frame.\n",
               found_count_ / frame_count_, match_count_ / true_count_, match_count_ / found_count_,
               time_ms_ / frame_count_);
  }

 private:
  HeadFinder finder_;
  double frame_count_ = 0, true_count_ = 0, found_count_ = 0, match_count_ = 0, time_ms_ = 0;
};

// Encodes a design's frames, and sums the sizes of the rung with 8 mm geometry.
struct ChainMeter {
  ChainMeter(const SliceDesign& design, const Show& show)
      : name(design.name), encoder(design, show) {}

  void add_frame(const Show& show) {
    const CodedTile tile = encoder.encode_frame(show);
    offers.emplace_back(make_slice_offers(tile, show.get_voxels(), head_priority),
                        std::vector<Resources>{get_trunk_costs(tile)});
    if (offers.size() == 1) return;
    const std::span<const SliceOffer> previous = offers[offers.size() - 2].get_slices();
    for (const CodedSlice& slice : tile.slices) {
      new_count += std::ranges::find(previous, slice.plan.id, &SliceOffer::id) == previous.end();
      const int layer = tile.find_track(3);
      for (const FrameUnit& unit : tile.list_units(slice, layer, Form::Key))
        key_size += unit.payload_size;
      for (const FrameUnit& unit : tile.list_units(slice, layer, Form::Delta))
        delta_size += unit.payload_size;
    }
    slice_count += tile.slices.size();
  }

  std::string name;
  DesignEncoder encoder;
  std::vector<FrameOffer> offers;
  double slice_count = 0, new_count = 0, key_size = 0, delta_size = 0;
};

struct SelectionMeter {
  void add_choice(const FrameOffer& offer, std::span<const int> indices, const HeadPose& pose,
                  const Resources& budget, bool is_counted) {
    std::vector<SliceWeight> weights;
    compute_slice_weights(offer.get_slices(), pose, SelectorOptions().luma_loss_factor, weights);
    std::map<int, SliceOption> levels;
    double loss = 0, error = 0, previous_error = 0, weight_sum = 0, changed_weight = 0,
           unit_count = 0;
    for (std::size_t index = 0; index < indices.size(); ++index) {
      const SliceOffer& slice = offer.get_slices()[index];
      const SliceOption& option = slice.options[indices[index]];
      loss += weights[index].distance * option.squared_distance_m2 +
              weights[index].luma * option.squared_luma;
      levels[slice.id] = option;
      const SliceOption& previous = previous_levels.try_emplace(slice.id, option).first->second;
      weight_sum += weights[index].luma;
      if (!option.has_same_level(previous)) changed_weight += weights[index].luma;
      error += weights[index].distance * option.squared_distance_m2;
      previous_error += weights[index].distance * previous.squared_distance_m2;
      // In the short ladder, each rung has one more unit than the one below.
      unit_count += option.layer_index / 2.0;
    }
    previous_levels = levels;
    losses.push_back(loss);
    if (!is_counted) return;
    const Resources costs = offer.sum_costs(indices);
    for (int index = 0; index < 3; ++index)
      max_usage = std::max<double>(max_usage, costs[index] / budget[index]);
    // Each unit also has a checksum of four bytes.
    header_share +=
        (unit_count * (unit_header_size + 4) + indices.size() * slice_header_size) / costs[0];
    switch_count += std::abs(10 * std::log10(error / previous_error)) > 3;
    change_sum += changed_weight / weight_sum;
    log_loss_sum += 10 * std::log10(loss);
    ++frame_count;
  }

  std::map<int, SliceOption> previous_levels;
  std::vector<double> losses;
  double frame_count = 0, change_sum = 0, log_loss_sum = 0, max_usage = 0, header_share = 0,
         switch_count = 0;
};

using HeadTracks = std::vector<std::vector<StagePosition>>;  // By frame and performer.

// Each viewer follows a head, and its byte and decode budgets vary by 3% from frame to frame.
void measure_selector(const std::vector<FrameOffer>& offers, const HeadTracks& heads,
                      const Cohort& cohort, const char* name, SelectorOptions options) {
  constexpr int viewer_count = 40, settling_frame_count = 10;
  Random random(1);
  SelectionMeter meter;
  std::vector<double> times_us;
  for (int viewer = 0; viewer < viewer_count; ++viewer) {
    SliceSelector selector(options);
    const std::size_t performer = viewer % heads[0].size();
    const HeadPose start = cohort.get_pose(heads[0][performer], 2.0F * viewer / viewer_count - 1);
    for (std::size_t frame = 0; frame < offers.size(); ++frame) {
      HeadPose pose = start;
      for (int axis = 0; axis < 3; ++axis)
        pose.forward[axis] = heads[frame][performer][axis] - pose.position[axis];
      Resources budget = cohort.get_budget();
      for (int index = 0; index < 2; ++index) budget[index] *= 0.97F + 0.01F * random.draw_index(7);
      std::span<const int> indices;
      const double time_ms = measure_milliseconds(
          [&] { indices = selector.select_options(offers[frame], pose, budget); });
      if (frame >= settling_frame_count) times_us.push_back(1000 * time_ms);
      meter.add_choice(offers[frame], indices, pose, budget, frame >= settling_frame_count);
    }
  }
  std::ranges::sort(times_us);
  // The slowest calls were preempted.
  times_us.resize(times_us.size() * 99 / 100);
  fmt::print("| {} | {} | {:.2f} | {:.1f} | {:.1f} | {:.2f} | {:.1f} | {:.1f} ({:.1f}) |\n",
             cohort.name, name, meter.log_loss_sum / meter.frame_count,
             meter.change_sum / meter.frame_count * 30 * 60,
             meter.switch_count / meter.frame_count * 30 * 60, meter.max_usage,
             100 * meter.header_share / meter.frame_count,
             std::reduce(times_us.begin(), times_us.end()) / times_us.size(), times_us.back());
}

// The viewer faces away, and then turns to a head at once.
void measure_head_turn(const FrameOffer& offer, std::span<const StagePosition> heads,
                       const Cohort& cohort) {
  std::array<double, 3> excess_db{};
  for (const StagePosition& head : heads) {
    SliceSelector selector, steady_selector;
    SelectionMeter meter, steady_meter;
    const HeadPose pose = cohort.get_pose(head, 0);
    HeadPose away = pose;
    away.forward = {1, 0, 1};
    for (int frame = 0; frame < 30; ++frame)
      selector.select_options(offer, away, cohort.get_budget());
    for (int frame = 0; frame < 60; ++frame)
      meter.add_choice(offer, selector.select_options(offer, pose, cohort.get_budget()), pose,
                       cohort.get_budget(), false);
    for (int frame = 0; frame < 60; ++frame)
      steady_meter.add_choice(offer,
                              steady_selector.select_options(offer, pose, cohort.get_budget()),
                              pose, cohort.get_budget(), false);
    for (int index = 0; const int frame : {0, 2, 8}) {
      excess_db[index] = std::max(
          excess_db[index], 10 * std::log10(meter.losses[frame] / steady_meter.losses.back()));
      ++index;
    }
  }
  fmt::print(
      "{}: worst loss 1, 3 and 9 frames after a head turn, above a viewer's that never turned: "
      "{:.2f} dB.\n",
      cohort.name, fmt::join(excess_db, ", "));
}

}  // namespace

void measure_motion(Show& show, int frame_count) {
  show.advance_frame();
  const int cell_level = show.get_cell_level();
  std::deque<ChainMeter> chains;
  for (const SliceDesign& design :
       std::vector<SliceDesign>{{.name = "Gaps and heads"},
                                {.name = "Without stability", .stability_weight = 0},
                                {.name = "Without heads", .has_head_slices = false},
                                {.name = "Version 2 cuts", .has_version2_cuts = true}})
    chains.emplace_back(design, show);
  HeadMeter head_meter(show);
  CutPlanner planner({.cell_level = cell_level});
  HeadTracks heads;
  double planning_ms = 0;
  for (int frame = 0; frame < frame_count; ++frame) {
    show.advance_frame();
    heads.push_back(show.locate_heads());
    head_meter.add_frame(show);
    const std::vector<codec::Position> cells = list_nodes(show.get_voxels(), cell_level);
    planning_ms += measure_milliseconds([&] { planner.plan_boxes(cells, {}); }) / frame_count;
    tbb::parallel_for(std::size_t{0}, chains.size(),
                      [&](std::size_t index) { chains[index].add_frame(show); });
  }
  head_meter.print_result();
  fmt::print(
      "Planning takes {:.2f} ms a frame.\n| Design | Slices | New ids a second | 8 mm rung, KB: "
      "key | Delta |\n",
      planning_ms);
  for (const ChainMeter& chain : chains) {
    const double count = frame_count - 1;
    fmt::print("| {} | {:.1f} | {:.1f} | {:.1f} | {:.1f} |\n", chain.name,
               chain.slice_count / count, 30 * chain.new_count / count,
               chain.key_size / count / 1000, chain.delta_size / count / 1000);
  }
  fmt::print(
      "| Cohort | Selector | Loss, dB | Changes of the view a minute | Those over 3 dB | Highest "
      "use | Headers, % | "
      "Time, us: mean (p99) |\n");
  for (const Cohort& cohort : {cohorts[0], cohorts[2], cohorts[3]}) {
    measure_selector(chains[0].offers, heads, cohort, "No hysteresis", {0, 0, 1});
    measure_selector(chains[0].offers, heads, cohort, "Default", {});
    measure_selector(chains[0].offers, heads, cohort, "Strong", {0.2F, 0.35F, 8});
    measure_head_turn(chains[0].offers.back(), heads.back(), cohort);
  }
}

}  // namespace voxcast
