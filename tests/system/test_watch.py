import contextlib
import ctypes
import os
import signal
import socket
import time

import pytest

from local_cluster import SMALL_SCENE, read_json_lines, wait_until


def test_saves_the_displayed_frame(cluster, tmp_path):
    summary = cluster.wait_until_playing("--png", tmp_path / "frame.png", "--ply", tmp_path / "frame.ply")
    assert (tmp_path / "frame.png").read_bytes().startswith(b"\x89PNG")
    assert f"element vertex {summary['point_count']}\n".encode() in (tmp_path / "frame.ply").read_bytes()
    assert summary["decode_error_count"] == 0


def test_plays_over_websocket_with_a_ticket_file_from_a_windows_editor(cluster, tmp_path):
    ticket = (cluster.credentials / "demo.ticket").read_text()
    (tmp_path / "ticket.txt").write_text(ticket + "\n", encoding="utf-8-sig", newline="\r\n")
    summary = cluster.wait_until_playing("--transport", "websocket", "--ticket-file", tmp_path / "ticket.txt")
    assert summary["transport"] == "websocket"


def test_decodes_on_the_requested_threads(cluster):
    def count_threads(decode_thread_count):
        # The limit makes the decoder upsample, which even a frame of one slice does on several threads.
        options = ["--bandwidth-limit", "0.6", "--decode-threads", str(decode_thread_count)]
        watch = cluster.start_command("watch", "--json", *options)
        try:
            wait_until(lambda: read_json_lines(watch.stdout.readline())[0]["frame_count"] > 0, interval_s=0)
            for _ in range(2):
                assert read_json_lines(watch.stdout.readline())[0]["decode_error_count"] == 0
                yield len(os.listdir(f"/proc/{watch.pid}/task"))
        finally:
            watch.kill()

    serial_count = min(count_threads(1))
    wait_until(lambda: max(count_threads(2)) == serial_count + 1)
    result = cluster.run_command("watch", "--decode-threads", "9", check=False)
    assert result.returncode != 0 and "--decode-threads" in result.stderr


def test_a_distant_head_pose_gets_fewer_layers_and_an_invalid_one_is_refused(cluster):
    def count_layers(*options):
        return cluster.wait_until_playing(*options)["layer_count"]

    wait_until(lambda: count_layers("--position", "0", "1.6", "200") < count_layers("--position", "0", "1.6", "2"))
    result = cluster.run_command("watch", "--position", "0", "1.6", "0", check=False)
    assert result.returncode != 0 and "--look-at" in result.stderr


def test_prints_a_summary_after_ctrl_c(cluster):
    watch = cluster.start_command("watch", "--json")
    wait_until(lambda: read_json_lines(watch.stdout.readline())[0]["frame_count"] > 0)
    watch.send_signal(signal.SIGINT)
    assert read_json_lines(watch.stdout.read())[-1]["is_summary"]
    assert watch.wait(30) == 0


def test_the_decode_time_includes_the_wait_for_the_decode_thread(cluster):
    ptrace_seize, ptrace_interrupt, ptrace_detach, wait_for_threads = 0x4206, 0x4207, 17, 0x40000000
    ptrace = ctypes.CDLL(None).ptrace
    watch = cluster.start_command("watch", "--json")

    def read_report():
        return read_json_lines(watch.stdout.readline())[0]

    wait_until(lambda: read_report()["frame_count"] > 0, interval_s=0)
    cluster.run_command("stage", "hold", "main")
    try:
        wait_until(lambda: read_report()["state"] == "off_air", interval_s=0)
        # The idle decode thread, which starts just before the network thread, gets no CPU for one short show.
        thread_id = int(os.listdir(f"/proc/{watch.pid}/task")[-2])
        if ptrace(ptrace_seize, thread_id, None, None) != 0:
            pytest.skip("ptrace is not permitted")
        ptrace(ptrace_interrupt, thread_id, None, None)
        os.waitpid(thread_id, wait_for_threads)
        try:
            cluster.run_command("stage", "live", "main")
            time.sleep(2)
            cluster.run_command("stage", "hold", "main")
            time.sleep(1)  # The other frames expire.
        finally:
            ptrace(ptrace_detach, thread_id, None, None)
        wait_until(lambda: read_report()["decode_ms"] > 500, timeout_s=5, interval_s=0)
    finally:
        watch.kill()
        cluster.run_command("stage", "live", "main")


def test_names_an_unknown_stage(cluster):
    result = cluster.run_command("watch", "--stage", "attic", check=False)
    assert result.returncode == 1 and 'stage "attic" does not exist' in result.stderr


def test_says_how_to_start_without_a_cluster(new_cluster):
    result = new_cluster.run_command("watch", check=False)
    assert result.returncode == 1 and "voxcast up" in result.stderr


@pytest.mark.parametrize("transport", ["udp", "websocket"])
def test_joins_by_a_name_whose_first_addresses_do_not_answer(cluster, transport, tmp_path, monkeypatch):
    host, port = cluster.get_node("relay-1")["address"].split(":")
    silent_hosts = [f"127.62.{os.getpid() % 256}.{index}" for index in range(1, 4)]
    (tmp_path / "hosts").write_text("".join(f"{address} show.test\n" for address in [*silent_hosts, host]))
    monkeypatch.setitem(cluster.environment, "LD_PRELOAD", "libnss_wrapper.so")
    monkeypatch.setitem(cluster.environment, "NSS_WRAPPER_HOSTS", str(tmp_path / "hosts"))
    with contextlib.ExitStack() as listeners:
        for address in silent_hosts:
            listeners.enter_context(socket.create_server((address, int(port))))
        cluster.run_command("watch", "--relay", f"show.test:{port}", "--transport", transport, "--duration", "4")


def test_returns_after_nineteen_of_twenty_relays_stop(new_cluster):
    new_cluster.start_nodes(*SMALL_SCENE, "--relays", "20", "--archives", "0")

    def list_relays():
        relays = [node for node in new_cluster.get_status()["nodes"] if node["role"] == "relay"]
        return all(relay["is_ready"] for relay in relays) and relays

    def read_report():
        return read_json_lines(watch.stdout.readline())[0]

    watch = new_cluster.start_command("watch", "--json", "--relay", new_cluster.get_node("relay-1")["address"])
    wait_until(lambda: (report := read_report())["frame_count"] and report["standby_count"] == 2)
    relays = wait_until(list_relays)
    # The viewer has no session with this relay, and knows it only from the relay list.
    survivor = min(relays[1:], key=lambda relay: relay["admissions_total"] + relay["stages"][0]["standby_count"])
    for relay in relays:
        if relay is not survivor:
            os.kill(relay["process_id"], signal.SIGSTOP)
    wait_until(lambda: (report := read_report())["frame_count"] and report["relay"] == survivor["name"])
    watch.send_signal(signal.SIGINT)
    print("freeze_max_ms:", read_json_lines(watch.stdout.read())[-1]["freeze_max_ms"])


def test_a_cluster_without_a_demo_ticket_says_how_to_get_a_ticket(new_cluster):
    new_cluster.run_command("init", "--directory", new_cluster.directory, "--rigs", 1)
    result = new_cluster.run_command("watch", "--duration", 1, check=False)
    assert result.returncode == 1 and "`voxcast ticket --stage NAME`" in result.stderr
