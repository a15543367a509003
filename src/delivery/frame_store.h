#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "codec/encoded_frame.h"
#include "core/audio_packet.h"
#include "delivery/frame_interval_estimator.h"
#include "delivery/ring_buffer.h"
#include "delivery/sender/outgoing_block.h"
#include "delivery/sender/slice_offer.h"
#include "delivery/sender/tile_offer.h"

namespace voxcast {

// The sums over the slices of one layer. The arrays are indexed by the preferred Form.
struct SliceTotals {
  double point_count = 0;
  std::array<double, all_forms.size()> sizes{}, decode_costs{};
};

struct StoredFrame {
  FrameId frame_id;
  TimePoint local_capture_time;  // frame_id.capture_time on this machine's clock.
  TimePoint arrival_time;        // Of the first layer that arrived.
  int prefix_layer_count = 0;    // Layers 0 to prefix_layer_count - 1 have all arrived.
  std::array<SharedLayer, max_layer_count> layers;
  TileId tile_id = 0;
  // The tiles that were captured within half a frame interval of this frame, in order of arrival.
  // An element keeps its index. Two streams may have the same tile_id, or overlapping boxes.
  std::vector<StoredFrame> tiles = {};
  // It has as many finished tiles as the previous frame has tiles, so probably no more will come.
  bool has_expected_tiles = false;

  std::span<const SharedLayer> get_prefix() const {
    return std::span(layers).first(prefix_layer_count);
  }
  // Requires the layer.
  const SliceTotals& sum_slices(int layer_index) const;

  mutable std::array<SliceTotals, max_layer_count> cached_totals{};  // Zero until they are needed.
};

// One entry of the log of layers in arrival order.
struct LayerArrival {
  std::uint64_t frame_index = 0;
  int layer_index = 0;
};

struct StoredAudio {
  AudioPacket packet;
  TimePoint local_capture_time;
  TimePoint arrival_time;
};

// The recent layers and audio of one stage, stored once and read by every MediaSender of that
// stage on the same thread. The owner chooses the stream: it may change on any frame. Layers and
// frames may arrive in any order.
//
// Each tile id has an inner store, which backbone senders read. Viewer senders find the same layers
// in StoredFrame::tiles. Only the layers of the store's own stream are in get_layer_arrivals().
class FrameStore {
 public:
  // Both return false for a duplicate, or for a capture time older than max_backbone_age.
  // cluster_now is now on the cluster timebase. Call MediaSender::send_pending() afterwards.
  bool add_layer(TimePoint now, ClusterTime cluster_now, SharedLayer layer);
  bool add_audio(TimePoint now, ClusterTime cluster_now, AudioPacket packet);
  // Takes the ClockSample::error_bound that viewers get, which shortens the life of every frame.
  void set_clock_error(Duration error) { clock_error_ = error; }

  Duration get_clock_error() const { return clock_error_; }
  const RingBuffer<StoredFrame>& get_frames() const { return frames_; }
  const RingBuffer<LayerArrival>& get_layer_arrivals() const { return layer_arrivals_; }
  const RingBuffer<StoredAudio>& get_audio() const { return audio_; }
  // Counts the additions that have finished a tile of a frame with has_expected_tiles, or set that.
  std::uint64_t get_tile_completion_count() const { return tile_completion_count_; }
  // Returns null until a layer of that tile has been added. The result lives as long as this store.
  const FrameStore* find_tile_store(TileId tile_id) const {
    return tile_id < tile_stores_.size() ? tile_stores_[tile_id].get() : nullptr;
  }
  // A sender budgets a frame for at most 200 ms, since it must arrive within max_frame_age.
  Duration get_frame_interval() const {
    return std::min<Duration>(frame_interval_.get_interval(), 200ms);
  }

  // True if a later frame has detail, and at least as many layers. An encoder finishes frames in
  // order, so the layers that this frame lacks were then lost or omitted on the way.
  bool is_frame_overtaken(std::uint64_t frame_index) const;

  bool has_content(const BlockContent& content) const {
    return (!content.frame_index || frames_.contains(*content.frame_index)) &&
           (content.audio_count == 0 || audio_.contains(content.first_audio_index));
  }
  SharedBlockContent share_content(const BlockContent& content) const {
    return block_cache_.share_content(content);
  }
  // Requires has_content(content). The result is valid until the next call or addition.
  OutgoingBlock& get_block(const SharedBlockContent& content) const {
    return block_cache_.get_block(*this, content);
  }
  // Returns the offer of that frame, or of a later one that has been requested. It is null unless
  // the frame's prefix has a sliced layer of the offer's ladder.
  const SliceOffer* get_slice_offer(std::uint64_t frame_index) const;
  // Requires a frame. The result is current until the next addition, and lives as long as this
  // store.
  const TileOffer& get_tile_offer() const;

 private:
  // Returns the frame that took layer, or null for a duplicate.
  const StoredFrame* store_layer(TimePoint now, Duration age, SharedLayer layer);
  std::uint64_t find_or_add_frame(TimePoint now, Duration age, const EncodedLayer& layer);
  bool is_same_capture(const StoredFrame& frame, const StoredFrame& tile) const;
  void attach_tile(const StoredFrame& tile, const SharedLayer& layer);
  void check_tile_completion(std::uint64_t frame_index, const StoredFrame* changed_tile);
  void collect_tiles(TimePoint now, StoredFrame& frame);

  RingBuffer<StoredFrame> frames_;  // In order of first arrival.
  RingBuffer<LayerArrival> layer_arrivals_;
  RingBuffer<StoredAudio> audio_;
  std::vector<std::unique_ptr<FrameStore>> tile_stores_;  // By tile id.
  FrameIntervalEstimator frame_interval_;
  Duration clock_error_{};
  std::uint64_t tile_completion_count_ = 0;
  mutable BlockCache block_cache_;
  mutable std::unique_ptr<SliceOffer> slice_offer_;  // Null until a viewer needs it.
  mutable std::unique_ptr<TileOffer> tile_offer_;    // Likewise.
  mutable bool is_tile_offer_current_ = false;
};

// Backbone links carry and repair a frame for longer than max_frame_age, since an archive can still
// use it.
inline constexpr Duration max_backbone_age = 800ms;

}  // namespace voxcast
