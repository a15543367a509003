#!/usr/bin/env python3
"""Records what clients receive from a real cluster under faults, and checks it against the promises."""

import argparse
import collections
import sys
from pathlib import Path

import checks
import feature_checks
from fault_cluster import enter_cluster_network
from feature_mutations import check_feature_mutations
from mutations import check_mutations
from record_run import RunRecorder, load_record
from sequences import PROFILES
from timeline import list_admitted_viewers, list_gaps

MAX_PRINTED_VIOLATION_COUNT = 6
SMALL_EDGE_LENGTH, FULL_EDGE_LENGTH = 161, 549  # 25,921 and 301,401 points.


def print_summary(record):
    viewers = list_admitted_viewers(record)
    frames = [frame for viewer in viewers for frame in viewer["frame"]]
    ages = [frame["time"] - frame["capture_time"] for frame in frames]
    print(f"{record['profile']}, seed {record['seed']}, {record['voxel_count']} points: {len(record['faults'])} faults", end=", ")
    print(f"{len(record['off_air'])} off-air intervals, {len(viewers)} of {len(record['viewers'])} viewers admitted")
    print(f"{len(frames)} frames displayed at ages of {min(ages):.3f} to {max(ages):.3f} s", end="; ")
    print(f"{sum(map(len, record['reports'].values()))} reported archived; {len(record['archived_frames'])} decoded from the archive")
    print(f"{sum(is_equal for _, _, is_equal in checks.compare_checksums(record))} equal an encoder's output bit for bit", end="; ")
    print("largest color_mean_square_error", max(frame["color_mean_square_error"] for frame in frames))
    print("frames by layer count:", dict(sorted(collections.Counter(frame["layer_count"] for frame in frames).items())))
    for transport in sorted({viewer["transport"] for viewer in viewers}):
        gaps = [(viewer, *gap) for viewer in viewers if viewer["transport"] == transport for gap in list_gaps(record, viewer)]
        print("longest:", checks.describe_gap(record, *max(gaps, key=lambda gap: gap[2] - gap[1])))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="receives the record; must not exist")
    parser.add_argument("--profile", choices=PROFILES, default="failover")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=60, help="seconds during which faults start")
    parser.add_argument("--full-size", action="store_true", help="use 300,000 points a frame instead of 26,000")
    parser.add_argument("--no-browser", action="store_true", help="record only C API viewers")
    parser.add_argument("--other-library", type=Path, help="libvoxcast.so of another release, for every second viewer")
    parser.add_argument("--check-only", action="store_true", help="check the existing record in output_directory")
    arguments = parser.parse_args()
    output_directory = arguments.output_directory.resolve()
    if not arguments.check_only:
        if output_directory.exists():
            parser.error(f"output_directory {output_directory} exists")
        enter_cluster_network()
        edge_length = FULL_EDGE_LENGTH if arguments.full_size or "tiles" in PROFILES[arguments.profile].features else SMALL_EDGE_LENGTH
        recorder = RunRecorder(output_directory, arguments.profile, arguments.seed, edge_length, arguments.other_library)
        recorder.record_run(arguments.duration, has_browser=not arguments.no_browser)

    record = load_record(output_directory)
    print_summary(record)
    violation_count = 0
    for check in [*checks.CHECKS, *feature_checks.list_checks(record), check_mutations, check_feature_mutations]:
        violations = list(check(record))
        violation_count += len(violations)
        print(f"{check.__name__}: {len(violations)} violations", *violations[:MAX_PRINTED_VIOLATION_COUNT], sep="\n  ")
    sys.exit(1 if violation_count else 0)


if __name__ == "__main__":
    main()
