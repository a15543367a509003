"""Finds the poses of rendered cameras from the marker board. VOXCAST_MARKER_OPTIONS sets their number and more."""

import contextlib
import json
import math
import os
import subprocess
import time
from xml.etree import ElementTree

import pytest

from local_cluster import BUILD_DIRECTORY, PROGRAM, wait_until

OPTIONS = os.environ.get("VOXCAST_MARKER_OPTIONS", "--cameras 5 --stage-radius 1.2 --frame-rate 15").split()
NAMES = [f"camera-{index + 1}" for index in range(int(OPTIONS[OPTIONS.index("--cameras") + 1]))]
CALIBRATE = ["stage", "calibrate", "studio"]


@contextlib.contextmanager
def run_cameras(cluster):
    """Yields the process and the true poses."""
    command = [BUILD_DIRECTORY / "bin/marker_cameras", cluster.config_path, *OPTIONS]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as cameras:
        yield cameras, [json.loads(cameras.stdout.readline()) for _ in NAMES]


def list_pose_states(cluster) -> list[str | None]:
    nodes = {node["name"]: node for node in cluster.get_status()["nodes"]}
    return [nodes.get(name, {}).get("pose") for name in NAMES]


@pytest.mark.cores(4)
def test_cameras_without_poses_get_them_from_the_board_and_keep_them(new_cluster):
    cluster = new_cluster
    cluster.start_nodes("--rigs", 1, "--points", 2000, "--encoders", 1, "--relays", 1, "--archives", 0)
    with cluster.config_path.open("a") as config:
        config.write("\n[stages.studio]\n")
        for index, name in enumerate(NAMES):
            config.write(f"[nodes.{name}]\nrole = 'rig'\nstage = 'studio'\nimages = 'camera'\nlisten = '{cluster.host}:{7850 + index}'\n")
    cluster.run_command("init", "--directory", cluster.directory)
    cluster.run_command("stage", "add", "studio")
    assert "is live" in cluster.run_command("stage", "calibrate", "main", "--markers", check=False).stderr

    with run_cameras(cluster) as (cameras, true_poses):
        wait_until(lambda: list_pose_states(cluster) == ["none"] * len(NAMES))
        assert "has no pose" in cluster.run_command("status", check=False).stdout
        assert cluster.get_node(NAMES[0])["images_total"] == 0
        refused = cluster.run_command(*CALIBRATE, "--markers", "--timeout", 2, check=False)
        assert refused.returncode == 1 and "no pose was stored" in refused.stderr

        start_time_s = time.monotonic()
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        with subprocess.Popen([PROGRAM, *CALIBRATE, "--markers"], env=cluster.environment, **pipes) as survey:
            assert any("Carry the board" in line for line in survey.stderr)
            print(file=cameras.stdin, flush=True)
            report, progress = survey.communicate()
        assert survey.returncode == 0, progress + report
        assert report.count("residual") == len(NAMES)
        print(progress, report, f"{time.monotonic() - start_time_s:.0f} s")

    distances_m, angles_deg = [], []
    for name, true_pose in zip(NAMES, true_poses):
        pose = json.loads((cluster.directory / "data" / name / "pose.json").read_text())["contents"]["camera_to_stage"]
        distances_m.append(math.dist(pose[3::4], true_pose[3::4]))
        rotations = ([value for index, value in enumerate(matrix) if index % 4 < 3] for matrix in (pose, true_pose))
        angles_deg.append(math.degrees(math.dist(*rotations) / math.sqrt(2)))
    print(f"up to {1000 * max(distances_m):.2f} mm and {max(angles_deg):.3f} degrees")
    # A busy machine's clocks agree less well. MarkerSurvey's unit tests have the limit of 2 mm.
    assert max(distances_m) < 0.005 and max(angles_deg) < 0.1

    with run_cameras(cluster):
        wait_until(lambda: list_pose_states(cluster) == ["markers"] * len(NAMES))
        wait_until(lambda: cluster.get_node(NAMES[0])["images_total"] > 0)
        assert f"{len(NAMES)} cameras" in cluster.run_command(*CALIBRATE, "--empty").stdout
        cluster.run_command(*CALIBRATE, "--forget-markers")
        assert list_pose_states(cluster) == ["none"] * len(NAMES)


def test_the_board_is_an_a0_page(new_cluster, tmp_path):
    new_cluster.run_command("marker-board", "-o", tmp_path / "board.svg")
    page = ElementTree.parse(tmp_path / "board.svg").getroot()
    assert (page.get("width"), page.get("height")) == ("1189mm", "841mm")
    assert ".svg" in new_cluster.run_command("marker-board", "-o", tmp_path / "board.pdf", check=False).stderr
