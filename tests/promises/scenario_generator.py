"""Generates scenario files in which the five promises are physically possible.

Each has up to two background conditions that last for the rest of the show, and three encoder or relay faults, one
after the other. A viewer event may coincide with each fault.
"""

import json
import random

FAULT_COUNT = 3
# Include durations beyond a relay's 15 s session timeout and the transport's 30 s idle timeout.
FAULT_DURATIONS_S = [0.2, 1, 3, 5, 5, 8, 8, 17, 33]
RECOVERY_S = 2
LINK_FIELDS = "downlink_mbps uplink_mbps rtt_ms jitter_p50_ms jitter_p99_ms loss_percent loss_burst_packets buffer_kib".split()
LINKS = {
    "broadband": ([[50, 80], 10, [10, 35], 1.5, 15, 0.1, 2, 512], {}),
    "busy_wifi": ([[10, 40], 5, [20, 50], 5, 70, 1.5, 4, 512], {"rate_sigma": 0.2}),
    "narrow": ([[5, 10], 0.8, [25, 70], 2, 25, 0.3, 2, 192], {"mtu_bytes": 1280}),
    "mobile": ([60, 6, [35, 75], 4, 50, 0.1, 3, 4096], {}),
    "lossy": ([[15, 40], 3, [30, 60], 3, 40, 5, 3, 256], {"reorder_percent": 3, "duplicate_percent": 1}),
    "policed": ([80, 5, [20, 50], 2, 20, 0.1, 1, 512], {"policer_mbps": 8, "policer_burst_kib": 32}),
    "household": ([[25, 40], 2, [15, 40], 2, 20, 0.2, 2, 512], {"viewers_per_link": 4}),
    "distant": ([[20, 50], 0.3, [120, 160], 2, 20, 0.3, 2, 512], {}),
}


def format_value(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {format_value(item)}" for key, item in value.items()) + " }"
    if isinstance(value, list) and isinstance(value[0], dict):
        return "[\n" + "".join(f"  {format_value(item)},\n" for item in value) + "]"
    return json.dumps(round(value, 3) if isinstance(value, float) else value)


class ScenarioGenerator:
    def __init__(self, seed):
        self.seed, self.generator = seed, random.Random(seed)
        self.draw_choice = lambda *values: self.generator.choice(values)
        self.is_sold_out = self.generator.random() < 0.25
        self.regions = ["near", "middle", "far"][: self.draw_choice(1, 2, 2, 3)]
        self.cohorts = self.generator.sample(list(LINKS), 4)
        self.stage_count = self.draw_choice(1, 1, 1, 2, 4)
        self.encoder_count = 2 * self.stage_count + self.draw_choice(0, 0, 1, 2)
        self.relay_count = len(self.regions) * self.draw_choice(2, 2, 4, 6)
        self.events = []
        self.time_s = 8
        self.steady_times_s = [0]  # Alternating starts and ends of the windows in which a frame can reach each viewer.

    def add_event(self, at_s, kind, **fields):
        self.events.append({"at_s": max(0, at_s), "kind": kind, **fields})

    def draw_outage(self, peer_roles):
        kind = self.draw_choice("crash", "pause", "power_loss", "partition", "partition")
        partition = {"peer_role": self.draw_choice(*peer_roles), "direction": self.draw_choice("inbound", "outbound", "both")}
        return {"kind": kind} | (partition if kind == "partition" else {})

    def add_background_conditions(self):
        cohort = self.draw_choice(*self.cohorts)
        conditions = [
            self.draw_outage(["servers"]) | {"role": "control", "select": "all"},
            self.draw_outage(["servers"]) | {"role": "archive", "select": "busiest"},
            {"kind": self.draw_choice("disk_stall", "disk_full"), "role": self.draw_choice("relay", "encoder"), "select": "all"},
            {"kind": "backbone_loss", "region": self.regions[-1], "loss_percent": self.draw_choice(1, 5, 10)},
            {"kind": "rig_outage", "rig_count": 2},
            {"kind": "rig_delay", "rig_count": 2, "delay_ms": self.draw_choice(30, 60, 150, 500)},
            {"kind": "link_change", "cohort": cohort, "downlink_mbps": 8, "ramp_ms": 200},
            {"kind": "decoder_change", "cohort": cohort, "multiplier": 3},
        ]
        for condition in self.generator.sample(conditions, self.draw_choice(0, 1, 1, 2)):
            at_s = self.generator.uniform(1, 8)
            self.add_event(at_s, duration_s=self.time_s - at_s - 4, **condition)

    def add_viewer_event(self, fault_time_s):
        at_s, cohort = fault_time_s + self.generator.uniform(-0.3, 0.5), self.draw_choice(*self.cohorts)
        match self.draw_choice("address_change", "viewer_pause", "link_change", "stage_switch", None):
            case "address_change":
                self.add_event(at_s, "address_change", cohort=cohort)
            case "viewer_pause":
                duration_s = self.draw_choice(*FAULT_DURATIONS_S)
                self.add_event(at_s - duration_s, "viewer_pause", cohort=cohort, duration_s=duration_s)
            case "link_change":
                self.add_event(at_s, "link_change", cohort=cohort, downlink_mbps=8, ramp_ms=200, duration_s=5)
            case "stage_switch" if self.stage_count > 1:
                self.add_event(at_s, "stage_switch", cohort=cohort, destination=self.draw_choice("random", "least_popular"))

    def add_fault(self):
        start_s, duration_s = self.time_s + self.generator.random(), self.draw_choice(*FAULT_DURATIONS_S)
        role = self.draw_choice("encoder", "relay", "relay")
        peer_roles = ["servers", "rig", "relay"] if role == "encoder" else ["servers", "servers", "encoder", "relay"]
        target = {"role": role, "select": "busiest", "duration_s": duration_s}
        outage = self.draw_outage(peer_roles) | target
        match self.draw_choice("half", "region", "cascade", "flapping", "slow", "whole_role"):
            case "region" if role == "relay" and len(self.regions) > 1:
                self.add_event(start_s, **outage | {"select": "all", "region": self.draw_choice(*self.regions)})
            case "cascade" if (self.relay_count >= 4 if role == "relay" else self.encoder_count > 2):
                self.add_event(start_s, **outage)
                self.add_event(start_s + self.generator.uniform(0.05, 1), **self.draw_outage(peer_roles) | target | {"select": "other"})
            case "flapping":
                period_s = self.draw_choice(0.5, 1, 3)
                self.add_event(start_s, **outage | {"duration_s": period_s / 2, "repeat_count": 5, "repeat_interval_s": period_s})
                duration_s = 5 * period_s
            case "slow":
                kind = self.draw_choice("cpu_limit", "egress_limit") if role == "relay" else "cpu_limit"
                self.add_event(start_s, kind, multiplier=self.draw_choice(0.02, 0.1, 0.3, 0.5, 0.8), **target)
            case "whole_role":
                self.add_event(start_s, **self.draw_outage(["servers"]) | target | {"select": "all"})
                self.steady_times_s += [start_s, start_s + duration_s + RECOVERY_S]
            case _:
                self.add_event(start_s, **outage | {"fraction": 0.5})
        self.add_viewer_event(start_s)
        self.time_s = start_s + duration_s + self.draw_choice(3, 5, 7)

    def list_criteria(self):
        limits = {"invalid_frame_count": 0, "order_violation_count": 0, "late_frame_count": 0, "recovery_max_ms": 2000}
        limits |= {"archive_mismatch_count": 0, "evicted_viewer_count": 0}
        criteria = [{"metric": metric, "max": limit} for metric, limit in limits.items()]
        times_s = [round(time_s, 3) for time_s in [*self.steady_times_s, self.time_s]]
        windows_s = [[start, end] for start, end in zip(times_s[::2], times_s[1::2]) if end - start > 6 * RECOVERY_S]
        criteria += [{"metric": "base_layer_fps_min", "window_s": window_s, "min": 15} for window_s in windows_s]
        return criteria + [{"metric": "admitted_fraction", "min": 0.1 if self.is_sold_out else 1}]

    def draw_cohort(self, name):
        values, other_fields = LINKS[name]
        cohort = {"name": name, "decoder_slowdown": self.draw_choice([2, 4], [2, 4], [7, 14])}
        cohort["join_window_s"] = self.draw_choice([0, 1], [0, 5], [0, 5], [0, 20])
        if self.generator.random() < 0.2:
            cohort |= {"mean_session_s": 20, "rejoin_delay_s": [0.5, 3], "silent_leave_fraction": 0.5}
        return cohort | {"link": dict(zip(LINK_FIELDS, values)) | other_fields}

    def draw_scene(self):
        scene = {"motion": self.draw_choice("static", "walk", "dance", "spin_with_cloth"), "performer_count": self.draw_choice(1, 1, 3)}
        return [scene | {"lighting": self.draw_choice("static", "strobe", "color_fade")}]

    def draw_scale(self):
        scale = {key: getattr(self, key) for key in ["stage_count", "encoder_count", "relay_count"]}
        if self.is_sold_out:
            return scale | {"viewer_count": 16 * self.relay_count, "relay_egress_mbps": 25}
        return scale | {"viewer_count": 40, "relay_egress_mbps": self.draw_choice(200, 2000)}

    def draw_scenario(self):
        for _ in range(FAULT_COUNT):
            self.add_fault()
        self.time_s = int(self.time_s) + 3
        self.add_background_conditions()
        return {
            "seed": self.seed,
            "duration_s": self.time_s,
            "criteria": self.list_criteria(),
            "events": sorted(self.events, key=lambda event: event["at_s"]),
            "scene": self.draw_scene(),
            "regions": [{"name": name, "backbone_delay_ms": 5 + 35 * index} for index, name in enumerate(self.regions)],
            "cohorts": [self.draw_cohort(name) for name in self.cohorts],
            "scale.cores_8": self.draw_scale(),
            "capture": {"sensor_latency_ms": [25, 45], "depth_noise_mm": 2.5, "color_noise_levels": 2, "outlier_fraction": 0.003},
            "audience": {"relay_zipf_exponent": self.draw_choice(0, 0.8, 2), "stage_zipf_exponent": 1, "clock_drift_ppm": [-80, 80]},
        }


def generate_scenario(seed):
    return "".join(f"{key} = {format_value(value)}\n" for key, value in ScenarioGenerator(seed).draw_scenario().items())
