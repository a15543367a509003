# A portable viewer library

**Problem.** The viewer API linked the whole node, so it needed TBB, prometheus-cpp and Linux-only system calls. Only the decoder
had been built for another platform.

## Where to divide the code

| Option | Outcome |
|---|---|
| Port `Network` | Not built. It brings the HTTP server, WebRTC, spdlog and `std::jthread`, none of which a viewer uses |
| A socket interface that the application implements | Not built. Every engine integration would repeat DTLS and WebSocket |
| `ClientNetwork`: the outgoing UDP and WebSocket transports alone | Chosen. The rest is the browser's source list |

The stream code already ran on Asio. The UDP socket got a second implementation of about 120 lines without `recvmmsg`, GRO or BPF.
The arm64 build uses it too, so that the test covers what Android would run. On x86-64 the library has 3.0 MB against 4.7 MB for `libvoxcast`.

No NDK was available. The nearest check was a syntax-only compilation of the native sources for arm64 against libc++ 19, which passed.

## Dependencies

conda-forge offered OpenSSL 4.0 as DLLs for Windows, but no Opus. Debian's source packages give one DLL that imports only
system libraries, with the versions that the nodes use. They are fetched with private package lists, so the machine's apt
configuration stays as it is. arm64 takes OpenSSL from the binary package, which saves the longest compilation.

## The Windows compiler

The best of 100 decodes of a key frame and a delta frame of 216,000 points each (`decode_fixture time`), on a busy machine:

| Build | Key, ms | Delta, ms |
|---|---|---|
| Linux, Clang 19 | 8.0 | 13.7 |
| Wine, MinGW's GCC 12 | 12.6 | 19.9 |
| Wine, Clang 19 on MinGW's runtime (chosen) | 7.3 | 12.5 |

Detail follows decode time, so GCC (commit 89bf68a) would cost Windows viewers detail. The arm64 build uses GCC; its speed is unknown.

## Comparing points on a live show

Two viewers get different layers, and predict more or less detail according to their decode time. With a 150,000-point scene on a
busy machine, both stayed mostly at 7 of 12 layers and shared no complete frame in 14 s. The test therefore uses 2,000 points and one
encoder, and compares frames that both received in full. The fixtures cover the other rungs.

## DNS

Asio resolves on one thread for each loop, and joins it in the destructor. With a mock `getaddrinfo` that takes 2 s, closing a viewer 0.3 s
after connecting took 1.70 s; with a detached thread for each lookup it takes 1 ms. The price is that the library must never
be unloaded: it is linked with `-z nodelete`, and pins itself on Windows. c-ares can cancel a query, but was not tried: it is one more
library for each platform, and bypasses the system's resolver.

Answering at once from an expired entry would send the first connection after a move to the old address. Waiting for the lookup
would let DNS delay a failover by 5 s. The resolver waits 50 ms.
