# A closed terminal left a rebroadcast's stage live

- **Found by:** A lead of an independent tester (a model) of the archive. A developer (a model) reproduced it on real processes.
- **Symptom:** After SIGHUP or SIGKILL of `replay broadcast`, its target stayed `live`.
- **Cause:** It handled only SIGINT and SIGTERM.
- **Fix:** It handles the same signals as `export`, so SIGHUP ends the stage too, except under `nohup`.
- **SIGKILL is no bug:** The command is then a rig that has crashed, and no rig's crash changes a stage's state. `stage ended`, or the next broadcast to that stage, ends it.
- **Test:** `HandlesSighupUnlessItIsIgnored` covers the list of signals. Only the script covers the command: the stage was `live` after SIGHUP before the fix, and `ended` after it.
