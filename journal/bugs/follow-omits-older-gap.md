# A follower omitted the backfill of an older gap (T29-6)

- **Found by:** An independent tester (a model) of the archive. It is the rest of [ARCHIVE-10](follow-omissions.md).
- **Symptom:** `replay follow` started while a gap waited for a crashed encoder. The gap was reported while the follower was suspended, and the archive nodes then restarted. The follower omitted 120 of 240 frames, without an error.
- **Cause:** A recovery began at the follower's start or at its oldest report. The gap preceded both.
- **Fix:** At its start, `replay follow` lists which intervals are reported. Each recovery also lists all others (`ReportFollower::recover_gap_reports`).
  A scenario's auditor starts with its cluster, and does not need this.
- **Cost:** One request for each gap and each show, at the start and in each recovery. Feeds do not wait for them.
- **Limit:** A backfill that precedes the end of that first listing counts as earlier than the follower, so only the feeds return it.
- **Test:** `RecoversTheBackfillOfAGapThatPrecedesItsStart`.
