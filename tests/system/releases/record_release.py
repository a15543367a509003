#!/usr/bin/python3
"""Usage: VOXCAST_BUILD_DIRECTORY=BUILD record_release.py OUTPUT.tar.xz

Stores the configuration and the data of a small cluster of that build, without its credentials, and the frames that it
reported. The stage is on hold. A release's file is never recorded again.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from local_cluster import LocalCluster, wait_until


def record_release(cluster: LocalCluster, output_path: Path) -> None:
    cluster.start_nodes("--rigs", 1, "--points", 1000, "--relays", 2)
    wait_until(lambda: len(list(cluster.directory.glob("data/*/timebase.json"))) == 8)
    cluster.run_command("stage", "hold", "main")
    frames = wait_until(lambda: cluster.run_command("replay", "frames", "--json", check=False).stdout)
    (cluster.directory / "frames.jsonl").write_text(frames)
    cluster.stop_nodes()
    subprocess.run(["tar", "--sparse", "--sort=name", "-cJf", output_path, "voxcast.toml", "data", "frames.jsonl"],
                   cwd=cluster.directory, check=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        new_cluster = LocalCluster(Path(directory) / "cluster")
        try:
            record_release(new_cluster, Path(sys.argv[1]).resolve())
        finally:
            new_cluster.kill_processes()
