# Padding bursts added up on a shared link (T15-1)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** 16 viewers behind a deep buffer froze for up to 3.4 s after a delay spike or a short pause of their relay.
- **Cause:** With the [fix for downloads](download-queue.md), every stream sent 180 ms of the whole link's capacity on the same frame,
  and one late frame sufficed.
- **Fix:** Only a stream that recently had 30% of its link sends a burst, and the queue must exceed the longest wait that recent frames
  could afford. Removing the padding was tried too: two seeds of `downloads` failed, and the tester had measured a freeze of 11 s without
  it, against 0.8 s. With this fix the script froze for at most 0.2 and 1.2 s, as before the padding, and `download_near_deadline` still
  fails 5 of 30 seeds.
- **Cost and limits:** A stream that is small for its link gets no help against a download.
- **Test:** Both `OverflowPolicy` tests failed without the fix.
