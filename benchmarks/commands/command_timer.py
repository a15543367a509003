"""The input sizes of time_commands.py, and the class that runs and times its programs."""

import contextlib
import json
import statistics
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class InputSize:
    point_count: int
    relay_count: int
    show_duration_s: int
    file_frame_count: int
    revocation_count: int  # Stored before the timed one.
    viewer_count: int  # In the reports.
    cue_count: int  # Scheduled before the timed one.
    keyframe_count: int  # Of the camera path.
    render_duration_s: int
    depth_image_size: tuple[int, int]


INPUT_SIZES = {
    "small": InputSize(45_000, 2, 7, 21, 2_000, 11_000, 90, 700, 2, (368, 272)),
    "large": InputSize(450_000, 20, 70, 210, 20_000, 110_000, 900, 7_000, 20, (1152, 868)),
}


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

    def time_calls(self, name: str, call: Callable[[], object], interval_s: float = 0, call_count: int = 30) -> None:
        """Keeps the median."""
        times_ms = []
        for _ in range(call_count):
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
