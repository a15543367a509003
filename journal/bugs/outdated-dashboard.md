# Outdated messages and figures, and a false alarm (DASHBOARD-2, 3, 9)

**Found by** an independent tester (a model) of the dashboard.

| ID | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| DASHBOARD-2 | "Encoder omits layers or frames" while the recording had all of them | `reduced_frames_total` counted effort level 1, which omits only delta forms | It counts from level 2 | `EffortControllerTest.MildOverloadCostsDeltaFormsButNoLayer` |
| DASHBOARD-3 | "Their viewers may still see the stage" stayed until a reload | Only the next click cleared a message | It has the click's time, and goes once every encoder and relay applies the state. The message of a change that never took effect stays | `removes a failed click's message once every node applies the state` |
| DASHBOARD-9 | The old state looked settled after a click, and an ended stage had a red "no frames" | The server answers before its next status; the badge ignored the state | "Waiting" stays until the status has the change. The badge is red only on a live stage | `shows a change as pending until the status has it, and no fault of an ended stage` |
| DASHBOARD-9 | Frame age and layers stayed on hold | A viewer sends no report while off air, and the relay kept its last one | Such a viewer counts with no layers and no age | `ViewerShardTest.ReportsNoDisplayedFrameDuringAHold` |

Each test failed without its fix.
