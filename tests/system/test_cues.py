"""A cue reaches each viewer with its frame, live and from the archive, and only if it was on air."""

import ctypes
import json
import os
import signal
import threading
import time
from pathlib import Path

import pytest

from local_cluster import BUILD_DIRECTORY, LocalCluster, read_json_lines, wait_until

SCENE = ["--rigs", "2", "--points", "5000", "--relays", "2"]
MARKUP = '<b>Grüße</b> "1"\n-2'


class CueViewer:
    """Collects the reports of `voxcast watch`."""

    def __init__(self, cluster: LocalCluster, *options: object) -> None:
        self.process = cluster.start_command("watch", "--json", *options)
        self.reports: list[dict] = []
        threading.Thread(target=self.read_reports, daemon=True).start()
        wait_until(lambda: any(report["frame_count"] > 0 for report in self.reports))

    def read_reports(self) -> None:
        for line in self.process.stdout:
            self.reports.append(json.loads(line))

    def list_texts(self) -> list[str]:
        return [cue["text"] for cue in list_cues(self.reports)]

    def wait_for_cue(self, text: str) -> dict:
        return wait_until(lambda: next((cue for cue in list_cues(self.reports) if cue["text"] == text), None), timeout_s=20)


def list_cues(reports: list[dict]) -> list[dict]:
    return [cue for report in reports for cue in report.get("cues", [])]


def send_cue(cluster: LocalCluster, text: str, *options: object) -> int:
    return json.loads(cluster.run_command("cue", *options, "--", text).stdout)["capture_time_us"]


def watch_cues(cluster: LocalCluster, *arguments: object) -> list[dict]:
    return list_cues(read_json_lines(cluster.run_command("watch", "--json", *arguments).stdout))


def test_cues_outlast_failures_and_reach_a_late_viewer(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.start_nodes(*SCENE, "--archives", "0")
    viewer = CueViewer(cluster)
    capture_time_us = send_cue(cluster, MARKUP, "--delay", 1, "--duration", 600)
    cue = viewer.wait_for_cue(MARKUP)
    assert (cue["channel"], cue["capture_time_us"], cue["end_time_us"]) == ("subtitles", capture_time_us, capture_time_us + 600_000_000)
    # A slow machine may skip frames, but never shows a cue before its own.
    assert -17_000 <= cue["frame_capture_time_us"] - capture_time_us < 1_000_000

    status = cluster.get_status()
    process_ids = {node["name"]: node["process_id"] for node in status["nodes"]}
    send_cue(cluster, "flash", "--channel", "lights", "--duration", 0, "--delay", 1)
    time.sleep(0.8)
    os.kill(process_ids[viewer.reports[-1]["relay"]], signal.SIGKILL)
    viewer.wait_for_cue("flash")
    for name in ("rig-1", "encoder-1", "encoder-2"):
        os.kill(process_ids[name], signal.SIGKILL)
    # The encoders have restarted, so rig-2 has given them this cue again.
    assert wait_until(lambda: [cue["text"] for cue in list_cues([cluster.watch_stage(duration_s=0.9)])] == [MARKUP])
    send_cue(cluster, "last")
    viewer.wait_for_cue("last")
    assert viewer.list_texts() == [MARKUP, "flash", "last"]
    assert 'cue subtitles: "last"' in cluster.run_command("watch", "--duration", 2).stdout


def test_the_archive_has_the_cues_that_were_on_air(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    cluster.start_nodes(*SCENE, "--encoders", "1")
    viewer = CueViewer(cluster)
    crew = CueViewer(cluster, "--ticket", cluster.run_command("ticket", "--stage", "main", "--crew").stdout.strip())
    send_cue(cluster, "before", "--duration", 1)
    viewer.wait_for_cue("before")
    cluster.run_command("stage", "hold", "main")
    wait_until(lambda: send_cue(cluster, "SECRET", "--channel", "notes", "--duration", 600) and "SECRET" in crew.list_texts())
    cluster.run_command("stage", "live", "main")
    after_time_us = send_cue(cluster, "after", "--duration", 600)
    viewer.wait_for_cue("after")
    assert viewer.list_texts() == ["before", "after"]

    def export_show() -> bool:
        cluster.run_command("replay", "export", "-o", tmp_path / "show.vxc", check=False)
        return (tmp_path / "show.vxc").exists() and (tmp_path / "show.vxc").read_bytes().count(b"after") > 90

    wait_until(export_show, interval_s=1)
    assert b"SECRET" not in (tmp_path / "show.vxc").read_bytes()
    (cue,) = watch_cues(cluster, "--rewind", 3, "--duration", 2)
    assert (cue["text"], cue["capture_time_us"]) == ("after", after_time_us)
    replayed = [CueViewer(cluster, "--from", 0), CueViewer(cluster, tmp_path / "show.vxc")]
    cluster.start_command("replay", "broadcast", "--stage", "main", "--to", "encore")
    wait_until(lambda: "live       encore" in cluster.run_command("stage", "list").stdout)
    replayed.append(CueViewer(cluster, "--stage", "encore"))
    for other in replayed:
        other.wait_for_cue("after")
        assert set(other.list_texts()) <= {"before", "after"}
    assert [other.list_texts() for other in replayed[:2]] == [["before", "after"]] * 2


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["x" * 513], "513 bytes"),
        (["x", "--channel", "a b"], 'channel "a b"'),
        (["x", "--duration", "nan"], "duration nan"),
        (["x", "--delay", "3601"], "delay 3601"),
        (["x", "--at", "5"], "capture time is -"),
        (["x", "--stage", "other"], 'stage "other"'),
    ],
    ids=lambda value: str(value)[:30],
)
def test_a_bad_cue_is_refused(cluster: LocalCluster, arguments: list[str], message: str) -> None:
    result = cluster.run_command("cue", *arguments, check=False)
    assert result.returncode == 1 and message in result.stderr


@pytest.mark.skipif(
    "VOXCAST_SANITIZERS:STRING=\n" not in (BUILD_DIRECTORY / "CMakeCache.txt").read_text(),
    reason="a program without a sanitizer's runtime cannot load an instrumented library",
)
def test_a_driver_publishes_a_cue(cluster: LocalCluster) -> None:
    with cluster.config_path.open("a") as config:
        config.write(f"\n[nodes.desk]\nrole = 'rig'\nstage = 'main'\nimages = 'none'\naudio = 'driver'\nlisten = '{cluster.host}:7850'\n")
    cluster.run_command("init", "--directory", cluster.directory)
    library = ctypes.CDLL(str(BUILD_DIRECTORY / "lib/libvoxcast.so"))
    library.voxcast_get_time_us.restype = ctypes.c_int64
    library.voxcast_get_last_error.restype = ctypes.c_char_p
    rig = ctypes.c_void_p()
    assert library.voxcast_rig_open(bytes(cluster.config_path), b"desk", ctypes.byref(rig)) == 0, library.voxcast_get_last_error()

    def publish_cue(text: bytes) -> int:
        time_us = ctypes.c_int64(library.voxcast_get_time_us() + 500_000)
        return library.voxcast_rig_publish_cue(rig, time_us, ctypes.c_int64(60_000_000), b"dmx", text)

    try:
        viewer = CueViewer(cluster)
        wait_until(lambda: publish_cue(b"1=255") == 0)
        assert viewer.wait_for_cue("1=255")["channel"] == "dmx"
        assert publish_cue(b"\xff") == 1 and b"UTF-8" in library.voxcast_get_last_error()
    finally:
        library.voxcast_rig_close(rig)
