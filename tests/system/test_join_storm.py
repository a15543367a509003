"""Runs a relay's loss in a join storm on real processes."""

import json
import subprocess
from pathlib import Path

import pytest
from local_cluster import PROGRAM

SCENARIO = Path(__file__).parents[2] / "scenarios/regression/relay_loss_in_join_storm.toml"


@pytest.mark.cores(10)
def test_admitted_viewers_survive_a_relay_loss_in_a_join_storm(tmp_path):
    report_path = tmp_path / "report.json"
    result = subprocess.run([PROGRAM, "loadtest", SCENARIO, "--report", report_path], capture_output=True, text=True, timeout=300)
    assert report_path.exists(), result.stderr
    report = json.loads(report_path.read_text())
    metrics = report["metrics"]
    assert (metrics["invalid_frame_count"], metrics["late_frame_count"], report["exited_nodes"]) == (0, 0, [])
    if not report["valid"]:
        pytest.skip(f"this machine cannot generate the load: {report['invalid_reasons']}")
    # How many are admitted depends on the machine's speed.
    assert metrics["admitted_fraction"] > 0.1
    assert metrics["evicted_viewer_count"] == 0
    assert metrics["recovery_max_ms"] <= 2000
    assert metrics["base_layer_fps_min"] >= 15
