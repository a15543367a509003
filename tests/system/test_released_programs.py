"""Programs that were written against an earlier release build and play with this one.

releases/COMMIT-sdk.tar.xz is `git archive COMMIT include examples bindings`, and never changes. The files of d0219de differ from
those of d6630fb3 only in two comments, and 6c8a6fd has no C# binding.
"""

import re
import subprocess
import sys
import tarfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from local_cluster import BUILD_DIRECTORY, LocalCluster, wait_until
from test_sdk import pytestmark, run_program, studio_stage, viewer_arguments  # noqa: F401

RELEASES = ["6c8a6fd", "d6630fb3"]
HEADER = "include/voxcast/voxcast.h"


@pytest.fixture(scope="module")
def prefix(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """This build's SDK, with each release's files in a subdirectory."""
    directory = tmp_path_factory.mktemp("sdk")
    run_program("cmake", "--install", BUILD_DIRECTORY, "--component", "sdk", "--prefix", directory)
    for release in RELEASES:
        with tarfile.open(Path(__file__).parent / f"releases/{release}-sdk.tar.xz") as archive:
            archive.extractall(directory / release)
    return directory


@pytest.fixture(autouse=True)
def library_directory(prefix: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    directory = next(prefix.rglob("libvoxcast.so")).parent
    monkeypatch.setenv("LD_LIBRARY_PATH", str(directory))
    return directory


def read_declarations(root: Path) -> str:
    """Returns the header under root on one line, without comments."""
    return " ".join(re.sub(r"/\*.*?\*/", "", (root / HEADER).read_text(), flags=re.DOTALL).split()).replace("( ", "(")


def list_layout_expressions(declarations: str) -> Iterator[str]:
    """Yields a C expression for each constant, struct size, member offset and member size."""
    yield from re.findall(r"(VOXCAST_\w+) = \d", declarations)
    yield from re.findall(r"#define (VOXCAST_\w+) \d", declarations)
    for name, body in re.findall(r"typedef struct (\w+) \{(.*?)\}", declarations):
        yield f"sizeof({name})"
        for member in re.findall(r"(\w+)(?:\[\w+\])?[,;]", body):
            yield f"offsetof({name}, {member})"
            yield f"sizeof((({name}*)0)->{member})"


def compile_program(source_path: Path, root: Path, program_path: Path, *options: str | Path) -> Path:
    run_program("cc", "-Wall", "-Werror", "-I", root / "include", source_path, "-o", program_path, *options)
    return program_path


@pytest.mark.parametrize("release", RELEASES)
def test_constants_and_structs_keep_their_layout(prefix: Path, tmp_path: Path, release: str) -> None:
    expressions = list(list_layout_expressions(read_declarations(prefix / release)))
    assert {"VOXCAST_STATE_DENIED", "offsetof(voxcast_point, z)", "offsetof(voxcast_stage, name)"} <= set(expressions)
    statements = "".join(f'printf("{expression} %ld\\n", (long){expression});\n' for expression in expressions)
    source_path = tmp_path / "layout.c"
    source_path.write_text(f"#include <stdio.h>\n#include <voxcast/voxcast.h>\nint main(void) {{\n{statements}}}\n")
    expected, actual = (run_program(compile_program(source_path, root, tmp_path / "layout")) for root in [prefix / release, prefix])
    assert actual.splitlines() == expected.splitlines()


@pytest.mark.parametrize("release", RELEASES)
def test_functions_keep_their_signatures(prefix: Path, release: str) -> None:
    pattern = r"VOXCAST_API ([\w* ]+) (voxcast_\w+)\((.*?)\);"
    expected, actual = (
        {name: (result_type, parameters) for result_type, name, parameters in re.findall(pattern, read_declarations(root))}
        for root in [prefix / release, prefix]
    )
    assert {"voxcast_viewer_connect", "voxcast_rig_open"} <= expected.keys()
    for name, (result_type, parameters) in expected.items():
        assert actual[name][1] == parameters
        # A caller of a void function ignores a result that was added later.
        assert actual[name][0] == result_type or (result_type, actual[name][0]) == ("void", "voxcast_result"), name


@pytest.mark.parametrize("release", RELEASES)
def test_examples_build_with_their_own_cmake_project(prefix: Path, tmp_path: Path, viewer_arguments: tuple, release: str) -> None:
    run_program("cmake", "-S", prefix / release / "examples", "-B", tmp_path, f"-DCMAKE_PREFIX_PATH={prefix}")
    run_program("cmake", "--build", tmp_path)
    relay, certificate, ticket = viewer_arguments
    assert "frame 60: " in run_program(tmp_path / "example_viewer_static", relay, certificate.read_text(), ticket.read_text())


@pytest.mark.parametrize("release", RELEASES)
def test_a_viewer_plays_a_rig_with_both_compiled_against_the_released_header(
    prefix: Path, library_directory: Path, tmp_path: Path, cluster: LocalCluster, viewer_arguments: tuple, studio_stage: None, release: str
) -> None:
    root = prefix / release
    viewer_path, rig_path = (
        compile_program(root / f"examples/{name}.c", root, tmp_path / name, "-L", library_directory, "-lvoxcast", "-lm")
        for name in ["viewer", "rig"]
    )
    relay, certificate, _ = viewer_arguments
    ticket = cluster.run_command("ticket", "--stage", "studio").stdout.strip()
    with subprocess.Popen([rig_path, cluster.config_path, "camera-1"]) as rig:
        try:
            wait_until(lambda: cluster.watch_stage("--stage", "studio").get("point_count", 0) > 0)
            assert re.search(r"frame 60: [1-9]\d* points", run_program(viewer_path, relay, certificate.read_text(), ticket))
            assert rig.poll() is None
        finally:
            rig.terminate()


def test_the_first_python_viewer_plays(prefix: Path, viewer_arguments: tuple) -> None:
    assert "with color" in run_program(sys.executable, prefix / "6c8a6fd/examples/viewer.py", *viewer_arguments).splitlines()[59]


@pytest.mark.parametrize("binding_root", ["d6630fb3", "share/voxcast"])
def test_the_csharp_viewer_plays_with_either_binding(prefix: Path, tmp_path: Path, viewer_arguments: tuple, binding_root: str) -> None:
    sources = [prefix / "d6630fb3/examples/viewer.cs", *(prefix / binding_root).glob("bindings/csharp/*.cs")]
    run_program("mcs", "-warnaserror", f"-out:{tmp_path / 'viewer.exe'}", *sources)
    assert "frame 60: " in run_program("mono", tmp_path / "viewer.exe", *viewer_arguments)
