#include "transport/datagram/socket_filter.h"

#include <linux/filter.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <sys/socket.h>

#include <iterator>

#include "transport/datagram/datagram_header.h"

namespace voxcast {

// The filter reads the UDP payload and returns the index of a socket, in the order of binding.
bool attach_shard_filter(int descriptor, std::uint32_t shard_count) {
  constexpr auto ip_header = static_cast<std::uint32_t>(SKF_NET_OFF);
  sock_filter instructions[] = {
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, rtp_first_byte, 9, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, handshake_first_byte, 8, 0),
      // WebRTC has no session id: hash the source port, which follows the IPv4 or IPv6 header.
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, ip_header),
      BPF_JUMP(BPF_JMP | BPF_JGE, 6 << 4, 2, 0),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, ip_header + sizeof(iphdr)),
      BPF_STMT(BPF_JMP | BPF_JA, 1),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, ip_header + sizeof(ip6_hdr)),
      BPF_STMT(BPF_ALU | BPF_MUL, 0x9e3779b1),
      BPF_STMT(BPF_ALU | BPF_RSH, 16),
      BPF_STMT(BPF_JMP | BPF_JA, 3),
      // A native client.
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, datagram_session_id_offset),
      BPF_JUMP(BPF_JMP | BPF_JSET, node_session_flag, 0, 1),
      BPF_STMT(BPF_RET, 0),
      BPF_STMT(BPF_ALU | BPF_MOD, shard_count),
      BPF_STMT(BPF_ALU | BPF_ADD, 1),
      BPF_STMT(BPF_RET | BPF_A, 0),
  };
  const sock_fprog program{static_cast<std::uint16_t>(std::size(instructions)), instructions};
  return setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof(program)) ==
         0;
}

}  // namespace voxcast
