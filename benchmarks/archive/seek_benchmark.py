#!/usr/bin/env python3
"""Measures seek time, memory and the manifest's rebuild on real nodes, for shows of several lengths.

The shows are synthetic: each commit record lists 30 frames, and each segment is empty.
"""

import argparse
import ctypes
import json
import random
import statistics
import struct
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from local_cluster import LocalCluster, wait_until  # noqa: E402

STAGE = b"main"
FIRST_SECOND = 1_700_000_000
FRAME_RATE_HZ = 30
SECONDS_PER_BUCKET = 64
SEEK_COUNT = 15

xxhash = ctypes.CDLL("libxxhash.so.0")
xxhash.XXH3_64bits.argtypes = [ctypes.c_char_p, ctypes.c_size_t]
xxhash.XXH3_64bits.restype = ctypes.c_uint64


def compute_hash(contents: bytes) -> int:
    return xxhash.XXH3_64bits(contents, len(contents))


def encode_varints(*values: int) -> bytes:
    output = bytearray()
    for value in values:
        while value >= 0x80:
            output.append(value & 0x7F | 0x80)
            value >>= 7
        output.append(value)
    return bytes(output)


def seal_file(magic: bytes, second: int, fields: bytes) -> bytes:
    contents = magic + struct.pack("<I", 1) + encode_varints(len(STAGE)) + STAGE + encode_varints(second) + fields
    return contents + struct.pack("<Q", compute_hash(contents))


def write_show(data_directory: Path, duration_s: int) -> None:
    for second in range(FIRST_SECOND, FIRST_SECOND + duration_s):
        segment = seal_file(b"VXSG", second, encode_varints(0, 0, 0))
        fields = encode_varints(compute_hash(segment), len(segment), FRAME_RATE_HZ)
        for index in range(FRAME_RATE_HZ):
            capture_time_us = second * 10**6 + index * 10**6 // FRAME_RATE_HZ
            fields += encode_varints(2 * capture_time_us, random.getrandbits(64), 12, 12)
        for node_directory in data_directory.glob("archive-*"):
            bucket = node_directory / STAGE.hex() / f"{second - second % SECONDS_PER_BUCKET:013}"
            bucket.mkdir(parents=True, exist_ok=True)
            (bucket / f"{second:013}.{compute_hash(segment):016x}.vxs").write_bytes(segment)
            (bucket / f"{second:013}.commit").write_bytes(seal_file(b"VXCR", second, fields))


def measure_milliseconds(action: Callable[[], object], repeat_count: int = 1) -> int:
    durations_s = []
    for _ in range(repeat_count):
        start_s = time.monotonic()
        action()
        durations_s.append(time.monotonic() - start_s)
    return round(1000 * statistics.median(durations_s))


def read_peak_memory_mib(process_id: int) -> int:
    words = Path(f"/proc/{process_id}/status").read_text().split()
    return int(words[words.index("VmHWM:") + 1]) // 1024


def measure_show(cluster: LocalCluster, duration_s: int) -> dict[str, int]:
    def start_and_list() -> None:
        cluster.start_nodes()
        wait_until(lambda: cluster.run_command("replay", "list", check=False).returncode == 0, timeout_s=3600)

    def seek_randomly(option: str) -> None:
        offset_s = random.randrange(duration_s)
        capture_time_us = (FIRST_SECOND + offset_s) * 10**6
        selection = ["--stage", STAGE.decode(), option, capture_time_us if option == "--at" else offset_s]
        output = cluster.run_command("replay", "frames", *selection, "--duration", 0.001, "--json").stdout
        assert json.loads(output)["capture_time_us"] == capture_time_us

    cluster.start_nodes("--rigs", 0, "--encoders", 1, "--relays", 1)
    cluster.stop_nodes()
    write_show(cluster.directory / "data", duration_s)
    result = {"show_duration_s": duration_s, "start_with_rebuild_ms": measure_milliseconds(start_and_list)}
    cluster.stop_nodes()
    result["start_ms"] = measure_milliseconds(start_and_list)
    result["seek_at_ms"] = measure_milliseconds(lambda: seek_randomly("--at"), SEEK_COUNT)
    result["seek_from_ms"] = measure_milliseconds(lambda: seek_randomly("--from"), SEEK_COUNT)
    result["archive_node_peak_mib"] = read_peak_memory_mib(cluster.get_process_id("archive-1"))
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("durations_s", nargs="*", type=int, default=[60, 3 * 3600], help="show lengths in seconds")
    for duration_s in parser.parse_args().durations_s:
        with tempfile.TemporaryDirectory() as directory:
            cluster = LocalCluster(Path(directory) / "cluster")
            try:
                print(json.dumps(measure_show(cluster, duration_s)), flush=True)
                cluster.stop_nodes()
            finally:
                cluster.kill_processes()


if __name__ == "__main__":
    main()
