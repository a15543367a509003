"""Starts the recording viewers, and applies faults and user actions to them."""

import json
import os
import shutil
import signal
import sys

from fault_cluster import SOURCE_DIRECTORY, WEB_PORT_INDEX
from source_pattern import compile_pattern

TICKET_LIFETIME_S = 15  # Most failovers and stage switches then happen with an expired ticket.
DISPLAY_DELAY_S = 0.025  # Some viewers ask for the frame of a predicted display time, as in OpenXR.
MAX_MBPS = 1.5  # Of the ticket of viewer 1 in a profile with the feature "viewings".
LINK_FIELDS = ["downlink_mbps", "uplink_mbps", "delay_s", "jitter_s", "loss", "buffer_kib"]
LINKS = {
    "loopback": None,
    "wifi": [20, 5, 0.015, 0.03, 0.015, 512],
    "mobile": [60, 6, 0.03, 0.02, 0.001, 4096],
    "narrow": [5, 0.8, 0.025, 0.01, 0.003, 192],
}


class Viewer:
    """One process of record_viewer.py or record_browser.mjs. Its index determines its ticket, link and transport."""

    def __init__(self, recorder, index, is_browser=False):
        self.recorder, self.index = recorder, index
        stage_count = recorder.profile.stage_count
        # Viewer 0 may watch everything; of the others, each lacks one stage if there are several.
        allowed_count = stage_count if index == 0 else max(1, stage_count - 1)
        self.stage_indexes = [(index + offset) % stage_count for offset in range(allowed_count)]
        self.is_crew = index % 3 == 0 and not is_browser
        self.link = list(LINKS)[index // 2 % len(LINKS)] if recorder.profile.has_links else "loopback"
        self.transport = "browser" if is_browser else "websocket" if index % 5 == 4 else "auto"
        self.name = f"viewer-{index}-{self.transport}-{self.link}-{'crew' if self.is_crew else 'audience'}"
        self.max_mbps = MAX_MBPS if index == 1 and "viewings" in recorder.profile.features else None
        self.link_path = recorder.output_directory / f"link-{index}.json"
        command = self.build_browser_command() if is_browser else self.build_native_command()
        self.address_change_count = 0
        if LINKS[self.link]:
            self.set_link()
            command = [sys.executable, SOURCE_DIRECTORY / "access_link.py", index, self.link_path, *command]
        self.is_suspended = False
        self.process = recorder.start_client(self.name, *command)

    def get_properties(self):
        return {key: getattr(self, key) for key in ["name", "stage_indexes", "is_crew", "link", "transport", "max_mbps"]}

    def issue_ticket(self, lifetime_s):
        options = [f"--stage=stage-{index}" for index in self.stage_indexes] + ["--crew"] * self.is_crew
        options += [f"--id={self.name}"] + ([f"--max-mbps={self.max_mbps}"] if self.max_mbps else [])
        return self.recorder.cluster.issue_ticket("--valid-for", lifetime_s if self.recorder.has_expiring_tickets else "1d", *options)

    def build_native_command(self):
        cluster = self.recorder.cluster
        relays = cluster.list_nodes("relay")
        options = {
            "pattern_path": self.recorder.pattern_path,
            "edge_length": self.recorder.pattern.edge_length,
            "ticket": self.issue_ticket(TICKET_LIFETIME_S),
            "stage": f"stage-{self.stage_indexes[0]}",
            "transport": self.transport,
            "display_delay_s": DISPLAY_DELAY_S if self.index % 4 == 1 else 0,
            "has_tiles": "tiles" in self.recorder.profile.features,
        }
        if self.recorder.other_library_path and self.index % 2 == 0:
            options["library_path"] = self.recorder.other_library_path
        return cluster.build_viewer_command("record_viewer.py", relays[self.index % len(relays)], **options)

    def build_browser_command(self):
        address = self.recorder.cluster.get_address("relay-0", WEB_PORT_INDEX)
        url = f"http://{address}/#ticket={self.issue_ticket(3 * TICKET_LIFETIME_S)}&stage=stage-{self.stage_indexes[0]}"
        chromium_path = os.environ.get("CHROMIUM_PATH", shutil.which("chromium"))
        pattern_path = compile_pattern(self.recorder.pattern_path.with_suffix(".wasm"))
        script_path = SOURCE_DIRECTORY / "record_browser.mjs"
        return ["node", script_path, chromium_path, url, pattern_path, self.recorder.pattern.edge_length]

    def set_link(self, **changes):
        settings = dict(zip(LINK_FIELDS, LINKS[self.link]), seed=f"{self.recorder.seed}/{self.index}", **changes)
        settings["address_change_count"] = self.address_change_count
        temporary_path = self.link_path.with_suffix(".tmp")
        temporary_path.write_text(json.dumps(settings))
        temporary_path.replace(self.link_path)

    def set_suspended(self, is_suspended):
        self.is_suspended = is_suspended
        self.process.send_signal(signal.SIGSTOP if is_suspended else signal.SIGCONT)

    def send_command(self, command, value):
        if not self.is_suspended:  # A suspended application makes no calls.
            print(json.dumps([command, value]), file=self.process.stdin, flush=True)
