#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "delivery/sender/stream_selector.h"
#include "delivery/sender/tile_offer.h"

namespace voxcast {

// The sums over the streams of one frame.
struct ChoiceTotals {
  Resources costs{};
  float loss = 0;
};

// Chooses a rung and a form for each slice of one viewer's frames, and which tiles are sent, so
// that the view's loss is least. It gives each resource a price, takes each slice's option with the
// least loss plus price, and adjusts the prices until the budget is just met. A choice holds while
// it fits and no much better one exists. It allocates only for a stream that it has not seen.
class SliceSelector {
 public:
  // Call one of these once for each frame. Unless the least choice exceeds the budget, the points
  // are within it, and the bytes and the decode cost at most 7% above it.
  const SliceChoice& update_choice(const SliceOffer& offer, const HeadPose& pose,
                                   const SliceLimits& limits);
  // base_costs are those of the base layer.
  void update_choice(const TileOffer& offer, const Resources& base_costs,
                     const std::optional<HeadPose>& pose, const SliceLimits& limits) {
    update_choice(offer.get_active_tiles(), offer.covers_stage(), base_costs, pose, limits);
  }
  void update_choice(std::span<const TileOffer::Entry* const> tiles, bool covers_stage,
                     const Resources& base_costs, const std::optional<HeadPose>& pose,
                     const SliceLimits& limits);
  // Fits a tile's choice to its offer, which has changed since update_choice() or was not active
  // then. New slices are chosen at the prices of the others. tile.slices has rungs.
  void refresh_tile(const TileOffer::Entry& tile);
  // Returns the best choice for one frame of a stream if bytes cost 2^step times more. Its offer is
  // that of the last update or refresh, whose choice stays.
  SliceChoice reduce_choice(int step, TileId tile_id = 0) const;

  // True if the last update or a later refresh has covered the stream. The getters require that.
  bool has_stream(TileId tile_id) const {
    return tile_id < streams_.size() && streams_[tile_id] &&
           streams_[tile_id]->frame_number == frame_number_;
  }
  const StreamSelector& get_stream(TileId tile_id = 0) const { return *streams_[tile_id]; }
  const SliceChoice& get_choice() const { return get_stream().held_choice; }
  const SliceHints& get_hints() const { return get_stream().hints; }
  // Those of the tiles of one update add up to the whole.
  TileShares get_shares(TileId tile_id) const { return streams_[tile_id]->shares; }

  const ChoiceTotals& get_totals() const { return totals_; }
  // Returns the bytes of the choice, or of all trunks if that is more.
  float get_demanded_size() const { return std::max(totals_.costs[size_resource], trunk_size_); }
  // True if more bytes would not improve the choice.
  bool has_spare_bytes() const;

 private:
  struct Stream : StreamSelector {
    std::uint64_t frame_number = 0;  // Of the last update that covered it.
    FrameId frame_id;                // Of the offer, then.
    int generation = -1;             // Likewise.
    TileShares shares;
    SliceValues searched_weights;
    SliceChoice best_choice, trial_choice;  // Of a search.
  };
  struct SliceLoss {
    float loss = 0;
    int slice = 0, stream_index = 0;
    auto operator<=>(const SliceLoss&) const = default;
  };

  void start_frame(const SliceLimits& limits, const Resources& base_costs);
  Stream& attach_offer(TileId tile_id, const SliceOffer& offer);
  void weigh_streams(const std::optional<HeadPose>& pose);
  void assign_shares(Stream& stream) const;
  void update_streams();
  float measure_moved_weight() const;
  ChoiceTotals search_choice(const Resources& capacity);
  void spend_remainder(const Resources& capacity);
  bool is_worth_change(const ChoiceTotals& best) const;
  ChoiceTotals sum_choices(SliceChoice Stream::* choice) const;
  Resources get_min_prices(const ChoiceTotals& totals, const Resources& capacity) const;
  Resources get_unit_prices() const;

  SliceLimits limits_;
  Resources base_costs_{};
  Resources prices_ = {1, 1, 1};                  // Of the whole capacity, in units of loss.
  std::uint64_t frame_number_ = 0;                // Counts the updates.
  std::vector<std::unique_ptr<Stream>> streams_;  // By tile id.
  std::vector<Stream*> active_streams_;           // Those of the last update.
  ChoiceTotals totals_;
  float trunk_size_ = 0;  // Of all active tiles, with the base layer.
  WeightScale weight_scale_;
  float max_octave_ = 0, area_sum_ = 1, distance_weight_sum_ = 1;  // Over the active streams.
  std::vector<SliceLoss> losses_;

  // At the last search.
  int frames_since_search_ = 0;
  SliceLimits searched_limits_;
};

}  // namespace voxcast
