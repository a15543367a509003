# LIVE-1: viewers stayed frozen beside an encoder without rigs

- **Found by:** An independent tester (a model) of the live core
- **Symptom:** After one cut, viewers whose three relays reported an idle source never tried another.
- **Cause:** An idle source excused the stall, and only a stall opened sessions.
- **Fix:** `SourceSearch` asks up to 24 other relays while no session has a source, other regions first. A session with a source
  outranks those without, also during a hold.
- **Cost and limits:** When the rigs really stop, each viewer makes up to 24 handshakes in the first second, and then one every
  0.8 to 10 s. A first version asked every relay: 189 handshakes in a minute with 200 relays, against under 50 now. That was not measured with a large real audience. With over 27 relays of which few have
  frames, or a relay that gets frames after it was asked, the search can exceed 2 s. On 458 gate runs from seed 771001, 6 failed
  before this and the other viewer fixes and 5 after; the generated runs had 13.21% and 13.17% bad seconds.
- **Tests:** `SourceSearchTest`. live_1_idle_side.py passes.
