#include "harness/loadtest/browser/network_namespace.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <net/route.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <bit>
#include <tuple>

#include <fmt/core.h>

#include "harness/loadtest/network/ipv4_endpoint.h"

namespace voxcast {
namespace {

// Holds a burst of several frames, so that only the emulated link drops packets.
constexpr int tunnel_queue_length = 10'000;
constexpr std::uint32_t tunnel_netmask = 0xffffff00;

Status write_kernel_setting(const std::string& path, std::string_view value) {
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (file.is_open() && ::write(file.get(), value.data(), value.size()) >= 0) return {};
  return make_errno_error("write " + path);
}

Status configure_network(unsigned long operation, auto request) {
  const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (::ioctl(socket.get(), operation, &request) == 0) return {};
  return make_errno_error(fmt::format("configure the network with ioctl {:#x}", operation));
}

Status configure_device(const std::string& name, unsigned long operation,
                        decltype(ifreq::ifr_ifru) value) {
  ifreq request{.ifr_ifru = value};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  return configure_network(operation, request);
}

sockaddr make_generic_address(std::uint32_t ip) {
  return std::bit_cast<sockaddr>(to_native_address(Ipv4Endpoint{ip}));
}

}  // namespace

Status enter_network_namespace() {
  if (::unshare(CLONE_NEWNET) == 0) return {};
  const std::string user_map = fmt::format("0 {} 1", ::geteuid());
  const std::string group_map = fmt::format("0 {} 1", ::getegid());
  if (::unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0) {
    return make_errno_error("create the network namespace that browser viewers need");
  }
  VOXCAST_RETURN_IF_ERROR(write_kernel_setting("/proc/self/uid_map", user_map));
  VOXCAST_RETURN_IF_ERROR(write_kernel_setting("/proc/self/setgroups", "deny"));
  return write_kernel_setting("/proc/self/gid_map", group_map);
}

Status enable_loopback_device() {
  return configure_device("lo", SIOCSIFFLAGS, {.ifru_flags = IFF_UP});
}

Result<FileDescriptor> open_tunnel(const TunnelOptions& options) {
  std::string name = options.device_name;
  FileDescriptor tunnel(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  ifreq request{.ifr_ifru = {.ifru_flags = IFF_TUN | IFF_NO_PI}};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  if (!tunnel.is_open() || ::ioctl(tunnel.get(), TUNSETIFF, &request) != 0) {
    return make_errno_error("create a browser's network device with /dev/net/tun");
  }
  VOXCAST_RETURN_IF_ERROR(
      write_kernel_setting("/proc/sys/net/ipv4/conf/" + name + "/route_localnet", "1"));
  VOXCAST_RETURN_IF_ERROR(
      configure_device(name, SIOCSIFADDR, {.ifru_addr = make_generic_address(options.local_ip)}));
  VOXCAST_RETURN_IF_ERROR(configure_device(name, SIOCSIFNETMASK,
                                           {.ifru_netmask = make_generic_address(tunnel_netmask)}));
  VOXCAST_RETURN_IF_ERROR(configure_device(name, SIOCSIFMTU, {.ifru_mtu = options.mtu}));
  // A user namespace may not change this, and keeps the default of 500 packets.
  std::ignore = configure_device(name, SIOCSIFTXQLEN, {.ifru_ivalue = tunnel_queue_length});
  VOXCAST_RETURN_IF_ERROR(configure_device(name, SIOCSIFFLAGS, {.ifru_flags = IFF_UP}));
  if (!options.is_default_route) return tunnel;
  const sockaddr any_address = make_generic_address(INADDR_ANY);
  VOXCAST_RETURN_IF_ERROR(configure_network(SIOCADDRT, rtentry{.rt_dst = any_address,
                                                               .rt_genmask = any_address,
                                                               .rt_flags = RTF_UP,
                                                               .rt_dev = name.data()}));
  return tunnel;
}

}  // namespace voxcast
