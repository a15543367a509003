import os
import re
import signal
import socket
import struct
import subprocess
from pathlib import Path

import pytest

from local_cluster import SHARED_DATA, SMALL_SCENE, wait_until


def list_cluster_processes(cluster):
    command_lines = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            command_lines.append(path.read_text(errors="replace"))
        except OSError:
            continue  # The process has exited.
    return [line for line in command_lines if str(cluster.directory) in line]


def test_restarts_nodes_avoids_taken_ports_and_leaves_no_process(new_cluster):
    cluster = new_cluster
    cluster.start_nodes(*SMALL_SCENE)
    assert sum(line.startswith("etcd") for line in list_cluster_processes(cluster)) == 3
    process_id = cluster.get_process_id("relay-1")
    os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: cluster.get_process_id("relay-1") != process_id)

    second_supervisor = cluster.run_command("up", "--directory", cluster.directory, check=False)
    assert "another process is using" in second_supervisor.stderr
    other_layout = cluster.run_command("up", "--directory", cluster.directory, "--relays", 5, check=False)
    assert "describes another cluster" in other_layout.stderr

    address = cluster.get_node("relay-1")["address"]
    cluster.stop_nodes()
    wait_until(lambda: not list_cluster_processes(cluster), timeout_s=10)

    peer_port = re.search(r"peer_listen = .*:(\d+)", cluster.config_path.read_text())[1]
    with socket.create_server((cluster.host, int(peer_port))):
        refusal = cluster.run_command("up", "--directory", cluster.directory, check=False)
    assert f"port {peer_port} of control-1 is in use, and cannot change" in refusal.stderr

    cluster.config_path.write_text("# My comment\n" + cluster.config_path.read_text())
    with socket.socket(type=socket.SOCK_DGRAM) as other_program:
        other_program.bind((cluster.host, int(address.split(":")[1])))
        cluster.start_nodes()
        cluster.wait_until_playing()
    assert address not in cluster.config_path.read_text()
    assert f"Port {address.split(':')[1]} of relay-1 is in use" in cluster.banner
    assert cluster.config_path.read_text().startswith("# My comment\n")

    cluster.supervisor.kill()
    wait_until(lambda: not list_cluster_processes(cluster), timeout_s=10)


@pytest.mark.skipif(not SHARED_DATA.exists(), reason="../shared/data is missing")
@pytest.mark.parametrize("kind", ["rgbd", "ply"])
def test_streams_a_real_capture(new_cluster, tmp_path, kind):
    recording = SHARED_DATA / "rgbd/freiburg3_sitting_xyz"
    if kind == "ply":
        subprocess.run(["tar", "-xf", SHARED_DATA / "clouds/tum_sitting.tar.xz", "-C", tmp_path], check=True)
        recording = tmp_path / "tum_sitting"
    new_cluster.start_nodes("--recording", recording, "--encoders", 1, "--relays", 1, "--archives", 0)
    wait_until(lambda: new_cluster.watch_stage(duration_s=3).get("point_count", 0) > 50_000)


def test_plays_a_recording_in_its_own_unit_and_orientation(new_cluster, tmp_path):
    header = "ply\nformat ascii 1.0\nelement vertex 17\nproperty int x\nproperty int y\nproperty int z\nend_header\n"
    recording = tmp_path / "pole.ply"
    recording.write_text(header + "".join(f"0 0 {-100 * index}\n" for index in range(17)))
    settings = ["--recording-unit", "MM", "--recording-up-axis", "-Z", "--recording-position", "1,0,-1"]
    new_cluster.start_nodes("--recording", recording, *settings, "--encoders", 1, "--relays", 1, "--archives", 0)
    assert "1.60 m tall" in new_cluster.banner
    assert "every point is white" in new_cluster.banner
    wait_until(lambda: new_cluster.watch_stage().get("point_count") == 17)


def test_generates_a_band_and_its_set(new_cluster, tmp_path):
    new_cluster.start_nodes("--performers", 12, "--set-area", 4, "--rigs", 3, "--points", 60000, "--encoders", 1, "--relays", 1, "--archives", 0)
    path = tmp_path / "frame.ply"
    wait_until(lambda: new_cluster.watch_stage("--ply", path).get("point_count", 0) > 10_000)
    points = list(struct.iter_unpack("<3f3B", path.read_bytes().split(b"end_header\n", 1)[1]))
    assert len({(round(x), round(z)) for x, y, z, *_ in points if y > 1.2}) >= 10
