"""voxcast encode and decode as a user runs them."""

import lzma
import os
import pty
import struct
import subprocess
import tarfile

import pytest

from local_cluster import PROGRAM, SHARED_DATA


def run_voxcast(*arguments, stderr=subprocess.PIPE):
    return subprocess.run([PROGRAM, *arguments], stderr=stderr, text=True, timeout=300)


def read_positions(path):
    body = path.read_bytes().split(b"end_header\n", 1)[1]
    return sorted(struct.iter_unpack("<fff3x", body))


@pytest.fixture
def small_ply(tmp_path):
    path = tmp_path / "small.ply"
    properties = "".join(f"property float {axis}\n" for axis in "xyz")
    path.write_text(
        f"ply\nformat ascii 1.0\nelement vertex 3\n{properties}end_header\n"
        "1 2 3\n-40 5 6\nnan 0 0\n"
    )
    return path


@pytest.mark.skipif(not SHARED_DATA.exists(), reason="../shared/data is missing")
def test_real_captures_round_trip_with_exact_geometry(tmp_path):
    with tarfile.open(SHARED_DATA / "clouds/tum_sitting.tar.xz") as archive:
        archive.extractall(tmp_path)
    inputs = tmp_path / "tum_sitting"
    for path in SHARED_DATA.glob("clouds/*.ply.xz"):
        (inputs / path.stem).write_bytes(lzma.decompress(path.read_bytes()))
    assert run_voxcast("encode", inputs, "-o", tmp_path / "all.vxc").returncode == 0
    assert run_voxcast("decode", tmp_path / "all.vxc", "-o", tmp_path / "out").returncode == 0
    outputs = sorted((tmp_path / "out").iterdir())
    assert len(outputs) == 12
    for expected, actual in zip(sorted(inputs.iterdir()), outputs):
        assert read_positions(actual) == read_positions(expected), expected.name


def test_non_finite_points_are_reported_and_a_truncated_file_fails(small_ply, tmp_path):
    output = tmp_path / "small.vxc"
    assert "Dropped 1 " in run_voxcast("encode", small_ply, "-o", output).stderr
    output.write_bytes(output.read_bytes()[:-1])
    result = run_voxcast("decode", output, "-o", tmp_path / "out")
    assert result.returncode == 1
    assert "truncated" in result.stderr


def test_decode_never_mixes_its_frames_with_those_of_a_longer_sequence(small_ply, tmp_path):
    run_voxcast("encode", small_ply, small_ply, "-o", tmp_path / "long.vxc")
    small_ply.write_text(small_ply.read_text().replace("1 2 3", "7 8 9"))
    run_voxcast("encode", small_ply, "-o", tmp_path / "short.vxc")
    output_directory = tmp_path / "out"
    for name in ("short.vxc", "long.vxc", "long.vxc"):
        assert run_voxcast("decode", tmp_path / name, "-o", output_directory).returncode == 0
    result = run_voxcast("decode", tmp_path / "short.vxc", "-o", output_directory)
    assert result.returncode == 1
    assert "frame_00000001.ply" in result.stderr
    frames = [read_positions(path) for path in output_directory.iterdir()]
    assert frames == 2 * [[(-40, 5, 6), (1, 2, 3)]]


def test_a_sequence_with_16_bit_colors_fades_to_black(tmp_path):
    properties = "".join(f"property ushort {name}\n" for name in "x y z red green blue".split())
    header = f"ply\nformat ascii 1.0\nelement vertex 1\n{properties}end_header\n"
    for index, level in enumerate([200, 30000, 400]):
        (tmp_path / f"{index}.ply").write_text(f"{header}1 2 3 {level} {level} {level}\n")
    run_voxcast("encode", tmp_path, "--quality", "100", "-o", tmp_path / "fade.vxc")
    run_voxcast("decode", tmp_path / "fade.vxc", "-o", tmp_path / "out")
    levels = [path.read_bytes()[-1] for path in sorted((tmp_path / "out").iterdir())]
    assert levels == pytest.approx([1, 117, 2], abs=2)


def test_a_sequence_may_start_with_a_pipe(small_ply, tmp_path):
    command = [PROGRAM, "encode", "/dev/stdin", small_ply, "--voxel-size", "1", "-o", tmp_path / "piped.vxc"]
    result = subprocess.run(command, input=small_ply.read_text(), capture_output=True, text=True, timeout=300)
    assert "2 frames" in result.stderr


def test_only_a_terminal_gets_a_progress_bar(small_ply, tmp_path):
    arguments = ("encode", small_ply, "-o", tmp_path / "small.vxc")
    assert "%" not in run_voxcast(*arguments).stderr
    controller, terminal = pty.openpty()
    with os.fdopen(controller, "rb") as reader, os.fdopen(terminal, "wb") as writer:
        run_voxcast(*arguments, stderr=writer)
        assert b"#] 100%" in reader.readline()
