"""Checks the time table on real processes."""

import pytest
from test_loadtest import read_report, write_scenario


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
