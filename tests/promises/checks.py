"""Each check yields one message for each violation of a promise in a record."""

import bisect
import collections
from itertools import pairwise

from references import get_frame_key
from source_pattern import COMPARISON_FIELDS, FRAME_COUNT
from timeline import (
    MAX_RECOVERY_S,
    convert_capture_time,
    describe_interval,
    list_admitted_viewers,
    list_faults,
    list_gaps,
    list_playback_intervals,
    list_stage_intervals,
    list_viewer_faults,
)

SOLD_OUT_PROFILES = ["overload", "sold_out"]
MIN_LARGE_VOXEL_COUNT = 270_000  # A fused frame of this size has 9 layers instead of 12.
FRAME_RATE_HZ = 30
MAX_FRAME_AGE_S = 0.4
MAX_DRAIN_FREEZE_S = 0.1
MAX_SPOOL_DELAY_S = 2.5  # From a capture until its segment is on the disk; see docs/archive.md.
# From a revocation or a second join until the denial, without and with relay faults; see docs/security.md.
MAX_DENIAL_DELAYS_S = {"revoked": (1, 2), "shared": (3, 10)}
MIN_STEADY_FRAME_RATE_HZ = 27
MIN_BASE_FRAME_RATE_HZ = 15
MAX_CONCEALMENT_S = 0.15  # 120 ms of concealment, then a fade; see docs/audio.md.
MAX_ENCODER_SKEW_US = 25_000  # Between two encoders' timestamps of one capture; see docs/watching.md.
# A standby or overloaded encoder subsamples its input and emits at most 4 layers; see docs/capture.md.
MAX_SUBSAMPLED_LAYER_COUNT, MAX_SUBSAMPLED_MISSING_FRACTION = 4, 0.15
# A frame that ends with one of these layers may have any lower color track, or none.
GEOMETRY_LAYER_COUNTS, LARGE_GEOMETRY_LAYER_COUNTS = [5, 8, 11], [4, 6, 8]
COARSE_COLOR_LAYER_COUNTS = [1, 2, 3]  # The third layer has a luma step of 40.
MAX_COLOR_MEAN_SQUARE_ERROR = 32
MAX_BASE_COLOR_MEAN_SQUARE_ERROR = 128  # At the lowest effort, a base cube's color is the mean of about 5 samples.
MAX_INTERPOLATION_MEAN_SQUARE_ERROR = 100  # What single voxels add to the error of their base cubes.
MIN_TRACKLESS_COLOR_MEAN_SQUARE_ERROR = 40  # Five layers with their track, but not upsampled, reach 34.
MAX_TRACKLESS_FRAME_FRACTION, MAX_UNMATCHED_FRAME_FRACTION = 0.01, 0.25  # Of all displayed frames.


def ends_with_geometry(record, frame):
    return frame["layer_count"] in (LARGE_GEOMETRY_LAYER_COUNTS if record["voxel_count"] >= MIN_LARGE_VOXEL_COUNT else GEOMETRY_LAYER_COUNTS)


def has_exact_base_colors(record, frame):
    """True if a frame without its color track equals an encoder's geometry with correct base colors."""
    cell_error = frame["cell_color_mean_square_error"]
    return (
        ends_with_geometry(record, frame)
        and get_frame_key(frame) in record["exact_frames"]
        and cell_error <= MAX_BASE_COLOR_MEAN_SQUARE_ERROR
        and frame["color_mean_square_error"] <= cell_error + MAX_INTERPOLATION_MEAN_SQUARE_ERROR
    )


def has_source_geometry(record, frame):
    may_be_subsampled = frame["layer_count"] <= MAX_SUBSAMPLED_LAYER_COUNT or frame.get("is_compared_by_cell")
    missing_fraction = MAX_SUBSAMPLED_MISSING_FRACTION if may_be_subsampled else 0
    return frame["wrong_point_count"] == 0 and frame["missing_voxel_count"] <= missing_fraction * record["voxel_count"]


def has_source_colors(record, frame):
    has_coarse_colors = frame["layer_count"] in COARSE_COLOR_LAYER_COUNTS or ends_with_geometry(record, frame) or frame.get("is_compared_by_cell")
    return frame["color_mean_square_error"] <= (MAX_BASE_COLOR_MEAN_SQUARE_ERROR if has_coarse_colors else MAX_COLOR_MEAN_SQUARE_ERROR)


def is_captured_between(event, start, end):
    if "capture_time" in event:
        return start < event["capture_time"] < end
    return start + MAX_FRAME_AGE_S < event["time"] < end  # The browser's sound has no timestamp.


def describe_frame(frame):
    return ", ".join(f"{key} {frame[key]}" for key in ["capture_time_us", "layer_count", *COMPARISON_FIELDS])


def describe_gap(record, viewer, start, end):
    return f"{describe_interval(record, viewer, start, end)}: gap of {end - start:.3f} s"


def list_native_viewers(record):
    """Omits the browser, whose frame rate depends on software rendering."""
    return [viewer for viewer in list_admitted_viewers(record) if viewer["transport"] != "browser"]


def list_loopback_viewers(record):
    return [viewer for viewer in list_native_viewers(record) if viewer["link"] == "loopback"]


def get_final_replays(record):
    return {replay["stage"]: replay for replay in record["replays"] if replay["label"] == "replay"}


def was_in_progress_at_crash(record, time):
    """True if an encoder may have published only some layers of the capture at time."""
    faults = list_faults(record, time, time + MAX_FRAME_AGE_S, "encoder")
    return any(fault["fault"] in ["crash", "silent_crash"] and time < fault["start"] + MAX_FRAME_AGE_S for fault in faults)


def is_spooled(record, frame):
    """True if the frame must be in a copied spool, whichever encoder published it."""
    (start, end), time = record["spool_interval"], frame["capture_time"]
    return start < time < end - MAX_SPOOL_DELAY_S and not was_in_progress_at_crash(record, time)


def lacks_color_track(record, frame):
    """True for geometry with the colors of a lower rung."""
    return ends_with_geometry(record, frame) and not frame.get("is_compared_by_cell") and frame["color_mean_square_error"] > MAX_COLOR_MEAN_SQUARE_ERROR


def compare_checksums(record):
    """Yields (viewer, frame, is_equal). The archive keeps one encoder's version of a frame, and the spools all."""
    reports = record["reports"]["stage-0"] if record["encoder_count"] == 1 else []
    layer_counts = {report["capture_time_us"]: report["layer_count"] for report in reports}
    for viewer in record["viewers"]:
        for frame in viewer["frame"]:
            is_archived = frame["layer_count"] <= layer_counts.get(frame["capture_time_us"], -1)
            is_equal = get_frame_key(frame) in record["exact_frames"]
            if is_equal or is_archived or ("spool_interval" in record and is_spooled(record, frame)):
                yield viewer, frame, is_equal


def check_p1_checksums(record):
    for viewer, frame, is_equal in compare_checksums(record):
        if not is_equal:
            yield f"{describe_interval(record, viewer, frame['time'], frame['time'])}: {describe_frame(frame)}"


def check_p1_points(record):
    for viewer in record["viewers"]:
        for frame in viewer["frame"]:
            if not (has_source_geometry(record, frame) and (has_source_colors(record, frame) or has_exact_base_colors(record, frame))):
                is_exact = get_frame_key(frame) in record["exact_frames"]
                yield f"{describe_interval(record, viewer, frame['time'], frame['time'])}: {describe_frame(frame)}, is_exact {is_exact}"


def check_p2_order(record):
    for viewer in record["viewers"]:
        for previous, frame in pairwise(viewer["frame"]):
            if frame["capture_time_us"] <= previous["capture_time_us"]:
                yield f"{viewer['name']}: capture_time_us {frame['capture_time_us']} follows {previous['capture_time_us']}"


def check_p2_content(record):
    """The content advances with the timestamps, so no old frame is displayed under a new capture time."""
    for viewer in record["viewers"]:
        for previous, frame in pairwise(viewer["frame"]):
            frame_count = round((frame["capture_time_us"] - previous["capture_time_us"]) * FRAME_RATE_HZ / 1e6)
            if frame_count == 0 or (previous["frame_index"] + frame_count) % FRAME_COUNT != frame["frame_index"]:
                yield f"{viewer['name']}: {describe_frame(frame)} follows {describe_frame(previous)}"


def check_p2_age(record):
    for viewer in record["viewers"]:
        for frame in viewer["frame"]:
            age_s = frame["time"] + frame["display_delay_s"] - frame["capture_time"]
            if age_s > MAX_FRAME_AGE_S or frame["capture_time"] > frame["return_time"]:
                context = describe_interval(record, viewer, frame["time"], frame["time"])
                yield f"{context}: age {age_s:.3f} s"


def check_p3_recovery(record):
    for viewer in list_admitted_viewers(record):
        for start, end in list_gaps(record, viewer):
            if end - start > MAX_RECOVERY_S:
                yield describe_gap(record, viewer, start, end)


def check_audio_recovery(record):
    for viewer in list_admitted_viewers(record):
        for start, end in list_gaps(record, viewer, "audio"):
            if end - start > MAX_RECOVERY_S:
                yield describe_gap(record, viewer, start, end)


def check_p4_replays(record):
    """Includes the replays of a restored backup."""
    for replay in record["replays"]:
        hashes = dict(replay["hashes"])
        reports = record["reports"][replay["stage"]][: replay["report_count"]]
        if mismatch_count := sum(hashes.get(report["capture_time_us"]) != report["hash"] for report in reports):
            context = describe_interval(record, {"name": replay["label"]}, replay["start"], replay["end"])
            yield f"{context}: {mismatch_count} of {len(reports)} reported frames are missing or changed. {replay['error']}"
    for verification in record["verifications"]:
        yield from map(str, verification["failures"])


def check_archived_points(record):
    for frame in record["archived_frames"]:
        is_source_frame = has_source_geometry(record, frame) and has_source_colors(record, frame)
        if not is_source_frame or frame["stage"] != f"stage-{frame['stage_index']}":
            yield f"{frame['stage']}: {describe_frame(frame)}"


def check_archive_gaps(record):
    """The archive has every frame that was displayed while no encoder or relay had a fault."""
    frames = [frame for viewer in record["viewers"] for frame in viewer["frame"]]
    for stage, replay in get_final_replays(record).items():
        archived = [time_us for time_us, _ in replay["hashes"]] + [float("inf")]
        for time_us in sorted({frame["capture_time_us"] for frame in frames if stage == f"stage-{frame['stage_index']}"}):
            time = convert_capture_time(record, time_us)
            is_missing = archived[bisect.bisect(archived, time_us - MAX_ENCODER_SKEW_US)] > time_us + MAX_ENCODER_SKEW_US
            if is_missing and record["start"] < time < record["end"]:
                # A crash of the whole cluster loses the segment that was being recorded.
                faults = list_faults(record, time, time + MAX_RECOVERY_S, "rig")
                if not faults + list_faults(record, time, time + MAX_FRAME_AGE_S, ("encoder", "relay")):
                    yield f"{describe_interval(record, {'name': stage}, time, time)}: capture_time_us {time_us} is missing"


def check_p5_admission(record):
    """An admitted viewer is never refused, although relays are full or its ticket has expired."""
    for viewer in record["viewers"]:
        refusals = [event for event in viewer["state"] if event["state"] in ["full", "denied"]]
        if not viewer["frame"] and not (refusals and record["profile"] in SOLD_OUT_PROFILES):
            yield f"{viewer['name']}: no frame, and no refusal under overload"
        for event in refusals:
            if viewer["frame"] and event["time"] > viewer["frame"][0]["time"]:
                context = describe_interval(record, viewer, event["time"], event["time"])
                yield f"{context}: state {event['state']}, {event['error']}"


def check_p5_base_layer(record):
    """Applies on every link and during faults, except for 2 s after a fault starts or ends, or a stage switch."""
    for viewer in list_native_viewers(record):
        times = [frame["time"] for frame in viewer["frame"]]
        faults = list_viewer_faults(record, viewer, record["start"], record["end"])
        event_times = [fault[key] for fault in faults for key in ["start", "end"]]
        event_times += [event["time"] for event in viewer["switch_stage"]]
        for start, end in list_playback_intervals(record, viewer):
            for second in range(int(start) + 1, int(end) - 1):
                frame_count = bisect.bisect(times, second + 2) - bisect.bisect(times, second)
                is_excluded = any(second - MAX_RECOVERY_S < time < second + 2 for time in event_times)
                if frame_count < 2 * MIN_BASE_FRAME_RATE_HZ and not is_excluded:
                    yield f"{describe_interval(record, viewer, second, second + 2)}: {frame_count} frames in 2 s"


def check_steady_frame_rate(record):
    """A refused stage switch must not lower the rate."""
    for viewer in list_loopback_viewers(record):
        frame_counts = collections.Counter(int(frame["capture_time"]) for frame in viewer["frame"])
        switch_times = [start for start, _, _ in list_stage_intervals(record, viewer)]
        for start, end in list_playback_intervals(record, viewer):
            for second in range(int(start) + 1, int(end - MAX_FRAME_AGE_S)):
                window_end = second + 1 + MAX_FRAME_AGE_S
                is_switching = any(second - 1 < time < window_end for time in switch_times)
                is_steady = not is_switching and not list_viewer_faults(record, viewer, second, window_end)
                if is_steady and frame_counts[second] < MIN_STEADY_FRAME_RATE_HZ:
                    yield f"{describe_interval(record, viewer, second, second + 1)}: {frame_counts[second]} frames"


def check_ticket_stages(record):
    for viewer in record["viewers"]:
        for event in viewer["frame"] + viewer["audio"]:
            if event["stage_index"] not in viewer["stage_indexes"]:
                context = describe_interval(record, viewer, event["time"], event["time"])
                yield f"{context}: {event['kind']} of stage-{event['stage_index']}"


def check_ticket_denials(record):
    """A revoked ticket stops playing and admits no one. A shared ticket plays only for its newest viewer."""
    for trial in record["ticket_trials"]:
        first, second = trial["viewers"]
        delay_s, fault_delay_s = MAX_DENIAL_DELAYS_S[trial["kind"]]
        start = second["frame"][0]["time"] if trial["kind"] == "shared" and second["frame"] else trial["time"]
        # A relay that is unreachable applies the denial when it returns.
        faults = list_faults(record, start, start + delay_s, ("relay", "encoder", "control"))
        deadline = max([start + fault_delay_s, *(fault["end"] + delay_s + 1 for fault in faults)]) if faults else start + delay_s
        context = f"{trial['kind']} ticket of {describe_interval(record, first, start, trial['end'])}"
        if late_times := [event["time"] for event in first["frame"] + first["audio"] if event["time"] > deadline]:
            yield f"{context}: plays {max(late_times) - start:.3f} s later"
        if deadline < trial["end"] and first["state"][-1]["state"] != "denied":
            yield f"{context}: the last state is {first['state'][-1]['state']}"
        if trial["kind"] == "revoked" and (second["frame"] or second["audio"]):
            yield f"{context}: a new viewer displays {len(second['frame'])} frames"
        if trial["kind"] == "shared" and (not second["frame"] or any(event["state"] == "denied" for event in second["state"])):
            yield f"{context}: the newest viewer does not play"


def check_stage_switches(record):
    """After 2 s of playback, only the last allowed stage that the viewer requested is displayed or heard."""
    for viewer in list_admitted_viewers(record):
        playback_intervals = list(list_playback_intervals(record, viewer))
        for request_time, next_request_time, stage_index in list_stage_intervals(record, viewer):
            times = [event["time"] for event in viewer["frame"] + viewer["audio"] if event["stage_index"] != stage_index]
            for start, end in playback_intervals:
                start, end = max(start, request_time), min(end, next_request_time)
                if event_count := sum(start + MAX_RECOVERY_S < time < end for time in times):
                    yield f"{describe_interval(record, viewer, start, end)}: {event_count} events not of stage-{stage_index}"


def check_off_air(record):
    for viewer in record["viewers"]:
        for interval in [] if viewer["is_crew"] else record["off_air"]:
            for kind, start in [("frame", interval["start"]), ("audio", interval["start"] + MAX_CONCEALMENT_S)]:
                events = [event for event in viewer[kind] if event["stage_index"] == interval["stage_index"]]
                if leak_count := sum(is_captured_between(event, start, interval["end"]) for event in events):
                    yield f"{describe_interval(record, viewer, start, interval['end'])}: {leak_count} {kind} events"


def check_on_air_exports(record):
    """A default export has every reported frame that was captured on air, and none that was captured off air."""
    for export in record["on_air_exports"]:
        intervals = [interval for interval in record["off_air"] if export["stage"] == f"stage-{interval['stage_index']}"]
        hashes = dict(export["hashes"])
        context = describe_interval(record, {"name": "export"}, export["start"], export["end"])
        times = [convert_capture_time(record, time_us) for time_us in hashes]
        if leak_count := sum(interval["start"] < time < interval["end"] for time in times for interval in intervals):
            yield f"{context}: {leak_count} frames were captured off air"
        missing_count = 0
        for report in record["reports"][export["stage"]][: export["report_count"]]:
            time = convert_capture_time(record, report["capture_time_us"])
            if time > record["start"] and not any(item["request_time"] - MAX_FRAME_AGE_S < time < item["live_time"] for item in intervals):
                missing_count += hashes.get(report["capture_time_us"]) != report["hash"]
        if missing_count:
            yield f"{context}: {missing_count} reported on-air frames are missing or changed. {export['error']}"


def check_live_start(record):
    """The audience receives what is captured once `stage live` has returned."""
    live_times = {interval["live_time"] for interval in record["off_air"]}
    for viewer in list_admitted_viewers(record):
        for start, end in list_gaps(record, viewer) if viewer["link"] == "loopback" else []:
            if start in live_times and end - start > MAX_FRAME_AGE_S and not list_viewer_faults(record, viewer, start, end):
                yield describe_gap(record, viewer, start, end)


def check_drain(record):
    for viewer in list_loopback_viewers(record):
        frame_times = {frame["time"] for frame in viewer["frame"]}
        for start, end in list_gaps(record, viewer):
            if end - start > MAX_DRAIN_FREEZE_S and start in frame_times:
                if {fault["fault"] for fault in list_viewer_faults(record, viewer, start, end)} == {"drain"}:
                    yield describe_gap(record, viewer, start, end)


def check_coverage(record):
    """Fails a run in which a node did not recover, a client exited, or another check had no input."""
    yield from record["errors"]
    for key in ["faults", "off_air", "verifications", "archived_frames"]:
        if not record[key]:
            yield f"the record has no {key}"
    if record["profile"] in SOLD_OUT_PROFILES and all(viewer["frame"] for viewer in record["viewers"]):
        yield "no viewer was refused"
    frames = [frame for viewer in record["viewers"] for frame in viewer["frame"]]
    unmatched_frames = [frame for frame in frames if get_frame_key(frame) not in record["exact_frames"]]
    if (trackless_count := sum(lacks_color_track(record, frame) for frame in unmatched_frames)) > MAX_TRACKLESS_FRAME_FRACTION * len(frames):
        yield f"{trackless_count} of {len(frames)} frames lack a color track and equal no reference"
    coarse_frames = [frame for frame in frames if frame["color_mean_square_error"] > MIN_TRACKLESS_COLOR_MEAN_SQUARE_ERROR]
    if (trackless_count := sum(lacks_color_track(record, frame) for frame in coarse_frames)) > MAX_TRACKLESS_FRAME_FRACTION * len(frames):
        yield f"{trackless_count} of {len(frames)} frames lack a color track"
    if len(unmatched_frames) > MAX_UNMATCHED_FRAME_FRACTION * len(frames):
        yield f"{len(unmatched_frames)} of {len(frames)} frames equal no reference"
    for stage, replay in get_final_replays(record).items():
        reported = {report["capture_time_us"] for report in record["reports"][stage]}
        times = {time_us: convert_capture_time(record, time_us) for time_us, _ in replay["hashes"]}
        archived = {time_us for time_us, time in times.items() if record["start"] < time < record["end"] - 3}
        if archived - reported:
            yield f"`replay follow` omitted {len(archived - reported)} archived frames of {stage}"


CHECKS = [function for name, function in list(globals().items()) if name.startswith("check_")]
