import http.client
import signal
import ssl
import tomllib

import pytest

from local_cluster import read_json_lines, wait_until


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


def test_relay_enrolls_serves_and_renews_after_its_token_has_expired(cluster, tmp_path):
    options = ["--region", "europe", "--valid-for", "12s", "--certificate-valid-for", "30s"]
    arguments = make_join_arguments(cluster, tmp_path, 7601, cluster.run_command("node", "token", *options).stdout)
    relay = cluster.start_command(*arguments)
    node = wait_until_registered(cluster, relay)
    assert node["name"].startswith("enrolled-") and node["region"] == "europe"
    remaining_s = {entry["name"]: entry["remaining_seconds"] for entry in node["certificates"]}
    assert 0 < remaining_s["node"] <= 30 < remaining_s["ca"]

    # A viewer moves to another relay if this one's subscription has not delivered a frame yet.
    def start_served_viewer():
        viewer = cluster.start_command("watch", "--json", "--relay", node["address"])
        wait_until(lambda: read_json_lines(viewer.stdout.readline())[0]["frame_count"])
        if cluster.get_node(node["name"])["viewer_count"] == 1:
            return viewer
        viewer.send_signal(signal.SIGINT)
        viewer.wait(30)
        return None

    watch = wait_until(start_served_viewer)
    assert relay.wait(30) == 0  # It exits only after a renewal.
    assert wait_until_registered(cluster, cluster.start_command(*arguments))["name"] == node["name"]
    watch.send_signal(signal.SIGINT)
    assert any(report["frame_count"] for report in read_json_lines(watch.stdout.read())[-3:-1])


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
