# "Live without frames" while viewers played

DASHBOARD-6. Found by an independent tester (a model) of the dashboard.

- **Symptom:** The alarm flashed on a busy host.
- **Cause:** An encoder is idle after 100 ms.
- **Fix:** A stage also streams if a node has a frame under 1 s old.
- **Test:** `Alarms.AnIdleEncoderSampleRaisesNoAlarmWhileRelaysReceiveFrames`.
