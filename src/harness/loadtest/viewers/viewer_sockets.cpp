#include "harness/loadtest/viewers/viewer_sockets.h"

#include <bit>

namespace voxcast {
namespace {

// A frame at 50 Mbit/s, with the kernel's overhead.
constexpr std::size_t buffer_size_per_viewer = 256 << 10;

std::uint64_t to_key(ViewerSockets::Binding binding) {
  return std::bit_cast<std::uint64_t>(binding);
}

}  // namespace

Result<ViewerSockets::Binding> ViewerSockets::bind_viewer(int viewer_index,
                                                          std::optional<Binding> previous) {
  constexpr std::uint32_t first_viewer_ip = 0x7f800001;  // 127.128.0.1
  Binding binding{.socket_index = static_cast<SocketIndex>(sockets_.get_socket_count())};
  if (is_loopback_) {
    binding = {.socket_index = previous ? previous->socket_index + 1 : select_shared_socket(),
               .local_ipv4 = first_viewer_ip + viewer_index};
  }
  while (sockets_.get_socket_count() <= binding.socket_index) {
    VOXCAST_RETURN_IF_ERROR(sockets_.open_socket({}, is_loopback_));
  }
  if (previous) viewer_indices_.erase(to_key(*previous));
  viewer_indices_[to_key(binding)] = viewer_index;
  return binding;
}

// Fills each socket's receive buffer before using the next, since fewer sockets batch better.
SocketIndex ViewerSockets::select_shared_socket() const {
  if (viewer_indices_.empty()) return 0;
  return viewer_indices_.size() * buffer_size_per_viewer / sockets_.get_receive_buffer_size(0);
}

void ViewerSockets::receive_runs(const Receiver& receiver) {
  sockets_.receive_runs([&](SocketIndex socket_index, TimePoint arrival_time,
                            const DatagramRun& run) {
    const auto viewer =
        viewer_indices_.find(to_key({socket_index, is_loopback_ ? run.local_ipv4 : INADDR_ANY}));
    if (viewer != viewer_indices_.end()) receiver(viewer->second, arrival_time, run);
  });
}

}  // namespace voxcast
