"""Seeded sequences of faults and user actions, and the profiles that run several of them at once.

A sequence is a generator that yields whenever the run may end.
"""

import contextlib
import dataclasses
import itertools
import math
import re
import shutil
import time

from fault_cluster import BUSY_PROCESS_COUNTS, DISK_FAULTS, OUTAGE_FAULTS, PROCESS_FAULTS, wait_until

# Include durations beyond a relay's 15 s session timeout and the transport's 30 s idle timeout.
OUTAGE_DURATIONS_S = [0.3, 1, 2.5, 4, 7, 17, 33]
OFF_AIR_STATES = ["hold", "rehearsal"]
LINK_FAULTS = {
    "rate_drop": {"downlink_mbps": 5},
    "uplink_outage": {"uplink_mbps": 0},
    "link_outage": {"downlink_mbps": 0, "uplink_mbps": 0},
}


def cycle_shuffled(generator, values):
    return itertools.cycle(generator.sample(values, len(values)))


def fail_single_nodes(recorder, generator):
    roles = ["encoder", "relay"] if recorder.profile.encoder_count > 1 else ["relay"]
    for fault in cycle_shuffled(generator, [*PROCESS_FAULTS, "empty_disk", "old_disk"]):
        node = generator.choice(recorder.cluster.list_nodes(generator.choice(roles)))
        with recorder.record_fault([node], fault):
            time.sleep(generator.choice([0.3, 2.5, 3, 6]))
        yield time.sleep(generator.uniform(0.5, 3))


def fail_regions(recorder, generator):
    cluster = recorder.cluster
    for fault in cycle_shuffled(generator, OUTAGE_FAULTS):
        nodes = generator.choice([*cluster.regions, [generator.choice(cluster.list_nodes("encoder"))]])
        with recorder.record_fault(nodes, fault):
            time.sleep(generator.choice([0.3, 3, 6]))
        yield time.sleep(generator.uniform(2, 4))


def fail_whole_roles(recorder, generator):
    cluster = recorder.cluster
    roles = [["encoder"], ["relay"], ["relay"], ["encoder", "relay"]]
    groups = cycle_shuffled(generator, [*(cluster.list_nodes(*names) for names in roles), cluster.nodes])
    faults = cycle_shuffled(generator, [*OUTAGE_FAULTS, "old_disk"])
    for nodes, fault, duration_s in zip(groups, faults, cycle_shuffled(generator, OUTAGE_DURATIONS_S)):
        with recorder.record_fault(nodes, "crash" if nodes == cluster.nodes else fault, is_outage=True):
            time.sleep(duration_s)
        yield time.sleep(generator.uniform(4, 6))


def fail_storage(recorder, generator):
    for fault in cycle_shuffled(generator, [*PROCESS_FAULTS, *DISK_FAULTS, *DISK_FAULTS, "etcd_outage"]):
        time.sleep(generator.uniform(1, 2))
        if fault == "etcd_outage":
            with recorder.record_fault(recorder.cluster.list_nodes("control"), generator.choice(["crash", "pause"])):
                time.sleep(8)
        else:
            index = generator.randrange(3)
            with recorder.record_fault([f"archive-{index}", f"control-{index}"], fault):
                recorder.record_replay(generator.choice(recorder.cluster.stages))
                time.sleep(generator.uniform(0, 3))
        yield wait_until(recorder.verify_three_copies, "three copies of every segment")


def fail_collectors(recorder, generator):
    """Each archive node in turn fails, and then loses its disk."""
    for node, fault in zip(cycle_shuffled(generator, recorder.cluster.list_nodes("archive")), cycle_shuffled(generator, PROCESS_FAULTS)):
        for next_fault in [fault, "empty_disk"]:
            with recorder.record_fault([node], next_fault):
                time.sleep(generator.choice([0.3, 3]))
        wait_until(recorder.verify_three_copies, "three copies of every segment")
        yield time.sleep(generator.uniform(3, 4))


def fail_tiled_stage(recorder, generator):
    """Alternates between a tile's encoder, another encoder and a relay, each while the stage has tiles."""
    cluster = recorder.cluster
    for role, fault in zip(itertools.cycle(["tile", "encoder", "tile", "relay"]), cycle_shuffled(generator, [*OUTAGE_FAULTS, "drain"])):
        tile_encoders = wait_until(cluster.request_tiles, "a published tile")
        recorder.record["tile_counts"].append(len(tile_encoders))
        nodes = tile_encoders if role == "tile" else [node for node in cluster.list_nodes(role) if node not in tile_encoders]
        with recorder.record_fault([generator.choice(nodes)], fault):
            time.sleep(generator.choice([0.3, 2.5, 3]))
        yield time.sleep(generator.uniform(1, 3))


def fail_machines(recorder, generator):
    """A machine that runs one node of each server role fails, or returns with a damaged disk."""
    for fault in cycle_shuffled(generator, ["silent_crash", "pause", "partition", *DISK_FAULTS, "corrupt_state"]):
        index = generator.randrange(3)
        with recorder.record_fault([f"{role}-{index}" for role in ["archive", "control", "encoder", "relay"]], fault):
            time.sleep(generator.choice([0.3, 3, 6]))
        wait_until(recorder.verify_three_copies, "three copies of every segment")
        yield time.sleep(generator.uniform(2, 3))


def corrupt_state_files(recorder, generator):
    for node in cycle_shuffled(generator, recorder.cluster.list_nodes("archive", "control", "encoder", "relay")):
        with recorder.record_fault([node], "corrupt_state"):
            time.sleep(0.1)
        yield time.sleep(generator.uniform(1, 3))


def limit_encoder_cpu(recorder, generator):
    """The encoders then change their effort, and so their frames' layer counts and forms."""
    for fault in cycle_shuffled(generator, list(BUSY_PROCESS_COUNTS)):
        with recorder.record_fault([generator.choice(recorder.cluster.list_nodes("encoder"))], fault):
            time.sleep(generator.choice([0.3, 1, 2.5, 6]))
        yield time.sleep(generator.uniform(0.5, 3))


def fail_encoders_without_archive(recorder, generator):
    """With the archive down, each encoder spools all that it publishes. The spools are copied before the backfill."""
    cluster = recorder.cluster
    with recorder.record_fault(cluster.list_nodes("archive"), "crash"):
        start = time.time()
        faults = cycle_shuffled(generator, recorder.profile.spool_faults)
        encoders = cycle_shuffled(generator, cluster.list_nodes("encoder"))
        while time.time() < recorder.record["end"]:
            for node in [next(encoders), generator.choice(cluster.list_nodes("encoder", "relay"))]:
                with recorder.record_fault([node], next(faults)):
                    time.sleep(generator.choice([0.3, 1, 2.5]))
                time.sleep(generator.uniform(1, 3))
        time.sleep(4)  # Lets an encoder that was paused or restarted write its segments.
        recorder.record["spool_interval"] = [start, time.time()]
        for node in cluster.list_nodes("encoder"):
            # Temporary files may vanish, and an encoder that never ran the stage has no spool.
            with contextlib.suppress(shutil.Error, FileNotFoundError):
                shutil.copytree(cluster.directory / "data" / node / "spool", cluster.directory / "spools" / node)
    yield time.sleep(10)  # Lets the archive backfill.


def export_repeatedly(recorder, generator):
    """Faults then also begin in the middle of an export."""
    while True:
        recorder.record_on_air_export(generator.choice(recorder.cluster.stages))
        yield time.sleep(generator.uniform(0, 1))


def run_ticket_trial(recorder, generator, kind, inject_faults=contextlib.nullcontext):
    """A second viewer presents a playing viewer's ticket to another relay; if kind is "revoked", after its revocation."""
    cluster, trials = recorder.cluster, recorder.record["ticket_trials"]
    ticket = cluster.issue_ticket("--stage=stage-0", "--crew")
    names, relays = [f"trial-{len(trials)}-first", f"trial-{len(trials)}-second"], generator.sample(cluster.list_nodes("relay"), 2)
    with recorder.run_trial_viewer(names[0], relays[0], ticket) as first_path:
        wait_until(lambda: '"frame"' in first_path.read_text(), f"a frame of {names[0]}")
        time.sleep(generator.uniform(0, 2))
        if kind == "revoked":
            wait_until(lambda: cluster.run_command("ticket", "revoke", ticket).returncode == 0, "a revocation")
        trial = {"kind": kind, "time": time.time(), "viewers": [{"name": name} for name in names]}
        with inject_faults(relays[1]), recorder.run_trial_viewer(names[1], relays[1], ticket) as path:
            wait_until(lambda: any(text in path.read_text() for text in ['"frame"', '"denied"']), f"a response to {names[1]}")
            with contextlib.suppress(TimeoutError):  # check_ticket_denials() reports it.
                wait_until(lambda: '"denied"' in first_path.read_text(), f"the denial of {names[0]}", timeout_s=15)
            time.sleep(2)
            trials.append(trial | {"end": time.time()})


def share_and_revoke_tickets(recorder, generator):
    for kind in cycle_shuffled(generator, ["revoked", "shared"]):
        yield run_ticket_trial(recorder, generator, kind)


def roll_back_revocations(recorder, generator):
    """After each revocation, the relay that is then asked returns with an earlier disk, as does etcd, or etcd is down."""

    @contextlib.contextmanager
    def inject_faults(relay):
        with contextlib.ExitStack() as etcd_outage:
            etcd_outage.enter_context(recorder.record_fault(recorder.cluster.list_nodes("control"), etcd_fault))
            if etcd_fault != "crash":
                etcd_outage.close()
            with recorder.record_fault([relay], "old_disk"):
                time.sleep(0.1)
            yield

    for etcd_fault in cycle_shuffled(generator, ["crash", "old_disk", "empty_disk"]):
        yield run_ticket_trial(recorder, generator, "revoked", inject_faults)


def draw_off_air_state(recorder, generator):
    state = generator.choice(OFF_AIR_STATES)
    return "hold" if recorder.has_expiring_tickets else state


def change_stage_states(recorder, generator):
    while True:
        yield time.sleep(generator.uniform(8, 16))
        with recorder.record_off_air(generator.randrange(recorder.profile.stage_count), draw_off_air_state(recorder, generator)):
            time.sleep(generator.uniform(0.5, 4))


def restart_while_off_air(recorder, generator):
    """One role misses the change of state. Then etcd stops, and the other role restarts from its own disks."""
    cluster = recorder.cluster
    for stale_role, restarted_role in cycle_shuffled(generator, [("encoder", "relay"), ("relay", "encoder")]):
        with contextlib.ExitStack() as stale_fault:
            fault = generator.choice(["pause", "partition", "silent_crash"])
            stale_fault.enter_context(recorder.record_fault(cluster.list_nodes(stale_role), fault, is_outage=True))
            with recorder.record_off_air(0, draw_off_air_state(recorder, generator)):
                with recorder.record_fault(cluster.list_nodes("control"), "crash"):
                    with recorder.record_fault(cluster.list_nodes(restarted_role), "crash", is_outage=True):
                        time.sleep(0.1)
                    stale_fault.close()
                    time.sleep(3)
        yield time.sleep(generator.uniform(4, 6))


def lose_etcd_while_off_air(recorder, generator):
    """All of etcd returns empty, or from disks on which the stage is live. Then all encoders and relays restart."""
    cluster = recorder.cluster
    for fault in cycle_shuffled(generator, ["old_disk", "empty_disk"]):
        with recorder.record_off_air(0, draw_off_air_state(recorder, generator)):
            with recorder.record_fault(cluster.list_nodes("control"), fault):
                time.sleep(generator.uniform(0, 2))
            with recorder.record_fault(cluster.list_nodes("encoder", "relay"), "crash", is_outage=True):
                time.sleep(0.1)
            time.sleep(2)
        yield time.sleep(generator.uniform(4, 6))


def suspend_viewers(recorder, generator):
    for duration_s in cycle_shuffled(generator, OUTAGE_DURATIONS_S):
        viewer = generator.choice(recorder.native_viewers[2:])  # The mutations need two viewers without faults.
        with recorder.record_viewer_fault(viewer, "suspension", is_outage=True):
            viewer.set_suspended(True)
            time.sleep(min(duration_s, max(0, recorder.record["end"] - time.time())))
            viewer.set_suspended(False)
        yield time.sleep(generator.uniform(0.5, 3))


def change_links(recorder, generator):
    for fault in cycle_shuffled(generator, list(LINK_FAULTS)):
        viewer = generator.choice([viewer for viewer in recorder.native_viewers if viewer.link != "loopback"])
        # TCP cannot deliver without acknowledgments; over UDP, the base layer continues without feedback.
        is_outage = fault == "link_outage" or (fault == "uplink_outage" and viewer.transport == "websocket")
        with recorder.record_viewer_fault(viewer, fault, is_outage):
            viewer.set_link(**LINK_FAULTS[fault])
            time.sleep(generator.choice([0.3, 1.5, 6]))
            viewer.set_link()
        yield time.sleep(generator.uniform(0.5, 2))


def change_addresses_during_failover(recorder, generator):
    """Each viewer behind a link gets a new address and port, just before or after a region fails."""

    def change_addresses(viewers):
        for viewer in viewers:
            with recorder.record_viewer_fault(viewer, "address_change", is_outage=False):
                viewer.address_change_count += 1
                viewer.set_link()
            time.sleep(generator.uniform(0, 0.15))

    viewers = [viewer for viewer in recorder.native_viewers + recorder.browsers if viewer.link != "loopback"]
    for fault in cycle_shuffled(generator, OUTAGE_FAULTS):
        generator.shuffle(viewers)
        change_addresses(viewers[::2])
        with recorder.record_fault(generator.choice(recorder.cluster.regions), fault):
            change_addresses(viewers[1::2])
            time.sleep(3)
        yield time.sleep(generator.uniform(2, 5))


def replace_machines(recorder, generator):
    """Adds as many encoders or relays as there are, under new names and addresses. Then all the old ones fail."""
    cluster = recorder.cluster
    for role, fault in zip(itertools.cycle(["relay", "encoder"]), cycle_shuffled(generator, ["crash", "silent_crash", "drain"])):
        old_nodes = cluster.list_nodes(role)
        for _ in old_nodes:
            cluster.add_node(role, recorder.profile)
        # A viewer that sleeps through the whole replacement cannot know a new address.
        wait_until(lambda: not any(viewer.is_suspended for viewer in recorder.native_viewers), "no suspended viewer")
        time.sleep(generator.uniform(3, 8))
        with recorder.record_fault(old_nodes, fault):
            time.sleep(generator.uniform(0, 3))
            cluster.remove_nodes(old_nodes)
        yield time.sleep(generator.uniform(2, 4))


def change_views(recorder, generator):
    while True:
        viewer, angle_rad = generator.choice(recorder.native_viewers[2:]), generator.uniform(-2, 2)
        pose = [0, 1.5, generator.uniform(0.3, 8), math.sin(angle_rad), 0, -math.cos(angle_rad), 1, 800]
        viewer.send_command("set_head_pose", generator.choice([pose, pose, None]))
        viewer.send_command("set_bandwidth_limit", generator.choice([0, 0, 0, 0.01, 3]))
        yield time.sleep(generator.uniform(0, 0.3))


def send_cues(recorder, generator):
    """Delays move some cues into and out of off-air intervals."""
    for index in itertools.count():
        cue = {"text": f"cue {index} \u266b" + "x" * generator.choice([0, 0, 60, 200]), "channel": f"channel-{generator.randrange(3)}"}
        options = ["--duration", generator.choice([0, 1, 5]), "--delay", generator.choice([0.2, 0.2, 1, 3])]
        result = recorder.cluster.run_command("cue", cue["text"], "--stage=stage-0", "--channel", cue["channel"], *options)
        result.check_returncode()
        recorder.record["cues"].append(cue | {"capture_time_us": int(max(re.findall(r"\d+", result.stdout), key=len)), "time": time.time()})
        yield time.sleep(generator.uniform(0.2, 0.8))


def control_playback(recorder, generator):
    """Each time-shifted viewer seeks to any part of the show, pauses, or returns to live."""
    for viewer in itertools.cycle(recorder.shifted_viewers):
        match generator.choice(["seek", "seek", "seek", "set_paused", "go_live"]):
            case "seek":
                viewer.send_command("seek", generator.uniform(0, time.time() - recorder.record["start"] + 4))
            case "set_paused":
                viewer.send_command("set_paused", True)
                time.sleep(generator.uniform(0.1, 1.5))
                viewer.send_command("set_paused", False)
            case "go_live":
                viewer.send_command("go_live", None)
        yield time.sleep(generator.uniform(0.5, 2.5))


def switch_stages(recorder, generator):
    """Also requests stages that the ticket does not allow, and one that does not exist."""
    for viewer in cycle_shuffled(generator, recorder.native_viewers[2:] + recorder.browsers):
        viewer.send_command("switch_stage", generator.randrange(recorder.profile.stage_count + 1))
        yield time.sleep(generator.uniform(0.3, 0.6))


def switch_during_failover(recorder, generator):
    """Every viewer requests a stage at about the moment at which a region fails."""
    viewers = recorder.native_viewers[2:] + recorder.browsers
    for fault in cycle_shuffled(generator, OUTAGE_FAULTS):
        with recorder.record_fault(generator.choice(recorder.cluster.regions), fault):
            for viewer in generator.sample(viewers, len(viewers)):
                viewer.send_command("switch_stage", generator.randrange(recorder.profile.stage_count + 1))
                time.sleep(generator.uniform(0, 0.03))
            time.sleep(2.5)
        yield time.sleep(generator.uniform(1, 3))


@dataclasses.dataclass
class Profile:
    sequences: list
    stage_count: int = 1
    region_count: int = 2
    encoder_count: int = 2
    relay_count: int = 4
    egress_mbps: int = 1000
    viewer_count: int = 10
    has_links: bool = False
    has_remote_venue: bool = False  # The venue accepts no TCP connection, and all relays but one enroll themselves.
    spool_faults: tuple = tuple(PROCESS_FAULTS)  # For fail_encoders_without_archive().
    features: tuple = ()  # Keys of feature_checks.CHECKS.
    shifted_viewer_count: int = 0


COMMON_SEQUENCES = [suspend_viewers, change_views]
SINGLE_FAULT_SEQUENCES = [fail_single_nodes, fail_storage, change_stage_states]
PROFILES = {
    "failover": Profile(SINGLE_FAULT_SEQUENCES, viewer_count=6),
    "links": Profile([*SINGLE_FAULT_SEQUENCES, change_links], has_links=True),
    "relays": Profile([*SINGLE_FAULT_SEQUENCES, change_links], encoder_count=1, has_links=True),
    "overload": Profile(SINGLE_FAULT_SEQUENCES, region_count=1, encoder_count=1, relay_count=3, egress_mbps=7, viewer_count=14),
    "stages": Profile(
        [fail_regions, fail_storage, change_stage_states, switch_stages], stage_count=3, encoder_count=4, relay_count=6
    ),
    "switches": Profile([switch_during_failover, change_stage_states], stage_count=3, viewer_count=12),
    "outages": Profile([fail_whole_roles, change_stage_states], has_links=True),
    "roaming": Profile([change_addresses_during_failover, change_stage_states], has_links=True),
    "replacement": Profile([replace_machines, change_stage_states], viewer_count=6),
    "sold_out": Profile([fail_regions, change_stage_states], egress_mbps=10, viewer_count=22),
    "machines": Profile([fail_machines, change_stage_states, export_repeatedly, share_and_revoke_tickets], encoder_count=3, viewer_count=6),
    "corruption": Profile([corrupt_state_files, change_stage_states, export_repeatedly, share_and_revoke_tickets], viewer_count=6),
    "tickets": Profile([*SINGLE_FAULT_SEQUENCES, share_and_revoke_tickets], viewer_count=6),
    "revocation": Profile([roll_back_revocations, change_stage_states], viewer_count=6),
    "two_encoders": Profile([fail_encoders_without_archive, change_stage_states, change_links], has_links=True),
    "three_encoders": Profile([fail_encoders_without_archive, change_stage_states, change_links], encoder_count=3, has_links=True),
    "slow_encoder": Profile([limit_encoder_cpu, fail_storage, change_stage_states, export_repeatedly], encoder_count=1, has_links=True),
    "slow_encoders": Profile(
        [fail_encoders_without_archive, change_stage_states, change_links], has_links=True, spool_faults=(*BUSY_PROCESS_COUNTS, "crash")
    ),
    "venue": Profile([*SINGLE_FAULT_SEQUENCES, share_and_revoke_tickets], viewer_count=6, has_remote_venue=True),
    "venue_backfill": Profile([fail_encoders_without_archive, change_stage_states], viewer_count=6, has_remote_venue=True),
    "cues": Profile([*SINGLE_FAULT_SEQUENCES, send_cues, change_links], has_links=True, features=("cues",)),
    "rewind": Profile(
        [*SINGLE_FAULT_SEQUENCES, send_cues, control_playback], viewer_count=4, shifted_viewer_count=5, features=("cues", "rewind")
    ),
    "viewings": Profile([fail_single_nodes, fail_collectors, change_stage_states], viewer_count=8, features=("viewings",)),
    "tiles": Profile([fail_tiled_stage, change_stage_states], encoder_count=7, relay_count=3, viewer_count=3, features=("tiles",)),
    "rollback": Profile([lose_etcd_while_off_air], viewer_count=6),
    "off_air": Profile([restart_while_off_air], viewer_count=6),
}
