"""Checks the time table on real processes."""

import http.client
import json
import re
import subprocess

import pytest
from local_cluster import wait_until
from test_loadtest import read_report, write_scenario
from test_operation import request_route


def test_time_table_shows_each_injected_delay_in_its_phase(tmp_path):
    conditions = """
    capture.sensor_latency_ms = 10
    events = [{ at_s = 0, kind = "rig_delay", rig_count = 2, delay_ms = 30 }]
    regions = [{ name = "far", backbone_delay_ms = 40, relay_fraction = 1, viewer_fraction = 1 }]
    """
    scenario = write_scenario(tmp_path, conditions)
    scenario.write_text(scenario.read_text() + "link = { rtt_ms = 50 }\ndecoder_slowdown = 4\n")
    _, report = read_report(scenario, tmp_path)
    table = report["time_table"]
    phases = table["phases"]
    # A busy machine only lengthens a phase. The tolerance is for the clocks' errors.
    for name, min_ms in {"sensors": 40, "backbone": 40, "access_link": 25}.items():
        assert phases[name]["p50_ms"] >= min_ms - 8, phases
    for name in ["fusion", "base_layer", "playout_margin", "decoding", "refresh"]:
        assert phases[name]["mean_ms"] > 0, phases
    total = phases.pop("total")
    assert sum(phase["mean_ms"] for phase in phases.values()) == pytest.approx(total["mean_ms"], abs=0.1)
    assert total["p50_ms"] <= report["metrics"]["frame_age_p99_ms"] + 8
    assert table["relay_arrivals"]["all"]["p50_ms"] >= 32
    assert set(table["roles"]) == {"control", "encoder", "load_generator", "relay", "rig"}
    assert table["roles"]["encoder"]["cores"]["computing"] > 0
    assert table["roles"]["control"]["process_count"] == 3


def test_dashboard_server_exports_the_phases_of_a_native_viewer(cluster):
    address, access_token = re.search(r"Dashboard +http://(\S+)/#token=(\w+)", cluster.banner).groups()
    cluster.start_command("watch", "--duration", 60)

    def fetch_metrics_with_samples():
        connection = http.client.HTTPConnection(address, timeout=30)
        connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {access_token}"})
        metrics = connection.getresponse().read().decode()
        return re.search(r"voxcast_frame_phase_seconds_count\S+ [1-9]", metrics) and metrics

    metrics = wait_until(fetch_metrics_with_samples)
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
    samples = re.findall(r'voxcast_frame_phase_seconds_sum{phase="(\w+)",stage="main"} (\S+)', metrics)
    sums = {phase: float(value) for phase, value in samples}
    assert sums["fusion"] > 0 and sums["decoding"] > 0
    total = sums.pop("total")
    assert sum(sums.values()) == pytest.approx(total)


def test_only_an_operator_reads_the_timings_of_a_node(cluster):
    address = cluster.get_node("encoder-1")["address"]
    frames = wait_until(lambda: json.loads(request_route(cluster, address, "/timings")[1])["frames"])
    assert 0 < frames[0]["match_age"] <= frames[0]["layer_ages"][0]
    for certificate_name in [None, "relay-1"]:
        assert request_route(cluster, address, "/timings", certificate_name)[0] == 403
