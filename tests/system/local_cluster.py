"""Runs `voxcast up` and the other commands the way a user does."""

import http.client
import json
import os
import random
import signal
import ssl
import subprocess
import time
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("VOXCAST_BUILD_DIRECTORY", REPOSITORY / "build/release")).resolve()
PROGRAM = BUILD_DIRECTORY / "bin/voxcast"
SHARED_DATA = REPOSITORY.parent / "shared/data"
SMALL_SCENE = ["--rigs", "3", "--points", "20000"]


def wait_until(condition, timeout_s=60, interval_s=0.2):
    """Returns the first true result of condition()."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline, f"the condition is still false after {timeout_s} s"
        time.sleep(interval_s)
    return result


def read_json_lines(text):
    return [json.loads(line) for line in text.splitlines()]


class LocalCluster:
    def __init__(self, directory):
        self.directory = directory
        self.config_path = directory / "voxcast.toml"
        self.credentials = directory / "credentials"
        self.environment = {**os.environ, "VOXCAST_CONFIG": str(self.config_path)}
        # Clusters on different loopback addresses do not compete for ports.
        self.host = f"127.{random.randint(1, 60)}.{random.randint(0, 255)}.{random.randint(1, 254)}"
        self.processes = []
        self.supervisor = None
        self.banner = ""

    def start_command(self, *arguments):
        command = [PROGRAM, *map(str, arguments)]
        self.processes.append(subprocess.Popen(command, env=self.environment, stdout=subprocess.PIPE, text=True))
        return self.processes[-1]

    def run_command(self, *arguments, check=True):
        command = [PROGRAM, *map(str, arguments)]
        result = subprocess.run(command, env=self.environment, capture_output=True, text=True, timeout=120)
        assert not check or result.returncode == 0, result.stderr
        return result

    def start_nodes(self, *options):
        """Options describe a new cluster; without them, the existing configuration is used."""
        layout = ["--host", self.host, *options] if options else []
        self.supervisor = self.start_command("up", "--directory", self.directory, *layout)
        self.banner = ""
        while "Ctrl-C" not in self.banner:
            line = self.supervisor.stdout.readline()
            assert line, "voxcast up exited"
            self.banner += line

    def stop_nodes(self):
        self.supervisor.send_signal(signal.SIGINT)
        assert self.supervisor.wait(30) == 0

    def kill_processes(self):
        for process in self.processes:
            process.kill()
            process.wait()

    def read_logs(self):
        return "".join(path.read_text(errors="replace") for path in self.directory.glob("logs/*.log"))

    def get_status(self):
        return json.loads(self.run_command("status", "--json", check=False).stdout)

    def get_node(self, name):
        return next((node for node in self.get_status()["nodes"] if node["name"] == name), {})

    def fetch_node_stages(self, name: str) -> list[dict]:
        """Returns the stage records of the node's own log, or none while it does not answer."""
        context = ssl.create_default_context(cafile=self.credentials / "ca.crt")
        context.load_cert_chain(self.credentials / "operator/node.crt", self.credentials / "operator/node.key")
        connection = http.client.HTTPSConnection(self.get_node(name)["address"], context=context, timeout=30)
        try:
            connection.request("GET", "/membership")
            return json.load(connection.getresponse())["membership"]["stages"]
        except ConnectionError:
            return []

    def get_process_id(self, name):
        return wait_until(lambda: self.get_node(name).get("process_id"))

    def watch_stage(self, *options, duration_s=1.5):
        """Returns the summary of `voxcast watch`."""
        result = self.run_command("watch", "--json", "--duration", duration_s, *options, check=False)
        assert result.stdout, result.stderr
        return read_json_lines(result.stdout)[-1]

    def wait_until_playing(self, *options):
        return wait_until(lambda: (summary := self.watch_stage(*options))["frame_count"] > 0 and summary)
