"""A refund claim can be answered from the viewing records, whichever node has failed."""

import contextlib
import csv
import io
import json
import os
import shutil
import signal
import sqlite3
import subprocess
import time
from datetime import datetime

from local_cluster import LocalCluster, wait_until
from test_tickets import sign_ticket, start_viewer

SCENE = ["--rigs", "1", "--points", "5000", "--encoders", "1", "--relays", "2"]
FORMULA_ID = '=HYPERLINK("x"),é'


def read_report(cluster: LocalCluster, *arguments: object) -> dict:
    return json.loads(cluster.run_command("report", *arguments, "--json").stdout)


def wait_for_viewing(cluster: LocalCluster, ticket_id: str, predicate=lambda viewing: True) -> dict:
    def find_viewing() -> dict | None:
        return next(filter(predicate, read_report(cluster, "ticket", ticket_id)["viewings"]), None)

    return wait_until(find_viewing, timeout_s=30)


def kill_nodes(cluster: LocalCluster, *names: str) -> None:
    """The supervisor is stopped, so the nodes stay down."""
    process_ids = [cluster.get_process_id(name) for name in names]
    cluster.supervisor.send_signal(signal.SIGSTOP)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)


def stop_viewer(viewer: subprocess.Popen) -> None:
    viewer.send_signal(signal.SIGINT)
    viewer.wait(10)


def test_a_viewing_outlasts_its_relay_and_one_collector(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.start_nodes(*SCENE)
    assert "no viewing" in cluster.run_command("report", "show", check=False).stderr
    ticket = sign_ticket(cluster, jti=FORMULA_ID)
    viewer = start_viewer(cluster, ticket)
    viewing = wait_for_viewing(cluster, FORMULA_ID, lambda viewing: viewing["watched_seconds"] >= 3)
    first_relay = next(session["relay"] for session in viewing["sessions"] if session["end_cause"] == "none")
    kill_nodes(cluster, first_relay, "archive-1")
    crash_time = time.time()

    def has_watched_elsewhere(viewing: dict) -> bool:
        return any(row["relay"] != first_relay and row["watched_seconds"] >= 2 for row in viewing["sessions"])

    wait_for_viewing(cluster, FORMULA_ID, has_watched_elsewhere)
    stop_viewer(viewer)
    viewing = wait_for_viewing(cluster, FORMULA_ID, lambda viewing: viewing["end_cause"] == "left")
    crashed = next(row for row in viewing["sessions"] if row["relay"] == first_relay and row["end_cause"] == "none")
    assert crash_time - datetime.fromisoformat(crashed["end_time"]).timestamp() < 8
    assert viewing["sent_bytes"] > 100_000 and viewing["good_seconds"] > 0
    assert 1 <= viewing["mean_layer_count"] <= viewing["mean_full_layer_count"]
    assert 0 < viewing["mean_age_ms"] < 400

    show = read_report(cluster, "show", "--stage", "main")
    assert (show["is_complete"], show["unreachable_nodes"]) == (True, ["archive-1"])
    assert (show["ticket_count"], show["peak_viewer_count"]) == (1, 1)
    assert show["regions"][0]["sent_bytes"] == viewing["sent_bytes"]
    assert [row["show_id"] for row in read_report(cluster, "list")["shows"]] == [show["show_id"]]
    text = cluster.run_command("report", "show", "--show", show["show_id"], "--csv").stdout
    (row,) = csv.DictReader(io.StringIO(text), quoting=csv.QUOTE_NONNUMERIC)
    assert (row["ticket_id"], row["good_seconds"]) == ("'" + FORMULA_ID, viewing["good_seconds"])
    assert "relay-2" in cluster.run_command("report", "ticket", ticket).stdout
    assert "1 tickets, up to 1 viewers" in cluster.run_command("report", "show").stdout

    kill_nodes(cluster, "archive-2")
    result = cluster.run_command("report", "ticket", FORMULA_ID, "--json", check=False)
    assert result.returncode == 1 and "records may be missing" in result.stderr
    assert not json.loads(result.stdout)["is_complete"]


def count_stored_records(cluster: LocalCluster, name: str, ticket_id: str) -> int:
    uri = f"file:{cluster.directory}/data/{name}/viewings.sqlite?mode=ro"
    with contextlib.suppress(sqlite3.OperationalError), contextlib.closing(sqlite3.connect(uri, uri=True)) as database:
        return database.execute("SELECT count(*) FROM records WHERE ticket_id = ?", [ticket_id]).fetchone()[0]
    return 0  # The node has not created its tables yet.


def test_a_viewing_outlasts_the_replacement_of_every_disk(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.start_nodes(*SCENE)
    viewer = start_viewer(cluster, sign_ticket(cluster, jti="order-4711"))
    wait_for_viewing(cluster, "order-4711", lambda viewing: viewing["sent_bytes"] > 0)
    stop_viewer(viewer)
    wait_for_viewing(cluster, "order-4711", lambda viewing: viewing["end_cause"] == "left")
    for names in [["archive-1", "archive-2"], ["archive-3"]]:
        wait_until(lambda: all(count_stored_records(cluster, f"archive-{index}", "order-4711") for index in [1, 2, 3]))
        cluster.stop_nodes()
        for name in names:
            shutil.rmtree(cluster.directory / "data" / name)
        cluster.start_nodes()
    assert wait_for_viewing(cluster, "order-4711")["sent_bytes"] > 0


def test_an_outage_and_a_revocation_are_on_record_after_a_restart(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.start_nodes(*SCENE, "--archives", "0")
    start_viewer(cluster, sign_ticket(cluster, jti="order-4711"))
    wait_for_viewing(cluster, "order-4711", lambda viewing: viewing["good_seconds"] >= 1)
    rig_process_id = cluster.get_process_id("rig-1")
    os.kill(rig_process_id, signal.SIGSTOP)
    try:
        # The freeze is on record while it lasts.
        wait_for_viewing(cluster, "order-4711", lambda viewing: viewing["longest_freeze_seconds"] >= 2)
        cluster.run_command("ticket", "revoke", "order-4711")
    finally:
        os.kill(rig_process_id, signal.SIGCONT)
    wait_for_viewing(cluster, "order-4711", lambda viewing: viewing["end_cause"] == "ticket_revoked")
    cluster.stop_nodes()
    cluster.start_nodes()
    viewing = wait_for_viewing(cluster, "order-4711", lambda viewing: viewing["end_cause"] == "ticket_revoked")
    assert viewing["watched_seconds"] >= viewing["good_seconds"] + 2
    assert read_report(cluster, "ticket", "order-4712")["viewings"] == []


def test_a_viewing_after_the_show_belongs_to_that_show(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.start_nodes(*SCENE)
    cluster.watch_stage(duration_s=8)
    cluster.run_command("stage", "ended", "main")
    cluster.watch_stage("--from", 0, "--ticket", sign_ticket(cluster, jti="tomorrow"), duration_s=6)
    viewing = wait_for_viewing(cluster, "tomorrow", lambda viewing: viewing["end_cause"] == "left")
    assert all(session["is_time_shifted"] for session in viewing["sessions"])
    assert viewing["watched_seconds"] >= 1 and viewing["sent_bytes"] > 50_000 and viewing["mean_age_ms"] is None
    assert [show["show_id"] for show in read_report(cluster, "list")["shows"]] == [viewing["show_id"]]
