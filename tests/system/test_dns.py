"""Name lookups while name servers are silent. Each test runs this file in private network and mount namespaces."""

import os
import select
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

import pytest

from local_cluster import PROGRAM, wait_until

NAME_SERVERS = ["127.0.0.2", "127.0.0.3"]
RELAY_ADDRESS = ("127.0.0.4", 7400)
ADDRESS_FILE = "encoder-1/host_addresses.json"
TIMEOUT_S = 4  # Below the C library's 5 s for each name server.


def bind_socket(address):
    result = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    result.bind(address)
    return result


def answer_query(server):
    query, source = server.recvfrom(512)
    question = query[12 : query.index(0, 12) + 5]
    is_ipv4_query = question[-3] == 1
    record = struct.pack(">HHHIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton(RELAY_ADDRESS[0])
    header = query[:2] + struct.pack(">5H", 0x8180, 1, is_ipv4_query, 0, 0)
    server.sendto(header + question + record * is_ipv4_query, source)


def can_reach_relay(command, answering_servers):
    with bind_socket(RELAY_ADDRESS) as relay, subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        deadline, readable = time.monotonic() + TIMEOUT_S, []
        while relay not in readable and time.monotonic() < deadline:
            for server in readable:
                answer_query(server)
            readable = select.select([relay, *answering_servers], [], [], 0.1)[0]
        try:
            if relay in readable:
                wait_until(Path(os.environ["VOXCAST_CONFIG"]).with_name("data").joinpath(ADDRESS_FILE).exists, 30)
        finally:
            process.kill()
        return relay in readable


def run_encoders(cluster, *silent_counts):
    """Returns whether an encoder contacts the relay, for one start with each count of silent name servers."""
    if subprocess.run(["unshare", "--mount", "--net", "true"]).returncode != 0:
        pytest.skip("creating namespaces needs root")
    cluster.run_command("init", "--directory", cluster.directory, "--host", cluster.host, "--relays", "1")
    table = "[nodes.relay-1]\n"
    cluster.config_path.write_text(cluster.config_path.read_text().replace(table, table + "advertise = 'relay.test:7400'\n"))
    resolver_path = cluster.directory / "resolv.conf"
    resolver_path.write_text("".join(f"nameserver {host}\n" for host in NAME_SERVERS))
    command = ["unshare", "--mount", "--net", sys.executable, __file__, resolver_path, *map(str, silent_counts)]
    return [line == "True" for line in subprocess.check_output(command, env=cluster.environment, text=True).split()]


def test_a_silent_first_name_server_delays_a_lookup_briefly(new_cluster):
    assert run_encoders(new_cluster, 1) == [True]


def test_a_node_that_restarts_without_dns_reaches_the_others(new_cluster):
    assert run_encoders(new_cluster, 0, 2) == [True, True]


if __name__ == "__main__":
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["mount", "--bind", sys.argv[1], os.path.realpath("/etc/resolv.conf")], check=True)
    servers = [bind_socket((host, 53)) for host in NAME_SERVERS]
    for silent_count in sys.argv[2:]:
        print(can_reach_relay([PROGRAM, "encoder", "--name", "encoder-1"], servers[int(silent_count) :]))
