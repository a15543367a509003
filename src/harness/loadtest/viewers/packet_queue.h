#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include <boost/intrusive/list.hpp>

#include "harness/scenario/run_time.h"
#include "transport/transport.h"

namespace voxcast {

// A datagram between a viewer and a node, held until due_time. A PacketPool owns it.
struct HeldPacket
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>> {
  RunTime due_time{};
  int node_index = 0;
  int viewer_index = 0;
  std::size_t size = 0;
  std::array<std::uint8_t, max_datagram_size> buffer;

  ByteSpan get_data() const { return {buffer.data(), size}; }
};

// Reuses the most recently freed packet, which is likely to be in the cache.
class PacketPool {
 public:
  // Truncates data to max_datagram_size.
  HeldPacket& make_packet(RunTime due_time, int node_index, int viewer_index, ByteSpan data) {
    if (free_packets_.empty()) free_packets_.push_back(&packets_.emplace_back());
    HeldPacket& packet = *free_packets_.back();
    free_packets_.pop_back();
    packet.due_time = due_time;
    packet.node_index = node_index;
    packet.viewer_index = viewer_index;
    packet.size = std::min(data.size(), max_datagram_size);
    std::copy_n(data.begin(), packet.size, packet.buffer.begin());
    return packet;
  }

  void release_packet(HeldPacket& packet) { free_packets_.push_back(&packet); }

 private:
  std::deque<HeldPacket> packets_;
  std::vector<HeldPacket*> free_packets_;
};

// Packets in order of due_time, and of insertion among equals. Fast if they come nearly in order.
class PacketQueue {
 public:
  void push_packet(HeldPacket& packet) {
    const auto predecessor =
        std::find_if(packets_.rbegin(), packets_.rend(),
                     [&](const HeldPacket& other) { return other.due_time <= packet.due_time; });
    packets_.insert(predecessor.base(), packet);
  }

  RunTime get_next_time() const {
    return packets_.empty() ? infinite_run_time : packets_.front().due_time;
  }

  HeldPacket& pop_packet() {
    HeldPacket& packet = packets_.front();
    packets_.pop_front();
    return packet;
  }

 private:
  boost::intrusive::list<HeldPacket> packets_;
};

}  // namespace voxcast
