"""The node processes of one host, and the faults of a scenario's node events, for distribute.py."""

import json
import math
import os
import random
import shutil
import signal
import ssl
import subprocess
import threading
import time
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

EVENT_KINDS = ("crash", "pause", "power_loss", "disk_loss", "cpu_stall")
SELECTIONS = ("all", "random", "busiest")
# The bursts of cpu_stall, as docs/scenarios.md defines them.
MEDIAN_BURST_S = 0.004
BURST_SIGMA = 1.164
MAX_BURST_S = 0.12
MEAN_BURST_S = 0.007775
# The busiest nodes are those that send the most between these two times before an event.
ACTIVITY_LEAD_TIMES_S = (2.5, 1.0)
STATUS_TIMEOUT_S = 0.7

Event = dict[str, Any]


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))


def get_selection(event: Event) -> str:
    return str(event.get("select", "random" if "fraction" in event else "all"))


def is_event_supported(event: Event) -> bool:
    return event["kind"] in EVENT_KINDS and get_selection(event) in SELECTIONS and "repeat_count" not in event


class NodeProcess:
    def __init__(self, config_path: Path, name: str, role: str) -> None:
        self.name = name
        self.command = ["voxcast", role, "--config", str(config_path), "--name", name]
        self.data_directory = config_path.parent / "data" / name
        self.log_path = config_path.parent / "logs" / f"{name}.log"
        self.log_path.parent.mkdir(exist_ok=True)
        self.lock = threading.Lock()
        self.stop_count = 0  # The faults and stalls in effect.
        self.start_process()

    def start_process(self) -> None:
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log, process_group=0)

    def send_signal(self, signal_number: int) -> None:
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal_number)

    def kill_process(self) -> None:
        self.send_signal(signal.SIGKILL)
        self.process.wait()

    def add_stop_count(self, count: int) -> None:
        with self.lock:
            self.stop_count += count
            self.send_signal(signal.SIGSTOP if self.stop_count > 0 else signal.SIGCONT)

    def inject_fault(self, kind: str, duration_s: float) -> None:
        """A stopped process sends no RST or ICMP, like a machine without power; its unsynced writes survive."""
        print(f"{kind} of {self.name} for {duration_s} s", flush=True)
        self.add_stop_count(1)
        if kind == "crash":
            self.send_signal(signal.SIGKILL)
        time.sleep(duration_s)
        if kind != "pause":
            with self.lock:
                self.kill_process()
                if kind == "disk_loss":
                    shutil.rmtree(self.data_directory)
                self.start_process()
        self.add_stop_count(-1)

    def inject_stalls(self, fraction: float, duration_s: float, generator: random.Random) -> None:
        print(f"cpu_stall of {self.name} for {fraction:.3f} of the time", flush=True)
        # A late SIGCONT would lengthen the burst.
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(os.sched_get_priority_max(os.SCHED_FIFO)))
        end_time = time.time() + duration_s
        while time.time() < end_time:
            time.sleep(generator.expovariate(1 / (MEAN_BURST_S * (1 / fraction - 1))))
            self.add_stop_count(1)
            time.sleep(min(MEDIAN_BURST_S * generator.lognormvariate(0, BURST_SIGMA), MAX_BURST_S))
            self.add_stop_count(-1)


class HostNodes:
    """Runs every node of host except the rigs, which `voxcast loadtest` starts."""

    def __init__(self, config_path: Path, host: str, scenario: dict[str, Any]) -> None:
        self.scenario = scenario
        self.nodes: dict[str, dict[str, Any]] = tomllib.loads(config_path.read_text())["nodes"]
        self.processes = {
            name: NodeProcess(config_path, name, node["role"])
            for name, node in self.nodes.items()
            if node["listen"].startswith(f"{host}:") and node["role"] != "rig"
        }
        credentials = config_path.parent / "credentials"
        self.tls_context = ssl.create_default_context(cafile=credentials / "ca.crt")
        self.tls_context.load_cert_chain(credentials / "operator/node.crt", credentials / "operator/node.key")

    def kill_nodes(self) -> None:
        for process in self.processes.values():
            process.lock.acquire()  # Never released, so that no fault restarts the node.
            process.kill_process()

    def read_sent_size(self, name: str) -> int:
        """Returns 0 for a node that does not answer."""
        url = f"https://{self.nodes[name]['listen']}/status"
        try:
            with urllib.request.urlopen(url, timeout=STATUS_TIMEOUT_S, context=self.tls_context) as response:
                return int(json.load(response)["udp"]["sent_bytes_total"])
        except OSError as error:
            print(f"{url}: {error}", flush=True)
            return 0

    def measure_activity(self, names: list[str], event_time: float) -> dict[str, float]:
        # Hundreds of hosts asking hundreds of relays would disturb the run, so relays count their planned viewers.
        if self.nodes[names[0]]["role"] == "relay":
            loads = {
                region["name"]: round(region["viewer_fraction"] / region["relay_fraction"], 6)
                for region in self.scenario["regions"]
            }
            return {name: loads[self.nodes[name]["region"]] for name in names}
        samples = []
        with ThreadPoolExecutor(len(names)) as executor:
            for lead_time_s in ACTIVITY_LEAD_TIMES_S:
                sleep_until(event_time - lead_time_s)
                samples.append(list(executor.map(self.read_sent_size, names)))
        return {name: last - first for name, first, last in zip(names, *samples)}

    def select_targets(self, event: Event, event_time: float, generator: random.Random) -> list[str]:
        """Returns this host's targets. Every host selects for itself, and prints the faults that it injects."""
        names = [
            name
            for name, node in self.nodes.items()
            if node["role"] == event["role"] and event.get("region") in (None, node["region"].partition("/")[0])
        ]
        if self.processes.keys().isdisjoint(names):
            return []
        generator.shuffle(names)
        if get_selection(event) == "busiest":
            names.sort(key=self.measure_activity(names, event_time).__getitem__, reverse=True)
        if get_selection(event) != "all":
            del names[max(1, math.floor(event.get("fraction", 0) * len(names) + 1e-9)) :]
        return [name for name in names if name in self.processes]

    def run_event(self, event: Event, start_time: float, seed: str) -> None:
        event_time = start_time + event["at_s"]
        duration_s = event.get("duration_s", self.scenario["duration_s"] - event["at_s"])
        names = self.select_targets(event, event_time, random.Random(seed))
        sleep_until(event_time)
        for name in names:
            process = self.processes[name]
            if event["kind"] == "cpu_stall":
                generator = random.Random(f"{seed} {name}")
                bounds = event["stall_fraction"]
                fraction = generator.uniform(*bounds) if isinstance(bounds, list) else bounds
                thread = threading.Thread(target=process.inject_stalls, args=(fraction, duration_s, generator))
            else:
                thread = threading.Thread(target=process.inject_fault, args=(event["kind"], duration_s))
            thread.start()

    def schedule_events(self, events: list[Event], start_time: float) -> None:
        for index, event in enumerate(events):
            arguments = (event, start_time, f"{self.scenario['seed']} {index}")
            threading.Thread(target=self.run_event, args=arguments, daemon=True).start()
