"""Runs one job, and reads its result."""

import contextlib
import os
import shlex
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path
from xml.etree import ElementTree

from .job import REPOSITORY, Job, Result, get_job_directory, get_report_path

ISOLATION_SCRIPT = str(Path(__file__).with_name("isolate.sh"))
REAL_TIME_JOB_TIMEOUT_S = 1800


def can_create_namespaces() -> bool:
    return subprocess.run([ISOLATION_SCRIPT, "true"]).returncode == 0


def read_test_report(result: Result) -> None:
    """Adds the outcomes in the job's JUnit report to result."""
    try:
        tests = list(ElementTree.parse(get_report_path(result.job.name)).iter("testcase"))
    except (OSError, ElementTree.ParseError) as error:
        result.failures.append(f"the JUnit report is unreadable: {error}")
        return
    for test in tests:
        name = test.attrib["name"].partition("  # ")[0]  # GoogleTest appends a parameter's value.
        if test.find("failure") is not None or test.find("error") is not None:
            result.failures.append(name)
        elif (skip := test.find("skipped")) is not None or test.get("status") == "disabled":
            reason = "disabled" if skip is None else skip.get("message", "")
            # CTest's message names only its mechanism; GoogleTest prints the reason.
            reason = test.findtext("system-out", "").partition(": Skipped\n")[2].partition("\n")[0] or reason
            result.skips.append(f"{name}: {reason}")
        else:
            result.passed_count += 1
    if len(tests) != result.job.test_count and not result.failures:
        result.failures.append(f"the JUnit report has {len(tests)} tests, expected {result.job.test_count}")


class Executor:
    def __init__(self, has_namespaces: bool, real_time_timeout_s: float = REAL_TIME_JOB_TIMEOUT_S) -> None:
        self._has_namespaces = has_namespaces
        self._real_time_timeout_s = real_time_timeout_s
        self._start_time = time.monotonic()
        self._lock = threading.Lock()
        self._processes: set[subprocess.Popen[bytes]] = set()
        self._is_stopped = False

    def run_job(self, job: Job, cores: list[int]) -> Result:
        """Thread-safe. The job's TMPDIR is kept if it fails and has left files there."""
        directory = get_job_directory(job.name)
        directory.mkdir(parents=True)
        for name, text in job.input_files.items():
            (directory / name).write_text(text)
        temporary_directory = Path(tempfile.mkdtemp(prefix="voxcast-"))
        temporary_directory.chmod(0o755)  # The package test runs a cluster there as another user.

        result = Result(job, start_s=time.monotonic() - self._start_time)
        exit_status, result.cpu_s = self._run_command(job, cores, temporary_directory)
        result.end_s = time.monotonic() - self._start_time
        if job.is_real_time and result.get_duration_s() >= self._real_time_timeout_s:
            result.failures.append(f"timeout after {self._real_time_timeout_s} s")
        elif job.test_count is not None:
            read_test_report(result)
        if exit_status != 0 and not result.failures:
            result.failures.append(f"exit status {exit_status}")
        if job.create_next_jobs and not result.failures:
            try:
                result.next_jobs = job.create_next_jobs()
            except Exception as error:
                result.failures.append(f"creating the next jobs raised {error!r}")

        if result.failures and not self._is_stopped and any(temporary_directory.iterdir()):
            with job.get_log_path().open("a") as log:
                log.write(f"\nThe job's temporary files are in {temporary_directory}\n")
        else:
            shutil.rmtree(temporary_directory, ignore_errors=True)
        return result

    def kill_jobs(self) -> None:
        with self._lock:
            self._is_stopped = True
            for process in self._processes:
                # Ninja starts each command in a process group of its own, and forwards only this signal.
                signal_process_group(process, signal.SIGTERM)
        deadline = time.monotonic() + 2
        while self._processes and time.monotonic() < deadline:
            time.sleep(0.05)
        with self._lock:
            for process in self._processes:
                signal_process_group(process, signal.SIGKILL)

    def _run_command(self, job: Job, cores: list[int], temporary_directory: Path) -> tuple[int, float]:
        """Returns the exit status and the CPU time in seconds."""
        isolation = [ISOLATION_SCRIPT] if job.is_real_time and self._has_namespaces else []
        command = ["taskset", "--cpu-list", ",".join(map(str, cores)), *isolation, *job.command]
        with job.get_log_path().open("w") as log, self._lock:
            if self._is_stopped:
                return -signal.SIGTERM, 0
            print(shlex.join(command), file=log, flush=True)
            process = subprocess.Popen(
                command,
                cwd=REPOSITORY,
                env={**os.environ, **job.environment, "TMPDIR": str(temporary_directory)},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                process_group=0,
            )
            self._processes.add(process)
        timer = threading.Timer(self._real_time_timeout_s, signal_process_group, [process, signal.SIGKILL])
        if job.is_real_time:
            timer.start()
        # Until it is reaped, the process keeps the id of its group from being reused.
        os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
        timer.cancel()
        with self._lock:
            signal_process_group(process, signal.SIGKILL)
            self._processes.remove(process)
        _, wait_status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(wait_status)
        return process.returncode, usage.ru_utime + usage.ru_stime


def signal_process_group(leader: subprocess.Popen[bytes], signal_number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(leader.pid, signal_number)
