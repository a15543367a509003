"""A cluster deployed as in docs/deployment.md, with one IP address for each machine, and its faults."""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from ctypes import CDLL
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = SOURCE_DIRECTORY.parents[1]
BUILD_DIRECTORY = Path(os.environ.get("VOXCAST_BUILD_DIRECTORY", REPOSITORY / "build/release")).resolve()
PROGRAM = BUILD_DIRECTORY / "bin/voxcast"
PROBE_NODE = "rig-probe"  # Runs record_timebase.py, as the only rig of stage-probe.
CLONE_NEWNET = 0x40000000
DISCARD_TABLE = 7
PAGE_SIZE = 4096
RELAY_CERTIFICATE_LIFETIME_S = 20  # Enrolled relays then renew during faults.
ETCD_PORT_INDEX, WEB_PORT_INDEX = 1, 2
SERVER_NETWORK = "192.168.2.0/25"
PARTITION_SELECTORS = {
    "partition": ["from {}", "to {}"],
    "drop_inbound": ["to {}"],
    "drop_outbound": ["from {}"],
    "drop_from_servers": [f"from {SERVER_NETWORK} to {{}}"],
    "drop_to_servers": [f"from {{}} to {SERVER_NETWORK}"],
}
OUTAGE_FAULTS = ["crash", "silent_crash", "pause", *PARTITION_SELECTORS]
PROCESS_FAULTS = [*OUTAGE_FAULTS, "drain", "cpu_starvation"]
DISK_FAULTS = ["empty_disk", "old_disk", "corrupt_disk"]
BUSY_PROCESS_COUNTS = {"one_core": 0, "half_core": 1, "quarter_core": 3, "eighth_core": 7}
STARVATION_STOP_S, STARVATION_RUN_S = 0.095, 0.002  # Like a CPU quota of 2% with the default period.


def run_ip(arguments):
    subprocess.run(["ip", *arguments.split()], check=True)


def set_affinity(pids, cores):
    for pid in pids:
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(ProcessLookupError):  # The thread has exited since.
                os.sched_setaffinity(int(thread_id), cores)


def unshare_network():
    if CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise PermissionError("creating a network namespace requires root")
    run_ip("link set lo up")


def enter_cluster_network():
    """Moves this process to a private network, in which DISCARD_TABLE drops packets without an error."""
    unshare_network()
    run_ip("address add 192.168.2.250/24 dev lo")
    run_ip("link add discard up arp off type veth peer name discard-peer")
    run_ip("link set discard-peer up")
    run_ip(f"route add default dev discard table {DISCARD_TABLE}")
    run_ip("rule add preference 100 lookup local")
    run_ip("rule delete preference 0")


def wait_until(condition, description, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"expected {description} within {timeout_s} s")
        time.sleep(0.2)
    return result


class FaultCluster:
    def __init__(self, directory, profile, seed):
        self.directory, self.corruption_generator = directory, random.Random(seed)
        self.stages = [f"stage-{index}" for index in range(profile.stage_count)]
        counts = {"control": 3, "archive": 3, "rig": profile.stage_count}
        counts |= {"encoder": profile.encoder_count, "relay": profile.relay_count}
        self.nodes = [f"{role}-{index}" for role, count in counts.items() for index in range(count)] + [PROBE_NODE]
        self.hosts = {node: f"192.168.2.{self.nodes.index(node.replace('control', 'archive'))}" for node in self.nodes}
        self.regions = [self.list_nodes("relay")[index :: profile.region_count] for index in range(profile.region_count)]
        self.environment = {**os.environ, "VOXCAST_CONFIG": str(directory / "voxcast.toml")}
        self.processes, self.profile = {}, profile
        self.enrolled_relays = self.list_nodes("relay")[1:] if profile.has_remote_venue else []
        (directory / "logs").mkdir(parents=True)
        self.write_config(profile)
        if profile.has_remote_venue:
            self.block_connections_to_venue()

    def block_connections_to_venue(self):
        venue_nodes = self.list_nodes("rig", "encoder")
        for node in venue_nodes:
            selector = "to {} ipproto tcp dport {}".format(*self.get_address(node).split(":"))
            run_ip(f"rule add preference 30 {selector} lookup {DISCARD_TABLE}")
            for source in venue_nodes:
                run_ip(f"rule add preference 20 from {self.hosts[source]} {selector} lookup local")

    def write_config(self, profile):
        temporary_path = self.directory / "voxcast.tmp"
        temporary_path.write_text(self.format_config(profile))
        temporary_path.replace(self.directory / "voxcast.toml")
        self.run_command("init", "--directory", self.directory).check_returncode()

    def add_node(self, role, profile):
        node = f"{role}-{sum(name.startswith(role) for name in self.hosts)}"
        self.hosts[node] = f"192.168.2.{len(self.hosts)}"
        self.nodes.append(node)
        self.write_config(profile)
        self.start_nodes([node])
        self.wait_until_ready([node])

    def remove_nodes(self, nodes):
        for node in nodes:
            wait_until(lambda: self.run_command("node", "remove", node).returncode == 0, f"the removal of {node}")
            self.nodes.remove(node)

    def get_address(self, node, port_index=0):
        return f"{self.hosts[node]}:{7400 + 10 * list(self.hosts).index(node) + port_index}"

    def get_role_settings(self, node, profile):
        match node.split("-"):
            case ["control", _]:
                return {"peer_listen": self.get_address(node, ETCD_PORT_INDEX)}
            case ["rig", "probe"]:
                return {"stage": "stage-probe", "images": "camera"}
            case ["rig", index]:
                settings = {"stage": f"stage-{index}", "images": "recording", "images_path": f"input/stage-{index}"}
                return settings | {"audio": "file", "audio_path": f"input/stage-{index}.wav"}
            case ["encoder", _] if "tiles" in profile.features:
                return {"thread_count": 1}  # Too few for a frame of full size.
            case ["relay", index]:
                settings = {"web_listen": self.get_address(node, WEB_PORT_INDEX), "egress_mbps": profile.egress_mbps}
                return settings | {"region": f"region-{int(index) % profile.region_count}", "thread_count": 1 + int(index) // 2 % 2}
        return {}

    def format_config(self, profile):
        stage_settings = "\nrewind = true" if "rewind" in profile.features else ""
        lines = [f"[stages.{stage}]{stage_settings}" for stage in [*self.stages, "stage-probe"]]
        for node in [node for node in self.nodes if node not in self.enrolled_relays]:
            settings = {"role": node.split("-")[0], "listen": self.get_address(node)} | self.get_role_settings(node, profile)
            lines += [f"[nodes.{node}]", *(f"{key} = {value!r}" for key, value in settings.items())]
        return "\n".join(lines)

    def __enter__(self):
        self.start_nodes(self.nodes)
        return self

    def __exit__(self, *exception):
        self.stop_nodes(list(self.processes))

    def issue_ticket(self, *options):
        return self.run_command("ticket", *options).stdout.strip()

    def build_viewer_command(self, script_name, relay, **options):
        options = {"library_path": BUILD_DIRECTORY / "lib/libvoxcast.so", "relay": self.get_address(relay)} | options
        options["ca_certificate"] = (self.directory / "credentials/ca.crt").read_text()
        return [sys.executable, SOURCE_DIRECTORY / script_name, json.dumps(options, default=str)]

    def build_join_command(self, node):
        token_path, region = self.directory / f"{node}.token", self.get_role_settings(node, self.profile)["region"]
        options = ["--region", region, "--certificate-valid-for", RELAY_CERTIFICATE_LIFETIME_S]
        token_path.write_text(self.run_command("node", "token", *options).stdout)
        addresses = [f"--join={self.get_address(control)}" for control in self.list_nodes("control")] + [f"--listen={self.get_address(node)}"]
        addresses.append(f"--web-listen={self.get_address(node, WEB_PORT_INDEX)}")
        return [PROGRAM, "relay", *addresses, "--token-file", token_path, "--directory", self.directory / "data" / node]

    def build_node_command(self, node):
        if node in self.enrolled_relays:
            return self.build_join_command(node)
        if node != PROBE_NODE:
            return [PROGRAM, node.split("-")[0], "--name", node]
        options = {"ticket": self.issue_ticket("--stage=stage-probe", "--crew"), "stage": "stage-probe", "transport": "udp"}
        return self.build_viewer_command("record_timebase.py", "relay-0", **options)

    def start_nodes(self, nodes):
        for node in nodes:
            command, log_path = self.build_node_command(node), self.directory / f"logs/{node}.log"
            with log_path.open("a") as log:
                options = {"env": self.environment, "stdout": log, "stderr": log, "process_group": 0}
                self.processes[node] = subprocess.Popen(command, stdin=subprocess.DEVNULL, **options)

    def stop_nodes(self, nodes, signal_number=signal.SIGKILL):
        self.signal_nodes(nodes, signal_number)
        for node in nodes:
            self.processes[node].wait(30)
            del self.processes[node]

    def signal_nodes(self, nodes, signal_number):
        # A control node stops its own etcd member after SIGTERM.
        send_signal = os.kill if signal_number == signal.SIGTERM else os.killpg
        for node in nodes:
            send_signal(self.processes[node].pid, signal_number)

    def run_command(self, *arguments):
        # `replay verify` uses every core, so it must not inherit the real-time priority of the nodes.
        command = ["chrt", "--other", "0", "nice", PROGRAM, *map(str, arguments)]
        return subprocess.run(command, env=self.environment, capture_output=True, text=True, timeout=120)

    def list_nodes(self, *roles):
        return [node for node in self.nodes if node.startswith(roles)]

    def request_tiles(self):
        """Confines the base encoders of stage-0 to one core, so that they need tiles. Returns the encoders that publish one."""
        status, cores = json.loads(self.run_command("status", "--json").stdout), sorted(os.sched_getaffinity(0))
        for node in self.list_nodes("encoder"):
            set_affinity([self.processes[node].pid], cores[:1] if node in status["stages"][0]["encoders"] else cores[1:])
        stages = [stage for node in status["nodes"] if node["role"] == "encoder" for stage in node.get("stages", []) if stage.get("tile_count")]
        return sorted({tile["name"] for stage in stages for tile in stage["tiles"] if tile["point_count"] > 0})

    def wait_until_ready(self, nodes):
        def are_ready():
            statuses = json.loads(self.run_command("status", "--json").stdout or "{}").get("nodes", [])
            return set(map(self.get_address, nodes)) <= {status["address"] for status in statuses if status.get("is_ready")}

        wait_until(are_ready, f"readiness of {nodes}")

    def save_disk_snapshot(self, node):
        self.signal_nodes([node], signal.SIGSTOP)
        time.sleep(0.01)  # Lets system calls in progress complete.
        shutil.copytree(self.directory / "data" / node, self.directory / "snapshots" / node)
        self.signal_nodes([node], signal.SIGCONT)

    def corrupt_state_files(self, node):
        """Damages every file of the node except recordings: JSON state, the command log, and etcd's log and database."""
        generator = self.corruption_generator
        for path in sorted((self.directory / "data" / node).rglob("*")):
            if path.suffix not in [".json", ".bin", ".wal"] and path.name != "db":
                continue
            contents = bytearray(path.read_bytes())
            offset = generator.randrange(len(contents.rstrip(b"\0")) or 1)  # etcd preallocates its files.
            digit_offsets = [index for index, byte in enumerate(contents) if chr(byte).isdigit()] if path.suffix == ".json" else []
            match generator.choice(["flip_bit", "flip_bit", "truncate", "zero_page"]):
                case "flip_bit" if contents:
                    contents[generator.choice(digit_offsets or [offset])] ^= 1  # A changed digit is still valid JSON.
                case "zero_page":
                    contents[offset : offset + PAGE_SIZE] = bytes(len(contents[offset : offset + PAGE_SIZE]))
                case _:
                    del contents[offset:]
            path.write_bytes(contents)

    def damage_disk(self, node, fault):
        if fault == "corrupt_state":
            return self.corrupt_state_files(node)
        data_directory = self.directory / "data" / node
        if fault == "corrupt_disk":
            for path in sorted([*data_directory.rglob("*.vxs"), *data_directory.rglob("*.commit")])[::3]:
                contents = bytearray(path.read_bytes())
                contents[len(contents) // 2] ^= 1
                path.write_bytes(contents)
            return
        shutil.rmtree(data_directory)
        if fault == "old_disk":
            shutil.copytree(self.directory / "snapshots" / node, data_directory)

    @contextlib.contextmanager
    def drop_packets(self, nodes, selectors):
        rules = {selector.format(self.hosts[node]) for node in nodes for selector in selectors}
        for rule in rules:
            run_ip(f"rule add preference 10 {rule} lookup {DISCARD_TABLE}")
        yield
        for rule in rules:
            run_ip(f"rule delete preference 10 {rule} lookup {DISCARD_TABLE}")

    @contextlib.contextmanager
    def pause_nodes(self, nodes, stop_duration_s):
        """Lets the nodes run briefly after each stop_duration_s; None stops them for the whole with block."""

        def throttle_nodes():
            while not is_reverted.wait(STARVATION_RUN_S):
                self.signal_nodes(nodes, signal.SIGSTOP)
                is_reverted.wait(stop_duration_s)
                self.signal_nodes(nodes, signal.SIGCONT)

        is_reverted = threading.Event()
        thread = threading.Thread(target=throttle_nodes, daemon=True)
        thread.start()
        yield
        is_reverted.set()
        thread.join()

    @contextlib.contextmanager
    def share_one_core(self, nodes, busy_process_count):
        """Confines the nodes to a core that also runs busy_process_count busy loops, at their own priority."""
        cores, node_pids = sorted(os.sched_getaffinity(0)), [self.processes[node].pid for node in nodes]
        with contextlib.ExitStack() as stack:
            for _ in range(busy_process_count):
                process = stack.enter_context(subprocess.Popen(["taskset", "-c", str(cores[-1]), "sh", "-c", "while :; do :; done"]))
                stack.callback(process.kill)
            set_affinity(node_pids, cores[-1:])
            yield
        set_affinity(node_pids, cores)

    @contextlib.contextmanager
    def restart_nodes(self, nodes, fault):
        with self.drop_packets(nodes, PARTITION_SELECTORS["partition"] if fault == "silent_crash" else []):
            self.stop_nodes(nodes, signal.SIGTERM if fault == "drain" else signal.SIGKILL)
            yield
            for node in nodes if fault in [*DISK_FAULTS, "corrupt_state"] else []:
                self.damage_disk(node, fault)
        self.start_nodes([node for node in nodes if node in self.nodes])

    def inject_fault(self, nodes, fault):
        """Returns a context manager; the fault lasts for its with block."""
        if fault in PARTITION_SELECTORS:
            return self.drop_packets(nodes, PARTITION_SELECTORS[fault])
        if fault in BUSY_PROCESS_COUNTS:
            return self.share_one_core(nodes, BUSY_PROCESS_COUNTS[fault])
        if fault in ["pause", "cpu_starvation"]:
            return self.pause_nodes(nodes, None if fault == "pause" else STARVATION_STOP_S)
        return self.restart_nodes(nodes, fault)
