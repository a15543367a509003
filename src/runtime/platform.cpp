#include "runtime/platform.h"

#include <algorithm>
#include <system_error>
#include <thread>

#ifdef _WIN32
#include <windows.h>
// After windows.h.
#include <timeapi.h>
#endif

#ifdef __linux__
#include <sched.h>
#endif

#ifdef __GLIBC__
#include <resolv.h>
#endif

namespace voxcast {

void PreciseTimerScope::request_precision([[maybe_unused]] bool is_required) {
#ifdef _WIN32
  (is_required ? timeBeginPeriod : timeEndPeriod)(1);
#endif
}

int count_available_cores() {
#ifdef __linux__
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) == 0) return CPU_COUNT(&cores);
#endif
  return std::max(static_cast<int>(std::thread::hardware_concurrency()), 1);
}

bool start_detached_thread(std::function<void()> job) {
#ifdef _WIN32
  static const char address_in_library = 0;
  HMODULE library = nullptr;
  GetModuleHandleExA(GET_MODULE_HANDLE_EX_FLAG_FROM_ADDRESS | GET_MODULE_HANDLE_EX_FLAG_PIN,
                     &address_in_library, &library);
#endif
  try {
    std::thread(std::move(job)).detach();
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

std::chrono::seconds exchange_name_server_timeout(std::chrono::seconds timeout) {
#ifdef __GLIBC__
  if ((_res.options & RES_INIT) != 0 || res_init() == 0) {
    const std::chrono::seconds previous_timeout(_res.retrans);
    _res.retrans = static_cast<int>(timeout.count());
    return previous_timeout;
  }
#endif
  return timeout;
}

void accept_truncated_dns_answers([[maybe_unused]] bool is_accepted) {
#ifdef __GLIBC__
  if ((_res.options & RES_INIT) == 0 && res_init() != 0) return;
  constexpr unsigned long flags = RES_IGNTC | RES_USE_EDNS0;
  static const unsigned long configured_flags = _res.options & flags;
  _res.options = (_res.options & ~flags) | (is_accepted ? flags : configured_flags);
#endif
}

}  // namespace voxcast
