"""Viewers and relays on faulty networks. Each test runs this file in private network and mount namespaces."""

import fcntl
import heapq
import json
import os
import re
import select
import socket
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

from local_cluster import PROGRAM, LocalCluster, read_json_lines, wait_until

TUNSETIFF, TUN_WITHOUT_PACKET_INFO = 0x400454CA, 0x1001
SERVER_IPV4, SERVER_IPV6 = "10.9.0.1", "2001:db8::1"


def run_ip(arguments: str, prefix: tuple[str, ...] = ()) -> None:
    subprocess.run([*prefix, *arguments.split()], check=True)


def replace_system_file(path: str, text: str, directory: Path) -> None:
    replacement = directory / Path(path).name
    replacement.write_text(text)
    subprocess.run(["mount", "--bind", replacement, os.path.realpath(path)], check=True)


def start_cluster(cluster: LocalCluster, relay_settings: str = "") -> None:
    layout = ["--rigs", 2, "--points", 10000, "--encoders", 1, "--relays", 1, "--archives", 0]
    cluster.run_command("init", "--directory", cluster.directory, *layout)
    text = cluster.config_path.read_text().replace("rehearsal", "live")
    if relay_settings:
        text = re.sub(r"\nlisten = .127.0.0.1:7400.", "\n" + relay_settings, text)
    cluster.config_path.write_text(text)
    cluster.run_command("init", "--directory", cluster.directory)
    cluster.start_nodes()


class DualStackLink:
    """Joins a second network namespace through TUN devices. Each IP version has its own delay and MTU."""

    def __init__(self) -> None:
        self.delays_s, self.mtus = {4: 0.0, 6: 0.0}, {4: 1500, 6: 1500}
        self.holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; read line"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.holder.stdout.readline()
        self.prefix = ("nsenter", "--net", "--target", str(self.holder.pid))
        self.devices = [os.open("/dev/net/tun", os.O_RDWR) for _ in range(2)]
        for index, device in enumerate(self.devices):
            fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"tun%d" % index, TUN_WITHOUT_PACKET_INFO))
        run_ip(f"ip link set tun1 netns {self.holder.pid}")
        for index, prefix in enumerate([(), self.prefix]):
            run_ip(f"ip link set tun{index} up", prefix)
            run_ip(f"ip address add 10.9.0.{index + 1}/24 dev tun{index}", prefix)
            run_ip(f"ip address add 2001:db8::{index + 1}/64 dev tun{index} nodad", prefix)
        threading.Thread(target=self.forward_packets, daemon=True).start()

    def forward_packets(self) -> None:
        queue: list[tuple[float, int, bytes]] = []
        while True:
            timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
            for device in select.select(self.devices, [], [], timeout_s)[0]:
                packet = os.read(device, 2000)
                version = packet[0] >> 4
                if len(packet) <= self.mtus[version]:
                    heapq.heappush(queue, (time.monotonic() + self.delays_s[version], sum(self.devices) - device, packet))
            while queue and queue[0][0] <= time.monotonic():
                os.write(*heapq.heappop(queue)[1:])


def has_viewer_played(cluster: LocalCluster, *options: str, prefix: tuple[str, ...] = ()) -> bool:
    """Returns whether `watch` displays a frame within 12 s."""
    command = [*prefix, PROGRAM, "watch", "--json", "--duration", "12", *options]
    with subprocess.Popen(command, env=cluster.environment, stdout=subprocess.PIPE, text=True) as viewer:
        has_played = any(report["frame_count"] > 0 for line in viewer.stdout for report in read_json_lines(line))
        viewer.terminate()
    return has_played


def check_dual_stack(cluster: LocalCluster) -> dict[str, bool]:
    link = DualStackLink()
    # No machine has the other IPv6 addresses.
    hosts = [f"2001:db8::1:{index}" for index in range(24)] + [SERVER_IPV6, SERVER_IPV4]
    text = f"{SERVER_IPV6} relay.test\n{SERVER_IPV4} relay.test\n" + "".join(f"{host} show.test\n" for host in hosts)
    replace_system_file("/etc/hosts", text, cluster.directory.parent)
    start_cluster(cluster, "listen = '[::]:7400'\nadvertise = 'relay.test:7400'")
    cluster.wait_until_playing()
    conditions = {
        "slightly slower IPv6": ("relay.test", {4: 0.015, 6: 0.02}, {4: 1500, 6: 1500}),
        "no IPv6": ("relay.test", {4: 0.015, 6: 0}, {4: 1500, 6: 0}),
        "no IPv4": ("relay.test", {4: 0, 6: 0.015}, {4: 0, 6: 1500}),
        "only small IPv6 packets": ("relay.test", {4: 0.015, 6: 0.005}, {4: 1500, 6: 600}),
        "no IPv6, and many AAAA records": ("show.test", {4: 0.015, 6: 0}, {4: 1500, 6: 0}),
    }
    results = {}
    for name, (host, link.delays_s, link.mtus) in conditions.items():
        for transport in ("udp", "websocket"):
            options = ("--relay", f"{host}:7400", "--transport", transport)
            results[f"{transport}, {name}"] = has_viewer_played(cluster, *options, prefix=link.prefix)
    return results


def serve_truncated_answers(server: socket.socket) -> None:
    """Answers with the first 29 of many A records, which is what 512 bytes hold, and has no TCP service."""
    while True:
        query, source = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        count = 29 if question[-3] == 1 else 0
        records = b"".join(struct.pack(">HHHIH4B", 0xC00C, 1, 1, 60, 4, 127, 1, 0, index + 1) for index in range(count))
        server.sendto(query[:2] + struct.pack(">5H", 0x8380 if count else 0x8180, 1, count, 0, 0) + question + records, source)


def check_truncated_answer(cluster: LocalCluster) -> dict[str, bool]:
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(("127.0.0.53", 53))
    threading.Thread(target=serve_truncated_answers, args=(server,), daemon=True).start()
    replace_system_file("/etc/resolv.conf", "nameserver 127.0.0.53\noptions timeout:1\n", cluster.directory.parent)
    start_cluster(cluster, "listen = '0.0.0.0:7400'\nadvertise = '127.0.0.1:7400'")
    return {"plays": has_viewer_played(cluster, "--relay", "show.test:7400")}


def check_full_transmit_queue(cluster: LocalCluster) -> dict[str, bool]:
    start_cluster(cluster)
    cluster.wait_until_playing()

    def get_error_count() -> int:
        return cluster.get_node("relay-1")["udp"]["send_errors_total"]

    # The relay gets ICMP errors for a viewer that is gone, which are no drops on its own machine.
    viewer = cluster.start_command("watch", "--json", "--transport", "udp")
    wait_until(lambda: json.loads(viewer.stdout.readline())["frame_count"] > 0)
    viewer.kill()
    results = {"plays after ICMP errors": has_viewer_played(cluster, "--transport", "udp")}
    results["counts no ICMP error"] = get_error_count() == 0
    run_ip("tc qdisc add dev lo root handle 1: htb")
    run_ip("tc class add dev lo parent 1: classid 1:1 htb rate 200kbit")
    run_ip("tc qdisc add dev lo parent 1:1 pfifo limit 2")
    run_ip("tc filter add dev lo parent 1: protocol ip u32 match ip protocol 17 0xff match ip sport 7400 0xffff flowid 1:1")
    cluster.start_command("watch", "--json", "--transport", "udp")
    return results | {"counts drops": wait_until(get_error_count, 20) > 0}


@pytest.mark.parametrize("check", [check_dual_stack, check_truncated_answer, check_full_transmit_queue])
def test_network(check, tmp_path):
    if subprocess.run(["unshare", "--mount", "--net", "true"]).returncode != 0:
        pytest.skip("creating namespaces needs root")
    command = ["unshare", "--mount", "--net", sys.executable, __file__, check.__name__, tmp_path]
    results = json.loads(subprocess.check_output(command, text=True))
    assert results and [name for name, has_passed in results.items() if not has_passed] == []


if __name__ == "__main__":
    run_ip("ip link set lo up")
    isolated_cluster = LocalCluster(Path(sys.argv[2]) / "cluster")
    try:
        print(json.dumps(globals()[sys.argv[1]](isolated_cluster)))
    finally:
        isolated_cluster.kill_processes()
        subprocess.run(["rm", "-rf", isolated_cluster.directory / "data"])
