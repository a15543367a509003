# `voxcast dashboard` derives the alarms; these rules only decide when one is worth a notification.
groups:
  - name: voxcast
    interval: 5s # The default of one minute would miss a shorter blackout.
    rules:
      - alert: VoxcastCritical
        expr: max by (alarm, subject) (voxcast_critical_alarm_subject_is_affected)
        for: 5s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.alarm }}: {{ $labels.subject }}"
      - alert: VoxcastWarning
        expr: max by (alarm, subject) (voxcast_warning_alarm_subject_is_affected)
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.alarm }}: {{ $labels.subject }}"
      - alert: VoxcastAlarmsMissing
        expr: absent(voxcast_alarms)
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "No voxcast dashboard is scraped, so no other Voxcast alert can fire"
