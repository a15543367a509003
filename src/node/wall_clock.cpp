#include "node/wall_clock.h"

#include <fstream>

#include "core/random.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

std::optional<Duration> read_kernel_clock_error() {
  timex state{};  // With modes = 0, the call only reads.
  const int clock_status = ::adjtimex(&state);
  return interpret_kernel_clock_state(state, clock_status);
}

// Containers have the boot_id of their host. Nodes that cannot read it count as one machine.
std::string read_boot_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id;
}

}  // namespace

OffsetRange read_wall_clock_offset() {
  const TimePoint start_time = get_monotonic_time();
  const Duration wall_time =
      std::chrono::floor<Duration>(std::chrono::system_clock::now()).time_since_epoch();
  const TimePoint end_time = get_monotonic_time();
  return {wall_time - end_time.time_since_epoch() - 1us,
          wall_time - start_time.time_since_epoch() + 1us};
}

std::optional<Duration> interpret_kernel_clock_state(const timex& state, int clock_status) {
  // The states other than TIME_OK mean an unsynchronized clock (TIME_ERROR) or a leap second.
  if (clock_status != TIME_OK || (state.status & STA_UNSYNC) != 0) return std::nullopt;
  // An SNTP client, such as systemd-timesyncd, sets both errors to 0 whatever its server's
  // distance.
  if ((state.status & STA_PLL) != 0 && state.esterror == 0) return std::nullopt;
  // The kernel has yet to apply offset, and adds the drift to maxerror only once a second.
  const Duration pending_offset(std::abs(state.offset) /
                                ((state.status & STA_NANO) != 0 ? 1000 : 1));
  return Duration(state.maxerror) + pending_offset + compute_max_drift(1s);
}

TimeServiceOptions make_time_service_options(const NodeConfig& node) {
  if (node.time_service == "none") return {};
  const auto read_utc_offset = [error_ms =
                                    node.time_service_error_ms]() -> std::optional<OffsetRange> {
    const std::optional<Duration> error =
        error_ms > 0 ? from_milliseconds(error_ms) : read_kernel_clock_error();
    if (!error) return std::nullopt;
    return read_wall_clock_offset() + OffsetRange{-*error, *error};
  };
  const std::string clock_name = node.clock_name.empty() ? read_boot_id() : node.clock_name;
  return {read_utc_offset, Random(0).derive_stream(clock_name).draw_bits()};
}

}  // namespace voxcast
