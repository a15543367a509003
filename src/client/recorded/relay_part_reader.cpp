#include "client/recorded/relay_part_reader.h"

#include <algorithm>
#include <utility>

namespace voxcast {
namespace {

constexpr Duration reordering_tolerance = 12ms;
constexpr Duration max_retry_delay = 1s;

std::size_t count_fragments(std::size_t size) {
  return std::max<std::size_t>((size + part_fragment_size - 1) / part_fragment_size, 1);
}

Error make_refusal_error(PartRefusalCause cause) {
  if (cause == PartRefusalCause::Disabled) {
    return make_error(ErrorCode::PermissionDenied,
                      "this stage cannot be paused or rewound: its key rewind is not true");
  }
  if (cause == PartRefusalCause::NotFound)
    return make_error(ErrorCode::NotFound, "the relay has no such part of the recording");
  return make_error(ErrorCode::Unavailable, "the relay cannot read the archive");
}

}  // namespace

void RelayPartReader::start_read(TimePoint /*now*/, const PartRead& read) {
  const auto position =
      std::ranges::upper_bound(transfers_, read.due_time, {},
                               [](const Transfer& transfer) { return transfer.read.due_time; });
  Transfer& transfer = *transfers_.insert(position, {read});
  const std::size_t guessed_size = read.part.is_timeline() ? 0 : head_size_ + head_size_ / 8;
  transfer.missing_count = count_fragments(read.size > 0 ? read.size : guessed_size);
  transfer.fragments.assign(transfer.missing_count, FragmentState::Missing);
}

// Its requests stay in flight, since their answers still take the link.
void RelayPartReader::cancel_read(ReadId id) {
  std::erase_if(transfers_, [&](const Transfer& transfer) { return transfer.read.id == id; });
}

void RelayPartReader::set_connection(ConnectionId connection, Duration round_trip_time) {
  if (std::exchange(connection_, connection) == connection) return;
  while (!requests_.empty()) end_request(0, false);
  window_ = TransferWindow(round_trip_time);
  detail_retry_time_ = TimePoint::min();
  for (Transfer& transfer : transfers_) transfer.retry_time = TimePoint::min();
}

RelayPartReader::Transfer* RelayPartReader::find_transfer(ReadId id) {
  const auto match = std::ranges::find_if(
      transfers_, [&](const Transfer& transfer) { return transfer.read.id == id; });
  return match == transfers_.end() ? nullptr : &*match;
}

bool RelayPartReader::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  const MessageType type = get_message_type(message);
  if (type != MessageType::PartFragment && type != MessageType::PartRefusal) return false;
  if (connection != connection_) return true;
  if (const auto header = parse_fragment_header(message)) {
    if (const auto index = record_answer(now, header->request_id))
      handle_fragment(now, *index, *header, message.subspan(PartFragmentHeader::size));
  } else if (const auto refusal = parse_message<PartRefusal>(message)) {
    if (const auto index = record_answer(now, refusal->request_id))
      handle_refusal(now, *index, *refusal);
  }
  return true;
}

// Returns the index of the request. A relay answers in order, so earlier ones are then lost.
std::optional<std::size_t> RelayPartReader::record_answer(TimePoint now, std::uint32_t request_id) {
  const auto request = std::ranges::find(requests_, request_id, &Request::id);
  if (request == requests_.end()) return std::nullopt;
  answer_time_ = now;
  if (request->received_count == 0) window_.add_round_trip_time(now - request->send_time);
  for (auto earlier = requests_.begin(); earlier != request; ++earlier)
    earlier->loss_time = std::min(earlier->loss_time, now + reordering_tolerance);
  return request - requests_.begin();
}

void RelayPartReader::handle_fragment(TimePoint now, std::size_t request_index,
                                      const PartFragmentHeader& header, ByteSpan payload) {
  Request& request = requests_[request_index];
  const std::size_t index = request.first_fragment + header.fragment_index;
  const ReadId read_id = request.read_id;
  ++request.received_count;
  Transfer* transfer = find_transfer(read_id);
  if (transfer != nullptr && accept_version(now, *transfer, header)) {
    const std::size_t offset = index * part_fragment_size;
    if (index < transfer->fragments.size() &&
        transfer->fragments[index] != FragmentState::Received &&
        payload.size() ==
            std::min<std::size_t>(transfer->bytes.size() - offset, part_fragment_size)) {
      std::ranges::copy(payload, transfer->bytes.begin() + static_cast<std::ptrdiff_t>(offset));
      transfer->missing_count -= transfer->fragments[index] == FragmentState::Missing;
      transfer->fragments[index] = FragmentState::Received;
      if (++transfer->received_count == transfer->fragments.size())
        finish_transfer(*transfer, std::move(transfer->bytes));
    }
  }
  // A request for a whole part may reach beyond its end.
  const bool is_last = header.fragment_index + 1U >= request.fragment_count ||
                       header.part_size <= (index + 1) * part_fragment_size;
  if (request.received_count >= request.fragment_count ||
      (is_last && request.received_count > header.fragment_index)) {
    end_request(request_index, false);
  } else if (is_last) {
    request.loss_time = std::min(request.loss_time, now + reordering_tolerance);
  }
}

// Returns false if that has ended the transfer.
bool RelayPartReader::accept_version(TimePoint now, Transfer& transfer,
                                     const PartFragmentHeader& header) {
  if (transfer.part_hash == header.part_hash) return true;
  const PartRead& read = transfer.read;
  if (transfer.part_hash) {
    // Only a timeline changes often, and the player reads it again.
    finish_transfer(transfer, make_error(ErrorCode::Unavailable, "the recording has changed"));
    return false;
  }
  if (header.part_size > max_part_size || read.offset + read.size > header.part_size) {
    finish_transfer(transfer, make_error(ErrorCode::NotFound, "the part has another size"));
    return false;
  }
  transfer.part_hash = header.part_hash;
  transfer.first_byte_time = now;
  if (read.part.part_index == PartId::head_index) head_size_ = header.part_size;
  transfer.bytes.resize(read.size > 0 ? read.size : header.part_size);
  transfer.fragments.resize(count_fragments(transfer.bytes.size()), FragmentState::Missing);
  transfer.missing_count = std::ranges::count(transfer.fragments, FragmentState::Missing);
  return true;
}

void RelayPartReader::handle_refusal(TimePoint now, std::size_t request_index,
                                     const PartRefusal& refusal) {
  Transfer* transfer = find_transfer(requests_[request_index].read_id);
  const bool is_first_request = requests_[request_index].first_fragment == 0;
  window_.record_refusal(requests_[request_index].fragment_count * part_fragment_size);
  end_request(request_index, false);
  if (transfer == nullptr) return;
  const Duration delay = std::clamp<Duration>(refusal.retry_delay, 1ms, max_retry_delay);
  if (refusal.cause == PartRefusalCause::Fetching) {
    // The first repetition is immediate, since the refusal and it take a round trip.
    if (is_first_request) ++transfer->refusal_count;
    transfer->retry_time = now + delay * std::clamp(transfer->refusal_count - 1, 0, 20) / 2;
  } else if (refusal.cause == PartRefusalCause::RateLimited) {
    (transfer->read.part.is_detail() ? detail_retry_time_ : transfer->retry_time) = now + delay;
  } else {
    finish_transfer(*transfer, make_refusal_error(refusal.cause));
  }
}

void RelayPartReader::end_request(std::size_t index, bool counts_loss) {
  const Request request = requests_[index];
  requests_.erase(requests_.begin() + static_cast<std::ptrdiff_t>(index));
  in_flight_size_ -= request.fragment_count * part_fragment_size;
  std::size_t lost_count = 0;
  if (Transfer* transfer = find_transfer(request.read_id)) {
    const std::size_t end =
        std::min(request.first_fragment + request.fragment_count, transfer->fragments.size());
    for (std::size_t fragment = request.first_fragment; fragment < end; ++fragment) {
      if (transfer->fragments[fragment] != FragmentState::Requested) continue;
      transfer->fragments[fragment] = FragmentState::Missing;
      ++lost_count;
    }
    transfer->missing_count += lost_count;
  }
  // A request without any answer was probably lost itself, which is one packet.
  if (request.received_count == 0) lost_count = std::min<std::size_t>(lost_count, 4);
  window_.record_outcome(request.received_count * part_fragment_size,
                         counts_loss ? lost_count * part_fragment_size : 0,
                         std::ranges::any_of(transfers_, &Transfer::missing_count));
}

void RelayPartReader::finish_transfer(Transfer& transfer, Result<Bytes> bytes) {
  results_.push_back({transfer.read.id, std::move(bytes), transfer.first_byte_time});
  cancel_read(results_.back().id);
}

std::optional<PartReadResult> RelayPartReader::poll_result() {
  if (results_.empty()) return std::nullopt;
  PartReadResult result = std::move(results_.front());
  results_.pop_front();
  return result;
}

void RelayPartReader::handle_timeout(TimePoint now) {
  for (std::size_t index = requests_.size(); index-- > 0;) {
    if (now >= requests_[index].loss_time) end_request(index, true);
  }
  if (!requests_.empty() &&
      now >= std::max(answer_time_, requests_.front().send_time) + window_.get_loss_timeout()) {
    const TimePoint last_lost_time = now - window_.get_loss_timeout() / 2;
    while (!requests_.empty() && requests_.front().send_time <= last_lost_time)
      end_request(0, true);
    window_.record_timeout();
  }
  send_requests(now);
}

// While the relay fetches a part, one request at a time asks for it.
TimePoint RelayPartReader::get_ready_time(const Transfer& transfer) const {
  if (transfer.missing_count == 0 || (!transfer.part_hash && transfer.refusal_count > 1 &&
                                      transfer.missing_count < transfer.fragments.size()))
    return no_timeout;
  return std::max(transfer.retry_time,
                  transfer.read.part.is_detail() ? detail_retry_time_ : TimePoint::min());
}

void RelayPartReader::send_requests(TimePoint now) {
  if (connection_ == 0) return;
  for (Transfer& transfer : transfers_) {
    while (now >= get_ready_time(transfer)) {
      if (now < window_.get_send_time(in_flight_size_)) return;
      const std::size_t max_count = std::clamp<std::size_t>(
          window_.get_request_size() / part_fragment_size, 2, max_request_fragment_count);
      auto fragment = std::ranges::find(transfer.fragments, FragmentState::Missing);
      const auto first_index = static_cast<std::size_t>(fragment - transfer.fragments.begin());
      std::size_t count = 0;
      for (; fragment != transfer.fragments.end() && *fragment == FragmentState::Missing &&
             count < max_count;
           ++fragment, ++count)
        *fragment = FragmentState::Requested;
      transfer.missing_count -= count;
      const auto offset = static_cast<std::uint32_t>(first_index * part_fragment_size);
      auto size = static_cast<std::uint32_t>(count * part_fragment_size);
      requests_.push_back({++last_request_id_, transfer.read.id, first_index, count, 0, now});
      in_flight_size_ += size;
      window_.record_request(now, size);
      if (transfer.read.size > 0) size = std::min(size, transfer.read.size - offset);
      send_control_message(
          transport_, connection_,
          PartRequest{last_request_id_, transfer.read.part, transfer.read.offset + offset, size});
    }
  }
}

TimePoint RelayPartReader::get_next_timeout() const {
  if (connection_ == 0) return no_timeout;
  TimePoint timeout = no_timeout;
  for (const Transfer& transfer : transfers_) timeout = std::min(timeout, get_ready_time(transfer));
  timeout = std::max(timeout, window_.get_send_time(in_flight_size_));
  if (requests_.empty()) return timeout;
  for (const Request& request : requests_) timeout = std::min(timeout, request.loss_time);
  return std::min(timeout,
                  std::max(answer_time_, requests_.front().send_time) + window_.get_loss_timeout());
}

}  // namespace voxcast
