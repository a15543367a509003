"""Follows docs/deployment.md and docs/runbook.md, with a network namespace for each machine."""

import json
import math
import os
import re
import shutil
import subprocess

import pytest

from local_cluster import PROGRAM, REPOSITORY, read_json_lines, wait_until

MACHINES = {
    "operator": [],
    "stage": ["rig-1", "encoder-1"],
    "standby": ["encoder-2"],
    "edge-1": ["relay-1"],
    "edge-2": ["relay-2"],
    "store-1": ["archive-1", "control-1"],
    "store-2": ["archive-2", "control-2"],
    "store-3": ["archive-3", "control-3"],
    "home": [],
}
VENUE_MACHINES = ["stage", "standby"]
SUBNETS = {"venue": "198.51.100", "internet": "192.0.2"}
NETWORKS = {machine: "venue" if machine in VENUE_MACHINES else "internet" for machine in MACHINES}
HOSTS = {machine: f"{SUBNETS[NETWORKS[machine]]}.{index + 1}" for index, machine in enumerate(MACHINES)}


def get_namespace(machine):
    return f"voxcast-{os.getpid()}-{machine}"


def run_ip(arguments):
    subprocess.run(["ip", *arguments.split()], check=True)


@pytest.fixture
def network():
    """Connects the venue and the internet by a router without a firewall."""
    switch = get_namespace("switch")
    if subprocess.run(["ip", "netns", "add", switch]).returncode != 0:
        pytest.skip("creating network namespaces needs root")
    try:
        # With the second setting, firewall rules do not apply within a subnet.
        for key, value in {"ipv4/ip_forward": "1", "bridge/bridge-nf-call-iptables": "0"}.items():
            if os.path.exists(path := f"/proc/sys/net/{key}"):
                subprocess.run(["ip", "netns", "exec", switch, "tee", path], input=value, text=True, check=True)
        for bridge, subnet in SUBNETS.items():
            run_ip(f"-n {switch} link add name {bridge} up type bridge")
            run_ip(f"-n {switch} address add {subnet}.254/24 dev {bridge}")
        for machine, host in HOSTS.items():
            namespace, bridge = get_namespace(machine), NETWORKS[machine]
            run_ip(f"netns add {namespace}")
            run_ip(f"-n {switch} link add name {machine} up master {bridge} type veth peer eth0 netns {namespace}")
            run_ip(f"-n {namespace} address add {host}/24 dev eth0")
            run_ip(f"-n {namespace} link set eth0 up")
            run_ip(f"-n {namespace} link set lo up")
            run_ip(f"-n {namespace} route add default via {SUBNETS[bridge]}.254")
        yield
    finally:
        for machine in ["switch", *MACHINES]:
            subprocess.run(["ip", "netns", "delete", get_namespace(machine)])


def format_config():
    text = "[stages.main]\n"
    for machine, names in MACHINES.items():
        for port, name in enumerate(names, 7400):
            role = name.split("-")[0]
            text += f"[nodes.{name}]\nrole = '{role}'\n"
            text += f"listen = '0.0.0.0:{port}'\nadvertise = '{HOSTS[machine]}:{port}'\n"
            if role == "control":
                text += f"peer_listen = '0.0.0.0:7780'\npeer_advertise = '{HOSTS[machine]}:7780'\n"
            if role == "rig":
                text += "stage = 'main'\ncamera_count = 1\npoints_per_frame = 10000\n"
    return text


def distribute_files(root, config):
    source = root / "operator"
    source.mkdir()
    (source / "voxcast.toml").write_text(config)
    subprocess.run([PROGRAM, "init", "--directory", source], check=True)
    for machine, names in MACHINES.items():
        if machine == "operator":
            continue
        (root / machine / "credentials").mkdir(parents=True)
        if names:
            shutil.copy(source / "voxcast.toml", root / machine)
        entries = ["ca.crt", *names, *(["ticket.pub", "resume.key"] if machine.startswith("edge") else [])]
        subprocess.run(["cp", "-r", *entries, root / machine / "credentials"], cwd=source / "credentials", check=True)


class Deployment:
    def __init__(self, root):
        self.root = root
        self.processes = {}

    def make_command(self, machine, *arguments):
        config = f"VOXCAST_CONFIG={self.root / machine / 'voxcast.toml'}"
        return ["ip", "netns", "exec", get_namespace(machine), "env", config, PROGRAM, *arguments]

    def run_on(self, machine, *arguments, check=False):
        command = self.make_command(machine, *arguments)
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=check).stdout

    def start_nodes(self, prefix=""):
        for machine, names in MACHINES.items():
            for name in names:
                if name.startswith(prefix):
                    command = self.make_command(machine, name.split("-")[0], "--name", name)
                    self.processes[name] = subprocess.Popen(command)

    def kill_nodes(self, prefix=""):
        for name, process in self.processes.items():
            if name.startswith(prefix):
                process.kill()
                process.wait()

    def get_nodes(self):
        return {node["name"]: node for node in json.loads(self.run_on("operator", "status", "--json"))["nodes"]}

    def watch_from_home(self, ticket):
        options = ["--relay", f"{HOSTS['edge-1']}:7400", "--ca", self.root / "home/credentials/ca.crt"]
        output = self.run_on("home", "watch", *options, "--ticket", ticket, "--duration", "2", "--json")
        return read_json_lines(output)[-1]


@pytest.fixture
def deployment(network, tmp_path):
    distribute_files(tmp_path, format_config())
    deployment = Deployment(tmp_path)
    yield deployment
    deployment.kill_nodes()


def test_a_show_on_separate_machines_survives_the_loss_of_two(deployment, tmp_path):
    run_on, watch_from_home = deployment.run_on, deployment.watch_from_home
    deployment.start_nodes()
    wait_until(lambda: all(node["is_ready"] for node in deployment.get_nodes().values()))

    ticket = run_on("operator", "ticket", "--stage", "main").strip()
    crew_ticket = run_on("operator", "ticket", "--stage", "main", "--crew").strip()
    wait_until(lambda: watch_from_home(crew_ticket)["frame_count"] > 0)
    assert watch_from_home(ticket)["frame_count"] == 0
    run_on("operator", "stage", "live", "main", check=True)

    for machine in ["standby", "store-3"]:
        run_ip(f"-n {get_namespace('switch')} link set {machine} down")
    wait_until(lambda: watch_from_home(ticket)["frame_count"] > 0)
    wait_until(lambda: "ended" in run_on("operator", "stage", "ended", "main"))
    wait_until(lambda: " 0 failed" in run_on("operator", "replay", "verify"))
    wait_until(lambda: "Wrote" in run_on("operator", "replay", "export", "-o", tmp_path / "show.vxc"))


def run_nft(*arguments: str, rules: str | None = None) -> str:
    command = ["ip", "netns", "exec", get_namespace("switch"), "nft", *arguments]
    return subprocess.run(command, input=rules, stdout=subprocess.PIPE, text=True, check=True).stdout


def install_venue_firewall() -> None:
    run_nft("-f", "-", rules=re.search(r"```nft\n(.*?)```", (REPOSITORY / "docs/deployment.md").read_text(), re.S)[1])


@pytest.mark.cores(8)
def test_the_tiles_of_a_venue_behind_nat_reach_viewers_and_the_archive(network, tmp_path, monkeypatch) -> None:
    def list_tile_encoders() -> list[str]:
        nodes = deployment.get_nodes().values()
        return [node["name"] for node in nodes for tile in node.get("tiles", []) if tile["point_count"] > 0]

    def run_replay(*arguments: str) -> list[dict]:
        return read_json_lines(deployment.run_on("operator", "replay", *arguments, "--json"))

    def wait_for_tiled_frame() -> dict:
        """Returns a frame that is captured from now on, and is reported with every tile."""
        start_time_s = wait_until(lambda: deployment.get_nodes()["archive-1"].get("cluster_time_seconds"))

        def list_frames() -> list[dict]:
            frames = run_replay("follow", "--duration", "0.3")
            return [frame for frame in frames if frame["capture_time_us"] > start_time_s * 10**6]

        return wait_until(lambda: next((frame for frame in list_frames() if frame["layer_count"] > 1), None))

    # No single thread encodes this scene at 30 fps.
    monkeypatch.setitem(MACHINES, "standby", [f"encoder-{number}" for number in range(2, 7)])
    config = format_config().replace("points_per_frame = 10000", "points_per_frame = 300000\nperformer_count = 6")
    distribute_files(tmp_path, config.replace("role = 'encoder'", "role = 'encoder'\nthread_count = 1"))
    install_venue_firewall()
    deployment = Deployment(tmp_path)
    try:
        deployment.start_nodes()
        wait_until(lambda: all(node["is_ready"] for node in deployment.get_nodes().values()))
        deployment.run_on("operator", "stage", "live", "main", check=True)
        wait_until(list_tile_encoders)
        ticket = deployment.run_on("operator", "ticket", "--stage", "main").strip()
        wait_until(lambda: deployment.watch_from_home(ticket).get("layer_count", 0) > 1)
        frame = wait_for_tiled_frame()

        deployment.kill_nodes(wait_until(list_tile_encoders)[0])
        wait_for_tiled_frame()
        wait_until(lambda: "ended" in deployment.run_on("operator", "stage", "ended", "main"))
        assert wait_until(lambda: run_replay("verify"))[0]["failures"] == []
        selection = ["--at", str(frame["capture_time_us"]), "--duration", "0.001", "--allow-gaps"]
        deployment.run_on("operator", "replay", "export", *selection, "-o", tmp_path / "frame", check=True)
        [exported_frame] = (tmp_path / "frame").iterdir()
        assert int(re.search(rb"element vertex (\d+)", exported_frame.read_bytes())[1]) > 10000
    finally:
        deployment.kill_nodes()


def test_a_venue_behind_nat_needs_only_outbound_connections(deployment):
    def list_outbound_only_nodes():
        nodes = deployment.get_nodes().values()
        return {node["name"] for node in nodes if node["is_ready"] and node.get("is_outbound_only")}

    def count_spooled_segments():
        nodes = deployment.get_nodes()
        return sum(nodes[name].get("spooled_segment_count", math.nan) for name in ["encoder-1", "encoder-2"])

    install_venue_firewall()
    deployment.start_nodes()
    wait_until(lambda: list_outbound_only_nodes() == {"rig-1", "encoder-1", "encoder-2"})
    assert re.search(r"counter packets [1-9]", run_nft("list", "ruleset")), "the firewall dropped nothing"
    ticket = deployment.run_on("operator", "ticket", "--stage", "main").strip()
    deployment.run_on("operator", "stage", "live", "main", check=True)
    wait_until(lambda: deployment.watch_from_home(ticket)["frame_count"] > 0)

    deployment.kill_nodes("archive")
    wait_until(lambda: count_spooled_segments() >= 10)
    deployment.start_nodes("archive")
    wait_until(lambda: count_spooled_segments() <= 4)
    wait_until(lambda: " 0 failed" in deployment.run_on("operator", "replay", "verify"))

    # The status needs one control node and no quorum; the show needs neither.
    deployment.kill_nodes(("control-1", "control-2"))
    wait_until(lambda: len(list_outbound_only_nodes()) == 3)
    deployment.kill_nodes("control")
    for role in ["encoder", "relay"]:
        deployment.kill_nodes(role)
        deployment.start_nodes(role)
        wait_until(lambda: deployment.watch_from_home(ticket)["frame_count"] > 15)
