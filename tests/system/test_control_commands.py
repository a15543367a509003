"""Commands that overlap, and control nodes and commands with a mistaken setup."""

import os
import re
import shutil
import signal
import time
import tomllib

import pytest

from local_cluster import wait_until

CONTROL_NAMES = ["control-1", "control-2", "control-3"]


def start_control_node(cluster, name, *options):
    return cluster.start_command("control", "--name", name, *options)


def stop_process(process):
    process.terminate()
    process.wait(30)


def wait_until_ready(cluster, names):
    wait_until(lambda: all(cluster.get_node(name).get("is_ready") for name in names))


@pytest.fixture
def control_processes(new_cluster):
    options = ["--host", new_cluster.host, "--rigs", 0, "--archives", 0]
    new_cluster.run_command("init", "--directory", new_cluster.directory, *options)
    processes = {name: start_control_node(new_cluster, name) for name in CONTROL_NAMES}
    wait_until_ready(new_cluster, CONTROL_NAMES)
    return processes


def test_a_change_of_settings_does_not_undo_a_concurrent_hold(cluster):
    cluster.config_path.write_text(cluster.config_path.read_text().replace("color_quality = 60", "color_quality = 55"))
    process_id = cluster.get_process_id("relay-3")
    try:
        os.kill(process_id, signal.SIGSTOP)  # Each round of status requests now takes 1.5 s.
        addition = cluster.start_command("stage", "add", "main")
        time.sleep(0.3)
        cluster.run_command("stage", "hold", "main")
        assert addition.wait(30) == 0
        assert cluster.run_command("stage", "list").stdout.split() == ["hold", "main"]
    finally:
        os.kill(process_id, signal.SIGCONT)


@pytest.mark.parametrize(("public_name", "private_name"), [("ca.crt", "ca.key"), ("ticket.pub", "ticket.key")])
def test_init_keeps_a_private_key_whose_public_file_is_missing(new_cluster, public_name, private_name):
    arguments = ["init", "--directory", new_cluster.directory]
    new_cluster.run_command(*arguments)
    expected_key = (new_cluster.credentials / private_name).read_bytes()
    (new_cluster.credentials / public_name).unlink()
    assert f"{public_name} is missing" in new_cluster.run_command(*arguments, check=False).stderr
    assert (new_cluster.credentials / private_name).read_bytes() == expected_key


def test_the_dashboard_needs_a_certificate_beyond_loopback(new_cluster):
    new_cluster.run_command("init", "--directory", new_cluster.directory, "--host", new_cluster.host)
    assert new_cluster.start_command("dashboard", "--listen", "0.0.0.0:0").wait(10) == 1


def test_a_removed_control_node_registers_again(new_cluster, control_processes):
    new_cluster.run_command("node", "remove", "control-3")
    wait_until_ready(new_cluster, ["control-3"])


def test_a_control_node_whose_file_lacks_the_others_takes_no_change(new_cluster, control_processes):
    cluster = new_cluster
    stop_process(control_processes["control-1"])
    shutil.rmtree(cluster.directory / "data/control-1")
    path = cluster.directory / "incomplete.toml"
    path.write_text(re.sub(r"\[nodes\.control-[23]\][^\[]*", "", cluster.config_path.read_text()))
    process = start_control_node(cluster, "control-1", "--config", path)
    wait_until(lambda: "lacks control node" in cluster.get_node("control-1").get("error", ""))
    cluster.run_command("stage", "add", "side")
    stop_process(process)
    assert "side" in cluster.run_command("stage", "list").stdout


def test_etcd_tolerates_a_failure_after_a_peer_address_has_changed(new_cluster, control_processes):
    cluster = new_cluster
    stop_process(control_processes["control-3"])
    cluster.run_command("stage", "add", "first")
    text = cluster.config_path.read_text()
    address = tomllib.loads(text)["nodes"]["control-3"]["peer_listen"]
    cluster.config_path.write_text(text.replace(address, f"{cluster.host}:7997"))
    start_control_node(cluster, "control-3")
    wait_until_ready(cluster, CONTROL_NAMES)
    stop_process(control_processes["control-2"])
    wait_until(lambda: cluster.run_command("stage", "add", "second", check=False).returncode == 0)


def test_a_refused_recovery_is_not_attempted_again(new_cluster, control_processes):
    cluster = new_cluster
    stop_process(control_processes["control-1"])
    cluster.run_command("stage", "add", "side")
    stop_process(control_processes["control-3"])
    start_control_node(cluster, "control-1", "--recover")
    wait_until(lambda: "--recover" in cluster.get_node("control-1").get("error", ""))
    stop_process(control_processes["control-2"])
    time.sleep(1)  # Ten start attempts.
    assert "waiting for all control nodes" in cluster.get_node("control-1")["error"]
