#!/usr/bin/python3
"""Measures the table of src/harness/simulator/cpu_costs.h. See docs/simulator.md.

`measure` prints the CPU use of real nodes as JSON, and needs 16 idle cores. `fit` takes the medians of such
files, counts the operations of the same scenarios in the simulator, and prints the cost of each operation.
"""

import argparse
import json
import re
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

from workloads import ENCODER_WORKLOADS, MEMBERSHIP_WORKLOADS, RELAY_WORKLOADS, Workload

Values = dict[str, float]

COMMAND_COUNT = 4
PIPELINE_THREAD_COUNT = 16
# Subsampling and the base layer are too small a part of any workload to be fitted. These ratios
# are those that the simulator uses for an encoder without a core count.
SUBSAMPLED_TO_FUSED_RATIO = 1 / 6
BASE_TO_KEY_POINT_RATIO = 300 / 22
# Both grow with the viewers in every workload, so only a very quiet machine separates them.
FEEDBACK_TO_BURST_RATIO = 0.38


@contextmanager
def start_engine(programs: Path, engine: str, workload: Workload, *options: str) -> Iterator[tuple[subprocess.Popen[str], Path]]:
    with tempfile.TemporaryDirectory() as name:
        (Path(name) / "scenario.toml").write_text(workload.format_scenario())
        command = [str(programs / "voxcast"), engine, "scenario.toml", "--report=report.json", *options]
        with subprocess.Popen(command, cwd=name, stdout=subprocess.PIPE, text=True) as process:
            yield process, Path(name)


@contextmanager
def start_timeline(programs: Path, workload: Workload) -> Iterator[tuple[subprocess.Popen[str], Path]]:
    """Returns at time 0 of a load test."""
    with start_engine(programs, "loadtest", workload, "--output-directory=run") as (process, directory):
        matches = (re.search(r"timeline .* starts in ([0-9.]+) s", line) for line in process.stdout or [])
        time.sleep(float(next(filter(None, matches))[1]))
        try:
            yield process, directory
        finally:
            process.kill()


def find_nodes(harness: subprocess.Popen[str], role: str) -> list[str]:
    return subprocess.check_output(["pgrep", "--parent", str(harness.pid), "-f", f"name {role}-"], text=True).split()


def read_cpu_time_s(process_id: str, has_all_threads: bool = True) -> float:
    # The clock of a process, as clock_getcpuclockid() computes it.
    if has_all_threads:
        return time.clock_gettime((~int(process_id) << 3) | 2)
    return int(Path(f"/proc/{process_id}/schedstat").read_text().split()[0]) * 1e-9


def measure_cores(programs: Path, workload: Workload, role: str) -> tuple[float, float]:
    """Returns the mean cores that the nodes of role use: all threads, and the main threads alone."""
    with start_timeline(programs, workload) as (harness, _):
        nodes = find_nodes(harness, role)
        samples = []
        for delay_s in (0, workload.duration_s):
            time.sleep(delay_s)
            samples.append([sum(read_cpu_time_s(node, is_total) for node in nodes) for is_total in (True, False)])
    return (samples[1][0] - samples[0][0]) / workload.duration_s, (samples[1][1] - samples[0][1]) / workload.duration_s


def measure_membership_change_ms(programs: Path, workload: Workload) -> float:
    """Returns the median relay's extra CPU time for a change of the nodes."""
    with start_timeline(programs, workload) as (harness, directory):
        relays = find_nodes(harness, "relay")
        # The harness's proxies, at the advertised addresses, accept only nodes.
        config_path = directory / "run/cluster/operator.toml"
        config_path.write_text(re.sub(r"(?m)^\s*advertise = .*", "", config_path.with_stem("voxcast").read_text()))
        relay_name = re.findall(r"(?m)^\[nodes\.(relay[^]]*)\]", config_path.read_text())[0]
        time.sleep(2)
        samples = [[read_cpu_time_s(relay) for relay in relays]]
        start_time = time.monotonic()
        for _ in range(COMMAND_COUNT):
            # The relay registers again, which is a second change.
            command = [programs / "voxcast", "node", "remove", relay_name, "--config", config_path]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            time.sleep(0.5)
        samples.append([read_cpu_time_s(relay) for relay in relays])
        time.sleep(time.monotonic() - start_time)
        samples.append([read_cpu_time_s(relay) for relay in relays])
    return 1e3 * statistics.median(2 * middle - first - last for first, middle, last in zip(*samples)) / (2 * COMMAND_COUNT)


def measure_speedup(programs: Path) -> float:
    """Returns the CPU time over the duration of a frame's fine layers on a large stage."""
    command = [programs / "pipeline_benchmark", "speed", "--scenes", "choir", f"--threads={PIPELINE_THREAD_COUNT}", "--json"]
    speed = json.loads(subprocess.check_output(command))["choir"]
    return (speed["pipeline_ms"] - speed["fusion_ms"]) / (speed["last_p50_ms"] - speed["base_p50_ms"])


def run_microbenchmarks(programs: Path) -> Values:
    values: Values = json.loads(subprocess.check_output([programs / "seat_benchmark"]))
    output = subprocess.check_output([programs / "handshake_benchmark"], text=True)
    times_us = {name: float(value) for name, value in re.findall(r"(.*\S) +([0-9.]+) us", output)}
    values["ticket_check"] = 1e3 * times_us["ticket check"]
    values["flight_share"] = (times_us["ephemeral key"] + times_us["signature"]) / times_us["roofline, relay"]
    values["speedup"] = measure_speedup(programs)
    return values


def measure_nodes(programs: Path) -> Values:
    values = run_microbenchmarks(programs)
    for name, workload in RELAY_WORKLOADS.items():
        values[name] = measure_cores(programs, workload, "relay")[0]
    for name, workload in ENCODER_WORKLOADS.items():
        values[name], values[f"{name}_loop"] = measure_cores(programs, workload, "encoder")
    for name, workload in MEMBERSHIP_WORKLOADS.items():
        values[name] = measure_membership_change_ms(programs, workload)
    return {name: round(value, 4) for name, value in values.items()}


def count_operations(programs: Path, workload: Workload) -> Values:
    """Returns the operations per second of the nodes with a core count."""
    if workload in ENCODER_WORKLOADS.values():  # The counts must not depend on the previous costs.
        workload = replace(workload, core_field="encoder_core_count = 64")
    with start_engine(programs, "simulate", workload, "--threads=1") as (process, directory):
        process.communicate()
        diagnostics = json.loads((directory / "report.json").read_text())["diagnostics"]
    return {name.partition("_rate_")[2]: value for name, value in diagnostics.items() if "_rate_" in name}


def fit_costs(rates: dict[str, Values], cores: Values, known_costs: Values, unknowns: list[Values]) -> Values:
    """Minimizes the relative error of cores. Each unknown scales the weights of one or more operations."""
    from numpy.linalg import lstsq  # `measure` runs without it.

    def predict_cores(name: str, costs: Values) -> float:
        return 1e-9 * sum(rates[name].get(operation, 0) * cost for operation, cost in costs.items())

    matrix = [[predict_cores(name, weights) / cores[name] for weights in unknowns] for name in cores]
    factors = lstsq(matrix, [1 - predict_cores(name, known_costs) / cores[name] for name in cores], rcond=None)[0]
    costs = {operation: factor * weight for factor, weights in zip(factors, unknowns) for operation, weight in weights.items()}
    for name, measured in cores.items():
        print(f"// {name}: measured {measured:.3f} cores, model {predict_cores(name, known_costs | costs):.3f}")
    if min(factors) <= 0:
        raise SystemExit(f"a cost is not positive, so the engines disagree on the operations of a workload: {costs}")
    return costs


def print_costs(programs: Path, values: Values) -> None:
    workloads = RELAY_WORKLOADS | ENCODER_WORKLOADS
    with ThreadPoolExecutor() as pool:
        rates = dict(zip(workloads, pool.map(lambda workload: count_operations(programs, workload), workloads.values())))
    costs = {name: values[name] for name in ("ticket_check", "seat_report_byte")}
    unknowns: list[Values] = [{name: 1} for name in ("wakeup", "node_datagram_received", "datagram_sent")]
    unknowns.append({"burst_sent": 1, "viewer_datagram_received": FEEDBACK_TO_BURST_RATIO})
    unknowns.append({"server_flight": values["flight_share"], "handshake_completed": 1 - values["flight_share"]})
    costs |= fit_costs(rates, {name: values[name] for name in RELAY_WORKLOADS}, costs, unknowns)
    costs |= fit_costs(rates, {name: values[f"{name}_loop"] for name in ENCODER_WORKLOADS}, costs, [{"sample_received": 1}])
    unknowns = [
        {"sample_fused": 1, "sample_subsampled": SUBSAMPLED_TO_FUSED_RATIO},
        {"key_point_encoded": 1, "base_point_encoded": BASE_TO_KEY_POINT_RATIO},
        {"delta_point_encoded": 1},
    ]
    costs |= fit_costs(rates, {name: values[name] - values[f"{name}_loop"] for name in ENCODER_WORKLOADS}, {}, unknowns)
    counts = [workload.relay_count for workload in MEMBERSHIP_WORKLOADS.values()]
    line = statistics.linear_regression(counts, [1e6 * values[name] for name in MEMBERSHIP_WORKLOADS])
    costs |= {"membership_change": line.intercept, "membership_node": line.slope}
    for name, cost in costs.items():
        print(f'{{"{name}", {float(f"{cost:.3g}"):.10g}}},')
    print(f"encoder_serial_fraction = {(PIPELINE_THREAD_COUNT / values['speedup'] - 1) / (PIPELINE_THREAD_COUNT - 1):.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["measure", "fit"])
    parser.add_argument("programs", type=lambda name: Path(name).resolve(), help="such as build/release/bin")
    parser.add_argument("files", type=Path, nargs="*", help="for fit: outputs of measure")
    arguments = parser.parse_args()
    if arguments.action == "measure":
        print(json.dumps(measure_nodes(arguments.programs)))
    elif runs := [json.loads(path.read_text()) for path in arguments.files]:
        print_costs(arguments.programs, {name: statistics.median(run[name] for run in runs) for name in runs[0]})
    else:
        parser.error("fit needs at least one output of measure")


if __name__ == "__main__":
    main()
