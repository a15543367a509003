groups:
  - name: voxcast
    rules:
      - alert: VoxcastNodeDown
        expr: up{job="voxcast"} == 0
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: VoxcastEtcdWithoutQuorum
        expr: max(voxcast_is_ready{role="control"}) == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "etcd has no quorum; the show goes on, but nothing is reported archived"
      - alert: VoxcastLiveStageWithoutFrames
        expr: max by (stage) (voxcast_stage_is_streaming) == 0 and max by (stage) (voxcast_stage_is_live) == 1
        for: 5s
        labels: { severity: critical }
        annotations:
          summary: "Stage {{ $labels.stage }} is live and has no frames"
      - alert: VoxcastRigUnhealthy
        expr: max by (stage, rig) (voxcast_stage_rig_is_healthy) == 0
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "Rig {{ $labels.rig }} is dead, late or misaligned"
      - alert: VoxcastEncoderOverloaded
        expr: rate(voxcast_stage_reduced_frames_total[1m]) + rate(voxcast_stage_dropped_frames_total[1m]) > 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} omits layers or frames for lack of CPU"
      - alert: VoxcastRelayOverloaded
        expr: voxcast_is_overloaded == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} lowers detail for lack of egress or CPU"
      - alert: VoxcastNoSpareCapacity
        expr: sum(voxcast_spare_viewers) < 0.05 * sum(voxcast_viewers)
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "The relays have room for under 5% more viewers"
      - alert: VoxcastViewersFreezing
        expr: sum by (stage) (increase(voxcast_stage_freezes_total[1m])) > 2 * sum by (stage) (voxcast_stage_viewers)
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Viewers of {{ $labels.stage }} freeze more than twice a minute"
      - alert: VoxcastFramesTooOld
        expr: voxcast_stage_late_viewers > 0.1 * voxcast_stage_viewers or rate(voxcast_stage_late_frames_total[1m]) > 3
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Frames of {{ $labels.stage }} reach {{ $labels.node }} or its viewers too old to be displayed"
      - alert: VoxcastArchiveLagging
        expr: min by (stage) (voxcast_stage_archive_lag_seconds) > 10
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "Stage {{ $labels.stage }} is not being reported archived"
      - alert: VoxcastArchiveDegraded
        expr: voxcast_is_caught_up == 0 or voxcast_is_writable == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} lacks copies or cannot write"
      - alert: VoxcastArchiveDiskLow
        expr: voxcast_free_disk_bytes < 20e9
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has under 20 GB free"
      - alert: VoxcastArchiveDiskDamaged
        expr: increase(voxcast_damaged_segments_total[1h]) > 0
        for: 0s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} found damaged segments"
