#!/usr/bin/env python3
"""Runs a one-stage scenario on several machines. See docs/performance/cluster.md.

Each audience host is a subregion of one of the scenario's regions, with its own relays and viewers, so that most
viewer traffic stays on the host. Each region also has a root host, whose relays only feed subregions.
The rig hosts share the rigs, and the first also records the streams.
The server hosts share the encoders, archive nodes and control nodes.
"""

import argparse
import math
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import tomllib
from dataclasses import dataclass
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any

FIRST_PORT = 7000
PEER_PORT_OFFSET = 1000
CONTROL_NODE_COUNT = 3
# Each subregion receives two streams, so a host sends at most twice this many.
SUBREGIONS_PER_HOST = 3
ROOT_RELAY_COUNT = 2
VIEWERS_PER_RELAY_THREAD = 100
FIRST_PART_SPLIT_COUNT = 4
FAULT_SIGNALS = {
    "crash": signal.SIGKILL,
    "pause": signal.SIGSTOP,
    "power_loss": signal.SIGSTOP,
    "disk_loss": signal.SIGSTOP,
}


@dataclass
class HostRegion:
    name: str
    backbone_delay_ms: float
    relay_count: int
    viewer_fraction: float


def divide_count(total_count: int, weights: list[float]) -> list[int]:
    bounds = [round(total_count * weight / sum(weights)) for weight in accumulate(weights, initial=0.0)]
    return [end - begin for begin, end in pairwise(bounds)]


def list_parts(audience_host_count: int) -> list[tuple[int, int]]:
    """Returns (part_index, part_count) of the rig host, and then of each audience host.

    The first of the equal parts would have the rigs and every decoding viewer, so it is halved repeatedly.
    """
    part_count = audience_host_count - FIRST_PART_SPLIT_COUNT + 1
    if part_count < 2:
        sys.exit(f"--audience-hosts has {audience_host_count} values; expected over {FIRST_PART_SPLIT_COUNT}")
    return [
        (0, part_count << FIRST_PART_SPLIT_COUNT),
        *((1, part_count << shift) for shift in range(FIRST_PART_SPLIT_COUNT, 0, -1)),
        *((index, part_count) for index in range(1, part_count)),
    ]


def plan_host_regions(regions: list[dict[str, Any]], host_count: int, relay_count: int) -> list[HostRegion]:
    """Returns the regions of the host_count audience hosts, and then those of the root hosts.

    The hosts of a region form a tree, with its leaves first. The rig host's viewers use the first audience host.
    """
    part_counts = [part_count for _, part_count in list_parts(host_count)]
    viewer_fractions = iter([2 / part_counts[0], *(1 / count for count in part_counts[2:])])
    host_counts = divide_count(part_counts[-1], [region.get("viewer_fraction", 1) for region in regions])
    host_counts[0] += FIRST_PART_SPLIT_COUNT - 1
    relay_counts = divide_count(relay_count, [region.get("relay_fraction", 1) for region in regions])
    audience_regions, root_regions = [], []
    for region_index, (region, region_host_count) in enumerate(zip(regions, host_counts)):
        region_relay_count = relay_counts[region_index] - ROOT_RELAY_COUNT
        if not 0 < region_host_count <= region_relay_count:
            sys.exit(f"region {region['name']} gets {region_host_count} hosts; expected 1 to {region_relay_count}")
        # The harness records the first two regions by name. Each of these root names sorts before every subregion.
        names = ["-".join(other["name"] for other in regions[: region_index + 1])]
        for index in range(region_host_count):
            names.append(f"{names[index // SUBREGIONS_PER_HOST]}/{index + 1}")
        delay_ms = region.get("backbone_delay_ms", 0)
        root_regions.append(HostRegion(names[0], delay_ms, ROOT_RELAY_COUNT, 0))
        for name, count in zip(reversed(names), sorted(divide_count(region_relay_count, [1] * region_host_count))):
            audience_regions.append(HostRegion(name, delay_ms, count, next(viewer_fractions)))
    return audience_regions + root_regions


def replace_regions(scenario: str, host_regions: list[HostRegion]) -> str:
    relay_count = sum(region.relay_count for region in host_regions)
    entries = "".join(
        f'  {{ name = "{region.name}", backbone_delay_ms = {region.backbone_delay_ms}, '
        f"relay_fraction = {region.relay_count / relay_count}, viewer_fraction = {region.viewer_fraction} }},\n"
        for region in host_regions
    )
    result, match_count = re.subn(r"^regions = \[\n.*?^\]", f"regions = [\n{entries}]", scenario, flags=re.M | re.S)
    if match_count != 1:
        sys.exit("expected the scenario to have one multi-line array `regions = [...]`")
    return result


def format_configuration(
    scale: dict[str, int], regions: dict[str, HostRegion], server_hosts: list[str], rig_hosts: list[str]
) -> str:
    """regions is keyed by host."""
    relay_hosts = [host for host, region in regions.items() for _ in range(region.relay_count)]
    tables = ['[stages.stage-1]\ninitial_state = "live"\n']
    roles = {"control": CONTROL_NODE_COUNT, "rig": scale["rigs_per_stage"]}
    roles |= {role: scale[f"{role}_count"] for role in ("encoder", "relay", "archive")}
    for role, node_count in roles.items():
        for index in range(node_count):
            host, port = server_hosts[index % len(server_hosts)], FIRST_PORT + len(tables)
            fields: dict[str, str | int] = {"role": role, "region": regions[relay_hosts[0]].name}
            if role == "control":
                peer_port = port + PEER_PORT_OFFSET
                fields |= {"peer_listen": f"0.0.0.0:{peer_port}", "peer_advertise": f"{host}:{peer_port}"}
            elif role == "rig":
                host = rig_hosts[index % len(rig_hosts)]
                fields |= {"stage": "stage-1", "images": "camera", "audio": "generated" if index < 2 else "none"}
            elif role == "relay":
                host = relay_hosts[index]
                fields |= {"region": regions[host].name, "egress_mbps": scale["relay_egress_mbps"]}
                viewer_count = scale["viewer_count"] * regions[host].viewer_fraction / regions[host].relay_count
                if viewer_count > 0:
                    fields["thread_count"] = math.ceil(viewer_count / VIEWERS_PER_RELAY_THREAD)
                else:
                    fields["max_viewer_count"] = 1  # 0 selects the default.
            fields["listen"] = f"{host}:{port}"
            lines = "".join(f"{key} = {value!r}\n" for key, value in fields.items())
            tables.append(f"[nodes.{role}-{index + 1}]\n{lines}")
    return "\n".join(tables)


def prepare_directory(arguments: argparse.Namespace) -> int:
    scenario_text = arguments.scenario.read_text()
    scenario = tomllib.loads(scenario_text)
    scale = scenario["scale"][arguments.scale]
    host_regions = plan_host_regions(scenario["regions"], len(arguments.audience_hosts), scale["relay_count"])
    if len(arguments.root_hosts) != len(scenario["regions"]):
        sys.exit(f"expected {len(scenario['regions'])} values of --root-hosts, one for each region")
    regions = dict(zip(arguments.audience_hosts + arguments.root_hosts, host_regions))
    for host, region in regions.items():
        print(f"{host}: {region.name}, {region.relay_count} relays, {region.backbone_delay_ms} ms from the servers")
    arguments.directory.mkdir(parents=True)
    (arguments.directory / "scenario.toml").write_text(replace_regions(scenario_text, host_regions))
    configuration = format_configuration(scale, regions, arguments.server_hosts, arguments.rig_hosts)
    (arguments.directory / "voxcast.toml").write_text(configuration)
    return subprocess.call(["voxcast", "init", "--directory", arguments.directory])


class HostNodes:
    """The node processes of one host, except the rigs, which `voxcast loadtest` starts."""

    def __init__(self, config_path: Path, host: str) -> None:
        self.commands = {
            name: ["voxcast", node["role"], "--config", str(config_path), "--name", name]
            for name, node in tomllib.loads(config_path.read_text())["nodes"].items()
            if node["listen"].startswith(f"{host}:") and node["role"] != "rig"
        }
        self.data_directory = config_path.parent / "data"
        self.log_directory = config_path.parent / "logs"
        self.log_directory.mkdir(exist_ok=True)
        self.processes = {name: self.start_node(name) for name in self.commands}

    def start_node(self, name: str) -> subprocess.Popen[bytes]:
        with (self.log_directory / f"{name}.log").open("ab") as log:
            return subprocess.Popen(self.commands[name], stdout=log, stderr=log, process_group=0)

    def kill_node(self, name: str) -> None:
        self.processes[name].kill()
        self.processes[name].wait()

    def inject_fault(self, name: str, kind: str, duration_s: float) -> None:
        """A stopped process sends no RST or ICMP, like a machine without power; its unsynced writes survive."""
        print(f"{kind} of {name} for {duration_s} s", flush=True)
        os.killpg(self.processes[name].pid, FAULT_SIGNALS[kind])
        time.sleep(duration_s)
        if kind == "pause":
            os.killpg(self.processes[name].pid, signal.SIGCONT)
            return
        self.kill_node(name)
        if kind == "disk_loss":
            shutil.rmtree(self.data_directory / name)
        self.processes[name] = self.start_node(name)


def read_received_sizes() -> dict[str, int]:
    """Returns the bytes that each network interface has received."""
    rows = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    return {row[0]: int(row[1]) for row in rows}


def run_load_test(arguments: argparse.Namespace, part_name: str, part_options: dict[str, int]) -> int:
    options = {
        "scale": arguments.scale,
        "cluster": arguments.directory / "voxcast.toml",
        "start-at": arguments.start_at,
        "rig-part-count": len(arguments.rig_hosts),
        "output-directory": arguments.directory / f"part-{part_name}",
    }
    flags = [f"--{name}={value}" for name, value in (options | part_options).items()]
    return subprocess.call(["voxcast", "loadtest", arguments.directory / "scenario.toml", "--external-faults", *flags])


def run_load_generator(arguments: argparse.Namespace, host_index: int) -> int:
    parts = list_parts(len(arguments.audience_hosts))
    part_index, part_count = parts[host_index]
    options = {
        "part-count": part_count,
        "part-index": part_index,
        # These threads have real-time priority, so a full-size part gets only half of the cores.
        "viewer-threads": max(1, len(os.sched_getaffinity(0)) * parts[-1][1] // (2 * part_count)),
    }
    return run_load_test(arguments, str(host_index), options)


def run_host(arguments: argparse.Namespace) -> int:
    scenario_path, config_path = arguments.directory / "scenario.toml", arguments.directory / "voxcast.toml"
    events = [event for event in tomllib.loads(scenario_path.read_text()).get("events", []) if "role" in event]
    if len(arguments.targets) != len(events) or any(event["kind"] not in FAULT_SIGNALS for event in events):
        sys.exit(f"expected {len(events)} values of --targets, and only node events of kind {list(FAULT_SIGNALS)}")

    start_sizes = read_received_sizes()
    nodes = HostNodes(config_path, arguments.host)
    for event, names in zip(events, arguments.targets):
        for name in nodes.commands.keys() & names.split(","):
            delay_s = arguments.start_at + event["at_s"] - time.time()
            timer = threading.Timer(delay_s, nodes.inject_fault, (name, event["kind"], event["duration_s"]))
            timer.daemon = True
            timer.start()
    try:
        if arguments.host in arguments.rig_hosts[1:]:
            rig_part_index = arguments.rig_hosts.index(arguments.host)
            return run_load_test(arguments, f"rigs-{rig_part_index}", {"rig-part-index": rig_part_index})
        generator_hosts = [arguments.rig_hosts[0], *arguments.audience_hosts]
        if arguments.host not in generator_hosts:
            signal.pause()
        return run_load_generator(arguments, generator_hosts.index(arguments.host))
    finally:
        for name in nodes.commands:
            nodes.kill_node(name)
        for name, size in read_received_sizes().items():
            print(f"interface {name} received {(size - start_sizes.get(name, 0)) / 1e9:.3f} GB")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--scale", required=True)
    host_list = {"type": lambda text: text.split(","), "required": True}
    parser.add_argument("--rig-hosts", "--rig-host", **host_list, help="comma-separated; no audience hosts")
    for option in ("--audience-hosts", "--root-hosts", "--server-hosts"):
        parser.add_argument(option, **host_list, help="comma-separated")
    commands = parser.add_subparsers(required=True)
    prepare = commands.add_parser("prepare", help="creates the directory; copy it to every host")
    prepare.add_argument("scenario", type=Path)
    prepare.set_defaults(run_command=prepare_directory)
    run = commands.add_parser("run", help="runs one host; a server or root host runs until SIGINT or SIGTERM")
    run.add_argument("host")
    run.add_argument("--start-at", type=int, required=True, help="Unix time of the first capture")
    run.add_argument("--targets", nargs="*", default=[], help="comma-separated node names for each node event")
    run.set_defaults(run_command=run_host)
    return parser.parse_args()


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    parsed_arguments = parse_arguments()
    sys.exit(parsed_arguments.run_command(parsed_arguments))
