# Long fuzzer runs

**Problem.** CI runs each fuzzer for a few seconds, and the parsers had changed since their last long runs, for protocol version 2.

Each target ran with `-max_total_time=600` under ASan and UBSan. The machine was busy, so the first runs got half to four
fifths of a core; five targets therefore ran a second time, from the first run's corpus. None had a finding.

| Target | Inputs, first and second run | CPU time in all, s |
|---|---|---|
| `bitstream_fuzzer` | 90,996; 105,943 | 630 |
| `datagram_fuzzer` | 119,525; 126,259 | 629 |
| `control_message_fuzzer` | 36.7 million; 43.7 million | 711 |
| `media_session_fuzzer` | 104,473; 51,561 | 629 |
| `segment_fuzzer`, from the fixture | 3.4 million; 4.5 million | 887 |
| `etcd_log_fuzzer`, from the fixture | 1.9 million | 477 |

The bitstream, datagram and media session targets run a whole decode, handshake or session for each input, so their counts
are small.

After the handshake, rig and relay messages changed, six targets ran again from an empty corpus, for 600 s on a core each, without a
finding: bitstream 260,803 inputs, datagram 335,173, control message 94.6 million, media session 172,437, rig message 24.5 million and
segment 17.0 million.

For 0.2.0, all 18 targets ran from an empty corpus for 600 s each, at a low priority on a busy machine. The segment target stopped early with
[one finding](bugs/unreadable-frame-record.md). The slowest had 18,744 inputs (bitstream), 76,668 (media session) and 95,427 (WebRTC handshake).
