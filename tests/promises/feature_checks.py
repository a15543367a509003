"""Checks of cues, rewinding, viewing records and tiles. Each runs only on a record of a profile with that feature."""

import bisect
from collections.abc import Callable, Iterator
from datetime import datetime
from itertools import pairwise

import checks
from checks import FRAME_RATE_HZ, MAX_CONCEALMENT_S, MAX_FRAME_AGE_S, describe_frame, describe_gap
from references import get_frame_key
from timeline import MAX_RECOVERY_S, convert_capture_time, describe_interval, list_admitted_viewers, list_faults, list_gaps, list_playback_intervals

Violations = Iterator[str]

FRAME_INTERVAL_US = 1e6 / FRAME_RATE_HZ
MAX_CUE_REPETITION_S = 2.9  # The encoder repeats a cue for at least 3 s; see docs/cues.md.
MIN_RECORDED_AGE_S = 6  # The archive reports a second within about 2 s, and playback stays 2 s behind that.
MAX_RECORD_LOSS_S = 3  # Of a viewing on a relay that crashes; see docs/reports.md.
MIN_FREEZE_S, FREEZE_TOLERANCE_S = 0.3, 0.2
RATE_WINDOW_LENGTH, MAX_RATE_RATIO = 10, 1.1  # The window is in samples, one a second.
MIN_DETAILED_LAYER_COUNT, MIN_DETAILED_FRAME_FRACTION = 2, 0.25


def describe_event(record: dict, viewer: dict, event: dict) -> str:
    return f"{describe_interval(record, viewer, event['time'], event['time'])}: {event['kind']} of {event['capture_time_us']} {event.get('text', '')[:9]}"


def is_off_air(record: dict, capture_time: float, margin_s: float = 0) -> bool:
    return any(interval["start"] + margin_s < capture_time < interval["end"] for interval in record["off_air"])


def may_be_off_air(record: dict, start: float, end: float) -> bool:
    return any(interval["request_time"] - MAX_FRAME_AGE_S < end and start < interval["live_time"] + 0.1 for interval in record["off_air"])


def check_cue_contents(record: dict) -> Violations:
    """Each received cue was sent with that channel, text and time, and does not precede its frame."""
    sent = {(cue["channel"], cue["text"], cue["capture_time_us"]) for cue in record["cues"]}
    for viewer in record["viewers"] + record["shifted_viewers"]:
        for cue in viewer["cue"]:
            is_early = cue["capture_time_us"] > cue["frame_capture_time_us"] + FRAME_INTERVAL_US
            if is_early or (cue["channel"], cue["text"], cue["capture_time_us"]) not in sent:
                yield f"{describe_event(record, viewer, cue)}, is_early {is_early}"


def check_cue_repetitions(record: dict) -> Violations:
    """Only a seek repeats a cue."""
    for viewer in record["viewers"] + record["shifted_viewers"]:
        received = set()
        for cue in viewer["cue"]:
            if (key := (cue["text"], cue["seek_count"])) in received:
                yield describe_event(record, viewer, cue)
            received.add(key)


def check_cue_delivery(record: dict) -> Violations:
    """A live viewer gets each on-air cue if it displays a frame that repeats the cue."""
    for viewer in list_admitted_viewers(record):
        received, times = {cue["text"] for cue in viewer["cue"]}, [frame["capture_time"] for frame in viewer["frame"]]
        for cue in record["cues"]:
            start = convert_capture_time(record, cue["capture_time_us"])
            end = start + MAX_CUE_REPETITION_S
            # Cues that exceed one trailer take turns, so a single frame may lack one.
            frame_count = bisect.bisect(times, end) - bisect.bisect(times, start)
            if cue["text"] not in received and frame_count > 3 and not may_be_off_air(record, start, end):
                yield f"{describe_interval(record, viewer, start, end)}: lacks {cue['text'][:9]}"


def check_off_air_cues(record: dict) -> Violations:
    for viewer in record["viewers"] + record["shifted_viewers"]:
        for cue in viewer["cue"]:
            if not (viewer["is_crew"] and cue["is_live"]) and is_off_air(record, cue["capture_time"]):
                yield describe_event(record, viewer, cue)


def list_recorded_frames(viewer: dict) -> list[dict]:
    return [frame for frame in viewer["frame"] if not frame["is_live"]]


def check_rewind_points(record: dict) -> Violations:
    """P1, and a frame of the recording equals a decoding of the archive bit for bit."""
    yield from checks.check_p1_points(record | {"viewers": record["shifted_viewers"]})
    for viewer in record["shifted_viewers"]:
        for frame in list_recorded_frames(viewer):
            if get_frame_key(frame) not in record["exact_frames"]:
                yield f"{describe_event(record, viewer, frame)}: {describe_frame(frame)}"


def check_rewind_order(record: dict) -> Violations:
    """P2 holds for live frames, and capture times increase between seeks."""
    for viewer in record["shifted_viewers"]:
        yield from checks.check_p2_age(record | {"viewers": [viewer | {"frame": [frame for frame in viewer["frame"] if frame["is_live"]]}]})
        for previous, frame in pairwise(viewer["frame"]):
            if frame["seek_count"] == previous["seek_count"] and frame["capture_time_us"] <= previous["capture_time_us"]:
                yield f"{describe_event(record, viewer, frame)} follows {previous['capture_time_us']}"


def check_rewind_off_air(record: dict) -> Violations:
    """The recording has no off-air media, for a crew ticket either. Live off-air media is at most MAX_FRAME_AGE_S old."""
    for viewer in record["shifted_viewers"]:
        for event in viewer["frame"] + viewer["audio"]:
            is_live_for_crew = viewer["is_crew"] and event["time"] - event["capture_time"] <= MAX_FRAME_AGE_S
            if not is_live_for_crew and is_off_air(record, event["capture_time"], MAX_CONCEALMENT_S if event["kind"] == "audio" else 0):
                yield describe_event(record, viewer, event)


def is_recording_available(record: dict, capture_time: float, start: float, end: float) -> bool:
    """True if the on-air time after capture_time must be in the archive from start to end, and etcd has a quorum."""
    has_etcd_outage = any(len(fault["targets"]) > 2 for fault in list_faults(record, capture_time, end, "control") if fault["end"] + 4 > start)
    on_air_s = start - capture_time
    on_air_s -= sum(max(0, min(start, item["live_time"]) - max(capture_time, item["request_time"])) for item in record["off_air"])
    return on_air_s > MIN_RECORDED_AGE_S and not has_etcd_outage


def check_rewind_recovery(record: dict) -> Violations:
    """Playback of the recording continues within 2 s through the failure of one relay or storage machine."""
    for viewer in record["shifted_viewers"]:
        for previous, frame in pairwise([*viewer["frame"], {"time": record["end"]}]):
            start = previous["time"]
            end = min([frame["time"], *(event["time"] for event in viewer["control"] if event["time"] > start - MAX_FRAME_AGE_S)])
            if not previous["is_live"] and end - start > MAX_RECOVERY_S and is_recording_available(record, previous["capture_time"], start, end):
                yield describe_gap(record, viewer, start, end)


def check_seeks(record: dict) -> Violations:
    """A seek into recorded on-air time displays a frame of the requested second within 2 s."""
    for viewer in record["shifted_viewers"]:
        for seek, next_control in pairwise([*viewer["control"], {"time": record["end"]}]):
            previous_frames = [frame for frame in viewer["frame"] if frame["time"] < seek["time"]]
            frames = [frame for frame in viewer["frame"] if seek["time"] < frame["time"] < seek["time"] + MAX_RECOVERY_S]
            if seek["command"] != "seek" or next_control["time"] < seek["time"] + MAX_RECOVERY_S or not previous_frames:
                continue
            start_time_us = ([*previous_frames, *frames])[-1]["start_time_us"]
            target = convert_capture_time(record, start_time_us) + seek["value"]
            is_due = start_time_us and is_recording_available(record, target, seek["time"], seek["time"] + MAX_RECOVERY_S)
            if is_due and not may_be_off_air(record, target - 1, target + 1):
                if not any(not frame["is_live"] and abs(frame["capture_time"] - target) <= 1 for frame in frames):
                    yield f"{describe_interval(record, viewer, seek['time'], seek['time'] + MAX_RECOVERY_S)}: no frame at {seek['value']:.1f} s"


def check_rewind_coverage(record: dict) -> Violations:
    for viewer in record["shifted_viewers"]:
        if len(list_recorded_frames(viewer)) < FRAME_RATE_HZ:
            yield f"{viewer['name']} displays under 1 s of the recording"


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def check_viewing_sessions(record: dict) -> Violations:
    """A ticket has one viewing for each show, whose sessions name the relay of each displayed frame but those just before a fault."""
    for viewer in list_admitted_viewers(record):
        viewings = viewer["report"]["viewings"]
        if not viewer["report"]["is_complete"] or len({viewing["show_id"] for viewing in viewings}) != len(viewings):
            yield f"{viewer['name']}: is_complete {viewer['report']['is_complete']}, shows {[viewing['show_id'] for viewing in viewings]}"
        if any((viewing["ticket_id"], viewing["is_crew"]) != (viewer["name"], viewer["is_crew"]) for viewing in viewings):
            yield f"{viewer['name']}: a viewing has another ticket_id or is_crew"
        sessions = [session for viewing in viewings for session in viewing["sessions"]]
        for state, next_state in pairwise([*viewer["state"], {"time": record["end"]}]):
            start, end = state["time"] + 1, next_state["time"] - MAX_RECORD_LOSS_S
            times = [frame["capture_time_us"] / 1e6 for frame in viewer["frame"] if start < frame["time"] < end]
            ranges = [(parse_time(item["start_time"]) - 1, parse_time(item["end_time"]) + 1) for item in sessions if item["relay"] == state["relay"]]
            if missing_count := sum(not any(low <= time <= high for low, high in ranges) for time in times):
                yield f"{describe_interval(record, viewer, start, end)}: no session on {state['relay']} has {missing_count} frames"


def check_viewing_totals(record: dict) -> Violations:
    """The reported seconds, freezes and bytes agree with the viewer's record, less what each failed relay may lose."""
    for viewer in list_admitted_viewers(record):
        total = {key: sum(viewing[key] for viewing in viewer["report"]["viewings"]) for key in ["watched_seconds", "good_seconds", "sent_bytes"]}
        frame_seconds, received_bytes = len(viewer["frame"]) / FRAME_RATE_HZ, viewer["traffic"][-1]["received_byte_count"]
        elapsed_s = viewer["traffic"][-1]["time"] + 1 - viewer["traffic"][0]["time"]
        relay_count = 1 + sum(state["relay"] != next_state["relay"] for state, next_state in pairwise(viewer["state"]))
        lost_fraction = MAX_RECORD_LOSS_S * relay_count / frame_seconds
        if not (1 - lost_fraction) * frame_seconds <= total["watched_seconds"] <= elapsed_s + 1 or total["good_seconds"] > frame_seconds / 0.9 + 2:
            yield f"{viewer['name']}: {total} for {frame_seconds:.1f} s of frames in {elapsed_s:.1f} s"
        if total["sent_bytes"] < (0.9 - lost_fraction) * received_bytes:
            yield f"{viewer['name']}: sent_bytes {total['sent_bytes']} for {received_bytes} received bytes"
        freezes = [end - start for start, end in list_gaps(record, viewer) if end - start > MIN_FREEZE_S]
        reported_s = max((viewing["longest_freeze_seconds"] for viewing in viewer["report"]["viewings"]), default=0)
        if reported_s < max(freezes, default=0) - FREEZE_TOLERANCE_S:
            yield f"{viewer['name']}: longest_freeze_seconds {reported_s} for a gap of {max(freezes):.3f} s"


def check_rate_caps(record: dict) -> Violations:
    for viewer in record["viewers"]:
        for first, last in zip(viewer["traffic"], viewer["traffic"][RATE_WINDOW_LENGTH:]) if viewer["max_mbps"] else []:
            rate_mbps = 8e-6 * (last["received_byte_count"] - first["received_byte_count"]) / (last["time"] - first["time"])
            if rate_mbps > MAX_RATE_RATIO * viewer["max_mbps"]:
                yield f"{describe_interval(record, viewer, first['time'], last['time'])}: {rate_mbps:.2f} Mbit/s"


def check_tile_coverage(record: dict) -> Violations:
    """The stage had tiles, and they gave each viewer detail. The checks of P1 to P5 judge the frames."""
    if not record["tile_counts"]:
        yield "the stage had no tile"
    for viewer in list_admitted_viewers(record):
        frames = [frame for frame in viewer["frame"] if any(start < frame["time"] < end for start, end in list_playback_intervals(record, viewer))]
        detailed_count = sum(frame["layer_count"] >= MIN_DETAILED_LAYER_COUNT for frame in frames)
        if detailed_count < MIN_DETAILED_FRAME_FRACTION * len(frames):
            yield f"{viewer['name']}: {detailed_count} of {len(frames)} frames have detail"


CHECKS = {
    "cues": [check_cue_contents, check_cue_repetitions, check_cue_delivery, check_off_air_cues],
    "rewind": [check_rewind_points, check_rewind_order, check_rewind_off_air, check_rewind_recovery, check_seeks, check_rewind_coverage],
    "viewings": [check_viewing_sessions, check_viewing_totals, check_rate_caps],
    "tiles": [check_tile_coverage],
}


def list_checks(record: dict) -> list[Callable[[dict], Violations]]:
    return [check for feature in record["features"] for check in CHECKS[feature]]
