// Prints, as JSON, a registrar's time to register and to scan seats, in nanoseconds for each byte
// of their reports.
#include <algorithm>

#include <fmt/core.h>

#include "core/random.h"
#include "relay/seats/seat_registry.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

constexpr std::uint64_t seat_count = 100'000;  // Few seats cost too little to matter.
constexpr std::uint64_t seats_per_report = 16;
constexpr int round_count = 7;

std::vector<Bytes> make_reports() {
  Random random(1);
  const ClusterTime time(1'800'000'000s);
  std::vector<Bytes> reports;
  for (std::uint64_t index = 0; index < seat_count;) {
    SeatReport report;
    for (; report.seats.size() < seats_per_report; ++index) {
      const SeatId id{fmt::format("{:022x}", random.draw_bits()), random.draw_bits(), index};
      report.seats.push_back({id, 1, time, time, time});
    }
    reports.push_back(serialize_message(report));
  }
  return reports;
}

void measure_registry() {
  const std::vector<Bytes> reports = make_reports();
  double total_size = 0;
  for (const Bytes& report : reports) total_size += report.size();
  SeatRegistry registry;
  std::vector<Duration> report_times, scan_times;
  for (int round = 0; round < round_count; ++round) {
    const TimePoint now(round * SeatReport::interval);
    const TimePoint start_time = get_monotonic_time();
    for (const Bytes& message : reports) {
      const SeatReport report = parse_message<SeatReport>(message).value();
      for (const Seat& seat : report.seats) registry.add_seat(now, 1, seat);
    }
    const TimePoint scan_start_time = get_monotonic_time();
    registry.collect_evictions(now);
    report_times.push_back(scan_start_time - start_time);
    scan_times.push_back(get_monotonic_time() - scan_start_time);
  }
  const auto get_median_ns = [&](std::vector<Duration>& times) {
    std::ranges::sort(times);
    return 1e9 * to_seconds(times[round_count / 2]) / total_size;
  };
  fmt::print("{{\"seat_report_byte\": {:.2f}, \"seat_scan_byte\": {:.2f}}}\n",
             get_median_ns(report_times), get_median_ns(scan_times));
}

}  // namespace
}  // namespace voxcast

int main() try { voxcast::measure_registry(); } catch (const std::exception& exception) {
  std::fputs(exception.what(), stderr);
  return 1;
}
