import itertools
import json
import os
import shutil
import signal
import socket
import time

from local_cluster import SMALL_SCENE, read_json_lines, wait_until


def run_replay(cluster, *arguments):
    return read_json_lines(cluster.run_command("replay", *arguments, "--json", check=False).stdout)


def wait_for_reports(cluster, frame_count):
    def collect_reports():
        frames = run_replay(cluster, "follow", "--stage", "main", "--duration", 0.3)
        return len(frames) >= frame_count and sorted(frames, key=lambda frame: frame["capture_time_us"])

    return wait_until(collect_reports)


def assert_replays(cluster, reports):
    frames = wait_until(lambda: run_replay(cluster, "frames", "--stage", "main"))
    assert all(report in frames for report in reports)
    assert wait_until(lambda: run_replay(cluster, "verify"))[0]["failures"] == []


def wait_for_three_copies(cluster):
    def has_three_copies():
        results = run_replay(cluster, "verify")
        return results and results[0]["under_replicated_segment_count"] == 0

    wait_until(has_three_copies)


def test_exports_agree_and_a_failed_export_keeps_the_output(cluster, tmp_path):
    reports = wait_for_reports(cluster, 60)
    vxc_path = tmp_path / "show.VXC"
    cluster.run_command("replay", "export", "-o", vxc_path)
    cluster.run_command("decode", vxc_path, "-o", tmp_path / "decoded")
    frame_index = run_replay(cluster, "frames").index(reports[45])
    seek = ["--stage", "main", "--at", reports[45]["capture_time_us"], "--duration", 0.001]
    cluster.run_command("replay", "export", *seek, "-o", tmp_path / "frame")
    result = cluster.run_command("replay", "export", "-o", tmp_path / "frame", check=False)
    assert "already contains exported frames" in result.stderr
    [exported_frame] = (tmp_path / "frame").iterdir()
    assert exported_frame.read_bytes() == sorted((tmp_path / "decoded").iterdir())[frame_index].read_bytes()

    contents = vxc_path.read_bytes()
    assert cluster.run_command("replay", "export", "--from", 9000, "-o", vxc_path, check=False).returncode == 1
    assert vxc_path.read_bytes() == contents


def test_replays_with_one_machine_down(cluster):
    reports = wait_for_reports(cluster, 30)
    process_ids = [cluster.get_process_id(name) for name in ["archive-1", "control-1"]]
    try:
        for process_id in process_ids:
            os.killpg(process_id, signal.SIGSTOP)
        assert_replays(cluster, reports)
    finally:
        for process_id in process_ids:
            os.killpg(process_id, signal.SIGCONT)


def test_rebroadcasts_only_what_was_on_air(cluster):
    wait_for_reports(cluster, 300)
    broadcast = cluster.start_command("replay", "broadcast", "--stage", "main", "--to", "encore")
    wait_until(lambda: cluster.watch_stage("--stage", "encore").get("point_count", 0) > 200)
    assert not (cluster.directory / "data/rebroadcast").exists()
    refused = cluster.run_command("replay", "broadcast", "--stage", "main", "--to", "second", check=False)
    assert "its own --name" in refused.stderr and refused.stdout == ""
    refused = cluster.run_command("replay", "broadcast", "--stage", "main", "--to", "second", "--name", "unissued", check=False)
    assert "unissued" in refused.stderr and refused.stdout == ""
    assert "Broadcasting" in broadcast.stdout.readline()
    assert "second" not in cluster.run_command("stage", "list").stdout
    broadcast.send_signal(signal.SIGINT)
    assert broadcast.wait(30) == 0
    assert ["ended", "encore"] in map(str.split, cluster.run_command("stage", "list").stdout.splitlines())
    assert cluster.wait_until_playing()["stage"] == "main"

    cluster.run_command("stage", "hold", "main")
    hold_time_s = wait_until(lambda: cluster.get_node("encoder-1").get("cluster_time_seconds"))
    off_air = ["--stage", "main", "--at", int(hold_time_s + 1) * 10**6, "--duration", 1]
    wait_until(lambda: run_replay(cluster, "frames", *off_air))
    assert "off air" in cluster.run_command("replay", "broadcast", *off_air, "--to", "encore", check=False).stderr


def test_a_rebroadcast_fails_unless_an_encoder_reaches_its_port(cluster):
    wait_for_reports(cluster, 30)
    process_ids = [cluster.get_process_id(name) for name in ["encoder-1", "encoder-2"]]
    options = ["replay", "broadcast", "--stage", "main", "--duration", 1, "--include-off-air", "--to", "unreached"]
    with socket.create_server((cluster.host, 0)) as server:
        port_options = ["--host", cluster.host, "--port", server.getsockname()[1]]
        assert "in use" in cluster.run_command(*options, *port_options, check=False).stderr
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        assert "no encoder has subscribed" in cluster.run_command(*options, check=False).stderr
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
    assert ["ended", "unreached"] in map(str.split, cluster.run_command("stage", "list").stdout.splitlines())


def test_a_follower_outlasts_a_restart_of_the_cluster(new_cluster):
    new_cluster.start_nodes(*SMALL_SCENE)
    follower = new_cluster.start_command("replay", "follow", "--json")
    assert follower.stdout.readline()
    new_cluster.stop_nodes()
    time.sleep(6)  # Longer than the retries of one request.
    new_cluster.start_nodes()
    restart_time_s = wait_until(lambda: new_cluster.get_node("encoder-1").get("cluster_time_seconds"))
    assert any(json.loads(line)["capture_time_us"] > restart_time_s * 10**6 for line in follower.stdout)


def test_recovers_from_lost_old_and_damaged_disks_and_deletes_on_request(new_cluster, tmp_path):
    cluster = new_cluster
    data = cluster.directory / "data"
    cluster.start_nodes(*SMALL_SCENE)
    reports = wait_for_reports(cluster, 45)
    cluster.stop_nodes()

    # The whole manifest and one archive disk are lost.
    for name in ["control-1", "control-2", "control-3", "archive-2"]:
        shutil.rmtree(data / name)
    cluster.start_nodes()
    assert_replays(cluster, reports)
    wait_for_three_copies(cluster)

    # One etcd member returns with an old disk, and later another with an empty one.
    shutil.copytree(data / "control-1/etcd", tmp_path / "old-etcd")
    for name, replacement in [("control-1", tmp_path / "old-etcd"), ("control-2", None)]:
        reports = wait_for_reports(cluster, len(run_replay(cluster, "follow", "--duration", 0.3)) + 1)
        process_id = cluster.get_process_id(name)
        os.killpg(process_id, signal.SIGSTOP)
        shutil.rmtree(data / name / "etcd")
        if replacement:
            replacement.rename(data / name / "etcd")
        os.killpg(process_id, signal.SIGKILL)
        wait_until(lambda: cluster.get_node(name)["is_ready"])
        assert "new member id" in (cluster.directory / f"logs/{name}.log").read_text()
        assert_replays(cluster, reports)

    cluster.stop_nodes()
    for path in (data / "archive-1").rglob("*.vxs"):
        path.write_bytes(path.read_bytes()[:-100] + bytes(100))
    cluster.start_nodes()
    assert_replays(cluster, reports)
    wait_for_three_copies(cluster)

    segment_paths = list(data.rglob("*.vxs"))
    wait_for_reports(cluster, len(run_replay(cluster, "follow", "--duration", 0.3)) + 60)
    [show] = json.loads(cluster.run_command("replay", "--json").stdout)["shows"]
    cluster.run_command("replay", "delete", "--stage", "main", "--show", show["show"])
    wait_until(lambda: not any(path.exists() for path in segment_paths))


class Machines:
    """Three machines, each with a control and an archive node, that lose power separately."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.processes = {}
        cluster.start_nodes("--rigs", 1, "--points", 5000, "--relays", 1)
        nodes = cluster.get_status()["nodes"]
        cluster.stop_nodes()
        for node in nodes:
            if node["role"] not in ["control", "archive"]:
                cluster.start_command(node["role"], "--name", node["name"])

    def start_machines(self, *numbers):
        for number, role in itertools.product(numbers, ["control", "archive"]):
            self.processes[number, role] = self.cluster.start_command(role, "--name", f"{role}-{number}")

    def kill_machines(self, *numbers):
        for key in itertools.product(numbers, ["control", "archive"]):
            self.processes[key].kill()
            self.processes[key].wait()

    def copy_disk(self, number, source_directory, destination_directory):
        for name in [f"control-{number}", f"archive-{number}"]:
            shutil.rmtree(destination_directory / name, ignore_errors=True)
            shutil.copytree(source_directory / name, destination_directory / name)


def wait_for_control_nodes(cluster, *numbers):
    wait_until(lambda: all(cluster.get_node(f"control-{number}").get("is_ready") for number in numbers))


def test_an_old_disk_and_a_stale_member_do_not_outvote_the_newest(new_cluster, tmp_path):
    cluster, machines = new_cluster, Machines(new_cluster)
    data = cluster.directory / "data"
    machines.copy_disk(2, data, tmp_path / "backup")
    machines.start_machines(1, 2, 3)
    wait_for_control_nodes(cluster, 1, 2, 3)
    machines.kill_machines(1)
    reports = wait_for_reports(cluster, 90)
    cluster.run_command("stage", "hold", "main")
    machines.kill_machines(2, 3)

    machines.copy_disk(2, tmp_path / "backup", data)
    machines.start_machines(1, 2)
    wait_until(lambda: "waiting for all control nodes" in cluster.get_node("control-2").get("error", ""))
    assert cluster.run_command("replay", "list", check=False).returncode == 1
    machines.start_machines(3)
    assert_replays(cluster, reports)
    assert cluster.run_command("stage", "list").stdout.split() == ["hold", "main"]

    # One member has a current log but cannot start.
    wait_for_control_nodes(cluster, 1, 2, 3)
    machines.kill_machines(1, 2, 3)
    (data / "control-3/etcd/member/snap/db").write_bytes(b"x" * 65536)
    machines.start_machines(1, 2, 3)
    wait_for_control_nodes(cluster, 1, 2, 3)
    assert_replays(cluster, reports)


def test_recovery_from_a_stale_member_restores_the_manifest(new_cluster):
    cluster, machines = new_cluster, Machines(new_cluster)
    machines.start_machines(1, 2, 3)
    wait_for_control_nodes(cluster, 1, 2, 3)
    machines.kill_machines(1)
    reports = wait_for_reports(cluster, 90)
    machines.kill_machines(2, 3)

    shutil.rmtree(cluster.directory / "data/control-2")
    machines.start_machines(2)
    cluster.start_command("control", "--name", "control-1", "--recover")
    cluster.start_command("archive", "--name", "archive-1")
    assert_replays(cluster, reports)


def test_the_last_member_with_a_disk_recovers_without_an_operator(new_cluster):
    cluster, machines = new_cluster, Machines(new_cluster)
    machines.start_machines(1, 2, 3)
    wait_for_control_nodes(cluster, 1, 2, 3)
    reports = wait_for_reports(cluster, 30)
    cluster.run_command("stage", "hold", "main")
    machines.kill_machines(2, 3)
    for name in ["control-2", "control-3"]:
        shutil.rmtree(cluster.directory / "data" / name)

    machines.start_machines(2, 3)
    wait_for_control_nodes(cluster, 2, 3, 1)
    assert_replays(cluster, reports)
    assert cluster.run_command("stage", "list").stdout.split() == ["hold", "main"]


def test_recovers_etcd_from_its_last_member(new_cluster):
    cluster = new_cluster
    cluster.start_nodes("--rigs", 0, "--archives", 0)
    cluster.run_command("stage", "hold", "main")
    cluster.stop_nodes()
    for name in ["control-2", "control-3"]:
        shutil.rmtree(cluster.directory / "data" / name)
        cluster.start_command("control", "--name", name)
        cluster.get_process_id(name)
    # Two empty members must not form a new cluster while the third may hold data.
    assert not cluster.get_status()["has_control_quorum"]

    cluster.start_command("control", "--name", "control-1", "--recover")
    for name in ["control-1", "control-2", "control-3"]:
        wait_until(lambda: cluster.get_node(name)["is_ready"])
    assert cluster.run_command("stage", "list").stdout.split() == ["hold", "main"]


def test_restarts_a_single_control_node_that_listens_on_a_host_name(new_cluster):
    cluster = new_cluster
    with socket.create_server(("localhost", 0)) as listener:
        peer_port = listener.getsockname()[1]
    cluster.directory.mkdir()
    cluster.config_path.write_text(
        f"[stages.main]\n[nodes.control-1]\nrole = 'control'\n"
        f"listen = '{cluster.host}:7770'\npeer_listen = 'localhost:{peer_port}'\n"
    )
    cluster.run_command("init", "--directory", cluster.directory)
    process = cluster.start_command("control", "--name", "control-1")
    wait_for_control_nodes(cluster, 1)
    cluster.run_command("stage", "add", "encore")
    process.terminate()
    process.wait()
    cluster.start_command("control", "--name", "control-1")
    wait_for_control_nodes(cluster, 1)
    assert "encore" in cluster.run_command("stage", "list").stdout
