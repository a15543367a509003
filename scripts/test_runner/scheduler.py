"""One pool of cores for all jobs."""

import os
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait

from .job import Job, Result


class Scheduler:
    """Starts the longest job first, and real-time jobs only once all others have ended."""

    def __init__(
        self,
        cores: list[int],
        run_job: Callable[[Job, list[int]], Result],
        durations: dict[str, float],
        is_selected: Callable[[Job], bool] = lambda job: True,
        is_real_time_serial: bool = False,
    ) -> None:
        self._cores = cores
        self._run_job = run_job
        self._durations = durations
        self._is_selected = is_selected
        self._is_real_time_serial = is_real_time_serial
        self._free_cores = list(cores)
        self._pending_jobs: list[Job] = []
        self._reserved_cores: dict[Future[Result], list[int]] = {}
        self._has_real_time_started = False
        self._has_prerequisite_failed = False

    def list_pending_jobs(self) -> list[Job]:
        return self._pending_jobs

    def run_jobs(self, jobs: list[Job]) -> Iterator[Result]:
        """Yields the result of each job, and of each job that it creates, in the order of completion."""
        threads = ThreadPoolExecutor(len(self._cores))
        self._add_jobs(jobs)
        while True:
            while self._pending_jobs and self._can_start(self._pending_jobs[0]):
                self._start_job(self._pending_jobs.pop(0), threads)
            if not self._reserved_cores:
                return
            for future in wait(self._reserved_cores, return_when=FIRST_COMPLETED).done:
                self._free_cores = sorted(self._free_cores + self._reserved_cores.pop(future))
                result = future.result()
                self._has_prerequisite_failed |= result.job.is_prerequisite and bool(result.failures)
                self._add_jobs(result.next_jobs)
                yield result

    def _add_jobs(self, jobs: list[Job]) -> None:
        def get_priority(job: Job) -> tuple[bool, bool, float]:
            duration_s = self._durations.get(job.name, job.default_duration_s)
            return job.is_real_time, not job.is_prerequisite, -duration_s

        if jobs:
            self._pending_jobs = sorted([*self._pending_jobs, *filter(self._is_selected, jobs)], key=get_priority)

    def _count_cores(self, job: Job) -> int:
        if job.is_real_time and self._is_real_time_serial:
            return len(self._cores)
        return min(job.core_count, len(self._cores))

    def _can_start(self, job: Job) -> bool:
        is_first_real_time_job = job.is_real_time and not self._has_real_time_started
        if is_first_real_time_job and (self._reserved_cores or self._has_prerequisite_failed):
            return False
        return self._count_cores(job) <= len(self._free_cores)

    def _start_job(self, job: Job, threads: ThreadPoolExecutor) -> None:
        if job.is_real_time and not self._has_real_time_started:
            self._has_real_time_started = True
            os.sync()  # Otherwise a test's fsync waits for the write-back of the builds.
        core_count = self._count_cores(job)
        reserved_cores, self._free_cores = self._free_cores[:core_count], self._free_cores[core_count:]
        # Other jobs may run on any core, so that they use the idle time of a build that is linking.
        future = threads.submit(self._run_job, job, reserved_cores if job.is_real_time else self._cores)
        self._reserved_cores[future] = reserved_cores
