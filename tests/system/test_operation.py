import http.client
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import time
from pathlib import Path

import pytest

from local_cluster import wait_until


def request_route(cluster, address, path, certificate_name="operator"):
    context = ssl.create_default_context(cafile=cluster.credentials / "ca.crt")
    if certificate_name:
        directory = cluster.credentials / certificate_name
        context.load_cert_chain(directory / "node.crt", directory / "node.key")
    connection = http.client.HTTPSConnection(address, context=context, timeout=30)
    connection.request("GET", path)
    response = connection.getresponse()
    return response.status, response.read().decode(errors="replace")


def issue_ticket(cluster, *options):
    return cluster.run_command("ticket", *options).stdout.strip()


def test_metrics_and_alert_rules_pass_promtool(cluster):
    cluster.wait_until_playing()
    for node in cluster.get_status()["nodes"]:
        _, metrics = request_route(cluster, node["address"], "/metrics")
        subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
    subprocess.run(["promtool", "test", "rules", Path(__file__).with_name("alerts_test.yml")], check=True)
    # promtool ignores a group's interval, which Prometheus needs in order to evaluate "for: 5s".
    assert "\n    interval: 5s" in (Path(__file__).parents[2] / "deploy/prometheus/alerts.yml").read_text()


def test_only_health_is_open_to_other_roles(cluster):
    address = cluster.get_node("archive-1")["address"]
    assert request_route(cluster, address, "/health", None) == (200, "ready\n")
    for path in ["/status", "/metrics", "/archive/shows"]:
        wait_until(lambda: request_route(cluster, address, path)[0] == 200)
        for certificate_name in [None, "relay-1"]:
            assert request_route(cluster, address, path, certificate_name)[0] == 403
    assert request_route(cluster, cluster.get_node("encoder-1")["address"], "/preview", "rig-1")[0] == 403


@pytest.mark.parametrize("listener", ["client", "peer"])
def test_etcd_accepts_only_control_certificates(cluster, listener):
    process_id = cluster.get_process_id("control-1")
    etcd_id = Path(f"/proc/{process_id}/task/{process_id}/children").read_text().strip()
    address = re.search(f"--listen-{listener}-urls=https://([^\0]+)", Path(f"/proc/{etcd_id}/cmdline").read_text())[1]
    assert request_route(cluster, address, "/version", "control-1")[0] == 200
    for certificate_name in [None, "rig-1", "archive-1"]:
        with pytest.raises(OSError):
            request_route(cluster, address, "/version", certificate_name)


def test_only_the_crew_watches_a_stage_that_is_off_air(cluster):
    crew = ["--ticket", issue_ticket(cluster, "--stage", "main", "--crew", "--valid-for", "10m")]
    for state in ["rehearsal", "hold"]:
        cluster.run_command("stage", state, "main")
        cluster.wait_until_playing(*crew)
        summary = wait_until(lambda: (summary := cluster.watch_stage())["state"] != "connecting" and summary)
        assert (summary["stage_state"], summary["frame_count"]) == (state, 0)
    cluster.run_command("stage", "ended", "main")
    wait_until(lambda: cluster.watch_stage(*crew)["state"] == "ended")
    cluster.run_command("stage", "live", "main")
    cluster.wait_until_playing()


def test_going_off_air_fails_while_an_encoder_and_a_relay_are_unreachable(cluster):
    process_ids = [cluster.get_process_id(name) for name in ["encoder-2", "relay-2"]]
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        message = "encoder-2 and relay-2 are unreachable"
        wait_until(lambda: message in cluster.run_command("stage", "hold", "main", check=False).stderr)
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
    wait_until(lambda: cluster.run_command("stage", "live", "main", check=False).returncode == 0)


def test_a_silent_control_node_does_not_delay_going_off_air(cluster):
    process_id = cluster.get_process_id("control-1")
    viewer = cluster.start_command("watch", "--json")
    wait_until(lambda: json.loads(viewer.stdout.readline())["frame_count"] > 0)
    try:
        os.kill(process_id, signal.SIGSTOP)
        command = cluster.start_command("stage", "hold", "main")
        # One line a second. The timeouts for the silent node would add up to 5.5 s.
        states = [json.loads(viewer.stdout.readline())["stage_state"] for _ in range(3)]
        assert command.wait(30) == 0
    finally:
        os.kill(process_id, signal.SIGCONT)
        viewer.terminate()
    assert states[-1] == "hold"
    cluster.run_command("stage", "live", "main")


def test_going_live_exposes_no_earlier_frame_when_control_nodes_answer_first(cluster):
    cluster.run_command("stage", "hold", "main")
    hold_time_s = wait_until(lambda: cluster.get_node("relay-1").get("cluster_time_seconds"))
    names = [node["name"] for node in cluster.get_status()["nodes"] if node["role"] != "control"]
    process_ids = [cluster.get_process_id(name) for name in names]
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        command = cluster.start_command("stage", "live", "main")
        time.sleep(0.4)
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
    assert command.wait(30) == 0

    def find_live_stage():
        _, snapshot = request_route(cluster, cluster.get_node("control-1")["address"], "/control/membership")
        (stage,) = json.loads(snapshot)["membership"]["stages"]
        return stage["state"] == "live" and stage

    assert wait_until(find_live_stage)["state_change_time"] >= hold_time_s * 10**6
    cluster.wait_until_playing()


def test_adds_and_removes_a_stage_and_its_rig_during_a_show(cluster):
    with cluster.config_path.open("a") as config:
        config.write(f"[nodes.side-rig]\nrole = 'rig'\nstage = 'side'\nlisten = '{cluster.host}:7999'\n")
    cluster.run_command("init", "--directory", cluster.directory)
    rig = cluster.start_command("rig", "--name", "side-rig")
    assert "rehearsal  side" in cluster.run_command("stage", "add", "side").stdout
    cluster.run_command("stage", "live", "side")
    cluster.wait_until_playing("--stage", "side")
    main_ticket = issue_ticket(cluster, "--stage", "main")
    wait_until(lambda: cluster.watch_stage("--stage", "side", "--ticket", main_ticket)["state"] == "denied")

    rig.terminate()
    assert rig.wait(30) == 0
    wait_until(lambda: "side-rig dead" in cluster.run_command("status").stdout)
    cluster.run_command("node", "remove", "side-rig")
    assert "side" not in cluster.run_command("stage", "remove", "side").stdout
    assert not cluster.get_node("side-rig")


def test_reports_the_state_that_viewers_get_after_etcd_loses_its_disks(cluster):
    cluster.run_command("stage", "hold", "main")
    names = ["control-1", "control-2", "control-3"]
    process_ids = [cluster.get_process_id(name) for name in names]
    for name, process_id in zip(names, process_ids):
        os.killpg(process_id, signal.SIGSTOP)
        shutil.rmtree(cluster.directory / "data" / name)
    for process_id in process_ids:
        os.killpg(process_id, signal.SIGKILL)
    # The new etcd starts from the configuration file, in which the stage is live.
    assert wait_until(lambda: cluster.run_command("stage", "list", check=False).stdout).split() == ["hold", "main"]
    status = wait_until(lambda: (status := cluster.get_status())["has_control_quorum"] and status)
    assert status["stages"][0]["state"] == cluster.watch_stage()["stage_state"] == "hold"
    cluster.config_path.write_text(cluster.config_path.read_text().replace("volume_m = [4,", "volume_m = [5,"))
    assert cluster.run_command("stage", "add", "main").stdout.split() == ["hold", "main"]
    cluster.run_command("stage", "live", "main")


def test_logs_are_json_and_hold_no_secret(cluster):
    cluster.wait_until_playing()
    lines = (cluster.directory / "logs/relay-1.log").read_text().splitlines()
    assert {json.loads(line)["node"] for line in lines} == {"relay-1"}
    secrets = [(cluster.credentials / name).read_text().strip() for name in ["demo.ticket", "resume.key"]]
    for secret in [*secrets, "PRIVATE KEY"]:
        assert secret not in cluster.read_logs()
