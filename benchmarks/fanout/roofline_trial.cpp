#include "fanout/trial.h"
#include "runtime/file_descriptor.h"
#include "transport/datagram/send_batch.h"
#include "transport/datagram/srtp_cipher.h"
#include "transport/datagram/udp_socket.h"

namespace voxcast {
namespace {

// A packet's header, which is also its nonce.
struct [[gnu::packed]] PacketPosition {
  FrameNumber frame_number;
  std::uint32_t offset;
};
static_assert(sizeof(PacketPosition) == datagram_header_size);

class RooflineViewer {
 public:
  RooflineViewer(Trial& trial, int viewer_index, bool uses_gro)
      : checker_(trial.get_checker(viewer_index)),
        cipher_(AesGcm::create(std::bit_cast<AesGcm::Key>(std::array<int, 4>{viewer_index}))),
        socket_(*UdpSocket::open(
            trial.get_viewer_loop(viewer_index), *to_socket_address(Address{"127.0.0.1", 0}),
            [this](TimePoint, const SocketAddress&, ByteSpan packet) { check_packet(packet); },
            {.uses_gro = uses_gro})) {}

  // Runs in the server process, on its copy of this object.
  void send_frame(int descriptor, FrameNumber number, ByteSpan frame, SendBatch& batch) {
    const SocketAddress address = socket_->get_local_address();
    for (std::uint32_t offset = 0; offset < frame.size(); offset += max_downlink_message_size) {
      const ByteSpan payload =
          frame.subspan(offset, std::min(max_downlink_message_size, frame.size() - offset));
      const auto header = std::bit_cast<AesGcm::Nonce>(PacketPosition{number, offset});
      const MutableByteSpan packet =
          batch.get_free_space().first(payload.size() + datagram_overhead_size);
      cipher_->encrypt(header, header, payload, std::ranges::copy(header, packet.data()).out);
      batch.add_datagram(address, packet);
      if (batch.is_full()) flush_batch(descriptor, batch);
    }
  }

  static void flush_batch(int descriptor, SendBatch& batch) {
    send_datagram_runs(descriptor, batch.get_runs());
    batch.clear();
  }

 private:
  void check_packet(ByteSpan packet) {
    if (packet.size() < datagram_overhead_size || packet.size() > max_datagram_size) {
      return checker_.record_corruption();
    }
    AesGcm::Nonce header;
    std::copy_n(packet.begin(), header.size(), header.begin());
    std::array<std::uint8_t, max_datagram_message_size> payload;
    if (!cipher_->decrypt(header, header, packet.subspan(header.size()), payload.data())) {
      return checker_.record_corruption();
    }
    const auto position = std::bit_cast<PacketPosition>(header);
    checker_.check_part(position.frame_number, position.offset,
                        ByteSpan(payload).first(packet.size() - datagram_overhead_size));
  }

  FrameChecker& checker_;
  std::unique_ptr<AesGcm> cipher_;
  std::unique_ptr<UdpSocket> socket_;
};

}  // namespace

Result<TrialResult> run_roofline_trial(const TrialOptions& options) {
  Trial trial(options);
  std::deque<RooflineViewer> viewers;
  for (int index = 0; index < options.viewer_count; ++index)
    viewers.emplace_back(trial, index, options.uses_gro);
  const auto server = fork_server([&]() -> Status {
    const FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM, 0));
    SendBatch batch;
    while (true) {
      const FrameNumber number = wait_for_next_frame();
      const ByteSpan frame = trial.get_workload().get_frame(number);
      for (RooflineViewer& viewer : viewers)
        viewer.send_frame(descriptor.get(), number, frame, batch);
      RooflineViewer::flush_batch(descriptor.get(), batch);
    }
  });
  VOXCAST_RETURN_IF_ERROR(trial.measure_server(*server));
  return trial.compute_result();
}

}  // namespace voxcast
