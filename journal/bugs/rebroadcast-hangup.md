# A closed terminal left a rebroadcast's stage live (T29-4)

- **Found by:** A lead of an independent tester (a model) of the archive. A developer (a model) reproduced it on real processes, and another tester reported it as T29-4.
- **Symptom:** After SIGHUP or SIGKILL of `replay broadcast`, its target stayed `live`.
- **Cause:** It handled only SIGINT and SIGTERM.
- **Fix:** It handles the same signals as `export`, so SIGHUP ends the stage too, except under `nohup`.
- **SIGKILL:** The command is then a rig that has crashed, and no rig's crash changes a stage's state. `stage ended`, or the next broadcast to that stage, ends it.
- **Still open (T29-4):** The next broadcast knows of the killed one only from its rig record, which `node remove` or a broadcast to another stage removes.
  Rejected on reading: ending every live target, or the stage of the replaced record. Either would end a stage that the operator keeps live between broadcasts.
  A fix needs the stage record to say who put it on air. `ARebroadcastEndsAStageThatAKilledOneWithoutARigRecordLeftLive` is an expected failure.
- **Test:** `HandlesSighupUnlessItIsIgnored` covers the list of signals. Only the script covers the command: the stage was `live` after SIGHUP before the fix, and `ended` after it.
