# Downloads and other viewers on one link

## Problem

We ran 48 kinds of link and link event under the concert's scenes in `delivery_benchmark`, and counted the bad seconds.
Steady links had 0.3%, link events 3.5% (mostly outages), policers and LTE traces 3.5%, and links with a download 22.6%.
Of those, 69% had too little detail: the sender yielded to every standing queue, and the download took what it yielded.
The floor of 25% in [rate-control.md](rate-control.md) shrank with the time left, and a share never rose again while a
queue stood. The same floor let 12 viewers on one link build a queue of over 400 ms.

## Options

Bad seconds in percent, on the tuning seeds. A download runs for about half of the time. The narrow link has 5-10 Mbit/s,
cable 15-30, and the deep buffer holds 560 ms. Rows add up unless they say "instead".

| Design | Narrow, 1 download | Cable, 3 | Deep buffer, 3 | 12 viewers | All 12 cohorts |
|---|---|---|---|---|---|
| Before | 23.9 | 20.5 | 33.2 | 14.0 | 16.1 |
| A delay belongs to the path after 0.8 s, not 3 s | 23.9 | 18.8 | 35.2 | 14.0 | 15.7 |
| A floor of 35%, instead of the rows below | 10.5 | 9.1 | 34.7 | 22.4 | 15.3 |
| Raise the share again behind a stable queue | 11.0 | 8.9 | 28.0 | 19.2 | 12.4 |
| Repeated decreases no longer follow the received rate; a stable queue may grow by 25% | 3.2 | 6.7 | 28.2 | 19.7 | 11.7 |
| No floor | 3.2 | 6.9 | 24.8 | 5.5 | 8.4 |

Without a floor, viewers who take each other for a download correct themselves: they all rise, the queue grows, and they all
fall. A multiplicative increase (8.5), a lower bound on the capacity for bytes in flight (10.2 against 9.2) and a later start
of frame skipping (8.8) gained nothing.

## The last row broke P3

In `shared_link_drop_at_failover.toml`, four viewers' link drops to 8 Mbit/s while their relays fail. The table counts the
seeds whose recovery exceeded 2 s, with 32 viewers.

| Design | Failing seeds | Worst, ms |
|---|---|---|
| Before | 5 of 20 | 2,228 |
| The last row above, and few frames into a queue that outlasts them | 14 of 20 | 3,189 |
| Stable after 1.4 s | 5 of 20 | 2,446 |
| Instead, stable after 0.6 s plus five times the delay | 10 of 24 | 3,078 |
| Instead, the path delay rises by at most 80 ms a second | 10 of 24 | 2,613 |
| Stable after 1.2 s, and bytes in flight limited by 1.3 times the share | 1 of 24 | 2,055 |
| The same, limited by the share itself (chosen) | 0 of 24 | 1,735 |

We first blamed the rising shares. A trace of all four senders showed streams with a target of 1.6 Mbit/s sending 4: the
level is chosen by the size of deltas, a static scene's key forms are several times larger, and each skipped frame needs them.
Only the limit on bytes in flight bounded them, and it assumed the whole link. The window of 1.2 s costs the narrow link with
one download 12% bad seconds instead of 3-6%; with 0.9 s, 7 of 24 seeds failed again.

Three further causes, each from one generated scenario:

| Cause | Change | Recovery, ms |
|---|---|---|
| Senders kept sending base layers into a queue of 500 ms, beside streams to viewers who had left | One frame every 150 ms there | 5,335 to 2,519; under 2,000 with the other changes |
| Two resumed streams each took 85% of a link that had just dropped | A stream resumes at 50% at most | 2,255 to 1,860 |
| Under a threefold overload, 90 ms of send time take 270 ms to arrive, so the queue showed late | Delay windows are in receive time | 2,140 to 1,910 |

The last change also lowered the bad seconds of all 12 cohorts from 8.5% to 7.3%.

## Still failing

A region loses its encoders, and 0.1 s later a link with four viewers drops to 8 Mbit/s, in a static scene. Of 24 seeds, 10
exceeded 2 s before these changes and 4 after them. Capping an unused share at 50%, detecting a queue after 60 ms instead of
90, and skipping frames sooner did not lower the count.

While only base layers flowed, no queue formed, so each sender returned to 85% of the slower link. Detail now returns from 40%
if the capacity fell meanwhile: of 60 new seeds, 5 fail instead of 9 (2,228 ms at worst). Doing so after every such period gave
the same count, but cost `relay_faults.toml` half a point of good seconds. In the traced failures, the senders are down to
their base layers when the queue is 280 ms. It then grows from the viewers' trial streams, up to two of 0.8 Mbit/s each.
With such trials ended sooner ([viewer-failover.md](viewer-failover.md)) and the change below, none of the 60 fails (1,935 ms).
The margin is small: the scenario of the resumed streams above now takes 2,015 ms.

A download's slow start fills any buffer. If that holds more than about 300 ms, no frame can arrive in time.

Near that limit, our changes made P5 fail more often, which the tuning seeds did not show. After its slow start, the download's
queue can stay at 210-240 ms for seconds while the stream sends only base layers. The table counts runs under 15 fps among 200,
each with one viewer on a link of 5-6 Mbit/s with 192 KiB, 40 ms from the stage.

| Design | Failing runs | Good seconds |
|---|---|---|
| Before all changes | 6 | 0.42 |
| With them | 24 | 0.69 |
| No stable queue within 100 ms of the deadline | 22 | 0.54 |
| Instead, every frame into an overlong queue | 18 | 0.69 |
| Instead, a queue shows after 160 ms | 17 | 0.69 |
| Instead, bytes in flight no longer scale with the received rate (chosen) | 9 | 0.71 |

Our guess is that a stream that yields during the slow start leaves the download a larger window. The chosen design costs links
with a 1 MiB buffer 5-6 points of good seconds beside a download (7.3% to 7.7% bad seconds over all 12 cohorts).

The changes also cost viewers who join and leave a narrow shared link: `shared_link_churn.toml` had 0.956 and 0.977 before them.

## A pacer taken for the link

Below a ceiling of 2.5 Mbit/s, base-layer packets leave 4 ms apart. With a base layer of two packets, the second one short,
these trains gave 0.25 Mbit/s on a link of 25, and the sender skipped frames that it predicted to be late. They are no longer
capacity samples.
