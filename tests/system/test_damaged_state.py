"""One node's damaged files must change nothing that viewers and operators see."""

import ctypes
import json
import os
import random
import re
import shutil
import signal
import time
from pathlib import Path

import pytest

import local_cluster
from conftest import manage_cluster
from local_cluster import read_json_lines, wait_until

SMALL_CLUSTER = ["--rigs", 1, "--points", 5000, "--relays", 2]
CONTROL_NAMES = ["control-1", "control-2", "control-3"]
PREVIOUS_BUILD_DIRECTORY = os.environ.get("VOXCAST_PREVIOUS_BUILD_DIRECTORY")


class Show:
    """A live stage with a recording, and what must stay true of both."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.data = cluster.directory / "data"
        cluster.start_nodes(*SMALL_CLUSTER)
        for state in ["hold", "live"]:
            cluster.run_command("stage", state, "main")
        self.wait_for_state_files()
        self.frames = wait_until(self.list_frames)

    def wait_for_state_files(self):
        for pattern in ["membership.*", "timebase.json"]:  # An earlier release writes membership.json.
            wait_until(lambda: len({path.parent for path in self.data.glob(f"*/{pattern}")}) == 8)

    def list_frames(self):
        return read_json_lines(self.cluster.run_command("replay", "frames", "--json", check=False).stdout)

    def get_database_path(self, name):
        return self.data / name / "etcd/member/snap/db"

    def restart_node(self, name, damage_files):
        process_id = self.cluster.get_process_id(name)
        os.killpg(process_id, signal.SIGSTOP)
        damage_files()
        os.killpg(process_id, signal.SIGKILL)
        wait_until(lambda: self.cluster.get_process_id(name) != process_id)

    def flip_segment_hash(self, name):
        """Changes a segment's hash in every page of a member's database that holds it."""
        path = self.get_database_path(name)
        contents = path.read_bytes()
        hashes = [bytes.fromhex(file.name.split(".")[1])[::-1] for file in sorted(self.data.rglob("*.vxs"))]
        patterns = [encode_varint(int.from_bytes(value, "little")) for value in hashes]
        pattern = next(pattern for pattern in patterns if pattern in contents)
        for match in re.finditer(re.escape(pattern), contents):
            overwrite_bytes(path, match.start(), bytes([pattern[0] ^ 1]))

    def assert_is_intact(self):
        wait_until(lambda: all(node["is_ready"] for node in self.cluster.get_status()["nodes"]), 30)
        wait_until(lambda: self.cluster.watch_stage(duration_s=0.7)["frame_count"] > 0, 20)
        for node in self.cluster.get_status()["nodes"]:
            # Each restart of the whole cluster can add 10 s, and the damage 28 hours.
            assert node.get("cluster_time_seconds", 0) < time.time() + 3600
        frames = wait_until(self.list_frames, 30)
        assert all(frame in frames for frame in self.frames)
        wait_until(self.has_three_intact_copies, 30)

    def has_three_intact_copies(self):
        result = self.cluster.run_command("replay", "verify", "--json", check=False)
        return result.returncode == 0 and read_json_lines(result.stdout)[0]["under_replicated_segment_count"] == 0


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value % 128 + 128]) + encode_varint(value >> 7)


def overwrite_bytes(path, offset, replacement):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(replacement)


def advance_times(path, checksum):
    """Adds 28 hours to each time in a state file, whose checksum is then "stale", "valid" or "absent"."""
    text, count = re.subn(r'(?<![\d"])\d{16}(?!\d)', lambda match: str(int(match[0]) + 10**11), path.read_text())
    assert count > 0
    if checksum != "stale" and text.startswith('{"checksum"'):
        text = json.dumps(json.loads(text)["contents"])
        if checksum == "valid":
            compute_hash = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
            compute_hash.restype = ctypes.c_uint64
            text = f'{{"checksum":"{compute_hash(text.encode(), ctypes.c_size_t(len(text))):016x}","contents":{text}}}\n'
    path.write_text(text)


def write_legacy_membership(path):
    """Writes the file of a release up to 0.2.0, with a stale checksum."""
    stage = {"name": "main", "state": "live", "state_change_time": int(time.time() * 10**6)}
    contents = json.dumps({"store_id": "1", "revision": 1, "membership": {"nodes": [], "stages": [stage]}})
    path.write_text(f'{{"checksum":"{0:016x}","contents":{contents}}}\n')


def damage_at_random(generator, path):
    size = max(1, len(path.read_bytes().rstrip(b"\0")))
    kind = generator.choice(["bits", "zeros", "noise", "truncation", "removal"])
    offset = generator.randrange(size)
    print(f"{kind} at offset {offset} of {path}")
    if kind == "bits":
        contents = path.read_bytes()
        for index in generator.sample(range(size), 1 + size // 2000):
            overwrite_bytes(path, index, bytes([contents[index] ^ 1 << generator.randrange(8)]))
    elif kind == "truncation":
        os.truncate(path, offset)
    elif kind == "removal":
        path.unlink()
    else:
        count = min(4096, size - offset)
        overwrite_bytes(path, offset, bytes(count) if kind == "zeros" else generator.randbytes(count))


@pytest.fixture(scope="module")
def shared_show(tmp_path_factory):
    for cluster in manage_cluster(tmp_path_factory.mktemp("cluster"), []):
        yield Show(cluster)


@pytest.fixture
def show(shared_show):
    for path in list(shared_show.data.glob("*/*.damaged-*")):
        (shutil.rmtree if path.is_dir() else os.remove)(path)
    return shared_show


@pytest.mark.parametrize("file_name", ["membership.json", "timebase.json"])
def test_a_wrong_time_in_one_file_does_not_spread(show, file_name):
    name = "relay-2" if file_name == "membership.json" else "rig-1"
    path = show.data / name / file_name

    def damage_file(path, checksum):
        if file_name == "membership.json":
            write_legacy_membership(path)
        advance_times(path, checksum)

    for checksum in ["valid", "stale"]:
        show.restart_node(name, lambda: damage_file(path, checksum))
        show.assert_is_intact()
    assert [file.name for file in show.data.rglob("*.damaged-*")] == [f"{file_name}.damaged-1"]

    show.cluster.stop_nodes()
    damage_file(show.data / "encoder-1" / file_name, "absent")
    show.cluster.start_nodes()
    show.assert_is_intact()


def test_a_flipped_bit_in_each_log_file_does_not_spread(show):
    paths = [show.data / "relay-2" / name for name in ["commands.bin", "membership.bin"]]

    def flip_bits():
        for path in paths:
            offset = path.stat().st_size - 600  # In the last command.
            overwrite_bytes(path, offset, bytes([path.read_bytes()[offset] ^ 1]))

    show.restart_node("relay-2", flip_bits)
    show.assert_is_intact()
    assert sorted(show.data.rglob("*.damaged-*")) == [Path(f"{path}.damaged-1") for path in paths]
    assert show.cluster.fetch_node_stages("relay-2") == show.cluster.fetch_node_stages("relay-1")


def test_a_flipped_bit_in_one_etcd_database_does_not_spread(show):
    show.cluster.stop_nodes()
    show.flip_segment_hash("control-3")
    show.cluster.start_nodes()
    show.assert_is_intact()

    show.flip_segment_hash("control-1")  # While its member runs.
    wait_until((show.data / "control-1/etcd.damaged-1").exists, 20)
    show.assert_is_intact()
    assert sorted(path.parent.name for path in show.data.glob("*/etcd.damaged-*")) == ["control-1", "control-3"]


def test_etcd_forms_again_from_one_intact_member_or_none(show):
    for names in [CONTROL_NAMES[1:], CONTROL_NAMES]:
        show.cluster.run_command("stage", "hold", "main")
        show.cluster.stop_nodes()
        for path in map(show.get_database_path, names):
            overwrite_bytes(path, 8192, bytes(path.stat().st_size - 8192))
        damaged_contents = show.get_database_path(names[0]).read_bytes()
        show.cluster.start_nodes()
        assert show.cluster.run_command("stage", "list").stdout.split() == ["hold", "main"]
        assert (show.data / names[0] / "etcd.damaged-1/member/snap/db").read_bytes() == damaged_contents
        # A member that replays the log of a recovered one instead of copying its database can differ from it.
        assert names == CONTROL_NAMES or all(any(show.data.glob(f"{name}/etcd/member/snap/*.snap")) for name in names)
        show.cluster.run_command("stage", "live", "main")
        show.assert_is_intact()
        assert sorted(path.parent.name for path in show.data.glob("*/etcd.damaged-1")) == names


@pytest.mark.parametrize("seed", range(int(os.environ.get("VOXCAST_DAMAGE_SEED_COUNT", "1"))))
def test_survives_random_damage_to_each_state_file_of_each_role(show, seed):
    generator = random.Random(seed)
    for etcd_pattern in ["db", "*.wal"]:
        show.wait_for_state_files()
        show.cluster.stop_nodes()
        patterns_by_role = {
            "rig": ["*.json", "*.bin"],
            "encoder": ["*"],
            "relay": ["*"],
            "archive": ["*.json", "*.bin"] if etcd_pattern == "db" else ["*"],
            "control": [etcd_pattern, "*.snap"],
        }
        for role, patterns in patterns_by_role.items():
            directory = generator.choice(sorted(show.data.glob(f"{role}-*")))
            for path in sorted(path for pattern in patterns for path in directory.rglob(pattern)):
                if path.is_file() and path.stat().st_size > 0:
                    damage_at_random(generator, path)
        show.cluster.start_nodes()
        show.assert_is_intact()


@pytest.mark.skipif(not PREVIOUS_BUILD_DIRECTORY, reason="VOXCAST_PREVIOUS_BUILD_DIRECTORY is not set")
@pytest.mark.parametrize("is_damaged", [False, True])
def test_migrates_the_data_of_the_previous_release(new_cluster, monkeypatch, is_damaged):
    with monkeypatch.context() as patch:
        patch.setattr(local_cluster, "PROGRAM", Path(PREVIOUS_BUILD_DIRECTORY) / "bin/voxcast")
        show = Show(new_cluster)
        if is_damaged:  # That release spreads the time to etcd and to every node.
            show.restart_node("encoder-1", lambda: advance_times(show.data / "encoder-1/membership.json", "absent"))
            wait_until(lambda: new_cluster.watch_stage()["frame_count"] == 0)
        new_cluster.stop_nodes()
    if is_damaged:
        advance_times(show.data / "rig-1/timebase.json", "absent")
        for name in CONTROL_NAMES:
            show.flip_segment_hash(name)
    new_cluster.start_nodes()
    show.assert_is_intact()
    for state in ["hold", "live"]:
        new_cluster.run_command("stage", state, "main")
    new_cluster.stop_nodes()
    new_cluster.start_nodes()
    show.assert_is_intact()
    assert not list(show.data.rglob("*.damaged-*"))
    [stage] = new_cluster.fetch_node_stages("relay-1")
    assert 0 < stage["state_change_time"] < (time.time() + 300) * 10**6
