#!/usr/bin/env python3
"""Runs generated scenarios at the concert's size, with longer and wider faults than `voxcast simulate-random`."""

import argparse
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fault_cluster import PROGRAM
from scenario_generator import generate_scenario


def run_seed(arguments, seed):
    """Returns whether the run passed. Keeps the files of a run that did not."""
    path = arguments.output_directory / f"{seed}.toml"
    path.write_text(generate_scenario(seed))
    command = [PROGRAM, "simulate", path, "--coarse-content", "--threads=1", "--report", path.with_suffix(".json")]
    result = subprocess.run(command, capture_output=True, text=True)
    for suffix in [".html", ".json"] + [".toml"] * (result.returncode == 0):
        path.with_suffix(suffix).unlink(missing_ok=True)
    if result.returncode != 0:
        lines = [line.split() for line in result.stdout.splitlines() if "required" in line and not line.startswith("pass")]
        print(f"seed {seed}:", "; ".join(" ".join(line[2:]) for line in lines) or result.stderr.strip(), flush=True)
    return result.returncode == 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="receives the scenario files that fail")
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--count", type=int, default=100)
    parser.add_argument("--jobs", type=int, default=2)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        seeds = range(arguments.seed, arguments.seed + arguments.count)
        pass_count = sum(executor.map(lambda seed: run_seed(arguments, seed), seeds))
    print(f"{pass_count} of {arguments.count} scenarios passed")
    sys.exit(0 if pass_count == arguments.count else 1)


if __name__ == "__main__":
    main()
