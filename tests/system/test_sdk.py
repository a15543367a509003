"""Installs the SDK, builds the examples against it and runs them against a cluster."""

import ctypes
import json
import os
import runpy
import shlex
import signal
import struct
import subprocess
import sys
import tomllib

import pytest

from local_cluster import BUILD_DIRECTORY, REPOSITORY, wait_until

EXAMPLES = REPOSITORY / "examples"

pytestmark = pytest.mark.skipif(
    "VOXCAST_SANITIZERS:STRING=\n" not in (BUILD_DIRECTORY / "CMakeCache.txt").read_text(),
    reason="a program without a sanitizer's runtime cannot load an instrumented library",
)


def run_program(*command, **environment):
    result = subprocess.run(
        command, env={**os.environ, **environment}, capture_output=True, text=True, timeout=120
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    directory = tmp_path_factory.mktemp("sdk")
    run_program("cmake", "--install", BUILD_DIRECTORY, "--component", "sdk", "--prefix", directory)
    run_program("cmake", "-S", EXAMPLES, "-B", directory / "examples", f"-DCMAKE_PREFIX_PATH={directory}")
    run_program("cmake", "--build", directory / "examples")
    package_file = next(directory.rglob("voxcast.pc"))
    flags = shlex.split(run_program("pkg-config", "--cflags", "--libs", package_file))
    run_program("cc", EXAMPLES / "viewer.c", "-o", directory / "examples/pkg_config_viewer", *flags)
    return directory


@pytest.fixture(scope="module")
def library_directory(prefix):
    return next(prefix.rglob("libvoxcast.so")).parent


@pytest.fixture(scope="module")
def viewer_arguments(cluster):
    relay = tomllib.loads(cluster.config_path.read_text())["nodes"]["relay-1"]["listen"]
    return relay, cluster.credentials / "ca.crt", cluster.credentials / "demo.ticket"


@pytest.mark.parametrize("name, table", [("libvoxcast.so", "--dynamic"), ("libvoxcast.a", "--extern-only")])
def test_library_defines_only_api_symbols(library_directory, name, table):
    symbols = run_program("nm", table, "--defined-only", "--just-symbols", library_directory / name).split()
    assert "voxcast_viewer_connect" in symbols
    assert [symbol for symbol in symbols if not symbol.startswith("voxcast_")] == []


@pytest.mark.parametrize("name", ["example_viewer", "example_viewer_static", "pkg_config_viewer"])
def test_c_viewer_plays(prefix, library_directory, viewer_arguments, name):
    relay, certificate, ticket = viewer_arguments
    command = [prefix / "examples" / name, relay, certificate.read_text(), ticket.read_text()]
    assert "frame 60: " in run_program(*command, LD_LIBRARY_PATH=library_directory)


def test_python_viewer_plays(library_directory, viewer_arguments):
    command = [sys.executable, EXAMPLES / "viewer.py", *viewer_arguments]
    assert "with color" in run_program(*command, LD_LIBRARY_PATH=library_directory).splitlines()[59]


def test_real_time_calls_do_not_allocate(viewer_arguments):
    report = json.loads(run_program(BUILD_DIRECTORY / "bin/sdk_benchmark", *viewer_arguments, "--duration", "4"))
    assert report["point_count"]["count"] > 0 and report["played_audio_packet_count"] > 0
    assert report["connect"]["allocation_count"] > 0
    for function in ["get_frame", "pull_audio", "get_status", "set_head_pose"]:
        assert report[function]["allocation_count"] == 0


def test_c_rig_reaches_a_viewer_at_its_calibrated_position(prefix, cluster, tmp_path):
    with cluster.config_path.open("a") as config:
        config.write("\n[stages.studio]\n[nodes.camera-1]\nrole = 'rig'\nstage = 'studio'\n")
        config.write(f"images = 'camera'\nlisten = '{cluster.host}:7850'\n")
    cluster.run_command("init", "--directory", cluster.directory)
    cluster.run_command("stage", "add", "studio")
    cluster.run_command("stage", "live", "studio")
    rig = subprocess.Popen([prefix / "examples/example_rig", cluster.config_path, "camera-1"], stdout=subprocess.PIPE)
    cluster.processes.append(rig)

    ply_path = tmp_path / "flag.ply"
    wait_until(lambda: cluster.watch_stage("--stage", "studio", "--ply", ply_path)["point_count"] > 0)
    points = list(struct.iter_unpack("<3f3B", ply_path.read_bytes().split(b"end_header\n", 1)[1]))
    columns = list(zip(*points))
    # A layer may mix two point densities, which would shift the mean position.
    x, y, z = ((min(values) + max(values)) / 2 for values in columns[:3])
    red, _, blue = (sum(values) / len(points) for values in columns[3:])
    assert (x, y, z) == pytest.approx((0, 1.2, 0), abs=0.08)
    assert (red, blue) == pytest.approx((240, 30), abs=15)
    rig.send_signal(signal.SIGINT)
    assert rig.communicate(timeout=30)[0] == b"", "the library must not log to stdout"
    assert rig.returncode == 0


class Stage(ctypes.Structure):
    _fields_ = [("state", ctypes.c_int), ("name", ctypes.c_char * 65)]


def test_lists_stages_switches_stage_and_limits_bandwidth(library_directory, cluster, viewer_arguments, request):
    example = runpy.run_path(EXAMPLES / "viewer.py")
    library = ctypes.CDLL(library_directory / "libvoxcast.so")
    cluster.run_command("stage", "add", "empty")
    cluster.run_command("stage", "live", "empty")
    wait_until(lambda: cluster.watch_stage("--stage", "empty")["relay"])
    relay, certificate, ticket = viewer_arguments
    options = example["ViewerOptions"](relay.encode(), certificate.read_bytes(), ticket.read_bytes(), b"empty")
    viewer, frame, stages = ctypes.c_void_p(), example["Frame"](), (Stage * 8)()
    assert library.voxcast_viewer_connect(ctypes.byref(options), ctypes.byref(viewer)) == 0
    request.addfinalizer(lambda: library.voxcast_viewer_close(viewer))

    def get_new_layer_count():
        return library.voxcast_viewer_get_frame(viewer, ctypes.c_int64(0), ctypes.byref(frame)) and frame.layer_count

    stage_count = wait_until(lambda: library.voxcast_viewer_list_stages(viewer, stages, ctypes.c_size_t(8)))
    assert {b"empty", b"main"} <= {stage.name for stage in stages[:stage_count]}
    assert not get_new_layer_count()
    assert library.voxcast_viewer_switch_stage(viewer, b"main") == 0
    wait_until(lambda: get_new_layer_count() > 1)
    max_point_count = frame.point_count // 2
    library.voxcast_viewer_set_max_point_count(viewer, ctypes.c_uint32(max_point_count))
    wait_until(lambda: get_new_layer_count() and frame.point_count <= max_point_count)
    for _ in range(10):
        wait_until(get_new_layer_count)
        assert frame.point_count <= max_point_count
    library.voxcast_viewer_set_bandwidth_limit(viewer, ctypes.c_double(0.05))
    wait_until(lambda: get_new_layer_count() == 1)
