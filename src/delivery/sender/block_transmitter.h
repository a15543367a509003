#pragma once

#include <array>
#include <memory>
#include <optional>

#include "delivery/frame_store.h"
#include "delivery/sender/link_estimator.h"
#include "delivery/sender/pacing.h"
#include "delivery/sender/parity_coverage.h"
#include "delivery/sender/parity_policy.h"
#include "delivery/sender/spare_parity.h"
#include "delivery/wire/media_feedback.h"
#include "timing/layer_age_log.h"

namespace voxcast {

struct BlockSchedule {
  ClusterTime capture_time;   // Of the oldest content.
  TimePoint expiry_time;      // Nothing of the block is sent later.
  TimePoint repair_deadline;  // A repair must be able to arrive by this time.
};

// Part of a frame that will not reach the receiver in time.
struct AbandonedLayer {
  std::uint64_t frame_index = 0;
  int layer_index = 0;
};

struct TransmitCounters {
  std::uint64_t sent_size = 0;
  std::uint64_t parity_size = 0;  // Part of sent_size.
  std::uint64_t delivered_size = 0;
  std::uint64_t sent_packet_count = 0;
  std::uint64_t repair_packet_count = 0;
  std::uint64_t reported_packet_count = 0;  // Acknowledged or lost.
  std::uint64_t lost_packet_count = 0;
};

// Cuts blocks into packets, adds parity, paces them, matches feedback to them and retransmits what
// can still arrive in time. It keeps state per burst, not per packet.
class BlockTransmitter {
 public:
  BlockTransmitter(Transport& transport, ConnectionId connection, TransportKind transport_kind,
                   const FrameStore& store, MediaChannel channel);

  // An urgent block is sent first.
  void add_block(const BlockContent& content, const BlockSchedule& schedule);
  // Returns when to call it again.
  TimePoint send_due_packets(TimePoint now, const Pacing& pacing);
  void send_urgent_packets(TimePoint now, const Pacing& pacing) {
    send_queued_bursts(now, pacing, Urgent);
  }
  // Returns false, with no effect, if feedback is of another channel or reports an unsent packet.
  bool handle_feedback(TimePoint now, const MediaFeedback& feedback);

  void set_parity_options(const ParityOptions& options) { parity_policy_.set_options(options); }
  void drop_blocks_before(ClusterTime capture_time);
  // Drops the unsent rest of each block whose layers below layer_limit have been sent.
  void drop_unsent_layers(int layer_limit);
  // Drops every block and restarts the counters of the wire format.
  void switch_channel(const FrameStore& store, MediaChannel channel);

  // Returns the delay, as LinkState defines it, of a packet behind all those that are in flight or
  // unsent, if they drain at drain_rate.
  Duration predict_delay(TimePoint now, double drain_rate) const;
  // Returns for how long feedback has been overdue.
  Duration get_feedback_lateness(TimePoint now) const;
  std::size_t get_unsent_size() const;
  void prefetch_queues() const;

  const LinkState& get_link() const { return link_.get_state(); }
  const ParityPolicy& get_parity_policy() const { return parity_policy_; }
  const TransmitCounters& get_counters() const { return counters_; }
  // The caller empties the list.
  std::vector<AbandonedLayer>& get_abandoned_layers() { return abandoned_layers_; }
  // When the last byte of each layer of a timed frame was first sent.
  LayerAgeLog& get_send_ages() { return send_ages_; }

 private:
  struct BlockEntry {
    BlockSchedule schedule;
    std::uint32_t repair_allowance = 0;  // Packets that may still be retransmitted.
    // Only while its fragments are queued. A repair builds it again.
    mutable std::unique_ptr<OutgoingBlock> private_block;
    std::optional<ParityCoverage> parity;  // Chosen when the block starts to leave.
    SharedBlockContent content;
  };
  struct FragmentRange {
    std::uint64_t block_index = 0;
    std::uint32_t first_index = 0;
    std::uint32_t count = 0;
  };
  struct Burst {
    FragmentRange fragments;
    std::uint64_t first_packet_index = 0;  // A packet index is a sequence number that never wraps.
    TimePoint send_time;
    std::uint64_t preceding_size = 0;  // Of all earlier bursts.
    std::uint32_t size = 0;
    std::uint32_t train_id = 0;

    std::uint64_t get_end_packet_index() const { return first_packet_index + fragments.count; }
  };
  enum Priority { Urgent, Detail, PriorityCount };

  OutgoingBlock& get_block(const BlockEntry& entry) const;
  bool is_block_live(TimePoint now, std::uint64_t block_index) const;
  std::optional<AbandonedLayer> find_layer(const FragmentRange& fragments) const;
  void abandon_fragments(const FragmentRange& fragments);
  void add_parity(TimePoint now, RingBuffer<FragmentRange>& queue);
  std::uint32_t send_burst(TimePoint now, const FragmentRange& fragments,
                           const Pacing& pacing = {});
  void record_send_ages(TimePoint now, const OutgoingBlock& block, std::uint32_t fragment_end);
  TimePoint send_queued_bursts(TimePoint now, const Pacing& pacing, Priority last_priority);
  TimePoint send_tail_probe(TimePoint now);
  const Burst* find_sparse_base(TimePoint now) const;
  void evict_history(TimePoint now);
  std::int64_t to_packet_index(std::uint32_t sequence_number) const;
  void process_arrivals(TimePoint now, const MediaFeedback& feedback);
  void process_gap(TimePoint now, const SequenceGap& gap);
  void repair_fragments(TimePoint now, const FragmentRange& fragments);

  Transport* transport_;
  ConnectionId connection_;
  bool is_reliable_;
  const FrameStore* store_;
  MediaChannel channel_;

  RingBuffer<BlockEntry> blocks_;
  std::array<RingBuffer<FragmentRange>, PriorityCount> queues_;
  TimePoint pacing_time_ = TimePoint::min();  // Of the next paced burst.
  TimePoint urgent_pacing_time_ = TimePoint::min();

  RingBuffer<Burst> bursts_;
  std::uint64_t unacknowledged_burst_index_ = 0;
  std::uint64_t sent_packet_end_ = 0;
  std::uint64_t acknowledged_packet_end_ = 0;
  std::uint64_t gap_packet_end_ = 0;  // Gaps below it have been processed.
  std::uint32_t received_size_ = 0;   // Of the last arrival.
  TimePoint acknowledged_send_time_;
  TimePoint acknowledgment_time_ = TimePoint::min();
  std::uint32_t train_id_ = 0;
  bool forms_trains_ = true;  // Of the last Pacing.

  LinkEstimator link_;
  ParityPolicy parity_policy_;
  SpareParity spare_parity_;
  std::optional<FragmentRange> deferred_parity_;  // Follows the next block.
  TransmitCounters counters_;
  std::vector<AbandonedLayer> abandoned_layers_;
  LayerAgeLog send_ages_;
};

}  // namespace voxcast
