#include "harness/scenario/check/reference_checker.h"

#include <algorithm>
#include <ranges>

#include "delivery/wire/media_packet.h"

namespace voxcast {
namespace {

// Several times the subscriptions that overlap during a failover or a stage switch.
constexpr std::size_t max_channel_count = 8;
// Covers max_frame_age of two streams at 120 fps.
constexpr std::size_t max_frame_count = 128;

}  // namespace

void ReferenceChecker::handle_message(ConnectionId connection, ByteSpan message) {
  const std::optional<MediaPacket> packet = parse_media_packet(message);
  if (!packet) return;
  BlockAssembler& assembler = find_or_add_assembler(connection, packet->channel);
  for (const ReceivedLayer& layer : assembler.add_packet(*packet).layers) add_layer(layer);
}

void ReferenceChecker::handle_closed(ConnectionId connection) {
  std::erase_if(channels_, [&](const Channel& entry) { return entry.connection == connection; });
}

bool ReferenceChecker::check_decode(const FrameUnits& frame) {
  decoded_slices_ = find_valid_slices(frame);
  decoded_frame_id_ = frame.frame_id;
  std::erase_if(frames_, [&](const DeliveredFrame& delivered) {
    return delivered.frame_id.capture_time < frame.frame_id.capture_time - max_frame_age;
  });
  return !frame.units.empty() && std::ranges::all_of(frame.units, [&](const FrameUnit& unit) {
    return unit.layer_index < max_layer_count && unit.slice_index < max_slice_count &&
           (decoded_slices_[unit.layer_index] >> unit.slice_index & 1) != 0;
  });
}

BlockAssembler& ReferenceChecker::find_or_add_assembler(ConnectionId connection,
                                                        MediaChannel channel) {
  auto match = std::ranges::find_if(channels_, [&](const Channel& entry) {
    return entry.connection == connection && entry.channel == channel;
  });
  if (match == channels_.end()) {
    if (channels_.size() == max_channel_count) channels_.pop_back();
    match = channels_.insert(channels_.end(), Channel{connection, channel});
  }
  std::rotate(channels_.begin(), match, match + 1);
  return channels_.front().assembler;
}

void ReferenceChecker::add_layer(const ReceivedLayer& layer) {
  auto frame =
      std::ranges::find(frames_ | std::views::reverse, layer.frame_id, &DeliveredFrame::frame_id);
  if (frame == frames_.rend()) {
    if (frames_.size() == max_frame_count) frames_.erase(frames_.begin());
    frames_.push_back({.frame_id = layer.frame_id});
    frame = frames_.rbegin();
  }
  for (const FrameUnit& unit : layer.units) {
    if (unit.form == Form::Delta) frame->reference_time = layer.reference_time;
    frame->units.push_back({unit.layer_index, unit.slice_index, unit.slice_count, unit.form,
                            unit.reference_slices, unit.role.parent_distance});
  }
}

bool ReferenceChecker::has_reference(const DeliveredFrame& frame, const DeliveredUnit& unit) const {
  return decoded_frame_id_ == FrameId{frame.frame_id.stream_id, frame.reference_time} &&
         (unit.reference_slices & ~decoded_slices_[unit.layer_index]) == 0;
}

DecodedSlices ReferenceChecker::find_valid_slices(const FrameUnits& frame) const {
  DecodedSlices slices{};
  const auto delivered = std::ranges::find(frames_, frame.frame_id, &DeliveredFrame::frame_id);
  if (delivered == frames_.end()) return slices;

  std::array<bool, max_layer_count> is_sliced{};
  const auto end = delivered->units.end();
  auto match = end;
  for (const FrameUnit& unit : frame.units) {
    const auto is_same_unit = [&](const DeliveredUnit& candidate) {
      return candidate.layer_index == unit.layer_index &&
             candidate.slice_index == unit.slice_index && candidate.form == unit.form;
    };
    // Units usually arrive in decoding order, so the search resumes at the previous match.
    match = std::find_if(match, end, is_same_unit);
    if (match == end) match = std::ranges::find_if(delivered->units, is_same_unit);
    if (match == end) continue;

    const int layer = match->layer_index;
    if (layer > 0) {
      const int parent = layer - match->parent_distance;
      if ((slices[parent] >> (is_sliced[parent] ? match->slice_index : 0) & 1) == 0) continue;
    }
    if (match->form == Form::Delta && !has_reference(*delivered, *match)) continue;
    slices[layer] |= get_slice_bit(match->slice_index);
    is_sliced[layer] = match->slice_count > 1;
  }
  return slices;
}

}  // namespace voxcast
