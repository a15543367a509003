#pragma once

#include <chrono>
#include <functional>

// What the threads of a viewer need from the operating system, beyond the standard library.
namespace voxcast {

// While one exists, timers have a resolution of 1 ms or better. Windows defaults to 15.6 ms.
class PreciseTimerScope {
 public:
  PreciseTimerScope() { request_precision(true); }
  ~PreciseTimerScope() { request_precision(false); }
  PreciseTimerScope(const PreciseTimerScope&) = delete;
  PreciseTimerScope& operator=(const PreciseTimerScope&) = delete;

 private:
  static void request_precision(bool is_required);
};

// Returns the cores that the calling thread may run on; at least 1.
int count_available_cores();

// Runs job on a thread that nothing joins, and returns false if none can be started. The library
// that holds this code is never unloaded afterwards; on ELF platforms, "-z nodelete" ensures that.
bool start_detached_thread(std::function<void()> job);

// Sets how long this thread's lookups wait for each name server, and returns the earlier value.
// Only glibc has that setting; elsewhere, this returns timeout.
std::chrono::seconds exchange_name_server_timeout(std::chrono::seconds timeout);

// Sets whether this thread's lookups use a DNS answer that UDP has truncated, instead of asking
// again over TCP. They then also accept larger answers (EDNS). Only glibc has that setting.
void accept_truncated_dns_answers(bool is_accepted);

}  // namespace voxcast
