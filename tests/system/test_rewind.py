"""Pausing, seeking and static exports. scenarios/regression/rewind_faults.toml covers failures under load."""

import os
import signal
import time
from pathlib import Path

from api_viewer import BEFORE_LIVE, FROM_START, ApiViewer, DisplayedFrame
from local_cluster import SMALL_SCENE, LocalCluster, read_json_lines, wait_until


def connect_viewer(cluster: LocalCluster, ticket: str | None = None) -> ApiViewer:
    return ApiViewer(cluster, cluster.get_node("relay-1")["address"], ticket)


def wait_for_recording(cluster: LocalCluster, duration_s: float) -> None:
    wait_until(lambda: cluster.watch_stage("--from", 0, duration_s=0.3)["recorded_duration_s"] >= duration_s)


def list_capture_times(frames: list[DisplayedFrame]) -> list[int]:
    return [frame.capture_time_us for frame in frames]


def test_watch_rewinds_with_sound_and_refuses_a_bad_position(cluster: LocalCluster) -> None:
    wait_for_recording(cluster, 6)
    output = cluster.run_command("watch", "--rewind", 3600, "--duration", 3.5, "--json").stdout
    *reports, summary = read_json_lines(output)
    assert not any(report["is_live"] for report in reports)
    assert summary["position_s"] < 5 and summary["frame_count"] > 0 and summary["decode_error_count"] == 0
    assert summary["played_audio_packet_count"] > 0
    archived = read_json_lines(cluster.run_command("replay", "frames", "--duration", 6, "--json").stdout)
    assert summary["capture_time_us"] in [frame["capture_time_us"] for frame in archived]

    for option, value, message in [("--from", 9000, "beyond the show's duration"), ("--rewind", -1, "--rewind")]:
        result = cluster.run_command("watch", option, value, check=False)
        assert result.returncode != 0 and message in result.stderr


def test_c_api_pauses_seeks_and_returns_to_live(cluster: LocalCluster) -> None:
    wait_for_recording(cluster, 6)
    with connect_viewer(cluster) as viewer:
        viewer.play_until(lambda: viewer.frames and viewer.get_timeline().duration_us > 0)
        timeline = viewer.get_timeline()
        assert timeline.is_live and timeline.can_rewind and not timeline.is_delay_offered
        assert viewer.seek(FROM_START, -1) != 0 and viewer.seek(2, 0) != 0

        viewer.call("set_paused", 1)
        viewer.play_until(lambda: viewer.get_state() == "paused")
        viewer.play_for(0.5)
        pause_time_us = viewer.frames[-1].capture_time_us
        assert not viewer.get_timeline().is_live and not viewer.play_for(1)

        viewer.seek(FROM_START, 2)
        frame = viewer.play_until_frame(lambda _: True)
        assert 1e6 < frame.capture_time_us - timeline.start_time_us < 2.5e6
        viewer.play_for(1)
        assert viewer.get_state() == "paused" and not viewer.play_for(0.5)

        paused_time_us = viewer.frames[-1].capture_time_us
        viewer.call("set_paused", 0)
        times = list_capture_times(viewer.play_for(1.5))
        assert times == sorted(set(times)) and 0 < times[0] - paused_time_us < 0.5e6

        viewer.call("go_live")
        viewer.play_until_frame(lambda time_us: time_us > pause_time_us + 4e6)
        assert viewer.get_timeline().is_live and viewer.get_state() == "playing"


def test_static_export_and_vxc_file_play_without_a_cluster(cluster: LocalCluster, tmp_path: Path) -> None:
    wait_for_recording(cluster, 6)
    selection = ["replay", "export", "--from", 2, "--duration", 2, "--allow-gaps"]
    cluster.run_command(*selection, "--web", "-o", tmp_path / "site")
    cluster.run_command(*selection, "-o", tmp_path / "clip.vxc")
    result = cluster.run_command(*selection, "--web", "-o", tmp_path / "site", check=False)
    assert result.returncode != 0 and "new or empty directory" in result.stderr

    options = ["--json", "--config", tmp_path / "missing.toml"]
    outputs = [cluster.run_command("watch", tmp_path / name, *options).stdout for name in ["site", "clip.vxc"]]
    summaries = [read_json_lines(output)[-1] for output in outputs]
    for summary in summaries:
        assert summary["state"] == "ended" and summary["layer_count"] > 1 and summary["decode_error_count"] == 0
    assert summaries[0]["capture_time_us"] == summaries[1]["capture_time_us"]

    (tmp_path / "cut.vxc").write_bytes((tmp_path / "clip.vxc").read_bytes()[:-100])
    for path in [tmp_path / "cut.vxc", tmp_path / "missing.vxc", tmp_path]:
        result = cluster.run_command("watch", path, check=False)
        assert result.returncode != 0 and str(path) in result.stderr


def test_seats_and_revocations_apply_to_a_time_shifted_viewer(cluster: LocalCluster) -> None:
    wait_for_recording(cluster, 4)
    ticket = cluster.run_command("ticket", "--stage", "main", "--id", "late-fan").stdout
    with connect_viewer(cluster, ticket) as first:
        first.seek(FROM_START, 0)
        first.play_until(lambda: first.get_state() == "playing" and not first.get_timeline().is_live)
        with connect_viewer(cluster, ticket) as second:
            second.seek(FROM_START, 0)
            first.play_until(lambda: second.poll_frame() or first.get_state() == "denied")
            first.play_for(0.5)
            assert not first.play_for(0.5)
            cluster.run_command("ticket", "revoke", "late-fan")
            second.play_until(lambda: second.get_state() == "denied")


def test_holds_are_skipped_a_relay_may_fail_and_a_deleted_show_is_gone(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.start_nodes(*SMALL_SCENE, "--relays", 2)
    wait_for_recording(cluster, 2)
    cluster.run_command("stage", "hold", "main")
    hold_start_us = time.time() * 1e6
    time.sleep(3)
    hold_end_us = time.time() * 1e6
    cluster.run_command("stage", "live", "main")
    time.sleep(2)
    cluster.run_command("stage", "ended", "main")

    with connect_viewer(cluster) as viewer:
        viewer.seek(BEFORE_LIVE, 3600)
        viewer.play_until(lambda: viewer.get_state() == "playing" and viewer.get_status().relay)
        first_relay = viewer.get_status().relay
        process_id = cluster.get_process_id(first_relay.decode())
        os.kill(process_id, signal.SIGSTOP)
        try:
            viewer.play_until(lambda: viewer.get_state() == "ended" and viewer.get_status().relay != first_relay)
        finally:
            os.kill(process_id, signal.SIGCONT)
        times = list_capture_times(viewer.frames)
        assert times == sorted(set(times)) and times[0] < hold_start_us and times[-1] > hold_end_us + 1e6
        assert not [time_us for time_us in times if hold_start_us < time_us < hold_end_us]

    show = read_json_lines(cluster.run_command("replay", "list", "--json").stdout)[0]["shows"][0]
    cluster.run_command("replay", "delete", "--stage", "main", "--show", show["show"])
    result = cluster.run_command("watch", "--from", 0, check=False)
    assert result.returncode != 0 and "no recorded show" in result.stderr


def test_a_stage_without_the_key_refuses_to_rewind(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.run_command("init", "--directory", cluster.directory, "--host", cluster.host, "--rigs", 0, "--relays", 1)
    assert "rewind = false" in cluster.config_path.read_text()
    cluster.start_nodes()
    result = cluster.run_command("watch", "--rewind", 5, check=False)
    assert result.returncode != 0 and "key rewind is not true" in result.stderr


def test_rig_loops_a_vxc_file(cluster: LocalCluster, new_cluster: LocalCluster, tmp_path: Path) -> None:
    wait_for_recording(cluster, 4)
    cluster.run_command("replay", "export", "--from", 2, "--duration", 2, "--allow-gaps", "-o", tmp_path / "clip.vxc")
    new_cluster.start_nodes("--recording", tmp_path / "clip.vxc", "--encoders", 1, "--relays", 1, "--archives", 0)
    wait_until(lambda: new_cluster.wait_until_playing()["point_count"] > 5000)
