# A stalled `stage live` starts its show with a gap (T29-8)

- **Found by:** An independent tester (a model) of the archive.
- **Symptom:** One control node was paused for 5 s, about 60 ms after the start of a `stage live` that followed `ended`. The show's first frame came 3.4 s after the command.
  The show kept a gap of 3 or 4 s, and `export` needed `--allow-gaps`. A pause before the command, or 1 s after its start, caused no gap.
- **Cause (by reading):** `store_stage_state` dates the change before its commit. The encoders start only when they learn of it: after the stalled commit, or after
  the 3.5 s timeout of their poll. The two were not separated. Over two seconds without a running encoder are [a gap](start-without-encoder.md).
- **Rejected on reading; no fix was attempted:**
  - Marking those seconds idle. The archive cannot tell them from an outage of every encoder, so real losses would be hidden again (T17-3).
  - Storing `live` again with a later time. The show starts at the first change, a repeated `live` withholds the frames in flight, and a stalled poll remains.
- **Possible fix:** Let the command send the signed state to the encoders once it is stored, and move the show's start if the commit was slow.
  That changes the order of stage commands, on which holds depend, and there was no time to test it.
- **Test:** `AShowDoesNotStartLongBeforeItsCommandIsStored` is an expected failure. It covers the stalled commit, not the stalled poll.

**Since then,** [stage commands](../stage-commands.md) have replaced this code, and closed the rest of this bug.
