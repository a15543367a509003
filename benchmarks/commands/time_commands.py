#!/usr/bin/env python3
"""Times the commands, the C API and the browser on a small and a ten times larger input."""

import argparse
import json
import os
import re
import struct
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class InputSize:
    point_count: int
    relay_count: int
    show_duration_s: int
    file_frame_count: int


INPUT_SIZES = [InputSize(60_000, 3, 6, 30), InputSize(600_000, 30, 60, 300)]


class CommandTimer:
    """Runs the programs of one checkout in one directory, and keeps their times in milliseconds."""

    def __init__(self, checkout: Path, directory: Path) -> None:
        self.checkout = checkout
        self.directory = directory
        self.program = checkout / "build/release/bin/voxcast"
        self.times_ms: dict[str, float] = {}

    def time_command(self, name: str, arguments: str) -> str:
        start_time = time.monotonic()
        result = subprocess.run([self.program, *arguments.split()], cwd=self.directory, capture_output=True, text=True)
        self.times_ms[name] = 1000 * (time.monotonic() - start_time)
        if result.returncode != 0:
            raise RuntimeError(f"voxcast {arguments}: {result.stderr}")
        return result.stdout


def time_viewers(timer: CommandTimer, viewer_url: str) -> None:
    summary = json.loads(timer.time_command("watch, first frame", "watch --json --duration 1").splitlines()[-1])
    timer.times_ms["watch, first frame"] = summary["first_frame_ms"]

    command = [timer.program.with_name("sdk_benchmark"), "127.0.0.1:7400", "ca.crt", "demo.ticket", "--duration", "3"]
    calls = json.loads(subprocess.check_output(command, cwd=timer.directory / "voxcast-data/credentials"))
    for name in ["get_frame", "pull_audio"]:
        timer.times_ms[f"C API {name}, p99"] = calls[name]["duration_us"]["p99"] / 1000

    environment = {**os.environ, "VOXCAST_VIEWER_URL": viewer_url}
    output = subprocess.check_output(["npm", "run", "benchmark"], cwd=timer.checkout / "web", env=environment, text=True)
    timer.times_ms["browser, first frame"] = json.loads(re.findall(r"\{.*\}", output)[0])["firstFrameMs"]


def time_operator_commands(timer: CommandTimer, size: InputSize) -> None:
    for arguments in ["--version", "ticket --stage main", "status", "stage hold main", "stage live main", "replay list"]:
        timer.time_command(arguments, arguments)
    show = f"--duration {size.show_duration_s}"
    timer.time_command("replay frames", f"replay frames {show}")
    timer.time_command("replay verify", f"replay verify {show}")
    timer.time_command("replay export, .vxc", f"replay export {show} -o show.vxc")
    # The last frame of a second has the longest chain of references.
    timer.time_command("replay export, seek", f"replay export --from {size.show_duration_s - 0.06} --duration 0.06 -o seek")
    timer.time_command("replay export, PLY", f"replay export --from 2 --duration {size.file_frame_count / 30} -o frames")


def time_cluster(timer: CommandTimer, size: InputSize) -> None:
    layout = f"--points {size.point_count} --relays {size.relay_count}"
    timer.time_command("init", f"init --directory initialized {layout}")
    start_time = time.monotonic()
    command = [timer.program, "up", *layout.split()]
    with subprocess.Popen(command, cwd=timer.directory, stdout=subprocess.PIPE, text=True) as cluster:
        try:
            assert cluster.stdout
            viewer_url = next(line for line in cluster.stdout if "browser" in line).split()[-1]
            timer.times_ms["up"] = 1000 * (time.monotonic() - start_time)
            time.sleep(size.show_duration_s)
            time_viewers(timer, viewer_url)
            time_operator_commands(timer, size)
        finally:
            cluster.terminate()


def convert_to_ascii(input_path: Path, output_path: Path) -> None:
    header, body = input_path.read_bytes().split(b"end_header\n", 1)
    lines = ("%g %g %g %d %d %d\n" % vertex for vertex in struct.iter_unpack("<fffBBB", body))
    output_path.write_text(header.decode().replace("binary_little_endian", "ascii") + "end_header\n" + "".join(lines))


def time_file_commands(timer: CommandTimer) -> None:
    first_frame = "frames/frame_00000000.ply"
    convert_to_ascii(timer.directory / first_frame, timer.directory / "ascii.ply")
    timer.time_command("encode, one binary PLY", f"encode {first_frame} -o one.vxc")
    timer.time_command("encode, one ASCII PLY", "encode ascii.ply -o ascii.vxc")
    timer.time_command("encode, sequence", "encode frames -o sequence.vxc")
    timer.time_command("decode, one frame", "decode one.vxc -o one")
    timer.time_command("decode, sequence", "decode sequence.vxc -o decoded")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", nargs="?", type=Path, default=Path.cwd(), help="after `make test-tools`")
    checkout = parser.parse_args().checkout.resolve()
    columns = []
    for size in INPUT_SIZES:
        with tempfile.TemporaryDirectory() as directory:
            timer = CommandTimer(checkout, Path(directory))
            time_cluster(timer, size)
            time_file_commands(timer)
            columns.append(timer.times_ms)
    print(f"{'Milliseconds':<26}{'small':>9}{'large':>9}")
    for name in columns[0]:
        print(f"{name:<26}" + "".join(f"{column[name]:>9.{3 if column[name] < 1 else 0}f}" for column in columns))


if __name__ == "__main__":
    main()
