# Injecting faults and load from outside the nodes

`voxcast loadtest` must put real processes through every fault of the scenario format without hooks in
them, and without taking so much CPU that it changes the result.

## Network faults

| Option | For | Against | Outcome |
|---|---|---|---|
| Namespaces with `tc netem` and `nftables` | Real TCP under loss | Needs root and kernel modules; 258 namespaces | Not built |
| One namespace and a TUN device | One code path for UDP and TCP | Needs `/dev/net/tun` and user namespaces, which containers often lack | Not built |
| A loopback address for each node, and proxies at the advertised addresses | No privileges | TCP loss and one-way cuts are modeled as stalls; one more copy | Chosen |

A burst sent with UDP GSO stays one buffer through the proxy. Nearly all of the proxy's time is in the
kernel, and on a virtual machine the largest part is waking threads.

| UDP proxy (one run each; cores include the TCP proxies) | Result |
|---|---|
| A wake-up for each datagram | 0.45 cores with 15 relays, 1.4 with 50 |
| Every proxy thread polls each 250 us | 0.63 with 15 relays: a timer wake-up costs as much as any other |
| One polling thread for 32 relays | 1.0 with 50. With 8 stages on 20 relays it fell 421 ms behind, and the run was invalid |
| One polling thread for 16 streams (chosen) | p99 delay of 0.6 and 1.1 ms with those 8 stages |

The sender is known from its source address, except for etcd, which cannot bind one. For its peer
connections the proxy finds the socket's inode in `/proc/net/tcp` and then its owner, on a separate
thread because that takes milliseconds.

## Disk faults

| Option | Outcome |
|---|---|
| `LD_PRELOAD` | Not built: Go makes its own system calls, so it misses etcd |
| Device-mapper targets | Not built: they need root |
| A FUSE file system with undo logs | Built, and removed in 34be32e. An ordinary container has no `/dev/fuse`, so the concert scenario could not run there |
| A seccomp filter that passes seven write and sync calls to the harness | Chosen. It needs no privileges, and Docker's default profile (`profiles/seccomp/default.json` in moby/moby) allows the `seccomp` call. [Tested](#without-privileges) under that profile |

With seccomp the nodes use the real file system, and reads cost nothing extra. The harness saves the
bytes that a write will replace, and at each fsync it makes a hard link to every new file, so that it can
undo a removal or a rename without reading paths from the node's memory. Copying files at each fsync was
the first plan; it doubles the disk use and races with a write that has been resumed but not finished.
The filter is ten lines of BPF, so libseccomp would add a package and remove little. It does not check the
architecture, because it is no security boundary and the nodes are native programs.

Any fsync commits all directory entries, as ext4's journal does. Strict
POSIX semantics would be a stronger test of the archive, and a missing directory fsync is therefore
caught only if no other fsync follows it.

**Does it catch a missing fsync?** On the FUSE disk, with both `fsync` calls in `runtime/file.cpp` replaced by 0,
`tests/system/load_test_faults.toml` failed with `archive_mismatch_count` 354; the real build gives 0.
That count was too high: all four readers of the final replay kept retrying lost segments until the
timeout, so intact ones counted as missing too. An unavailable segment now goes to the back of the
queue. With seccomp, preloading an `fsync` that does nothing gives 133 mismatches. The same scenario also
runs as user `nobody`, with none.

## Without privileges

No Docker engine was available, so we rebuilt its restrictions: new PID, network and mount namespaces, Docker 20.10's
default seccomp profile loaded with libseccomp, user `nobody`, a 64 MiB `/dev/shm` and socket buffers of at most 212,992 bytes.
AppArmor and overlayfs were not part of it. Disk faults work there, but four stages on 8 cores gave invalid runs:
without `CAP_SYS_NICE`, the network's threads wait behind the encoders' bursts.

| Option (Linux 7.3) | Worse p99 scheduling delay of each run, ms | Good seconds |
|---|---|---|
| None | 12.3, 8.6, 8.0 | 0.97, 0.98, 1.00 |
| A 0.5 ms time slice for the network's threads | 7.2, 8.9 | 0.99, 0.99 |
| Nodes at nice 19 | 3.3, 2.8, 3.1 | 0.87, 0.92, 0.75 |
| Nodes under `SCHED_IDLE` | 0.8, 0.8 | 0.71, 0.89 |
| The time slice and nice 19 (chosen) | 1.1, 1.1 | 0.95, 0.95 |

A valid run thus costs a saturated cluster a few points, and other programs on the machine now outrank the nodes.

## 20,000 viewers in one process

A socket for each viewer exceeds a hard limit of 20,000 descriptors, and costs a system call for each
packet. The viewers of a thread instead share as few sockets as the receive buffers allow, and each viewer has its own loopback address through
`IP_PKTINFO`, so `recvmmsg` and `sendmmsg` batch across viewers.

A thread wakes every millisecond. Packets carry kernel timestamps and each viewer handles its events
with their due times, so the tick does not blur the packet trains that rate control measures.

| Change, with 1,000 viewers and 10 relays on 8 busy cores (one run each) | Harness cores |
|---|---|
| Every event handled in the tick in which it is due | 2.48 |
| Events handled up to half a round trip late, in batches | 2.24 |

Nothing that a viewer sends can leave its link sooner than half a round trip later, so the batching
changes no result. We expected a third from fewer cache misses and got a tenth, at 4% less traffic. The
remaining profile is flat: no function has 5% of the viewer threads' time, and a third is the kernel.

### Limit

For each frame of a viewer at 2.4 Mbit/s, the generator receives two bursts of nine packets in all and sends
one feedback packet. That took 50 us with 250 viewers on each thread:

| Part | us |
|---|---|
| Kernel, of which 8 wake the relay | 21 |
| The real client and SRTP, with their allocations | About 20 |
| Link emulation, reference checker and record | About 10 |

The last two rows are estimates from a flat profile. Only the last belongs to the harness, so no redesign
that keeps real sessions can gain more than a fifth.

| 2,500 viewers and 25 relays on 32 idle cores, in alternating runs | Harness cores |
|---|---|
| Before | 7.55, 7.35, 7.24 |
| All changes (c916710) | 6.74, 6.31, 6.50 |
| Without running viewers half a round trip ahead | 6.61, 6.87, 6.76 |
| Without prefetching held packets | 6.64, 6.90, 6.69 |
| Without huge pages | 6.64, 7.07, 7.07 |

The total gain is 12%; we expected half from huge pages and fewer visits to each viewer. Each single change
is worth 3% to 8% by its median, and its range overlaps that of the full set. One uplink queue for each
thread, display ticks without timers and fewer sockets were not measured separately. Preloading mimalloc,
and 16 threads instead of 24, made no visible difference in one run each.

With 7,000 viewers, relays turn any spare CPU into detail, so the measure is the delivered rate. Ticks of
2 ms for viewers and 1 ms for proxies gave 6.1, 6.4 and 8.5 Gbit/s, against 4.2, 5.3 and 6.2 with 1 ms and
250 us; the host was busier in the slower runs. Only large runs use the longer ticks, since they add delay.

## Mistakes

- The slowest answer to a join was 3.3 to 4.4 s in every large run, and we blamed full relays. A packet trace
  of the slow viewers showed that the first ClientHello was never retransmitted. The client passed a time on
  the viewer's emulated clock, which starts at 24 hours, to a DTLS endpoint on the host's clock. On a host
  with a longer uptime, every handshake would have been past its deadline. The simulator ignores that
  argument, which is why it never showed the delay.
- The backbone's delay probes were never started, and the first report showed a perfect 0.0 ms. A
  diagnostic that is exactly zero deserves a look.
- The loss-free reference first came from one relay. With an overloaded encoder, that relay often had
  other streams or fewer layers than the viewers' relays, and 4% to 23% of the checksums could not be
  verified. The tap now subscribes in two regions. Subscribing to both encoders would make the standby
  encode every layer, which changes the system under test.
- Frames were matched to the capture with the nearest earliest timestamp. Under overload the rigs'
  clocks were 16 ms apart, so a frame with only late rigs was taken for the next capture and counted as
  an order violation. The match now uses the middle of the rigs' timestamps.
- The backbone's longest delay was often about 32 ms, and once its p99 was 14 ms. That looked like a
  frame interval, but it was the kernel waiting for an RCU grace period each time that a threaded
  process outgrows its descriptor table. With the table grown at the start: 8 ms and 0.3 ms.
- With 1,200 viewers, viewer threads stalled for 336 and 728 ms in two runs that were still valid by
  their p99, and `base_layer_fps_min` fell to 16.5. The stall came once, at the first cut to heavier
  content, when 20 threads grew their heaps together. With each heap touched before time 0 and never
  trimmed, the longest delays were 12 and 23 ms. (A third run of the old code had 50 ms.)
- Signing 20,000 tickets took 40 s on 27 cores in OpenSSL's default library context. Each thread now
  has its own.
- Cameras ran freely without limit. At ±200 ppm they spanned 29 ms after 83 s; the encoder then rightly fused
  images with different frame indices, and the harness counted an order violation and 11 bad seconds for each viewer.
  The phase now turns back at 3/8 of a frame, and the match uses the midpoint of the earliest and the median timestamp.
  Scoring unbounded phases would need each frame's list of images, which no message carries.
  This makes `soak.toml` milder on real processes after 125 s. `frame_matcher_drift_test.cpp` covers whole frames of slip in virtual time.
- With socket buffers of 212,992 bytes, six viewers shared a socket and the concert lost 54 to 175 bursts in the harness. With 256 KiB
  for each viewer instead of 64, it lost none (one run).
