"""Runs a stage whose base encoders are too slow for its detail."""

import os
import signal
from pathlib import Path

import pytest

from local_cluster import LocalCluster, wait_until


def list_tiles(cluster: LocalCluster) -> dict[str, dict]:
    """Returns the published tiles by encoder, as the base encoders report them."""
    nodes = [node for node in cluster.get_status()["nodes"] if node["role"] == "encoder"]
    stages = [stage for node in nodes for stage in node.get("stages", []) if stage.get("tile_count")]
    return {tile["name"]: tile for stage in stages for tile in stage["tiles"] if tile["point_count"] > 0}


def confine_process(process_id: int, cores: set[int]) -> None:
    for task in Path(f"/proc/{process_id}/task").iterdir():
        try:
            os.sched_setaffinity(int(task.name), cores)
        except ProcessLookupError:  # Idle worker threads end.
            pass


@pytest.mark.cores(8)
def test_idle_encoders_take_the_detail_and_replace_each_other(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.start_nodes("--rigs", 6, "--performers", 3, "--points", 300000, "--encoders", 6, "--relays", 1)
    cluster.wait_until_playing()
    watcher = cluster.start_command("watch", "--duration", 600)
    for name in cluster.get_status()["stages"][0]["encoders"]:
        confine_process(cluster.get_process_id(name), {min(os.sched_getaffinity(0))})

    failed_encoder = min(wait_until(lambda: list_tiles(cluster)))
    assert len(cluster.run_command("stage", "calibrate", "main").stdout.splitlines()) == 6
    process_id = cluster.get_process_id(failed_encoder)
    os.kill(process_id, signal.SIGSTOP)
    try:
        wait_until(lambda: (tiles := list_tiles(cluster)) and failed_encoder not in tiles)
        wait_until(lambda: cluster.watch_stage()["layer_count"] > 4)
    finally:
        os.kill(process_id, signal.SIGCONT)
    watcher.kill()
    assert cluster.watch_stage()["decode_error_count"] == 0
    cluster.run_command("stage", "ended", "main")
    wait_until(lambda: not any(node.get("tiles") for node in cluster.get_status()["nodes"]))
    wait_until(lambda: " 0 failed" in cluster.run_command("replay", "verify", check=False).stdout)
