"""Assigns the nodes and viewers of a one-stage scenario to hosts, for distribute.py.

By default, each audience host is a subregion of one of the scenario's regions, with its own relays and viewers, so that
most viewer traffic stays on the host. Each region then also has a root host, whose relays only feed subregions.
With relay hosts, the scenario keeps its regions, and all viewer traffic crosses the network.
"""

import math
import re
import sys
from dataclasses import dataclass
from itertools import accumulate, islice, pairwise
from typing import Any

FIRST_PORT = 7000
PEER_PORT_OFFSET = 1000
CONTROL_NODE_COUNT = 3
# Each subregion receives two streams, so a host sends at most twice this many.
SUBREGIONS_PER_HOST = 3
ROOT_RELAY_COUNT = 2
VIEWERS_PER_RELAY_THREAD = 100
FIRST_PART_SPLIT_COUNT = 4


@dataclass
class Region:
    name: str
    backbone_delay_ms: float
    relay_hosts: list[str]  # One entry for each relay.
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


def list_weights(regions: list[dict[str, Any]], key: str) -> list[float]:
    return [region.get(key, 1) for region in regions]


def plan_subregions(
    regions: list[dict[str, Any]],
    relay_count: int,
    audience_hosts: list[str],
    root_hosts: list[str],
    subregions_per_host: int = SUBREGIONS_PER_HOST,
) -> list[Region]:
    """Returns the regions of audience_hosts, and then those of root_hosts.

    The hosts of a region form a tree, with its leaves first. The rig host's viewers use the first audience host.
    """
    if len(root_hosts) == len(regions):
        root_hosts = [host for host in root_hosts for _ in range(ROOT_RELAY_COUNT)]
    if len(root_hosts) != ROOT_RELAY_COUNT * len(regions):
        sys.exit(f"--root-hosts has {len(root_hosts)} values; expected 1 or {ROOT_RELAY_COUNT} for each of {len(regions)} regions")
    part_counts = [part_count for _, part_count in list_parts(len(audience_hosts))]
    viewer_fractions = iter([2 / part_counts[0], *(1 / count for count in part_counts[2:])])
    host_counts = divide_count(part_counts[-1], list_weights(regions, "viewer_fraction"))
    host_counts[0] += FIRST_PART_SPLIT_COUNT - 1
    relay_counts = divide_count(relay_count, list_weights(regions, "relay_fraction"))
    hosts, remaining_roots = iter(audience_hosts), iter(root_hosts)
    audience_regions, root_regions = [], []
    for region, host_count, region_relay_count in zip(regions, host_counts, relay_counts):
        max_host_count = region_relay_count - ROOT_RELAY_COUNT
        if not 0 < host_count <= max_host_count:
            sys.exit(f"region {region['name']} gets {host_count} hosts; expected 1 to {max_host_count}")
        names = [region["name"]]
        for index in range(host_count):
            names.append(f"{names[index // subregions_per_host]}/{index + 1}")
        delay_ms = region.get("backbone_delay_ms", 0)
        root_regions.append(Region(names[0], delay_ms, list(islice(remaining_roots, ROOT_RELAY_COUNT)), 0))
        for name, count in zip(reversed(names), sorted(divide_count(max_host_count, [1] * host_count))):
            audience_regions.append(Region(name, delay_ms, [next(hosts)] * count, next(viewer_fractions)))
    return audience_regions + root_regions


def plan_regions(regions: list[dict[str, Any]], relay_count: int, relay_hosts: list[str]) -> list[Region]:
    """Returns the scenario's own regions, whose relays take relay_hosts in order."""
    hosts = iter([relay_hosts[index * len(relay_hosts) // relay_count] for index in range(relay_count)])
    weights = list_weights(regions, "viewer_fraction")
    relay_counts = divide_count(relay_count, list_weights(regions, "relay_fraction"))
    return [
        Region(
            region["name"],
            region.get("backbone_delay_ms", 0),
            [next(hosts) for _ in range(count)],
            weight / sum(weights),
        )
        for region, count, weight in zip(regions, relay_counts, weights)
    ]


def replace_regions(scenario: str, regions: list[Region]) -> str:
    relay_count = sum(len(region.relay_hosts) for region in regions)
    entries = "".join(
        f'  {{ name = "{region.name}", backbone_delay_ms = {region.backbone_delay_ms}, '
        f"relay_fraction = {len(region.relay_hosts) / relay_count}, viewer_fraction = {region.viewer_fraction} }},\n"
        for region in regions
    )
    result, match_count = re.subn(r"^regions = \[[^]]*\]", f"regions = [\n{entries}]", scenario, flags=re.M)
    if match_count != 1:
        sys.exit("expected the scenario to have one array `regions = [...]`")
    return result


def format_configuration(
    scenario: dict[str, Any],
    scale: dict[str, int],
    regions: list[Region],
    hosts_by_role: dict[str, list[str]],
) -> str:
    """The nodes of each role but the relays take the hosts of hosts_by_role in turn."""
    relays = [(host, region) for region in regions for host in region.relay_hosts]
    capture = scenario.get("capture", {})
    stage = {"initial_state": "live"} | {key: capture[key] for key in ("frame_rate_hz", "volume_m") if key in capture}
    if "voxel_size_mm" in capture:
        stage["voxel_size_m"] = capture["voxel_size_mm"] / 1000
    tables: dict[str, dict[str, Any]] = {"stages.stage-1": stage}
    roles = {"control": CONTROL_NODE_COUNT, "rig": scale["rigs_per_stage"]}
    roles |= {role: scale[f"{role}_count"] for role in ("encoder", "relay", "archive")}
    for role, node_count in roles.items():
        for index in range(node_count):
            port = FIRST_PORT + len(tables)
            fields: dict[str, str | int] = {"role": role, "region": regions[0].name.partition("/")[0]}
            if role == "relay":
                host, region = relays[index]
                fields |= {"region": region.name, "egress_mbps": scale["relay_egress_mbps"]}
                viewer_count = scale["viewer_count"] * region.viewer_fraction / len(region.relay_hosts)
                if viewer_count > 0:
                    thread_count = math.ceil(viewer_count / VIEWERS_PER_RELAY_THREAD)
                    fields["thread_count"] = scale.get("relay_core_count", thread_count)
                else:
                    fields["max_viewer_count"] = 1  # 0 selects the default.
            else:
                host = hosts_by_role[role][index % len(hosts_by_role[role])]
            if role == "control":
                peer_port = port + PEER_PORT_OFFSET
                fields |= {"peer_listen": f"0.0.0.0:{peer_port}", "peer_advertise": f"{host}:{peer_port}"}
            elif role == "rig":
                fields |= {"stage": "stage-1", "images": "camera", "audio": "generated" if index < 2 else "none"}
            elif role == "encoder" and "encoder_core_count" in scale:
                fields["thread_count"] = scale["encoder_core_count"]
            tables[f"nodes.{role}-{index + 1}"] = fields | {"listen": f"{host}:{port}"}
    return "\n".join(
        f"[{name}]\n" + "".join(f"{key} = {value!r}\n" for key, value in fields.items())
        for name, fields in tables.items()
    )
