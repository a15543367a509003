"""Reads the archive through `voxcast replay`, and hashes the exported bytes itself (docs/bitstream.md)."""

import ctypes
import io
import itertools
import json
import os
import struct
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from frame_records import read_frame, read_varint

FILE_HEADER_SIZE, RECORD_SIZE_SIZE, RECORD_CHECKSUM_SIZE = 8, 4, 8
FRAME_RECORD_TYPE, TILED_FRAME_RECORD_TYPE, CAPTURE_TIME_OFFSET = 1, 4, 9
ON_AIR_EXPORT_COMMAND = ["replay", "export", "--allow-gaps"]
EXPORT_COMMAND = [*ON_AIR_EXPORT_COMMAND, "--include-off-air"]
EXPORT_DURATION_US = 1_000_000  # Any second may start a new show.

compute_xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
compute_xxh3.argtypes, compute_xxh3.restype = [ctypes.c_char_p, ctypes.c_size_t], ctypes.c_uint64


def parse_json_lines(text):
    return [json.loads(line) for line in text.split("\n")[:-1]]


def parse_signed_varint(data):
    value = 0
    for index, byte in enumerate(data):
        value |= (byte & 0x7F) << (7 * index)
        if byte < 0x80:
            break
    return (value >> 1) ^ -(value & 1)


def hash_frame_record(body):
    """The hash of a frame with tiles is that of the hashes of the frame and of each tile."""
    if body[0] == FRAME_RECORD_TYPE:
        return compute_xxh3(body[1:], len(body) - 1)
    stream = io.BytesIO(body)
    stream.read(1)

    def hash_next_frame():
        start = stream.tell()
        read_frame(stream, body)
        return struct.pack("<Q", compute_xxh3(body[start : stream.tell()], stream.tell() - start))

    hashes = hash_next_frame()
    hashes += b"".join(hash_next_frame() for _ in range(read_varint(stream)))
    return compute_xxh3(hashes, len(hashes))


def hash_frame_records(contents):
    """Yields (capture_time_us, hash) for each frame of a .vxc file."""
    offset = FILE_HEADER_SIZE
    while offset < len(contents):
        (size,) = struct.unpack_from("<I", contents, offset)
        body = contents[offset + RECORD_SIZE_SIZE : offset + RECORD_SIZE_SIZE + size]
        offset += RECORD_SIZE_SIZE + size + RECORD_CHECKSUM_SIZE
        if body[0] in [FRAME_RECORD_TYPE, TILED_FRAME_RECORD_TYPE]:
            yield parse_signed_varint(body[CAPTURE_TIME_OFFSET:]), f"{hash_frame_record(body):016x}"


def export_hashes(cluster, stage, command=EXPORT_COMMAND):
    """Exports every show of the stage. Each rehearsal starts another, also between two exports."""
    hashes, errors, exported_ids = [], [], set()
    while (listing := cluster.run_command("replay", "list", "--json")).returncode == 0:
        show_ids = {show["show"] for show in json.loads(listing.stdout)["shows"] if show["stage"] == stage} - exported_ids
        if not show_ids:
            break
        exported_ids |= show_ids
        for show_id in show_ids:
            with tempfile.TemporaryDirectory() as directory:
                path = Path(directory) / "show.vxc"
                result = cluster.run_command(*command, "--stage", stage, "--show", show_id, "-o", path)
                if result.returncode == 0:
                    hashes += hash_frame_records(path.read_bytes())
                else:
                    errors.append(result.stderr)
    return {"hashes": sorted(hashes), "error": " ".join([*errors, listing.stderr]).strip()}


def compare_archived_frame(cluster, pattern, report):
    """Seeks to the frame of a `replay follow` line, and compares its points with the rig's input."""
    with tempfile.TemporaryDirectory() as directory:
        selection = ["--stage", report["stage"], "--at", report["capture_time_us"], "--duration", 0.001]
        cluster.run_command(*EXPORT_COMMAND, *selection, "-o", directory).check_returncode()
        (path,) = Path(directory).iterdir()
        return report | pattern.compare_ply_file(path, report["layer_count"])


def map_in_parallel(generate_items, arguments):
    """Returns the items of generate_items(argument) for all arguments, in order."""
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        return list(itertools.chain.from_iterable(executor.map(lambda argument: list(generate_items(argument)), arguments)))


def export_seconds(cluster, replay, output_directory):
    """Writes each second of replay to a .vxc file. Returns their (path, lines of `replay frames`)."""

    def export_second(times):
        path = output_directory / f"{replay['stage']}-{times[0]}.vxc"
        selection = ["--stage", replay["stage"], "--at", times[0], "--duration", (times[-1] - times[0] + 10) / 1e6]
        cluster.run_command(*EXPORT_COMMAND, *selection, "-o", path).check_returncode()
        yield path, parse_json_lines(cluster.run_command("replay", "frames", "--json", *selection).stdout)

    seconds = itertools.groupby(dict(replay["hashes"]), lambda time_us: time_us // EXPORT_DURATION_US)
    return map_in_parallel(export_second, [list(times) for _, times in seconds])


def compare_exported_frames(cluster, pattern, exports):
    """Decodes every frame of the result of export_seconds(), and compares it with the rig's input."""

    def compare_file(export):
        path, reports = export
        with tempfile.TemporaryDirectory() as directory:
            if (result := cluster.run_command("decode", path, "-o", directory)).returncode != 0:
                raise OSError(result.stderr)
            for report, ply_path in zip(reports, sorted(Path(directory).iterdir()), strict=True):
                yield report | pattern.compare_ply_file(ply_path, report["layer_count"])

    return map_in_parallel(compare_file, exports)
