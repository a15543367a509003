#!/usr/bin/env python3
"""Runs a one-stage scenario on several machines. See docs/performance/cluster.md.

Each audience host is one region, with that region's relays and viewers; the first also runs the rigs.
The server hosts share the encoders, archive nodes and control nodes.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import threading
import time
import tomllib
from pathlib import Path

FIRST_PORT = 7000
PEER_PORT_OFFSET = 1000
CONTROL_NODE_COUNT = 3


def replace_regions(scenario: str, region_count: int) -> str:
    entries = "".join(f'  {{ name = "region-{index}", backbone_delay_ms = 5 }},\n' for index in range(region_count))
    result, match_count = re.subn(r"^regions = \[\n.*?^\]", f"regions = [\n{entries}]", scenario, flags=re.M | re.S)
    if match_count != 1:
        sys.exit("expected the scenario to have one multi-line array `regions = [...]`")
    return result


def format_configuration(scale: dict[str, int], audience_hosts: list[str], server_hosts: list[str]) -> str:
    tables = ['[stages.stage-1]\ninitial_state = "live"\n']
    roles = {"control": CONTROL_NODE_COUNT, "rig": scale["rigs_per_stage"]}
    roles |= {role: scale[f"{role}_count"] for role in ("encoder", "relay", "archive")}
    for role, node_count in roles.items():
        for index in range(node_count):
            host, port = server_hosts[index % len(server_hosts)], FIRST_PORT + len(tables)
            fields: dict[str, str | int] = {"role": role, "region": "region-0"}
            if role == "control":
                peer_port = port + PEER_PORT_OFFSET
                fields |= {"peer_listen": f"0.0.0.0:{peer_port}", "peer_advertise": f"{host}:{peer_port}"}
            elif role == "rig":
                host = audience_hosts[0]
                fields |= {"stage": "stage-1", "images": "camera", "audio": "generated" if index < 2 else "none"}
            elif role == "relay":
                region_index = index * len(audience_hosts) // node_count
                host = audience_hosts[region_index]
                fields |= {"region": f"region-{region_index}", "egress_mbps": scale["relay_egress_mbps"]}
                fields["thread_count"] = 1
            fields["listen"] = f"{host}:{port}"
            lines = "".join(f"{key} = {value!r}\n" for key, value in fields.items())
            tables.append(f"[nodes.{role}-{index + 1}]\n{lines}")
    return "\n".join(tables)


def prepare_directory(arguments: argparse.Namespace) -> int:
    scenario = replace_regions(arguments.scenario.read_text(), len(arguments.audience_hosts))
    scale = tomllib.loads(scenario)["scale"][arguments.scale]
    arguments.directory.mkdir(parents=True)
    (arguments.directory / "scenario.toml").write_text(scenario)
    configuration = format_configuration(scale, arguments.audience_hosts, arguments.server_hosts)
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
        """A stopped process sends no RST or ICMP, like a machine without power; its disk is intact."""
        os.killpg(self.processes[name].pid, {"crash": signal.SIGKILL, "power_loss": signal.SIGSTOP}[kind])
        time.sleep(duration_s)
        self.kill_node(name)
        self.processes[name] = self.start_node(name)


def run_host(arguments: argparse.Namespace) -> int:
    scenario_path, config_path = arguments.directory / "scenario.toml", arguments.directory / "voxcast.toml"
    events = tomllib.loads(scenario_path.read_text()).get("events", [])
    if len(arguments.targets) != len(events) or any(event["kind"] not in ("crash", "power_loss") for event in events):
        sys.exit(f"expected {len(events)} values of --targets, and only events of kind crash or power_loss")

    nodes = HostNodes(config_path, arguments.host)
    for event, names in zip(events, arguments.targets):
        for name in nodes.commands.keys() & names.split(","):
            delay_s = arguments.start_at + event["at_s"] - time.time()
            timer = threading.Timer(delay_s, nodes.inject_fault, (name, event["kind"], event["duration_s"]))
            timer.daemon = True
            timer.start()
    try:
        if arguments.host not in arguments.audience_hosts:
            signal.pause()
        options = {
            "scale": arguments.scale,
            "cluster": config_path,
            "start-at": arguments.start_at,
            "part-count": len(arguments.audience_hosts),
            "part-index": arguments.audience_hosts.index(arguments.host),
            "output-directory": arguments.directory / arguments.host,
        }
        flags = [f"--{name}={value}" for name, value in options.items()]
        return subprocess.call(["voxcast", "loadtest", scenario_path, "--external-faults", *flags])
    finally:
        for name in nodes.commands:
            nodes.kill_node(name)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--scale", required=True)
    for option in ("--audience-hosts", "--server-hosts"):
        parser.add_argument(option, type=lambda text: text.split(","), required=True, help="comma-separated")
    commands = parser.add_subparsers(required=True)
    prepare = commands.add_parser("prepare", help="creates the directory; copy it to every host")
    prepare.add_argument("scenario", type=Path)
    prepare.set_defaults(run_command=prepare_directory)
    run = commands.add_parser("run", help="runs one host; a server host runs until SIGINT or SIGTERM")
    run.add_argument("host")
    run.add_argument("--start-at", type=int, required=True, help="Unix time of the first capture")
    run.add_argument("--targets", nargs="*", default=[], help="comma-separated node names for each event")
    run.set_defaults(run_command=run_host)
    return parser.parse_args()


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    parsed_arguments = parse_arguments()
    sys.exit(parsed_arguments.run_command(parsed_arguments))
