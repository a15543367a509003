# Suspected bugs of the archive

Independent testers (models) of the archive left these leads.

| Lead | Result |
|---|---|
| Spool reads of over 20 s are abandoned | Reproduced in a test, and [fixed](final-partial-second.md) |
| A refused rebroadcast leaves its stage live; one of a removed stage has default settings | Reproduced, and [fixed](rebroadcast-lifecycle.md) |
| `replay delete` races a commit | Reproduced, and [fixed](deletion-races.md) |
| `node remove` of holders before the others have caught up | Reproduced; now [a gap and an alarm](removed-last-holders.md) |
| FILE-2 in an export that omits layers | Not reproduced. By reading, exports [do not take that path](layer-limit-reference.md). An export with two merged supplements decoded all 2,013 frames |
| Most frames after an uplink outage lacked layers, on an overloaded CPU | Not rerun. An overloaded encoder omits layers by design, and `export` and `verify` now count them |
| One random run with five archive nodes and three encoders had a gap of 11 s | Not reproduced in three such runs of 160 s. Two bugs of that release leave such a gap: a third encoder that had taken over [stopped recording](uplink-outage-layers.md) without subscribers, and [nothing was recorded](no-encoder-no-recording.md) while every encoder was down or cut off. Whether it was either is unknown |
