# `encode` refused a sequence that travels kilometers (FILE-TRAVEL)

- **Found by:** An independent tester (a model) of the [fix for map coordinates](map-coordinates.md), which caused it.
- **Symptom:** ASCII frames 10 km from the first were refused at 1 mm voxels.
- **Cause:** A sequence had one offset, and floats cannot hold a millimeter at that distance.
- **Fix:** A frame that floats would round too much is read again around its own center. The file format already allowed an offset
  before any frame. The voxel size is estimated from centered frames too, since rounded points misled it.
- **Cost:** Such frames are parsed twice.
- **Test:** `PlySequenceTest.ASequenceMayTravelFarFromItsFirstFrame` checks the decoded positions, and failed without the fix.
