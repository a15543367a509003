#include "runtime/resource_meter.h"

#include <sched.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "runtime/clock.h"
#include "runtime/cpu_time.h"

// The formats are those of proc(5) and of the kernel's Documentation/scheduler/sched-stats.rst.
namespace voxcast {
namespace {

std::atomic<Duration::rep> total_disk_wait_us = 0;

constexpr Duration ResourceUse::* all_members[] = {&ResourceUse::duration,
                                                   &ResourceUse::user_time,
                                                   &ResourceUse::kernel_time,
                                                   &ResourceUse::disk_wait_time,
                                                   &ResourceUse::cpu_wait_time,
                                                   &ResourceUse::machine_user_time,
                                                   &ResourceUse::machine_kernel_time,
                                                   &ResourceUse::machine_disk_wait_time,
                                                   &ResourceUse::machine_stolen_time,
                                                   &ResourceUse::machine_idle_time};

Duration read_clock_ticks(std::istream& stream) {
  std::int64_t tick_count = 0;
  stream >> tick_count;
  return tick_count * Duration(1s) / ::sysconf(_SC_CLK_TCK);
}

// Includes the threads that have exited.
void read_cpu_times(const std::filesystem::path& process_directory, ResourceUse& use) {
  std::string line;
  std::getline(std::ifstream(process_directory / "stat"), line);
  // Field 2 is the program's name in parentheses, and fields 14 and 15 are the times.
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  for (int field_number = 3; field_number < 14; ++field_number) fields >> line;
  use.user_time = read_clock_ticks(fields);
  use.kernel_time = read_clock_ticks(fields);
}

Duration read_cpu_wait_time(const std::filesystem::path& thread_directory) {
  std::int64_t run_time_ns = 0, wait_time_ns = 0;
  std::ifstream(thread_directory / "schedstat") >> run_time_ns >> wait_time_ns;
  return std::chrono::floor<Duration>(wait_time_ns * 1ns);
}

std::filesystem::path get_process_directory(pid_t process_id) {
  return "/proc/" + std::to_string(process_id);
}

void add_process(pid_t process_id, std::map<pid_t, ResourceUse>& task_totals) {
  const std::filesystem::path directory = get_process_directory(process_id);
  read_cpu_times(directory, task_totals[process_id]);
  std::error_code error;
  for (std::filesystem::directory_iterator thread(directory / "task", error), end;
       !error && thread != end; thread.increment(error)) {
    task_totals[std::stoi(thread->path().filename())].cpu_wait_time =
        read_cpu_wait_time(thread->path());
  }
}

}  // namespace

ResourceUse& ResourceUse::operator+=(const ResourceUse& other) {
  for (const auto member : all_members) this->*member += other.*member;
  return *this;
}

ResourceUse ResourceUse::operator-(const ResourceUse& other) const {
  ResourceUse difference;
  for (const auto member : all_members)
    difference.*member = std::max(this->*member - other.*member, 0us);
  return difference;
}

void add_machine_times(ResourceUse& use) {
  cpu_set_t allowed_cpus;
  const bool has_affinity =
      ::sched_getaffinity(::getpid(), sizeof(allowed_cpus), &allowed_cpus) == 0;
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);  // The sum over all CPUs.
  while (std::getline(file, line) && line.starts_with("cpu")) {
    std::istringstream fields(line.substr(3));
    unsigned cpu_index = 0;
    fields >> cpu_index;
    if (has_affinity && !CPU_ISSET(cpu_index, &allowed_cpus)) continue;
    // user, nice, system, idle, iowait, irq, softirq, steal
    for (Duration* time :
         {&use.machine_user_time, &use.machine_user_time, &use.machine_kernel_time,
          &use.machine_idle_time, &use.machine_disk_wait_time, &use.machine_kernel_time,
          &use.machine_kernel_time, &use.machine_stolen_time}) {
      *time += read_clock_ticks(fields);
    }
  }
}

ResourceMeter::ResourceMeter(bool includes_children)
    : includes_children_(includes_children), start_time_(get_monotonic_time()) {}

ResourceUse ResourceMeter::read_totals() {
  const pid_t process_id = ::getpid();
  std::map<pid_t, ResourceUse> task_totals;
  add_process(process_id, task_totals);
  if (includes_children_) {
    std::ifstream children(get_process_directory(process_id) / "task" / std::to_string(process_id) /
                           "children");
    for (pid_t child_id = 0; children >> child_id;) add_process(child_id, task_totals);
  }
  // The counters of a thread or child disappear when it exits.
  for (const auto& [task_id, totals] : task_totals)
    process_totals_ += totals - task_totals_[task_id];
  task_totals_ = std::move(task_totals);

  ResourceUse totals = process_totals_;
  totals.duration = get_monotonic_time() - start_time_;
  totals.disk_wait_time = Duration(total_disk_wait_us.load());
  add_machine_times(totals);
  return totals;
}

int sync_file(int descriptor) {
  const TimePoint start_time = get_monotonic_time();
  const Duration start_cpu_time = get_thread_cpu_time();
  const int result = ::fsync(descriptor);
  const Duration cpu_time = get_thread_cpu_time() - start_cpu_time;
  total_disk_wait_us += std::max(get_monotonic_time() - start_time - cpu_time, 0us).count();
  return result;
}

}  // namespace voxcast
