"""Inserts one violation at a time into a real record, to show that each check can fail."""

import pickle

import checks
from references import get_frame_key
from timeline import list_admitted_viewers


def get_viewer(record):
    return record["viewers"][0]


def get_frame(record):
    return get_viewer(record)["frame"][-1]


def remove_events(record, kind, duration_s):
    """Removes events of the last 3 s, which have no fault. Returns the start of the gap."""
    viewer, start = get_viewer(record), int(record["end"]) - 2
    viewer[kind] = [event for event in viewer[kind] if not start < event["time"] < start + duration_s]
    record["faults"] = []
    return start


def flip_checksum_bit(record):
    record["encoder_count"] = 1 if "spool_interval" not in record else record["encoder_count"]
    for frame in get_viewer(record)["frame"][:: checks.FRAME_RATE_HZ]:  # Some frames have no reference.
        frame["checksum"] ^= 1


def add_wrong_point(record):
    get_frame(record)["wrong_point_count"] += 1


def remove_voxel(record):
    get_frame(record).update(layer_count=12, missing_voxel_count=1)


def change_colors(record):
    get_frame(record).update(layer_count=12, color_mean_square_error=33, checksum=0)


def omit_color_track(record, cell_error, is_exact):
    frame = get_frame(record)
    frame.update(layer_count=8, color_mean_square_error=129, cell_color_mean_square_error=cell_error, checksum=0)
    record["exact_frames"] |= {get_frame_key(frame)} if is_exact else set()


def change_base_colors(record):
    omit_color_track(record, cell_error=129, is_exact=True)


def change_one_base_color(record):
    omit_color_track(record, cell_error=40, is_exact=False)


def add_noise_to_base_colors(record):
    omit_color_track(record, cell_error=28, is_exact=True)


def repeat_frame(record):
    get_viewer(record)["frame"].append(get_frame(record))


def show_old_content(record):
    get_frame(record)["frame_index"] -= 1


def delay_frame(record):
    get_frame(record)["time"] = get_frame(record)["capture_time"] + 0.401


def freeze_viewer(record):
    remove_events(record, "frame", 2.001)


def mute_viewer(record):
    remove_events(record, "audio", 2.001)


def change_reported_hash(record):
    record["reports"]["stage-0"][0]["hash"] = "0"


def truncate_restored_show(record):
    del record["replays"][-1]["hashes"][30:]


def change_archived_point(record):
    record["archived_frames"][0]["wrong_point_count"] += 1


def remove_archived_frames(record):
    record["faults"] = []
    hashes = checks.get_final_replays(record)[f"stage-{get_frame(record)['stage_index']}"]["hashes"]
    hashes[:] = [entry for entry in hashes if not 0.5 < record["end"] - entry[0] / 1e6 < 0.6]


def refuse_admitted_viewer(record):
    get_viewer(record)["state"].append({"time": record["end"], "state": "full", "error": ""})


def starve_base_layer(record):
    remove_events(record, "frame", 1.1)


def lower_frame_rate(record):
    remove_events(record, "frame", 0.6)


def leak_other_stage(record):
    get_frame(record)["stage_index"] = max(get_viewer(record)["stage_indexes"]) + 3


def ignore_revocation(record):
    record["faults"] = []
    refused_viewer = {"frame": [], "audio": []}
    viewer = get_viewer(record) | {"state": [{"state": "denied"}]}
    record["ticket_trials"] = [{"kind": "revoked", "time": record["end"] - 1.1, "end": record["end"], "viewers": [viewer, refused_viewer]}]


def ignore_stage_switch(record):
    get_viewer(record)["stage_indexes"].append(9)
    get_viewer(record)["switch_stage"].append({"time": record["end"] - 2.1, "stage_index": 9})


def add_off_air_interval(record, start, end):
    interval = {"request_time": start, "start": start, "end": end, "live_time": end}
    record["off_air"].append(interval | {"stage_index": get_frame(record)["stage_index"]})
    get_viewer(record)["is_crew"] = False


def leak_frame(record):
    record["off_air"] = []
    capture_time = get_frame(record)["capture_time"]
    add_off_air_interval(record, capture_time - 0.001, capture_time + 0.001)


def leak_audio(record):
    record["off_air"] = []
    capture_time = get_viewer(record)["audio"][-1]["capture_time"]
    add_off_air_interval(record, capture_time - 0.151, capture_time + 0.001)
    get_viewer(record)["frame"] = []


def export_off_air_frames(record):
    leak_frame(record)
    record["off_air"][0]["start"] -= 5
    record["on_air_exports"] = list(checks.get_final_replays(record).values())


def delay_live_start(record):
    start = remove_events(record, "frame", 0.401)
    add_off_air_interval(record, start - 0.1, start)


def freeze_during_drain(record):
    start = remove_events(record, "frame", 0.101)
    record["faults"] = [{"targets": ["relay-0"], "fault": "drain", "is_outage": False, "start": start, "end": start + 1}]


def remove_reports(record):
    record["reports"]["stage-0"] = []


def omit_many_color_tracks(record):
    for frame in get_viewer(record)["frame"][::50]:
        frame.update(layer_count=8, color_mean_square_error=100)
        record["exact_frames"] |= {get_frame_key(frame)}


def change_many_colors_slightly(record):
    for frame in get_viewer(record)["frame"][::50]:
        frame.update(layer_count=8, color_mean_square_error=33, checksum=0)


def remove_references(record):
    for frame in get_viewer(record)["frame"][::3]:
        frame.update(layer_count=12, checksum=0)


MUTATIONS = {
    flip_checksum_bit: checks.check_p1_checksums,
    add_wrong_point: checks.check_p1_points,
    remove_voxel: checks.check_p1_points,
    change_colors: checks.check_p1_points,
    change_base_colors: checks.check_p1_points,
    change_one_base_color: checks.check_p1_points,
    add_noise_to_base_colors: checks.check_p1_points,
    repeat_frame: checks.check_p2_order,
    show_old_content: checks.check_p2_content,
    delay_frame: checks.check_p2_age,
    freeze_viewer: checks.check_p3_recovery,
    mute_viewer: checks.check_audio_recovery,
    change_reported_hash: checks.check_p4_replays,
    truncate_restored_show: checks.check_p4_replays,
    change_archived_point: checks.check_archived_points,
    remove_archived_frames: checks.check_archive_gaps,
    refuse_admitted_viewer: checks.check_p5_admission,
    starve_base_layer: checks.check_p5_base_layer,
    lower_frame_rate: checks.check_steady_frame_rate,
    leak_other_stage: checks.check_ticket_stages,
    ignore_revocation: checks.check_ticket_denials,
    ignore_stage_switch: checks.check_stage_switches,
    leak_frame: checks.check_off_air,
    leak_audio: checks.check_off_air,
    export_off_air_frames: checks.check_on_air_exports,
    delay_live_start: checks.check_live_start,
    freeze_during_drain: checks.check_drain,
    remove_reports: checks.check_coverage,
    omit_many_color_tracks: checks.check_coverage,
    change_many_colors_slightly: checks.check_coverage,
    remove_references: checks.check_coverage,
}


def list_undetected_mutations(record, mutations):
    """Yields a message for each mutation that causes no new violation of its check."""
    serialized_record = pickle.dumps(record)  # Ten times faster than copy.deepcopy().
    for mutate_record, check in mutations.items():
        mutated_record = pickle.loads(serialized_record)
        mutate_record(mutated_record)
        if not set(check(mutated_record)) - set(check(record)):
            yield f"{check.__name__} does not detect {mutate_record.__name__}"


def check_mutations(record):
    assert set(MUTATIONS.values()) == set(checks.CHECKS), "each check requires a mutation"
    viewer = list_admitted_viewers(record)[0]
    viewer = viewer | {"frame": [frame | {"is_compared_by_cell": False} for frame in viewer["frame"]]}  # The mutations set layer_count.
    yield from list_undetected_mutations(record | {"viewers": [viewer], "shifted_viewers": []}, MUTATIONS)
