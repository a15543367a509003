"""Runs a command in its own network namespace, behind an emulated link for UDP and TCP.

Usage: access_link.py LINK_INDEX SETTINGS_PATH COMMAND...
SETTINGS_PATH is a JSON file, which may be replaced at any time. The command keeps this process's ID;
the link is a child process.
"""

import collections
import fcntl
import json
import os
import random
import select
import struct
import sys
import time
from pathlib import Path

from fault_cluster import run_ip, unshare_network

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
RELOAD_INTERVAL_S = 0.033
VIEWER_HOST_NUMBER = 2
# The offsets in an IPv4 packet of the last 16 bits of the viewer's address and of its port; the address's change.
NAT_FIELDS = {"uplink": (14, 20, 1), "downlink": (18, 22, -1)}
CHECKSUM_OFFSET = 10


def open_tunnel(name, address):
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN | IFF_NO_PI))
    run_ip(f"address add {address}/24 dev {name}")
    run_ip(f"link set {name} up txqueuelen 10000")
    return descriptor


def translate_address(packet, direction, address_change_count):
    """Acts as a NAT, and returns None for a packet to an earlier address.

    The port falls by as much as the address rises, so that UDP and TCP checksums stay valid.
    """
    address_offset, port_offset, sign = NAT_FIELDS[direction]
    if packet[0] >> 4 != 4 or (sign < 0 and packet[address_offset + 1] != VIEWER_HOST_NUMBER + address_change_count):
        return None
    packet = bytearray(packet)
    for offset, factor in [(address_offset, sign), (port_offset, -sign), (CHECKSUM_OFFSET, -sign)]:
        (value,) = struct.unpack_from("!H", packet, offset)
        struct.pack_into("!H", packet, offset, (value + factor * address_change_count) % 0xFFFF)
    return packet


class LinkDirection:
    """A tail-drop queue, followed by burst loss and an order-preserving delay."""

    def __init__(self, name, output_descriptor, generator):
        self.name, self.output_descriptor, self.generator = name, output_descriptor, generator
        self.packets = collections.deque()
        self.idle_time = 0
        self.is_in_loss_burst = False

    def enqueue_packet(self, now, packet, settings):
        bytes_per_s = settings[f"{self.name}_mbps"] * 1e6 / 8
        packet = translate_address(packet, self.name, settings["address_change_count"])
        if not packet or bytes_per_s == 0 or (self.idle_time - now) * bytes_per_s > settings["buffer_kib"] * 1024:
            return
        self.idle_time = max(self.idle_time, now) + len(packet) / bytes_per_s
        # Bursts have a mean length of two packets.
        self.is_in_loss_burst = self.generator.random() < (0.5 if self.is_in_loss_burst else settings["loss"] / 2)
        if not self.is_in_loss_burst:
            self.packets.append((self.idle_time + settings["delay_s"], packet))

    def deliver_packets(self, now):
        while self.packets and self.packets[0][0] <= now:
            os.write(self.output_descriptor, self.packets.popleft()[1])


def forward_packets(cluster_descriptor, viewer_descriptor, settings_path, parent_id):
    generator = random.Random(settings_path.read_text())
    directions = {
        cluster_descriptor: LinkDirection("downlink", viewer_descriptor, generator),
        viewer_descriptor: LinkDirection("uplink", cluster_descriptor, generator),
    }
    while os.getppid() == parent_id:
        settings = json.loads(settings_path.read_text())
        settings["delay_s"] += settings["jitter_s"] * generator.random() ** 4
        reload_time = time.monotonic() + RELOAD_INTERVAL_S
        while (now := time.monotonic()) < reload_time:
            deadline = min([reload_time, *(item.packets[0][0] for item in directions.values() if item.packets)])
            for descriptor in select.select(list(directions), [], [], max(0, deadline - now))[0]:
                directions[descriptor].enqueue_packet(time.monotonic(), os.read(descriptor, 2048), settings)
            for direction in directions.values():
                direction.deliver_packets(time.monotonic())


def main():
    link_index, settings_path, *command = sys.argv[1:]
    cluster_descriptor = open_tunnel(f"link{link_index}", f"198.18.{link_index}.1")
    unshare_network()
    viewer_descriptor = open_tunnel("access", f"198.18.{link_index}.{VIEWER_HOST_NUMBER}")
    run_ip("route add 192.168.2.0/24 dev access")
    parent_id = os.getpid()
    if os.fork():
        os.execvp(command[0], command)
    os.setsid()  # The link keeps running while the viewer's process group is suspended.
    forward_packets(cluster_descriptor, viewer_descriptor, Path(settings_path), parent_id)


if __name__ == "__main__":
    main()
