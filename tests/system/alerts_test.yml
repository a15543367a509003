rule_files: [../../deploy/prometheus/alerts.yml]
evaluation_interval: 5s
tests:
  - interval: 5s
    input_series:
      # Two dashboard servers report the same alarm from 35 s on, and both stop at 65 s.
      - series: voxcast_critical_alarm_subject_is_affected{instance="a", alarm="LiveStageWithoutFrames", subject="main"}
        values: _x7 1x5 stale
      - series: voxcast_critical_alarm_subject_is_affected{instance="b", alarm="LiveStageWithoutFrames", subject="main"}
        values: _x7 1x5 stale
      - series: voxcast_alarms{instance="a"}
        values: 0x6 1x5 stale
    alert_rule_test:
      - { eval_time: 25s, alertname: VoxcastCritical, exp_alerts: [] }
      - eval_time: 55s
        alertname: VoxcastCritical
        exp_alerts:
          - exp_labels: { severity: critical, alarm: LiveStageWithoutFrames, subject: main }
            exp_annotations: { summary: "LiveStageWithoutFrames: main" }
      - { eval_time: 55s, alertname: VoxcastAlarmsMissing, exp_alerts: [] }
      - eval_time: 90s
        alertname: VoxcastAlarmsMissing
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "No voxcast dashboard is scraped, so no other Voxcast alert can fire" }
