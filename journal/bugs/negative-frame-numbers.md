# Negative frame numbers were encoded in reverse

- **Found by:** An independent tester (a model) of the clients and connectors.
- **Symptom:** Frames -2, -1, 0 were ordered -1, -2, 0.
- **Cause:** A hyphen was always a separator.
- **Fix:** It is a minus sign if the directory has the same name with a zero in its position.
- **Cost and limits:** A sequence without a frame 0 is still ordered by magnitude, since its names look like `frame-1`, `frame-2`.
- **Test:** `PlySequenceTest.NegativeFrameNumbersPrecedeZero` failed without the fix.
- **First fix (T10-8):** It judged only a name's last number, as a tester (a model) found with `f-3_cam1`. The test has such names too.
- **Second fix (T16-1):** Another tester (a model) found that it missed `take1.0000`, and reversed `f-1_1`, `f-1_2`. The test has those too.
- **Failed attempt (T26-6):** A third tester (a model) found that `%+04d` and `% 4d` put negative frames last. Ignoring plus signs and spaces fixed that, but
  a fourth found that it misordered `take1-%d` and refused other names, so it was undone.
- **Third fix (T26-6):** The sort key is unchanged. After the sort, negative numbers move before a zero with the same prefix, apart from its plus sign
  and padding. `NegativeFrameNumbersPrecedeThoseWithAPlusSign` failed without it, and so did `encode` and `decode` of both formats.
  `SignedFrameNumbersAreOrderedInEveryFormat` and `SpacesAndPlusSignsSeparateUnsignedNumbers` have the neighboring cases.
