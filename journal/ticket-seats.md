# One viewer for each ticket

**Problem.** Each relay allowed four sessions of a ticket, so a shared link served 800 viewers on 200 relays. The limit
must hold in the whole cluster within 10 s, without delaying a join and without etcd.

The figures of the designs that were not built are calculated, for 20,000 viewers on 200 relays.

| Design | Cost | Verdict |
|---|---|---|
| A lease in etcd for each ticket | 20,000 writes in a 5 s join burst | No limit while etcd is down |
| Flood each claim through the stage trees | Every relay receives every claim | Trees are per stage, but a ticket may allow several; needs repair after each change of parent |
| Hash each ticket to two owner relays | 39,800 connections: 398 handshakes on each relay, against 300 for its viewers | Scales furthest, but more than doubles the handshakes of a join burst |
| Every relay reports to the three best-ranked relays that answer | 3 connections and under 20 kB/s from each relay; about 1 MB/s into a registrar | Chosen |

A registrar takes in less than one viewer is sent, so sharding is not needed below a few 100,000 viewers. Reports are
complete and repeated, so a registrar has no state to recover.

`SeatExchangeTest.SlowServes20000ViewersOn200Relays` runs that size in virtual time. The older viewer is evicted within
2 s, and within 10 s when the two worst-ranked relays are partitioned from all others. That needs the search to widen:
three candidates a second would take over a minute.

## Evictions that would be wrong

- **A failover, or a first join that races two relays.** A viewer id from the relay would differ between the two, so the
  client chooses it. A modified client could then give 200 devices one id; two sessions of an id that both get media for
  6 s therefore lose the older. That closes the session without a denial, so an honest client only loses a redundant stream.
- **A reload on one of two seats.** The old and the new tab are both in the registry for 2.5 s, which would displace the
  other device. Only viewers heard after the newest claim count.
- **A viewer that crashed beyond a partition.** Its session is reported for 10 minutes more, so silent viewers do not count.
- **Two devices that retry** would take the seat from each other forever, so a displaced client stops.

## The empty relay that answered `Full`

A relay withholds capacity for expired sessions, whose viewers may be asleep ([load-balancing](load-balancing.md)). It
now reports them as seats, and releases one when a registrar hears the same viewer elsewhere. Viewers that play nowhere
still count for 10 minutes: a bound on that was measured before, and let each group of sleepers enlarge the show.
