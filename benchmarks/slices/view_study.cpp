#include <cmath>
#include <deque>
#include <numeric>

#include <fmt/format.h>
#include <tbb/parallel_for.h>

#include "../codec/measurement.h"
#include "codec/frame_decoder.h"
#include "codec/ladder.h"
#include "delivery/sender/view_filter.h"
#include "harness/scenario/quality/capture_reference.h"
#include "harness/scenario/quality/view/knapsack.h"
#include "harness/scenario/quality/view/view_measurement.h"
#include "studies.h"

namespace voxcast {
namespace {

constexpr int settling_frame_count = 6, coded_frame_count = 3, pose_count = 6;
constexpr float default_head_priority = 4, default_luma_factor = SelectorOptions().luma_loss_factor;

struct Score {
  double error_px = 0, luma_db = 0, face_db = 0;
};

// Scores displayed points as docs/scenarios.md defines it. Each sample is a patch of its own.
class ViewScorer {
 public:
  explicit ViewScorer(const Show& show)
      : samples_(show.select_reference()), heads_(show.locate_heads()) {
    constexpr float cube_edge_m = 0.256F;
    for (const Point& sample : samples_) {
      ViewPatch patch{.centroid = {sample.x, sample.y, sample.z}, .sample_count = 1};
      for (int axis = 0; axis < 3; ++axis)
        patch.cube_center[axis] =
            (std::floor(patch.centroid[axis] / cube_edge_m) + 0.5F) * cube_edge_m;
      measurement_.patches.push_back(patch);
    }
  }

  const PointCloud& get_samples() const { return samples_; }
  const StagePosition& get_head(int pose_index) const { return heads_[pose_index % heads_.size()]; }
  HeadPose get_pose(const Cohort& cohort, int pose_index) const {
    constexpr std::array<float, pose_count> angles_rad = {0, 0.7F, -0.4F, 1, -0.9F, 0.3F};
    return cohort.get_pose(get_head(pose_index), angles_rad[pose_index]);
  }
  std::vector<PatchWeight> compute_weights(const HeadPose& pose) const {
    std::vector<PatchWeight> weights;
    measurement_.compute_weights(pose, weights);
    return weights;
  }

  std::vector<PatchError> measure_errors(const PointCloud& points) const {
    const PointIndex index(points);
    std::vector<PatchError> errors;
    for (const Point& sample : samples_) {
      const NearestPoint nearest = index.find_nearest(sample);
      const double difference =
          compute_luma(sample.color) - compute_luma(points[nearest.index].color);
      errors.push_back({std::min(nearest.squared_distance, 0.064F * 0.064F),
                        static_cast<float>(difference * difference)});
    }
    return errors;
  }

  Score compute_score(std::span<const PatchError> errors, const Cohort& cohort,
                      int pose_index) const {
    const std::vector<PatchWeight> weights = compute_weights(get_pose(cohort, pose_index));
    const StagePosition& head = get_head(pose_index);
    double distance = 0, luma = 0, face = 0, face_count = 1e-9;
    for (std::size_t index = 0; index < errors.size(); ++index) {
      distance += weights[index].distance * errors[index].squared_distance_m2;
      luma += weights[index].luma * errors[index].squared_luma;
      if (get_squared_distance({head, head}, measurement_.patches[index].centroid) > 0.14F * 0.14F)
        continue;
      face += errors[index].squared_luma;
      ++face_count;
    }
    return {std::sqrt(distance), to_luma_psnr_db(luma), to_luma_psnr_db(face / face_count)};
  }

 private:
  PointCloud samples_;
  std::vector<StagePosition> heads_;
  ViewMeasurement measurement_;
};

// Returns the means over the poses, which it evaluates in parallel.
Score average_scores(const std::function<Score(int pose_index)>& get_score) {
  std::array<Score, pose_count> scores;
  tbb::parallel_for(0, pose_count, [&](int index) { scores[index] = get_score(index); });
  Score mean;
  for (const Score& score : scores)
    mean = {mean.error_px + score.error_px / pose_count, mean.luma_db + score.luma_db / pose_count,
            mean.face_db + score.face_db / pose_count};
  return mean;
}

// Models the present relay and client: the highest level that fits in either form, the view filter,
// and upsampling with what is left.
PointCloud display_uniform_level(const FrameLayers& layers, const HeadPose& pose,
                                 const Resources& budget) {
  ViewFilter filter;
  filter.set_head_pose(pose);
  const SliceFilter is_useful = std::bind_front(&ViewFilter::is_slice_useful, &filter);
  for (auto step = std::ssize(layers) * max_slice_count;; --step) {
    const DecodedSlices slices = select_rung(layers, 1.0 * step / max_slice_count, is_useful);
    for (const Form form : {Form::Delta, Form::Key, Form::Fast}) {
      const RungCost cost = get_rung_cost(layers, slices, form);
      if (step > max_slice_count && (cost.size > budget[0] || cost.decode_cost > budget[1] ||
                                     cost.coded_point_count > budget[2]))
        continue;
      FrameUnits sent = make_frame_units(layers, form, slices),
                 frame = make_frame_units(layers, Form::Key, slices);
      sent.point_budget = static_cast<std::uint32_t>(budget[2]);
      limit_upsampling(budget[1], sent);
      frame.point_budget = sent.point_budget;
      PointCloud points;
      throw_on_error(FrameDecoder().decode(frame, points));
      return points;
    }
  }
}

// With one tile, its base layer is the stage's, which every viewer gets.
Resources subtract_trunk(const CodedTile& tile, Resources budget) {
  for (int index = 0; index < 2; ++index)
    budget[index] = std::max(budget[index] - get_trunk_costs(tile)[index], 1.0F);
  return budget;
}

// Returns the choice of a selector that has settled.
std::vector<int> select_options(const FrameOffer& offer, const HeadPose& pose,
                                const Resources& budget, const SelectorOptions& options = {}) {
  SliceSelector selector(options);
  for (int frame = 0; frame < 30; ++frame) selector.select_options(offer, pose, budget);
  const std::span<const int> indices = selector.select_options(offer, pose, budget);
  return {indices.begin(), indices.end()};
}

PointCloud display_options(const CodedTile& tile, std::span<const SliceOffer> offers,
                           std::span<const int> indices) {
  TileDecoder decoder(tile);
  PointCloud points;
  for (std::size_t index = 0; index < offers.size(); ++index) {
    const SliceOption& option = offers[index].options[indices[index]];
    decoder.decode_slice(tile.slices[index], option.layer_index, option.upsampling_depth, points);
  }
  return points;
}

// Replaces the estimated point counts with the decoder's, so that no design exceeds the budget.
void count_points(const CodedTile& tile, std::vector<SliceOffer>& offers) {
  tbb::parallel_for(std::size_t{0}, offers.size(), [&](std::size_t index) {
    TileDecoder decoder(tile);
    for (SliceOption& option : offers[index].options) {
      PointCloud points;
      decoder.decode_slice(tile.slices[index], option.layer_index, option.upsampling_depth, points);
      option.costs[2] = points.size();
    }
  });
}

// A frame as tiles with their own trunks, and a base layer that shows in place of any of them.
class TiledStream {
 public:
  TiledStream(const Show& show, int tile_count)
      : boxes_(plan_tiles(show, tile_count)), base_encoder_({show.get_cell_level(), 0}) {
    while (encoders_.size() < boxes_.size())
      encoders_.emplace_back(SliceDesign{}, show, get_tile_cap(1.0 / boxes_.size()));
    tiles_.resize(boxes_.size());
  }

  void encode_frame(const Show& show) {
    for (std::size_t index = 0; index < boxes_.size(); ++index) {
      const std::vector<Voxel> voxels = select_voxels(
          show.get_voxels(), enlarge_box(boxes_[index].box, 1 << show.get_cell_level()));
      tiles_[index] = encoders_[index].encode_frame(
          voxels, show.get_grid(), encoders_[index].plan_slices(voxels, boxes_[index].box));
    }
  }

  // Call once, after the last frame.
  FrameOffer make_offer(const Show& show) {
    std::vector<SliceOffer> offers;
    std::vector<Resources> trunk_costs;
    std::vector<PlannedBox> slice_boxes;
    for (const CodedTile& tile : tiles_) {
      std::vector<SliceOffer> tile_offers =
          make_slice_offers(tile, show.get_voxels(), default_head_priority);
      count_points(tile, tile_offers);
      for (std::size_t index = 0; index < tile_offers.size(); ++index) {
        slices_.push_back(&tile.slices[index]);
        slice_boxes.push_back(tile.slices[index].plan);
        tile_offers[index].id = slice_boxes.back().id = static_cast<int>(offers.size());
        tile_offers[index].tile_index = static_cast<int>(trunk_costs.size());
        offers.push_back(tile_offers[index]);
      }
      trunk_costs.push_back(get_trunk_costs(tile));
    }
    base_ = base_encoder_.encode_frame(show.get_voxels(), show.get_grid(), slice_boxes);
    std::vector<SliceOffer> base_offers = make_slice_offers(base_, show.get_voxels(), 1);
    for (SliceOffer& offer : base_offers)
      std::erase_if(offer.options,
                    [](const SliceOption& option) { return option.layer_index > 0; });
    count_points(base_, base_offers);
    for (std::size_t index = 0; index < offers.size(); ++index) {
      for (SliceOption& option : base_offers[index].options) option.needs_trunk = false;
      offers[index].options.insert(offers[index].options.begin(),
                                   base_offers[index].options.begin(),
                                   base_offers[index].options.end());
    }
    return {offers, trunk_costs};
  }

  PointCloud display_view(const FrameOffer& offer, const HeadPose& pose,
                          const Resources& budget) const {
    const std::vector<int> indices = select_options(offer, pose, subtract_trunk(base_, budget));
    TileDecoder base_decoder(base_);
    std::vector<TileDecoder> decoders(tiles_.begin(), tiles_.end());
    PointCloud points;
    for (std::size_t index = 0; index < indices.size(); ++index) {
      const SliceOffer& slice = offer.get_slices()[index];
      const SliceOption& option = slice.options[indices[index]];
      (option.needs_trunk ? decoders[slice.tile_index] : base_decoder)
          .decode_slice(*slices_[index], option.layer_index, option.upsampling_depth, points);
    }
    return points;
  }

 private:
  std::vector<PlannedBox> boxes_;
  std::deque<DesignEncoder> encoders_;
  TileEncoder base_encoder_;
  std::vector<CodedTile> tiles_;
  CodedTile base_;
  std::vector<const CodedSlice*> slices_;
};

// Encodes the next frames of show, and returns the last in each design.
std::vector<CodedTile> encode_designs(
    Show& show, std::span<const SliceDesign> designs,
    const std::function<void(int frame_index)>& encode_others = {}) {
  std::deque<DesignEncoder> encoders;
  for (const SliceDesign& design : designs) encoders.emplace_back(design, show);
  std::vector<CodedTile> tiles(designs.size());
  for (int frame = 0; frame < coded_frame_count; ++frame) {
    show.advance_frame();
    tbb::parallel_for(std::size_t{0}, designs.size(), [&](std::size_t index) {
      tiles[index] = encoders[index].encode_frame(show);
    });
    if (encode_others) encode_others(frame);
  }
  return tiles;
}

class ViewTable {
 public:
  using Display = std::function<PointCloud(const Cohort&, const HeadPose&)>;

  ViewTable(const Show& show, const FrameLayers& layers) : show_(show), scorer_(show) {
    for (std::size_t layer_count = layers.size() - 3; layer_count <= layers.size(); ++layer_count) {
      PointCloud points;
      throw_on_error(
          FrameDecoder().decode(make_frame_units(layers, Form::Key, layer_count), points));
      const std::vector<PatchError> errors = scorer_.measure_errors(points);
      best_face_db_ =
          std::max(best_face_db_, average_scores([&](int pose) {
                                    return scorer_.compute_score(errors, cohorts[0], pose);
                                  }).face_db);
    }
    fmt::print("{} voxels. Cells: view error, px; view luma, dB; face deficit, dB.\n| Design |",
               show.get_voxels().size());
    for (const Cohort& cohort : cohorts) fmt::print(" {} |", cohort.name);
    fmt::print("\n");
  }

  void print_row(const std::string& name, const Display& display) {
    std::array<Score, cohorts.size()> scores;
    tbb::parallel_for(std::size_t{0}, cohorts.size(), [&](std::size_t index) {
      const Cohort& cohort = cohorts[index];
      scores[index] = average_scores([&](int pose) {
        const PointCloud points = display(cohort, scorer_.get_pose(cohort, pose));
        if (pose == 0 && (index == 1 || index == 2))
          show_.save_picture(fmt::format("view_{}_{}", row_count_, cohort.link_mbps), points,
                             scorer_.get_head(pose), 0.35F);
        return scorer_.compute_score(scorer_.measure_errors(points), cohort, pose);
      });
    });
    fmt::print("| {}. {} |", row_count_++, name);
    for (const Score& score : scores)
      fmt::print(" {:.2f}; {:.1f}; {:.1f} |", score.error_px, score.luma_db,
                 best_face_db_ - score.face_db);
    fmt::print("\n");
  }

 private:
  const Show& show_;
  ViewScorer scorer_;
  double best_face_db_ = 0;
  int row_count_ = 0;
};

// The exact errors of each slice's samples, while all slices are at the same level.
class ExactErrors {
 public:
  ExactErrors(const Show& show, const CodedTile& tile, const ViewScorer& scorer) {
    for (const Point& sample : scorer.get_samples()) {
      const auto contains_sample = [&](const CodedSlice& slice) {
        return contains_voxel(slice.plan.box, show.to_voxel(sample));
      };
      sample_slices_.push_back(std::ranges::find_if(tile.slices, contains_sample) -
                               tile.slices.begin());
    }
    for (const int layer : tile.list_rungs()) {
      for (int depth = 0; depth <= tile.get_max_upsampling_depth(layer); ++depth)
        errors_[{layer, depth}];
    }
    tbb::parallel_for(std::size_t{0}, errors_.size(), [&](std::size_t index) {
      auto& [level, errors] = *std::next(errors_.begin(), index);
      TileDecoder decoder(tile);
      PointCloud points;
      for (const CodedSlice& slice : tile.slices)
        decoder.decode_slice(slice, level.first, level.second, points);
      errors = scorer.measure_errors(points);
    });
  }

  // Returns offers with the weighted sums of their samples' errors.
  std::vector<SliceOffer> sum_errors(std::vector<SliceOffer> offers,
                                     std::span<const PatchWeight> weights) const {
    for (const auto& [level, errors] : errors_) {
      std::vector<PatchError> sums(offers.size());
      for (std::size_t index = 0; index < errors.size(); ++index) {
        sums[sample_slices_[index]].squared_distance_m2 +=
            weights[index].distance * errors[index].squared_distance_m2;
        sums[sample_slices_[index]].squared_luma +=
            weights[index].luma * errors[index].squared_luma;
      }
      for (std::size_t index = 0; index < offers.size(); ++index) {
        for (SliceOption& option : offers[index].options) {
          if (std::pair<int, int>(option.layer_index, option.upsampling_depth) != level) continue;
          option.squared_distance_m2 = sums[index].squared_distance_m2;
          option.squared_luma = sums[index].squared_luma;
        }
      }
    }
    return offers;
  }

  std::vector<SliceOffer> average_errors(const std::vector<SliceOffer>& offers) const {
    std::vector<float> counts(offers.size());
    for (const std::size_t slice : sample_slices_) ++counts[slice];
    std::vector<PatchWeight> weights;
    for (const std::size_t slice : sample_slices_)
      weights.push_back({1 / counts[slice], 1 / counts[slice]});
    return sum_errors(offers, weights);
  }

 private:
  std::vector<std::size_t> sample_slices_;
  std::map<std::pair<int, int>, std::vector<PatchError>> errors_;  // By layer and upsampling depth.
};

using KnapsackGroups = std::vector<std::vector<KnapsackItem>>;

// offers has weighted errors.
KnapsackGroups make_knapsack(std::span<const SliceOffer> offers, const Resources& budget) {
  KnapsackGroups groups;
  for (const SliceOffer& offer : offers) {
    std::vector<KnapsackItem>& items = groups.emplace_back();
    for (const SliceOption& option : offer.options)
      items.push_back({option.squared_distance_m2 + option.squared_luma / 100.0,
                       {option.costs[0] / budget[0], option.costs[1] / budget[1],
                        option.costs[2] / budget[2]}});
  }
  return groups;
}

// Returns the Lagrangian bound: no choice within the budget has a lower loss.
double compute_lower_bound(const KnapsackGroups& groups) {
  std::array<double, 3> prices = {1, 1, 1};
  double bound = 0;
  for (int iteration = 0; iteration < 600; ++iteration) {
    const auto get_price = [&](const KnapsackItem& item) {
      return std::inner_product(prices.begin(), prices.end(), item.costs.begin(), item.loss);
    };
    KnapsackItem total;
    for (const std::vector<KnapsackItem>& items : groups) {
      const KnapsackItem& item = *std::ranges::min_element(items, {}, get_price);
      total.loss += item.loss;
      std::ranges::transform(total.costs, item.costs, total.costs.begin(), std::plus());
    }
    bound = std::max(bound, get_price(total) - std::reduce(prices.begin(), prices.end()));
    for (int index = 0; index < 3; ++index)
      prices[index] *=
          std::pow(std::clamp(total.costs[index], 0.5, 2.0), 1.5 * std::pow(0.993, iteration));
  }
  return bound;
}

// Returns the true loss of the selector's choice among published, which has the options of groups.
double measure_loss(const std::vector<SliceOffer>& published, const KnapsackGroups& groups,
                    const HeadPose& pose, const Resources& budget) {
  const FrameOffer offer(published, {{}});
  const std::vector<int> indices = select_options(offer, pose, budget, {.luma_loss_factor = 0.01F});
  double loss = 0;
  for (std::size_t slice = 0; slice < indices.size(); ++slice) {
    const SliceOption& chosen = offer.get_slices()[slice].options[indices[slice]];
    const auto& options = published[slice].options;
    const auto match = std::ranges::find_if(
        options, [&](const SliceOption& option) { return option.has_same_level(chosen); });
    loss += groups[slice][match - options.begin()].loss;
  }
  return loss;
}

}  // namespace

void compare_views(Show& show) {
  const std::vector<SliceDesign> designs = {
      {.name = "Version 2 cuts, 16 mm trunk", .has_version2_cuts = true, .trunk_depth = 2},
      {.name = "Version 2 cuts, 32 mm trunk", .has_version2_cuts = true},
      {.name = "Equal boxes", .has_head_slices = false, .surface_weight = 0},
      {.name = "Cuts in gaps", .has_head_slices = false},
      {.name = "Gaps and heads"},
      {.name = "That, 16 mm trunk", .trunk_depth = 2},
      {.name = "That, 64 mm trunk", .trunk_depth = 0},
      {.name = "That, 0.8 m2", .max_area_m2 = 0.8},
      {.name = "That, 3.2 m2", .max_area_m2 = 3.2},
      {.name = "That, 12 layers", .has_long_ladder = true}};
  for (int frame = 0; frame < settling_frame_count; ++frame) show.advance_frame();
  FrameEncoder encoder({.base_layer_target_fraction = 0.5,
                        .min_delta_saving = 0.1,
                        .cell_level = show.get_cell_level(),
                        .max_delta_point_count = 650'000,
                        .has_fast_forms = true});
  FrameLayers layers;
  TiledStream tiled_stream(show, 8);
  const std::vector<CodedTile> tiles = encode_designs(show, designs, [&](int frame) {
    layers = get_or_throw(
        encoder.encode(show.get_voxels(), show.get_grid(), {ClusterTime(frame * 33ms)}));
    tiled_stream.encode_frame(show);
  });
  ViewTable table(show, layers);
  for (const bool has_threads : {false, true}) {
    table.print_row(has_threads ? "One level, threads" : "One level, one thread",
                    [&](Cohort cohort, const HeadPose& pose) {
                      if (!has_threads) cohort.thread_count = 1;
                      return display_uniform_level(layers, pose, cohort.get_budget());
                    });
  }
  for (std::size_t index = 0; index < designs.size(); ++index) {
    const CodedTile& tile = tiles[index];
    std::vector<SliceOffer> offers = make_slice_offers(tile, show.get_voxels(), 1);
    count_points(tile, offers);
    std::vector<std::pair<float, float>> variants = {{default_head_priority, default_luma_factor}};
    if (designs[index].name == "Gaps and heads")
      variants.insert(variants.end(), {{1, default_luma_factor},
                                       {16, default_luma_factor},
                                       {default_head_priority, 0.01F},
                                       {default_head_priority, 0.1F}});
    for (const auto [priority, luma_factor] : variants) {
      for (std::size_t slice = 0; slice < offers.size(); ++slice)
        offers[slice].priority = tile.slices[slice].plan.is_head ? priority : 1;
      const FrameOffer offer(offers, {{}});
      table.print_row(fmt::format("{}; heads {}, luma {} ({} slices)", designs[index].name,
                                  priority, luma_factor, offers.size()),
                      [&](const Cohort& cohort, const HeadPose& pose) {
                        return display_options(
                            tile, offer.get_slices(),
                            select_options(offer, pose, subtract_trunk(tile, cohort.get_budget()),
                                           {.luma_loss_factor = luma_factor}));
                      });
    }
  }
  const FrameOffer offer = tiled_stream.make_offer(show);
  table.print_row(
      fmt::format("Gaps and heads in about 8 tiles ({} slices)", offer.get_slices().size()),
      [&](const Cohort& cohort, const HeadPose& pose) {
        return tiled_stream.display_view(offer, pose, cohort.get_budget());
      });
}

void measure_regret(Show& show) {
  for (int frame = 0; frame < settling_frame_count; ++frame) show.advance_frame();
  const std::vector<SliceDesign> designs(1);
  const CodedTile tile = std::move(encode_designs(show, designs)[0]);
  const ViewScorer scorer(show);
  const ExactErrors errors(show, tile, scorer);
  std::vector<SliceOffer> modeled = make_slice_offers(tile, show.get_voxels(), 1);
  count_points(tile, modeled);
  const std::vector<SliceOffer> measured = errors.average_errors(modeled);
  std::vector<SliceOffer> uniform = modeled;
  LumaVariances variances{};
  const double variance_ms =
      measure_milliseconds([&] { variances = measure_luma_variances(show.get_voxels()); });
  for (SliceOffer& offer : uniform) {
    for (SliceOption& option : offer.options) {
      option.squared_luma =
          predict_slice_error(tile.ladder[option.layer_index],
                              tile.get_exact_level(option.layer_index), option.upsampling_depth,
                              variances, show.get_grid().voxel_size)
              .squared_luma;
    }
  }
  fmt::print(
      "{} slices; variances take {:.1f} ms. Loss above the lower bound, dB: mean (worst pose).\n"
      "| Cohort | Exact weights, search | Selector, measured errors | Modeled errors | One "
      "variance for all |\n",
      modeled.size(), variance_ms);
  for (const Cohort& cohort : cohorts) {
    const Resources budget = subtract_trunk(tile, cohort.get_budget());
    std::array<std::array<double, pose_count>, 4> regrets_db{};
    tbb::parallel_for(0, pose_count, [&](int pose_index) {
      const HeadPose pose = scorer.get_pose(cohort, pose_index);
      const KnapsackGroups groups =
          make_knapsack(errors.sum_errors(modeled, scorer.compute_weights(pose)), budget);
      const std::optional<KnapsackSolution> solution = solve_knapsack(groups);
      const std::array losses = {
          solution ? solution->loss : NAN, measure_loss(measured, groups, pose, budget),
          measure_loss(modeled, groups, pose, budget), measure_loss(uniform, groups, pose, budget)};
      const double bound = compute_lower_bound(groups);
      for (std::size_t index = 0; index < losses.size(); ++index)
        regrets_db[index][pose_index] = 10 * std::log10(losses[index] / bound);
    });
    fmt::print("| {} |", cohort.name);
    for (const auto& values : regrets_db)
      fmt::print(" {:.2f} ({:.2f}) |", std::reduce(values.begin(), values.end()) / pose_count,
                 std::ranges::max(values));
    fmt::print("\n");
  }
  fmt::print(
      "The largest slice.\n| Layer, depth | Distance, mm: measured, modeled | Luma, dB | Bytes | "
      "Points |\n");
  const auto largest =
      std::ranges::max_element(modeled, {}, &SliceOffer::area_m2) - modeled.begin();
  for (std::size_t index = 0; index < modeled[largest].options.size(); ++index) {
    const SliceOption &exact = measured[largest].options[index],
                      &model = modeled[largest].options[index];
    if (model.form != Form::Key) continue;
    fmt::print("| {}, {} | {:.1f}, {:.1f} | {:.1f}, {:.1f} | {} | {} |\n", model.layer_index,
               model.upsampling_depth, 1000 * std::sqrt(exact.squared_distance_m2),
               1000 * std::sqrt(model.squared_distance_m2), to_luma_psnr_db(exact.squared_luma),
               to_luma_psnr_db(model.squared_luma), model.costs[0], model.costs[2]);
  }
}

}  // namespace voxcast
