"""Derives from a record when each viewer is entitled to frames, and of which stage."""

import bisect
from itertools import pairwise

MAX_RECOVERY_S = 2
MAX_SEEK_LAG_S = 0.25


def convert_capture_time(record, capture_time_us):
    """Returns the wall clock time of a capture. The timebase steps ahead when a whole cluster restarts."""
    index = bisect.bisect(record["exposures"], (capture_time_us,))
    neighbors = record["exposures"][max(0, index - 1) : index + 1]
    time_us, wall_time = min(neighbors, key=lambda exposure: abs(exposure[0] - capture_time_us))
    return wall_time + (capture_time_us - time_us) / 1e6


def assign_frames_to_seeks(frames):
    """Frames that were decoded before a seek are displayed for up to MAX_SEEK_LAG_S after it. They get the earlier seek_count and is_live."""
    seek_times = {frame["seek_count"]: frame["time"] for frame in reversed(frames)}
    for previous, frame in pairwise(frames):
        is_successor = 0 < frame["capture_time"] - previous["capture_time"] < 0.1 and frame["time"] - previous["time"] < 0.1
        if is_successor and frame["seek_count"] != previous["seek_count"] and frame["time"] < seek_times[frame["seek_count"]] + MAX_SEEK_LAG_S:
            frame.update(seek_count=previous["seek_count"], is_live=previous["is_live"])


def list_admitted_viewers(record):
    return [viewer for viewer in record["viewers"] if viewer["frame"]]


def list_faults(record, start, end, target_prefixes):
    """Returns the faults that overlap [start, end], including their recovery time."""
    faults = [fault for fault in record["faults"] if fault["start"] <= end and start <= fault["end"] + MAX_RECOVERY_S]
    return [fault for fault in faults if any(target.startswith(target_prefixes) for target in fault["targets"])]


def list_viewer_faults(record, viewer, start, end):
    return list_faults(record, start, end, ("encoder", "relay", viewer["name"]))


def describe_interval(record, viewer, start, end):
    """Names the concurrent faults, and the time for which the recorder itself was not scheduled."""
    context = [
        f"{fault['fault']} {'+'.join(fault['targets'])} "
        f"{fault['start'] - record['start']:.2f}-{fault['end'] - record['start']:.2f} s"
        for fault in list_faults(record, start, end, ("encoder", "relay", "control", viewer["name"]))
    ]
    stalls = viewer.get("stall", [])
    stall_s = sum(max(0, min(end, stall["time"]) - max(start, stall["time"] - stall["duration"])) for stall in stalls)
    return f"{viewer['name']} at {start - record['start']:.3f} s ({', '.join([*context, f'recorder stall {stall_s:.3f} s'])})"


def list_stage_intervals(record, viewer):
    """Returns (start, end, stage_index) for each request of a stage that the ticket allows."""
    requests = [(0, viewer["stage_indexes"][0])]
    for event in viewer["switch_stage"]:
        if event["stage_index"] in viewer["stage_indexes"]:
            requests.append((event["time"], event["stage_index"]))
    return [(start, end, index) for (start, index), (end, _) in pairwise([*requests, (record["end"], None)])]


def list_excluded_intervals(record, viewer):
    for fault in list_viewer_faults(record, viewer, record["start"], record["end"]):
        if fault["is_outage"]:
            yield fault["start"], fault["end"]
        elif fault["fault"] == "uplink_outage":  # A viewer that cannot send cannot change its relay.
            for other in list_faults(record, fault["start"], fault["end"], ("relay", viewer["name"])):
                if other is not fault:
                    yield max(fault["start"], other["start"]), fault["end"]
    for start, end, stage_index in [] if viewer["is_crew"] else list_stage_intervals(record, viewer):
        for interval in record["off_air"]:
            if interval["stage_index"] == stage_index and start < interval["live_time"] and interval["request_time"] < end:
                yield max(start, interval["request_time"]), min(end, interval["live_time"])


def list_playback_intervals(record, viewer):
    """Yields the intervals in which the viewer runs, has a path to an encoder, and its stage is on air."""
    start = max(record["start"], viewer["frame"][0]["time"])
    for excluded_start, excluded_end in [*sorted(list_excluded_intervals(record, viewer)), (record["end"], 0)]:
        if start < excluded_start:
            yield start, excluded_start
        start = max(start, excluded_end)


def list_gaps(record, viewer, kind="frame"):
    """Yields each part of a playback interval between two events of the given kind."""
    times = [event["time"] for event in viewer[kind]]
    for start, end in list_playback_intervals(record, viewer):
        yield from pairwise([start, *(time for time in times if start < time < end), end])
