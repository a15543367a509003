import math
import os
import signal
import time

from local_cluster import read_json_lines, wait_until


def restart_every_node(cluster):
    """Sends SIGTERM to one node after another, and waits for its replacement. Returns their count."""
    names = [node["name"] for node in cluster.get_status()["nodes"] if node["role"] != "control"]
    for name in names:
        process_id = cluster.get_process_id(name)
        os.kill(process_id, signal.SIGTERM)
        wait_until_replaced(cluster, name, process_id)
    return len(names)


def wait_until_replaced(cluster, name, process_id):
    wait_until(lambda: (node := cluster.get_node(name)).get("is_ready") and node["process_id"] != process_id)


def test_every_node_drains_and_a_viewer_plays_through_a_rolling_restart(cluster):
    watch = cluster.start_command("watch", "--json")

    def read_frame_count():
        return read_json_lines(watch.stdout.readline())[0]["frame_count"]

    wait_until(read_frame_count)
    start_time = time.monotonic()
    node_count = restart_every_node(cluster)
    for _ in range(math.ceil(time.monotonic() - start_time)):  # One report for each second of the restart.
        read_frame_count()
    wait_until(read_frame_count)
    watch.send_signal(signal.SIGINT)
    summary = read_json_lines(watch.stdout.read())[-1]
    assert summary["freeze_max_ms"] < 2000  # P3.
    assert summary["failover_count"] > 0
    assert summary["decode_error_count"] == 0
    assert cluster.read_logs().count('"draining"') == node_count
