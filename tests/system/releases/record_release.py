#!/usr/bin/python3
"""Usage, as root: VOXCAST_BUILD_DIRECTORY=BUILD unshare --net record_release.py OUTPUT.tar.xz

Stores the configuration and the data of a small cluster of that build, without its private keys. A release's file is never
recorded again. The files of 6c8a6fd and d0219de predate the second show, ca.crt and expected.json.

The first show has a rehearsal, a supplement and a hold, and has ended. The second has a rehearsal, and is on hold. Its last on-air seconds
are in the spools, and not reported yet.
frames.jsonl has the first show's reported frames, and expected.json what that build exported.
"""

import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from local_cluster import LocalCluster, wait_until

REVOKED_TICKET_ID = "revoked-ticket"


def block_ports(cluster: LocalCluster, names: list[str]) -> None:
    """Drops the packets from and to the listen ports of the named nodes. Replaces the rules of the previous call."""
    nodes = tomllib.loads(cluster.config_path.read_text())["nodes"]
    rules = "\n".join(f"th {field} {nodes[name]['listen'].split(':')[1]} drop" for field in ["sport", "dport"] for name in names)
    table = f"table ip partition {{\nchain input {{\ntype filter hook input priority 0;\n{rules}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input="table ip partition\ndelete table ip partition\n" + table, text=True, check=True)


def enter_state(cluster: LocalCluster, state: str, duration_s: float) -> None:
    cluster.run_command("stage", state, "main")
    time.sleep(duration_s)


def record_shows(cluster: LocalCluster) -> None:
    cluster.run_command("init", "--directory", cluster.directory, "--host", cluster.host, "--rigs", 1, "--points", 1000, "--relays", 2)
    config = cluster.config_path.read_text().replace("voxel_size_m = 0.004", "voxel_size_m = 0.05")
    cluster.config_path.write_text(config.replace("frame_rate_hz = 30", "frame_rate_hz = 10"))
    cluster.start_nodes()
    wait_until(lambda: len(list(cluster.directory.glob("data/*/timebase.json"))) == 8)
    wait_until(lambda: cluster.run_command("replay", "frames", check=False).stdout)
    cluster.run_command("stage", "live", "main")
    # The archive reports a second without the frames that encoder-1 misses. Those of encoder-2 become a supplement.
    process_id = cluster.get_process_id("encoder-1")
    block_ports(cluster, ["encoder-2"])
    time.sleep(1 + (0.1 - time.time()) % 1)
    os.kill(process_id, signal.SIGSTOP)
    time.sleep(0.8)
    os.kill(process_id, signal.SIGCONT)
    time.sleep(2.5)
    block_ports(cluster, [])
    wait_until(lambda: list(cluster.directory.glob(f"data/archive-*/{b'main'.hex()}01")), timeout_s=15)
    ticket = cluster.run_command("ticket", "--stage", "main", "--id", REVOKED_TICKET_ID, "--valid-for", "3650d").stdout.strip()
    cluster.run_command("ticket", "revoke", ticket)
    for state, duration_s in [("hold", 2), ("live", 1), ("ended", 3)]:
        enter_state(cluster, state, duration_s)
    (cluster.directory / "frames.jsonl").write_text(cluster.run_command("replay", "frames", "--json").stdout)
    for state, duration_s in [("rehearsal", 1), ("live", 2)]:
        enter_state(cluster, state, duration_s)
    block_ports(cluster, ["archive-1", "archive-2", "archive-3"])
    time.sleep(2)
    enter_state(cluster, "hold", 1)
    cluster.stop_nodes()
    block_ports(cluster, [])


def describe_export(cluster: LocalCluster, show_id: int) -> dict[str, object]:
    path = cluster.directory / "show.vxc"
    options = ["--stage", "main", "--show", show_id, "--include-supplements", "-o", path, "--json"]
    summary = json.loads(wait_until(lambda: cluster.run_command("replay", "export", *options, check=False).stdout))
    return {"show": show_id, "sha256": hashlib.sha256(path.read_bytes()).hexdigest(), "summary": summary}


def record_release(cluster: LocalCluster, output_path: Path) -> None:
    record_shows(cluster)
    shutil.copy(cluster.credentials / "ca.crt", cluster.directory)
    subprocess.run(["tar", "--sparse", "--sort=name", "-cf", "release.tar", "voxcast.toml", "ca.crt", "data", "frames.jsonl"],
                   cwd=cluster.directory, check=True)
    cluster.start_nodes()
    shows = json.loads(wait_until(lambda: cluster.run_command("replay", "list", "--json", check=False).stdout))["shows"]
    expected = {"revoked_ticket_id": REVOKED_TICKET_ID, "shows": [describe_export(cluster, show["show"]) for show in shows]}
    cluster.stop_nodes()
    (cluster.directory / "expected.json").write_text(json.dumps(expected, indent=2))
    subprocess.run(["tar", "-rf", "release.tar", "expected.json"], cwd=cluster.directory, check=True)
    with output_path.open("wb") as output:
        subprocess.run(["xz", "-9", "--stdout", "release.tar"], cwd=cluster.directory, stdout=output, check=True)


if __name__ == "__main__":
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as directory:
        new_cluster = LocalCluster(Path(directory) / "cluster")
        try:
            record_release(new_cluster, Path(sys.argv[1]).resolve())
        finally:
            new_cluster.kill_processes()
