#!/usr/bin/env python3
"""Times the commands, the C API, the HTTP API and the page on a small and a ten times larger input. Run `make test-tools` first."""

import argparse
import json
import math
import statistics
import struct
import subprocess
import tempfile
import time
from pathlib import Path

from command_timer import INPUT_SIZES, CommandTimer, InputSize
from time_interfaces import time_capture_api, time_http_api, time_page, time_viewer_api


def time_watch(timer: CommandTimer, size: InputSize) -> None:
    sources = {"live": "", "with a point budget": "--max-point-count 30000", "--from": f"--from {size.show_duration_s // 2}", ".vxc": "show.vxc", "static export": "site"}
    for source, options in sources.items():
        name = f"watch {source}, first frame"
        timer.times_ms[name] = json.loads(timer.time_command(name, f"watch --json --duration 1.5 {options}").splitlines()[-1])["first_frame_ms"]


def time_rendering(timer: CommandTimer, size: InputSize) -> None:
    with (timer.directory / "camera.toml").open("w") as file:
        for index in range(size.keyframe_count):
            position = f"[{4 * math.sin(index / 50):.3f}, 1.5, {4 * math.cos(index / 50):.3f}]"
            file.write(f"[[keyframes]]\ntime_s = {index / 30:.3f}\nposition_m = {position}\nlook_at_m = [0, 1, 0]\n")
    timer.time_command("render, archive", f"render --from 1 --duration {size.render_duration_s} --allow-gaps --camera camera.toml -o clip.mp4")
    timer.time_command("render, 1 s of the live stage", "render --duration 1 -o live.mp4")


def time_operator_commands(timer: CommandTimer) -> None:
    for arguments in ["--version", "ticket --stage main", "status", "stage hold main", "stage live main", "report list", "report show", "report show --csv"]:
        timer.time_command(arguments, arguments)
    timer.time_command("report ticket", "report ticket demo")
    timer.time_command("ticket revoke, 100 ids", "ticket revoke " + " ".join(f"ticket-{index}" for index in range(100)))
    timer.time_command("cue", "cue Encore --stage main")
    timer.time_command("token create", "token create shop --scope tickets:revoke")
    timer.time_command("marker-board", "marker-board -o board.svg")
    timer.time_command("stage calibrate", "stage calibrate main")


def time_replay_commands(timer: CommandTimer, size: InputSize) -> None:
    timer.time_command("replay list", "replay list")
    show = f"--duration {size.show_duration_s}"
    timer.time_command("replay frames", f"replay frames {show}")
    timer.time_command("replay verify", f"replay verify {show}")
    timer.time_command("replay export, .vxc", f"replay export {show} --allow-gaps -o show.vxc")
    timer.time_command("replay export, .wav", f"replay export {show} --allow-gaps -o show.wav")
    timer.time_command("replay export --web", f"replay export {show} --allow-gaps --web -o site")
    # The last frame of a second has the longest chain of references.
    timer.time_command("replay export, seek", f"replay export --from {size.show_duration_s - 0.06} --duration 0.06 -o seek")
    timer.time_command("replay export, PLY", f"replay export --from 2 --duration {size.file_frame_count / 30} -o frames")


def time_services(timer: CommandTimer) -> None:
    (timer.directory / "join.token").write_text(timer.time_command("node token", "node token"))
    with timer.start_command("relay --join 127.0.0.1:7770 --token-file join.token --listen 127.0.0.1:7690"):
        timer.time_first_frame("relay --join, first frame", "--relay 127.0.0.1:7690")
    with timer.start_command("replay broadcast --stage main --to encore"):
        timer.time_first_frame("replay broadcast, first frame", "--stage encore")


def time_cluster(timer: CommandTimer, size: InputSize, has_browser: bool) -> None:
    layout = f"--points {size.point_count} --relays {size.relay_count}"
    timer.time_command("init", f"init --directory initialized {layout}")
    start_time = time.monotonic()
    with timer.start_command(f"up {layout}") as lines:
        viewer_url = next(line for line in lines if "browser" in line).split()[-1]
        timer.times_ms["up"] = 1000 * (time.monotonic() - start_time)
        time.sleep(size.show_duration_s)
        time_replay_commands(timer, size)
        time_watch(timer, size)
        time_viewer_api(timer, size)
        if has_browser:
            time_page(timer, viewer_url)
        time_rendering(timer, size)
        upload_options = ["--viewers", str(size.viewer_count), "--joins-per-second", str(size.viewer_count // 5), "--duration", "8"]
        subprocess.run([timer.program.with_name("viewing_benchmark"), *upload_options], cwd=timer.directory, check=True, capture_output=True)
        time_http_api(timer, size)
        time_operator_commands(timer)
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
    parser.add_argument("--no-browser", action="store_true")
    parser.add_argument("--sizes", nargs="+", choices=INPUT_SIZES, default=list(INPUT_SIZES))
    arguments = parser.parse_args()
    columns = []
    for size in (INPUT_SIZES[name] for name in arguments.sizes):
        with tempfile.TemporaryDirectory() as directory:
            timer = CommandTimer(Path(__file__).resolve().parents[2], Path(directory))
            time_cluster(timer, size, has_browser=not arguments.no_browser)
            time_file_commands(timer)
            columns.append(timer.times_ms)
    print(f"{'Milliseconds':<40}" + "".join(f"{name:>9}" for name in arguments.sizes))
    for name in columns[0]:
        print(f"{name:<40}" + "".join(f"{column[name]:>9.{3 if column[name] < 1 else 0}f}" for column in columns))


if __name__ == "__main__":
    main()
