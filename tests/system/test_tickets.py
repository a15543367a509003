"""A ticket is one seat at one show."""

import os
import shutil
import signal
import subprocess
import time
import tomllib
import uuid
from contextlib import contextmanager

import jwt
import pytest

from local_cluster import PROGRAM, read_json_lines, wait_until

SMALLEST_SCENE = ["--rigs", "1", "--points", "5000", "--encoders", "1", "--archives", "0", "--relays", "2"]


def sign_ticket(cluster, **claims):
    claims = {"jti": str(uuid.uuid4()), "exp": time.time() + 3600, "stages": ["main"], **claims}
    return jwt.encode(claims, (cluster.credentials / "ticket.key").read_text(), algorithm="ES256")


def start_viewer(cluster, ticket, relay="relay-1"):
    """Returns a `voxcast watch` that plays, and that runs for 20 s unless it is denied."""
    address = tomllib.loads(cluster.config_path.read_text())["nodes"][relay]["listen"]
    viewer = cluster.start_command("watch", "--json", "--duration", 20, "--relay", address, "--ticket", ticket)
    wait_until(lambda: read_json_lines(viewer.stdout.readline())[0]["frame_count"] > 0)
    return viewer


def wait_for_summary(viewer):
    return read_json_lines(viewer.stdout.read())[-1]


def get_refusal_cause(cluster, ticket):
    return cluster.watch_stage("--stage", "main", "--ticket", ticket, duration_s=10).get("refusal_cause")


@contextmanager
def pause_control_nodes(cluster):
    process_ids = [cluster.get_process_id(f"control-{number}") for number in (1, 2, 3)]
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


@pytest.mark.parametrize(
    ("claims", "expected_cause"),
    [
        ({"nbf": 9e9}, "ticket_not_yet_valid"),
        ({"exp": 1}, "ticket_expired"),
        ({"stages": "main"}, "ticket_malformed"),
        ({"stages": ["side"]}, "wrong_stage"),
        ({"aud": "another-venue"}, "wrong_audience"),
    ],
)
def test_each_denial_has_its_own_cause(cluster, claims, expected_cause):
    assert get_refusal_cause(cluster, sign_ticket(cluster, **claims)) == expected_cause


def test_admits_a_ticket_from_a_shop_whose_clock_is_ahead(cluster):
    start_viewer(cluster, sign_ticket(cluster, nbf=time.time() + 50)).terminate()


def test_newest_viewer_takes_the_seat_on_another_relay_without_control_nodes(cluster):
    ticket = sign_ticket(cluster)
    first = start_viewer(cluster, ticket, "relay-1")
    with pause_control_nodes(cluster):
        second = start_viewer(cluster, ticket, "relay-2")
        assert "in use on another device" in wait_for_summary(first)["last_error"]
    second.terminate()
    assert wait_for_summary(second)["refusal_cause"] == ""


def test_expired_ticket_lasts_until_the_end_of_its_show(cluster):
    cluster.wait_until_playing()
    expiry_time = time.time() + 4
    viewer = start_viewer(cluster, sign_ticket(cluster, exp=expiry_time))
    wait_until(lambda: time.time() > expiry_time + 1.5)
    assert viewer.poll() is None
    for state in ["rehearsal", "live"]:
        cluster.run_command("stage", state, "main")
    assert "has expired" in wait_for_summary(viewer)["last_error"]


def test_revocation_ends_sessions_and_survives_restarts_and_the_loss_of_etcd(new_cluster):
    cluster = new_cluster
    cluster.start_nodes(*SMALLEST_SCENE)
    tickets = [sign_ticket(cluster, jti=ticket_id) for ticket_id in ["Bestellung/1 ü", "order-2"]]
    viewer = start_viewer(cluster, tickets[0])
    cluster.run_command("ticket", "revoke", tickets[0])
    assert wait_for_summary(viewer)["refusal_cause"] == "ticket_revoked"
    viewer = start_viewer(cluster, tickets[1])
    with pause_control_nodes(cluster):
        assert "2 of 2 relays" in cluster.run_command("ticket", "revoke", "order-2", check=False).stderr
        assert wait_for_summary(viewer)["refusal_cause"] == "ticket_revoked"

    cluster.stop_nodes()
    for pattern in ["control-*", "relay-*"]:
        for directory in (cluster.directory / "data").glob(pattern):
            shutil.rmtree(directory)
    cluster.start_nodes()
    assert [get_refusal_cause(cluster, ticket) for ticket in tickets] == 2 * ["ticket_revoked"]
    cluster.wait_until_playing("--ticket", sign_ticket(cluster))


def test_a_relay_with_an_old_disk_refuses_a_revoked_ticket_without_etcd(new_cluster):
    cluster = new_cluster
    cluster.start_nodes(*SMALLEST_SCENE)
    relay, ticket = cluster.get_node("relay-1"), sign_ticket(cluster)
    path = cluster.directory / "data/relay-1/commands.bin"
    old_contents = wait_until(lambda: path.exists() and path.read_bytes())
    cluster.run_command("ticket", "revoke", ticket)
    wait_until(lambda: path.read_bytes() != old_contents)
    with pause_control_nodes(cluster):
        os.kill(relay["process_id"], signal.SIGSTOP)
        path.write_bytes(old_contents)
        os.kill(relay["process_id"], signal.SIGKILL)
        options = ["--relay", relay["address"], "--ticket"]
        cluster.wait_until_playing(*options, sign_ticket(cluster))
        summary = cluster.watch_stage(*options, ticket, duration_s=10)
    assert (summary["refusal_cause"], summary["frame_count"]) == ("ticket_revoked", 0)


def test_old_and_new_ticket_keys_and_authorities_overlap(new_cluster, tmp_path):
    cluster = new_cluster
    for directory in [cluster.directory, tmp_path / "next"]:
        cluster.run_command("init", "--directory", directory, "--host", cluster.host, *SMALLEST_SCENE)
    next_credentials = tmp_path / "next/credentials"
    for name in ["ca.crt", "ticket.pub"]:
        path = cluster.credentials / name
        path.write_text((next_credentials / name).read_text() + path.read_text())
    old_ticket = sign_ticket(cluster, crew=True)
    for name in ["ca.key", "ticket.key"]:
        shutil.copy(next_credentials / name, cluster.credentials)
    for node in ["relay-1", "control-1"]:
        shutil.rmtree(cluster.credentials / node)
    cluster.config_path.write_text("ticket_audience = 'varo'\n" + cluster.config_path.read_text())
    cluster.start_nodes()
    start_viewer(cluster, old_ticket, "relay-1")
    start_viewer(cluster, sign_ticket(cluster, crew=True, aud="varo"), "relay-2")


def test_relay_refuses_a_public_web_listener_without_tls(new_cluster):
    cluster = new_cluster
    cluster.run_command("init", "--directory", cluster.directory, "--host", cluster.host, *SMALLEST_SCENE)
    config = cluster.config_path.read_text()
    web_listen = tomllib.loads(config)["nodes"]["relay-1"]["web_listen"]
    cluster.config_path.write_text(config.replace(web_listen, "0.0.0.0:18431"))
    command = [PROGRAM, "relay", "--name", "relay-1"]
    result = subprocess.run(command, env=cluster.environment, capture_output=True, text=True, timeout=20)
    assert result.returncode != 0 and "web_certificate" in result.stderr


def test_each_line_of_a_saved_list_is_revoked(cluster):
    ticket = cluster.run_command("ticket", "--stage", "main", "--id", "listed-3").stdout
    result = cluster.run_command("ticket", "revoke", f"\ufefflisted-1\r\n\r\n \t\r\n\ufefflisted 2\r\n{ticket}")
    assert result.stdout.splitlines()[:3] == ['Revoked "listed-1"', 'Revoked "listed 2"', 'Revoked "listed-3"']
    for argument in ["", "listed-5 \n", "listed-5,\n", '"listed-5"']:
        assert cluster.run_command("ticket", "revoke", "listed-4", argument, check=False).returncode == 1
