"""Installs the SDK, builds the examples against it and runs them against a cluster."""

import ctypes
import json
import os
import re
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
    sources = directory / "share/voxcast/examples"
    run_program("cmake", "-S", sources, "-B", directory / "examples", f"-DCMAKE_PREFIX_PATH={directory}")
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


@pytest.mark.parametrize(
    "name, table",
    [("libvoxcast.so", "--dynamic"), ("libvoxcast_viewer.so", "--dynamic"), ("libvoxcast.a", "--extern-only")],
)
def test_library_defines_only_api_symbols(library_directory, name, table):
    symbols = run_program("nm", table, "--defined-only", "--just-symbols", library_directory / name).split()
    assert "voxcast_viewer_connect" in symbols
    assert [symbol for symbol in symbols if not symbol.startswith("voxcast_")] == []


def test_viewer_library_and_binding_have_the_viewer_half_of_the_api(prefix, library_directory):
    def find_functions(source):
        return set(re.findall(r"(?:VOXCAST_API|static extern) [\w* ]+ (voxcast_\w+)\(", source))

    expected = find_functions((prefix / "include/voxcast/voxcast.h").read_text().split("/* Capture */")[0])
    symbols = run_program("nm", "--dynamic", "--defined-only", "--just-symbols", library_directory / "libvoxcast_viewer.so")
    assert set(symbols.split()) == expected
    assert find_functions((prefix / "share/voxcast/bindings/csharp/NativeMethods.cs").read_text()) == expected
    assert "-lvoxcast_viewer" in run_program("pkg-config", "--libs", library_directory / "pkgconfig/voxcast_viewer.pc")


def test_viewer_library_needs_no_library_of_a_node(library_directory):
    section = run_program("readelf", "--dynamic", library_directory / "libvoxcast_viewer.so")
    names = set(re.findall(r"NEEDED.*\[lib(.+)\.so", section)) - {"c", "gcc_s", "m", "stdc++"}
    assert names == {"IPSec_MB", "crypto", "fmt", "hwy", "opus", "ssl"}


@pytest.mark.parametrize("name", ["example_viewer", "example_viewer_static", "pkg_config_viewer"])
def test_c_viewer_plays(prefix, library_directory, viewer_arguments, name):
    relay, certificate, ticket = viewer_arguments
    command = [prefix / "examples" / name, relay, certificate.read_text(), ticket.read_text()]
    assert "frame 60: " in run_program(*command, LD_LIBRARY_PATH=library_directory)


def test_python_viewer_plays(library_directory, viewer_arguments):
    command = [sys.executable, EXAMPLES / "viewer.py", *viewer_arguments]
    assert "with color" in run_program(*command, LD_LIBRARY_PATH=library_directory).splitlines()[59]


def run_csharp_program(prefix, library_directory, source, arguments):
    program = prefix / f"{source.stem}.exe"
    run_program("mcs", "-warnaserror", f"-out:{program}", source, *prefix.glob("share/voxcast/bindings/csharp/*.cs"))
    return run_program("mono", program, *arguments, LD_LIBRARY_PATH=library_directory)


def test_csharp_viewer_plays(prefix, library_directory, viewer_arguments):
    assert "frame 60: " in run_csharp_program(prefix, library_directory, EXAMPLES / "viewer.cs", viewer_arguments)


def test_csharp_binding_works_and_has_the_struct_sizes_of_c(prefix, library_directory, cluster, viewer_arguments):
    cluster.run_command("cue", "grün", "--stage", "main", "--channel", "lights", "--duration", 600)
    source = REPOSITORY / "tests/system/BindingTest.cs"
    conditions = run_csharp_program(prefix, library_directory, source, viewer_arguments).splitlines()
    (prefix / "sizes.c").write_text(f'#include <voxcast/voxcast.h>\n_Static_assert({" && ".join(conditions)}, "");')
    run_program("cc", "-fsyntax-only", "-I", prefix / "include", prefix / "sizes.c")


def test_real_time_calls_do_not_allocate(viewer_arguments):
    report = json.loads(run_program(BUILD_DIRECTORY / "bin/sdk_benchmark", *viewer_arguments, "--duration", "4"))
    assert report["point_count"]["count"] > 0 and report["played_audio_packet_count"] > 0
    assert report["connect"]["allocation_count"] > 0
    for function in ["get_frame", "pull_audio", "get_status", "set_head_pose"]:
        assert report[function]["allocation_count"] == 0


@pytest.fixture(scope="module")
def studio_stage(cluster):
    with cluster.config_path.open("a") as config:
        config.write("\n[stages.studio]\n[nodes.camera-1]\nrole = 'rig'\nstage = 'studio'\n")
        config.write(f"images = 'camera'\nlisten = '{cluster.host}:7850'\n")
    cluster.run_command("init", "--directory", cluster.directory)
    cluster.run_command("stage", "add", "studio")
    cluster.run_command("stage", "live", "studio")


@pytest.fixture
def rig(prefix, cluster, studio_stage):
    rig = subprocess.Popen([prefix / "examples/example_rig", cluster.config_path, "camera-1"], stdout=subprocess.PIPE)
    yield rig
    rig.terminate()
    rig.wait(30)


def test_opengl_viewer_draws_a_closed_surface_where_it_belongs(prefix, cluster, viewer_arguments, rig, tmp_path):
    relay, certificate, _ = viewer_arguments
    cluster.wait_until_playing("--stage", "studio")
    ticket = cluster.run_command("ticket", "--stage", "studio").stdout
    command = [prefix / "examples/example_opengl_viewer", relay, certificate.read_text(), ticket, tmp_path / "flag.ppm"]
    run_program("xvfb-run", "--auto-servernum", *command)
    pixels = list(struct.iter_unpack("3B", (tmp_path / "flag.ppm").read_bytes().removeprefix(b"P6\n800 600\n255\n")))
    rows, columns = zip(*(divmod(index, 800) for index, color in enumerate(pixels) if any(color)))
    # The flag measures 0.96 x 0.64 m, its center is 0.2 m above the camera, and a meter covers 214 pixels.
    assert (min(columns), max(columns), min(rows), max(rows)) == pytest.approx((297, 503, 189, 326), abs=16)
    interior = [pixels[800 * row + column] for row in range(205, 310) for column in range(315, 485)]
    assert all(red > 200 and blue < 80 for red, _, blue in interior)


def test_c_rig_outlasts_a_jump_of_its_cameras_clock(prefix, cluster, rig, tmp_path):
    rig.terminate()
    rig.wait(30)
    source_path, library_path = tmp_path / "clock.c", tmp_path / "clock.so"
    source_path.write_text(
        """#include <stdint.h>
        #include <time.h>
        int64_t voxcast_get_time_us(void) {
          static int call_count;
          struct timespec now;
          clock_gettime(CLOCK_BOOTTIME, &now);
          const int64_t jump_us = ++call_count == 11 ? 1LL << 32 : call_count == 21 ? -(1LL << 32) : 0;
          return now.tv_sec * 1000000LL + now.tv_nsec / 1000 + jump_us;
        }"""
    )
    run_program("clang-19", "-shared", "-fPIC", source_path, "-o", library_path)
    command = [prefix / "examples/example_rig", cluster.config_path, "camera-1"]
    environment = {**os.environ, "LD_PRELOAD": str(library_path)}
    with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True) as driver:
        try:
            refusals = (line for line in driver.stderr if "dropped an image" in line)
            assert "capture_time_us" in next(refusals) and "capture_time_us" in next(refusals)
            cluster.wait_until_playing("--stage", "studio")
            assert driver.poll() is None
        finally:
            driver.terminate()


def test_c_rig_reaches_a_viewer_at_its_calibrated_position(cluster, rig, tmp_path):
    ply_path = tmp_path / "flag.ply"
    wait_until(lambda: cluster.watch_stage("--stage", "studio", "--ply", ply_path).get("point_count", 0) > 0)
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


@pytest.mark.parametrize(
    "ticket_size, stage, expected_cause", [(20, b"main", b"ticket_malformed"), (None, b"studio", b"wrong_stage")]
)
def test_reports_the_cause_of_a_refusal(
    library_directory, cluster, viewer_arguments, studio_stage, request, ticket_size, stage, expected_cause
):
    library = ctypes.CDLL(library_directory / "libvoxcast_viewer.so")
    library.voxcast_viewer_get_refusal_cause.restype = ctypes.c_char_p
    relay, certificate, _ = viewer_arguments
    ticket = cluster.run_command("ticket", "--stage", "main").stdout.encode()[:ticket_size]
    options_type = runpy.run_path(EXAMPLES / "viewer.py")["ViewerOptions"]
    options, viewer = options_type(relay.encode(), certificate.read_bytes(), ticket, stage), ctypes.c_void_p()
    assert library.voxcast_viewer_connect(ctypes.byref(options), ctypes.byref(viewer)) == 0
    request.addfinalizer(lambda: library.voxcast_viewer_close(viewer))
    assert wait_until(lambda: library.voxcast_viewer_get_refusal_cause(viewer)) == expected_cause
