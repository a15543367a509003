#pragma once

#include <deque>
#include <functional>
#include <set>
#include <vector>

#include "protocol/seat_messages.h"
#include "transport/transport.h"

namespace voxcast {

// The seats that one registrar has not acknowledged in their current state.
class SeatFeed {
 public:
  explicit SeatFeed(std::uint8_t shard_index) : shard_index_(shard_index) {}

  std::uint8_t get_shard_index() const { return shard_index_; }
  void add_viewer(const ViewerKey& key) { unsent_viewers_.insert(key); }
  void handle_acknowledgment(std::uint64_t sequence_number);

  // Returns the reports that are due, each of at most one datagram.
  std::vector<SeatReport> poll_reports(TimePoint now,
                                       const std::function<Seat(const ViewerKey&)>& get_seat);

 private:
  struct SentReport {
    std::uint64_t sequence_number = 0;
    TimePoint time;
    std::vector<ViewerKey> viewers;
  };

  std::uint8_t shard_index_;
  std::set<ViewerKey> unsent_viewers_;
  std::deque<SentReport> sent_reports_;
  std::uint64_t sequence_number_ = 0;
  TimePoint heartbeat_time_ = TimePoint::min();
};

// Fills a message's list with elements up to the size of a datagram.
class DatagramBudget {
 public:
  // Returns false if element does not fit beside the earlier ones.
  template <typename Element>
  bool add_element(const Element& element) {
    constexpr std::size_t max_header_size = 20;  // Of a SeatReport or a SeatResponse.
    const bool is_first = bytes_.empty();
    ByteWriter writer(bytes_);
    FieldCodec<Element>::write_field(writer, element);
    return is_first || max_header_size + bytes_.size() <= max_datagram_message_size;
  }

 private:
  Bytes bytes_;
};

}  // namespace voxcast
