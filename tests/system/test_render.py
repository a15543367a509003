"""`voxcast render`, checked with ffprobe and with ffmpeg as an RTMP server."""

import array
import ctypes
import json
import os
import signal
import socket
import statistics
import subprocess
import time
from pathlib import Path

import pytest

from local_cluster import PROGRAM, wait_until
from test_cameras import SIZE, MockDriver

SMALL = ["--size", "320x180", "--json"]
CLAPPER = ["--stage", "studio", "--position", 0, 1, 1, "--look-at", 0, 1, 0, "--background", "0000ff"]


class ClapperDriver(MockDriver):
    """In the first 300 ms of each second, its surface is white and it has a tone. Otherwise it is red and silent."""

    def publish_frames(self) -> None:
        start_time_us, tick = self.library.voxcast_get_time_us(), 0
        tone = array.array("h", [8000 if index // 60 % 2 else -8000 for index in range(960)]).tobytes()
        while not self.stop_event.wait(max(0, (start_time_us + 10_000 * (tick + 1) - self.library.voxcast_get_time_us()) / 1e6)):
            is_clapping = tick % 100 < 30
            self.library.voxcast_rig_publish_audio(self.rig, tone if is_clapping else bytes(len(tone)), 480)
            if tick * 3 % 10 < 3:
                colors = (b"\xff\xff\xff" if is_clapping else b"\xff\0\0") * SIZE**2
                time_us = ctypes.c_int64(start_time_us + 10_000 * tick)
                self.library.voxcast_rig_publish_raw_images(self.rig, time_us, self.calibration, self.depths, colors)
            tick += 1


@pytest.fixture(scope="module")
def studio(cluster):
    with cluster.config_path.open("a") as config:
        config.write("\n[stages.studio]\n[nodes.camera-1]\nrole = 'rig'\nstage = 'studio'\n")
        config.write(f"images = 'camera'\naudio = 'driver'\nlisten = '{cluster.host}:7850'\n")
    cluster.run_command("init", "--directory", cluster.directory)
    cluster.run_command("stage", "add", "studio")
    with ClapperDriver(cluster.config_path):
        cluster.run_command("stage", "live", "studio")
        ticket = ["--ticket", cluster.run_command("ticket", "--stage", "studio", "--seats", 20).stdout.strip()]
        cluster.wait_until_playing("--stage", "studio", *ticket)
        yield ticket


def probe_streams(path: Path) -> dict[str, dict]:
    output = subprocess.check_output(["ffprobe", "-v", "error", "-count_frames", "-show_streams", "-of", "json", path])
    return {stream["codec_type"]: stream for stream in json.loads(output)["streams"]}


def read_colors(path: Path, column: int = 160, row: int = 90) -> list[str]:
    """Returns the primaries that each frame has at a pixel, such as "rgb" for white."""
    command = ["ffmpeg", "-v", "error", "-i", path, "-vf", f"format=rgb24,crop=1:1:{column}:{row}", "-f", "rawvideo", "-"]
    pixels = subprocess.check_output(command)
    return ["".join(name for name, value in zip("rgb", pixels[index:]) if value > 200) for index in range(0, len(pixels), 3)]


def measure_sound_lag_s(path: Path) -> float:
    """Returns the median time from a flash to the nearest start of a tone."""
    samples = array.array("h", subprocess.check_output(["ffmpeg", "-v", "error", "-i", path, "-ac", "1", "-f", "s16le", "-"]))
    is_loud = [max(samples[index : index + 240]) > 3000 for index in range(0, len(samples), 240)]
    tone_times_s = [index / 200 for index in range(40, len(is_loud)) if is_loud[index] and not any(is_loud[index - 40 : index])]
    colors = read_colors(path)
    flash_times_s = [index / 30 for index in range(7, len(colors)) if (colors[index - 1], colors[index]) == ("r", "rgb")]
    assert len(flash_times_s) >= 2 and tone_times_s
    return statistics.median(min((tone_s - flash_s for tone_s in tone_times_s), key=abs) for flash_s in flash_times_s)


def read_cluster_time_us(cluster) -> int:
    return int(1e6 * wait_until(lambda: cluster.get_node("encoder-1").get("cluster_time_seconds")))


def wait_until_archived(cluster, time_us: int) -> None:
    wait_until(lambda: cluster.run_command("replay", "frames", "--stage", "studio", "--at", time_us, check=False).stdout)


def test_the_live_stage_and_its_recording_have_pictures_and_sound_in_step(cluster, studio, tmp_path):
    start_time_us = read_cluster_time_us(cluster)
    live_path, archive_path = tmp_path / "live.mp4", tmp_path / "-from: archive.mp4"
    summary = cluster.run_command("render", "-o", live_path, "--duration", 5, *SMALL, *CLAPPER, *studio).stdout
    assert json.loads(summary)["frame_count"] == 150
    wait_until_archived(cluster, start_time_us + 6_000_000)
    cluster.run_command("render", "-o", archive_path, "--at", start_time_us, "--duration", 5, "--allow-gaps", *SMALL, *CLAPPER)
    for path in (live_path, archive_path):
        video, audio = (probe_streams(path)[kind] for kind in ("video", "audio"))
        assert (video["codec_name"], video["width"], video["height"], video["pix_fmt"]) == ("h264", 320, 180, "yuv420p")
        assert (audio["codec_name"], audio["sample_rate"], audio["channels"]) == ("aac", "48000", 2)
        assert video["r_frame_rate"] == "30/1" and int(video["nb_read_frames"]) == pytest.approx(150, abs=3)
        assert float(audio["duration"]) == pytest.approx(float(video["duration"]), abs=0.05)
        assert set(read_colors(path, 5, 5)) == {"b"}
        print(f"{path.name}: the sound lags by {measure_sound_lag_s(path):.3f} s")
    # The rig's own buffer delays the sound in both.
    assert abs(measure_sound_lag_s(archive_path)) < 0.12
    assert measure_sound_lag_s(live_path) == pytest.approx(measure_sound_lag_s(archive_path), abs=0.08)
    assert sorted(tmp_path.iterdir()) == [archive_path, live_path]


def test_a_hold_shows_an_empty_stage_and_is_cut_from_the_recording(cluster, studio, tmp_path):
    start_time_us = read_cluster_time_us(cluster)
    render = cluster.start_command("render", "-o", tmp_path / "live.mp4", *SMALL, *CLAPPER, *studio)
    wait_until(lambda: list(tmp_path.glob(".*/live.mp4")))
    for state in ("hold", "live"):
        time.sleep(1.5)
        cluster.run_command("stage", state, "studio")
    time.sleep(2.5)
    render.send_signal(signal.SIGINT)
    assert render.wait(60) == 0
    colors = read_colors(tmp_path / "live.mp4")
    assert colors.count("b") > 20 and "b" not in (colors[0], colors[-1])

    duration_s = (read_cluster_time_us(cluster) - start_time_us) / 1e6
    wait_until_archived(cluster, read_cluster_time_us(cluster))
    options = ["render", "-o", tmp_path / "archive.mp4", "--at", start_time_us, "--duration", duration_s, "--allow-gaps", *SMALL, *CLAPPER]
    assert json.loads(cluster.run_command(*options, "--include-off-air").stdout)["duration_s"] == pytest.approx(duration_s, abs=0.2)
    assert json.loads(cluster.run_command(*options).stdout)["duration_s"] < duration_s - 1.3


def test_a_camera_path_cuts_at_its_time(cluster, studio, tmp_path):
    (tmp_path / "camera.toml").write_text(
        "keyframes = [{time_s = 0, position_m = [0, 1, 1], look_at_m = [0, 1, 0]}, {time_s = 1}, {time_s = 1, look_at_m = [0, 1, 2]}]"
    )
    options = ["--stage", "studio", "--camera", tmp_path / "camera.toml", "--background", "00ff00", "--duration", 1.5]
    cluster.run_command("render", "-o", tmp_path / "out.mp4", *SMALL, *options, *studio)
    assert [color == "g" for color in read_colors(tmp_path / "out.mp4")] == [False] * 30 + [True] * 15


def start_rtmp_server(cluster, port: int, path: Path, *options: str) -> subprocess.Popen:
    command = ["ffmpeg", "-v", "error", "-listen", "1", "-i", f"rtmp://{cluster.host}:{port}/live/secret-key", *options, "-c", "copy", path]
    cluster.processes.append(subprocess.Popen(command, stdin=subprocess.DEVNULL))
    wait_until(lambda: subprocess.check_output(["ss", "-Hltn", "src", f"{cluster.host}:{port}"]))
    return cluster.processes[-1]


def test_a_stream_reaches_an_rtmp_server_and_reconnects(cluster, tmp_path):
    first_server = start_rtmp_server(cluster, 7935, tmp_path / "first.flv", "-t", "4")
    render = cluster.start_command("render", "-o", f"rtmp://{cluster.host}:7935/live/secret-key", "--stage", "main", *SMALL)
    assert first_server.wait(60) == 0
    second_server = start_rtmp_server(cluster, 7935, tmp_path / "second.flv", "-t", "2")
    assert second_server.wait(60) == 0
    render.send_signal(signal.SIGINT)
    render.wait(60)
    for name, frame_count in (("first.flv", 120), ("second.flv", 60)):
        streams = probe_streams(tmp_path / name)
        assert (streams["video"]["codec_name"], streams["audio"]["codec_name"]) == ("h264", "aac")
        assert int(streams["video"]["nb_read_frames"]) == pytest.approx(frame_count, abs=5)


def test_a_recording_is_streamed_in_real_time(cluster, studio, tmp_path):
    start_time_us = read_cluster_time_us(cluster)
    wait_until_archived(cluster, start_time_us + 4_000_000)
    server = start_rtmp_server(cluster, 7936, tmp_path / "out.flv")
    options = ["--at", start_time_us, "--duration", 3, "--allow-gaps", *SMALL, *CLAPPER]
    summary = json.loads(cluster.run_command("render", "-o", f"rtmp://{cluster.host}:7936/live/secret-key", *options).stdout)
    server.wait(60)
    assert summary["elapsed_s"] > 2.4
    assert int(probe_streams(tmp_path / "out.flv")["video"]["nb_read_frames"]) == summary["frame_count"]


def test_a_failure_is_named_and_keeps_an_earlier_file(cluster, tmp_path):
    path = tmp_path / "out.mp4"
    path.write_text("earlier")
    with socket.socket() as closed_socket:
        closed_socket.bind((cluster.host, 0))
        address = f"{cluster.host}:{closed_socket.getsockname()[1]}/live/secret-key"
        for options, message in [
            (["-o", f"rtmp://{address}"], "Connection refused"),
            (["-o", f"rtmps://{address}"], "Connection refused"),
            (["-o", tmp_path / "out.avi"], "ends in .mp4"),
            (["-o", path, "--size", "321x180"], "must be even"),
            (["-o", path, "--duration", 0], "must be positive"),
            (["-o", path, "--background", "green"], "hexadecimal"),
            (["-o", path, "--camera", tmp_path / "absent.toml"], "does not exist"),
            (["-o", path, "--ticket", "not.a.ticket"], "ticket"),
            (["-o", path, "--from", 1e6], "has no frame"),
        ]:
            result = cluster.run_command("render", "--stage", "main", *options, check=False)
            assert result.returncode == 1 and message in result.stderr and "secret-key" not in result.stderr
    environment = {**cluster.environment, "PATH": os.devnull}
    result = subprocess.run([PROGRAM, "render", "-o", path, "--stage", "main"], env=environment, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and "needs the program ffmpeg" in result.stderr
    assert list(tmp_path.iterdir()) == [path] and path.read_text() == "earlier"
