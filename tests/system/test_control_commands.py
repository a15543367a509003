"""Commands that overlap, and control nodes and commands with a mistaken setup."""

import json
import os
import re
import shutil
import signal
import subprocess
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


def start_lone_control_node(cluster):
    """Starts control-1 with an empty disk, and a file that lacks the other control nodes."""
    shutil.rmtree(cluster.directory / "data/control-1")
    path = cluster.directory / "incomplete.toml"
    path.write_text(re.sub(r"\[nodes\.control-[23]\][^\[]*", "", cluster.config_path.read_text()))
    return start_control_node(cluster, "control-1", "--config", path)


def test_a_control_node_whose_file_lacks_the_others_takes_no_change(new_cluster, control_processes):
    cluster = new_cluster
    stop_process(control_processes["control-1"])
    process = start_lone_control_node(cluster)
    wait_until(lambda: "lacks control node" in cluster.get_node("control-1").get("error", ""))
    cluster.run_command("stage", "add", "side")
    stop_process(process)
    assert "side" in cluster.run_command("stage", "list").stdout


def test_a_lone_control_node_takes_no_change_while_the_others_are_down(new_cluster, control_processes):
    cluster = new_cluster
    cluster.start_command("relay", "--name", "relay-1")
    cluster.run_command("stage", "add", "first")
    cache_path = cluster.directory / "data/relay-1/commands.bin"
    wait_until(lambda: cache_path.exists() and b'"first"' in cache_path.read_bytes())
    for process in control_processes.values():
        stop_process(process)
    start_lone_control_node(cluster)
    wait_until(lambda: cluster.get_node("control-1").get("is_reachable"))

    def is_refused_by_node():
        result = cluster.run_command("stage", "add", "second", check=False)
        assert result.returncode != 0, "one of three control nodes confirmed a change"
        return "lacks control node" in result.stderr

    # Commands ignore the new etcd until the relay has restored the other control nodes' records to it.
    wait_until(is_refused_by_node, 30)
    assert "lacks control node" in cluster.run_command("ticket", "revoke", "leaked", check=False).stderr
    for name in ["control-2", "control-3"]:
        cluster.run_command("node", "remove", name)
    cluster.run_command("stage", "add", "second")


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


def test_etcd_tolerates_a_failure_after_two_peer_addresses_changed_at_a_restart(new_cluster, control_processes):
    cluster = new_cluster
    time.sleep(1)  # All logs then end at the same position, so every member resumes.
    for name in reversed(CONTROL_NAMES):
        control_processes[name].kill()
    text = cluster.config_path.read_text()
    for name, port in [("control-2", 7996), ("control-3", 7997)]:
        text = text.replace(tomllib.loads(text)["nodes"][name]["peer_listen"], f"{cluster.host}:{port}")
    cluster.config_path.write_text(text)
    for process in control_processes.values():
        process.wait()
    processes = {name: start_control_node(cluster, name) for name in reversed(CONTROL_NAMES)}
    wait_until_ready(cluster, CONTROL_NAMES)
    wait_until(lambda: cluster.run_command("stage", "add", "first", check=False).returncode == 0)
    processes["control-1"].kill()
    result = cluster.run_command("stage", "add", "second", check=False)
    if result.returncode != 0:
        pytest.fail(f"two of three control nodes confirm no change: {result.stderr}")


def test_members_join_a_recovered_member_whose_peer_address_has_changed(new_cluster, control_processes):
    cluster = new_cluster
    for name in reversed(CONTROL_NAMES):
        stop_process(control_processes[name])
    text = cluster.config_path.read_text()
    address = tomllib.loads(text)["nodes"]["control-1"]["peer_listen"]
    cluster.config_path.write_text(text.replace(address, f"{cluster.host}:7997"))
    start_control_node(cluster, "control-1", "--recover")
    wait_until_ready(cluster, ["control-1"])
    start_control_node(cluster, "control-2")
    wait_until_ready(cluster, ["control-1", "control-2"])


def restart_with_exchanged_peer_addresses(cluster, control_processes):
    time.sleep(1)  # All logs then end at the same position, so every member resumes.
    for process in control_processes.values():
        process.kill()
    text = cluster.config_path.read_text()
    first, second = (tomllib.loads(text)["nodes"][name]["peer_listen"] for name in CONTROL_NAMES[1:])
    cluster.config_path.write_text(second.join(part.replace(second, first) for part in text.split(first)))
    for process in control_processes.values():
        process.wait()
    return {name: start_control_node(cluster, name) for name in CONTROL_NAMES}


def test_members_rejoin_after_two_exchange_their_peer_addresses(new_cluster, control_processes):
    restart_with_exchanged_peer_addresses(new_cluster, control_processes)
    wait_until_ready(new_cluster, CONTROL_NAMES)


def test_a_member_does_not_stop_to_rejoin_a_quorum_that_was_lost(new_cluster, control_processes):
    processes = restart_with_exchanged_peer_addresses(new_cluster, control_processes)

    def list_member_processes():
        return subprocess.run(["pgrep", "-P", str(processes["control-3"].pid)], capture_output=True).stdout

    wait_until_ready(new_cluster, ["control-1"])
    time.sleep(1.5)  # control-3 learns of the quorum.
    processes["control-1"].kill()
    processes["control-2"].kill()
    time.sleep(2)
    if not (expected_processes := list_member_processes()):
        pytest.skip("control-3 started too late to resume from its data")
    time.sleep(15)  # Exceeds its delay before a rejoin.
    assert list_member_processes() == expected_processes


def test_a_member_that_cannot_reach_its_own_advertised_address_becomes_ready(new_cluster, control_processes):
    cluster = new_cluster
    for name in reversed(CONTROL_NAMES):
        stop_process(control_processes[name])
    path = cluster.directory / "behind_nat.toml"
    table = f'[nodes.control-1]\nadvertise = "{cluster.host}:7995"'
    path.write_text(cluster.config_path.read_text().replace("[nodes.control-1]", table))
    start_control_node(cluster, "control-1", "--recover", "--config", path)
    url = f'https://{tomllib.loads(path.read_text())["nodes"]["control-1"]["listen"]}/health'
    wait_until(lambda: subprocess.run(["curl", "--insecure", "--fail", "--silent", url]).returncode == 0, 30)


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


def test_revoke_takes_brackets_literally_and_refuses_a_path(cluster, tmp_path):
    assert cluster.run_command("ticket", "revoke", "[a,b]").stdout == 'Revoked "[a,b]"\n'
    path = tmp_path / "leaked.ticket"
    path.write_text(cluster.run_command("ticket", "--stage", "main").stdout)
    assert "is a file" in cluster.run_command("ticket", "revoke", path, check=False).stderr


def test_init_issues_the_certificates_that_belong_to_no_node_under_a_new_authority(new_cluster):
    cluster = new_cluster
    for directory in [cluster.directory, cluster.directory / "new"]:
        cluster.run_command("init", "--directory", directory)
    for name in ["ca.crt", "ca.key"]:
        shutil.copy(cluster.directory / "new/credentials" / name, cluster.credentials)
    shutil.rmtree(cluster.credentials / "operator")
    assert "new token" in cluster.run_command("init", "--directory", cluster.directory).stderr
    cluster.run_command("node", "token")
    assert cluster.run_command("init", "--directory", cluster.directory).stderr == ""


def test_a_command_while_no_node_runs_takes_effect_after_the_last_capture(new_cluster, control_processes):
    cluster = new_cluster
    encoders = [cluster.start_command("encoder", "--name", name) for name in ["encoder-1", "encoder-2"]]
    wait_until_ready(cluster, ["encoder-1", "encoder-2"])
    cluster.run_command("stage", "live", "main")
    time.sleep(1.5)  # Exceeds the interval of an encoder's reports.
    stop_time_s = cluster.get_node("encoder-1")["cluster_time_seconds"]
    for process in encoders:
        stop_process(process)
    assert "the new state is stored" in cluster.run_command("stage", "ended", "main", check=False).stderr
    cluster.start_command("encoder", "--name", "encoder-1")

    def find_ended_stage():
        return next((stage for stage in cluster.fetch_node_stages("encoder-1") if stage["state"] == "ended"), None)

    assert wait_until(find_ended_stage)["state_change_time"] > stop_time_s * 10**6


def test_going_live_dates_a_live_state_from_the_configuration(new_cluster):
    cluster = new_cluster
    cluster.run_command("init", "--directory", cluster.directory, "--host", cluster.host, "--rigs", 0, "--archives", 0)
    cluster.config_path.write_text(re.sub('initial_state = .*', 'initial_state = "live"', cluster.config_path.read_text()))
    for name in CONTROL_NAMES:
        start_control_node(cluster, name)
    wait_until_ready(cluster, CONTROL_NAMES)
    cluster.run_command("stage", "live", "main")
    cluster.start_command("relay", "--name", "relay-1")
    wait_until((cluster.directory / "data/relay-1/commands.bin").exists)
    assert wait_until(lambda: cluster.fetch_node_stages("relay-1"))[0]["state_change_time"] > 0


def test_status_reports_the_expiry_of_the_web_certificate_that_is_served(new_cluster, control_processes):
    cluster = new_cluster
    certificate_path, key_path = cluster.directory / "web.crt", cluster.directory / "web.key"

    def write_certificate(day_count, new_key_path):
        options = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=relay.test"]
        paths = ["-keyout", new_key_path, "-out", certificate_path]
        subprocess.run(["openssl", "req", "-x509", "-days", str(day_count), *options, *paths], check=True)

    def get_remaining_days():
        certificates = cluster.get_node("relay-1").get("certificates", [])
        return next((round(entry["remaining_seconds"] / 86400) for entry in certificates if entry["name"] == "web"), 0)

    write_certificate(2, key_path)
    settings = f'[nodes.relay-1]\nweb_certificate = "{certificate_path}"\nweb_private_key = "{key_path}"'
    text = cluster.config_path.read_text().replace("[nodes.relay-1]", settings)
    cluster.config_path.write_text(text.replace('"http://', '"https://'))
    cluster.start_command("relay", "--name", "relay-1")
    wait_until(lambda: get_remaining_days() == 2)
    write_certificate(90, cluster.directory / "renewed.key")
    time.sleep(1.5)  # Three polls of the files.
    assert get_remaining_days() == 2
    (cluster.directory / "renewed.key").rename(key_path)
    wait_until(lambda: get_remaining_days() == 90, 10)


def test_commands_work_after_the_removal_of_two_lost_control_nodes(new_cluster, control_processes):
    cluster = new_cluster
    for name in reversed(CONTROL_NAMES):
        stop_process(control_processes[name])
    start_control_node(cluster, "control-1", "--recover")
    wait_until_ready(cluster, ["control-1"])
    for name in ["control-2", "control-3"]:
        cluster.run_command("node", "remove", name)
    cluster.run_command("stage", "add", "side")


def test_etcd_restarts_after_a_control_node_was_replaced_under_another_name(new_cluster, control_processes):
    cluster = new_cluster
    original_path = cluster.directory / "original.toml"
    shutil.copy(cluster.config_path, original_path)
    cluster.config_path.write_text(original_path.read_text().replace("control-3", "control-4"))
    cluster.run_command("init", "--directory", cluster.directory)
    for process in control_processes.values():
        stop_process(process)
    for name in ["control-1", "control-2"]:
        start_control_node(cluster, name, "--config", original_path)
    start_control_node(cluster, "control-4")
    wait_until_ready(cluster, ["control-1", "control-2"])
