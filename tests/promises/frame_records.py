"""Parses the frame records of .vxc files and segments (docs/bitstream.md)."""

STREAM_ID_SIZE, POINT_SIZE_SIZE, BOUNDS_SIZE = 8, 4, 24
HAS_TABLE_FLAG, HAS_TILE_FLAG = 64, 128
OMITTED_LAYER = b"\0"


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
    _, _, flags, _, layer_count = (read_varint(stream) for _ in range(5))  # Two times and three layer counts.
    if flags & HAS_TILE_FLAG:
        read_varint(stream)
    record = contents[start : stream.tell()]
    for layer_index in range(layer_count):
        record += read_layer_key_forms(stream, contents)
        if layer_index == 1 and flags & HAS_TABLE_FLAG:
            start = stream.tell()
            stream.read(read_varint(stream))
            record += contents[start : stream.tell()]
    return record
