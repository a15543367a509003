"""What each suite builds and runs."""

import shlex
import subprocess
from collections.abc import Callable
from dataclasses import dataclass

from .frameworks import create_ctest_jobs, create_playwright_jobs, create_pytest_jobs
from .job import REPOSITORY, Job

SUITES = ["unit", "system", "web", "portability", "lint", "sanitizer"]
RELEASE_SUITES = SUITES[:-1]
# Debian's oneTBB is not instrumented, so TSan reports each of its hand-overs as a race. That excludes
# the modules formats, node, operator, replay, scenario, loadtest and simulator.
TSAN_MODULES = "archive audio backbone client codec encoder fusion relay rig runtime sdk transport".split()
TIDY_BYTES_PER_SECOND = 2000
# A heap on huge pages saves Clang 5 to 10% of its CPU time (journal/parallel-tests.md).
COMPILER_ENVIRONMENT = {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}


@dataclass
class Build:
    name: str
    suite: str
    # Sets the build's share of the cores, by its CPU time with an empty ccache. The release build's is
    # larger than that, because lint and the long simulations wait for it.
    weight: int
    script: str  # Uses $JOB_COUNT cores.
    create_next_jobs: Callable[[], list[Job]] = list


def format_build_script(preset: str, targets: list[str]) -> str:
    return (
        f"cmake --preset {preset} -DCMAKE_CXX_COMPILER_LAUNCHER=ccache && "
        f"cmake --build build/{preset} -j $JOB_COUNT --target {shlex.join(targets)} -- --quiet"
    )


def create_lint_jobs() -> list[Job]:
    sources = subprocess.check_output(["scripts/lint.sh", "--list-tidy-sources"], cwd=REPOSITORY, text=True)
    jobs = [Job("lint:all but clang-tidy", "lint", ["scripts/lint.sh", "--without-tidy"], default_duration_s=60)]
    for source in sources.splitlines():
        duration_s = 3 + (REPOSITORY / source).stat().st_size / TIDY_BYTES_PER_SECOND
        command = ["scripts/lint.sh", "--tidy", source]
        jobs.append(Job(f"lint:{source}", "lint", command, COMPILER_ENVIRONMENT, default_duration_s=duration_s))
    return jobs


def create_release_jobs(suite: str) -> list[Job]:
    match suite:
        case "unit":
            return create_ctest_jobs("unit", suite, "release")
        case "system":
            return create_pytest_jobs("system", suite, "tests/system", {})
        case "web":
            return create_playwright_jobs("web", suite)
        case "portability":
            command = ["build/release/bin/codec_test", "--gtest_filter=*SimdTargetTest.FixtureDecodes*"]
            simd_job = Job("portability:SIMD targets", suite, command)
            return [simd_job, *create_pytest_jobs("portability", suite, "tests/portability", {})]
        case "lint":
            return create_lint_jobs()
    raise ValueError(f"suite {suite} is not one of {RELEASE_SUITES}")


def create_fuzzer_jobs() -> list[Job]:
    options = ["-seed=1", "-runs=5000", "-max_total_time=10", "-verbosity=0", "-artifact_prefix=build/asan/"]
    fuzzers = sorted(path.stem for path in REPOSITORY.glob("tests/**/*_fuzzer.cpp"))
    return [Job(f"fuzzer:{name}", "sanitizer", [f"build/asan/bin/{name}", *options], default_duration_s=10) for name in fuzzers]


def create_asan_jobs() -> list[Job]:
    environment = {"VOXCAST_BUILD_DIRECTORY": "build/asan"}
    return [
        *create_ctest_jobs("asan", "sanitizer", "asan", lambda name: "Slow" not in name),
        *create_pytest_jobs("asan-system", "sanitizer", "tests/system/test_operation.py", environment),
        *create_fuzzer_jobs(),
    ]


def create_tsan_jobs() -> list[Job]:
    return create_ctest_jobs(
        "tsan", "sanitizer", "tsan", lambda name: "Slow" not in name and name.partition(".")[0] in TSAN_MODULES
    )


def list_builds(suites: list[str]) -> list[Build]:
    builds = []
    if release_suites := [suite for suite in RELEASE_SUITES if suite in suites]:

        def create_next_jobs() -> list[Job]:
            return [job for suite in release_suites for job in create_release_jobs(suite)]

        builds.append(Build("release", release_suites[0], 13, format_build_script("release", ["all"]), create_next_jobs))
    if "sanitizer" in suites:
        tsan_targets = ["voxcast", *(f"{module}_test" for module in TSAN_MODULES)]
        builds.append(Build("asan", "sanitizer", 10, format_build_script("asan", ["all"]), create_asan_jobs))
        builds.append(Build("tsan", "sanitizer", 6, format_build_script("tsan", tsan_targets), create_tsan_jobs))
    if "portability" in suites:
        for platform in ["windows", "arm64"]:
            script = f"scripts/build_viewer_dependencies.sh {platform} && {format_build_script(f'viewer-{platform}', ['all'])}"
            builds.append(Build(platform, "portability", 2, script))
    return builds


def create_initial_jobs(suites: list[str], core_count: int) -> list[Job]:
    """Returns the builds, which divide the cores among them and create the other jobs."""
    builds = list_builds(suites)
    total_weight = sum(build.weight for build in builds)
    jobs = []
    for build in builds:
        # Rounding the remainder, not each share, makes the shares add up to the core count.
        job_count = max(1, round(core_count * build.weight / total_weight))
        core_count, total_weight = core_count - job_count, total_weight - build.weight
        jobs.append(
            Job(
                f"build:{build.name}",
                build.suite,
                ["sh", "-c", build.script],
                {**COMPILER_ENVIRONMENT, "JOB_COUNT": str(job_count), "CMAKE_BUILD_PARALLEL_LEVEL": str(job_count)},
                core_count=job_count,
                is_prerequisite=True,
                default_duration_s=60 * build.weight,
                create_next_jobs=build.create_next_jobs,
            )
        )
    if "portability" in suites:
        environment = {"CMAKE_BUILD_PARALLEL_LEVEL": "1"}
        jobs.append(Job("portability:WebAssembly", "portability", ["scripts/check_portability.sh"], environment, default_duration_s=120))
    return jobs
