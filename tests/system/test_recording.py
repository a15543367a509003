"""Outages of the archive, gaps, separate shows and exports."""

import contextlib
import fcntl
import json
import os
import signal
import time
import wave

import pytest

from conftest import manage_cluster
from local_cluster import read_json_lines, wait_until

ARCHIVE_NAMES = ["archive-1", "archive-2", "archive-3"]
SECONDS_PER_BUCKET = 64


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    yield from manage_cluster(tmp_path_factory.mktemp("cluster"), ["--rigs", 1, "--points", 5000, "--relays", 1])


def get_cluster_second(cluster):
    return int(wait_until(lambda: cluster.get_node("encoder-1").get("cluster_time_seconds")))


def select_seconds(first_second, duration_s):
    return ["--stage", "main", "--at", first_second * 10**6, "--duration", duration_s]


def list_capture_times(cluster, selection):
    output = cluster.run_command("replay", "frames", *selection, "--json", check=False).stdout
    return [frame["capture_time_us"] for frame in read_json_lines(output)]


def wait_for_second(cluster, second):
    wait_until(lambda: list_capture_times(cluster, select_seconds(second, 1)), timeout_s=30)


def pause_nodes(cluster, names, duration_s):
    """Returns the seconds from before the pause until after it, once the last is reported."""
    process_ids = [cluster.get_process_id(name) for name in names]
    first_second = get_cluster_second(cluster)
    wait_for_second(cluster, first_second)
    for process_id in process_ids:
        os.killpg(process_id, signal.SIGSTOP)
    time.sleep(duration_s)
    for process_id in process_ids:
        os.killpg(process_id, signal.SIGCONT)
    last_second = get_cluster_second(cluster) + 2
    wait_for_second(cluster, last_second)
    return range(first_second, last_second + 1)


def run_replay(cluster, *arguments):
    return json.loads(cluster.run_command("replay", *arguments, "--json").stdout)


def list_spooled_seconds(cluster):
    return [int(path.name.split(".")[1]) for path in cluster.directory.glob(f"data/encoder-*/spool/{b'main'.hex()}.*")]


def test_backfills_a_pause_of_every_archive_node(cluster):
    for second in pause_nodes(cluster, ARCHIVE_NAMES, 5):
        wait_for_second(cluster, second)
    wait_until(lambda: all(other > second for other in list_spooled_seconds(cluster)))
    wait_until(lambda: all(path.suffix == ".log" for path in cluster.directory.glob("data/encoder-*/spool/*")))


def test_a_crash_of_every_encoder_and_archive_node_keeps_the_last_frames(new_cluster):
    cluster = new_cluster
    cluster.start_nodes("--rigs", 1, "--points", 5000, "--relays", 1)
    wait_for_second(cluster, get_cluster_second(cluster))
    process_ids = [cluster.get_process_id(name) for name in [*ARCHIVE_NAMES, "encoder-1", "encoder-2"]]
    # 20 frames take less time than the archive needs to report a second, or a spool to sync it.
    first = cluster.get_node("encoder-1")
    frame_count = first["stages"][0]["frames_total"] + 20
    last = wait_until(lambda: (node := cluster.get_node("encoder-1"))["stages"][0]["frames_total"] >= frame_count and node)
    for process_id in process_ids:
        os.killpg(process_id, signal.SIGKILL)
    start_s, end_s = first["cluster_time_seconds"], last["cluster_time_seconds"]
    selection = ["--stage", "main", "--at", int(start_s * 10**6), "--duration", end_s - start_s]
    wait_until(lambda: list_capture_times(cluster, selection), timeout_s=30)


def test_verify_repairs_a_damaged_copy(cluster):
    second = get_cluster_second(cluster)
    [commit_path] = wait_until(lambda: list(cluster.directory.glob(f"data/archive-2/*/*/*{second}.commit")))
    wait_for_second(cluster, second)
    selection = select_seconds(second, 1)
    wait_until(lambda: run_replay(cluster, "verify", *selection)["under_replicated_segment_count"] == 0)
    for path in commit_path.parent.glob(f"*{second}.*.vxs"):
        path.write_bytes(b"damaged")
    assert run_replay(cluster, "verify", *selection)["under_replicated_segment_count"] == 1
    assert run_replay(cluster, "verify", *selection)["under_replicated_segment_count"] == 0


def test_exports_sound_and_refuses_unknown_extensions(cluster, tmp_path):
    second = get_cluster_second(cluster)
    wait_for_second(cluster, second)
    run_replay(cluster, "export", *select_seconds(second, 1), "-o", tmp_path / "sound.WAV")
    with wave.open(str(tmp_path / "sound.WAV")) as sound:
        assert (sound.getnchannels(), sound.getframerate(), sound.getnframes()) == (2, 48000, 48000)
        assert max(memoryview(sound.readframes(48000)).cast("h")) > 1000
    result = cluster.run_command("replay", "export", "-o", tmp_path / "show.mp4", check=False)
    assert result.returncode != 0 and "unknown extension" in result.stderr
    assert os.listdir(tmp_path) == ["sound.WAV"]


def has_open_file(process_id, directory):
    """Also finds a temporary file that has no name yet."""
    with contextlib.suppress(FileNotFoundError):
        return any(os.readlink(entry).startswith(f"{directory}/") for entry in os.scandir(f"/proc/{process_id}/fd"))


@pytest.mark.parametrize("output_name", ["frames", "show.vxc", "sound.wav"])
def test_an_interrupted_export_leaves_nothing(cluster, tmp_path, output_name):
    # While one segment is unreadable, the export keeps retrying with its output open. A directory with the segment's
    # name causes a read error. Corrupt contents would not do: they prove the loss, and the export fails at once.
    wait_for_second(cluster, get_cluster_second(cluster))
    second = list_capture_times(cluster, [])[-1] // 10**6
    wait_until(lambda: len(list(cluster.directory.glob(f"data/archive-*/*/*/*{second}.commit"))) == 3)
    contents = {path: path.read_bytes() for path in cluster.directory.glob(f"data/archive-*/*/*/*{second}.*.vxs")}
    try:
        for path in contents:
            path.unlink()
            path.mkdir()
        export = cluster.start_command("replay", "export", "-o", tmp_path / output_name)
        wait_until(lambda: os.listdir(tmp_path) or has_open_file(export.pid, tmp_path))
        export.send_signal(signal.SIGINT)
    finally:
        for path, original_contents in contents.items():
            path.rmdir()
            path.write_bytes(original_contents)
    assert export.wait(30) != 0
    assert os.listdir(tmp_path) == []


def test_every_command_reports_a_gap(cluster, tmp_path):
    rig_names = [node["name"] for node in cluster.get_status()["nodes"] if node["role"] == "rig"]
    seconds = pause_nodes(cluster, rig_names, 2.5)
    selection = select_seconds(seconds.start, len(seconds))
    result = cluster.run_command("replay", "export", *selection, "-o", tmp_path / "show.vxc", check=False)
    assert result.returncode == 1 and "s missing" in result.stderr
    assert os.listdir(tmp_path) == []

    summary = run_replay(cluster, "export", *selection, "--allow-gaps", "-o", tmp_path / "show.vxc")
    assert summary["gaps"] and summary["missing_frame_count"] >= 70
    verification = run_replay(cluster, "verify", *selection)
    assert all(verification[key] == summary[key] for key in ["gaps", "missing_frame_count"])
    assert summary["gaps"][0] in run_replay(cluster, "list")["shows"][-1]["gaps"]
    wait_until(lambda: "s missing" in cluster.run_command("status").stdout)


def test_an_export_fails_if_its_show_is_deleted_meanwhile(cluster, tmp_path):
    # The export lists one bucket at a time, so a deletion between two buckets fails none of its reads.
    def find_bucket_start():
        seconds = {time_us // 10**6 for time_us in list_capture_times(cluster, [])}
        return next((second for second in seconds if second % SECONDS_PER_BUCKET == 0 and second - 1 in seconds), None)

    selection = select_seconds(wait_until(find_bucket_start, timeout_s=2 * SECONDS_PER_BUCKET) - 1, 2)
    [show] = run_replay(cluster, "list")["shows"]
    output_path = tmp_path / "show.vxc"
    os.mkfifo(output_path)
    with open(output_path, "r+b", buffering=0) as pipe:
        # One second is larger than this, so the export blocks within the first.
        fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, 4096)
        export = cluster.start_command("replay", "export", *selection, "-o", output_path)
        reader = open(output_path, "rb")
        reader.read(100)
    with reader:
        cluster.run_command("replay", "delete", "--stage", "main", "--show", show["show"])
        assert export.poll() is None
        reader.read()
    assert export.wait(30) == 1


def test_a_second_show_is_listed_and_exported_without_its_rehearsal(cluster, tmp_path):
    wait_for_second(cluster, get_cluster_second(cluster))
    cluster.run_command("stage", "rehearsal", "main")
    wait_for_second(cluster, get_cluster_second(cluster) + 1)
    cluster.run_command("stage", "live", "main")
    last_second = get_cluster_second(cluster) + 1
    wait_for_second(cluster, last_second)
    [_, show] = run_replay(cluster, "list")["shows"]

    selection = select_seconds(show["show"], last_second + 1 - show["show"])
    everything = run_replay(cluster, "export", *selection, "--include-off-air", "-o", tmp_path / "all.vxc")
    on_air = run_replay(cluster, "export", *selection, "-o", tmp_path / "show.vxc")
    assert on_air["off_air_frame_count"] > 0 and on_air["reduced_frame_count"] == 0
    assert on_air["frame_count"] + on_air["off_air_frame_count"] == everything["frame_count"]
    run_replay(cluster, "export", *selection, "-o", tmp_path / "frames")
    cluster.run_command("decode", tmp_path / "show.vxc", "-o", tmp_path / "decoded")
    frames, decoded_frames = ({path.name: path.read_bytes() for path in (tmp_path / name).iterdir()}
                              for name in ["frames", "decoded"])
    assert len(frames) == on_air["frame_count"] and frames == decoded_frames
