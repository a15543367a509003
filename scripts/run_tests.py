#!/usr/bin/python3
"""Builds and runs the tests and linters in parallel. See "Tests" in docs/architecture.md."""

import argparse
import os
import re
import shutil
import signal
import sys

from test_runner.durations import read_durations, record_durations
from test_runner.executor import Executor, can_create_namespaces
from test_runner.job import OUTPUT_DIRECTORY, Result
from test_runner.report import print_progress, print_report
from test_runner.scheduler import Scheduler
from test_runner.suites import SUITES, create_initial_jobs


def parse_arguments(available_core_count: int) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suites", nargs="*", metavar="SUITE", help=f"{', '.join(SUITES)}; default: all")
    parser.add_argument("--only", default="", metavar="REGEX", help="run only the jobs whose names match, and the builds")
    parser.add_argument("--core-count", type=int, default=available_core_count, help="default: the CPU affinity's")
    parser.add_argument("--record-durations", action="store_true", help="update the durations that order the jobs")
    arguments = parser.parse_args()
    if unknown_suites := set(arguments.suites) - set(SUITES):
        parser.error(f"unknown suite {', '.join(sorted(unknown_suites))}; expected {', '.join(SUITES)}")
    if arguments.core_count < 1:
        parser.error(f"--core-count {arguments.core_count} must be at least 1")
    try:
        arguments.only = re.compile(arguments.only)
    except re.error as error:
        parser.error(f"--only {arguments.only!r} is not a regular expression: {error}")
    return arguments


def main() -> int:
    cores = sorted(os.sched_getaffinity(0))
    arguments = parse_arguments(len(cores))
    cores = cores[: arguments.core_count]
    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    shutil.rmtree(OUTPUT_DIRECTORY, ignore_errors=True)
    print(f"Running on {len(cores)} cores; logs are in {OUTPUT_DIRECTORY}")
    has_namespaces = can_create_namespaces()
    if not has_namespaces:
        print("Namespaces are unavailable, so real-time tests run one at a time")

    executor = Executor(has_namespaces)
    scheduler = Scheduler(
        cores,
        executor.run_job,
        durations=read_durations(),
        is_selected=lambda job: job.is_prerequisite or bool(arguments.only.search(job.name)),
        is_real_time_serial=not has_namespaces,
    )
    results: list[Result] = []
    try:
        for result in scheduler.run_jobs(create_initial_jobs(arguments.suites or SUITES, len(cores))):
            results.append(result)
            print_progress(result)
    except KeyboardInterrupt:
        print("Interrupted")
        return 130
    finally:
        executor.kill_jobs()
        print_report(results, scheduler.list_pending_jobs())

    if arguments.record_durations:
        record_durations(results, is_complete_run=not arguments.suites and not arguments.only.pattern)
    if any(result.failures for result in results):
        return 1
    if all(result.job.is_prerequisite for result in results):
        print(f"No job matches --only {arguments.only.pattern!r}", file=sys.stderr)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
