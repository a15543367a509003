"""The scenarios on which measure_costs.py times nodes. Each has another mix of operations, and none overloads a node."""

from dataclasses import dataclass

BASE_LAYER_ONLY = "max_point_count = 1"


@dataclass(frozen=True)
class Workload:
    duration_s: int = 12
    viewer_count: int = 2
    relay_count: int = 1
    encoder_count: int = 1
    stage_count: int = 1
    points_per_frame: int = 150_000
    performer_count: int = 1
    frame_rate_hz: int = 30
    relay_egress_mbps: int = 100_000
    loss_percent: float = 0
    cohort_fields: str = ""
    core_field: str = "relay_core_count = 1"

    def format_scenario(self) -> str:
        return f"""
duration_s = {self.duration_s}
scene = [{{ motion = "dance", performer_count = {self.performer_count} }}]
capture = {{ frame_rate_hz = {self.frame_rate_hz}, depth_noise_mm = 2.5, color_noise_levels = 2, volume_m = [8, 8, 3] }}

[scale.workload]
rigs_per_stage = {max(4, self.points_per_frame // 80_000)}
archive_count = 1
viewer_count = {self.viewer_count}
relay_count = {self.relay_count}
encoder_count = {self.encoder_count}
stage_count = {self.stage_count}
points_per_frame = {self.points_per_frame}
relay_egress_mbps = {self.relay_egress_mbps}
{self.core_field}

[[cohorts]]
name = "viewers"
decoder_slowdown = 0.5
join_window_s = [0, 2]
link = {{ rtt_ms = [10, 40], loss_percent = {self.loss_percent} }}
{self.cohort_fields}
"""


def make_encoder_workload(points_per_frame: int, performer_count: int, encoder_count: int = 1) -> Workload:
    return Workload(
        points_per_frame=points_per_frame,
        performer_count=performer_count,
        encoder_count=encoder_count,
        core_field=f"encoder_core_count = {8 // encoder_count}",
    )


RELAY_WORKLOADS = {
    "idle": Workload(points_per_frame=10_000),
    "backbone": Workload(viewer_count=8, relay_count=4, points_per_frame=400_000, performer_count=3),
    "base_300": Workload(viewer_count=300, cohort_fields=BASE_LAYER_ONLY),
    "base_900": Workload(viewer_count=900, cohort_fields=BASE_LAYER_ONLY),
    "base_15_hz": Workload(viewer_count=900, frame_rate_hz=15, cohort_fields=BASE_LAYER_ONLY),
    "standbys": Workload(viewer_count=1200, relay_count=2, cohort_fields=BASE_LAYER_ONLY),
    "light": Workload(viewer_count=600),
    "lossy": Workload(viewer_count=400, loss_percent=2),
    "churn": Workload(viewer_count=200, cohort_fields="mean_session_s = 0.3\nrejoin_delay_s = 0.1"),
    "refusals": Workload(viewer_count=900, relay_egress_mbps=20),
}
ENCODER_WORKLOADS = {
    "small": make_encoder_workload(100_000, 1),
    "dense": make_encoder_workload(1_000_000, 1),
    "trio": make_encoder_workload(400_000, 3),
    "sparse": make_encoder_workload(400_000, 12),
    "crowd": make_encoder_workload(800_000, 6),
    "standby": make_encoder_workload(600_000, 1, encoder_count=2),
}
MEMBERSHIP_WORKLOADS = {f"relays_{count}": Workload(duration_s=60, relay_count=count, points_per_frame=5000, core_field="") for count in (10, 200)}
