#!/usr/bin/env python3
"""Measures a viewer's seeks in a long show on real nodes, and the archive's reads for a crowd at one position.

The show repeats a few recorded seconds with new capture times, so it is written faster than real time. Each second has its
own file of full size. The viewer reaches the relay through a proxy that delays UDP.
"""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import os
import random
import struct
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from seek_benchmark import SECONDS_PER_BUCKET, STAGE, compute_hash, encode_varints, seal_file

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from api_viewer import FROM_START, ApiViewer  # noqa: E402
from local_cluster import LocalCluster, wait_until  # noqa: E402

FRAME_RECORD, AUDIO_RECORD = 1, 2
SAMPLE_DURATION_S = 4
CROWD_DURATION_S = 20


@dataclass
class Record:
    """A frame or an audio packet, split around its times."""

    kind: int
    prefix: bytes
    times_us: list[int]
    suffix: bytes

    def serialize(self, offset_us: int) -> bytes:
        return self.prefix + encode_varints(*(2 * (time_us + offset_us) for time_us in self.times_us)) + self.suffix


def read_varint(data: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    while True:
        value |= (data[offset] & 0x7F) << shift
        offset, shift = offset + 1, shift + 7
        if data[offset - 1] < 0x80:
            return value, offset


def read_seconds(path: Path) -> list[list[Record]]:
    """Returns the records of each second of a .vxc file."""
    data, offset, seconds = path.read_bytes(), 8, {}
    while offset < len(data):
        (size,) = struct.unpack_from("<I", data, offset)
        kind, body = data[offset + 4], data[offset + 5 : offset + 4 + size]
        offset += 4 + size + 8
        if kind not in (FRAME_RECORD, AUDIO_RECORD):
            continue
        prefix_size = position = 8 if kind == FRAME_RECORD else 4
        times_us = []
        for _ in range(2 if kind == FRAME_RECORD else 1):
            value, position = read_varint(body, position)
            times_us.append(value // 2)
        seconds.setdefault(times_us[0] // 10**6, []).append(Record(kind, body[:prefix_size], times_us, body[position:]))
    return list(seconds.values())


def write_second(node_directories: list[Path], second: int, records: list[Record]) -> int:
    offset_us = (second - records[0].times_us[0] // 10**6) * 10**6
    frames = [(record, record.serialize(offset_us)) for record in records if record.kind == FRAME_RECORD]
    packets = [record.serialize(offset_us) for record in records if record.kind == AUDIO_RECORD]
    fields = [encode_varints(len(frames)), *(frame for _, frame in frames), encode_varints(len(packets)), *packets, b"\0"]
    segment = seal_file(b"VXSG", second, b"".join(fields))
    segment_hash = compute_hash(segment)
    commit = encode_varints(segment_hash, len(segment), len(frames))
    for record, frame in frames:
        _, position = read_varint(record.suffix, 0)
        full_layer_count, layer_count = record.suffix[position : position + 2]
        commit += encode_varints(2 * (record.times_us[0] + offset_us), compute_hash(frame), layer_count, full_layer_count)
    paths = []
    for node_directory in node_directories:
        bucket = node_directory / STAGE.hex() / f"{second - second % SECONDS_PER_BUCKET:013}"
        bucket.mkdir(parents=True, exist_ok=True)
        (bucket / f"{second:013}.commit").write_bytes(seal_file(b"VXCR", second, commit))
        paths.append(bucket / f"{second:013}.{segment_hash:016x}.vxs")
    with paths[0].open("wb") as file:
        file.write(segment)
    for path in paths[1:]:
        os.link(paths[0], path)
    return len(segment)


def evict_page_cache(directory: Path) -> None:
    os.sync()
    for path in directory.rglob("*.vxs"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def run_proxy(listen_address: tuple[str, int], relay_address: tuple[str, int], delay_s: float) -> None:
    """Forwards the datagrams of one viewer."""

    class Proxy(asyncio.DatagramProtocol):
        def connection_made(self, transport: asyncio.BaseTransport) -> None:
            self.transport, self.viewer_address = transport, None

        def datagram_received(self, data: bytes, address: tuple[str, int]) -> None:
            if address != relay_address:
                self.viewer_address = address
            destination = self.viewer_address if address == relay_address else relay_address
            loop.call_later(delay_s, self.transport.sendto, data, destination)

    loop = asyncio.new_event_loop()
    loop.run_until_complete(loop.create_datagram_endpoint(Proxy, local_addr=listen_address))
    loop.run_forever()


def get_percentiles(values: list[float]) -> dict[str, int]:
    values = sorted(values)
    return {name: round(values[int(fraction * (len(values) - 1))]) for name, fraction in [("p50", 0.5), ("p99", 0.99), ("max", 1)]}


def measure_seeks(cluster: LocalCluster, address: str, duration_s: int, seek_count: int) -> dict[str, object]:
    first_frame_ms, motion_ms, layer_counts = [], [], []
    with ApiViewer(cluster, address) as viewer:
        viewer.play_until(lambda: viewer.get_timeline().duration_us >= duration_s * 10**6, timeout_s=120)
        start_us = viewer.get_timeline().start_time_us
        for position_s in random.sample(range(0, duration_s - 10, 10), seek_count):
            target_us = start_us + position_s * 10**6
            request_time_s = time.monotonic()
            viewer.seek(FROM_START, position_s)
            frame = viewer.play_until_frame(lambda time_us: target_us <= time_us < target_us + 10**6)
            first_frame_ms.append(1000 * (frame.display_time_s - request_time_s))
            frame = viewer.play_until_frame(lambda _: True)
            motion_ms.append(1000 * (frame.display_time_s - request_time_s))
            layer_counts.append(frame.layer_count)
            viewer.play_for(random.uniform(0.05, 0.3))
        return {
            "seek_count": seek_count,
            "round_trip_ms": viewer.get_status().round_trip_time_us / 1000,
            "first_frame_ms": get_percentiles(first_frame_ms),
            "second_frame_ms": get_percentiles(motion_ms),
            "second_frame_layer_count_p50": get_percentiles(layer_counts)["p50"],
        }


def count_reads(cluster: LocalCluster) -> tuple[int, int]:
    nodes = cluster.get_status()["nodes"]
    return tuple(sum(node.get(key, 0) for node in nodes) for key in ["rewind_reads_total", "rewind_fetches_total"])


def measure_crowd(cluster: LocalCluster, viewer_count: int) -> dict[str, int]:
    address, counts_before = cluster.get_node("relay-1")["address"], count_reads(cluster)
    with contextlib.ExitStack() as stack:
        viewers = [stack.enter_context(ApiViewer(cluster, address)) for _ in range(viewer_count)]
        for viewer in viewers:
            viewer.call("set_max_point_count", 15000)  # Leaves the CPU for many decoders.
            viewer.seek(FROM_START, 0)
        end_time_s = time.monotonic() + CROWD_DURATION_S
        while time.monotonic() < end_time_s:
            for viewer in viewers:
                viewer.poll_frame()
            time.sleep(0.01)
    segment_count, part_count = (after - before for after, before in zip(count_reads(cluster), counts_before))
    return {
        "viewer_count": len(viewers),
        "median_frame_count": sorted(len(viewer.frames) for viewer in viewers)[len(viewers) // 2],
        "min_frame_count": min(len(viewer.frames) for viewer in viewers),
        "archive_segment_read_count": segment_count,
        "relay_part_fetch_count": part_count,
    }


def run_benchmark(directory: Path, arguments: argparse.Namespace) -> None:
    source, cluster = LocalCluster(directory / "source"), LocalCluster(directory / "cluster")
    try:
        source.start_nodes("--points", arguments.points, "--relays", 1)
        time.sleep(SAMPLE_DURATION_S + 9)
        source.run_command("replay", "export", "--from", 5, "--duration", SAMPLE_DURATION_S, "--allow-gaps", "-o", directory / "sample.vxc")
        source.stop_nodes()
        seconds = read_seconds(directory / "sample.vxc")

        cluster.start_nodes("--rigs", 0, "--encoders", 1, "--relays", 1)
        cluster.stop_nodes()
        node_directories = sorted((cluster.directory / "data").glob("archive-*"))
        first_second = int(time.time()) - arguments.duration - 1
        size = sum(write_second(node_directories, first_second + index, seconds[index % len(seconds)]) for index in range(arguments.duration))
        evict_page_cache(node_directories[0])
        print(json.dumps({"show_duration_s": arguments.duration, "show_size_gb": round(size / 1e9, 1)}), flush=True)
        cluster.start_nodes()
        wait_until(lambda: cluster.run_command("replay", "list", check=False).returncode == 0, timeout_s=600)

        host, port = cluster.get_node("relay-1")["address"].rsplit(":", 1)
        proxy_address = (host, int(port) + 5000)
        proxy = multiprocessing.Process(target=run_proxy, args=(proxy_address, (host, int(port)), arguments.round_trip_ms / 2000), daemon=True)
        proxy.start()
        print(json.dumps(measure_seeks(cluster, "%s:%d" % proxy_address, arguments.duration, arguments.seeks)), flush=True)
        proxy.terminate()
        # The caches start empty for each crowd.
        for viewer_count in arguments.crowds:
            cluster.stop_nodes()
            cluster.start_nodes()
            cluster.wait_until_playing("--from", arguments.duration // 2)
            print(json.dumps(measure_crowd(cluster, viewer_count)), flush=True)
        cluster.stop_nodes()
    finally:
        source.kill_processes()
        cluster.kill_processes()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration", type=int, default=3 * 3600, help="of the show, in seconds")
    parser.add_argument("--points", type=int, default=300_000, help="in a frame")
    parser.add_argument("--seeks", type=int, default=300)
    parser.add_argument("--round-trip-ms", type=float, default=30)
    parser.add_argument("--crowds", type=int, nargs="*", default=[1, 50], help="viewer counts that watch the same seconds")
    with tempfile.TemporaryDirectory() as directory:
        run_benchmark(Path(directory), parser.parse_args())


if __name__ == "__main__":
    main()
