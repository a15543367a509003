"""The recorded durations of jobs. They only order the jobs: a missing or old entry costs time, never a test."""

import json
from pathlib import Path

from .job import Result

DURATIONS_PATH = Path(__file__).with_name("durations.json")
MIN_RECORDED_ERROR_S = 10  # A job whose default duration is closer than this needs no entry.


def read_durations() -> dict[str, float]:
    return json.loads(DURATIONS_PATH.read_text())


def record_durations(results: list[Result], is_complete_run: bool) -> None:
    durations = {} if is_complete_run else read_durations()
    for result in results:
        job = result.job
        # A build's duration depends on the compiler cache.
        if job.is_prerequisite or result.failures:
            continue
        duration_s = result.get_duration_s() if job.is_real_time else result.cpu_s
        durations.pop(job.name, None)
        if abs(duration_s - job.default_duration_s) >= MIN_RECORDED_ERROR_S:
            durations[job.name] = round(duration_s)
    DURATIONS_PATH.write_text(json.dumps(durations, indent=0, sort_keys=True) + "\n")
