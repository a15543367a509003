#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "client/recorded/part_reader.h"
#include "client/recorded/transfer_window.h"
#include "timeshift/part_messages.h"

namespace voxcast {

// Reads parts over a viewer's session with its relay. It requests fragments within a
// TransferWindow, the most urgent read first, and requests those again that are lost.
class RelayPartReader : public PartReader, public StateMachine {
 public:
  explicit RelayPartReader(Transport& transport) : transport_(transport) {}

  void start_read(TimePoint now, const PartRead& read) override;
  void cancel_read(ReadId id) override;
  bool is_static() const override { return false; }
  std::uint32_t get_max_gap_size() const override { return part_fragment_size; }

  // Reads continue on the new connection, and wait while it is 0.
  void set_connection(ConnectionId connection, Duration round_trip_time);
  // Returns false unless message is a PartFragment or a PartRefusal.
  bool handle_message(TimePoint now, ConnectionId connection, ByteSpan message);
  std::optional<PartReadResult> poll_result();

  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  enum class FragmentState : std::uint8_t { Missing, Requested, Received };
  struct Transfer {
    PartRead read;
    Bytes bytes;
    // For a whole part, their count is a guess until the first answer states its size.
    std::vector<FragmentState> fragments;
    std::size_t missing_count = 0, received_count = 0;
    std::optional<std::uint32_t> part_hash;
    TimePoint first_byte_time;
    TimePoint retry_time = TimePoint::min();
    int refusal_count = 0;
  };
  struct Request {
    std::uint32_t id = 0;
    ReadId read_id = 0;
    std::size_t first_fragment = 0, fragment_count = 0, received_count = 0;
    TimePoint send_time;
    TimePoint loss_time = no_timeout;  // Set once a later fragment has arrived.
  };

  Transfer* find_transfer(ReadId id);
  void handle_fragment(TimePoint now, std::size_t request_index, const PartFragmentHeader& header,
                       ByteSpan payload);
  bool accept_version(TimePoint now, Transfer& transfer, const PartFragmentHeader& header);
  void handle_refusal(TimePoint now, std::size_t request_index, const PartRefusal& refusal);
  std::optional<std::size_t> record_answer(TimePoint now, std::uint32_t request_id);
  void end_request(std::size_t index, bool counts_loss);
  void finish_transfer(Transfer& transfer, Result<Bytes> bytes);
  void send_requests(TimePoint now);
  TimePoint get_ready_time(const Transfer& transfer) const;

  Transport& transport_;
  ConnectionId connection_ = 0;
  TransferWindow window_;
  std::vector<Transfer> transfers_;  // The most urgent is first.
  std::deque<Request> requests_;     // In the order of sending.
  std::size_t in_flight_size_ = 0;
  std::uint32_t last_request_id_ = 0;
  std::size_t head_size_ = max_request_fragment_count * part_fragment_size;  // Of the last head.
  TimePoint answer_time_ = TimePoint::min();
  TimePoint detail_retry_time_ = TimePoint::min();  // The relay's rate limit covers all detail.
  std::deque<PartReadResult> results_;
};

}  // namespace voxcast
