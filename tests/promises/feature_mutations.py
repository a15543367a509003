"""Inserts one violation at a time into a real record, to show that each check of feature_checks.py can fail."""

import checks
import feature_checks
from feature_checks import Violations
from mutations import get_viewer, list_undetected_mutations
from timeline import list_admitted_viewers


def get_cue(record: dict) -> dict:
    return get_viewer(record)["cue"][-1]


def get_shifted_viewer(record: dict) -> dict:
    return record["shifted_viewers"][0]


def get_recorded_frame(record: dict) -> dict:
    return feature_checks.list_recorded_frames(get_shifted_viewer(record))[-1]


def get_viewings(record: dict) -> list[dict]:
    return get_viewer(record)["report"]["viewings"]


def add_hold(record: dict, capture_time: float) -> None:
    record["off_air"].append({"start": capture_time - 0.001, "end": capture_time + 0.001})


def change_cue_text(record: dict) -> None:
    get_cue(record)["text"] += "x"


def deliver_cue_early(record: dict) -> None:
    get_cue(record)["frame_capture_time_us"] = get_cue(record)["capture_time_us"] - 40_000


def repeat_cue(record: dict) -> None:
    get_viewer(record)["cue"].append(get_cue(record))


def drop_cue(record: dict) -> None:
    record["off_air"] = []
    get_viewer(record)["cue"].pop(0)


def leak_cue(record: dict) -> None:
    get_viewer(record)["is_crew"] = False
    add_hold(record, get_cue(record)["capture_time"])


def change_recorded_frame(record: dict) -> None:
    get_recorded_frame(record)["checksum"] ^= 1


def repeat_recorded_frame(record: dict) -> None:
    frames = get_shifted_viewer(record)["frame"]
    frames.insert(frames.index(get_recorded_frame(record)), get_recorded_frame(record))


def label_recorded_frame_as_live(record: dict) -> None:
    get_recorded_frame(record)["is_live"] = 1


def leak_recorded_frame_to_crew(record: dict) -> None:
    get_shifted_viewer(record)["is_crew"] = True
    add_hold(record, get_recorded_frame(record)["capture_time"])


def freeze_recorded_playback(record: dict) -> None:
    frame = get_recorded_frame(record) | {"time": record["end"] - 2.001, "capture_time": record["start"]}
    get_shifted_viewer(record).update(frame=[frame], control=[])
    record.update(faults=[], off_air=[])


def ignore_seek(record: dict) -> None:
    frame = get_recorded_frame(record) | {"time": record["end"] - 4, "start_time_us": get_viewer(record)["frame"][0]["capture_time_us"]}
    seek = {"time": record["end"] - 3, "command": "seek", "value": 1}
    later_frame = frame | {"time": record["end"] - 2, "capture_time": get_viewer(record)["frame"][0]["capture_time"] + 2.1}
    get_shifted_viewer(record).update(frame=[frame, later_frame], control=[seek])
    record.update(faults=[], off_air=[])


def remove_recorded_frames(record: dict) -> None:
    get_shifted_viewer(record)["frame"] = []


def remove_longest_session(record: dict) -> None:
    sessions = [session for viewing in get_viewings(record) for session in viewing["sessions"]]
    max(sessions, key=lambda session: session["watched_seconds"])["relay"] = ""


def split_viewing(record: dict) -> None:
    get_viewings(record).append(get_viewings(record)[0])


def inflate_watched_seconds(record: dict) -> None:
    get_viewings(record)[0]["watched_seconds"] += 30


def clear_sent_bytes(record: dict) -> None:
    for viewing in get_viewings(record):
        viewing["sent_bytes"] = 0


def hide_freeze(record: dict) -> None:
    viewer = get_viewer(record)
    viewer["frame"] = [frame for frame in viewer["frame"] if not 0.4 < record["end"] - frame["time"] < 1]
    for viewing in get_viewings(record):
        viewing["longest_freeze_seconds"] = 0.3


def ignore_rate_cap(record: dict) -> None:
    get_viewer(record)["max_mbps"] = record["viewers"][1]["max_mbps"]


def add_wrong_cell(record: dict) -> None:
    get_viewer(record)["frame"][-1].update(is_compared_by_cell=True, wrong_point_count=1)


def remove_tile_and_its_base_layer(record: dict) -> None:
    get_viewer(record)["frame"][-1].update(is_compared_by_cell=True, missing_voxel_count=record["voxel_count"] // 6)


def remove_detail(record: dict) -> None:
    for frame in get_viewer(record)["frame"]:
        frame["layer_count"] = 1


MUTATIONS = {
    change_cue_text: feature_checks.check_cue_contents,
    deliver_cue_early: feature_checks.check_cue_contents,
    repeat_cue: feature_checks.check_cue_repetitions,
    drop_cue: feature_checks.check_cue_delivery,
    leak_cue: feature_checks.check_off_air_cues,
    change_recorded_frame: feature_checks.check_rewind_points,
    repeat_recorded_frame: feature_checks.check_rewind_order,
    label_recorded_frame_as_live: feature_checks.check_rewind_order,
    leak_recorded_frame_to_crew: feature_checks.check_rewind_off_air,
    freeze_recorded_playback: feature_checks.check_rewind_recovery,
    ignore_seek: feature_checks.check_seeks,
    remove_recorded_frames: feature_checks.check_rewind_coverage,
    remove_longest_session: feature_checks.check_viewing_sessions,
    split_viewing: feature_checks.check_viewing_sessions,
    inflate_watched_seconds: feature_checks.check_viewing_totals,
    clear_sent_bytes: feature_checks.check_viewing_totals,
    hide_freeze: feature_checks.check_viewing_totals,
    ignore_rate_cap: feature_checks.check_rate_caps,
    add_wrong_cell: checks.check_p1_points,
    remove_tile_and_its_base_layer: checks.check_p1_points,
    remove_detail: feature_checks.check_tile_coverage,
}


def check_feature_mutations(record: dict) -> Violations:
    all_checks = {check for feature_list in feature_checks.CHECKS.values() for check in feature_list}
    assert set(MUTATIONS.values()) >= all_checks, "each check requires a mutation"
    mutations = {mutation: check for mutation, check in MUTATIONS.items() if check in checks.CHECKS + feature_checks.list_checks(record)}
    record = record | {"viewers": list_admitted_viewers(record)[:2], "shifted_viewers": record["shifted_viewers"][:1]}
    yield from list_undetected_mutations(record, mutations)
