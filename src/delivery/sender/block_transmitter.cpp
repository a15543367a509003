#include "delivery/sender/block_transmitter.h"

#include <algorithm>
#include <utility>

#include "timing/frame_sampling.h"

namespace voxcast {
namespace {

// A burst that is due this soon is sent without a further wakeup.
constexpr Duration pacing_slack = 500us;
// Bounds memory while no feedback arrives: several seconds of base layers.
constexpr std::size_t max_burst_count = 512;
// Beyond its own size, so a receiver that reports every packet as lost gains little.
constexpr std::uint32_t extra_repair_allowance = 8;
// With so few packets in a frame, a loss burst takes several frames, and a loss shows too late for
// a repair. The base layer is then sent twice, half of a frame interval apart.
constexpr std::uint64_t max_sparse_frame_packet_count = 3;
// A short packet ends a GSO send. One that parity follows is padded if the block has this many
// fragments, which costs at most 2% of its bytes on average.
constexpr std::uint32_t min_padded_fragment_count = 25;

// The thread's private blocks that have been sent. The last one is still in the processor's cache.
thread_local std::vector<std::unique_ptr<OutgoingBlock>> spare_blocks;

void recycle_block(std::unique_ptr<OutgoingBlock>& block) {
  constexpr std::size_t max_spare_block_count = 256;
  if (block && spare_blocks.size() < max_spare_block_count)
    spare_blocks.push_back(std::move(block));
  block.reset();
}

}  // namespace

BlockTransmitter::BlockTransmitter(Transport& transport, ConnectionId connection,
                                   TransportKind transport_kind, const FrameStore& store,
                                   MediaChannel channel)
    : transport_(&transport),
      connection_(connection),
      is_reliable_(transport_kind == TransportKind::WebSocket),
      store_(&store),
      channel_(channel) {}

void BlockTransmitter::add_block(const BlockContent& content, const BlockSchedule& schedule) {
  BlockEntry& entry =
      blocks_.push_back({.schedule = schedule, .content = store_->share_content(content)});
  const FragmentRange fragments{blocks_.get_end_index() - 1, 0,
                                get_block(entry).get_fragment_count()};
  entry.repair_allowance = fragments.count + extra_repair_allowance;
  if (fragments.count > max_fragment_count) return abandon_fragments(fragments);
  queues_[content.is_urgent() ? Urgent : Detail].push_back(fragments);
}

TimePoint BlockTransmitter::send_due_packets(TimePoint now, const Pacing& pacing) {
  const TimePoint next_burst_time = send_queued_bursts(now, pacing, Detail);
  evict_history(now);
  return next_burst_time != no_timeout ? next_burst_time : send_tail_probe(now);
}

TimePoint BlockTransmitter::send_queued_bursts(TimePoint now, const Pacing& pacing,
                                               Priority last_priority) {
  forms_trains_ = pacing.forms_trains;
  for (int priority = Urgent; priority <= last_priority; ++priority) {
    RingBuffer<FragmentRange>& queue = queues_[priority];
    while (!queue.empty()) {
      if (!is_block_live(now, queue.front().block_index)) {
        abandon_fragments(queue.front());
        queue.pop_front();
        continue;
      }
      TimePoint& send_time = priority == Urgent ? urgent_pacing_time_ : pacing_time_;
      // Several short urgent blocks may share one burst.
      const double lead_size =
          priority == Urgent ? (pacing.burst_packet_count - 1) * full_packet_size : 0;
      const Duration lead_time = from_seconds(lead_size / pacing.rate);
      if (send_time > now + lead_time + pacing_slack) return send_time - lead_time;

      if (!blocks_[queue.front().block_index].parity) add_parity(now, queue);
      FragmentRange& pending = queue.front();
      const std::uint32_t count = std::min(pending.count, pacing.burst_packet_count);
      Pacing burst_pacing = pacing;
      burst_pacing.pads_blocks = pacing.pads_blocks && queue.size() > 1;
      const std::uint32_t size =
          send_burst(now, {pending.block_index, pending.first_index, count}, burst_pacing);
      send_time = std::max(send_time, now) + from_seconds(size / pacing.rate);
      pending.first_index += count;
      pending.count -= count;
      if (pending.count > 0) continue;
      recycle_block(blocks_[pending.block_index].private_block);
      queue.pop_front();
    }
  }
  return no_timeout;
}

// The front of queue is a whole block.
void BlockTransmitter::add_parity(TimePoint now, RingBuffer<FragmentRange>& queue) {
  const FragmentRange data = queue.front();
  BlockEntry& entry = blocks_[data.block_index];
  if (deferred_parity_) queues_[Detail].push_back(*std::exchange(deferred_parity_, std::nullopt));
  const Duration lifetime = entry.schedule.repair_deadline - now;
  const ParityOptions& options = parity_policy_.get_options();
  // Only a viewer defers parity, and its sender allows none behind a backlog or a policer.
  const bool allows_spare_parity = options.defers_base_parity && options.max_packet_count > 0;
  const std::uint32_t row_count =
      is_reliable_
          ? 0
          : std::max(
                parity_policy_.choose_row_count(data.count, lifetime, get_link()),
                allows_spare_parity ? spare_parity_.choose_row_count(data.count, get_link()) : 0);
  const bool is_deferred = options.defers_base_parity && entry.content->is_urgent() &&
                           entry.content->frame_index && !entry.content->is_last;
  entry.parity.emplace(data.count, is_deferred ? std::min(row_count, data.count) : row_count);
  if (row_count == 0) return;
  if (entry.content->is_private()) get_block(entry).expect_parity(entry.parity->get_packet_count());
  if (is_deferred) {
    deferred_parity_ = {data.block_index, data.count, entry.parity->get_packet_count()};
  } else {
    queue.front().count += entry.parity->get_packet_count();
  }
}

bool BlockTransmitter::handle_feedback(TimePoint now, const MediaFeedback& feedback) {
  link_.prefetch_history();
  const auto is_unsent = [&](const PacketArrival& arrival) {
    return to_packet_index(arrival.sequence_number) >= static_cast<std::int64_t>(sent_packet_end_);
  };
  if (feedback.channel != channel_ || std::ranges::any_of(feedback.arrivals, is_unsent))
    return false;
  process_arrivals(now, feedback);
  for (const SequenceGap& gap : feedback.gaps) process_gap(now, gap);
  link_.update_loss(counters_.reported_packet_count, counters_.lost_packet_count);
  return true;
}

void BlockTransmitter::drop_blocks_before(ClusterTime capture_time) {
  for (auto index = blocks_.get_begin_index(); index < blocks_.get_end_index(); ++index) {
    BlockSchedule& schedule = blocks_[index].schedule;
    if (schedule.capture_time < capture_time) schedule.expiry_time = TimePoint::min();
  }
}

void BlockTransmitter::drop_unsent_layers(int layer_limit) {
  RingBuffer<FragmentRange>& queue = queues_[Detail];
  for (std::size_t count = queue.size(); count > 0; --count, queue.pop_front()) {
    const std::optional<AbandonedLayer> layer = find_layer(queue.front());
    if (layer && layer->layer_index >= layer_limit) {
      abandoned_layers_.push_back(*layer);
      blocks_[queue.front().block_index].parity.emplace();
    } else {
      queue.push_back(queue.front());
    }
  }
}

void BlockTransmitter::switch_channel(const FrameStore& store, MediaChannel channel) {
  store_ = &store;
  channel_ = channel;
  blocks_.clear();
  for (RingBuffer<FragmentRange>& queue : queues_) queue.clear();
  bursts_.clear();
  deferred_parity_.reset();
  abandoned_layers_.clear();
  unacknowledged_burst_index_ = bursts_.get_end_index();
  sent_packet_end_ = acknowledged_packet_end_ = gap_packet_end_ = 0;
}

Duration BlockTransmitter::predict_delay(TimePoint now, double drain_rate) const {
  const LinkState& link = get_link();
  const double seconds_per_byte = 1 / drain_rate;
  const Duration path_delay = link.persistent_delay;
  TimePoint departure_time = acknowledged_packet_end_ == 0
                                 ? TimePoint::min()
                                 : acknowledged_send_time_ + link.last_queue_delay;
  for (auto index = unacknowledged_burst_index_; index < bursts_.get_end_index(); ++index) {
    const Burst& burst = bursts_[index];
    const std::uint64_t acknowledged_count =
        std::max(acknowledged_packet_end_, burst.first_packet_index) - burst.first_packet_index;
    const auto size = static_cast<double>(
        burst.size - std::min<std::uint64_t>(burst.size, acknowledged_count * full_packet_size));
    departure_time = std::max(departure_time, burst.send_time + path_delay) +
                     from_seconds(size * seconds_per_byte);
  }
  return std::max(departure_time, now + path_delay) - now +
         from_seconds(static_cast<double>(get_unsent_size()) * seconds_per_byte);
}

Duration BlockTransmitter::get_feedback_lateness(TimePoint now) const {
  TimePoint due_time = now;
  std::size_t size = 0;
  for (auto index = unacknowledged_burst_index_;
       bursts_.contains(index) && size < min_feedback_size; ++index) {
    size += bursts_[index].size;
    const TimePoint earliest_time =
        std::max(acknowledgment_time_, bursts_[index].send_time + get_link().round_trip_time);
    due_time =
        std::min(due_time, earliest_time + (size < min_feedback_size ? max_sparse_feedback_delay
                                                                     : max_feedback_delay));
  }
  return now - due_time;
}

std::size_t BlockTransmitter::get_unsent_size() const {
  std::size_t packet_count = 0;
  for (const RingBuffer<FragmentRange>& queue : queues_) {
    for (auto index = queue.get_begin_index(); index < queue.get_end_index(); ++index) {
      packet_count += queue[index].count;
    }
  }
  return packet_count * full_packet_size;
}

void BlockTransmitter::prefetch_queues() const {
  blocks_.prefetch_ends(1);
  bursts_.prefetch_ends(bursts_.get_end_index() - unacknowledged_burst_index_);
  for (const RingBuffer<FragmentRange>& queue : queues_) queue.prefetch_ends(0);
}

OutgoingBlock& BlockTransmitter::get_block(const BlockEntry& entry) const {
  if (!entry.content->is_private()) return store_->get_block(entry.content);
  if (!entry.private_block) {
    if (spare_blocks.empty()) spare_blocks.push_back(std::make_unique<OutgoingBlock>());
    entry.private_block = std::move(spare_blocks.back());
    spare_blocks.pop_back();
    entry.private_block->assign_content(*store_, entry.content);
  }
  return *entry.private_block;
}

bool BlockTransmitter::is_block_live(TimePoint now, std::uint64_t block_index) const {
  if (!blocks_.contains(block_index)) return false;
  const BlockEntry& entry = blocks_[block_index];
  return now <= entry.schedule.expiry_time && store_->has_content(*entry.content);
}

// Returns the lowest layer that needs the fragments; nothing for audio, parity or an
// evicted frame.
std::optional<AbandonedLayer> BlockTransmitter::find_layer(const FragmentRange& fragments) const {
  if (!blocks_.contains(fragments.block_index)) return std::nullopt;
  const BlockContent& content = *blocks_[fragments.block_index].content;
  if (!content.frame_index || !store_->has_content(content)) return std::nullopt;
  const OutgoingBlock& block = get_block(blocks_[fragments.block_index]);
  if (fragments.first_index >= block.get_fragment_count()) return std::nullopt;
  return AbandonedLayer{*content.frame_index, block.get_layer_index(fragments.first_index)};
}

void BlockTransmitter::abandon_fragments(const FragmentRange& fragments) {
  if (const auto layer = find_layer(fragments)) abandoned_layers_.push_back(*layer);
}

std::uint32_t BlockTransmitter::send_burst(TimePoint now, const FragmentRange& fragments,
                                           const Pacing& pacing) {
  static constexpr std::array<std::uint8_t, max_downlink_message_size> zeros{};
  OutgoingBlock& block = get_block(blocks_[fragments.block_index]);
  MediaPacket packet{
      .channel = channel_,
      .sequence_number = static_cast<std::uint32_t>(initial_sequence_number + sent_packet_end_),
      .block_id = static_cast<std::uint16_t>(initial_block_id + fragments.block_index),
      .fragment_index = static_cast<std::uint16_t>(fragments.first_index),
      .fragment_count = static_cast<std::uint16_t>(block.get_fragment_count())};
  std::size_t size = fragments.count * wire_overhead_size;
  for (std::uint32_t offset = 0; offset < fragments.count; ++offset) {
    const MutableByteSpan message = block.get_message(packet.fragment_index);
    std::ranges::copy(serialize_media_header(packet), message.begin());
    const bool precedes_parity =
        packet.fragment_index + 1 == packet.fragment_count && offset + 1 < fragments.count &&
        packet.fragment_count >= min_padded_fragment_count && block.get_content()->is_private();
    const ByteSpan padding = pacing.pads_blocks || precedes_parity
                                 ? ByteSpan(zeros).subspan(message.size())
                                 : ByteSpan();
    const std::array<ByteSpan, 2> parts{message, padding};
    transport_->send_message(connection_, std::span(parts).first(padding.empty() ? 1 : 2));
    size += message.size() + padding.size();
    if (packet.fragment_index >= packet.fragment_count) {
      counters_.parity_size += wire_overhead_size + message.size() + padding.size();
      parity_policy_.count_parity_packet();
    }
    ++packet.sequence_number;
    ++packet.fragment_index;
  }
  record_send_ages(now, block, fragments.first_index + fragments.count);

  const bool continues_train =
      pacing.forms_trains && !bursts_.empty() &&
      bursts_.back().fragments.block_index == fragments.block_index &&
      bursts_.back().fragments.first_index + bursts_.back().fragments.count ==
          fragments.first_index;
  if (!continues_train) ++train_id_;
  if (bursts_.size() == max_burst_count) bursts_.pop_front();
  unacknowledged_burst_index_ = std::max(unacknowledged_burst_index_, bursts_.get_begin_index());
  bursts_.push_back({fragments, sent_packet_end_, now, counters_.sent_size,
                     static_cast<std::uint32_t>(size), train_id_});
  sent_packet_end_ += fragments.count;
  counters_.sent_packet_count += fragments.count;
  counters_.sent_size += size;
  return bursts_.back().size;
}

// The fragments of block below fragment_end have been sent.
void BlockTransmitter::record_send_ages(TimePoint now, const OutgoingBlock& block,
                                        std::uint32_t fragment_end) {
  const BlockContent& content = *block.get_content();
  if (!content.frame_index) return;
  const StoredFrame& frame = store_->get_frames()[*content.frame_index];
  if (!is_frame_timed(frame.frame_id.capture_time)) return;
  const int layer_end = fragment_end < block.get_fragment_count()
                            ? block.get_layer_index(fragment_end)
                            : content.layer_end;
  send_ages_.record_layers(frame.frame_id.capture_time, content.layer_begin, layer_end,
                           now - frame.local_capture_time);
}

// A receiver sees a gap only when a later packet arrives, so an idle sender repeats its last one.
TimePoint BlockTransmitter::send_tail_probe(TimePoint now) {
  if (is_reliable_ || !bursts_.contains(unacknowledged_burst_index_)) return no_timeout;
  if (const Burst* base = find_sparse_base(now)) {
    const TimePoint repeat_time = base->send_time + std::chrono::floor<std::chrono::milliseconds>(
                                                        store_->get_frame_interval() / 2);
    if (now < repeat_time) return repeat_time;
    const FragmentRange fragments = base->fragments;
    send_burst(now, fragments);
    counters_.repair_packet_count += fragments.count;
  }
  const FragmentRange last = bursts_.back().fragments;
  if (!is_block_live(now, last.block_index)) return no_timeout;
  const Duration timeout = get_link().round_trip_time + 2 * max_feedback_delay;
  if (now >= bursts_.back().send_time + timeout) {
    send_burst(now, {last.block_index, last.first_index + last.count - 1, 1});
    ++counters_.repair_packet_count;
  }
  return bursts_.back().send_time + timeout;
}

// Returns the newest base layer if it is one packet, and only a little detail has followed it. A
// sender that has shed all detail thus sheds the repetition too.
const BlockTransmitter::Burst* BlockTransmitter::find_sparse_base(TimePoint now) const {
  for (auto index = bursts_.get_end_index(); index-- > bursts_.get_begin_index();) {
    const Burst& burst = bursts_[index];
    if (sent_packet_end_ - burst.first_packet_index > max_sparse_frame_packet_count ||
        !is_block_live(now, burst.fragments.block_index)) {
      break;
    }
    const BlockEntry& entry = blocks_[burst.fragments.block_index];
    if (!entry.content->is_urgent()) continue;
    const bool is_repeatable = &burst != &bursts_.back() && now < entry.schedule.repair_deadline &&
                               get_block(entry).get_fragment_count() == 1;
    return is_repeatable ? &burst : nullptr;
  }
  return nullptr;
}

void BlockTransmitter::evict_history(TimePoint now) {
  while (!blocks_.empty() && !is_block_live(now, blocks_.get_begin_index())) blocks_.pop_front();
  // An acknowledged burst is kept for a gap that is reported late.
  while (bursts_.get_begin_index() < unacknowledged_burst_index_ &&
         now - bursts_.front().send_time > max_frame_age) {
    bursts_.pop_front();
  }
}

std::int64_t BlockTransmitter::to_packet_index(std::uint32_t sequence_number) const {
  const auto next_sequence_number =
      static_cast<std::uint32_t>(initial_sequence_number + sent_packet_end_);
  return static_cast<std::int64_t>(sent_packet_end_) +
         subtract_wrapped(sequence_number, next_sequence_number);
}

void BlockTransmitter::process_arrivals(TimePoint now, const MediaFeedback& feedback) {
  const std::uint64_t previous_packet_end = acknowledged_packet_end_;
  for (const PacketArrival& arrival : feedback.arrivals) {
    const std::int64_t signed_index = to_packet_index(arrival.sequence_number);
    if (signed_index < static_cast<std::int64_t>(acknowledged_packet_end_)) continue;
    const auto packet_index = static_cast<std::uint64_t>(signed_index);
    if (packet_index < bursts_[unacknowledged_burst_index_].first_packet_index)
      continue;  // Evicted.

    while (bursts_[unacknowledged_burst_index_].get_end_packet_index() <= packet_index)
      ++unacknowledged_burst_index_;
    const Burst& burst = bursts_[unacknowledged_burst_index_];
    counters_.delivered_size += std::min<std::uint64_t>(
        arrival.received_size - std::exchange(received_size_, arrival.received_size),
        (packet_index + 1 - acknowledged_packet_end_) * full_packet_size);
    const std::uint64_t burst_size = std::min<std::uint64_t>(
        burst.size, (packet_index + 1 - burst.first_packet_index) * full_packet_size);
    link_.add_packet({burst.send_time, arrival.receive_time_us, burst.train_id,
                      burst.preceding_size + burst_size, counters_.delivered_size});
    acknowledged_send_time_ = burst.send_time;
    acknowledged_packet_end_ = packet_index + 1;
    if (acknowledged_packet_end_ == burst.get_end_packet_index()) ++unacknowledged_burst_index_;
  }
  if (acknowledged_packet_end_ == previous_packet_end) return;
  counters_.reported_packet_count += acknowledged_packet_end_ - previous_packet_end;
  parity_policy_.add_packets(acknowledged_packet_end_ - previous_packet_end);
  acknowledgment_time_ = now;
  link_.update_state(
      std::max(now - acknowledged_send_time_ - Duration(feedback.delay_us), Duration{}),
      forms_trains_ ? feedback.packet_interval_ns : 0);
}

void BlockTransmitter::process_gap(TimePoint now, const SequenceGap& gap) {
  const std::int64_t first_index = to_packet_index(gap.first_sequence_number);
  const auto clamp_index = [&](std::int64_t index) {
    return static_cast<std::uint64_t>(
        std::clamp<std::int64_t>(index, gap_packet_end_, acknowledged_packet_end_));
  };
  const std::uint64_t gap_begin = clamp_index(first_index);
  const std::uint64_t gap_end = clamp_index(first_index + gap.packet_count);
  if (gap_begin == gap_end) return;
  gap_packet_end_ = gap_end;
  counters_.lost_packet_count += gap_end - gap_begin;
  parity_policy_.add_gap(gap_end - gap_begin, get_link());
  spare_parity_.add_gap(gap_end - gap_begin);

  auto index = unacknowledged_burst_index_;
  while (index > bursts_.get_begin_index() && bursts_[index - 1].get_end_packet_index() > gap_begin)
    --index;
  for (; bursts_.contains(index) && bursts_[index].first_packet_index < gap_end; ++index) {
    const Burst& burst = bursts_[index];
    const std::uint64_t begin = std::max(gap_begin, burst.first_packet_index);
    const std::uint64_t end = std::min(gap_end, burst.get_end_packet_index());
    repair_fragments(now, {burst.fragments.block_index,
                           burst.fragments.first_index +
                               static_cast<std::uint32_t>(begin - burst.first_packet_index),
                           static_cast<std::uint32_t>(end - begin)});
  }
}

void BlockTransmitter::repair_fragments(TimePoint now, const FragmentRange& fragments) {
  if (!blocks_.contains(fragments.block_index)) return;
  BlockEntry& entry = blocks_[fragments.block_index];
  if (entry.parity->cover_loss(fragments.first_index, fragments.count)) return;
  const TimePoint arrival_time =
      now + get_link().min_round_trip_time / 2 + get_link().standing_delay;
  if (arrival_time > entry.schedule.repair_deadline || fragments.count > entry.repair_allowance) {
    return abandon_fragments(
        {fragments.block_index,
         std::min(fragments.first_index, entry.parity->get_first_covered_index())});
  }
  entry.repair_allowance -= fragments.count;
  counters_.repair_packet_count += fragments.count;
  queues_[Urgent].push_back(fragments);
}

}  // namespace voxcast
