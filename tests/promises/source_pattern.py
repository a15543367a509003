"""Rig input that identifies itself: the frames of source_pattern.c, and one tone for each stage."""

import base64
import cmath
import ctypes
import math
import struct
import subprocess
import wave
from pathlib import Path

FRAME_COUNT = 32
TILE_COUNT = 36 * 36
VOXELS_PER_SLICE = 40_000
MAX_STAGE_COUNT = 3
POINT_SIZE = 16
SAMPLE_RATE_HZ = 48000
TONE_SPACING_HZ = 1000
TONE_AMPLITUDE = 0.5
COMPARISON_FIELDS = [
    "stage_index",
    "frame_index",
    "wrong_point_count",
    "missing_voxel_count",
    "color_mean_square_error",
    "cell_color_mean_square_error",
    "checksum",
]
PLY_PROPERTIES = ["float x", "float y", "float z", "uchar red", "uchar green", "uchar blue", "uchar size_log2"]
COMPILE_COMMANDS = {
    ".so": "cc -shared -fPIC",
    ".wasm": "clang-19 --target=wasm32 -mbulk-memory -nostdlib -Wl,--no-entry,--export-all",
}


def compile_pattern(output_path):
    command = COMPILE_COMMANDS[output_path.suffix].split()
    subprocess.run([*command, "-O3", Path(__file__).with_suffix(".c"), "-o", output_path], check=True)
    return output_path


class SourcePattern:
    def __init__(self, library_path, edge_length):
        self.library = ctypes.CDLL(library_path)
        self.edge_length = edge_length

    def write_frames(self, directory, stage_index):
        directory.mkdir(parents=True)
        header = ["ply", "format binary_little_endian 1.0", f"element vertex {self.edge_length**2}"]
        header += [*(f"property {name}" for name in PLY_PROPERTIES), "end_header\n"]
        points = ctypes.create_string_buffer(POINT_SIZE * self.edge_length**2)
        for frame_index in range(FRAME_COUNT):
            self.library.generate_frame(self.edge_length, stage_index, frame_index, points)
            (directory / f"{frame_index}.ply").write_bytes("\n".join(header).encode() + points.raw)

    def call_library(self, function, points, point_count, *arguments):
        field_count = len(COMPARISON_FIELDS)
        result = (ctypes.c_int * (field_count + TILE_COUNT))()
        function(self.edge_length, points, point_count, *arguments, result)
        tiles = base64.b64encode(bytes(result)[4 * field_count :]).decode() if self.edge_length**2 >= VOXELS_PER_SLICE else ""
        return dict(zip(COMPARISON_FIELDS, result), tile_checksums=tiles, point_count=point_count)

    def compute_checksums(self, points, point_count):
        return self.call_library(self.library.compute_checksums, points, point_count)

    def compare_frame(self, points, point_count, layer_count):
        return self.call_library(self.library.compare_frame, points, point_count, layer_count) | {"layer_count": layer_count}

    def compare_ply_file(self, path, layer_count):
        """An exported file omits size_log2. Its points are no larger than the nodes of exact geometry, so 0 serves."""
        body = path.read_bytes().partition(b"end_header\n")[2]
        point_count = len(body) // (POINT_SIZE - 1)
        points = ctypes.create_string_buffer(POINT_SIZE * point_count)
        self.library.unpack_ply_points(body, point_count, points)
        return self.compare_frame(points, point_count, layer_count) | {"tile_checksums": ""}


def write_tone(path, stage_index):
    step_rad = 2 * math.pi * TONE_SPACING_HZ * (stage_index + 1) / SAMPLE_RATE_HZ
    samples = [int(32767 * TONE_AMPLITUDE * math.sin(step_rad * index)) for index in range(SAMPLE_RATE_HZ)]
    with wave.open(str(path), "wb") as output:
        output.setparams((1, 2, SAMPLE_RATE_HZ, len(samples), "NONE", ""))
        output.writeframes(struct.pack(f"<{len(samples)}h", *samples))


def identify_tone(samples):
    """Returns the index of the stage whose tone has over half the energy of the mono samples, or None."""
    period = SAMPLE_RATE_HZ // TONE_SPACING_HZ
    folded_samples = [sum(samples[phase::period]) for phase in range(period)]
    energy = math.hypot(*samples) ** 2
    for stage_index in range(MAX_STAGE_COUNT):
        rotation = cmath.exp(2j * math.pi * (stage_index + 1) / period)
        coefficient = sum(sample * rotation**phase for phase, sample in enumerate(folded_samples))
        if 2 * abs(coefficient) ** 2 / len(samples) > energy / 2:
            return stage_index
    return None
