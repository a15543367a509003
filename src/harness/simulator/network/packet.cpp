#include "harness/simulator/network/packet.h"

#include "harness/simulator/network/process.h"

namespace voxcast::simulation {

namespace {

// Most packets are freed by another thread than allocated them, which is malloc's slowest case.
constexpr std::size_t max_free_block_count = 16384;
thread_local std::vector<std::unique_ptr<std::byte[]>> free_blocks;

}  // namespace

void* Packet::operator new(std::size_t size) {
  if (free_blocks.empty()) return new std::byte[size];
  void* block = free_blocks.back().release();
  free_blocks.pop_back();
  return block;
}

void Packet::operator delete(void* memory) {
  std::unique_ptr<std::byte[]> block(static_cast<std::byte*>(memory));
  if (free_blocks.size() < max_free_block_count) free_blocks.push_back(std::move(block));
}

void Input::execute(std::unique_ptr<Event> self) {
  if (destination->machine.try_deliver_input(*this)) return;
  destination->machine.queue_input(std::unique_ptr<Input>(static_cast<Input*>(self.release())));
}

void Packet::execute(std::unique_ptr<Event> self) {
  Machine& machine = destination->machine;
  bool is_due = !std::exchange(needs_downlink, false);
  if (!is_due) cross_downlink();
  for (; delivered_count < datagrams.size(); ++delivered_count) {
    if (!std::exchange(is_due, false) && !machine.try_advance_to(datagrams[delivered_count].time)) {
      break;
    }
    if (!machine.try_deliver_input(*this)) machine.queue_input(std::make_unique<Packet>(*this));
  }
  if (delivered_count == datagrams.size()) return;
  machine.post_event(machine, datagrams[delivered_count].time, std::move(self));
}

std::size_t Packet::get_buffer_size() const {
  return kind == TransportKind::Datagram ? datagrams[delivered_count].size : 0;
}

void Packet::cross_downlink() {
  for (Datagram& datagram : datagrams) {
    // The sender added min_host_delay, which is part of the link's own delay.
    const LinkDelivery delivery =
        destination->machine.link->send_downlink(datagram.time - min_host_delay, datagram.size);
    // SRTP's replay window discards a second copy.
    datagram.time = delivery.copy_count > 0 ? delivery.arrival_time : infinite_run_time;
  }
  if (!std::ranges::is_sorted(datagrams, {}, &Datagram::time)) {
    std::ranges::stable_sort(datagrams, {}, &Datagram::time);
  }
  while (!datagrams.empty() && datagrams.back().time == infinite_run_time) datagrams.pop_back();
}

void Packet::deliver() {
  if (Process* process = destination->get_process()) {
    process->transport.handle_packet(*this);
  } else if (destination->machine.is_powered) {
    send_reset(*destination, *this);
  }
}

}  // namespace voxcast::simulation
