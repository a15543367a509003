"""Runs `voxcast loadtest`. A busy machine may make a run invalid, so no test depends on its timing."""

import json
import os
import random
import signal
import subprocess
import time
from pathlib import Path

import pytest
from local_cluster import PROGRAM, wait_until

pytestmark = pytest.mark.cores(8)

FAULT_SCENARIO = Path(__file__).with_name("load_test_faults.toml")
BROWSER_SCENARIO = Path(__file__).with_name("load_test_browsers.toml")
SMALL_SCENARIO = """
name = "small"
duration_s = 5
criteria = [{ level = "required", source = "P5", metric = "freeze_max_ms", max = 1000 }]
%s
[scale.small]
rigs_per_stage = 2
points_per_frame = 10000
encoder_count = 1
relay_count = 1
archive_count = 0
viewer_count = 4
decoding_viewer_count = 4

[[cohorts]]
name = "viewers"
"""
RELAY_FAULT = 'events = [{ at_s = 3, kind = "%s", role = "relay", select = "all" }]'


def write_scenario(directory, events=""):
    path = directory / "scenario.toml"
    path.write_text(SMALL_SCENARIO % events)
    return path


def run_load_test(*arguments):
    return subprocess.run([PROGRAM, "loadtest", *arguments], capture_output=True, text=True, timeout=300)


def read_report(scenario, directory, *options):
    report_path = directory / "report.json"
    result = run_load_test(scenario, "--report", report_path, *options)
    assert report_path.exists(), result.stderr
    return result.returncode, json.loads(report_path.read_text())


def find_processes(text):
    return subprocess.run(["pgrep", "-f", text], capture_output=True, text=True).stdout.split()


def test_no_fault_causes_a_wrong_frame_or_loses_an_archived_one(tmp_path):
    _, report = read_report(FAULT_SCENARIO, tmp_path, "--output-directory", tmp_path / "run")
    metrics, diagnostics = report["metrics"], report["diagnostics"]
    assert [criterion["status"] for criterion in report["criteria"]] == ["pass"] * 4
    assert metrics["freeze_max_ms"] > 500, "the pause of every relay had no effect"
    for name in ["archive-1", "archive-2", "archive-3"]:
        start_count = (tmp_path / f"run/cluster/logs/{name}.log").read_text().count("listening on")
        assert start_count >= 2, f"the power loss had no effect on {name}"
    assert diagnostics["checksum_verified_frame_count"] > 0
    assert diagnostics["replayed_segment_count"] > 0
    assert metrics["encoder_request_ratio"] == 0


def test_failed_criterion_sets_the_exit_status(tmp_path):
    exit_status, report = read_report(write_scenario(tmp_path, RELAY_FAULT % "crash"), tmp_path)
    assert report["criteria"][0]["status"] != "pass"
    assert exit_status == (1 if report["valid"] else 3)


def test_node_that_exits_by_itself_fails_the_run(tmp_path):
    report_path = tmp_path / "report.json"
    command = [PROGRAM, "loadtest", write_scenario(tmp_path), "--report", report_path, "--output-directory", tmp_path / "run"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as harness:
        next(line for line in harness.stdout if "the timeline" in line)
        (process_id,) = find_processes(f"{tmp_path}/run.*--name control-1|--name control-1.*{tmp_path}/run.*toml")
        os.kill(int(process_id), signal.SIGKILL)
        harness.communicate(timeout=300)
    report = json.loads(report_path.read_text())
    assert report["exited_nodes"] == ["control-1"]
    assert harness.returncode == (1 if report["valid"] else 3)


def test_clock_step_reaches_the_certificate_check_of_a_viewer(tmp_path):
    ten_years_ms = 10 * 365 * 86_400_000
    events = f'events = [{{ at_s = 0, kind = "clock_step", fraction = 0.5, step_ms = {ten_years_ms} }}]'
    _, report = read_report(write_scenario(tmp_path, events), tmp_path)
    assert report["metrics"]["admitted_fraction"] == 0.5


def test_unknown_key_is_refused(tmp_path):
    result = run_load_test(write_scenario(tmp_path, "viewer_cuont = 3"))
    assert result.returncode == 2
    assert "viewer_cuont" in result.stderr


def test_output_directory_with_files_is_refused(tmp_path):
    result = run_load_test(write_scenario(tmp_path), "--output-directory", tmp_path)
    assert "is not empty" in result.stderr


def test_node_event_is_refused_for_an_existing_cluster(tmp_path):
    result = run_load_test(write_scenario(tmp_path, RELAY_FAULT % "crash"), "--cluster", tmp_path / "voxcast.toml")
    assert "--external-faults" in result.stderr


def test_killed_harness_leaves_nothing_behind(tmp_path):
    temporary_directory = tmp_path / "temporary"
    temporary_directory.mkdir()
    command = [PROGRAM, "loadtest", write_scenario(tmp_path, RELAY_FAULT % "power_loss")]
    with subprocess.Popen(command, env={**os.environ, "TMPDIR": str(temporary_directory)}) as harness:
        wait_until(lambda: find_processes(f"data-dir={temporary_directory}"))
        harness.kill()
    wait_until(lambda: not find_processes(str(temporary_directory)) and not os.listdir(temporary_directory))


@pytest.mark.parametrize("rig_part_count", [1, 2])
def test_parts_on_an_existing_cluster_merge_into_one_report(tmp_path, new_cluster, rig_part_count):
    ports = iter(range(random.randint(2000, 20000), 32768))
    configuration = '[stages.stage-1]\ninitial_state = "live"\n'
    names = ["control-1", "control-2", "control-3", "encoder-1", "relay-1", "rig-1", "rig-2"]
    roles = {name: name.partition("-")[0] for name in names}
    for name, role in roles.items():
        configuration += f'[nodes.{name}]\nrole = "{role}"\nlisten = "{new_cluster.host}:{next(ports)}"\n'
        if role == "control":
            configuration += f'peer_listen = "{new_cluster.host}:{next(ports)}"\n'
        elif role == "rig":
            configuration += 'stage = "stage-1"\nimages = "camera"\n'
    new_cluster.directory.mkdir()
    new_cluster.config_path.write_text(configuration)
    new_cluster.run_command("init", "--directory", new_cluster.directory)
    for name, role in roles.items():
        if role != "rig":
            new_cluster.start_command(role, "--name", name)
    new_cluster.get_process_id("relay-1")

    scenario = write_scenario(tmp_path)
    directories = [tmp_path / "part-0", tmp_path / "part-1"]
    options = ["--cluster", new_cluster.config_path, "--part-count", 2, "--start-at", time.time() + 15]
    options += ["--rig-part-count", rig_part_count]
    parts = [
        new_cluster.start_command("loadtest", scenario, *options, "--part-index", index, "--output-directory", path)
        for index, path in enumerate(directories)
    ]
    if rig_part_count == 2:
        directories.append(tmp_path / "rigs-1")
        rig_options = ["--rig-part-index", 1, "--output-directory", directories[2]]
        parts.append(new_cluster.start_command("loadtest", scenario, *options, *rig_options))
    assert [part.wait(120) for part in parts] == [0] * len(directories)
    if rig_part_count == 2:
        assert "have 1 rigs, expected 2" in run_load_test(scenario, "--merge", *directories[:2]).stderr

    assert "expected viewer_count 4" in run_load_test(scenario, "--merge", directories[0]).stderr
    _, report = read_report(scenario, tmp_path, "--merge", *directories)
    assert report["metrics"]["admitted_fraction"] == 1
    assert report["metrics"]["invalid_frame_count"] == 0
    assert report["diagnostics"]["checksum_verified_frame_count"] > 0
    assert report["time_table"]["roles"]["load_generator"]["process_count"] == len(directories)
    assert report["time_table"]["cohort_phases"]["viewers"]["total"]["mean_ms"] > 0
    assert report["diagnostics"]["cpu_cores_harness"] > 0
    assert report["metrics"]["geometry_error_p50_mm"] < 35


@pytest.mark.parametrize("transport", ["srtp", "websocket"])
def test_scores_a_real_browser_behind_its_link(tmp_path, transport):
    if subprocess.run(["unshare", "--map-root-user", "--net", "ip", "tuntap", "add", "mode", "tun"]).returncode != 0:
        pytest.skip("network namespaces or TUN devices are unavailable")
    _, report = read_report(BROWSER_SCENARIO, tmp_path, "--browser-transport", transport)
    assert [criterion["status"] for criterion in report["criteria"]] == ["pass"] * 3
    assert report["diagnostics"]["checksum_verified_frame_count"] > 0
    assert (report["diagnostics"]["browser_udp_fraction"] > 0) == (transport == "srtp")
