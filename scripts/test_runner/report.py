"""The output of a run."""

import re
import shlex

from .job import OUTPUT_DIRECTORY, Job, Result

MIN_PRINTED_DURATION_S = 30
MAX_LOG_LINE_COUNT = 150
LONGEST_JOB_COUNT = 10


def format_time(seconds: float) -> str:
    minutes, seconds = divmod(round(seconds), 60)
    return f"{minutes}:{seconds:02}"


def print_progress(result: Result) -> None:
    prefix = f"[{format_time(result.end_s):>6}]"
    if result.failures:
        print(f"{prefix} FAILED {result.job.name}; see {result.job.get_log_path()}")
    elif result.job.is_prerequisite or result.get_duration_s() >= MIN_PRINTED_DURATION_S:
        print(f"{prefix} {result.job.name} took {format_time(result.get_duration_s())}")


def print_log(job: Job) -> None:
    lines = job.get_log_path().read_text(errors="replace").splitlines()
    print(f"\n===== {job.name}: {job.get_log_path()} =====")
    if len(lines) > 2 * MAX_LOG_LINE_COUNT:
        omission = f"[{len(lines) - 2 * MAX_LOG_LINE_COUNT} lines omitted]"
        lines[MAX_LOG_LINE_COUNT:-MAX_LOG_LINE_COUNT] = [omission]
    print("\n".join(lines))


def print_durations(results: list[Result]) -> None:
    print("\nLongest jobs")
    for result in sorted(results, key=Result.get_duration_s, reverse=True)[:LONGEST_JOB_COUNT]:
        print(f"{format_time(result.get_duration_s()):>7}  {result.job.name}")

    parts: dict[str, list[Result]] = {}
    for result in sorted(results, key=lambda result: result.start_s):
        parts.setdefault(result.job.get_part(), []).append(result)
    row_format = "{:<18}" + "{:>9}" * 9
    print("\n" + row_format.format("Part", "Jobs", "Start", "End", "Job time", "CPU time", "Longest", "Passed", "Failed", "Skipped"))
    for part, members in [*parts.items(), ("total", results)]:
        times_s = [
            min(result.start_s for result in members),
            max(result.end_s for result in members),
            sum(result.get_duration_s() for result in members),
            sum(result.cpu_s for result in members),
            max(result.get_duration_s() for result in members),
        ]
        print(row_format.format(part, len(members), *map(format_time, times_s), *count_outcomes(members)))


def count_outcomes(results: list[Result]) -> tuple[int, int, int]:
    """Returns the passed, failed and skipped counts. A job without a JUnit report counts only if it fails."""
    return (
        sum(result.passed_count for result in results),
        sum(len(result.failures) for result in results),
        sum(len(result.skips) for result in results),
    )


def write_job_table(results: list[Result]) -> None:
    rows = [f"{result.start_s:.1f}\t{result.end_s:.1f}\t{result.cpu_s:.1f}\t{result.job.name}\n" for result in results]
    (OUTPUT_DIRECTORY / "jobs.tsv").write_text("".join(["start_s\tend_s\tcpu_s\tname\n", *rows]))


def print_report(results: list[Result], pending_jobs: list[Job]) -> None:
    failed_results = [result for result in results if result.failures]
    print()
    for result in results:
        for skip in result.skips:
            print(f"SKIPPED {result.job.get_part()}:{skip}")
    for result in failed_results:
        print_log(result.job)
    if results:
        write_job_table(results)
        print_durations(results)
    print()
    for result in failed_results:
        job = result.job
        rerun_command = ["scripts/run_tests.py", job.suite, "--only", f"^{re.escape(job.name)}$"]
        print(f"FAILED {job.name}: {'; '.join(result.failures)}")
        print(f"  log: {job.get_log_path()}\n  rerun: {shlex.join(rerun_command[: 2 if job.is_prerequisite else 4])}")
    if pending_jobs:
        print(f"{len(pending_jobs)} jobs did not run")
    print("{} passed, {} failed, {} skipped".format(*count_outcomes(results)))
