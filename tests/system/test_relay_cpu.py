"""Runs the gate's scenarios of overloaded and stalled relays on real processes."""

import json
import subprocess
from pathlib import Path

import pytest
from local_cluster import PROGRAM

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios/regression"
# The scenarios need whole cores. The load generator's real-time threads get theirs on a busy machine too, so a run is
# valid even if other programs take most of a relay's. With autogroup scheduling (sched(7)), only the nice value of a
# session counts against other sessions. The nodes stay below the harness's threads, which have -10. Without the
# privilege, both steps only print a warning.
WITH_PRECEDENCE = ["sh", "-c", 'echo -20 > /proc/self/autogroup; exec nice -n -5 "$@"', "sh"]


def run_scenario(name: str, directory: Path) -> dict[str, float]:
    """Checks P1 and P2, and returns the metrics. Skips the test if the run is invalid."""
    report_path = directory / "report.json"
    command = [*WITH_PRECEDENCE, PROGRAM, "loadtest", SCENARIO_DIRECTORY / f"{name}.toml", "--report", report_path]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300, start_new_session=True)
    assert report_path.exists(), result.stderr
    report = json.loads(report_path.read_text())
    metrics = report["metrics"]
    assert (metrics["invalid_frame_count"], metrics["late_frame_count"], report["exited_nodes"]) == (0, 0, [])
    if not report["valid"]:
        pytest.skip(f"this machine cannot generate the load: {report['invalid_reasons']}")
    return metrics


def keeps_base_layers(metrics: dict[str, float]) -> bool:
    return metrics["evicted_viewer_count"] == 0 and metrics["base_layer_fps_min"] >= 15


@pytest.mark.cores(10)
@pytest.mark.parametrize("name", ["relay_loss_in_join_storm", "last_loaded_relay"])
def test_admitted_viewers_survive_the_loss_of_loaded_relays(name: str, tmp_path: Path) -> None:
    metrics = run_scenario(name, tmp_path)
    # How many are admitted depends on the machine's speed.
    assert metrics["admitted_fraction"] > 0.1
    assert keeps_base_layers(metrics), metrics
    assert metrics["recovery_max_ms"] <= 2000, metrics


@pytest.mark.cores(10)
@pytest.mark.parametrize("name", ["overload_in_join_storm", "stalled_loaded_relays"])
def test_admitted_viewers_keep_their_detail(name: str, tmp_path: Path) -> None:
    metrics = run_scenario(name, tmp_path)
    assert metrics["admitted_fraction"] > 0.1
    assert keeps_base_layers(metrics), metrics
    assert metrics["admitted_good_second_fraction"] > 0.5


@pytest.mark.cores(8)
def test_children_of_stalled_relays_keep_their_detail(tmp_path: Path) -> None:
    metrics = run_scenario("stalled_parents", tmp_path)
    assert metrics["admitted_fraction"] == 1
    assert keeps_base_layers(metrics), metrics
    assert metrics["good_second_fraction"] > 0.8
