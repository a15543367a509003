#include "harness/scenario/check/reference_checker.h"

#include <algorithm>
#include <ranges>

#include "delivery/wire/media_packet.h"

namespace voxcast {
namespace {

// Several times the subscriptions that overlap during a failover or a stage switch.
constexpr std::size_t max_channel_count = 8;
// Covers max_frame_age of two streams at 120 fps, with their tiles.
constexpr std::size_t max_frame_count = 128 * max_tile_count;
constexpr Duration max_tile_skew = 25ms;

}  // namespace

void ReferenceChecker::handle_message(ConnectionId connection, ByteSpan message) {
  const std::optional<MediaPacket> packet = parse_media_packet(message);
  if (!packet) return;
  BlockAssembler& assembler = find_or_add_assembler(connection, packet->channel);
  const ReceivedMedia& media = assembler.add_packet(*packet);
  for (const ReceivedLayer& layer : media.layers) add_layer(layer, layer.frame_id.capture_time);
  for (const ReceivedTileLayer& tile : media.tile_layers)
    add_layer(tile.layer, tile.base_frame_id.capture_time);
}

void ReferenceChecker::handle_closed(ConnectionId connection) {
  std::erase_if(channels_, [&](const Channel& entry) { return entry.connection == connection; });
}

void ReferenceChecker::add_recorded_frame(const FrameUnits& frame) {
  frames_.clear();
  const auto add_stream = [&](const FrameUnits& stream) {
    add_layer({.frame_id = stream.frame_id,
               .reference_time = stream.reference_time,
               .units = stream.units},
              frame.frame_id.capture_time);
  };
  add_stream(frame);
  std::ranges::for_each(frame.tiles, add_stream);
}

bool ReferenceChecker::check_decode(const FrameUnits& frame) {
  const ClusterTime capture_time = frame.frame_id.capture_time;
  const auto check_stream = [&](const FrameUnits& stream) {
    const DecodedSlices& slices =
        next_streams_.emplace_back(stream.frame_id, find_valid_slices(stream, capture_time)).slices;
    return !stream.units.empty() && std::ranges::all_of(stream.units, [&](const FrameUnit& unit) {
      return unit.layer_index < max_layer_count && unit.slice_index < max_slice_count &&
             (slices[unit.layer_index] >> unit.slice_index & 1) != 0;
    });
  };
  next_streams_.clear();
  bool is_valid = check_stream(frame);
  for (const FrameUnits& tile : frame.tiles) is_valid &= check_stream(tile);
  decoded_streams_.swap(next_streams_);
  std::erase_if(frames_, [&](const DeliveredFrame& delivered) {
    return delivered.frame_id.capture_time < capture_time - max_frame_age;
  });
  return is_valid;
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

void ReferenceChecker::add_layer(const ReceivedLayer& layer, ClusterTime base_capture_time) {
  auto frame =
      std::ranges::find(frames_ | std::views::reverse, layer.frame_id, &DeliveredFrame::frame_id);
  if (frame == frames_.rend()) {
    if (frames_.size() == max_frame_count) frames_.erase(frames_.begin());
    frames_.push_back({.frame_id = layer.frame_id, .base_capture_time = base_capture_time});
    frame = frames_.rbegin();
  }
  for (const FrameUnit& unit : layer.units) {
    if (unit.form == Form::Delta) frame->reference_time = layer.reference_time;
    frame->units.push_back({unit.layer_index, unit.slice_index, unit.slice_count, unit.form,
                            unit.reference_slices, unit.role.parent_distance});
  }
}

bool ReferenceChecker::has_reference(const DeliveredFrame& frame, const DeliveredUnit& unit) const {
  const auto reference =
      std::ranges::find(decoded_streams_, FrameId{frame.frame_id.stream_id, frame.reference_time},
                        &DecodedStream::frame_id);
  return reference != decoded_streams_.end() &&
         (unit.reference_slices & ~reference->slices[unit.layer_index]) == 0;
}

DecodedSlices ReferenceChecker::find_valid_slices(const FrameUnits& frame,
                                                  ClusterTime base_capture_time) const {
  DecodedSlices slices{};
  const auto delivered = std::ranges::find(frames_, frame.frame_id, &DeliveredFrame::frame_id);
  // Two base streams may stamp one capture differently, but a tile of another capture is stale.
  if (delivered == frames_.end() ||
      abs(delivered->base_capture_time - base_capture_time) > max_tile_skew)
    return slices;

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
