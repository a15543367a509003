"""The data directories of earlier releases open, whole. releases/record_release.py recorded them."""

import hashlib
import json
import shutil
import subprocess
from pathlib import Path

import pytest

from local_cluster import read_json_lines, wait_until


def unpack_release(cluster, release):
    cluster.directory.mkdir()
    subprocess.run(["tar", "-xf", Path(__file__).parent / f"releases/{release}.tar.xz"], cwd=cluster.directory, check=True)
    # The cluster gets new keys. With the release's certificate authority as a second one, the stored signatures stay valid.
    if (release_authority := cluster.directory / "ca.crt").exists():
        cluster.run_command("init", "--directory", cluster.directory)
        authorities = cluster.credentials / "ca.crt"
        authorities.write_text(authorities.read_text() + release_authority.read_text())


@pytest.mark.parametrize("release", ["6c8a6fd", "d0219de", "d6630fb3"])
def test_opens_the_data_of_a_release(new_cluster, tmp_path, release):
    cluster = new_cluster
    unpack_release(cluster, release)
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


@pytest.mark.parametrize("has_etcd", [True, False])
def test_keeps_the_shows_and_the_revocation_of_release_0_2_0(new_cluster, tmp_path, has_etcd):
    cluster = new_cluster
    unpack_release(cluster, "d6630fb3")
    expected = json.loads((cluster.directory / "expected.json").read_text())
    first_summary, second_summary = (show["summary"] for show in expected["shows"])
    assert first_summary["supplemented_second_count"] > 0
    assert first_summary["off_air_frame_count"] > 0 and second_summary["off_air_frame_count"] > 0
    if not has_etcd:
        for directory in cluster.directory.glob("data/control-*"):
            shutil.rmtree(directory)
    cluster.start_nodes()

    path = tmp_path / "show.vxc"
    for show in expected["shows"]:
        options = ["--stage", "main", "--show", show["show"], "--include-supplements", "-o", path, "--json"]
        summary = json.loads(wait_until(lambda: cluster.run_command("replay", "export", *options, check=False).stdout))
        assert summary["off_air_frame_count"] > 0
        for key in ["frame_count", "audio_packet_count", "supplemented_second_count", "gaps"]:
            assert summary[key] == show["summary"][key], key
        assert hashlib.sha256(path.read_bytes()).hexdigest() == show["sha256"]
        options.remove("--include-supplements")
        default_summary = json.loads(cluster.run_command("replay", "export", *options).stdout)
        assert all(default_summary[key] == summary[key] for key in ["frame_count", "audio_packet_count"])
    # What the rig captures on hold from now on is a third show, unless the release's file is under five minutes old.
    shows = json.loads(cluster.run_command("replay", "list", "--json").stdout)["shows"]
    assert [show["show"] for show in shows[:2]] == [show["show"] for show in expected["shows"]]

    assert cluster.run_command("stage", "list").stdout.split() == ["hold", "main"]
    cluster.run_command("stage", "live", "main")
    cluster.wait_until_playing()
    ticket = cluster.run_command("ticket", "--stage", "main", "--id", expected["revoked_ticket_id"]).stdout.strip()
    assert cluster.watch_stage("--stage", "main", "--ticket", ticket, duration_s=10)["refusal_cause"] == "ticket_revoked"
