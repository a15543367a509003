"""Runs a cluster, its viewers and a profile's sequences, and records what the clients receive."""

import contextlib
import json
import random
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from archive_reader import ON_AIR_EXPORT_COMMAND, compare_archived_frame, compare_exported_frames, export_hashes, export_seconds, parse_json_lines
from audience import Viewer
from fault_cluster import PROBE_NODE, PROGRAM, FaultCluster, wait_until
from references import find_exact_frames
from sequences import COMMON_SEQUENCES, PROFILES
from source_pattern import SourcePattern, compile_pattern, write_tone
from spool_reader import export_spools
from timeline import assign_frames_to_seeks, convert_capture_time

ARCHIVE_SAMPLE_COUNT = 10
MAX_REPORT_DELAY_S = 4
EVENT_KINDS = ["frame", "audio", "state", "stall", "switch_stage", "cue", "control", "traffic"]


class RunRecorder:
    def __init__(self, output_directory, profile_name, seed, edge_length, other_library_path):
        self.other_library_path = other_library_path
        self.output_directory, self.profile, self.seed = output_directory, PROFILES[profile_name], seed
        # A rehearsal ends the access of an expired ticket, so a run has only one of the two.
        self.has_expiring_tickets = seed % 2 == 1
        self.cluster = FaultCluster(output_directory / "cluster", self.profile, seed)
        self.pattern_path = compile_pattern(output_directory / "source_pattern.so")
        self.pattern = SourcePattern(self.pattern_path, edge_length)
        self.record = {"profile": profile_name, "seed": seed, "voxel_count": edge_length**2, "encoder_count": self.profile.encoder_count}
        self.record |= {key: [] for key in ["viewers", "faults", "off_air", "replays", "verifications", "errors"]}
        self.record |= {"ticket_trials": [], "on_air_exports": [], "features": self.profile.features}
        self.record |= {key: [] for key in ["shifted_viewers", "cues", "tile_counts"]}
        self.clients = contextlib.ExitStack()
        self.native_viewers, self.shifted_viewers, self.browsers = [], [], []
        for stage_index, stage in enumerate(self.cluster.stages):
            self.pattern.write_frames(self.cluster.directory / "input" / stage, stage_index)
            write_tone(self.cluster.directory / f"input/{stage}.wav", stage_index)

    def start_client(self, name, *command):
        with (self.output_directory / f"{name}.jsonl").open("w") as output:
            options = {"stdin": subprocess.PIPE, "stdout": output, "env": self.cluster.environment, "text": True}
            process = subprocess.Popen(list(map(str, command)), **options)
        self.clients.callback(self.stop_client, name, process)
        return process

    def stop_client(self, name, process):
        if process.poll() is not None:
            self.record["errors"].append(f"{name} exited with status {process.returncode}")
        process.terminate()
        process.send_signal(signal.SIGCONT)
        process.wait(30)

    def start_clients(self, has_browser):
        for stage in self.cluster.stages:
            self.start_client(f"reports-{stage}", PROGRAM, "replay", "follow", "--stage", stage, "--json")
        self.browsers = [Viewer(self, self.profile.viewer_count + 2, is_browser=True)] if has_browser else []
        for browser in self.browsers:
            path = self.output_directory / f"{browser.name}.jsonl"
            wait_until(lambda: '"frame"' in path.read_text(), "a browser frame")
        self.native_viewers = [Viewer(self, index) for index in range(self.profile.viewer_count)]
        self.record["viewers"] = [viewer.get_properties() for viewer in self.native_viewers + self.browsers]
        first_index = self.profile.viewer_count + 3
        self.shifted_viewers = [Viewer(self, first_index + index) for index in range(self.profile.shifted_viewer_count)]
        self.record["shifted_viewers"] = [viewer.get_properties() for viewer in self.shifted_viewers]

    @contextlib.contextmanager
    def record_fault(self, nodes, fault, is_outage=False):
        """is_outage says that no frame can reach the viewers until the fault is reverted."""
        entry = {"targets": nodes, "fault": fault, "is_outage": is_outage, "start": time.time()}
        with self.cluster.inject_fault(nodes, fault):
            yield
        if nodes == self.cluster.nodes:
            self.cluster.wait_until_ready(self.cluster.list_nodes("rig"))  # P3 does not cover a rig's start.
        self.record["faults"].append(entry | {"end": time.time()})
        self.cluster.wait_until_ready(set(nodes) & set(self.cluster.nodes))

    @contextlib.contextmanager
    def record_viewer_fault(self, viewer, fault, is_outage):
        entry = {"targets": [viewer.name], "fault": fault, "is_outage": is_outage, "start": time.time()}
        yield
        self.record["faults"].append(entry | {"end": time.time()})

    def set_stage_state(self, stage_index, state):
        """Returns the time at which the command succeeded."""
        arguments = ["stage", state, self.cluster.stages[stage_index]]
        wait_until(lambda: self.cluster.run_command(*arguments).returncode == 0, f"success of {arguments}")
        return time.time()

    @contextlib.contextmanager
    def record_off_air(self, stage_index, state):
        interval = {"stage_index": stage_index, "request_time": time.time(), "start": self.set_stage_state(stage_index, state)}
        yield
        self.record["off_air"].append(interval | {"end": time.time(), "live_time": self.set_stage_state(stage_index, "live")})

    def count_reports(self, stage):
        return (self.output_directory / f"reports-{stage}.jsonl").read_text().count("\n")

    def record_replay(self, stage):
        replay = {"label": "replay", "stage": stage, "start": time.time(), "report_count": self.count_reports(stage)}
        self.record["replays"].append(replay | export_hashes(self.cluster, stage) | {"end": time.time()})

    def record_on_air_export(self, stage):
        export = {"stage": stage, "start": time.time(), "report_count": self.count_reports(stage)}
        self.record["on_air_exports"].append(export | export_hashes(self.cluster, stage, ON_AIR_EXPORT_COMMAND) | {"end": time.time()})

    @contextlib.contextmanager
    def run_trial_viewer(self, name, relay, ticket):
        """Runs a viewer of stage-0 that only check_ticket_denials() judges. Yields the path of its events."""
        options = {"pattern_path": self.pattern_path, "edge_length": self.pattern.edge_length, "display_delay_s": 0}
        options |= {"ticket": ticket, "stage": "stage-0", "transport": "auto"}
        path = self.output_directory / f"{name}.jsonl"
        with path.open("w") as output:
            command = self.cluster.build_viewer_command("record_viewer.py", relay, **options)
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output)
        try:
            yield path
        finally:
            self.stop_client(name, process)

    def verify_three_copies(self):
        results = parse_json_lines(self.cluster.run_command("replay", "verify", "--json").stdout)
        self.record["verifications"] += results
        return results and all(result["under_replicated_segment_count"] == 0 for result in results)

    def run_sequence(self, sequence):
        try:
            for _ in sequence(self, random.Random(f"{self.seed}/{sequence.__name__}")):
                if time.time() > self.record["end"]:
                    return
        except (OSError, subprocess.SubprocessError) as error:
            self.record["errors"].append(f"{sequence.__name__} at {time.time() - self.record['start']:.1f} s: {error}")

    def back_up_archive(self):
        """Copies one node's directory during the show. Returns each stage's count of reports that the copy must hold."""
        report_counts = {stage: self.count_reports(stage) for stage in self.cluster.stages}
        wait_until(self.verify_three_copies, "three copies of every segment")
        source = self.cluster.directory / f"data/archive-{self.seed % 3}"
        with contextlib.suppress(shutil.Error):  # As with rsync, temporary files may vanish; the others are copied.
            shutil.copytree(source, self.cluster.directory / "backup")
        return report_counts

    def record_restore(self, report_counts):
        """Restores the backup on empty disks. A replay may say "unavailable" at first, but never omit a frame."""
        shutil.rmtree(self.cluster.directory / "data")
        for node in random.Random(self.seed).sample(self.cluster.list_nodes("archive"), 2):
            shutil.copytree(self.cluster.directory / "backup", self.cluster.directory / "data" / node)
        with self.cluster:
            self.cluster.wait_until_ready(self.cluster.list_nodes("control"))
            for stage, report_count in report_counts.items():
                replay = {"label": "restore", "stage": stage, "start": time.time(), "report_count": report_count}

                def is_available():
                    replay.update(export_hashes(self.cluster, stage), end=time.time())
                    return "unavailable" not in replay["error"]

                wait_until(is_available, f"a replay of the restored {stage}")
                self.record["replays"].append(replay)

    def record_final_archive(self):
        cluster, record = self.cluster, self.record
        for stage in cluster.stages:
            self.record_replay(stage)
        reports = [report for reports in load_reports(self.output_directory).values() for report in reports]
        samples = random.Random(self.seed).sample(reports, ARCHIVE_SAMPLE_COUNT)
        record["archived_frames"] = [compare_archived_frame(cluster, self.pattern, report) for report in samples]
        events = [event for viewer in record["viewers"] + record["shifted_viewers"] for event in load_events(self.output_directory, viewer)]
        frames = [event for event in events if event["kind"] == "frame"]
        (directory := cluster.directory / "exports").mkdir()
        exports = [item for replay in record["replays"][-len(cluster.stages) :] for item in export_seconds(cluster, replay, directory)]
        record["archived_frames"] += compare_exported_frames(cluster, self.pattern, exports)
        paths = export_spools(cluster, directory) if "spool_interval" in record else []
        record["exact_frames"] = find_exact_frames(self.pattern, [*paths, *(path for path, _ in exports)], frames)

    def record_viewings(self):
        time.sleep(MAX_REPORT_DELAY_S)
        for viewer in self.record["viewers"]:
            viewer["report"] = json.loads(self.cluster.run_command("report", "ticket", viewer["name"], "--json").stdout)

    def record_show(self, duration_s):
        self.record |= {"start": time.time(), "end": time.time() + duration_s}
        sequences = self.profile.sequences + COMMON_SEQUENCES
        with ThreadPoolExecutor(len(sequences)) as executor:
            list(executor.map(self.run_sequence, sequences))
        time.sleep(3)  # Exceeds the P3 limit, so that the last fault is checked too.
        self.record["end"] = time.time()

    def record_run(self, duration_s, has_browser):
        try:
            with self.cluster, self.clients:
                self.cluster.wait_until_ready(self.cluster.nodes)
                for stage_index in range(self.profile.stage_count):
                    self.set_stage_state(stage_index, "live")
                time.sleep(2)  # The snapshots then hold segments, and stages that are live.
                for node in self.cluster.list_nodes("control", "archive", "encoder", "relay"):
                    self.cluster.save_disk_snapshot(node)
                self.start_clients(has_browser)
                time.sleep(4)  # Lets the viewers join and open their standby sessions.
                self.record_show(duration_s)
                report_counts = self.back_up_archive()
                time.sleep(3)  # Lets the archive report the last displayed frames.
                self.clients.close()
                self.cluster.stop_nodes(self.cluster.list_nodes("rig"))  # Frees the CPU for decoding.
                if "viewings" in self.profile.features:
                    self.record_viewings()
                self.record_final_archive()
            self.record_restore(report_counts)
        finally:
            (self.output_directory / "run.json").write_text(json.dumps(self.record))
        for name in ["input", "snapshots", "backup", "data", "spools"]:
            shutil.rmtree(self.cluster.directory / name, ignore_errors=True)


def load_events(directory, viewer):
    return parse_json_lines((directory / f"{viewer['name']}.jsonl").read_text())


def load_reports(directory):
    paths = sorted(directory.glob("reports-*.jsonl"))
    return {path.stem.removeprefix("reports-"): parse_json_lines(path.read_text()) for path in paths}


def load_record(directory):
    record = json.loads((directory / "run.json").read_text()) | {"reports": load_reports(directory)}
    record["exact_frames"] = set(record["exact_frames"])
    lines = (directory / f"cluster/logs/{PROBE_NODE}.log").read_text().splitlines()
    exposures = [json.loads(line) for line in lines if '"exposure"' in line]
    record["exposures"] = [(exposure["capture_time_us"], exposure["time"]) for exposure in exposures]
    for viewer in record["viewers"] + record["shifted_viewers"] + [viewer for trial in record["ticket_trials"] for viewer in trial["viewers"]]:
        events = load_events(directory, viewer)
        for event in events:
            event.pop("tile_checksums", None)
            if "capture_time_us" in event:
                event["capture_time"] = convert_capture_time(record, event["capture_time_us"])
        viewer |= {kind: [event for event in events if event["kind"] == kind] for kind in EVENT_KINDS}
    for viewer in record["shifted_viewers"]:
        assign_frames_to_seeks(viewer["frame"])
    return record
