"""Extracts the key forms in the encoders' spools (docs/archive.md), as the reference for every encoder's frames."""

import ctypes
import io
import struct

from archive_reader import FRAME_RECORD_TYPE

SEGMENT_HEADER_SIZE, STREAM_ID_SIZE, POINT_SIZE_SIZE, BOUNDS_SIZE = 8, 8, 4, 24
VXC_HEADER = b"\x89VXC" + struct.pack("<I", 2)
END_RECORD_TYPE = 0
OMITTED_LAYER = b"\0"

compute_seeded_xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
compute_seeded_xxh3.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
compute_seeded_xxh3.restype = ctypes.c_uint64


def read_varint(stream):
    value = shift = 0
    while (byte := stream.read(1)[0]) >= 0x80:
        value, shift = value | (byte & 0x7F) << shift, shift + 7
    return value | byte << shift


def read_layer_key_forms(stream, contents):
    """Reads one layer of a frame record, and returns it without delta payloads."""
    start, layer = stream.tell(), b""
    if read_varint(stream) == 0:
        return OMITTED_LAYER
    stream.read(POINT_SIZE_SIZE)
    for _ in range(read_varint(stream)):
        flags, _ = read_varint(stream), read_varint(stream)
        stream.read(flags % 2 * BOUNDS_SIZE)
        stream.read(read_varint(stream))
        layer += contents[start : stream.tell()] + b"\0"
        stream.read(read_varint(stream))
        start = stream.tell()
    return layer


def read_frame(stream, contents):
    """Reads a frame record, and returns it without delta payloads."""
    start = stream.tell()
    stream.read(STREAM_ID_SIZE)
    for _ in range(4):  # Two times and two layer counts.
        read_varint(stream)
    header = contents[start : stream.tell()]
    layers = [read_layer_key_forms(stream, contents) for _ in range(read_varint(stream))]
    return header + bytes([len(layers)]) + b"".join(layers)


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
