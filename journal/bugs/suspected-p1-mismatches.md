# Suspected P1 mismatches did not reproduce

U1, and a lead of an independent tester (a model) of the live path.

**Symptom.** 17 frames of `slow_encoder` 40001 differed from their reference in a draft of the exact check. In the tester's runs, 211 of 53,705 frames
differed between viewers at equal capture time and layer count.

**Check.** `check_promises.py` compares displayed frames, bit for bit, with decodings of the encoders' output. Each run had 25 s of faults and no browser.

| Profile and seed | Frames | With a reference | Different from it |
|---|---|---|---|
| `slow_encoder` 40001, full size | Not recorded | At least 75% | 0 |
| `two_encoders` 92001 | 16,282 | 15,288 | 0 |
| `relays` 92002 | 14,807 | 14,807 | 0 |

The tester's own frames were not examined. Two correct frames can differ by their encoder, their slices and the viewer's point budget.

Nine full-size frames exceeded the source check's limits, [as coarse pictures did before](../independent-check.md). The host was overloaded, and the recorder
stalled for up to 1.3 s, so the runs also failed their frame rate checks. None broke P2.
