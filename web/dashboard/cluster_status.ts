export type Severity = "info" | "warning" | "critical";

/** The parts of `voxcast status --json` that the dashboard shows, and the server's history. */
export interface ClusterStatus {
  /** The Unix time of the dashboard server when it answered. */
  server_time_seconds: number;
  /** Whether the token of the request may change a stage's state. */
  can_change_stages: boolean;
  has_control_quorum: boolean;
  alarms: { severity: Severity; message: string; advice: string }[];
  /** Newest first. */
  events: { time_seconds: number; severity: Severity; message: string }[];
  spare_viewer_count: number;
  /** Null while no stage is watched or recorded. */
  spare_full_rate_viewer_count: number | null;
  stages: StageSummary[];
  nodes: NodeStatus[];
}

export interface StageSummary {
  name: string;
  state: string;
  /** Identifies the stored state, in microseconds of cluster time. */
  state_change_time: number;
  is_streaming: boolean;
  /** Null while no encoder produces more than the base layer. */
  point_count: number | null;
  encoders: string[];
  rigs: { name: string; health: string; is_healthy: boolean }[];
  viewer_count: number;
  /** Indexed by layer count. */
  levels: { viewer_count: number }[];
  viewer_frame_age_seconds: number;
  freezes_total: number;
  /** The part of freezes_total on relays that have stopped since, which `status` lacks. */
  earlier_freezes_total: number;
  archive_lag_seconds: number | null;
  archive_gap_seconds: number | null;
  samples: StageSample[];
  /** Empty while no viewer reports. */
  phases: FramePhase[];
}

export interface FramePhase {
  title: string;
  mean_seconds: number;
  p50_seconds: number;
  p99_seconds: number;
}

export interface StageSample {
  time_seconds: number;
  viewer_count: number;
  mean_layer_count: number;
  freezes_per_second: number;
  cluster_egress_mbps: number;
}

export interface NodeStatus {
  name: string;
  role: string;
  region: string;
  address: string;
  is_reachable: boolean;
  is_ready: boolean;
  state: string;
  activity: string;
  time_service?: string;
  /** As last reported, if the node is unreachable. */
  stages?: {
    name: string;
    state?: string;
    viewer_count?: number;
    upstreams?: { name: string; is_parent: boolean }[];
  }[];
}
