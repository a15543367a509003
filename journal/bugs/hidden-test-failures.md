# Tests hid failing scenarios and skipped upgrades (known X1, X2, X3, X13)

**Found by** a review (by a model) of the journal and the history.

| Cause | Fix |
|---|---|
| `sold_out_last_relay` moved to `marginal/` when it failed, and the tests left that directory out | It is back. `ScenarioFiles` runs every file. An expected failure must fail, and only in the metrics that its entry names |
| With `--baseline`, the gate exited 0 on failed runs if the baseline had as many | Any failed run gives exit status 1 |
| The baseline was recorded again, with 7 seeds, after its test failed | Each scenario has its row of 3673ebd again, with 10 seeds. The later row stays for 14 scenarios without an earlier one, and for 39 where it is stricter: no more failures, and a lower mean of bad seconds plus three standard errors. Nothing was recorded anew |
| The upgrade test needed an old build, which CI lacks | `test_upgrade.py` starts from stored data directories of 6c8a6fd and d0219de. The older test stays for those who have that build, since it also damages a running old cluster |

Restoring the whole earlier file was the first plan. It would have loosened the scenarios that improved since.

The first upgrade test read the latest show, so it passed only within five minutes of the recording. It now selects the show by time.
