# A full disk lost holds once the membership outgrew its reserve (T11-4)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** After 4,000 revocations on full disks, a hold was not saved, and a restart without etcd put the stage on air.
- **Causes:** The reserve exceeded the file by only 256 KiB. Stage states shared the file with the revocations, and with signed copies, which
  multiply after a loss of etcd. A write that did not fit also deleted the reserve.
- **Fix:** Nodes save the stage records again in `stages.json`, which has its own reserve. Either file can be the older one, since 0.1.0
  writes only `membership.json`, so the later revision wins, or the later change if their stores differ. The membership's reserve has room for
  the longest revocation list, and is deleted only if that frees enough.
- **A fault of that fix (T22-2):** An independent tester (a model) found that a stale `stages.json` undid the commands given during a downgrade, since
  0.1.0 drops the versions that the merge compares. Against an earlier release's file, only a later state now counts
  (`OnlyALaterStateOverridesTheFileOfAnEarlierRelease`).
- **Cost:** About 9 MiB on each disk, and a second synchronous write for each change, on the writing thread.
- **Limits:** While a full disk's membership has extra signed copies after a loss of etcd, new revocations may not fit. They are saved once etcd is restored.
- **Tests:** `CacheFiles`, `KeepsAReserveThatIsTooSmallForTheContents`. They replace the expected failure `SavesAFileThatOutgrowsItsReserve`,
  which asked the writer to store more bytes than the disk had.
