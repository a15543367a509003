"""Node names, and what the stage commands report and change."""

import http.client
import json
import os
import re
import signal
import ssl

import pytest

from local_cluster import wait_until


@pytest.mark.parametrize(
    ("name", "keeps_address"), [("relay-1", False), ("rig-1", True), ("control-1", False), ("control-2", True)]
)
def test_a_second_node_with_a_name_in_use_exits(cluster, tmp_path, name, keeps_address):
    original = cluster.get_node(name)
    settings = f'listen = "{cluster.host}:7998"' + (f'\nadvertise = "{original["address"]}"' if keeps_address else "")
    text = re.sub(f"(?m)^listen = .{original['address']}.", settings, cluster.config_path.read_text())
    copy_path = cluster.directory / "copy.toml"
    copy_path.write_text(f'data_directory = "{tmp_path}"\n' + re.sub(r"(?m)^(data_directory|web_listen).*", "", text))

    result = cluster.run_command(original["role"], "--name", name, "--config", copy_path, check=False)
    assert result.returncode == 1
    assert f"is in use by a running node at {original['address']}" in result.stderr
    node = cluster.get_node(name)
    assert (node["address"], node["process_id"], node["is_ready"]) == (original["address"], original["process_id"], True)


def test_a_program_of_another_node_protocol_gets_only_the_status(cluster):
    context = ssl.create_default_context(cafile=cluster.credentials / "ca.crt")
    context.load_cert_chain(cluster.credentials / "operator/node.crt", cluster.credentials / "operator/node.key")
    context.set_alpn_protocols(["voxcast", "http/1.1"])  # The offer of 0.2.0.
    connection = http.client.HTTPSConnection(cluster.get_node("relay-1")["address"], context=context, timeout=30)

    connection.request("GET", "/membership")
    refusal = connection.getresponse()
    assert refusal.status == 426
    assert "does not use node protocol version 2" in refusal.read().decode()

    connection.request("GET", "/status")
    status = json.load(connection.getresponse())
    assert status["protocol_version"] == 2
    assert status["version"] in cluster.run_command("--version").stdout
    assert re.search(rf"(?m)^relay-1 .* {re.escape(status['version'])} ", cluster.run_command("status").stdout)


def test_stage_remove_and_add_report_their_effect_just_after_a_machine_dies(cluster):
    process_ids = [cluster.get_process_id(name) for name in ["control-1", "encoder-2", "relay-2"]]
    try:
        for process_id in process_ids:
            os.killpg(process_id, signal.SIGSTOP)
        removal = cluster.run_command("stage", "remove", "main", check=False)
        assert (removal.returncode, removal.stdout) == (1, "")
        assert "encoder-2 and relay-2 are unreachable" in removal.stderr
    finally:
        for process_id in process_ids:
            os.killpg(process_id, signal.SIGCONT)
    assert cluster.run_command("stage", "remove", "main").stdout == ""
    assert "has no stage" in cluster.run_command("stage", "remove", "main", check=False).stderr
    assert cluster.run_command("stage", "add", "main").stdout.split() == ["live", "main"]
    for name in ["relay-1", "relay-2", "relay-3"]:
        assert [stage["state"] for stage in cluster.get_node(name)["stages"]] == ["live"]


@pytest.mark.parametrize("has_encoder", [False, True])
def test_stage_add_fails_only_while_a_relay_does_not_know_the_stage(new_cluster, has_encoder):
    cluster = new_cluster
    cluster.start_nodes("--rigs", 0, "--encoders", 1, "--relays", 1, "--archives", 0)
    nodes = cluster.get_status()["nodes"]
    cluster.stop_nodes()
    # Nothing listens at the control addresses of the relay's file.
    text = cluster.config_path.read_text()
    for index, node in enumerate(nodes):
        if node["role"] == "control":
            text = text.replace(node["address"], f"{cluster.host}:{7990 + index}")
        if node["role"] == "control" or (node["role"] == "encoder" and has_encoder):
            cluster.start_command(node["role"], "--name", node["name"])
    (cluster.directory / "relay.toml").write_text(text)
    cluster.start_command("relay", "--name", "relay-1", "--config", cluster.directory / "relay.toml")
    wait_until(lambda: all(node["is_ready"] for node in cluster.get_status()["nodes"] if has_encoder or node["role"] == "control"))
    wait_until(lambda: cluster.get_node("relay-1")["is_reachable"])

    with cluster.config_path.open("a") as config:
        config.write("[stages.side]\ninitial_state = 'live'\n")
    result = cluster.run_command("stage", "add", "side", check=False)
    if has_encoder:  # It passes the commands on.
        assert result.returncode == 0
        assert [stage["name"] for stage in cluster.fetch_node_stages("relay-1")] == ["main", "side"]
    else:
        assert (result.returncode, result.stdout) == (1, "")
        assert "is stored, but these nodes do not apply it yet: relay-1" in result.stderr


def test_a_changed_voxel_size_reaches_a_running_rig(new_cluster, tmp_path):
    cluster = new_cluster
    points = [f"{x / 500} {y / 500} 0.5" for x in range(20) for y in range(500)]
    properties = [f"property float {axis}" for axis in "xyz"]
    header = ["ply", "format ascii 1.0", f"element vertex {len(points)}", *properties, "end_header"]
    (tmp_path / "plane.ply").write_text("\n".join([*header, *points, ""]))
    cluster.start_nodes("--recording", tmp_path / "plane.ply", "--encoders", 1, "--relays", 1, "--archives", 0)
    wait_until(lambda: 2000 < cluster.watch_stage().get("point_count", 0) < 3000)

    text = cluster.config_path.read_text()
    cluster.config_path.write_text(re.sub(r"voxel_size_m = [\d.]+", "voxel_size_m = 0.002", text))
    cluster.run_command("stage", "add", "main")
    wait_until(lambda: cluster.watch_stage().get("point_count", 0) > 9000, 20)
