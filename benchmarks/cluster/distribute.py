#!/usr/bin/env python3
"""Runs a one-stage scenario on several machines. See docs/performance/cluster.md.

The rig hosts share the rigs, and the first also records the streams. The server hosts share the archive and control
nodes, and the encoders unless there are encoder hosts. host_layout.py describes the other hosts.
"""

import argparse
import os
import signal
import subprocess
import sys
import tomllib
from pathlib import Path

from host_layout import SUBREGIONS_PER_HOST, format_configuration, list_parts, plan_regions, plan_subregions, replace_regions
from host_nodes import HostNodes, is_event_supported

HARNESS_EVENT_KINDS = ("replay", "rig_outage", "rig_delay")


def prepare_directory(arguments: argparse.Namespace) -> int:
    scenario_text = arguments.scenario.read_text()
    scenario = tomllib.loads(scenario_text)
    scale = scenario["scale"][arguments.scale]
    if arguments.relay_hosts:
        regions = plan_regions(scenario["regions"], scale["relay_count"], arguments.relay_hosts)
    else:
        regions = plan_subregions(
            scenario["regions"], scale["relay_count"], arguments.audience_hosts, arguments.root_hosts, arguments.fan_out
        )
    for region in regions:
        hosts = ",".join(dict.fromkeys(region.relay_hosts))
        print(f"{hosts}: {region.name}, {len(region.relay_hosts)} relays, {region.backbone_delay_ms} ms from the servers")
    hosts_by_role = {
        "rig": arguments.rig_hosts,
        "encoder": arguments.encoder_hosts or arguments.server_hosts,
        "archive": arguments.server_hosts,
        "control": arguments.server_hosts,
    }
    arguments.directory.mkdir(parents=True)
    (arguments.directory / "scenario.toml").write_text(replace_regions(scenario_text, regions))
    (arguments.directory / "voxcast.toml").write_text(format_configuration(scenario, scale, regions, hosts_by_role))
    return subprocess.call(["voxcast", "init", "--directory", arguments.directory])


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
    scenario = tomllib.loads((arguments.directory / "scenario.toml").read_text())
    events = [
        event
        for event in scenario.get("events", [])
        if (event.get("role", "viewer") != "viewer" or event["kind"] == "backbone_loss")
        and event["kind"] not in (*HARNESS_EVENT_KINDS, *arguments.skip_events)
    ]
    for event in events:
        if not is_event_supported(event):
            sys.exit(f"cannot inject {event}; inject it yourself, and pass --skip-events {event['kind']}")

    start_sizes = read_received_sizes()
    nodes = HostNodes(arguments.directory / "voxcast.toml", arguments.host, scenario)
    nodes.schedule_events(events, arguments.start_at)
    try:
        if arguments.host in arguments.rig_hosts[1:]:
            rig_part_index = arguments.rig_hosts.index(arguments.host)
            return run_load_test(arguments, f"rigs-{rig_part_index}", {"rig-part-index": rig_part_index})
        generator_hosts = [arguments.rig_hosts[0], *arguments.audience_hosts]
        if arguments.host not in generator_hosts:
            signal.pause()
        return run_load_generator(arguments, generator_hosts.index(arguments.host))
    finally:
        nodes.kill_nodes()
        for name, size in read_received_sizes().items():
            print(f"interface {name} received {(size - start_sizes.get(name, 0)) / 1e9:.3f} GB")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--scale", required=True)
    name_list = {"type": lambda text: text.split(","), "default": [], "help": "comma-separated"}
    parser.add_argument("--rig-hosts", "--rig-host", **name_list, required=True)
    for option in ("--audience-hosts", "--server-hosts"):
        parser.add_argument(option, **name_list, required=True)
    parser.add_argument("--encoder-hosts", **name_list)
    parser.add_argument(
        "--fan-out",
        type=int,
        choices=range(1, 9),
        default=SUBREGIONS_PER_HOST,
        help="subregions that a host feeds, with two streams each",
    )
    relay_options = parser.add_mutually_exclusive_group(required=True)
    for option in ("--root-hosts", "--relay-hosts"):
        relay_options.add_argument(option, **name_list)
    commands = parser.add_subparsers(required=True)
    prepare = commands.add_parser("prepare", help="creates the directory; copy it to every host")
    prepare.add_argument("scenario", type=Path)
    prepare.set_defaults(run_command=prepare_directory)
    run = commands.add_parser("run", help="runs one host; one without rigs or viewers runs until SIGINT or SIGTERM")
    run.add_argument("host")
    run.add_argument("--start-at", type=int, required=True, help="Unix time of the first capture")
    run.add_argument("--skip-events", nargs="*", default=[], help="kinds of event that are not injected")
    run.set_defaults(run_command=run_host)
    return parser.parse_args()


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    parsed_arguments = parse_arguments()
    sys.exit(parsed_arguments.run_command(parsed_arguments))
