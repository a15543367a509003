"""Viewers and relays far from the stage. The simulator's tests cover wrong clocks."""

import json
import re
import subprocess

import pytest
from local_cluster import PROGRAM, wait_until

DISTANT_SCENARIO = """
name = "distant"
duration_s = 8
time_service_error_ms = %s
criteria = [{ level = "required", source = "P2", metric = "late_frame_count", max = 0 }]
regions = [
  { name = "near", backbone_delay_ms = 1, relay_fraction = 0.34, viewer_fraction = 0 },
  { name = "far", backbone_delay_ms = 200, relay_fraction = 0.66, viewer_fraction = 1 },
]

[scale.small]
rigs_per_stage = 2
points_per_frame = 10000
encoder_count = 1
relay_count = 3
archive_count = 0
viewer_count = 4
decoding_viewer_count = 1

[[cohorts]]
name = "viewers"
"""


@pytest.mark.cores(8)
@pytest.mark.parametrize(("error_ms", "admitted_fraction"), [("2", 1), ("inf", 0)])
def test_distant_viewers_are_admitted_only_with_a_time_service(tmp_path, error_ms, admitted_fraction):
    (tmp_path / "scenario.toml").write_text(DISTANT_SCENARIO % error_ms)
    command = [PROGRAM, "loadtest", tmp_path / "scenario.toml", "--report", tmp_path / "report.json"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert (tmp_path / "report.json").exists(), result.stderr
    metrics = json.loads((tmp_path / "report.json").read_text())["metrics"]
    assert metrics["admitted_fraction"] == admitted_fraction
    assert metrics["late_frame_count"] == 0


def test_status_shows_whether_each_time_service_is_in_use(new_cluster):
    cluster = new_cluster
    cluster.start_nodes("--rigs", 1, "--points", 5000, "--encoders", 1, "--relays", 2, "--archives", 0)
    cluster.stop_nodes()
    config = cluster.config_path.read_text()

    def list_states():
        return {node.get("time_service") for node in cluster.get_status()["nodes"] if node["role"] != "control"}

    def check_states(settings, expected_state):
        text = re.sub(r"(?m)^(time_service|clock_name).*\n", "", config)
        for name in ["rig-1", "encoder-1", "relay-1", "relay-2"]:
            text = text.replace(f"[nodes.{name}]\n", f"[nodes.{name}]\n{settings.format(name=name)}\n")
        cluster.config_path.write_text(text)
        cluster.start_nodes()
        cluster.wait_until_playing()
        wait_until(lambda: list_states() == {expected_state})
        assert expected_state in cluster.run_command("status").stdout
        cluster.stop_nodes()

    check_states("time_service = 'none'", "absent")
    check_states("time_service_error_ms = 2", "unconfirmed")  # The nodes share this machine's clock.
    check_states("time_service_error_ms = 2\nclock_name = '{name}'", "in_use")
