# An empty disk did not get a tombstone

- **Found by:** A lead of an independent tester (a model) of the archive. A developer (a model) reproduced it on real processes.
- **Symptom:** After a stage's only show was deleted, an archive node with an empty disk never wrote the `.deleted` file. Once all disks were replaced, only etcd would have had the deletion.
- **Cause:** A sweep visited only the stages that had a directory on the node's disk or a segment in the manifest.
- **Fix:** `Manifest::list_stages` includes those with a deletion.
- **Cost:** Its first request also reads every deletion's signature. A first version used a request of its own in every sweep.
- **Test:** `AnEmptyDiskGetsTheTombstoneOfAStageWithoutSegments`.
