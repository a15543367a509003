"""Extracts the key forms in the encoders' spools (docs/archive.md), as the reference for every encoder's frames."""

import ctypes
import io
import struct

from archive_reader import FRAME_RECORD_TYPE
from frame_records import read_frame, read_varint

SEGMENT_HEADER_SIZE = 8
VXC_HEADER = b"\x89VXC" + struct.pack("<I", 3)
END_RECORD_TYPE = 0

compute_seeded_xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
compute_seeded_xxh3.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
compute_seeded_xxh3.restype = ctypes.c_uint64


def read_segment_frames(path):
    contents = path.read_bytes()
    stream = io.BytesIO(contents)
    stream.read(SEGMENT_HEADER_SIZE)
    stream.read(read_varint(stream))  # The stage.
    read_varint(stream)  # The second.
    return [read_frame(stream, contents) for _ in range(read_varint(stream))]


def write_vxc_file(path, frame_records):
    contents, checksum = VXC_HEADER, 0
    for body in [*(bytes([FRAME_RECORD_TYPE]) + record for record in frame_records), bytes([END_RECORD_TYPE])]:
        checksum = compute_seeded_xxh3(body, len(body), checksum)
        contents += struct.pack("<I", len(body)) + body + struct.pack("<Q", checksum)
    path.write_bytes(contents)


def export_spools(cluster, output_directory):
    """Writes each encoder's segments of stage-0 as .vxc files, and yields their paths."""
    for segment_path in cluster.directory.glob(f"spools/*/{b'stage-0'.hex()}.*[0-9]"):
        path = output_directory / f"{segment_path.parent.name}-{segment_path.name}.vxc"
        write_vxc_file(path, read_segment_frames(segment_path))
        yield path
