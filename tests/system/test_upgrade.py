"""The data directories of earlier releases open, whole. releases/record_release.py recorded them."""

import subprocess
from pathlib import Path

import pytest

from local_cluster import read_json_lines, wait_until


@pytest.mark.parametrize("release", ["6c8a6fd", "d0219de"])
def test_opens_the_data_of_a_release(new_cluster, tmp_path, release):
    cluster = new_cluster
    cluster.directory.mkdir()
    subprocess.run(["tar", "-xf", Path(__file__).parent / f"releases/{release}.tar.xz"], cwd=cluster.directory, check=True)
    expected_frames = read_json_lines((cluster.directory / "frames.jsonl").read_text())
    assert len(expected_frames) > 30
    # By default, replay selects the latest show, which is the one that this test starts.
    selection = ["--stage", "main", "--at", expected_frames[0]["capture_time_us"], "--json"]
    for state in ["hold", "live"]:  # The second start reads what the first has migrated.
        cluster.start_nodes()
        assert cluster.run_command("stage", "list").stdout.split() == [state, "main"]
        frames = read_json_lines(wait_until(lambda: cluster.run_command("replay", "frames", *selection, check=False).stdout))
        for expected in expected_frames:
            assert any(expected.items() <= frame.items() for frame in frames), (expected, frames[0])
        cluster.run_command("stage", "live", "main")
        cluster.wait_until_playing()
        summary = read_json_lines(cluster.run_command("replay", "verify", *selection).stdout)[0]
        assert summary["frame_count"] >= len(expected_frames)
        cluster.stop_nodes()
    assert not list(cluster.directory.rglob("*.damaged-*"))
