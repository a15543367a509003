"""Finds the displayed frames that equal an encoder's output bit for bit."""

import array
import base64
import collections
import ctypes
from ctypes import c_bool, c_int, c_int64, c_void_p

from archive_reader import map_in_parallel
from fault_cluster import BUILD_DIRECTORY

VariantCallback = ctypes.CFUNCTYPE(None, c_int64, c_int, c_void_p, c_int)


def get_frame_key(frame):
    return "/".join(str(frame[name]) for name in ["capture_time_us", "layer_count", "point_count", "checksum"])


def parse_tile_checksums(frame):
    return array.array("I", base64.b64decode(frame["tile_checksums"]))


def consists_of_variants(frame, variants):
    """The layer_count of a frame with several slices is that of its finest, or one less. Each tile may be on a lower rung."""
    if get_frame_key(frame) in map(get_frame_key, variants):
        return True
    tiles = set(parse_tile_checksums(frame))
    lower_variants = [variant for variant in variants if variant["layer_count"] <= frame["layer_count"] + 1]
    return bool(tiles) and not tiles.difference(*map(parse_tile_checksums, lower_variants))


def find_exact_frames(pattern, vxc_paths, displayed_frames):
    """Returns the keys of the displayed_frames that one of the files decodes to."""
    frames_by_time = collections.defaultdict(dict)
    for frame in displayed_frames:
        frames_by_time[frame["capture_time_us"]][get_frame_key(frame)] = frame
    decode_variants = ctypes.CDLL(BUILD_DIRECTORY / "lib/libdecode_variants.so").decode_variants
    decode_variants.restype = c_bool

    def match_file(path):
        variants_by_time = collections.defaultdict(list)

        def add_variant(time_us, layer_count, points, point_count):
            variant = pattern.compute_checksums(c_void_p(points), point_count)
            variants_by_time[time_us].append(variant | {"capture_time_us": time_us, "layer_count": layer_count})

        if not decode_variants(bytes(path), VariantCallback(add_variant)):
            raise OSError(f"a stored layer of {path} does not decode")
        for time_us, variants in variants_by_time.items():
            yield from (key for key, frame in frames_by_time[time_us].items() if consists_of_variants(frame, variants))

    return map_in_parallel(match_file, vxc_paths)
