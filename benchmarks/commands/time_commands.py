#!/usr/bin/env python3
"""Times the commands, the C API and the browser on a small and a ten times larger input."""

import argparse
import contextlib
import ctypes
import json
import os
import re
import statistics
import struct
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class InputSize:
    point_count: int
    relay_count: int
    show_duration_s: int
    file_frame_count: int
    ticket_count: int
    depth_image_size: tuple[int, int]


INPUT_SIZES = [InputSize(60_000, 3, 6, 30, 10, (320, 288)), InputSize(600_000, 30, 60, 300, 100, (1024, 900))]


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

    def time_calls(self, name: str, call: Callable[[], object], interval_s: float = 0) -> None:
        """Keeps the median of 30 calls."""
        times_ms = []
        for _ in range(30):
            start_time = time.monotonic()
            call()
            times_ms.append(1000 * (time.monotonic() - start_time))
            time.sleep(interval_s)
        self.times_ms[name] = statistics.median(times_ms)

    def time_first_frame(self, name: str, options: str) -> None:
        """Keeps the time from now until a viewer with these options has played."""
        start_time = time.monotonic()
        while time.monotonic() < start_time + 60:
            with contextlib.suppress(RuntimeError):
                if json.loads(self.time_command(name, f"watch --json --duration 0.2 {options}").splitlines()[-1])["frame_count"]:
                    self.times_ms[name] = 1000 * (time.monotonic() - start_time)
                    return
        raise RuntimeError(f"voxcast watch {options}: no frame within 60 s")

    @contextlib.contextmanager
    def start_command(self, arguments: str) -> Iterator[Iterator[str]]:
        """Yields the lines of the command's output, and then stops it."""
        with subprocess.Popen([self.program, *arguments.split()], cwd=self.directory, stdout=subprocess.PIPE, text=True) as process:
            try:
                assert process.stdout
                yield process.stdout
            finally:
                process.terminate()


def time_viewers(timer: CommandTimer, viewer_url: str | None) -> None:
    for name, options in [("watch, first frame", ""), ("the same, point budget", "--max-point-count 30000")]:
        summary = json.loads(timer.time_command(name, f"watch --json --duration 1 {options}").splitlines()[-1])
        timer.times_ms[name] = summary["first_frame_ms"]

    command = [timer.program.with_name("sdk_benchmark"), "127.0.0.1:7400", "ca.crt", "demo.ticket", "--duration", "3"]
    calls = json.loads(subprocess.check_output(command, cwd=timer.directory / "voxcast-data/credentials"))
    for name in ["get_frame", "pull_audio"]:
        timer.times_ms[f"C API {name}, p99"] = calls[name]["duration_us"]["p99"] / 1000

    if viewer_url is None:
        return
    environment = {**os.environ, "VOXCAST_VIEWER_URL": viewer_url}
    output = subprocess.check_output(["npm", "run", "benchmark"], cwd=timer.checkout / "web", env=environment, text=True)
    timer.times_ms["browser, first frame"] = json.loads(re.findall(r"\{.*\}", output)[0])["firstFrameMs"]


def time_operator_commands(timer: CommandTimer, size: InputSize) -> None:
    for arguments in ["--version", "ticket --stage main", "status", "stage hold main", "stage live main", "replay list"]:
        timer.time_command(arguments, arguments)
    timer.time_command("stage calibrate", "stage calibrate main")
    timer.time_command("ticket revoke", "ticket revoke " + " ".join(f"ticket-{index}" for index in range(size.ticket_count)))
    show = f"--duration {size.show_duration_s}"
    timer.time_command("replay frames", f"replay frames {show}")
    timer.time_command("replay verify", f"replay verify {show}")
    timer.time_command("replay export, .vxc", f"replay export {show} -o show.vxc")
    timer.time_command("replay export, .wav", f"replay export {show} -o show.wav")
    # The last frame of a second has the longest chain of references.
    timer.time_command("replay export, seek", f"replay export --from {size.show_duration_s - 0.06} --duration 0.06 -o seek")
    timer.time_command("replay export, PLY", f"replay export --from 2 --duration {size.file_frame_count / 30} -o frames")


def fetch_when_available(request: urllib.request.Request) -> bytes:
    deadline = time.monotonic() + 30
    while True:
        try:
            return urllib.request.urlopen(request).read()
        except urllib.error.HTTPError as error:
            if error.code != 503 or time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def time_services(timer: CommandTimer) -> None:
    with timer.start_command("dashboard --listen 127.0.0.1:0") as lines:
        url, token = next(lines).strip().split("#token=")
        for route in ["api/status", "metrics", "api/preview"]:
            request = urllib.request.Request(url + route, b"main", {"Authorization": f"Bearer {token}"})
            timer.time_calls(f"dashboard /{route}", lambda: fetch_when_available(request))
    (timer.directory / "join.token").write_text(timer.time_command("node token", "node token"))
    with timer.start_command("relay --join 127.0.0.1:7770 --token-file join.token --listen 127.0.0.1:7690"):
        timer.time_first_frame("relay --join, first frame", "--relay 127.0.0.1:7690")
    with timer.start_command("replay broadcast --stage main --to encore"):
        timer.time_first_frame("replay broadcast, first frame", "--stage encore")


def time_capture_api(timer: CommandTimer, size: InputSize) -> None:
    """Publishes a wall that fills the depth image, with a color image of four times as many pixels."""
    config_path = timer.directory / "voxcast-data/voxcast.toml"
    with config_path.open("a") as config:
        config.write("\n[stages.studio]\n[nodes.camera]\nrole = 'rig'\nstage = 'studio'\n")
        config.write("images = 'camera'\naudio = 'driver'\nlisten = '127.0.0.1:7691'\n")
    subprocess.run([timer.program, "init", "--directory", config_path.parent], check=True, capture_output=True)
    timer.time_command("stage add", "stage add studio")
    library, rig = ctypes.CDLL(str(timer.checkout / "build/release/lib/libvoxcast.so")), ctypes.c_void_p()
    library.voxcast_get_time_us.restype, library.voxcast_get_last_error.restype = ctypes.c_int64, ctypes.c_char_p

    def check_result(result: int) -> None:
        if result != 0:
            raise RuntimeError(library.voxcast_get_last_error().decode())

    def pack_lens(width: int, height: int) -> bytes:
        return struct.pack("2H12f", width, height, width, width, width / 2, height / 2, 0.1, *[0] * 7)

    width, height = size.depth_image_size
    transforms = [1, 0, 0, 0, 0, -1, 0, 1.2, 0, 0, -1, 2] + [1, 0, 0, 0.03, 0, 1, 0, 0, 0, 0, 1, 0]
    calibration = pack_lens(width, height) + pack_lens(2 * width, 2 * height) + struct.pack("25f", 0.001, *transforms)
    images = [calibration, struct.pack("H", 2000) * (width * height), os.urandom(12 * width * height)]

    def publish_images() -> None:
        check_result(library.voxcast_rig_publish_raw_images(rig, ctypes.c_int64(library.voxcast_get_time_us()), *images))

    check_result(library.voxcast_rig_open(bytes(config_path), b"camera", ctypes.byref(rig)))
    try:
        timer.time_calls("C API publish_raw_images", publish_images, 0.02)
        timer.time_calls("C API publish_audio", lambda: check_result(library.voxcast_rig_publish_audio(rig, bytes(1920), 480)), 0.01)
    finally:
        library.voxcast_rig_close(rig)


def time_cluster(timer: CommandTimer, size: InputSize, has_browser: bool) -> None:
    layout = f"--points {size.point_count} --relays {size.relay_count}"
    timer.time_command("init", f"init --directory initialized {layout}")
    start_time = time.monotonic()
    with timer.start_command(f"up {layout}") as lines:
        viewer_url = next(line for line in lines if "browser" in line).split()[-1]
        timer.times_ms["up"] = 1000 * (time.monotonic() - start_time)
        time.sleep(size.show_duration_s)
        time_viewers(timer, viewer_url if has_browser else None)
        time_operator_commands(timer, size)
        time_services(timer)
        time_capture_api(timer, size)


def convert_to_ascii(input_path: Path, output_path: Path) -> None:
    header, body = input_path.read_bytes().split(b"end_header\n", 1)
    lines = ("%g %g %g %d %d %d\n" % vertex for vertex in struct.iter_unpack("<fffBBB", body))
    output_path.write_text(header.decode().replace("binary_little_endian", "ascii") + "end_header\n" + "".join(lines))


def time_file_commands(timer: CommandTimer) -> None:
    # An overloaded encoder records fewer points than the rigs deliver.
    sizes = {path.name: path.stat().st_size for path in (timer.directory / "frames").iterdir()}
    print(f"PLY files: {statistics.mean(sizes.values()) / 15:.0f} points on average, {max(sizes.values()) // 15} in the largest")
    largest_frame = f"frames/{max(sizes, key=lambda name: sizes[name])}"
    convert_to_ascii(timer.directory / largest_frame, timer.directory / "ascii.ply")
    timer.time_command("encode, one binary PLY", f"encode {largest_frame} -o one.vxc")
    timer.time_command("encode, one ASCII PLY", "encode ascii.ply -o ascii.vxc")
    timer.time_command("encode, sequence", "encode frames -o sequence.vxc")
    timer.time_command("encode --bitrate, one PLY", f"encode {largest_frame} -o limited.vxc --bitrate 2")
    timer.time_command("encode --bitrate, sequence", "encode frames -o limited.vxc --bitrate 2")
    timer.time_command("decode, one frame", "decode one.vxc -o one")
    timer.time_command("decode, sequence", "decode sequence.vxc -o decoded")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", nargs="?", type=Path, default=Path.cwd(), help="after `make test-tools`")
    parser.add_argument("--no-browser", action="store_true")
    arguments = parser.parse_args()
    columns = []
    for size in INPUT_SIZES:
        with tempfile.TemporaryDirectory() as directory:
            timer = CommandTimer(arguments.checkout.resolve(), Path(directory))
            time_cluster(timer, size, has_browser=not arguments.no_browser)
            time_file_commands(timer)
            columns.append(timer.times_ms)
    print(f"{'Milliseconds':<30}{'small':>9}{'large':>9}")
    for name in columns[0]:
        print(f"{name:<30}" + "".join(f"{column[name]:>9.{3 if column[name] < 1 else 0}f}" for column in columns))


if __name__ == "__main__":
    main()
