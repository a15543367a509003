#include "harness/loadtest/disk/write_interceptor.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <vector>

#include <fmt/format.h>

#include "harness/loadtest/cluster/process_inspection.h"

namespace voxcast {
namespace {

// Nodes and etcd modify file contents only with these: not through mmap(), O_TRUNC or io_uring.
constexpr std::uint32_t intercepted_call_numbers[] = {
    SYS_write, SYS_writev, SYS_pwrite64, SYS_fallocate, SYS_ftruncate, SYS_fsync, SYS_fdatasync};

WriteCall parse_notification(const seccomp_notif& notification) {
  const auto get_argument = [&](int index) {
    return static_cast<off_t>(notification.data.args[index]);
  };
  WriteCall call{.id = notification.id,
                 .thread_id = static_cast<pid_t>(notification.pid),
                 .descriptor = static_cast<int>(get_argument(0))};
  switch (notification.data.nr) {
    case SYS_write:
      call.size = get_argument(2);
      break;
    case SYS_writev:
      break;
    case SYS_pwrite64:
      call.size = get_argument(2);
      call.offset = get_argument(3);
      break;
    case SYS_fallocate:
      call.offset = get_argument(2);
      call.size = get_argument(3);
      break;
    case SYS_ftruncate:
      call.kind = WriteCall::Kind::Truncate;
      call.offset = get_argument(1);
      break;
    default:
      call.kind = WriteCall::Kind::Sync;
  }
  return call;
}

}  // namespace

std::filesystem::path WriteCall::get_descriptor_path() const {
  return fmt::format("/proc/{}/fd/{}", thread_id, descriptor);
}

Result<WriteInterceptor> WriteInterceptor::intercept_current_thread() {
  std::vector<sock_filter> instructions = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr))};
  for (const std::uint32_t number : intercepted_call_numbers) {
    instructions.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ, number, 0, 1));
    instructions.push_back(BPF_STMT(BPF_RET, SECCOMP_RET_USER_NOTIF));
  }
  instructions.push_back(BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW));
  const sock_fprog program{static_cast<std::uint16_t>(instructions.size()), instructions.data()};
  // Without SPEC_ALLOW, older kernels slow a filtered process down with speculation mitigations.
  constexpr unsigned flags = SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_SPEC_ALLOW;

  ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  WriteInterceptor interceptor;
  interceptor.listener_ = FileDescriptor(
      static_cast<int>(::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &program)));
  if (!interceptor.listener_.is_open()) {
    return make_errno_error("install the seccomp filter for power_loss, disk_stall and disk_full");
  }
  return interceptor;
}

std::optional<WriteCall> WriteInterceptor::receive_call() {
  pollfd readiness{.fd = listener_.get(), .events = POLLIN};
  while (::poll(&readiness, 1, 0) == 1 && (readiness.revents & POLLIN) != 0) {
    seccomp_notif notification{};
    if (::ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_RECV, &notification) == 0) {
      return parse_notification(notification);
    }
  }
  return std::nullopt;
}

bool WriteInterceptor::is_pending(const WriteCall& call) const {
  return ::ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_ID_VALID, &call.id) == 0;
}

void WriteInterceptor::resume_call(const WriteCall& call, int error_number) {
  seccomp_notif_resp response{.id = call.id, .error = -error_number};
  if (error_number == 0) response.flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE;
  // Fails only if the call is no longer pending.
  ::ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_SEND, &response);
}

}  // namespace voxcast
