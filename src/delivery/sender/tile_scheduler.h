#pragma once

#include <optional>
#include <vector>

#include "delivery/sender/unit_selector.h"

namespace voxcast {

// The base layer of a stage with tiles is its stream's only layer.
inline bool has_tiles(const StoredFrame& frame) { return frame.layers[0]->full_layer_count == 1; }

// What bounds the tiles of one frame for one viewer.
struct TileLimits {
  int layer_count = max_layer_count;
  double size = 0;             // Of all tiles. The value at the frame's first block counts.
  Duration batch_duration{};   // A tile waits this long for others that may share its block.
  TimePoint playout_deadline;  // A tile that is sent later would delay the frame's display.
  TimePoint expiry_deadline;   // One that is sent later would not be displayed.
  ClusterTime earliest_capture_time = ClusterTime::min();
};

struct ScheduledTiles {
  BlockContent content;
  double size = 0;           // Of the payloads.
  double previous_size = 0;  // The same, in the frame's earlier blocks.
  bool is_cut = false;       // This is the frame's first block that TileLimits::size has reduced.
};

// Gathers the tiles of one viewer's frames into blocks as they arrive, each in forms that the
// viewer can decode. A frame is open from its base layer until its last block, which tells the
// viewer to wait no longer. Several frames may be open, so a late tile holds back no later frame.
class TileScheduler {
 public:
  // Call for each frame whose base layer is sent, in capture order, after updating selector for it.
  // Returns false, and does not open the frame, if it needs no tile.
  bool open_frame(const FrameStore& store, std::uint64_t frame_index,
                  const SliceSelector& selector);
  // Call instead for a frame that gets no tiles.
  void skip_frame() { ++frame_number_; }

  std::size_t count_open_frames() const { return frames_.size(); }
  std::uint64_t get_frame_index(std::size_t position) const { return frames_[position].index; }
  // False if no layer has arrived and no timeout has passed since the frame's last poll.
  bool needs_poll(TimePoint now, const TileOffer& offer, std::size_t position) const {
    return offer.get_version() != frames_[position].offer_version ||
           now >= frames_[position].poll_time;
  }
  TimePoint get_poll_time(std::size_t position) const { return frames_[position].poll_time; }
  // Returns the next block of that open frame, if one is due. The last one closes the frame.
  std::optional<ScheduledTiles> poll_block(TimePoint now, const FrameStore& store,
                                           std::size_t position, const TileLimits& limits,
                                           SliceSelector& selector);
  void close_frame(std::size_t position) { frames_.erase(frames_.begin() + position); }

  // See ReferenceTracker.
  void reduce_frame(const ReducedFrame& frame);
  bool has_recent_loss() const;

 private:
  struct OpenFrame {
    std::uint64_t index = 0;     // In the store.
    std::uint64_t number = 0;    // Among the frames that the viewer gets.
    TileMask handled_tiles = 0;  // Sent, or omitted for good.
    std::vector<Tile> sent_boxes;
    std::uint8_t block_count = 0;
    std::uint8_t layer_count = 1;       // The most that a sent tile has.
    TimePoint block_time = no_timeout;  // When the tiles that are ready are sent at the latest.
    std::uint64_t offer_version = 0;    // At the last poll.
    TimePoint poll_time = TimePoint::min();
    double size_limit = 0, size = 0;
    bool is_cut = false;
  };
  struct ReadyTile {
    const StoredFrame* frame = nullptr;
    const TileOffer::Entry* offer = nullptr;
    int layer_count = 0;  // That may be sent.
  };
  // The tiles that a frame still waits for.
  struct AwaitedTiles {
    int count = 0;
    TileMask tiles = 0;
    double size = 0;  // Expected.
  };
  struct MissedTiles {
    std::uint64_t frame_index = 0;
    TileMask tiles = 0;
  };
  // What the viewer's decoder will hold of one tile.
  struct TileReference {
    ReferenceTracker tracker;
    std::uint64_t frame_number = 0;  // The decoder drops it with the first frame that lacks it.
  };
  struct TileUnits {
    TileId tile_id = 0;
    DecodedUnits units;
    std::uint32_t delta_layer_mask = 0;
  };

  bool take_late_tiles(const FrameStore& store);
  void find_ready_tiles(const FrameStore& store, const TileLimits& limits, bool is_closing,
                        SliceSelector& selector, OpenFrame& frame);
  AwaitedTiles find_awaited_tiles(const TileOffer& offer, const SliceSelector& selector,
                                  const OpenFrame& frame) const;
  // Lists the ready tiles in header and in tile_units_. Returns the size of their payloads.
  double list_tiles(const SliceSelector& selector, const OpenFrame& frame, int reduction_step,
                    BlockHeader& header);
  void add_tile(const ReadyTile& tile, const SliceSelector& selector, const SliceChoice& choice,
                const OpenFrame& frame, BlockHeader& header);

  std::vector<OpenFrame> frames_;
  std::vector<MissedTiles> missed_tiles_;
  std::uint64_t frame_number_ = 1;
  std::vector<TileReference> references_;  // By tile id.

  // Of the current poll.
  std::vector<ReadyTile> ready_tiles_;
  std::vector<Tile> boxes_;  // Of the frame's sent and ready tiles.
  std::vector<TileUnits> tile_units_;
};

}  // namespace voxcast
