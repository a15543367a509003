"""Rigs with images = "realsense", on a recording of librealsense's software device."""

import shutil
import struct
import subprocess

import pytest

from local_cluster import BUILD_DIRECTORY, PROGRAM, wait_until

RECORDER = BUILD_DIRECTORY / "bin/record_realsense_bag"
needs_driver = pytest.mark.skipif(
    not RECORDER.exists(), reason="librealsense is missing, so realsense_test did not run either; see `make realsense`"
)


def add_rig(cluster, name: str, port: int, settings: str) -> None:
    with cluster.config_path.open("a") as config:
        config.write(f"\n[stages.{name}]\n[nodes.{name}]\nrole = 'rig'\nstage = '{name}'\nimages = 'realsense'\n")
        config.write(f"listen = '{cluster.host}:{port}'\n{settings}\n")
    cluster.run_command("init", "--directory", cluster.directory)


@needs_driver
def test_a_recording_loops_and_reaches_a_viewer_at_its_pose(cluster, tmp_path):
    subprocess.run([RECORDER, tmp_path / "wall.bag"], check=True)
    pose = [1, 0, 0, 0, 0, -1, 0, 1, 0, 0, -1, 2.5]
    add_rig(cluster, "studio", 7850, f"images_path = '{tmp_path}/wall.bag'\ncamera_to_stage = {pose}")
    cluster.run_command("stage", "add", "studio")
    cluster.run_command("stage", "live", "studio")
    rig = cluster.start_command("rig", "--name", "studio")
    wait_until(lambda: cluster.get_node("studio").get("images_total", 0) > 75)  # The recording has 30.
    assert cluster.get_node("studio")["error"] == ""
    wait_until(lambda: cluster.watch_stage("--stage", "studio", duration_s=3)["frame_count"] > 50)
    ply_path = tmp_path / "frame.ply"
    wait_until(lambda: cluster.watch_stage("--stage", "studio", "--ply", ply_path).get("point_count"))
    points = list(struct.iter_unpack("<3f3B", ply_path.read_bytes().split(b"end_header\n", 1)[1]))
    assert all(abs(z - 0.5) < 0.03 and abs(x) < 0.7 and abs(y - 1) < 0.5 for x, y, z, *_ in points)
    assert min(points)[3] < 60 < 140 < max(points)[3]  # Red is the color camera's column.
    rig.terminate()
    assert rig.wait(30) == 0


@needs_driver
def test_a_file_that_is_no_recording_is_refused(cluster, tmp_path):
    (tmp_path / "notes.bag").write_text("not a recording")
    add_rig(cluster, "notes", 7851, f"images_path = '{tmp_path}/notes.bag'")
    result = cluster.run_command("rig", "--name", "notes", check=False)
    assert result.returncode == 1 and "notes.bag" in result.stderr


def test_a_rig_without_the_driver_says_how_to_build_it(cluster, tmp_path):
    add_rig(cluster, "annex", 7852, "serial_number = '123'\nsync_mode = 'master'")
    (tmp_path / "bin").mkdir()
    program = shutil.copy(PROGRAM, tmp_path / "bin")
    result = subprocess.run([program, "rig", "--name", "annex"], env=cluster.environment, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and "make realsense" in result.stderr
