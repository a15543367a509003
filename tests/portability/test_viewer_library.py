"""Runs the cross-compiled viewer libraries, which `make portability-test` builds, in emulators."""

import os
import re
import signal
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).parents[1] / "system"))
from local_cluster import BUILD_DIRECTORY, REPOSITORY, LocalCluster, read_json_lines, wait_until

PLATFORMS = ["arm64", "windows"]
TRANSPORTS = {"udp": 1, "websocket": 2}
# An emulator decodes all layers of this scene in real time. Two encoders would code it differently.
LAYOUT = ["--rigs", "2", "--points", "2000", "--encoders", "1", "--relays", "3", "--archives", "0"]
COMPARED_FRAME_COUNT = 60


@pytest.fixture(scope="module", autouse=True)
def wine_prefix():
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("WINEPREFIX", str(REPOSITORY / "build/viewer-windows/wine"))
        patch.setenv("WINEDEBUG", "-all")
        patch.setenv("WINEDLLOVERRIDES", "mscoree,mshtml,winemenubuilder.exe=")  # No downloads or menu entries.
        patch.delenv("DISPLAY", raising=False)
        subprocess.run(["wineboot", "--init"], check=True, timeout=600)
        yield
        subprocess.run(["wineserver", "--wait"], timeout=120)


def get_command(platform, program):
    return {
        "native": [BUILD_DIRECTORY / "bin" / program],
        "arm64": ["qemu-aarch64", "-L", "/usr/aarch64-linux-gnu", REPOSITORY / "build/viewer-arm64/bin" / program],
        "windows": ["wine", REPOSITORY / f"build/viewer-windows/bin/{program}.exe"],
    }[platform]


@pytest.fixture
def cluster(tmp_path):
    cluster = LocalCluster(tmp_path / "cluster")
    try:
        cluster.start_nodes(*LAYOUT)
        yield cluster
    finally:
        cluster.kill_processes()


class Probe:
    def __init__(self, cluster, platform, transport):
        relay = tomllib.loads(cluster.config_path.read_text())["nodes"]["relay-1"]["listen"]
        command = [*get_command(platform, "viewer_probe"), relay, "ca.crt", "demo.ticket", str(transport)]
        self.output_path = cluster.directory / f"{platform}.jsonl"
        with self.output_path.open("w") as output:
            self.process = subprocess.Popen(command, cwd=cluster.credentials, stdin=subprocess.PIPE, stdout=output)
        cluster.processes.append(self.process)

    def read_frames(self):
        assert self.process.poll() is None, "the viewer exited"
        return read_json_lines(self.output_path.read_text().rpartition("\n")[0])


def count_identical_frames(frames, reference_frames):
    """Compares the frames that both viewers received in full. Each relay decides that by itself."""

    def map_checksums(entries):
        return {
            (entry["capture_time_us"], entry["layer_count"], entry["point_count"]): entry["checksum"]
            for entry in entries
            if entry["layer_count"] == entry["full_layer_count"] and entry["point_count"] > 0
        }

    checksums, expected_checksums = map_checksums(frames), map_checksums(reference_frames)
    keys = checksums.keys() & expected_checksums.keys()
    assert [key for key in keys if checksums[key] != expected_checksums[key]] == []
    return len(keys)


@pytest.mark.parametrize("transport", TRANSPORTS)
@pytest.mark.parametrize("platform", PLATFORMS)
def test_plays_the_same_points_as_x86_64_before_and_after_its_relay_crashes(cluster, platform, transport):
    reference = Probe(cluster, "native", TRANSPORTS["udp"])
    probe = Probe(cluster, platform, TRANSPORTS[transport])

    def is_playing(excluded_relay):
        frames = [frame for frame in probe.read_frames()[first_index:] if frame["relay"] != excluded_relay]
        return (
            count_identical_frames(frames, reference.read_frames()) >= COMPARED_FRAME_COUNT
            and sum(frame["audio_peak"] > 0.01 for frame in frames) >= COMPARED_FRAME_COUNT
        )

    first_index = 0
    wait_until(lambda: is_playing(None), timeout_s=120)
    process_ids = {node["name"]: node["process_id"] for node in cluster.get_status()["nodes"]}
    relay = wait_until(lambda: probe.read_frames()[-1]["relay"])
    cluster.supervisor.send_signal(signal.SIGSTOP)  # It would restart the relay.
    os.kill(process_ids[relay], signal.SIGKILL)
    first_index = len(probe.read_frames())
    wait_until(lambda: is_playing(relay), timeout_s=120)

    frames = probe.read_frames()
    capture_times = [frame["capture_time_us"] for frame in frames]
    assert capture_times == sorted(set(capture_times))
    assert {frame["transport"] for frame in frames if frame["relay"]} == {TRANSPORTS[transport]}
    probe.process.stdin.close()
    assert probe.process.wait(60) == 0


@pytest.mark.parametrize("fixture", sorted(REPOSITORY.glob("tests/codec/fixtures/*.vxc")), ids=lambda path: path.stem)
@pytest.mark.parametrize("platform", PLATFORMS)
def test_fixture_decodes_to_the_committed_checksums(platform, fixture):
    with fixture.open("rb") as contents:
        output = subprocess.check_output(get_command(platform, "decode_fixture"), stdin=contents, text=True)
    assert output == fixture.with_suffix(".txt").read_text()


def test_windows_library_imports_only_system_libraries_and_exports_only_the_api():
    library = REPOSITORY / "build/viewer-windows/bin/voxcast_viewer.dll"
    headers = subprocess.check_output(["x86_64-w64-mingw32-objdump", "--private-headers", library], text=True)
    imports = set(re.findall(r"dll name: (\S+)\.dll", headers.lower()))
    assert "ws2_32" in imports
    assert imports <= {"advapi32", "bcrypt", "crypt32", "kernel32", "msvcrt", "mswsock", "user32", "winmm", "ws2_32"}
    exports = re.findall(r"\] (\w+)", headers.split("[Ordinal/Name Pointer] Table\n")[1].split("\n\n")[0])
    command = ["nm", "--dynamic", "--defined-only", "--just-symbols", BUILD_DIRECTORY / "lib/libvoxcast_viewer.so"]
    assert set(exports) == set(subprocess.check_output(command, text=True).split())


@pytest.mark.parametrize("language", ["c", "c++"])
def test_headers_compile_for_msvc_without_gnu_extensions(language):
    source = "".join(f'#include "{path}"\n' for path in REPOSITORY.glob("include/voxcast/*.h"))
    prelude = "#include <stddef.h>\n#include <stdint.h>\n#define __attribute__ unknown_to_msvc\n"
    flags = ["--target=x86_64-pc-windows-msvc", "-ffreestanding", "-fsyntax-only", "-Wall", "-pedantic", "-Werror"]
    command = ["clang-19", *flags, "-Wno-keyword-macro", "-x", language, "-"]
    subprocess.run(command, input=prelude + source, text=True, check=True)
