"""A viewer on the C API, for tests and benchmarks that pause and seek."""

import ctypes
import time
from collections.abc import Callable
from dataclasses import dataclass

from local_cluster import BUILD_DIRECTORY, LocalCluster

FROM_START, BEFORE_LIVE = 0, 1
STATE_NAMES = "connecting playing full interrupted off_air ended denied too_far paused buffering no_recording".split()
POLL_INTERVAL_S = 0.002


class Options(ctypes.Structure):
    _fields_ = [(name, ctypes.c_char_p) for name in ("relays", "ca", "ticket", "stage")] + [("transport", ctypes.c_int)]


class Frame(ctypes.Structure):
    _fields_ = [
        ("points", ctypes.c_void_p),
        ("point_count", ctypes.c_uint32),
        ("layer_count", ctypes.c_uint32),
        ("capture_time_us", ctypes.c_int64),
        ("age_us", ctypes.c_int64),
        ("voxel_size_m", ctypes.c_float),
    ]


class Status(ctypes.Structure):
    _fields_ = [
        ("state", ctypes.c_int),
        ("other_counts", ctypes.c_uint32 * 5),
        ("other_totals", ctypes.c_int64 * 5),
        ("round_trip_time_us", ctypes.c_int64),
        ("playout_delay_us", ctypes.c_int64),
        ("stage", ctypes.c_char * 65),
        ("relay", ctypes.c_char * 65),
        ("last_error", ctypes.c_char * 256),
    ]


class Timeline(ctypes.Structure):
    _fields_ = [(name, ctypes.c_int32) for name in ("is_live", "can_rewind", "is_delay_offered", "seek_count")] + [
        (name, ctypes.c_int64) for name in ("start_time_us", "duration_us", "position_us")
    ]


@dataclass
class DisplayedFrame:
    display_time_s: float
    capture_time_us: int
    layer_count: int


class ApiViewer:
    def __init__(self, cluster: LocalCluster, relay_address: str, ticket: str | None = None) -> None:
        self.library = ctypes.CDLL(str(BUILD_DIRECTORY / "lib/libvoxcast_viewer.so"))
        self.handle = ctypes.c_void_p()
        self.frames: list[DisplayedFrame] = []
        ticket = ticket or (cluster.credentials / "demo.ticket").read_text()
        options = Options(relay_address.encode(), (cluster.credentials / "ca.crt").read_bytes(), ticket.encode())
        assert self.library.voxcast_viewer_connect(ctypes.byref(options), ctypes.byref(self.handle)) == 0

    def __enter__(self) -> "ApiViewer":
        return self

    def __exit__(self, *_: object) -> None:
        self.call("close")

    def call(self, name: str, *arguments: object) -> int:
        return getattr(self.library, f"voxcast_viewer_{name}")(self.handle, *arguments)

    def seek(self, origin: int, offset_s: float) -> int:
        return self.call("seek", origin, ctypes.c_int64(round(offset_s * 1e6)))

    def get_status(self) -> Status:
        status = Status()
        self.call("get_status", ctypes.byref(status))
        return status

    def get_state(self) -> str:
        return STATE_NAMES[self.get_status().state]

    def get_timeline(self) -> Timeline:
        timeline = Timeline()
        self.call("get_timeline", ctypes.byref(timeline))
        return timeline

    def poll_frame(self) -> None:
        frame = Frame()
        if self.call("get_frame", ctypes.c_int64(0), ctypes.byref(frame)):
            self.frames.append(DisplayedFrame(time.monotonic(), frame.capture_time_us, frame.layer_count))

    def play_until(self, condition: Callable[[], object], timeout_s: float = 30) -> list[DisplayedFrame]:
        """Returns the frames that were displayed meanwhile."""
        first_index, deadline = len(self.frames), time.monotonic() + timeout_s
        while not condition():
            assert time.monotonic() < deadline, f"the state is {self.get_state()}: {self.get_status().last_error}"
            self.poll_frame()
            time.sleep(POLL_INTERVAL_S)
        return self.frames[first_index:]

    def play_for(self, duration_s: float) -> list[DisplayedFrame]:
        end_time_s = time.monotonic() + duration_s
        return self.play_until(lambda: time.monotonic() >= end_time_s, duration_s + 1)

    def play_until_frame(self, condition: Callable[[int], bool]) -> DisplayedFrame:
        """Returns the next frame whose capture time in microseconds meets condition."""
        first_index = len(self.frames)
        self.play_until(lambda: len(self.frames) > first_index and condition(self.frames[-1].capture_time_us))
        return self.frames[-1]
