"""Prints, as JSON lines, what one viewer receives through the C API. Times are Unix seconds.

Usage: record_viewer.py OPTIONS_JSON
Each line of standard input is a JSON array of a command and its value; see apply_commands().
"""

import ctypes
import json
import os
import sys
import threading
import time
from ctypes import byref, c_char, c_char_p, c_double, c_float, c_int, c_int64, c_uint32, c_void_p

from source_pattern import SourcePattern, identify_tone

STATE_NAMES = ["connecting", "playing", "full", "interrupted", "off_air", "ended", "denied", "too_far", "paused", "buffering", "no_recording"]
TICK_INTERVAL_S = 0.01
AUDIO_FRAMES_PER_TICK = 480
MIN_STALL_S = 0.03


class ViewerOptions(ctypes.Structure):
    _fields_ = [(name, c_char_p) for name in ["relays", "ca_certificate", "ticket", "stage"]] + [("transport", c_int)]


class Frame(ctypes.Structure):
    _fields_ = [
        ("points", c_void_p),
        ("point_count", c_uint32),
        ("layer_count", c_uint32),
        ("capture_time_us", c_int64),
        ("age_us", c_int64),
        ("voxel_size_m", c_float),
    ]


class ViewerStatus(ctypes.Structure):
    _fields_ = [
        ("state", c_int),
        ("unused_32_bit_fields", c_uint32 * 5),
        ("received_byte_count", c_int64),
        ("unused_64_bit_fields", c_int64 * 6),
        ("stage", c_char * 65),
        ("relay", c_char * 65),
        ("last_error", c_char * 256),
    ]


class Cue(ctypes.Structure):
    _fields_ = [("capture_time_us", c_int64), ("end_time_us", c_int64), ("is_replaced", c_int), ("channel", c_char * 33), ("text", c_char * 513)]


class Timeline(ctypes.Structure):
    _fields_ = [
        ("is_live", c_int),
        ("unused_32_bit_fields", c_int * 2),
        ("seek_count", c_uint32),
        ("start_time_us", c_int64),
        ("unused_64_bit_fields", c_int64 * 2),
    ]


def print_event(kind, event_time, **fields):
    os.write(sys.stdout.fileno(), json.dumps({"kind": kind, "time": event_time, **fields}).encode() + b"\n")


def apply_commands(library, viewer):
    for command, value in map(json.loads, sys.stdin):
        if command == "switch_stage":
            print_event(command, time.time(), stage_index=value)
            library.voxcast_viewer_switch_stage(viewer, f"stage-{value}".encode())
        elif command == "set_head_pose":
            library.voxcast_viewer_set_head_pose(viewer, value and (c_float * len(value))(*value))
        elif command == "set_bandwidth_limit":
            library.voxcast_viewer_set_bandwidth_limit(viewer, c_double(value))
        else:
            print_event("control", time.time(), command=command, value=value)
            if command == "seek":
                library.voxcast_viewer_seek(viewer, 0, c_int64(int(value * 1e6)))
            elif command == "set_paused":
                library.voxcast_viewer_set_paused(viewer, value)
            else:
                library.voxcast_viewer_go_live(viewer)


def read_timeline(library, viewer):
    timeline = Timeline()
    library.voxcast_viewer_get_timeline(viewer, byref(timeline))
    return {key: getattr(timeline, key) for key in ["is_live", "seek_count", "start_time_us"]}


def record_cues(library, viewer, now, frame):
    cue = Cue()
    while library.voxcast_viewer_poll_cue(viewer, byref(cue)):
        fields = {"channel": cue.channel.decode(), "text": cue.text.decode(), "frame_capture_time_us": frame.capture_time_us}
        print_event("cue", now, capture_time_us=cue.capture_time_us, **fields, **read_timeline(library, viewer))


def record_events(library, viewer, pattern, display_delay_s, has_tiles):
    has_cues_and_timeline = hasattr(library, "voxcast_viewer_poll_cue")  # Since release 0.3.0.
    traffic_time = 0
    frame, status, samples = Frame(), ViewerStatus(), (c_float * (2 * AUDIO_FRAMES_PER_TICK))()
    previous_status = None
    tick_time = time.time()
    while True:
        # Read before the call, so that preemption of this process cannot make a frame appear late.
        now = time.time()
        if now - tick_time > MIN_STALL_S:
            print_event("stall", now, duration=now - tick_time)
            tick_time = now
        display_time_us = c_int64(display_delay_s and int((time.clock_gettime(time.CLOCK_BOOTTIME) + display_delay_s) * 1e6))
        if library.voxcast_viewer_get_frame(viewer, display_time_us, byref(frame)):
            fields = read_timeline(library, viewer) if has_cues_and_timeline else {}
            # Any tile of an incomplete frame may be missing, so only the base layer's cells must be exact.
            is_compared_by_cell = has_tiles and frame.point_count != pattern.edge_length**2
            fields |= pattern.compare_frame(c_void_p(frame.points), frame.point_count, 1 if is_compared_by_cell else frame.layer_count)
            fields |= {"layer_count": frame.layer_count, "is_compared_by_cell": is_compared_by_cell}
            fields |= {"age_us": frame.age_us, "display_delay_s": display_delay_s}
            print_event("frame", now, return_time=time.time(), capture_time_us=frame.capture_time_us, **fields)
        if has_cues_and_timeline:
            record_cues(library, viewer, now, frame)
        audio_time_us = library.voxcast_viewer_pull_audio(viewer, c_int64(0), samples, c_int64(AUDIO_FRAMES_PER_TICK))
        if (stage_index := identify_tone(samples[::2])) is not None:
            print_event("audio", now, capture_time_us=audio_time_us, stage_index=stage_index)
        library.voxcast_viewer_get_status(viewer, byref(status))
        if (status.state, status.relay) != previous_status:
            previous_status = (status.state, status.relay)
            fields = {"relay": status.relay.decode(), "error": status.last_error.decode()}
            print_event("state", now, state=STATE_NAMES[status.state], **fields)
        if now > traffic_time + 1:
            traffic_time = now
            print_event("traffic", now, received_byte_count=status.received_byte_count)
        tick_time += TICK_INTERVAL_S
        time.sleep(max(0, tick_time - time.time()))


def connect_viewer(arguments):
    library = ctypes.CDLL(arguments["library_path"])
    library.voxcast_get_last_error.restype = c_char_p
    library.voxcast_viewer_pull_audio.restype = c_int64
    options = ViewerOptions(*(arguments[key].encode() for key in ["relay", "ca_certificate", "ticket", "stage"]))
    options.transport = ["auto", "udp", "websocket"].index(arguments["transport"])
    viewer = c_void_p()
    if library.voxcast_viewer_connect(byref(options), byref(viewer)) != 0:
        sys.exit(library.voxcast_get_last_error().decode())
    return library, viewer


def main():
    arguments = json.loads(sys.argv[1])
    library, viewer = connect_viewer(arguments)
    threading.Thread(target=apply_commands, args=(library, viewer), daemon=True).start()
    pattern = SourcePattern(arguments["pattern_path"], arguments["edge_length"])
    record_events(library, viewer, pattern, arguments["display_delay_s"], arguments.get("has_tiles", False))


if __name__ == "__main__":
    main()
