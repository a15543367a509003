"""Times the HTTP API, the C API and the page, for time_commands.py."""

import ctypes
import json
import os
import re
import struct
import subprocess
import sys
import time
import urllib.error
import urllib.request
from functools import partial
from pathlib import Path

from command_timer import CommandTimer, InputSize

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from api_viewer import FROM_START, ApiViewer  # noqa: E402
from local_cluster import LocalCluster  # noqa: E402

MAX_REVOCATIONS_PER_REQUEST = 100


def fetch_when_available(request: urllib.request.Request) -> bytes:
    deadline = time.monotonic() + 30
    while True:
        try:
            return urllib.request.urlopen(request).read()
        except urllib.error.HTTPError as error:
            if error.code != 503 or time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def time_http_api(timer: CommandTimer, size: InputSize) -> None:
    """Also stores the revocations and schedules the cues that later timings find."""
    with timer.start_command("dashboard --listen 127.0.0.1:0") as lines:
        url, token = next(lines).strip().split("#token=")

        def call_api(operation: str, body: object = None) -> bytes:
            method, path = operation.split()
            data = None if body is None else json.dumps(body).encode()
            request_url = url + ("metrics" if path == "/metrics" else "api/v1" + path)
            return fetch_when_available(urllib.request.Request(request_url, data, {"Authorization": f"Bearer {token}"}, method=method))

        def revoke_tickets() -> None:
            call_api("POST /revocations", {"tickets": [os.urandom(12).hex() for _ in range(MAX_REVOCATIONS_PER_REQUEST)]})

        def time_operation(operation: str, body: object = None, call_count: int = 5) -> None:
            timer.time_calls("HTTP " + operation.split("?")[0], partial(call_api, operation, body), call_count=call_count)

        timer.time_calls("HTTP POST /revocations, 100 ids", revoke_tickets, call_count=size.revocation_count // MAX_REVOCATIONS_PER_REQUEST)
        time_operation("POST /stages/cues?stage=main", {"text": "A subtitle of ordinary length", "delay_seconds": 3000}, size.cue_count)
        for path in ["/status", "/metrics", "/stages", "/stages/preview?stage=main", "/reports/ticket?id=demo", "/reports/shows"]:
            time_operation(f"GET {path}")
        time_operation("GET /reports/show", call_count=1)
        time_operation("PATCH /stages/settings?stage=foyer", {"max_viewer_mbps": 8}, 1)
        time_operation("PUT /stages/state?stage=foyer", {"state": "hold"}, 1)
        time_operation("DELETE /stages?stage=foyer", call_count=1)
        time.sleep(5)  # For 3 s after the set of stages has changed, a command's confirmation takes 0.5 s more.


def time_viewer_api(timer: CommandTimer, size: InputSize) -> None:
    command = [timer.program.with_name("sdk_benchmark"), "127.0.0.1:7400", "ca.crt", "demo.ticket", "--duration", "3"]
    calls = json.loads(subprocess.check_output(command, cwd=timer.directory / "voxcast-data/credentials"))
    for name in ["get_frame", "pull_audio"]:
        timer.times_ms[f"C API {name}, p99"] = calls[name]["duration_us"]["p99"] / 1000

    start_time = time.monotonic()
    with ApiViewer(LocalCluster(timer.directory / "voxcast-data"), "127.0.0.1:7400") as viewer:
        viewer.play_until_frame(lambda _: True)
        timer.times_ms["C API connect, first frame"] = 1000 * (time.monotonic() - start_time)
        viewer.play_until(lambda: viewer.get_timeline().duration_us > 0)
        position_s = size.show_duration_s // 2
        live_time_us, target_us = viewer.frames[-1].capture_time_us, viewer.get_timeline().start_time_us + position_s * 10**6

        def seek_to_frame() -> None:
            viewer.seek(FROM_START, position_s)
            viewer.play_until_frame(lambda time_us: abs(time_us - target_us) < 10**6)

        def return_to_live() -> None:
            viewer.call("go_live")
            viewer.play_until_frame(lambda time_us: time_us > live_time_us)

        timer.time_calls("C API seek, first frame", seek_to_frame, call_count=1)
        viewer.play_for(1)
        timer.time_calls("C API get_timeline", viewer.get_timeline)
        timer.time_calls("C API go_live, first frame", return_to_live, call_count=1)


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
        now_us, duration_us = library.voxcast_get_time_us, ctypes.c_int64(10**6)
        timer.time_calls("C API publish_cue", lambda: check_result(library.voxcast_rig_publish_cue(rig, ctypes.c_int64(now_us()), duration_us, b"dmx", b"1=255")))
    finally:
        library.voxcast_rig_close(rig)


def time_page(timer: CommandTimer, viewer_url: str) -> None:
    """Requires the static export in the directory `site`."""
    command = [sys.executable, "-u", "-m", "http.server", "--bind", "127.0.0.1", "7692"]
    with subprocess.Popen(command, cwd=timer.directory / "site", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as server:
        try:
            environment = {**os.environ, "VOXCAST_VIEWER_URL": viewer_url, "VOXCAST_EXPORT_URL": "http://127.0.0.1:7692/"}
            output = subprocess.check_output(["npm", "run", "benchmark"], cwd=timer.checkout / "web", env=environment, text=True)
        finally:
            server.terminate()
    report = {key: value for line in re.findall(r"\{.*\}", output) for key, value in json.loads(line).items()}
    for name, key in [("load", "firstFrameMs"), ("seek", "seekMs"), ("go live", "goLiveMs"), ("static export", "exportFirstFrameMs")]:
        timer.times_ms[f"page {name}, first frame"] = report[key]
