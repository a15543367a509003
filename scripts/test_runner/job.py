"""The unit of scheduling, and its result."""

import hashlib
import re
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
OUTPUT_DIRECTORY = REPOSITORY / "build/test-logs"


def get_job_directory(job_name: str) -> Path:
    """The hash separates names that differ only in replaced or truncated characters."""
    readable_name = re.sub(r"[^\w.-]+", "-", job_name)[:120]
    return OUTPUT_DIRECTORY / f"{readable_name}-{hashlib.sha256(job_name.encode()).hexdigest()[:6]}"


def get_report_path(job_name: str) -> Path:
    return get_job_directory(job_name) / "junit.xml"


@dataclass
class Job:
    name: str  # PART:DETAIL. The report has one row for each PART.
    suite: str  # The argument of run_tests.py that creates this job.
    command: list[str]
    environment: dict[str, str] = field(default_factory=dict)
    input_files: dict[str, str] = field(default_factory=dict)  # Written to the job's directory, by name.
    core_count: int = 1
    # Runs after all other jobs, on exclusive cores and in its own namespaces.
    is_real_time: bool = False
    # Runs whatever --only selects. If it fails, no real-time job starts.
    is_prerequisite: bool = False
    default_duration_s: float = 1  # Applies if durations.json lacks the name.
    # If set, the command must write a JUnit report with this many tests to get_report_path(name).
    test_count: int | None = None
    # Called once the command has succeeded.
    create_next_jobs: Callable[[], list["Job"]] | None = None

    def get_part(self) -> str:
        return self.name.partition(":")[0]

    def get_log_path(self) -> Path:
        return get_job_directory(self.name) / "output.log"


@dataclass
class Result:
    job: Job
    start_s: float = 0  # Since the start of the run.
    end_s: float = 0
    cpu_s: float = 0
    passed_count: int = 0
    failures: list[str] = field(default_factory=list)  # Failed tests, or the reason why the job failed.
    skips: list[str] = field(default_factory=list)
    next_jobs: list[Job] = field(default_factory=list)

    def get_duration_s(self) -> float:
        return self.end_s - self.start_s
