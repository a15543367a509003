import http.client
import json
import os
import re
import signal
import ssl
import time
import tomllib

import pytest

from local_cluster import SMALL_SCENE, read_json_lines, wait_until


def make_join_arguments(cluster, directory, port, token):
    token_path = directory / "join.token"
    token_path.write_text(token, encoding="utf-8-sig", newline="\r\n")
    addresses = ["--join", cluster.get_node("control-1")["address"], "--listen", f"{cluster.host}:{port}"]
    return ["relay", *addresses, "--token-file", token_path, "--directory", directory / "relay"]


def wait_until_registered(cluster, process):
    def find_node():
        nodes = cluster.get_status()["nodes"]
        return next((node for node in nodes if node.get("process_id") == process.pid and node["is_ready"]), None)

    return wait_until(find_node)


def test_invalid_tokens_are_refused(cluster, tmp_path):
    expired_token = cluster.run_command("node", "token", "--valid-for", "0").stdout
    ticket = cluster.run_command("ticket", "--stage", "main").stdout
    altered_token = expired_token.rpartition(".")[0] + "." + ticket.rpartition(".")[2]
    for token, message in [(expired_token, "has expired"), (altered_token, "signature"), (ticket, "node token")]:
        result = cluster.run_command(*make_join_arguments(cluster, tmp_path, 7600, token), check=False)
        assert result.returncode == 1 and message in result.stderr


def fetch_relay_status(cluster, port):
    context = ssl.create_default_context(cafile=cluster.credentials / "ca.crt")
    context.check_hostname = False
    context.verify_flags |= ssl.VERIFY_ALLOW_PROXY_CERTS
    context.load_cert_chain(cluster.credentials / "operator/node.crt", cluster.credentials / "operator/node.key")
    connection = http.client.HTTPSConnection(cluster.host, port, context=context, timeout=30)
    try:
        connection.request("GET", "/status")
    except ConnectionRefusedError:
        return {}
    return json.load(connection.getresponse())


def test_relay_enrolls_serves_and_renews_after_its_token_has_expired(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.start_nodes(*SMALL_SCENE, "--relays", "1")
    # No other relay may hide a failure of the enrolled one.
    os.kill(cluster.get_process_id("relay-1"), signal.SIGSTOP)
    options = ["--region", "europe", "--valid-for", "12s", "--certificate-valid-for", "30s"]
    arguments = make_join_arguments(cluster, tmp_path, 7601, cluster.run_command("node", "token", *options).stdout)
    relay = cluster.start_command(*arguments)
    status = wait_until(lambda: (found := fetch_relay_status(cluster, 7601)).get("is_ready") and found, 60, 0.005)
    assert status["spare_viewer_count"] > 0
    address = f"{cluster.host}:7601"
    watch = cluster.start_command("watch", "--json", "--relay", address, "--transport", "udp")
    remaining_s = {entry["name"]: entry["remaining_seconds"] for entry in status["certificates"]}
    assert 0 < remaining_s["node"] <= 30 < remaining_s["ca"]

    def read_report():
        return json.loads(watch.stdout.readline())

    assert wait_until(lambda: (report := read_report())["frame_count"] and report)["relay"] == status["name"]
    node = wait_until_registered(cluster, relay)
    assert node["name"].startswith("enrolled-") and node["region"] == "europe"
    assert (node["viewer_count"], node["refusals_total"]) == (1, 0)

    # Reports are at least a second apart, so the first certificate expires meanwhile.
    for _ in range(remaining_s["node"] + 1):
        assert read_report()["refusal_cause"] == ""
    wait_until(lambda: read_report()["frame_count"])
    status = fetch_relay_status(cluster, 7601)
    assert (status["process_id"], status["is_ready"], status["viewer_count"]) == (relay.pid, True, 1)
    for transport in ["udp", "websocket"]:
        cluster.wait_until_playing("--relay", address, "--transport", transport)

    for process in [watch, relay]:
        process.send_signal(signal.SIGINT)
        assert process.wait(30) == 0
    assert wait_until_registered(cluster, cluster.start_command(*arguments))["name"] == node["name"]


def test_relay_enrolls_again_after_its_certificate_has_expired(cluster, tmp_path):
    token = cluster.run_command("node", "token", "--certificate-valid-for", "8s").stdout
    arguments = make_join_arguments(cluster, tmp_path, 7605, token)
    relay = cluster.start_command(*arguments, "--web-listen", f"{cluster.host}:7615", "--web-url", "http://relay.test")

    def fetch_health_status():
        connection = http.client.HTTPConnection(cluster.host, 7615, timeout=30)
        connection.request("GET", "/health")
        return connection.getresponse().status

    wait_until_registered(cluster, relay)
    process_id = cluster.get_process_id("control-1")
    try:
        os.kill(process_id, signal.SIGSTOP)
        wait_until(lambda: fetch_health_status() == 503, 20)
    finally:
        os.kill(process_id, signal.SIGCONT)
    wait_until(lambda: fetch_health_status() == 200)
    wait_until_registered(cluster, relay)
    relay.terminate()


def test_silent_control_nodes_delay_neither_a_restart_nor_new_keys(cluster, tmp_path):
    arguments = make_join_arguments(cluster, tmp_path, 7606, cluster.run_command("node", "token").stdout)
    relay = cluster.start_command(*arguments)
    wait_until_registered(cluster, relay)
    key_path, expected_key = tmp_path / "relay/credentials/ticket.pub", (cluster.credentials / "ticket.pub").read_text()
    key_path.write_text(2 * expected_key)
    answering_options = ["--join", cluster.get_node("control-2")["address"]]
    process_id = cluster.get_process_id("control-1")
    try:
        os.kill(process_id, signal.SIGSTOP)
        for options in [[], answering_options]:
            relay.kill()
            relay.wait()
            # Each silent --join address has a timeout of 2 s.
            relay = cluster.start_command(*arguments, *arguments[1:3] * 9, *options)
            wait_until(lambda: fetch_relay_status(cluster, 7606).get("is_ready"), 10)
    finally:
        os.kill(process_id, signal.SIGCONT)
    assert key_path.read_text() == expected_key
    watch = ["watch", "--relay", f"{cluster.host}:7606", "--duration", "3"]
    wait_until(lambda: cluster.run_command(*watch, check=False).returncode == 0, 20)
    relay.send_signal(signal.SIGINT)
    assert relay.wait(30) == 0


def test_enrolled_relay_publishes_its_own_web_url_and_its_load(cluster, tmp_path):
    token = cluster.run_command("node", "token", "--region", "asia").stdout
    web_options = ["--web-listen", f"{cluster.host}:7613", "--web-url", "https://{ip}.relays.test"]
    relay = cluster.start_command(*make_join_arguments(cluster, tmp_path, 7603, token), *web_options)
    node = wait_until_registered(cluster, relay)
    assert node["web_url"] == f"https://{cluster.host.replace('.', '-')}.relays.test"
    address, access_token = re.search(r"Dashboard +http://(\S+)/#token=(\w+)", cluster.banner).groups()

    def fetch_metrics():
        connection = http.client.HTTPConnection(address, timeout=30)
        connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {access_token}"})
        return connection.getresponse().read().decode()

    sample = rf'voxcast_region_relay_load_ratio{{.*region="asia",relay="{node["name"]}"}} \d'
    wait_until(lambda: re.search(sample, fetch_metrics()))


def test_status_and_revocation_reach_an_enrolled_relay_without_etcd(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.start_nodes(*SMALL_SCENE, "--relays", "1", "--archives", "0")
    token = cluster.run_command("node", "token").stdout
    node = wait_until_registered(cluster, cluster.start_command(*make_join_arguments(cluster, tmp_path, 7604, token)))
    process_ids = [cluster.get_process_id(f"control-{index}") for index in (1, 2, 3)]
    cluster.supervisor.send_signal(signal.SIGSTOP)  # It would restart them.
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: cluster.get_node(node["name"]).get("is_ready"))
    wait_until(lambda: "on 2 of 2 relays" in cluster.run_command("ticket", "revoke", "order-1", check=False).stderr)


def test_etcd_refuses_the_issuer_and_an_enrolled_relay(cluster, tmp_path):
    token = cluster.run_command("node", "token").stdout
    node = wait_until_registered(cluster, cluster.start_command(*make_join_arguments(cluster, tmp_path, 7602, token)))
    peer_address = tomllib.loads(cluster.config_path.read_text())["nodes"]["control-1"]["peer_listen"]

    def fetch_members(directory):
        context = ssl.create_default_context(cafile=cluster.credentials / "ca.crt")
        context.load_cert_chain(directory / "node.crt", directory / "node.key")
        connection = http.client.HTTPSConnection(peer_address, context=context, timeout=30)
        connection.request("GET", "/members")
        return connection.getresponse().read()

    assert b"peerURLs" in fetch_members(cluster.credentials / "control-2")
    for directory in [cluster.credentials / "relay-issuer", tmp_path / "relay/credentials" / node["name"]]:
        with pytest.raises((ssl.SSLError, ConnectionError)):
            fetch_members(directory)
