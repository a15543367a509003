#!/usr/bin/env python3
"""Measures the time, the bytes and the relays' CPU time of operator commands, with one process for each node.

The bytes are those of the loopback interface, so run it in a network namespace of its own:
    unshare --net --map-root-user sh -c 'ip link set lo up; benchmarks/control/measure_commands.py --relays 1000'
The cluster has no rig, so that no media counts. The idle rates are subtracted.
"""

import argparse
import contextlib
import json
import os
import secrets
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REGION_COUNT = 4
REPEAT_COUNT = 5
# One revocation takes less CPU time than the idle rate varies in a window, so a series is averaged.
REVOCATION_SERIES_COUNT = 20
REVOCATION_INTERVAL_S = 0.2
CONTROL_NAMES = ["control-1", "control-2", "control-3"]
ENCODER_NAMES = ["encoder-1", "encoder-2"]


def format_node(name: str, index: int) -> str:
    role, host = name.split("-")[0], f"127.1.{index // 200}.{index % 200 + 1}"
    text = f"[nodes.{name}]\nrole = '{role}'\nlisten = '{host}:7400'\n"
    details = {"control": f"peer_listen = '{host}:7780'", "encoder": "thread_count = 1", "relay": f"region = 'r{index % REGION_COUNT}'"}
    return text + details[role] + "\n"


def read_loopback_size() -> int:
    line = next(line for line in Path("/proc/net/dev").read_text().splitlines() if line.strip().startswith("lo:"))
    return int(line.split(":")[1].split()[0])


def read_process_cpu_time_s(process_id: int) -> float:
    return time.clock_gettime(~process_id << 3 | 2)  # The clock id of clock_getcpuclockid(3).


class Cluster:
    """Each node's file lists only the control nodes and the encoders, so the relays register themselves."""

    def __init__(self, program: Path, directory: Path, relay_names: list[str]) -> None:
        self.program, self.directory = program, directory
        self.processes: dict[str, subprocess.Popen] = {}
        servers = CONTROL_NAMES + ENCODER_NAMES
        tables = {name: format_node(name, index) for index, name in enumerate(servers + relay_names)}
        stage = "[stages.main]\ninitial_state = 'live'\n"
        (directory / "voxcast.toml").write_text(stage + "".join(tables.values()))
        subprocess.run([program, "init", "--directory", directory], check=True, stdout=subprocess.DEVNULL)
        for name in tables:
            (directory / f"{name}.toml").write_text(stage + "".join(tables[other] for other in dict.fromkeys([*servers, name])))

    def start_node(self, name: str) -> None:
        command = [self.program, name.split("-")[0], "--name", name, "--config", self.directory / f"{name}.toml"]
        self.processes[name] = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, process_group=0)

    def stop_nodes(self) -> None:
        for process in self.processes.values():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        for process in self.processes.values():
            process.wait()

    def run_command(self, *arguments: str, check: bool = True) -> str:
        command = [self.program, *arguments, "--config", self.directory / "control-1.toml"]
        return subprocess.run(command, check=check, stdout=subprocess.PIPE, text=True).stdout

    def revoke_tickets(self, count: int) -> None:
        self.run_command("ticket", "revoke", *(secrets.token_hex(12) for _ in range(count)))

    def wait_until_ready(self, timeout_s: float = 180) -> None:
        deadline = time.monotonic() + timeout_s
        while sum(node["is_ready"] for node in json.loads(self.run_command("status", "--json", check=False))["nodes"]) < len(self.processes):
            if time.monotonic() > deadline:
                raise TimeoutError(f"not all {len(self.processes)} nodes are ready after {timeout_s} s")
            time.sleep(2)

    def read_counters(self) -> tuple[float, int, float]:
        """Returns the time, the bytes sent and the relays' CPU time."""
        relays = [process for name, process in self.processes.items() if name.startswith("relay")]
        return time.monotonic(), read_loopback_size(), sum(read_process_cpu_time_s(relay.pid) for relay in relays)


def measure_action(cluster: Cluster, action: Callable[[], object], window_s: float) -> tuple[float, float, float]:
    """Returns the action's duration, and the bytes and CPU time of a window with it minus those of a window without."""
    start = cluster.read_counters()
    action_start_time = time.monotonic()
    action()
    duration_s = time.monotonic() - action_start_time
    time.sleep(window_s)
    middle = cluster.read_counters()
    time.sleep(window_s)
    end = cluster.read_counters()
    ratio = (middle[0] - start[0]) / (end[0] - middle[0])
    size, cpu_time_s = (middle[index] - start[index] - ratio * (end[index] - middle[index]) for index in (1, 2))
    return duration_s, size, cpu_time_s


def measure_revocation_series(cluster: Cluster, window_s: float) -> tuple[float, float, float]:
    """Returns measure_action's values for one of a series of separate commands."""

    def revoke_series() -> None:
        for _ in range(REVOCATION_SERIES_COUNT):
            cluster.revoke_tickets(1)
            time.sleep(REVOCATION_INTERVAL_S)

    duration_s, size, cpu_time_s = (total / REVOCATION_SERIES_COUNT for total in measure_action(cluster, revoke_series, window_s))
    return duration_s - REVOCATION_INTERVAL_S, size, cpu_time_s


def format_range(values: list[float]) -> str:
    return f"{statistics.median(values):.3g} ({min(values):.3g} to {max(values):.3g})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=Path("build/release/bin/voxcast"))
    parser.add_argument("--relays", type=int, default=100)
    parser.add_argument("--revocations", type=int, default=0, help="revoked before the measurement")
    parser.add_argument("--repeats", type=int, default=REPEAT_COUNT)
    parser.add_argument("--window", type=float, default=2, help="seconds in which the cluster settles after a command")
    options = parser.parse_args()
    names = [f"relay-{index + 1}" for index in range(options.relays + options.repeats)]
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
        cluster = Cluster(options.program.resolve(), Path(directory), names)
        cleanup.callback(cluster.stop_nodes)
        for group in (CONTROL_NAMES + ENCODER_NAMES, names[: options.relays]):
            start_time = time.monotonic()
            for name in group:
                cluster.start_node(name)
            cluster.wait_until_ready()
        print(f"{options.relays} relays are ready after {time.monotonic() - start_time:.0f} s", flush=True)
        with ThreadPoolExecutor(6) as pool:
            list(pool.map(cluster.revoke_tickets, [100] * (options.revocations // 100)))
        time.sleep(20)  # Exceeds the time for which an idle HTTPS connection stays open.

        actions: dict[str, Callable[[], object]] = {
            "stage hold": lambda: cluster.run_command("stage", "hold", "main"),
            "stage live": lambda: cluster.run_command("stage", "live", "main"),
            "a relay joins": lambda: cluster.start_node(names.pop()),
        }
        results: dict[str, list[tuple[float, float, float]]] = {}
        for label in [*actions] * options.repeats:
            results.setdefault(label, []).append(measure_action(cluster, actions[label], options.window))
        results["ticket revoke"] = [measure_revocation_series(cluster, options.window) for _ in range(options.repeats)]
        results["status"] = [measure_action(cluster, lambda: cluster.run_command("status", check=False), options.window)]
        for label, samples in results.items():
            durations_s, sizes, cpu_times_s = zip(*samples)
            print(
                f"{label}: {format_range(list(durations_s))} s; {format_range([size / 1e6 for size in sizes])} MB; "
                f"{format_range([1e3 * time_s / options.relays for time_s in cpu_times_s])} ms for each relay"
            )


if __name__ == "__main__":
    main()
