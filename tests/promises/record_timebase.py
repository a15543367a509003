"""Relates the cluster timebase to the wall clock without using the product's clock estimates.

Usage: record_timebase.py OPTIONS_JSON
Publishes a patch through the capture API, at a position that encodes the image's index, and
watches it. Each printed event has a frame's capture_time_us and its true exposure time.
"""

import ctypes
import itertools
import json
import os
import sys
import time
from ctypes import byref, c_float, c_int64, c_uint16, c_void_p

from record_viewer import Frame, connect_viewer, print_event

IMAGE_SIZE, FOCAL_LENGTH, DEPTH_MM = 8, 250, 1000  # A patch of 32 mm.
COLUMN_COUNT, POSITION_COUNT, SPACING_M = 16, 256, 0.1
FRAME_INTERVAL_S = 1 / 30


class Calibration(ctypes.Structure):
    _fields_ = [("size", c_uint16 * 2), ("intrinsics", c_float * 5), ("camera_to_stage", c_float * 12)]


def publish_patch(library, rig, position_index):
    row, column = divmod(position_index, COLUMN_COUNT)
    pose = (1, 0, 0, column * SPACING_M, 0, 1, 0, (row + 1) * SPACING_M, 0, 0, 1, -1)
    intrinsics = (FOCAL_LENGTH, FOCAL_LENGTH, IMAGE_SIZE / 2, IMAGE_SIZE / 2, 0.001)
    calibration = Calibration((IMAGE_SIZE, IMAGE_SIZE), intrinsics, pose)
    depths = (c_uint16 * IMAGE_SIZE**2)(*[DEPTH_MM] * IMAGE_SIZE**2)
    exposure_time_us = c_int64(time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000)
    if library.voxcast_rig_publish_image(rig, exposure_time_us, byref(calibration), depths, bytes(3 * len(depths))) != 0:
        sys.exit(library.voxcast_get_last_error().decode())


def main():
    library, viewer = connect_viewer(json.loads(sys.argv[1]))
    rig, frame, exposure_times = c_void_p(), Frame(), {}
    if library.voxcast_rig_open(os.environb[b"VOXCAST_CONFIG"], b"rig-probe", byref(rig)) != 0:
        sys.exit(library.voxcast_get_last_error().decode())
    for position_index in itertools.cycle(range(POSITION_COUNT)):
        time.sleep(-time.monotonic() % FRAME_INTERVAL_S)
        exposure_times[position_index] = time.time()
        publish_patch(library, rig, position_index)
        if library.voxcast_viewer_get_frame(viewer, c_int64(0), byref(frame)) and frame.point_count > 0:
            x, y = (c_float * 2).from_address(frame.points)
            displayed_index = (round(y / SPACING_M) - 1) * COLUMN_COUNT + round(x / SPACING_M)
            print_event("exposure", exposure_times[displayed_index], capture_time_us=frame.capture_time_us)


if __name__ == "__main__":
    main()
