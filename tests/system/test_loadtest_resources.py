"""Checks that core counts, stalls and clock errors reach the processes of `voxcast loadtest`."""

import os
import subprocess
import time
import tomllib
from contextlib import contextmanager
from pathlib import Path

from local_cluster import PROGRAM, wait_until

SCENARIO = """
duration_s = 5
%s
[scale.small]
rigs_per_stage = 2
points_per_frame = 10000
encoder_count = 1
relay_count = 1
archive_count = 0
viewer_count = 2
encoder_core_count = 2
relay_core_count = 1
"""


@contextmanager
def start_timeline(directory, fields):
    (directory / "scenario.toml").write_text(SCENARIO % fields)
    command = [PROGRAM, "loadtest", directory / "scenario.toml", "--output-directory", directory / "run"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as harness:
        try:
            next(line for line in harness.stdout if "the timeline" in line)
            yield harness
        finally:
            harness.kill()


def find_node(harness, name):
    return int(subprocess.check_output(["pgrep", "--parent", str(harness.pid), "-f", f"name {name}$"]))


def is_stopped(process_id):
    return Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[0] == "T"


def measure_clock_error_s(process_id):
    """Runs `date` in the environment of the process."""
    entries = Path(f"/proc/{process_id}/environ").read_text().split("\0")
    environment = dict(entry.split("=", 1) for entry in entries if entry)
    return float(subprocess.check_output(["date", "+%s.%N"], env=environment)) - time.time()


def test_nodes_are_confined_to_their_core_counts(tmp_path):
    with start_timeline(tmp_path, "") as harness:
        relay_cores, encoder_cores = (os.sched_getaffinity(find_node(harness, name)) for name in ["relay-1", "encoder-1"])
    available_count = len(os.sched_getaffinity(0))
    assert (len(relay_cores), len(encoder_cores)) == (1, min(2, available_count))
    assert available_count < 3 or not relay_cores & encoder_cores
    nodes = tomllib.loads((tmp_path / "run/cluster/voxcast.toml").read_text())["nodes"]
    assert nodes["encoder-1"]["thread_count"] == 2


def test_stall_stops_and_continues_its_target(tmp_path):
    with start_timeline(tmp_path, 'events = [{ kind = "cpu_stall", role = "relay", stall_fraction = 0.5 }]') as harness:
        relay_id = find_node(harness, "relay-1")
        for expected_state in [True, False] * 2:
            wait_until(lambda: is_stopped(relay_id) == expected_state, interval_s=0.002)


def test_each_node_has_its_own_clock_error(tmp_path):
    with start_timeline(tmp_path, "time_service_error_ms = 1000000") as harness:
        errors_s = [measure_clock_error_s(find_node(harness, name)) for name in ["relay-1", "encoder-1", "rig-1"]]
    assert max(errors_s) - min(errors_s) > 10
    assert max(map(abs, errors_s)) < 1001
