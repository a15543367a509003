"""Asks CTest, pytest and Playwright for their tests, and divides those into jobs."""

import json
import re
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from .job import REPOSITORY, Job, get_job_directory, get_report_path

CLUSTER_CORE_COUNT = 4  # A pytest test changes it with @pytest.mark.cores(N).
UNIT_TEST_CORE_COUNT = 2
DEFAULT_CLUSTER_DURATION_S = 30
DEFAULT_LONG_TEST_DURATION_S = 10
MAX_UNIT_TESTS_PER_JOB = 16
# The modules and long suites that never read the real clock. Every other unit test is a real-time job.
UNTIMED_TEST_PATTERN = re.compile(
    r"(backbone|calibration|codec|delivery|protocol|relay|scenario|scene|simulator)\."
    r"|archive\.(ArchiveService|Seeds/ArchiveFaultTest|SpoolTest)\b"
    r"|client\.(IsIdle/SourceSearchTest|LoadRankingTest|Phases/FailoverTest|SearchTest|TransportFallbackTest)\b"
    r"|cluster\.(TimebaseTest|Topology)\b"
    r"|rig\.FrameMatcher"
)
PYTEST = ["/usr/bin/python3", "-m", "pytest", "-p", "no:cacheprovider", f"--rootdir={REPOSITORY}"]
PLAYWRIGHT = ["npm", "--prefix", "web", "test", "--"]


def get_listing_path(part: str) -> Path:
    return get_job_directory(f"list:{part}") / "tests.json"


def create_listing_job(
    part: str, suite: str, command: list[str], environment: dict[str, str], divide_tests: Callable[[Any], list[Job]]
) -> Job:
    """command writes JSON to get_listing_path(part), which divide_tests receives."""

    def create_test_jobs() -> list[Job]:
        jobs = divide_tests(json.loads(get_listing_path(part).read_text()))
        if not jobs:
            raise RuntimeError(f"{get_listing_path(part)} has no test for {part}")
        return jobs

    return Job(f"list:{part}", suite, command, environment, is_prerequisite=True, create_next_jobs=create_test_jobs)


def is_long_test(name: str) -> bool:
    return "Slow" in name or name.startswith("simulator.")


def create_ctest_jobs(part: str, suite: str, preset: str, is_included: Callable[[str], Any] = bool) -> list[Job]:
    """One job for each long test, and one for each batch of the other tests of a GoogleTest suite."""
    # Concurrent CTest processes need separate directories, and --preset overrides --test-dir.
    settings = json.loads((REPOSITORY / "CMakePresets.json").read_text())["testPresets"][0]
    input_files = {"CTestTestfile.cmake": f'subdirs("{REPOSITORY}/build/{preset}")\n'}

    def create_job(group: str, test_numbers: list[int]) -> Job:
        name = f"{part}:{group}"
        command = ["ctest", "--test-dir", str(get_job_directory(name)), "--output-on-failure", "--no-tests=error"]
        command += ["--timeout", str(settings["execution"]["timeout"]), "--output-junit", str(get_report_path(name))]
        command += ["--tests-information", ",".join(map(str, [0, 0, 1, *test_numbers]))]
        is_real_time = not UNTIMED_TEST_PATTERN.match(group)
        return Job(
            name,
            suite,
            command,
            {**settings["environment"], "CTEST_PARALLEL_LEVEL": "1"},
            input_files,
            core_count=UNIT_TEST_CORE_COUNT if is_real_time else 1,
            is_real_time=is_real_time,
            default_duration_s=DEFAULT_LONG_TEST_DURATION_S if is_long_test(group) else len(test_numbers) / 10,
            test_count=len(test_numbers),
        )

    def divide_tests(listing: Any) -> list[Job]:
        groups = defaultdict(list)
        for number, test in enumerate(listing["tests"], 1):
            if is_included(test["name"]):
                name = test["name"].partition(" ")[0]  # A parameter's value may follow.
                groups[name if is_long_test(name) else ".".join(name.split(".")[:2])].append(number)
        return [
            create_job(f"{group}+{start}" if start else group, test_numbers[start : start + MAX_UNIT_TESTS_PER_JOB])
            for group, test_numbers in groups.items()
            for start in range(0, len(test_numbers), MAX_UNIT_TESTS_PER_JOB)
        ]

    command = ["sh", "-c", 'ctest --preset "$0" --show-only=json-v1 >"$1"', preset, str(get_listing_path(part))]
    return [create_listing_job(part, suite, command, {}, divide_tests)]


def create_pytest_jobs(part: str, suite: str, path: str, environment: dict[str, str]) -> list[Job]:
    """One job for the tests of a file that share a fixture, and one for each other test."""

    def create_job(group: str, tests: list[dict[str, Any]]) -> Job:
        name = f"{part}:{group}"
        return Job(
            name,
            suite,
            [*PYTEST, "-rs", f"--junitxml={get_report_path(name)}", *(test["id"] for test in tests)],
            environment,
            core_count=max(test["core_count"] or CLUSTER_CORE_COUNT for test in tests),
            is_real_time=True,
            default_duration_s=DEFAULT_CLUSTER_DURATION_S * len(tests),
            test_count=len(tests),
        )

    def divide_tests(listing: Any) -> list[Job]:
        groups = defaultdict(list)
        for test in listing:
            short_id = re.sub(r"^tests/\w+/", "", test["id"])
            groups[short_id.partition("::")[0] if test["uses_shared_fixture"] else short_id].append(test)
        return [create_job(group, tests) for group, tests in groups.items()]

    command = [*PYTEST, "--collect-only", "-q", "-p", "scripts.test_runner.pytest_listing"]
    command += [f"--listing-path={get_listing_path(part)}", path]
    return [create_listing_job(part, suite, command, environment, divide_tests)]


def list_playwright_tests(test_suite: dict[str, Any]) -> Iterator[dict[str, Any]]:
    yield from test_suite.get("specs", [])
    for child in test_suite.get("suites", []):
        yield from list_playwright_tests(child)


def create_playwright_jobs(part: str, suite: str) -> list[Job]:
    """One job for each file, since its tests share a cluster."""

    def create_job(path: Path, test_count: int) -> Job:
        name = f"{part}:{path.relative_to(REPOSITORY / 'web/tests')}"
        output_option = f"--output={get_job_directory(name) / 'attachments'}"
        return Job(
            name,
            suite,
            [*PLAYWRIGHT, "--reporter=list,junit", output_option, f"{re.escape(str(path))}$"],
            {"PLAYWRIGHT_JUNIT_OUTPUT_FILE": str(get_report_path(name))},
            core_count=CLUSTER_CORE_COUNT,
            is_real_time=True,
            default_duration_s=DEFAULT_CLUSTER_DURATION_S * test_count,
            test_count=test_count,
        )

    def divide_tests(listing: Any) -> list[Job]:
        root = Path(listing["config"]["rootDir"])
        test_counts = {root / file["file"]: len(list(list_playwright_tests(file))) for file in listing["suites"]}
        return [create_job(path, test_count) for path, test_count in test_counts.items()]

    environment = {"PLAYWRIGHT_JSON_OUTPUT_FILE": str(get_listing_path(part))}
    return [create_listing_job(part, suite, [*PLAYWRIGHT, "--list", "--reporter=json"], environment, divide_tests)]
