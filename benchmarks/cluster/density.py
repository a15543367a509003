#!/usr/bin/env python3
"""Runs `voxcast loadtest`, and prints the relays' CPU time beside the picture and the bad seconds.

See docs/performance/cluster.md. Unknown options are passed to `voxcast loadtest`.
"""

import argparse
import csv
import json
import os
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

WINDOW_DURATION_S = 4
STEAL_FIELD_INDEX = 8  # In the first line of /proc/stat.


def read_steal_time_s() -> float:
    return int(Path("/proc/stat").read_text().split()[STEAL_FIELD_INDEX]) / os.sysconf("SC_CLK_TCK")


def describe_seconds(rows: list[dict[str, str]]) -> str:
    rate_mbps = sum(float(row["received_mbps"] or 0) for row in rows) / len(rows)
    verdict_counts = Counter(row["verdict"].split("_")[0] for row in rows if row["verdict"] != "good")
    percentages = ((verdict, round(100 * count / len(rows), 1)) for verdict, count in verdict_counts.most_common())
    return f"{rate_mbps:.1f} Mbit/s" + "".join(f" {verdict} {value}%" for verdict, value in percentages if value)


def print_seconds(seconds_path: Path) -> None:
    windows: dict[int, list[dict[str, str]]] = defaultdict(list)
    cohorts: dict[str, list[dict[str, str]]] = defaultdict(list)
    with seconds_path.open() as seconds_file:
        for row in csv.DictReader(seconds_file):
            windows[int(float(row["start_s"]) // WINDOW_DURATION_S)].append(row)
            cohorts[row["cohort"]].append(row)
    for index, rows in sorted(windows.items()):
        relay_second_counts = Counter(row["relay"] for row in rows if row["relay"])
        busiest_viewer_count = max(relay_second_counts.values(), default=0) // WINDOW_DURATION_S
        print(f"{index * WINDOW_DURATION_S} s: max {busiest_viewer_count}/relay {describe_seconds(rows)}")
    for name, rows in cohorts.items():
        print(f"{name}: {describe_seconds(rows)}")


def print_report(report: dict[str, Any]) -> None:
    for name, metrics in report["cohorts"].items():
        print(f"{name}: {metrics['geometry_error_p50_mm']:.2f} mm {metrics['luma_psnr_p50_db']:.2f} dB")
    diagnostics, metrics = report["diagnostics"], report["metrics"]
    required = [criterion for criterion in report["criteria"] if criterion["level"] == "required"]
    failures = [criterion["metric"] for criterion in required if criterion["status"] != "pass"]
    print(f"valid: {report['valid']} ({diagnostics['viewer_scheduling_delay_p99_ms']} ms); failed: {failures}")
    print(f"good seconds: {metrics['good_second_fraction']:.2%}")
    print(f"complete frames: {metrics['archived_complete_fraction']:.1%}")
    print("cores:", *(f"{role} {diagnostics[f'cpu_cores_{role}']:.2f}" for role in ("encoder", "harness", "relay")))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("voxcast", help="path of the program")
    arguments, loadtest_arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        report_path, seconds_path = Path(directory, "report.json"), Path(directory, "seconds.csv")
        start_steal_time_s = read_steal_time_s()
        outputs = [f"--report={report_path}", f"--seconds-csv={seconds_path}"]
        command = [arguments.voxcast, "loadtest", *loadtest_arguments, *outputs]
        exit_status = subprocess.call(command, stdout=subprocess.DEVNULL)
        if report_path.exists():
            print_seconds(seconds_path)
            print(f"steal: {read_steal_time_s() - start_steal_time_s:.0f} s")
            print_report(json.loads(report_path.read_text()))
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
