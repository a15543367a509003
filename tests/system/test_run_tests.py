"""The test runner, scripts/run_tests.py, with small commands in place of builds and tests."""

import itertools
import os
import subprocess
import sys
import time

import pytest

from local_cluster import REPOSITORY

sys.path.insert(0, str(REPOSITORY / "scripts"))
from test_runner import job as job_module
from test_runner import report
from test_runner.executor import Executor, can_create_namespaces
from test_runner.frameworks import create_ctest_jobs, create_pytest_jobs
from test_runner.job import Job, Result, get_report_path
from test_runner.scheduler import Scheduler
from test_runner.suites import SUITES, create_initial_jobs

pytestmark = pytest.mark.cores(1)
CORES = sorted(os.sched_getaffinity(0))


@pytest.fixture(autouse=True)
def output_directory(tmp_path, monkeypatch):
    for module in [job_module, report]:
        monkeypatch.setattr(module, "OUTPUT_DIRECTORY", tmp_path / "logs")
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    monkeypatch.setattr(os, "sync", lambda: None)  # It would delay the other tests' writes.


def create_job(name, script="true", **fields):
    return Job(name, "unit", ["sh", "-c", script], **fields)


def schedule_jobs(jobs, core_count, failing_name=None, **options):
    """Returns (result, cores) for each job, in the order of starting. No command runs."""
    counter, cores_by_name = itertools.count(), {}

    def run_job(job, cores):
        result = Result(job, start_s=next(counter), failures=["failed"] * (job.name == failing_name))
        cores_by_name[job.name] = set(cores)
        time.sleep(0.01)
        result.next_jobs = job.create_next_jobs() if job.create_next_jobs else []
        result.end_s = next(counter)
        return result

    results = Scheduler(list(range(core_count)), run_job, **{"durations": {}, **options}).run_jobs(jobs)
    return [(result, cores_by_name[result.job.name]) for result in sorted(results, key=lambda result: result.start_s)]


def run_jobs(jobs):
    return list(Scheduler(CORES, Executor(has_namespaces=False).run_job, {}).run_jobs(jobs))


@pytest.mark.parametrize("core_count", [1, 2, 6, 32])
def test_real_time_jobs_have_exclusive_cores_and_start_after_all_others(core_count):
    tests = [create_job(f"test-{index}", is_real_time=True, core_count=2 ** (index % 4)) for index in range(20)]
    build = create_job("build", is_prerequisite=True, create_next_jobs=lambda: [*tests, create_job("lint")])
    runs = schedule_jobs([build, create_job("simulation")], core_count)
    assert len(runs) == 23
    for (first, first_cores), (second, second_cores) in itertools.combinations(runs, 2):
        assert second.job.is_real_time or not first.job.is_real_time
        if second.job.is_real_time:
            assert len(second_cores) == min(second.job.core_count, core_count)
            assert first.end_s < second.start_s or first_cores.isdisjoint(second_cores)


def test_longest_job_starts_first():
    jobs = [create_job("short"), create_job("unrecorded", default_duration_s=5), create_job("long")]
    runs = schedule_jobs(jobs, 1, durations={"long": 9, "short": 2})
    assert [result.job.name for result, _ in runs] == ["long", "unrecorded", "short"]


@pytest.mark.parametrize("failing_name, expected_count", [("build", 2), ("lint", 3)])
def test_only_a_failed_prerequisite_cancels_real_time_jobs(failing_name, expected_count):
    jobs = [create_job("build", is_prerequisite=True), create_job("lint"), create_job("test", is_real_time=True)]
    assert len(schedule_jobs(jobs, 4, failing_name)) == expected_count


def test_real_time_jobs_use_every_core_without_namespaces():
    jobs = [create_job(name, is_real_time=True) for name in "ab"]
    assert [len(cores) for _, cores in schedule_jobs(jobs, 8, is_real_time_serial=True)] == [8, 8]


def test_builds_divide_the_cores():
    for core_count in [16, 32, 64]:
        builds = [job for job in create_initial_jobs(SUITES, core_count) if job.is_prerequisite]
        assert sum(job.core_count for job in builds) == core_count
    assert {job.core_count for job in create_initial_jobs(SUITES, 2)} == {1}


def test_report_shows_the_log_of_a_failed_command(capsys):
    report.print_report(run_jobs([create_job("lint:a.cpp", "echo unused $((6 * 7)); exit 3")]), [])
    output = capsys.readouterr().out
    assert "unused 42" in output and "FAILED lint:a.cpp: exit status 3" in output
    assert output.endswith("0 passed, 1 failed, 0 skipped\n")


def test_missing_report_or_test_is_a_failure():
    script = f"""echo '<testsuite><testcase name="a"/></testsuite>' >{get_report_path("short")}"""
    results = run_jobs([create_job("missing", test_count=1), create_job("short", script, test_count=2)])
    failures = {result.job.name: result.failures for result in results}
    assert "unreadable" in failures["missing"][0]
    assert failures["short"] == ["the JUnit report has 1 tests, expected 2"]


def test_hanging_job_fails():
    executor = Executor(has_namespaces=False, real_time_timeout_s=0.2)
    assert executor.run_job(create_job("hang", "sleep 600", is_real_time=True), CORES).failures == ["timeout after 0.2 s"]


def test_isolated_job_has_its_own_network_and_leaves_no_process(tmp_path):
    if not can_create_namespaces():
        pytest.skip("namespaces are unavailable")
    job = create_job("daemon", f"readlink /proc/self/ns/net; setsid sh -c 'sleep 600; : {tmp_path}' &", is_real_time=True)
    assert Executor(has_namespaces=True).run_job(job, CORES).failures == []
    namespace = job.get_log_path().read_text().splitlines()[1]
    assert namespace.startswith("net:") and namespace != os.readlink("/proc/self/ns/net")
    assert subprocess.run(["pgrep", "-f", f": {tmp_path}"]).returncode == 1


def test_pytest_files_are_divided_by_shared_fixture(tmp_path, monkeypatch):
    (tmp_path / "test_example.py").write_text(
        "import pytest\n"
        "@pytest.fixture(scope='module')\n"
        "def shared(): return []\n"
        "def test_first(shared): shared.append(1)\n"
        "def test_second(shared): assert shared == [1]\n"
        "@pytest.mark.cores(8)\n"
        "def test_fails(tmp_path): assert False\n"
        "def test_skips(): pytest.skip('no data')\n"
    )
    monkeypatch.setattr("test_runner.executor.REPOSITORY", tmp_path)
    monkeypatch.setattr("test_runner.frameworks.PYTEST", [sys.executable, "-m", "pytest"])
    results = run_jobs(create_pytest_jobs("system", "system", ".", {"PYTHONPATH": str(REPOSITORY)}))
    assert report.count_outcomes(results) == (2, 1, 1)
    assert {result.job.name: result.job.core_count for result in results[1:]} == {
        "system:test_example.py": 4,
        "system:test_example.py::test_fails": 8,
        "system:test_example.py::test_skips": 4,
    }


def test_ctest_runs_each_test_once(tmp_path, monkeypatch):
    (tmp_path / "CMakePresets.json").write_text((REPOSITORY / "CMakePresets.json").read_text())
    (tmp_path / "build/release").mkdir(parents=True)
    (tmp_path / "build/release/CTestTestfile.cmake").write_text(
        'add_test(core.A.HasSeed sh -c "test $RC_PARAMS = seed=1")\n'
        "add_test(simulator.B.Fails false)\n"
        "add_test(core.A.Skips false)\n"
        "set_tests_properties(core.A.Skips PROPERTIES SKIP_RETURN_CODE 1)\n"
        "add_test(core.A.SlowIsMissing /no/such/program)\n"
        "foreach(index RANGE 1 20)\n add_test(codec.C.Case${index} true)\nendforeach()\n"
    )
    for module in ["executor", "frameworks"]:
        monkeypatch.setattr(f"test_runner.{module}.REPOSITORY", tmp_path)
    results = run_jobs(create_ctest_jobs("unit", "unit", "release"))
    outcomes = {result.job.name: (result.job.is_real_time, result.passed_count, bool(result.failures)) for result in results[1:]}
    assert outcomes == {
        "unit:core.A": (True, 1, False),
        "unit:simulator.B.Fails": (False, 0, True),
        "unit:core.A.SlowIsMissing": (True, 0, True),
        "unit:codec.C": (False, 16, False),
        "unit:codec.C+16": (False, 4, False),
    }
