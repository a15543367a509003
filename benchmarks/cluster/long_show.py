#!/usr/bin/env python3
"""Runs a long scenario on real processes, and shows whether memory, descriptors and frame age stay level.

`run` adds two `voxcast watch` processes to the load test, one live and one from the show's start, and samples all processes.
`summarize` prints the table of a run, which may still be in progress.
"""

import argparse
import contextlib
import itertools
import json
import os
import statistics
import subprocess
import time
import tomllib
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

SAMPLE_INTERVAL_S = 10
COLUMN_COUNT = 6
VIEWER_OPTIONS = {"watch-live": [], "watch-rewind": ["--from", "0"]}


def list_descendants(process_id: int) -> list[int]:
    children = []
    for path in Path(f"/proc/{process_id}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            children += map(int, path.read_text().split())
    return children + [descendant for child in children for descendant in list_descendants(child)]


def get_node_name(process_id: int) -> str | None:
    arguments = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")
    if "--name" in arguments:
        return arguments[arguments.index("--name") + 1]
    return next((argument.replace("--name=control", "etcd") for argument in arguments if argument.startswith("--name=")), None)


def sample_process(process_id: int) -> dict[str, float]:
    status = dict(line.split(":", 1) for line in Path(f"/proc/{process_id}/status").read_text().splitlines())
    return {
        "pid": process_id,
        "resident_mib": round(int(status["VmRSS"].split()[0]) / 1024, 1),
        "descriptor_count": len(os.listdir(f"/proc/{process_id}/fd")),
        "thread_count": int(status["Threads"]),
    }


def read_cpu_ticks() -> tuple[int, int]:
    """Returns the stolen and the total ticks of the CPUs that this process may use."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = [list(map(int, line.split()[1:9])) for line in Path("/proc/stat").read_text().splitlines() if line.split()[0] in names]
    return sum(row[7] for row in rows), sum(map(sum, rows))


def run_show(arguments: argparse.Namespace) -> None:
    directory: Path = arguments.directory.resolve()
    directory.mkdir(parents=True)
    config_options = ["--config", directory / "output/cluster/voxcast.toml"]

    def start_process(name: str, *options: object) -> subprocess.Popen[bytes]:
        with (directory / f"{name}.log").open("w") as log:
            return subprocess.Popen([arguments.program, *map(str, options)], stdout=log, stderr=subprocess.STDOUT)

    def has_logged(text: str) -> bool:
        return load_test.poll() is not None or text in (directory / "loadtest.log").read_text()

    output_options = ["--output-directory", directory / "output", "--report", directory / "report.json", "--seconds-csv", directory / "seconds.csv"]
    load_test = start_process("loadtest", "loadtest", arguments.scenario, *output_options)
    while not has_logged("the timeline of"):
        time.sleep(0.5)
    start_time_s = time.monotonic()
    time.sleep(SAMPLE_INTERVAL_S)
    ticket = subprocess.check_output([arguments.program, "ticket", *config_options, "--stage", "stage-1", "--seats", "2"], text=True).strip()
    # The advertised addresses are the harness's proxies, which carry only the traffic between nodes.
    nodes = tomllib.loads(config_options[1].read_text())["nodes"].values()
    watch_options = [*config_options, "--ticket", ticket, "--json", *(f"--relay={node['listen']}" for node in nodes if node["role"] == "relay")]
    viewers = {name: start_process(name, "watch", *watch_options, *options) for name, options in VIEWER_OPTIONS.items()}
    with (directory / "samples.jsonl").open("w") as file:
        while not has_logged("scoring"):
            processes = {}
            for name, process_id in [("loadtest", load_test.pid), *((name, viewer.pid) for name, viewer in viewers.items())]:
                with contextlib.suppress(OSError, KeyError):
                    processes[name] = sample_process(process_id)
            for process_id in list_descendants(load_test.pid):
                with contextlib.suppress(OSError, KeyError):
                    if name := get_node_name(process_id):
                        processes[name] = sample_process(process_id)
            sample = {"time_s": round(time.monotonic() - start_time_s), "cpu_ticks": read_cpu_ticks(), "processes": processes}
            print(json.dumps(sample), file=file, flush=True)
            time.sleep(SAMPLE_INTERVAL_S)
    for viewer in viewers.values():
        viewer.terminate()
        viewer.wait()
    load_test.wait()
    summarize_show(arguments)


def read_json_lines(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines() if line.startswith("{") and line.endswith("}")]


def summarize_show(arguments: argparse.Namespace) -> None:
    samples = read_json_lines(arguments.directory / "samples.jsonl")
    interval_s = 60 * max(1, round(samples[-1]["time_s"] / COLUMN_COUNT / 60))

    def print_row(label: str, points: Iterable[tuple[float, Any]], format_cell: Callable[[list[Any]], str]) -> None:
        columns = defaultdict(list)
        for time_s, value in points:
            columns[min(int(time_s // interval_s), COLUMN_COUNT - 1)].append(value)
        print(f"| {label} |", *(f"{format_cell(columns[index]) if columns[index] else ''} |" for index in range(COLUMN_COUNT)))

    def format_process(values: list[dict[str, float]]) -> str:
        return "; ".join(f"{max(value[key] for value in values):.0f}" for key in ["resident_mib", "descriptor_count", "thread_count"])

    print("| Peak MiB; descriptors; threads, until minute |", *(f"{(index + 1) * interval_s // 60} |" for index in range(COLUMN_COUNT)))
    print("|---" * (COLUMN_COUNT + 1) + "|")
    for name in sorted({name for sample in samples for name in sample["processes"]}):
        points = [(sample["time_s"], sample["processes"][name]) for sample in samples if name in sample["processes"]]
        restart_count = len({value["pid"] for _, value in points}) - 1
        print_row(name + (f", {restart_count} restarts" if restart_count else ""), points, format_process)
    ticks = [(sample["time_s"], sample["cpu_ticks"]) for sample in samples]
    print_row("Stolen CPU time", ticks, lambda values: f"{(values[-1][0] - values[0][0]) / max(1, values[-1][1] - values[0][1]):.0%}")
    for name in VIEWER_OPTIONS:
        lines = [line for line in read_json_lines(arguments.directory / f"{name}.log") if "is_summary" not in line]
        seconds = list(zip(itertools.accumulate(line["duration_s"] for line in lines), lines))
        print_row(f"{name}: seconds with 27 frames", seconds, lambda lines: f"{statistics.mean(line['frame_count'] >= 27 for line in lines):.1%}")
        ages = [(time_s, line["age_mean_ms"]) for time_s, line in seconds if line["frame_count"] > 0 and line["is_live"]]
        if ages:
            print_row(f"{name}: median age, ms", ages, lambda values: f"{statistics.median(values):.0f}")
    log_lines = (arguments.directory / "loadtest.log").read_text().splitlines()
    print("", *(line for line in log_lines if line.startswith(("pass", "fail", "invalid")) or "good seconds" in line), sep="\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["run", "summarize"])
    parser.add_argument("directory", type=Path, help="for the samples, logs and report; `run` creates it")
    parser.add_argument("--program", default="voxcast")
    parser.add_argument("--scenario", type=Path, default=Path(__file__).with_suffix(".toml"))
    arguments = parser.parse_args()
    (run_show if arguments.command == "run" else summarize_show)(arguments)


if __name__ == "__main__":
    main()
