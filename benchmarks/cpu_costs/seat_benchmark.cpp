// Prints, as JSON, a registrar's time for each byte of a report in nanoseconds, and its longest
// call in milliseconds. It holds all seats in one shard, while they join and a third of the relays
// fail.
#include <algorithm>
#include <ctime>

#include <fmt/core.h>

#include "core/random.h"
#include "relay/seats/seat_registry.h"

namespace voxcast {
namespace {

constexpr std::size_t relay_count = 1000, seats_per_relay = 200, seats_per_report = 10;

Duration get_cpu_time() { return from_seconds(static_cast<double>(std::clock()) / CLOCKS_PER_SEC); }

class RegistrarTimer {
 public:
  // Sends one report, and lets a millisecond pass.
  void send_report(std::size_t relay_index, std::span<const Seat> seats) {
    const Bytes message =
        serialize_message(SeatReport{{seats.begin(), seats.end()}, ++sequence_number_});
    total_size_ += message.size();
    report_duration_ += time_call([&] {
      registry_.add_report(now_, relay_index + 1, std::to_string(relay_index),
                           parse_message<SeatReport>(message).value());
    });
    time_call([&] { registry_.handle_timeout(now_ += 1ms); });
  }

  void close_relay(std::size_t relay_index) {
    time_call([&] { registry_.remove_relay(relay_index + 1); });
  }

  void print_results() const {
    fmt::print("{{\"seat_report_byte\": {:.2f}, \"max_stall_ms\": {:.2f}}}\n",
               1e9 * to_seconds(report_duration_) / total_size_, to_milliseconds(max_duration_));
  }

 private:
  Duration time_call(const auto& call) {
    const Duration start_time = get_cpu_time();
    call();
    registry_.take_verdicts();
    const Duration duration = get_cpu_time() - start_time;
    max_duration_ = std::max(max_duration_, duration);
    return duration;
  }

  SeatRegistry registry_;
  TimePoint now_;
  std::uint64_t sequence_number_ = 0;
  double total_size_ = 0;
  Duration report_duration_{}, max_duration_{};
};

void measure_registry() {
  Random random(1);
  const ClusterTime time(1'800'000'000s);
  std::vector<Seat> seats;
  for (std::uint64_t index = 0; index < relay_count * seats_per_relay; ++index) {
    seats.push_back({.key = {fmt::format("{:022x}", random.draw_bits()), random.draw_bits()},
                     .claim_time = time,
                     .receive_time = time,
                     .reservation_id = index,
                     .hold = SlotHold::Held,
                     .primary_time = time,
                     .rate_kbps = 1160,
                     .home = std::to_string(index / seats_per_report % relay_count)});
  }
  RegistrarTimer timer;
  const std::size_t report_count = seats.size() / seats_per_report;
  const auto get_seats = [&](std::size_t report) {
    return std::span(seats).subspan(report * seats_per_report, seats_per_report);
  };
  for (std::size_t report = 0; report < report_count; ++report)
    timer.send_report(report % relay_count, get_seats(report));
  for (std::size_t report = 0; report < report_count; ++report) {
    const std::size_t relay_index = report % relay_count;
    if (relay_index % 3 != 1) continue;
    for (Seat& seat : get_seats(report)) seat.hold = SlotHold::None;
    timer.send_report(relay_index + 1, get_seats(report));
  }
  for (std::size_t report = 0; report < report_count; ++report) {
    const std::size_t relay_index = report % relay_count;
    relay_index % 3 == 1 ? timer.close_relay(relay_index) : timer.send_report(relay_index, {});
  }
  timer.print_results();
}

}  // namespace
}  // namespace voxcast

int main() try { voxcast::measure_registry(); } catch (const std::exception& exception) {
  std::fputs(exception.what(), stderr);
  return 1;
}
